//! A 2xx means that the request's own effect holds.

use std::time::Duration;

use futures::future;
use sandplane_client::{Client, Device};
use sandplane_lifecycle::{ClusterState, Generation, SessionState};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{
    CreateSession, CreateSnapshot, ForkSession, ListSessions, MigrateSession, SetIdleTimeout,
    Template,
};
use sandplane_runtime::Body;
use sandplane_runtime_sim::{Bottleneck, MessageAction, ObjectDamage};
use sandplane_sim::{ClusterConfig, Node};

use crate::support::{Script, assert_result, run_script_with_config};

const RACE_COUNT: u64 = 20;
const SLOW_SESSION_BYTES: u64 = 16 << 20;

/// Returns a client of only one replica.
fn create_replica_client(script: &Script, node: Node) -> Client {
    let cluster = &script.cluster;
    let index = cluster.list_replicas().position(|replica| replica == node).unwrap();
    let mut config = cluster.create_client_config();
    config.coordinator_urls = vec![config.coordinator_urls.swap_remove(index)];
    Client::new(cluster.client_runtime(), config).unwrap()
}

/// Races `set_timeout` with an update at a generation. Returns whether that has ever been the last, which
/// neither order of the two explains.
async fn is_update_dropped(script: &Script, set_timeout: impl AsyncFn(u64)) -> bool {
    script.create_session().await;
    let mut is_dropped = false;
    for index in 0..RACE_COUNT {
        let (seconds, generation) =
            (1000 + index, script.get_session().await.idle_timeout_generation);
        let conditional_update =
            script.client.replace_idle_timeout(&script.id, generation, Some(2000 + index));
        future::join(set_timeout(seconds), conditional_update).await.1.ok();
        is_dropped |= script.get_session().await.idle_timeout_seconds != Some(seconds);
    }
    is_dropped
}

#[test]
fn coordinator_applies_an_update_that_another_has_overtaken() {
    let run_races = async |script: &Script| {
        let (cluster, generation) = (&script.cluster, None::<Generation>);
        let config = cluster.create_client_config();
        let url = format!("{}/v1/sessions/{}/idle-timeout", config.coordinator_urls[0], script.id);
        is_update_dropped(script, async |seconds| {
            let body =
                serde_json::to_vec(&SetIdleTimeout { seconds: Some(seconds), generation }).unwrap();
            let request = http::Request::post(&url)
                .header(http::header::AUTHORIZATION, config.api_token.to_header_value());
            let request = request.body(Body::from(body)).unwrap();
            assert_eq!(cluster.client_runtime().send(request).await.unwrap().status(), 200);
        })
        .await
    };
    assert_result(None, run_races, false);
    assert_result(Some("refused_setting_succeeds"), run_races, true);
}

#[test]
fn client_applies_an_update_that_another_has_overtaken() {
    let run_races = async |script: &Script| {
        let set_timeout = async |seconds| {
            script.client.set_idle_timeout(&script.id, Some(seconds)).await.unwrap();
        };
        is_update_dropped(script, set_timeout).await
    };
    assert_result(None, run_races, false);
    assert_result(Some("client_drops_refused_setting"), run_races, true);
}

#[test]
fn failed_create_does_not_return_the_next_session_with_its_id() {
    let get_first_error = async |script: &Script| {
        let (cluster, template) = (&script.cluster, script.register_template().await);
        let mut keys = cluster.store().list_keys();
        keys.retain(|key| key.contains("/templates/"));
        keys.iter().for_each(|key| cluster.store().damage_object(key, ObjectDamage::Missing));
        let leader = cluster.resolve_node(Node::Leader);
        let follower = cluster.list_replicas().find(|node| *node != leader).unwrap();
        let machines = [leader, follower].map(|node| cluster.get_machine(node).name().to_owned());
        cluster.world().network().set_filter(move |message| {
            let is_replication = machines == [message.source.name(), message.destination.name()]
                && !message.is_response;
            is_replication.then_some(MessageAction::Drop)
        });
        let request = CreateSession {
            template: Some(template.name),
            ..CreateSession::new(script.id.clone())
        };
        let (first_client, second_client) =
            (create_replica_client(script, follower), create_replica_client(script, leader));
        let take_id = async {
            let has_failed = || {
                cluster.read_committed_state(|state| {
                    state.get_record(&script.id).is_some_and(|it| !it.exists())
                })
            };
            let deadline = cluster.world().now() + Duration::from_secs(10);
            while !has_failed() {
                assert!(cluster.world().now() < deadline, "the first create has not failed");
                cluster.world().sleep(Duration::from_millis(1)).await;
            }
            let size = Some(4096);
            let other = CreateSession {
                memory_bytes: size,
                disk_bytes: size,
                ..CreateSession::new(script.id.clone())
            };
            second_client.create_session(&other).await.unwrap();
            cluster.world().network().set_filter(|_| None);
        };
        let result = future::join(first_client.create_session(&request), take_id).await.0;
        keys.iter().for_each(|key| cluster.store().repair_object(key));
        result.err().and_then(|error| error.code())
    };
    assert_result(None, get_first_error, Some(ErrorCode::AlreadyExists));
    assert_result(Some("failed_create_returns_other_session"), get_first_error, None);
}

