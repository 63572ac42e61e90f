//! Outages, waits and pauses of sessions that expire (R42). The session `s` has no expiry.

use std::time::Duration;

use jiff::SignedDuration;
use sandplane_lifecycle::{SessionId, SessionState};
use sandplane_protocol::api::{Expiry, ForkSession, ResumeSession};
use sandplane_sim::Node;

use crate::pressure::create_tight_config;
use crate::script::{FIRST_HOST, Script, create_config, run_script};

const PERIOD: Duration = Duration::from_secs(10);
const DELETE_ON_TIMEOUT: Expiry = Expiry { delete_on_timeout: true, retention_seconds: None };
const RETENTION: Expiry =
    Expiry { delete_on_timeout: false, retention_seconds: Some(PERIOD.as_secs()) };

impl Script {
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

    fn is_dead(&self, id: &SessionId) -> bool {
        self.cluster.read_committed_state(|state| state.get_session(id).unwrap().state())
            == SessionState::Dead
    }
}

#[test]
fn outage_deletes_no_session_before_its_whole_period_has_passed_again() {
    let mut config = create_config();
    config.host_count = 1;
    // No VM freezes.
    config.timeouts.lease_duration = 6 * PERIOD;
    config.timeouts.host_lost_timeout = 12 * PERIOD;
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
