//! Outages, waits and pauses of sessions that expire (R42). The session `s` has no expiry.

use std::time::Duration;

use futures::future::join_all;
use jiff::SignedDuration;
use sandplane_client::{Client, ClientConfig};
use sandplane_lifecycle::{Epoch, RulesVersion, SessionId, SessionState};
use sandplane_protocol::api::{EvictItem, Expiry, ForkSession, MigrateSession, ResumeSession};
use sandplane_protocol::migration::MIGRATION_PATH;
use sandplane_runtime_sim::MessageAction;
use sandplane_sim::{ClusterConfig, Node};

use crate::pressure::create_tight_config;
use crate::script::{FIRST_HOST, Script, create_config, run_script};

const PERIOD: Duration = Duration::from_secs(10);
const DELETE_ON_TIMEOUT: Expiry = Expiry { delete_on_timeout: true, retention_seconds: None };
const RETENTION: Expiry =
    Expiry { delete_on_timeout: false, retention_seconds: Some(PERIOD.as_secs()) };

/// One host, whose lease outlasts each outage, so that no VM freezes.
fn create_long_lease_config() -> ClusterConfig {
    let mut config = create_config();
    config.host_count = 1;
    config.timeouts.lease_duration = 6 * PERIOD;
    config.timeouts.host_lost_timeout = 12 * PERIOD;
    config
}

/// The rules stay at version 5 until [`Script::switch_rules`].
fn create_upgrading_config() -> ClusterConfig {
    let (outdated_nodes, outdated_rules) = (Some(vec![Node::Replica(3)]), RulesVersion::Version5);
    ClusterConfig { outdated_nodes, outdated_rules, ..create_config() }
}

impl Script {
    async fn switch_rules(&self) {
        assert!(!self.cluster.read_committed_state(|state| state.has_version6_rules()));
        self.cluster.kill_node(Node::Replica(3));
        self.cluster.start_node(Node::Replica(3));
        let has_switched = || self.cluster.read_committed_state(|state| state.has_version6_rules());
        self.wait_until("the switch", has_switched).await;
    }

    /// Checks that `id` expires, but not within `min_delay`.
    async fn check_later_expiry(&self, id: &SessionId, min_delay: Duration) {
        self.sleep(min_delay).await;
        assert!(!self.is_dead(id), "the session has expired within {min_delay:?}");
        self.wait_until("the expiry", || self.is_dead(id)).await;
    }

    /// Creates a session whose timeout or retention of [`PERIOD`] is running.
    async fn create_expiring_session(&self, name: &str, expiry: Expiry) -> SessionId {
        self.create_other_session(name).await;
        let id: SessionId = name.parse().unwrap();
        let session = self.client.set_idle_timeout(&id, Some(PERIOD.as_secs())).await.unwrap();
        if expiry == RETENTION {
            self.client.evict_session(&id, session.epoch).await.unwrap();
            self.client.wait_for_eviction(&id, session.epoch).await.unwrap();
        }
        self.client.set_expiry(&session, expiry).await.unwrap();
        id
    }

    /// Drops the requests to the latest host of session `id`, and returns that host.
    fn block_host_url(&self, id: &SessionId) -> Node {
        let cluster = &self.cluster;
        let host = cluster.read_committed_state(|it| it.get_session(id)?.get_last_host().cloned());
        let node = Node::Host(if host == Some(cluster.get_host_id(1)) { 1 } else { 2 });
        let name = cluster.get_machine(node).name().to_owned();
        cluster.world().network().set_filter(move |message| {
            let is_request = message.destination.name() == name && !message.is_response;
            is_request.then_some(MessageAction::Drop)
        });
        node
    }

    fn is_dead(&self, id: &SessionId) -> bool {
        self.cluster.read_committed_state(|state| state.get_session(id).unwrap().state())
            == SessionState::Dead
    }
}

