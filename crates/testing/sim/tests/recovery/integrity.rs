//! The recorded integrity of an idle session follows the store without a client's request.

use std::time::Duration;

use sandplane_lifecycle::SessionState;
use sandplane_protocol::api::CreateSession;
use sandplane_runtime_sim::{MessageAction, ObjectDamage};
use sandplane_sim::{ClusterConfig, Node};

use crate::backups::copy_store;
use crate::support::{Script, assert_result, run_script_with_config};

async fn get_later_state(script: &Script) -> SessionState {
    script.cluster.world().sleep(Duration::from_secs(40)).await;
    script.get_session().await.state
}

#[test]
fn corrupt_reads_of_the_leader_kill_no_session() {
    let get_verified_state = async |script: &Script| {
        script.create_idle_session(1).await;
        let cluster = &script.cluster;
        cluster
            .store()
            .set_reads_corrupt(cluster.get_machine(cluster.resolve_node(Node::Leader)), true);
        script.client.verify_session(&script.id).await.unwrap().state
    };
    assert_result(None, get_verified_state, SessionState::Idle);
    assert_result(Some("r20_leader_read_is_verdict"), get_verified_state, SessionState::Dead);
}

#[test]
fn dead_session_revives_after_its_object_is_put_back() {
    let get_repaired_state = async |script: &Script| {
        script.create_idle_session(1).await;
        let key = script.find_key(|key| key.ends_with(".pack"));
        script.cluster.store().damage_object(&key, ObjectDamage::Missing);
        assert_eq!(
            script.client.verify_session(&script.id).await.unwrap().state,
            SessionState::Dead
        );
        assert_eq!(get_later_state(script).await, SessionState::Dead);
        script.cluster.store().repair_object(&key);
        script.cluster.world().sleep(Duration::from_secs(40)).await;
        get_later_state(script).await
    };
    assert_result(None, get_repaired_state, SessionState::Idle);
    assert_result(Some("r20_corruption_is_not_rechecked"), get_repaired_state, SessionState::Dead);
}

#[test]
fn idle_session_dies_with_its_template() {
    let get_damaged_state = async |script: &Script| {
        let template = script.register_template().await;
        let request = CreateSession {
            template: Some(template.name.clone()),
            ..CreateSession::new(script.id.clone())
        };
        script.client.create_session(&request).await.unwrap();
        script.evict_session().await;

        let key = script.find_key(|key| key.contains("/templates/") && key.ends_with(".pack"));
        script.cluster.store().damage_object(&key, ObjectDamage::Missing);
        script.client.report_template_damage(&template.name).await.unwrap();
        get_later_state(script).await
    };
    assert_result(None, get_damaged_state, SessionState::Dead);
    assert_result(
        Some("r20_template_damage_skips_idle_sessions"),
        get_damaged_state,
        SessionState::Idle,
    );
}

#[test]
fn verdict_follows_soon_after_a_lost_request_to_the_peers() {
    let get_verified_state = async |script: &Script| {
        let (world, mut drop_count) = (script.cluster.world(), 0);
        script.create_idle_session(1).await;
        let key = script.find_key(|key| key.ends_with(".pack"));
        script.cluster.store().damage_object(&key, ObjectDamage::Missing);
        world.network().set_filter(move |message| {
            let is_dropped = message.path.ends_with("/read-snapshot") && drop_count < 2;
            drop_count += u32::from(is_dropped);
            is_dropped.then_some(MessageAction::Drop)
        });
        let verification = script.client.verify_session(&script.id);
        let result =
            script.cluster.client_runtime().timeout(Duration::from_secs(10), verification).await;
        result.ok().map(|session| session.unwrap().state)
    };
    assert_result(None, get_verified_state, Some(SessionState::Dead));
}

/// Copies the store, and restarts a follower with the copy. It then becomes the leader if `is_leader`.
async fn give_copy_to_replica(script: &Script, is_leader: bool) {
    let cluster = &script.cluster;
    let leader = cluster.resolve_node(Node::Leader);
    let followers: Vec<_> = cluster.list_replicas().filter(|&node| node != leader).collect();
    copy_store(cluster);
    cluster.set_wrong_store(followers[0], true);
    script.wait_for_state(|_| true).await;
    if is_leader {
        // The other follower misses a command, so that the handover goes to the first.
        cluster.set_paused(followers[1], true, false);
        script.client.create_session(&CreateSession::new("other".parse().unwrap())).await.unwrap();
        cluster.shut_down_replica(leader, Duration::from_secs(10)).await;
        cluster.set_paused(followers[1], false, false);
        cluster.start_node(leader);
        script.wait_for_state(|_| true).await;
    }
    assert_eq!(cluster.has_wrong_store(Node::Leader), is_leader);
}

