//! Recoveries from the archived log of a bucket that the cluster has left, or has returned to.

use std::time::Duration;

use bytes::Bytes;
use sandplane_lifecycle::{RecoveryPhase, TimelineId};
use sandplane_sim::Node;

use crate::support::{Script, Value, assert_result};

const SETTLE_TIME: Duration = Duration::from_secs(20);

/// Saves 1, takes a backup, moves without host 2, and saves 2. Returns the backup and the former timeline.
async fn save_across_move(script: &Script, is_sealed: bool) -> (Bytes, TimelineId) {
    let cluster = &script.cluster;
    script.create_idle_session(1).await;
    let (backup, timeline) =
        (script.client.export_backup().await.unwrap(), cluster.get_timeline().unwrap());
    cluster.kill_node(Node::Host(2));
    if is_sealed {
        cluster.seal_timeline().await;
    }
    cluster.copy_store();
    cluster.list_servers().for_each(|node| cluster.set_wrong_store(node, true));
    if is_sealed {
        cluster.open_timeline().await;
    } else {
        script.client.abandon_timeline(timeline).await.unwrap();
    }
    cluster.world().sleep(SETTLE_TIME).await;
    script.resume_on_host(1).await.unwrap();
    script.write_value(2).await;
    script.evict_session().await;
    cluster.world().sleep(SETTLE_TIME).await;
    (backup, timeline)
}

fn start_recovery(script: &Script, backup: &Bytes, is_new_bucket: bool) {
    let cluster = &script.cluster;
    cluster.list_replicas().for_each(|node| cluster.kill_node(node));
    cluster.list_servers().for_each(|node| cluster.set_wrong_store(node, is_new_bucket));
    cluster.restore_backup(backup.clone());
}

async fn read_recovered_value(script: &Script) -> u8 {
    script.finish_recovery().await;
    let (Value::Current(value) | Value::AfterConsent(value)) = script.read_with_consent().await;
    value
}

#[test]
fn sealed_bucket_is_refused_although_no_running_host_knows_of_the_move() {
    let recover_twice = async |script: &Script| {
        let (backup, _) = save_across_move(script, true).await;
        script.cluster.kill_node(Node::Host(1));
        start_recovery(script, &backup, false);
        script.cluster.start_node(Node::Host(2));
        let message = script.get_recovery_message().await;
        assert!(message.contains("is sealed"), "{message}");
        start_recovery(script, &backup, true);
        read_recovered_value(script).await
    };
    assert_result(None, recover_twice, 2);
}

#[test]
fn abandoned_bucket_is_refused_once_the_host_that_knows_of_the_move_answers() {
    let recover_twice = async |script: &Script| {
        let (backup, _) = save_across_move(script, false).await;
        script.cluster.kill_node(Node::Host(1));
        start_recovery(script, &backup, false);
        for (host_number, expected) in [(2, "have not answered: host-1"), (1, "outdated copy")] {
            script.cluster.start_node(Node::Host(host_number));
            let message = script.get_recovery_message().await;
            assert!(message.contains(expected), "{message}");
        }
        start_recovery(script, &backup, true);
        read_recovered_value(script).await
    };
    assert_result(None, recover_twice, 2);
}

#[test]
fn giving_up_the_new_bucket_requires_consent_to_the_older_snapshot() {
    for is_informed_host_running in [false, true] {
        let read_value = async |script: &Script| {
            let cluster = &script.cluster;
            let (backup, former_timeline) = save_across_move(script, true).await;
            let new_timeline = cluster.get_timeline();
            if !is_informed_host_running {
                cluster.kill_node(Node::Host(1));
            }
            start_recovery(script, &backup, false);
            cluster.start_node(Node::Host(2));
            cluster.restart_with_abandoned_timeline(Node::Replica(1), Some(former_timeline));
            if is_informed_host_running {
                let message = script.get_recovery_message().await;
                assert!(message.contains("outdated copy"), "{message}");
                cluster.restart_with_abandoned_timeline(Node::Replica(1), new_timeline);
            }
            script.finish_recovery().await;
            let value = script.read_with_consent().await;
            // The host that knows the given-up timeline must accept the recovered one.
            script.evict_session().await;
            cluster.start_node(Node::Host(1));
            cluster.world().sleep(SETTLE_TIME).await;
            script.resume_on_host(1).await.unwrap();
            value
        };
        assert_result(None, read_value, Value::AfterConsent(1));
    }
}

#[test]
fn backup_from_before_an_abandoned_move_is_recovered_in_the_first_bucket() {
    let read_value = async |script: &Script| {
        let cluster = &script.cluster;
        script.create_idle_session(1).await;
        let backup = script.client.export_backup().await.unwrap();
        cluster.seal_timeline().await;
        cluster.copy_store();
        cluster.list_servers().for_each(|node| cluster.set_wrong_store(node, true));
        cluster.open_timeline().await;
        cluster.world().sleep(SETTLE_TIME).await;
        cluster.list_servers().for_each(|node| cluster.set_wrong_store(node, false));
        script.client.abandon_timeline(cluster.get_timeline().unwrap()).await.unwrap();
        script.write_value(2).await;
        script.evict_session().await;
        script.restore_backup(backup).await;
        script.read_with_consent().await
    };
    assert_result(None, read_value, Value::Current(2));
}

#[test]
fn bucket_is_recoverable_as_soon_as_it_is_opened() {
    let read_value = async |script: &Script| {
        script.create_idle_session(1).await;
        let backup = script.client.export_backup().await.unwrap();
        script.cluster.seal_timeline().await;
        script.cluster.open_timeline().await;
        script.restore_backup(backup).await;
        script.read_with_consent().await
    };
    assert_result(None, read_value, Value::Current(1));
}

#[test]
fn replay_that_is_restarted_with_a_copy_waits_for_its_own_bucket() {
    use RecoveryPhase::{Archiving, Fencing, Reconnecting, Surveying};
    // A current copy has the marker of the recovered timeline. An outdated one has only the backup's.
    // An agent that restarts before the survey's end is no witness.
    for (phase, is_copy_current, expected) in [
        (Fencing, false, Value::AfterConsent(2)),
        (Surveying, false, Value::AfterConsent(2)),
        (Archiving, false, Value::Current(2)),
        (Reconnecting, false, Value::Current(2)),
        (Reconnecting, true, Value::Current(2)),
    ] {
        let read_value = async |script: &Script| {
            let cluster = &script.cluster;
            script.create_idle_session(1).await;
            let backup = script.client.export_backup().await.unwrap();
            cluster.copy_store();
            script.write_value(2).await;
            script.evict_session().await;
            cluster.world().sleep(SETTLE_TIME).await;
            cluster.restore_backup(backup);
            while cluster.read_committed_state(|state| state.recovery_phase()) != Some(phase) {
                cluster.world().sleep(Duration::from_micros(200)).await;
            }
            if is_copy_current {
                cluster.copy_store();
            }
            cluster.list_servers().for_each(|node| cluster.set_wrong_store(node, true));
            cluster.world().sleep(3 * SETTLE_TIME).await;
            let is_copy_bound = cluster.read_committed_state(|state| {
                let mut addresses = (1..=3).filter_map(|id| state.get_store_address(id));
                addresses.any(|address| address.ends_with("wrong-store"))
            });
            assert!(!is_copy_bound, "phase {phase:?}, is_copy_current {is_copy_current}");
            cluster.list_servers().for_each(|node| cluster.set_wrong_store(node, false));
            script.finish_recovery().await;
            (phase, script.read_with_consent().await)
        };
        assert_result(None, read_value, (phase, expected));
    }
}