#[test]
fn outage_deletes_no_session_before_its_whole_period_has_passed_again() {
    let config = create_long_lease_config();
    let replicas = [Node::Replica(1), Node::Replica(2)].as_slice();
    for (expiry, nodes) in
        [(DELETE_ON_TIMEOUT, replicas), (DELETE_ON_TIMEOUT, &[FIRST_HOST]), (RETENTION, replicas)]
    {
        run_script(&config, &["Expire("], async |script| {
            let id = script.create_expiring_session("e", expiry).await;
            script.sleep(PERIOD / 5).await;
            nodes.iter().for_each(|&node| script.cluster.set_paused(node, true, false));
            script.sleep(2 * PERIOD).await;
            nodes.iter().for_each(|&node| script.cluster.set_paused(node, false, false));
            script.sleep(PERIOD * 9 / 10).await;
            assert!(!script.is_dead(&id), "{expiry:?} after a pause of {nodes:?}");
            script.wait_until("the expiry", || script.is_dead(&id)).await;
        });
    }
}

#[test]
fn rolling_restart_delays_no_expiry() {
    run_script(&create_config(), &["Expire("], async |script| {
        let id = script.create_expiring_session("e", RETENTION).await;
        let (cluster, start) = (&script.cluster, script.cluster.world().now());
        script.sleep(PERIOD / 2).await;
        for node in cluster.list_replicas() {
            cluster.shut_down_replica(node, PERIOD).await;
            cluster.start_node(node);
            cluster.wait_until_ready(start + PERIOD).await;
        }
        script.sleep(start + PERIOD * 12 / 10 - cluster.world().now()).await;
        assert!(script.is_dead(&id));
    });
}

#[test]
fn waiting_resume_keeps_its_session_from_expiring() {
    run_script(&create_tight_config(1, 2), &["EvictEarly", "PostponeExpiry"], async |script| {
        let id = script.create_expiring_session("e", RETENTION).await;
        script.create_other_session("other").await;
        script.sleep(PERIOD * 6 / 10).await;
        script.set_store_blocked(FIRST_HOST, true);
        let request = ResumeSession::default();
        let unblock_store = async {
            script.sleep(2 * PERIOD).await;
            script.set_store_blocked(FIRST_HOST, false);
        };
        let (result, ()) =
            futures::join!(script.client.resume_session(&id, &request), unblock_store);
        assert!(!script.is_dead(&id), "{result:?}");
    });
}

#[test]
fn expired_session_without_own_objects_gets_a_tombstone() {
    run_script(&create_config(), &["Expire("], async |script| {
        let id: SessionId = "child".parse().unwrap();
        let request = ForkSession { ids: vec![id.clone()], idle: true, ..Default::default() };
        script.create_other_session("parent").await;
        let forks = script.client.fork_session(&"parent".parse().unwrap(), &request).await.unwrap();
        script.client.set_expiry(&forks.sessions[0], RETENTION).await.unwrap();
        let is_tombstone = |key: &String| key.contains("tombstones") && key.contains(id.as_str());
        let has_tombstone = || script.cluster.store().list_keys().iter().any(is_tombstone);
        script.wait_until("the tombstone", has_tombstone).await;
    });
}

#[test]
fn step_of_all_wall_clocks_shortens_no_timeout() {
    run_script(&create_tight_config(1, 2), &["EvictEarly", "Expire("], async |script| {
        let id = script.create_expiring_session("e", DELETE_ON_TIMEOUT).await;
        script.write_page(1).await;
        script.sleep(PERIOD * 6 / 10).await;
        script.create_other_session("other").await;
        script.sleep(PERIOD / 10).await;
        assert!(script.client.get_session(&id).await.unwrap().expires_at.is_some());
        for node in script.cluster.list_replicas() {
            script.cluster.get_machine(node).step_wall_clock(SignedDuration::from_hours(24));
        }
        script.sleep(PERIOD * 9 / 10).await;
        assert!(!script.is_dead(&id));
        script.wait_until("the expiry", || script.is_dead(&id)).await;
    });
}