fn set_replica_stores_blocked(Script { cluster, .. }: &Script, is_blocked: bool) {
    for node in cluster.list_replicas() {
        cluster.store().set_blocked(cluster.get_machine(node), is_blocked);
    }
}

#[test]
fn leader_with_a_copy_kills_no_session_while_its_peers_cannot_read() {
    let get_states = async |script: &Script| {
        give_copy_to_replica(script, true).await;
        script.create_idle_session(1).await;
        set_replica_stores_blocked(script, true);
        let end_outage = async {
            let state = get_later_state(script).await;
            set_replica_stores_blocked(script, false);
            state
        };
        let (session, state) = futures::join!(script.client.verify_session(&script.id), end_outage);
        [state, session.unwrap().state]
    };
    assert_result(None, get_states, [SessionState::Idle; 2]);
}

#[test]
fn replica_with_an_intact_copy_hides_neither_damage_nor_its_repair() {
    for is_leader in [true, false] {
        let get_states = async |script: &Script| {
            script.create_idle_session(1).await;
            let key = script.find_key(|key| key.ends_with(".pack"));
            give_copy_to_replica(script, is_leader).await;
            script.cluster.store().damage_object(&key, ObjectDamage::Missing);
            let state = script.client.verify_session(&script.id).await.unwrap().state;
            script.cluster.get_wrong_store().remove_object(&key);
            script.cluster.store().repair_object(&key);
            [state, get_later_state(script).await]
        };
        assert_result(None, get_states, [SessionState::Dead, SessionState::Idle]);
    }
}

#[test]
fn leader_with_an_intact_copy_clears_no_report_of_template_damage() {
    let is_reported = async |script: &Script| {
        let name = script.register_template().await.name;
        let key = script.find_key(|key| key.contains("/templates/") && key.ends_with(".pack"));
        give_copy_to_replica(script, true).await;
        script.cluster.store().damage_object(&key, ObjectDamage::Missing);
        script.client.report_template_damage(&name).await.unwrap();
        script.cluster.world().sleep(Duration::from_secs(80)).await;
        script.cluster.read_committed_state(|state| state.is_template_damaged(&name))
    };
    assert_result(None, is_reported, true);
}

/// Returns whether a rollback is accepted that is requested while a verification is pending.
async fn roll_back_during_verification(script: &Script, is_damaged: bool) -> bool {
    let cluster = &script.cluster;
    script.create_idle_session(1).await;
    script.resume_on_host(1).await.unwrap();
    script.write_value(2).await;
    let saved_id = script.save_checkpoint().await.saved_snapshot.unwrap().id.to_string();
    cluster.kill_node(Node::Host(1));
    script.wait_for_session_state(SessionState::Unreachable).await;
    if is_damaged {
        let key = script.find_key(|key| key.contains(&saved_id) && key.ends_with(".pack"));
        cluster.damage_object(&key, ObjectDamage::InvertedByte(0));
    }
    set_replica_stores_blocked(script, true);
    let roll_back = async {
        script.wait_for_state(|state| state.list_pending_verifications().len() == 1).await;
        script.accept_rollback().await.is_ok()
    };
    let release_store = async {
        cluster.world().sleep(Duration::from_secs(2)).await;
        assert_eq!(script.get_session().await.state, SessionState::Unreachable);
        set_replica_stores_blocked(script, false);
    };
    let (_, is_accepted, ()) =
        futures::join!(script.client.verify_session(&script.id), roll_back, release_store);
    cluster.start_node(Node::Host(1));
    script.wait_for_session_state(SessionState::Active).await;
    assert_eq!(script.read_value().await, 2);
    is_accepted
}

#[test]
fn rollback_waits_for_the_verdict_and_keeps_the_vm_of_a_corrupt_snapshot() {
    // Without a working set, a restore succeeds before it reads the damaged pack.
    let mut config = ClusterConfig { host_count: 2, ..ClusterConfig::default() };
    config.engine.working_set_bytes = 0;
    for is_damaged in [false, true] {
        let roll_back =
            async |script: &Script| roll_back_during_verification(script, is_damaged).await;
        let results = run_script_with_config(None, config.clone(), roll_back);
        assert!(results.iter().all(|&is_accepted| is_accepted != is_damaged), "{results:?}");
    }
}
