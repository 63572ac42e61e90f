//! What a restore from a backup finds in the store, and a move to a copy of that store.

use std::time::Duration;

use bytes::Bytes;
use sandplane_lifecycle::{DeadReason, SessionState};
use sandplane_runtime_sim::ObjectDamage;
use sandplane_sim::{Cluster, Node};

use crate::imports::{import_with_host, write_in_two_vms};
use crate::support::{Script, assert_result};

/// Saves the value 1, takes a backup, checkpoints the value 2, and loses that VM. Returns the backup and
/// the key of the checkpoint's manifest.
async fn save_checkpoint_after_backup(script: &Script) -> (Bytes, String) {
    script.create_idle_session(1).await;
    let backup = script.client.export_backup().await.unwrap();
    script.resume_on_host(1).await.unwrap();
    script.write_value(2).await;
    let directory = format!("/{}/", script.save_checkpoint().await.saved_snapshot.unwrap().id);
    let key = script.find_key(|key| key.contains(&directory) && key.ends_with(".manifest"));
    script.cluster.cut_power(Node::Host(1));
    (backup, key)
}

#[test]
fn rollback_finds_the_manifest_that_the_search_did_not_list() {
    let read_recovered_value = async |script: &Script| {
        let (backup, key) = save_checkpoint_after_backup(script).await;
        script.cluster.store().damage_object(&key, ObjectDamage::Missing);
        script.import_backup(backup).await;
        script.cluster.store().repair_object(&key);
        script.accept_rollback().await.unwrap();
        script.read_value().await
    };
    assert_result(None, read_recovered_value, 2);
    assert_result(Some("r14_rollback_trusts_first_listing"), read_recovered_value, 1);
}

#[test]
fn rollback_finds_a_manifest_that_no_listing_shows_unless_it_was_never_stored() {
    for (planted_bug, damage, expected) in [
        (None, ObjectDamage::Unlisted, 2),
        (None, ObjectDamage::Missing, 1),
        (Some("r14_rollback_trusts_listings"), ObjectDamage::Unlisted, 1),
    ] {
        let read_recovered_value = async |script: &Script| {
            let (backup, key) = save_checkpoint_after_backup(script).await;
            script.cluster.store().damage_object(&key, damage);
            script.import_backup(backup).await;
            script.accept_rollback().await.unwrap();
            script.read_value().await
        };
        assert_result(planted_bug, read_recovered_value, expected);
    }
}

/// Restores a backup, writes the value 2, and stores a tombstone as the lost cluster would have.
/// Returns that backup.
async fn store_late_tombstone(script: &Script) -> Bytes {
    script.create_idle_session(1).await;
    let backup = script.client.export_backup().await.unwrap();
    script.import_backup(backup.clone()).await;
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
            script.import_backup(backup).await;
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
        script.import_backup(backup).await;
        script.get_session().await.dead_reason
    };
    assert_result(None, get_dead_reason, Some(DeadReason::Deleted));
}

#[test]
fn restore_registers_a_template_that_followed_the_backup() {
    let is_registered = async |script: &Script| {
        let backup = script.client.export_backup().await.unwrap();
        let template = script.register_template().await;
        script.restore_backup(backup).await;
        script.client.list_templates().await.unwrap() == [template]
    };
    assert_result(None, is_registered, true);
}

#[test]
fn delete_is_kept_without_its_tombstone() {
    let get_dead_reason = async |script: &Script| {
        script.create_idle_session(1).await;
        let backup = script.client.export_backup().await.unwrap();
        script.client.delete_session(&script.id, None).await.unwrap();
        script.cluster.world().sleep(Duration::from_secs(15)).await;
        script.cluster.store().remove_object(&script.find_key(|key| key.contains("/tombstones/")));
        script.cluster.restore_backup(backup);
        script.wait_for_state(|_| true).await;
        script.get_session().await.dead_reason
    };
    assert_result(None, get_dead_reason, Some(DeadReason::Deleted));
}

#[test]
fn restore_repeats_no_eviction_number() {
    let is_number_higher = async |script: &Script| {
        let get_count = || {
            script
                .cluster
                .read_committed_state(|it| it.get_session(&script.id).unwrap().eviction_count())
        };
        script.create_idle_session(1).await;
        let backup = script.client.export_backup().await.unwrap();
        script.resume_on_host(1).await.unwrap();
        script.evict_session().await;
        let lost_count = get_count();
        script.restore_backup(backup).await;
        get_count() > lost_count
    };
    assert_result(None, is_number_higher, true);
}