#[test]
fn slow_fork_keeps_its_parent_from_expiring() {
    run_script(&create_config(), &["PostponeExpiry", "Fork("], async |script| {
        let id = script.create_expiring_session("e", RETENTION).await;
        script.sleep(PERIOD * 9 / 10).await;
        script.set_replica_snapshot_access_blocked(true);
        let ids = vec!["child".parse().unwrap()];
        let request = ForkSession { ids, idle: true, ..Default::default() };
        let unblock_store = async {
            script.sleep(PERIOD * 4 / 10).await;
            script.set_replica_snapshot_access_blocked(false);
        };
        futures::join!(script.client.fork_session(&id, &request), unblock_store).0.unwrap();
    });
}

#[test]
fn outage_of_all_hosts_or_of_the_store_ends_no_retention() {
    // The later outage is not in the state yet when the retention ends.
    for (is_store_outage, delay) in [false, true].into_iter().flat_map(|it| [(it, 2), (it, 9)]) {
        run_script(&create_long_lease_config(), &["Expire("], async |script| {
            let id = script.create_expiring_session("e", RETENTION).await;
            let set_outage = |is_down| match is_store_outage {
                true => script.set_replica_snapshot_access_blocked(is_down),
                false => script.cluster.set_paused(FIRST_HOST, is_down, false),
            };
            script.sleep(PERIOD * delay / 10).await;
            set_outage(true);
            script.sleep(2 * PERIOD).await;
            set_outage(false);
            script.check_later_expiry(&id, PERIOD * 9 / 10).await;
        });
    }
}

#[test]
fn unreachable_host_url_does_not_count_toward_a_timeout() {
    for (duration, expiry) in [PERIOD * 7 / 10, 3 * PERIOD]
        .into_iter()
        .flat_map(|duration| [(duration, DELETE_ON_TIMEOUT), (duration, RETENTION)])
    {
        // A second host answers, so that the cluster has no outage.
        let host_count = if expiry == RETENTION { 2 } else { 1 };
        let config = ClusterConfig { host_count, ..create_long_lease_config() };
        run_script(&config, &["Expire("], async |script| {
            let id = script.create_expiring_session("e", expiry).await;
            script.block_host_url(&id);
            script.sleep(duration).await;
            script.clear_filter();
            script.check_later_expiry(&id, PERIOD * 9 / 10).await;
        });
    }
}

#[test]
fn interruption_of_a_host_url_lasts_while_that_host_is_silent() {
    let config = ClusterConfig { host_count: 2, ..create_long_lease_config() };
    run_script(&config, &["Expire("], async |script| {
        let (cluster, id) =
            (&script.cluster, script.create_expiring_session("e", DELETE_ON_TIMEOUT).await);
        let host = script.block_host_url(&id);
        script.sleep(PERIOD * 15 / 10).await;
        cluster.set_paused(host, true, false);
        script.sleep(3 * PERIOD).await;
        cluster.set_paused(host, false, false);
        script.clear_filter();
        script.check_later_expiry(&id, PERIOD * 9 / 10).await;
    });
}

#[test]
fn client_can_retry_after_a_short_interruption_at_the_end_of_the_period() {
    let replicas = [Node::Replica(1), Node::Replica(2)].as_slice();
    for (expiry, nodes) in [(RETENTION, replicas), (DELETE_ON_TIMEOUT, &[FIRST_HOST])] {
        let mut config = create_long_lease_config();
        config.timeouts.suspect_timeout = PERIOD;
        run_script(&config, &["Expire("], async |script| {
            let id = script.create_expiring_session("e", expiry).await;
            // A heartbeat is delayed, and the gap between two grants stays below two intervals.
            let duration = Duration::from_millis(if expiry == RETENTION { 2000 } else { 3300 });
            script.sleep(PERIOD - duration + PERIOD / 20).await;
            nodes.iter().for_each(|&node| script.cluster.set_paused(node, true, false));
            script.sleep(duration).await;
            nodes.iter().for_each(|&node| script.cluster.set_paused(node, false, false));
            script.check_later_expiry(&id, Duration::from_secs(2)).await;
        });
    }
}