#[test]
#[should_panic(expected = "both creates got 201")]
fn failed_create_does_not_get_201_for_an_identical_later_one() {
    let check_statuses = async |script: &Script| {
        let (cluster, template) = (&script.cluster, script.register_template().await);
        let mut keys = cluster.store().list_keys();
        keys.retain(|key| key.contains("/templates/"));
        keys.iter().for_each(|key| cluster.store().damage_object(key, ObjectDamage::Missing));
        let leader = cluster.resolve_node(Node::Leader);
        let follower = cluster.list_replicas().find(|node| *node != leader).unwrap();
        let machines = [leader, follower].map(|node| cluster.get_machine(node).name().to_owned());
        cluster.world().network().set_filter(move |message| {
            let is_replication = machines == [message.source.name(), message.destination.name()]
                && !message.is_response;
            is_replication.then_some(MessageAction::Drop)
        });
        let body = format!(r#"{{"id": "{}", "template": "{}"}}"#, script.id, template.name);
        let send_create = async |node: Node| {
            let token = cluster.create_client_config().api_token.to_header_value();
            let request = http::Request::post(node.to_url() + "/v1/sessions")
                .header(http::header::AUTHORIZATION, token)
                .header(http::header::CONTENT_TYPE, "application/json");
            let request = request.body(Body::from(body.clone())).unwrap();
            cluster.client_runtime().send(request).await.unwrap().status().as_u16()
        };
        let create_again = async {
            let has_failed =
                |state: &ClusterState| state.get_record(&script.id).is_some_and(|it| !it.exists());
            let deadline = cluster.world().now() + Duration::from_secs(10);
            while !cluster.read_committed_state(has_failed) {
                assert!(cluster.world().now() < deadline, "the first create has not failed");
                cluster.world().sleep(Duration::from_millis(1)).await;
            }
            keys.iter().for_each(|key| cluster.store().repair_object(key));
            let status = send_create(leader).await;
            cluster.world().network().set_filter(|_| None);
            status
        };
        let statuses = future::join(send_create(follower), create_again).await;
        assert!(statuses != (201, 201), "both creates got 201");
    };
    assert_result(None, check_statuses, ());
}

#[test]
fn list_omits_a_fork_until_it_is_archived() {
    let count_sessions = async |script: &Script| {
        script.create_idle_session(1).await;
        let (client, store) = (&script.client, script.cluster.store());
        let request = ForkSession {
            ids: vec!["child".parse().unwrap()],
            idle: true,
            ..ForkSession::default()
        };
        let count_listed = async || {
            client.list_all_sessions(&ListSessions::default()).await.ok().map(|it| it.len())
        };
        let first_request = ForkSession { ids: vec!["first".parse().unwrap()], ..request.clone() };
        client.fork_session(&script.id, &first_request).await.unwrap();
        store.set_available(false);
        let list_during_outage = async {
            script.cluster.world().sleep(Duration::from_secs(1)).await;
            let count = count_listed().await;
            store.set_available(true);
            count
        };
        let (forks, count) =
            future::join(client.fork_session(&script.id, &request), list_during_outage).await;
        forks.unwrap();
        (count, count_listed().await)
    };
    assert_result(None, count_sessions, (Some(2), Some(3)));
    assert_result(Some("r29_unarchived_fork_fails_list"), count_sessions, (None, Some(3)));
}

#[test]
fn slow_peer_overrules_corrupt_reads_of_the_leader() {
    let get_verified_state = async |script: &Script| {
        let (cluster, size) = (&script.cluster, Some(SLOW_SESSION_BYTES));
        let request = CreateSession {
            memory_bytes: size,
            disk_bytes: size,
            ..CreateSession::new(script.id.clone())
        };
        script.client.create_session(&request).await.unwrap();
        let runtime = cluster.client_runtime();
        let data = (0..SLOW_SESSION_BYTES / 8).flat_map(|_| runtime.random_u64().to_le_bytes());
        script.client.open_guest(&script.id).write(Device::Disk, 0, data.collect()).await.unwrap();
        script.evict_session().await;
        let leader = cluster.resolve_node(Node::Leader);
        cluster.store().set_reads_corrupt(cluster.get_machine(leader), true);
        let bottleneck =
            Bottleneck { bandwidth: SLOW_SESSION_BYTES / 30, queue_delay: Duration::ZERO };
        for node in cluster.list_replicas().filter(|node| *node != leader) {
            cluster.store().set_bottleneck(cluster.get_machine(node), Some(bottleneck));
        }
        script.client.verify_session(&script.id).await.unwrap().state
    };
    assert_result(None, get_verified_state, SessionState::Idle);
    assert_result(Some("r20_slow_peer_is_ignored"), get_verified_state, SessionState::Dead);
}

#[test]
fn reported_snapshot_starts_no_session_until_it_is_intact() {
    let is_damage_named = async |script: &Script| {
        script.create_idle_session(1).await;
        let (client, store) = (&script.client, script.cluster.store());
        let name = client
            .create_snapshot(&script.id, CreateSnapshot::new("saved".parse().unwrap()))
            .await
            .unwrap()
            .name;
        let key = script.find_key(|key| key.ends_with(".pack"));
        store.damage_object(&key, ObjectDamage::Missing);
        client.report_snapshot_damage(&name).await.unwrap();
        let mut config = script.cluster.create_client_config();
        config.transfer_timeout = Duration::from_secs(20);
        let request = CreateSession {
            snapshot: Some(name.clone()),
            ..CreateSession::new("child".parse().unwrap())
        };
        let result = Client::new(script.cluster.client_runtime(), config)
            .unwrap()
            .create_session(&request)
            .await;
        store.repair_object(&key);
        script.cluster.world().sleep(Duration::from_secs(10)).await;
        client
            .create_session(&CreateSession { id: "later".parse().unwrap(), ..request })
            .await
            .unwrap();
        result.is_err_and(|error| {
            ["is reported as damaged", ".pack"].iter().all(|text| error.to_string().contains(text))
        })
    };
    assert_result(None, is_damage_named, true);
    assert_result(Some("r20_create_ignores_snapshot_damage"), is_damage_named, false);
}

#[test]
fn aborted_migration_does_not_return_a_later_one_to_another_host() {
    let is_confirmed = async |script: &Script| {
        script.create_session().await;
        let (cluster, session) = (&script.cluster, script.get_session().await);
        let mut others =
            (1..=3).filter(|number| Some(cluster.get_host_id(*number)) != session.host);
        let [first, second] = [others.next().unwrap(), others.next().unwrap()];
        let to_request = |number| MigrateSession {
            epoch: session.epoch,
            host: Some(cluster.get_host_id(number)),
        };
        let leader = cluster.resolve_node(Node::Leader);
        let follower = cluster.list_replicas().find(|node| *node != leader).unwrap();
        cluster.kill_node(Node::Host(first));
        let migrate_elsewhere = async {
            cluster.world().sleep(Duration::from_millis(100)).await;
            cluster.set_paused(follower, true, false);
            let (client, request) = (create_replica_client(script, leader), to_request(second));
            while client.migrate_session(&script.id, &request).await.is_err() {
                cluster.world().sleep(Duration::from_millis(100)).await;
            }
            cluster.set_paused(follower, false, false);
        };
        let (client, request) = (create_replica_client(script, follower), to_request(first));
        future::join(client.migrate_session(&script.id, &request), migrate_elsewhere)
            .await
            .0
            .is_ok()
    };
    for bug in [None, Some("r33_migrate_accepts_other_host")] {
        let config = ClusterConfig { host_count: 3, ..ClusterConfig::default() };
        assert_eq!(
            run_script_with_config(bug, config, is_confirmed).contains(&true),
            bug.is_some()
        );
    }
}

#[test]
fn repeated_registration_returns_the_tags_that_select_its_build() {
    let has_original_tags = async |script: &Script| {
        let original = script.register_template().await;
        let repeat = Template { tags: ["other".parse().unwrap()].into(), ..original.clone() };
        script.client.register_template(&repeat).await.unwrap() == original
    };
    assert_result(None, has_original_tags, true);
}
