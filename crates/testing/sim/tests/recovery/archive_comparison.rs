//! The comparison of the log with the archive after a joint restart, when no host can replace it or it is
//! itself impaired.

use std::time::Duration;

use sandplane_runtime_sim::{DiskImage, ObjectDamage};
use sandplane_sim::{ClusterConfig, Node};

use crate::lost_log::{HOST, copy_replica_disks, read_recovered_value, restart_replicas};
use crate::support::Value::{AfterConsent, Current};
use crate::support::{Script, assert_result, run_script_with_config};

fn set_other_host_isolated(Script { cluster, .. }: &Script, is_isolated: bool) {
    cluster.world().network().set_isolated(cluster.get_machine(Node::Host(2)), is_isolated);
}

/// Saves the value 1, and copies the disks. Writes the value 2 on `HOST`, and stops it. The other host is
/// cut off before the copy, so it knows no later command.
async fn write_after_copy_without_witness(script: &Script, is_saved: bool) -> Vec<DiskImage> {
    script.create_idle_session(1).await;
    set_other_host_isolated(script, true);
    let images = copy_replica_disks(script);
    script.resume_on_host(1).await.unwrap();
    script.write_value(2).await;
    if is_saved {
        script.save_checkpoint().await;
    }
    script.cluster.world().sleep(Duration::from_millis(500)).await;
    script.cluster.cut_power(HOST);
    images
}

#[test]
fn archive_alone_shows_the_loss_before_a_vm_starts() {
    for is_saved in [false, true] {
        let has_stale_vm = async |script: &Script| {
            let images = write_after_copy_without_witness(script, is_saved).await;
            restart_replicas(script, images).await;
            set_other_host_isolated(script, false);
            script.resume_on_host(2).await.ok();
            !script.cluster.get_vms(2).get_vms().is_empty()
        };
        assert_result(None, has_stale_vm, false);
        assert_result(Some("r14_log_check_ignores_archive"), has_stale_vm, true);
    }
}

#[test]
fn loss_is_found_although_raft_has_compacted_the_log_past_the_end_of_the_archive() {
    let mut config = ClusterConfig { host_count: 2, ..ClusterConfig::default() };
    (config.tuning.snapshot_threshold, config.tuning.retained_entry_count) = (50, 4);
    for (planted_bug, is_rolled_back, restarts_again, expected) in [
        (None, true, false, true),
        (None, true, true, true),
        (None, false, true, false),
        (Some("r14_compaction_hides_lost_log"), true, false, false),
    ] {
        let has_begun_recovery = async |script: &Script| {
            let cluster = &script.cluster;
            let images = write_after_copy_without_witness(script, true).await;
            cluster.kill_node(Node::Host(2));
            set_other_host_isolated(script, false);
            cluster.store().set_available(false);
            restart_replicas(script, if is_rolled_back { images } else { Vec::new() }).await;
            for _ in 0..100 {
                cluster.start_node(Node::Host(2));
                cluster.world().sleep(Duration::from_millis(500)).await;
                cluster.kill_node(Node::Host(2));
            }
            if restarts_again {
                restart_replicas(script, Vec::new()).await;
                cluster.world().sleep(Duration::from_secs(20)).await;
            }
            assert!(!script.has_begun_recovery(), "no host knows a lost command");
            cluster.store().set_available(true);
            cluster.start_node(Node::Host(2));
            cluster.world().sleep(Duration::from_secs(30)).await;
            if script.has_begun_recovery() {
                assert_eq!(read_recovered_value(script).await, AfterConsent(2));
            } else {
                assert_eq!(cluster.check_archive().await, Ok(()));
            }
            script.has_begun_recovery()
        };
        let results = run_script_with_config(planted_bug, config.clone(), has_begun_recovery);
        assert_eq!(results, [expected; 3], "{planted_bug:?}, {is_rolled_back}, {restarts_again}");
    }
}

/// Stops the replicas, damages the last `segment_count` segments, and returns their keys.
async fn damage_last_segments(script: &Script, segment_count: usize) -> Vec<String> {
    let cluster = &script.cluster;
    cluster.list_replicas().for_each(|node| cluster.cut_power(node));
    cluster.world().sleep(Duration::from_secs(1)).await;
    let keys = Vec::from_iter(script.list_segment_keys().into_iter().rev().take(segment_count));
    for key in &keys {
        cluster.store().damage_object(key, ObjectDamage::InvertedByte(20));
    }
    keys
}

#[test]
fn base_continues_an_archive_whose_last_segments_are_damaged() {
    for (segment_count, is_condition_ignored) in [(1, false), (2, false), (1, true)] {
        let read_value = async |script: &Script| {
            let cluster = &script.cluster;
            cluster.store().set_condition_ignored(is_condition_ignored);
            script.create_idle_session(1).await;
            damage_last_segments(script, segment_count).await;
            restart_replicas(script, Vec::new()).await;
            script.write_value(2).await;
            script.evict_session().await;
            assert!(!script.has_begun_recovery());
            cluster.store().set_condition_ignored(false);
            script.restore_backup(script.client.export_backup().await.unwrap()).await;
            script.read_with_consent().await
        };
        assert_result(None, read_value, Current(2));
    }
}

#[test]
fn base_does_not_replace_damaged_segments_whose_commands_a_host_shows_to_be_lost() {
    let read_value = async |script: &Script| {
        script.create_idle_session(1).await;
        script.cluster.world().sleep(Duration::from_secs(2)).await;
        let (images, segment_count) =
            (copy_replica_disks(script), script.list_segment_keys().len());
        script.write_value(2).await;
        script.evict_session().await;
        script.cluster.world().sleep(Duration::from_secs(2)).await;
        let keys = script.list_segment_keys();
        let damaged_keys = damage_last_segments(script, keys.len() - segment_count).await;
        let set_hosts_paused = |is_paused| {
            (1..=2)
                .for_each(|number| script.cluster.set_paused(Node::Host(number), is_paused, false))
        };
        set_hosts_paused(true);
        restart_replicas(script, images).await;
        script.cluster.world().sleep(Duration::from_secs(3)).await;
        set_hosts_paused(false);
        let message = script.get_recovery_message().await;
        assert!(message.contains(&damaged_keys[0]), "{message}");
        assert_eq!(script.list_segment_keys(), keys);
        for key in &damaged_keys {
            script.cluster.store().repair_object(key);
        }
        read_recovered_value(script).await
    };
    assert_result(None, read_value, Current(2));
}