pub(crate) fn copy_store(cluster: &Cluster) {
    cluster.copy_store();
}

#[test]
fn host_with_the_former_bucket_ends_no_eviction_after_a_move() {
    let get_evicted_state = async |script: &Script| {
        let cluster = &script.cluster;
        script.create_idle_session(1).await;
        script.resume_on_host(1).await.unwrap();
        cluster.seal_timeline().await;
        cluster.list_servers().for_each(|node| cluster.kill_node(node));
        copy_store(cluster);
        for node in cluster.list_servers() {
            cluster.set_wrong_store(node, node != Node::Host(1));
            cluster.start_node(node);
        }
        cluster.open_timeline().await;
        script.write_value(2).await;
        script.client.evict_session(&script.id, script.get_session().await.epoch).await.unwrap();
        cluster.world().sleep(Duration::from_secs(60)).await;
        let state = script.get_session().await.state;
        if state == SessionState::Evicting {
            cluster.set_wrong_store(Node::Host(1), true);
            script.evict_session().await;
            script.resume_on_host(2).await.unwrap();
            assert_eq!(script.read_value().await, 2);
        }
        state
    };
    assert_result(None, get_evicted_state, SessionState::Evicting);
}

#[test]
fn restore_ends_although_the_leader_cannot_reach_the_store() {
    let read_recovered_value = async |script: &Script| {
        let cluster = &script.cluster;
        script.create_idle_session(1).await;
        cluster.restore_backup(script.client.export_backup().await.unwrap());
        let is_leader = |node| cluster.get_coordinator(node).is_some_and(|it| it.is_leader());
        while !cluster.list_replicas().any(is_leader) {
            cluster.world().sleep(Duration::from_millis(10)).await;
        }
        let machine = cluster.get_machine(cluster.resolve_node(Node::Leader));
        cluster.store().set_blocked(machine, true);
        script.wait_for_state(|state| state.recovery_phase().is_none()).await;
        cluster.store().set_blocked(machine, false);
        script.accept_rollback().await.unwrap();
        script.read_value().await
    };
    assert_result(None, read_recovered_value, 1);
}

/// Stops the replicas and copies the store. The first host then stores the idle session's next snapshot.
pub(crate) async fn store_snapshot_after_copy(script: &Script, is_sealed: bool) {
    let (cluster, machine) = (&script.cluster, script.cluster.get_machine(Node::Host(1)));
    let epoch = script.resume_on_host(1).await.unwrap().epoch;
    script.write_value(2).await;
    cluster.store().set_blocked(machine, true);
    script.client.evict_session(&script.id, epoch).await.unwrap();
    cluster.world().sleep(Duration::from_secs(1)).await;
    if is_sealed {
        cluster.seal_timeline().await;
    }
    cluster.list_replicas().for_each(|node| cluster.kill_node(node));
    copy_store(cluster);
    cluster.store().set_blocked(machine, false);
    cluster.world().sleep(Duration::from_secs(40)).await;
}

#[test]
fn snapshot_that_a_running_host_stored_after_the_copy_is_not_recorded() {
    [false, true].into_iter().for_each(check_snapshot_stored_after_copy);
}

fn check_snapshot_stored_after_copy(is_sealed: bool) {
    let is_first_snapshot_kept = async |script: &Script| {
        let cluster = &script.cluster;
        script.create_idle_session(1).await;
        store_snapshot_after_copy(script, is_sealed).await;
        for node in cluster.list_replicas() {
            cluster.set_wrong_store(node, true);
            cluster.start_node(node);
        }
        if is_sealed
            && let Err(error) =
                script.client.open_timeline_after(cluster.get_timeline().unwrap()).await
        {
            assert!(error.to_string().contains("lacks the saved snapshot"), "{error}");
            return false;
        }
        cluster.world().sleep(Duration::from_secs(30)).await;
        cluster
            .read_committed_state(|state| state.get_session(&script.id).unwrap().saved_id())
            .unwrap()
            .to_string()
            .starts_with("1-")
    };
    assert_result(None, is_first_snapshot_kept, true);
    assert_result(Some("r15_former_store_snapshot_is_recorded"), is_first_snapshot_kept, false);
}

