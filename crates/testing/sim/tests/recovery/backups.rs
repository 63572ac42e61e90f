//! The store changes its answers after the recovery from a backup has searched it.

use bytes::Bytes;
use sandplane_lifecycle::DeadReason;
use sandplane_runtime_sim::ObjectDamage;
use sandplane_sim::Node;

use crate::support::{Script, assert_result};

#[test]
fn rollback_finds_the_manifest_that_the_search_did_not_list() {
    let read_recovered_value = async |script: &Script| {
        script.create_idle_session(1).await;
        let backup = script.client.export_backup().await.unwrap();
        script.resume_on_host(1).await.unwrap();
        script.write_value(2).await;
        let directory = format!("/{}/", script.save_checkpoint().await.saved_snapshot.unwrap().id);
        let key = script.find_key(|key| key.contains(&directory) && key.ends_with(".manifest"));
        script.cluster.cut_power(Node::Host(1));
        script.cluster.store().damage_object(&key, ObjectDamage::Missing);
        script.restore_backup(backup).await;
        script.cluster.store().repair_object(&key);
        script.accept_rollback().await.unwrap();
        script.read_value().await
    };
    assert_result(None, read_recovered_value, 2);
    assert_result(Some("r14_rollback_trusts_first_listing"), read_recovered_value, 1);
}

/// Restores a backup, writes the value 2, and stores a tombstone as the lost cluster would have.
/// Returns that backup.
async fn store_late_tombstone(script: &Script) -> Bytes {
    script.create_idle_session(1).await;
    let backup = script.client.export_backup().await.unwrap();
    script.restore_backup(backup.clone()).await;
    script.accept_rollback().await.unwrap();
    script.write_value(2).await;
    script.cluster.create_client_engine().await.write_tombstone(&script.id, 0).await.unwrap();
    backup
}

#[test]
fn late_tombstone_deletes_neither_later_snapshots_nor_a_later_vm() {
    for is_saved in [false, true] {
        let read_recovered_value = async |script: &Script| {
            let backup = store_late_tombstone(script).await;
            if is_saved {
                script.evict_session().await;
                // A session that was created again has no note.
                let key = script.find_key(|key| key.contains("@live-"));
                script.cluster.store().remove_object(&key);
            }
            script.restore_backup(backup).await;
            script.accept_rollback().await.ok()?;
            Some(script.read_value().await)
        };
        assert_result(None, read_recovered_value, Some(2));
        assert_result(Some("r14_late_tombstone_applies"), read_recovered_value, None);
    }
}

#[test]
fn delete_after_a_restore_is_kept_although_a_late_tombstone_replaces_its_own() {
    let get_dead_reason = async |script: &Script| {
        let backup = store_late_tombstone(script).await;
        script.save_checkpoint().await;
        script.client.delete_session(&script.id, None).await.unwrap();
        script.cluster.create_client_engine().await.write_tombstone(&script.id, 0).await.unwrap();
        script.restore_backup(backup).await;
        script.get_session().await.dead_reason
    };
    assert_result(None, get_dead_reason, Some(DeadReason::Deleted));
}
