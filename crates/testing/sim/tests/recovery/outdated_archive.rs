//! An archive that is damaged, or older than a backup, while the replicas still run.

use std::time::Duration;

use sandplane_coordinator::{create_empty_backup, decode_backup};
use sandplane_runtime_sim::ObjectDamage;

use crate::support::{Script, assert_result};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn damaged_archive_is_replaced_within_a_minute() {
    for directory in ["/log/", "/base/"] {
        for damage in [ObjectDamage::InvertedByte(20), ObjectDamage::Missing] {
            let is_replayable = async |script: &Script| {
                let cluster = &script.cluster;
                script.create_idle_session(1).await;
                cluster.world().sleep(5 * SECOND).await;
                let mut keys = cluster.store().list_keys();
                keys.retain(|key| key.starts_with("archive/") && key.contains(directory));
                if directory == "/log/" {
                    keys = vec![keys.swap_remove(keys.len() - 2)];
                }
                for key in &keys {
                    cluster.store().damage_object(key, damage);
                }
                cluster.world().sleep(65 * SECOND).await;
                let id = cluster.read_committed_state(|state| state.id().cloned()).unwrap();
                cluster.restore_backup(create_empty_backup(id));
                cluster.world().sleep(20 * SECOND).await;
                script.client.get_session(&script.id).await.is_ok()
            };
            assert_result(None, is_replayable, true);
            assert_result(Some("r29_archive_is_not_scrubbed"), is_replayable, false);
        }
    }
}

#[test]
fn slow_store_does_not_postpone_the_next_scrub() {
    let is_replayable = async |script: &Script| {
        let (cluster, model) = (&script.cluster, script.cluster.store().model());
        script.create_idle_session(1).await;
        let profile = model.get_profile();
        script.set_get_latency(4 * SECOND);
        cluster.world().sleep(80 * SECOND).await;
        model.set_profile(profile).unwrap();
        let keys = script.list_segment_keys();
        cluster.store().damage_object(&keys[keys.len() - 2], ObjectDamage::InvertedByte(20));
        cluster.world().sleep(65 * SECOND).await;
        let id = cluster.read_committed_state(|state| state.id().cloned()).unwrap();
        cluster.restore_backup(create_empty_backup(id));
        cluster.world().sleep(20 * SECOND).await;
        script.client.get_session(&script.id).await.is_ok()
    };
    assert_result(None, is_replayable, true);
}

#[test]
fn backup_records_the_archived_position_without_a_save() {
    let has_position = async |script: &Script| {
        let cluster = &script.cluster;
        script.create_idle_session(1).await;
        script.client.delete_session(&script.id, None).await.unwrap();
        let positions = cluster.list_replicas().map(|node| cluster.get_coordinator(node));
        let archived = positions.filter_map(|it| it?.get_archive_position()).max().unwrap();
        script.client.export_backup().await.unwrap();
        cluster.read_committed_state(|state| state.get_confirmed_archive_index()) >= archived.index
    };
    assert_result(None, has_position, true);
    assert_result(Some("r29_backup_omits_archive_position"), has_position, false);
}

#[test]
fn backup_after_a_restart_without_the_store_has_the_position_of_each_confirmed_request() {
    let has_position = async |script: &Script| {
        let cluster = &script.cluster;
        script.create_idle_session(1).await;
        cluster.world().sleep(SECOND).await;
        let get_position = || cluster.read_committed_state(|it| it.get_confirmed_archive_index());
        let earlier_position = get_position();
        script.client.set_max_unsaved_age(&script.id, Some(60)).await.unwrap();
        cluster.world().sleep(SECOND / 2).await;
        for node in cluster.list_replicas() {
            cluster.store().set_blocked(cluster.get_machine(node), true);
            cluster.kill_node(node);
        }
        cluster.list_replicas().for_each(|node| cluster.start_node(node));
        let backup = decode_backup(&script.client.export_backup().await.unwrap()).unwrap();
        backup.get_confirmed_archive_index() > earlier_position
    };
    assert_result(None, has_position, true);
    assert_result(Some("r29_backup_omits_archive_position"), has_position, false);
}