#[test]
fn requests_that_admission_refuses_keep_their_session() {
    let config = ClusterConfig { max_requests: 8, ..create_long_lease_config() };
    for expiry in [RETENTION, DELETE_ON_TIMEOUT] {
        run_script(&config, &["PostponeExpiry", "Expire("], async |script| {
            let id = script.create_expiring_session("e", expiry).await;
            let (config, runtime) =
                (script.cluster.create_client_config(), script.cluster.client_runtime());
            let coordinator_urls = config.coordinator_urls[..1].to_vec();
            let client =
                Client::new(runtime.clone(), ClientConfig { coordinator_urls, ..config }).unwrap();
            // A read is no activity, and some of these exceed the limit.
            for _ in 0..2 * PERIOD.as_secs() {
                join_all((0..16).map(|_| runtime.timeout(PERIOD / 20, client.get_session(&id))))
                    .await;
                script.sleep(PERIOD / 20).await;
            }
            script.check_later_expiry(&id, PERIOD * 8 / 10).await;
        });
    }
}

#[test]
fn refused_batch_of_evictions_keeps_its_sessions() {
    let config = ClusterConfig { max_requests: 8, ..create_long_lease_config() };
    run_script(&config, &["PostponeExpiry", "Expire("], async |script| {
        let id = script.create_expiring_session("e", DELETE_ON_TIMEOUT).await;
        let (mut config, runtime) =
            (script.cluster.create_client_config(), script.cluster.client_runtime());
        config.coordinator_urls.truncate(1);
        let client = Client::new(runtime.clone(), config).unwrap();
        // The replica admits one batch at a time, and its stale epoch changes nothing.
        let items = [EvictItem { id: id.clone(), epoch: Epoch(9) }];
        for _ in 0..2 * PERIOD.as_secs() {
            join_all((0..16).map(|_| runtime.timeout(PERIOD / 20, client.evict_sessions(&items))))
                .await;
            script.sleep(PERIOD / 20).await;
        }
        script.check_later_expiry(&id, PERIOD * 8 / 10).await;
    });
}

#[test]
fn migration_that_is_aborted_before_its_last_round_restarts_the_timeout() {
    let config = ClusterConfig { host_count: 2, ..create_long_lease_config() };
    run_script(&config, &["Migrate", "Expire("], async |script| {
        let id = script.create_expiring_session("e", DELETE_ON_TIMEOUT).await;
        script
            .cluster
            .world()
            .network()
            .set_filter(|message| (message.path == MIGRATION_PATH).then_some(MessageAction::Drop));
        let epoch = script.client.get_session(&id).await.unwrap().epoch;
        let request = MigrateSession { epoch, host: None };
        script.client.migrate_session(&id, &request).await.unwrap_err();
        script.clear_filter();
        script.check_later_expiry(&id, PERIOD * 9 / 10).await;
    });
}

#[test]
fn evict_call_or_extension_before_the_switch_clears_the_mark_of_a_timeout() {
    for is_extension in [false, true] {
        run_script(&create_upgrading_config(), &[], async |script| {
            let id = script.create_expiring_session("e", DELETE_ON_TIMEOUT).await;
            let session =
                script.client.wait_for_session_state(&id, SessionState::Idle).await.unwrap();
            let reply = match is_extension {
                true => script.client.set_idle_timeout(&id, Some(2 * PERIOD.as_secs())).await,
                false => script.client.evict_session(&id, session.epoch).await,
            };
            assert_eq!(reply.unwrap().expiry, DELETE_ON_TIMEOUT);
            // The switch arms each mark, on which a leader of release 0cb8704b would act at once.
            script.switch_rules().await;
            script.sleep(3 * PERIOD).await;
            assert!(!script.is_dead(&id), "is_extension = {is_extension}");
        });
    }
}

