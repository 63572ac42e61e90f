//! A store that answers every GET, but only after more than half of the timeout of one request.

use std::time::Duration;

use sandplane_protocol::api::CreateSession;

use crate::support::{RETENTION, Script, assert_result};

const GET_LATENCY: Duration = Duration::from_secs(6);

#[test]
fn session_is_deleted_and_collected_on_a_slow_store() {
    let get_results = async |script: &Script| {
        script.create_idle_session(1).await;
        script.set_get_latency(GET_LATENCY);
        let is_deleted = script.client.delete_session(&script.id, None).await.is_ok();
        script.cluster.world().sleep(RETENTION).await;
        let keys = script.cluster.store().list_keys();
        (is_deleted, !keys.iter().any(|key| key.contains("/sessions/")))
    };
    assert_result(None, get_results, (true, true));
}

#[test]
fn session_is_created_after_a_lookup_on_a_slow_store() {
    let is_created = async |script: &Script| {
        script.create_session().await;
        script.client.delete_session(&script.id, None).await.unwrap();
        script.wait_for_state(|state| state.has_removed_records()).await;
        script.set_get_latency(GET_LATENCY);
        let (memory_bytes, disk_bytes) = (Some(4096), Some(4096));
        let request =
            CreateSession { memory_bytes, disk_bytes, ..CreateSession::new("t".parse().unwrap()) };
        script.client.create_session(&request).await.is_ok()
    };
    assert_result(None, is_created, true);
}

#[test]
fn rollback_after_a_restore_is_accepted_on_a_slow_store() {
    let is_accepted = async |script: &Script| {
        script.create_idle_session(1).await;
        script.restore_backup(script.client.export_backup().await.unwrap()).await;
        script.set_get_latency(GET_LATENCY);
        script.accept_rollback().await.is_ok()
    };
    assert_result(None, is_accepted, true);
}
