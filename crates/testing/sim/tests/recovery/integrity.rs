//! The recorded integrity of an idle session follows the store without a client's request.

use std::time::Duration;

use sandplane_lifecycle::SessionState;
use sandplane_protocol::api::CreateSession;
use sandplane_runtime_sim::{MessageAction, ObjectDamage};
use sandplane_sim::Node;

use crate::support::{Script, assert_result};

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