#[test]
fn restore_keeps_an_idle_timeout_that_no_snapshot_has() {
    for is_store_available in [true, false] {
        let get_recovered_timeout = async |script: &Script| {
            script.create_idle_session(1).await;
            let backup = script.client.export_backup().await.unwrap();
            script.cluster.store().set_available(is_store_available);
            for seconds in [600, 86_400] {
                script.client.set_idle_timeout(&script.id, Some(seconds)).await.unwrap();
            }
            if !is_store_available {
                script.cluster.store().set_available(true);
                script.cluster.world().sleep(Duration::from_secs(30)).await;
            }
            // The reply does not wait for the archive.
            script.cluster.world().sleep(Duration::from_millis(100)).await;
            script.restore_backup(backup).await;
            script.get_session().await.idle_timeout_seconds
        };
        assert_result(None, get_recovered_timeout, Some(86_400));
    }
}

#[test]
fn restore_keeps_the_idle_timeout_of_an_unsaved_session() {
    // After a restore, the first epoch of a new session is not 0.
    for restore_count in [0, 1] {
        let get_recovered_timeout = async |script: &Script| {
            for _ in 0..restore_count {
                script.restore_backup(script.client.export_backup().await.unwrap()).await;
            }
            let backup = script.client.export_backup().await.unwrap();
            script.create_session().await;
            script.write_value(1).await;
            script.client.set_idle_timeout(&script.id, Some(86_400)).await.unwrap();
            (1..=2).for_each(|it| script.cluster.set_paused(Node::Host(it), true, false));
            script.cluster.world().sleep(Duration::from_secs(1)).await;
            script.restore_backup(backup).await;
            (1..=2).for_each(|it| script.cluster.set_paused(Node::Host(it), false, false));
            script.wait_for_session_state(SessionState::Idle).await;
            script.accept_rollback().await.unwrap().idle_timeout_seconds
        };
        assert_result(None, get_recovered_timeout, Some(86_400));
    }
}

#[test]
fn import_prefers_the_checkpoint_of_an_accepted_older_vm_to_a_discarded_one() {
    for is_discarded_vm_saved in [false, true] {
        let read_recovered_value = async |script: &Script| {
            let (cluster, store) = (&script.cluster, script.cluster.store());
            let backup = write_in_two_vms(script).await;
            let mut hidden_key = None;
            if is_discarded_vm_saved {
                let id = script.save_checkpoint().await.saved_snapshot.unwrap().id.to_string();
                let key = script.find_key(|key| key.contains(&id) && key.ends_with(".manifest"));
                store.damage_object(hidden_key.insert(key), ObjectDamage::Missing);
            }
            cluster.kill_node(Node::Host(2));

            store.set_writes_denied(cluster.get_machine(Node::Host(1)), true);
            import_with_host(script, &backup, 1).await;
            script.wait_for_session_state(SessionState::Evicting).await;
            script.accept_rollback().await.unwrap();
            store.set_writes_denied(cluster.get_machine(Node::Host(1)), false);
            assert_eq!(script.read_value().await, 2);
            script.write_value(4).await;
            script.save_checkpoint().await;

            hidden_key.inspect(|key| store.repair_object(key));
            import_with_host(script, &backup, 2).await;
            cluster.world().sleep(Duration::from_secs(30)).await;
            script.accept_rollback().await.unwrap();
            script.read_value().await
        };
        assert_result(None, read_recovered_value, 4);
    }
}

#[test]
fn delete_removes_the_hints_about_its_session() {
    let count_hints = async |script: &Script| {
        let count_keys = || {
            let keys = script.cluster.store().list_keys();
            keys.iter().filter(|key| key.contains("/hints/") && key.ends_with("/s")).count()
        };
        script.create_idle_session(1).await;
        let hint = script
            .cluster
            .read_committed_state(|state| state.get_session(&script.id).unwrap().to_record_hint());
        script.cluster.create_client_engine().await.write_record_hint(&hint).await.unwrap();
        let initial_count = count_keys();
        script.client.delete_session(&script.id, None).await.unwrap();
        script.cluster.world().sleep(Duration::from_secs(15)).await;
        (initial_count, count_keys())
    };
    assert_result(None, count_hints, (2, 0));
}