#[test]
fn only_an_unarchived_change_of_a_timeout_waits_for_the_store() {
    run_script(&create_long_lease_config(), &[], async |script| {
        let id = script.create_expiring_session("e", DELETE_ON_TIMEOUT).await;
        let (cluster, runtime) = (&script.cluster, script.cluster.client_runtime());
        let is_confirmed = async |timeout: Duration| {
            let update = script.client.set_idle_timeout(&id, Some(timeout.as_secs()));
            runtime.timeout(PERIOD / 5, update).await.is_ok_and(|result| result.is_ok())
        };
        cluster.list_replicas().for_each(|node| script.set_store_blocked(node, true));
        assert!(is_confirmed(PERIOD).await);
        // The repeat changes nothing, but the change is not archived.
        assert!(!is_confirmed(2 * PERIOD).await && !is_confirmed(2 * PERIOD).await);
        cluster.list_replicas().for_each(|node| script.set_store_blocked(node, false));
        script.client.delete_session(&id, None).await.unwrap();
    });
}

#[test]
fn election_forgets_no_interruption_of_a_host_url() {
    run_script(&create_long_lease_config(), &["Expire("], async |script| {
        let (cluster, timeout) = (&script.cluster, 3 * PERIOD);
        let id = script.create_expiring_session("e", DELETE_ON_TIMEOUT).await;
        script.client.set_idle_timeout(&id, Some(timeout.as_secs())).await.unwrap();
        script.block_host_url(&id);
        script.sleep(PERIOD).await;
        script.clear_filter();
        let outage_end = cluster.world().now();
        // No replica keeps its memory.
        for node in cluster.list_replicas() {
            script.sleep(PERIOD * 3 / 10).await;
            cluster.shut_down_replica(node, PERIOD).await;
            cluster.start_node(node);
            cluster.wait_until_ready(outage_end + timeout).await;
        }
        script.check_later_expiry(&id, outage_end + timeout - cluster.world().now()).await;
    });
}

#[test]
fn timeout_starts_when_its_slow_update_returns() {
    for delay in [PERIOD * 8 / 10, PERIOD * 15 / 10] {
        run_script(&create_long_lease_config(), &["Expire("], async |script| {
            let id = script.create_expiring_session("e", DELETE_ON_TIMEOUT).await;
            let timeout = PERIOD + Duration::from_secs(1);
            let config = script.cluster.create_client_config();
            // A repeat of the call would restart the timeout.
            let config =
                ClientConfig { attempt_timeout: 2 * PERIOD, timeout: 2 * PERIOD, ..config };
            let config =
                ClientConfig { coordinator_urls: config.coordinator_urls[..1].to_vec(), ..config };
            let client = Client::new(script.cluster.client_runtime(), config).unwrap();
            let end_outage = async {
                script.sleep(delay).await;
                script.cluster.store().set_available(true);
            };
            script.cluster.store().set_available(false);
            let update = async {
                client.set_idle_timeout(&id, Some(timeout.as_secs())).await.unwrap();
                script.check_later_expiry(&id, timeout).await;
            };
            futures::join!(update, end_outage);
        });
    }
}

#[test]
fn forks_keep_their_parent_from_expiring() {
    for expiry in [RETENTION, DELETE_ON_TIMEOUT] {
        run_script(&create_config(), &["Fork(", "Expire("], async |script| {
            let id = script.create_expiring_session("e", expiry).await;
            for index in 0..4 {
                script.sleep(PERIOD * 6 / 10).await;
                let ids = vec![format!("child-{index}").parse().unwrap()];
                let request = ForkSession { ids, idle: true, ..Default::default() };
                script.client.fork_session(&id, &request).await.unwrap();
            }
            script.check_later_expiry(&id, PERIOD * 9 / 10).await;
        });
    }
}
