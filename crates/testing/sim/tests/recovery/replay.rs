//! The recovery from the archived log, after the loss of all replicas.

use std::time::Duration;

use bytes::Bytes;
use sandplane_coordinator::{RecoveryOptions, create_empty_backup};
use sandplane_lifecycle::{
    DeadReason, RecoveryPhase, SessionState, SnapshotPurpose, VmEvent, VmReport,
};
use sandplane_protocol::guest::Device;
use sandplane_runtime_sim::{MessageAction, ObjectDamage};
use sandplane_sim::Node;
use sandplane_sim::host_messages::decode_reports;
use sandplane_vm_sim::Faults;

use crate::support::Value::{AfterConsent, Current};
use crate::support::{Script, assert_result};

const HOST: Node = Node::Host(1);

/// Returns what `--restore-cluster` starts from.
fn create_backup(script: &Script) -> Bytes {
    create_empty_backup(script.cluster.read_committed_state(|state| state.id().cloned()).unwrap())
}

/// Saves the value 1, and writes the value 2 in a VM on `HOST` that the archive lacks. Kills the replicas.
async fn write_in_tail(script: &Script) {
    script.create_idle_session(1).await;
    script.set_archive_stalled(true).await;
    script.resume_on_host(1).await.unwrap();
    script.write_value(2).await;
    lose_replicas(script).await;
}

async fn lose_replicas(script: &Script) {
    script.cluster.list_replicas().for_each(|node| script.cluster.cut_power(node));
    script.cluster.world().sleep(Duration::from_secs(1)).await;
    script.set_archive_stalled(false).await;
}

/// Requests a checkpoint while the archive is stalled. Returns the keys of its objects.
async fn store_unarchived_checkpoint(script: &Script) -> Vec<String> {
    let (store, runtime) = (script.cluster.store(), script.cluster.client_runtime());
    let earlier_keys = store.list_keys();
    runtime.timeout(Duration::from_secs(2), script.save_checkpoint()).await.unwrap_err();
    let mut keys = store.list_keys();
    keys.retain(|key| !earlier_keys.contains(key));
    assert!(keys.iter().any(|key| key.ends_with(".manifest")), "{keys:?}");
    keys
}

pub(crate) fn crash_vms(script: &Script, host_number: usize) {
    let vms = script.cluster.get_vms(host_number);
    vms.get_vms().iter().for_each(|vm| vms.crash_vm(vm.key()));
}

fn restart_node(script: &Script, node: Node) {
    script.cluster.kill_node(node);
    script.cluster.start_node(node);
}

async fn wait_for_phase(script: &Script, phase: Option<RecoveryPhase>) {
    let deadline = script.cluster.world().now() + Duration::from_secs(60);
    while script.cluster.read_committed_state(|state| state.recovery_phase()) != phase {
        assert!(script.cluster.world().now() < deadline, "the recovery does not reach {phase:?}");
        script.cluster.world().sleep(Duration::from_micros(200)).await;
    }
}

#[test]
fn vm_that_only_its_host_knows_continues_without_consent() {
    let read_value = async |script: &Script| {
        write_in_tail(script).await;
        script.restore_backup(create_backup(script)).await;
        assert_eq!(script.get_session().await.rollback_count, 0);
        let value = script.read_with_consent().await;
        script.evict_session().await;
        script.resume_on_host(2).await.unwrap();
        assert_eq!(script.read_with_consent().await, value);
        value
    };
    assert_result(None, read_value, Current(2));
    assert_result(Some("r29_recovery_ignores_tail_vm"), read_value, Current(1));
}

#[test]
fn vm_that_ran_and_exited_in_the_tail_requires_consent() {
    let read_value = async |script: &Script| {
        script.create_idle_session(1).await;
        script.set_archive_stalled(true).await;
        script.resume_on_host(1).await.unwrap();
        script.write_value(2).await;
        crash_vms(script, 1);
        script.wait_for_session_state(SessionState::Idle).await;
        lose_replicas(script).await;
        script.restore_backup(create_backup(script)).await;
        script.read_with_consent().await
    };
    assert_result(None, read_value, AfterConsent(1));
}

#[test]
fn restarted_agent_is_no_witness() {
    for (planted_bug, is_disk_erased, expected) in [
        (None, false, AfterConsent(2)),
        (None, true, AfterConsent(1)),
        (Some("r29_restarted_agent_is_witness"), true, Current(1)),
    ] {
        let read_value = async |script: &Script| {
            write_in_tail(script).await;
            if is_disk_erased {
                script.cluster.cut_power(HOST);
                script.cluster.get_machine(HOST).disk().erase();
            }
            restart_node(script, HOST);
            script.restore_backup(create_backup(script)).await;
            script.read_with_consent().await
        };
        assert_result(planted_bug, read_value, expected);
    }
}

#[test]
fn serving_vm_needs_no_consent_although_another_host_is_lost() {
    let read_value = async |script: &Script| {
        script.create_idle_session(1).await;
        script.resume_on_host(1).await.unwrap();
        script.write_value(2).await;
        script.cluster.world().sleep(Duration::from_secs(2)).await;
        script.cluster.cut_power(Node::Host(2));
        script.restore_backup(create_backup(script)).await;
        script.read_with_consent().await
    };
    assert_result(None, read_value, Current(2));
}

#[test]
fn recovery_names_a_silent_host_and_waits_for_it() {
    let read_value = async |script: &Script| {
        write_in_tail(script).await;
        script.cluster.set_paused(HOST, true, false);
        script.cluster.restore_backup(create_backup(script));
        script.cluster.world().sleep(2 * script.cluster.config().timeouts.host_lost_timeout).await;
        let message = script.get_recovery_message().await;
        assert!(
            message.contains("host-1 (incarnation 1)") && message.contains("confirm-lost"),
            "{message}"
        );
        script.cluster.set_paused(HOST, false, false);
        script.finish_recovery().await;
        script.read_with_consent().await
    };
    assert_result(None, read_value, Current(2));
}

#[test]
fn rollback_waits_for_the_lease_of_a_host_that_was_given_up_and_its_vm_is_adopted_later() {
    let read_value = async |script: &Script| {
        let cluster = &script.cluster;
        write_in_tail(script).await;
        cluster.set_paused(HOST, true, false);
        cluster.restore_backup(create_backup(script));
        cluster.world().sleep(Duration::from_secs(10)).await;
        cluster.confirm_stopped_hosts_lost(&script.client).await;
        script.wait_for_state(|_| true).await;
        cluster
            .client_runtime()
            .timeout(Duration::from_secs(20), script.accept_rollback())
            .await
            .ok();
        cluster.set_paused(HOST, false, false);
        script.finish_recovery().await;
        script.read_with_consent().await
    };
    assert_result(None, read_value, AfterConsent(2));
    assert_result(Some("r14_restore_ignores_old_leases"), read_value, Current(1));
}

#[test]
fn recovery_that_is_interrupted_in_any_phase_stays_exact() {
    use RecoveryPhase::{Archiving, Fencing, Reconnecting, Surveying};
    for phase in [Some(Fencing), Some(Surveying), Some(Archiving), Some(Reconnecting), None] {
        for loses_disks in [false, true] {
            let read_value = async |script: &Script| {
                write_in_tail(script).await;
                script.cluster.restore_backup(create_backup(script));
                wait_for_phase(script, phase).await;
                if phase.is_none() {
                    script.cluster.world().sleep(Duration::from_secs(1)).await;
                }
                if loses_disks {
                    script.cluster.restore_backup(create_backup(script));
                } else {
                    script.cluster.list_replicas().for_each(|node| restart_node(script, node));
                }
                script.finish_recovery().await;
                (phase, loses_disks, script.read_with_consent().await)
            };
            assert_result(None, read_value, (phase, loses_disks, Current(2)));
        }
    }
}

/// The first recovery gives up the VM with the value 2, whose host returns only after the second.
#[test]
fn second_recovery_does_not_revive_a_vm_that_a_rollback_gave_up() {
    for is_kept_vm_lost in [false, true] {
        let read_value = async |script: &Script| {
            write_in_tail(script).await;
            script.cluster.kill_node(HOST);
            script.restore_backup(create_backup(script)).await;
            assert_eq!(script.read_with_consent().await, AfterConsent(1));
            script.cluster.store().set_puts_failing(Some(0));
            script.write_value(3).await;
            if is_kept_vm_lost {
                crash_vms(script, 2);
            }
            lose_replicas(script).await;
            script.cluster.store().set_puts_failing(None);
            restart_node(script, Node::Host(2));
            script.cluster.start_node(HOST);
            script.restore_backup(create_backup(script)).await;
            script.read_with_consent().await
        };
        assert_result(None, read_value, AfterConsent(if is_kept_vm_lost { 1 } else { 3 }));
    }
}

/// The rollback continues on the first VM, and gives up its successor with the value 2.
#[test]
fn second_recovery_keeps_the_older_vm_on_which_a_rollback_continued() {
    for (is_discarded_vm_stored, is_kept_vm_saved) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let read_value = async |script: &Script| {
            continue_on_older_vm(script, is_discarded_vm_stored, is_kept_vm_saved).await;
            script.restore_backup(create_backup(script)).await;
            script.read_with_consent().await
        };
        assert_result(None, read_value, AfterConsent(3));
    }
}

#[test]
fn import_keeps_the_older_vm_on_which_a_rollback_continued() {
    for (is_discarded_vm_stored, is_kept_vm_saved) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let read_value = async |script: &Script| {
            let backup = script.client.export_backup().await.unwrap();
            continue_on_older_vm(script, is_discarded_vm_stored, is_kept_vm_saved).await;
            if is_kept_vm_saved {
                remove_record_hint(script);
            }
            script.import_backup(backup).await;
            script.cluster.world().sleep(Duration::from_secs(30)).await;
            script.read_with_consent().await
        };
        assert_result(None, read_value, AfterConsent(3));
        if is_kept_vm_saved {
            assert_result(Some("r14_manifest_omits_rollback"), read_value, AfterConsent(2));
        }
    }
}

#[test]
fn import_keeps_both_vms_while_the_manifest_that_orders_them_is_unreadable() {
    for is_discarded_vm_stored in [false, true] {
        let read_value = async |script: &Script| {
            let (cluster, store) = (&script.cluster, script.cluster.store());
            let backup = script.client.export_backup().await.unwrap();
            continue_on_older_vm(script, is_discarded_vm_stored, true).await;
            remove_record_hint(script);
            let saved_id = cluster
                .read_committed_state(|state| state.get_session(&script.id)?.saved_id())
                .unwrap();
            let key = script.find_key(|key| {
                key.contains(&format!("/{saved_id}/")) && key.ends_with(".manifest")
            });
            store.damage_object(&key, ObjectDamage::InvertedByte(20));
            script.import_backup(backup).await;
            cluster.world().sleep(Duration::from_secs(30)).await;
            script.accept_rollback().await.unwrap_err();
            assert_eq!(cluster.get_vms(1).get_vms().len(), 1, "the discarded VM is kept");
            store.repair_object(&key);
            script.client.resume_session(&script.id, &Default::default()).await.unwrap_err();
            cluster.world().sleep(Duration::from_secs(30)).await;
            script.read_with_consent().await
        };
        assert_result(None, read_value, AfterConsent(3));
    }
}

#[test]
fn late_segment_of_a_lost_archive_does_not_hide_the_one_that_an_import_began() {
    let read_value = async |script: &Script| {
        let (cluster, store) = (&script.cluster, script.cluster.store());
        let backup = script.client.export_backup().await.unwrap();
        script.create_idle_session(1).await;
        for _ in 0..20 {
            script.write_value(1).await;
            script.evict_session().await;
        }
        let key = script.list_segment_keys().pop().unwrap();
        let late_segment = store.get_object(&key).unwrap();
        script.import_backup(backup).await;
        assert_eq!(script.read_with_consent().await, AfterConsent(1));
        script.write_value(2).await;
        store.insert_object(&key, late_segment);
        let timeline = cluster.get_timeline().unwrap();
        script.client.seal_timeline(timeline).await.unwrap();
        script.client.open_timeline_after(timeline).await.unwrap();
        script.restore_backup(create_backup(script)).await;
        script.read_with_consent().await
    };
    assert_result(None, read_value, Current(2));
}

fn remove_record_hint(script: &Script) {
    script.cluster.store().remove_object(&script.find_key(|key| key.contains("/hints/records/")));
}

/// Lets a recovery find only the older of two VMs, and writes the value 3 there. The newer has the value 2.
/// Returns with both hosts running, and the replicas off.
async fn continue_on_older_vm(
    script: &Script,
    is_discarded_vm_stored: bool,
    is_kept_vm_saved: bool,
) {
    let cluster = &script.cluster;
    script.create_idle_session(9).await;
    script.resume_on_host(2).await.unwrap();
    script.write_value(1).await;
    // The report of the final snapshot follows the archiving of that snapshot.
    let is_final = |report: &VmReport| matches!(&report.event, VmEvent::SnapshotStored(stored) if stored.purpose != SnapshotPurpose::Checkpoint);
    let network = cluster.world().network();
    network.set_filter(move |message| {
        decode_reports(message)?.iter().any(is_final).then_some(MessageAction::Drop)
    });
    script.client.evict_session(&script.id, script.get_session().await.epoch).await.unwrap();
    script.set_archive_stalled(true).await;
    network.set_filter(|_| None);
    script.wait_for_session_state(SessionState::Idle).await;
    script.resume_on_host(1).await.unwrap();
    script.write_value(2).await;
    assert_eq!(cluster.get_vms(2).get_vms().len(), 1, "the retirement is in the tail");
    if is_discarded_vm_stored {
        store_unarchived_checkpoint(script).await;
    }
    lose_replicas(script).await;
    cluster.kill_node(HOST);
    // This keeps the first VM from being saved and destroyed.
    cluster.store().set_blocked(cluster.get_machine(Node::Host(2)), true);
    script.restore_backup(create_backup(script)).await;
    assert_eq!(script.read_with_consent().await, AfterConsent(1));
    script.write_value(3).await;
    if is_kept_vm_saved {
        cluster.store().set_blocked(cluster.get_machine(Node::Host(2)), false);
        script.save_checkpoint().await;
        cluster.cut_power(Node::Host(2));
    }
    lose_replicas(script).await;
    cluster.store().set_blocked(cluster.get_machine(Node::Host(2)), false);
    restart_node(script, Node::Host(2));
    cluster.start_node(HOST);
}

#[test]
fn unsaved_session_is_dead_until_its_lost_host_returns() {
    let read_value = async |script: &Script| {
        script.create_session().await;
        script.write_value(2).await;
        [1, 2].into_iter().for_each(|number| script.cluster.kill_node(Node::Host(number)));
        script.restore_backup(create_backup(script)).await;
        assert_eq!(script.get_session().await.dead_reason, Some(DeadReason::HostLost));
        [1, 2].into_iter().for_each(|number| script.cluster.start_node(Node::Host(number)));
        script.wait_for_session_state(SessionState::Idle).await;
        script.read_with_consent().await
    };
    assert_result(None, read_value, AfterConsent(2));
}

/// A limit: an update of the idle timeout does not wait for the archive.
#[test]
fn idle_timeout_in_the_tail_reverts_and_no_data_is_lost() {
    let get_results = async |script: &Script| {
        script.create_idle_session(1).await;
        script.client.set_idle_timeout(&script.id, Some(600)).await.unwrap();
        script.set_archive_stalled(true).await;
        script.client.set_idle_timeout(&script.id, Some(86_400)).await.unwrap();
        lose_replicas(script).await;
        script.restore_backup(create_backup(script)).await;
        (script.get_session().await.idle_timeout_seconds, script.read_with_consent().await)
    };
    assert_result(None, get_results, (Some(600), Current(1)));
}

#[test]
fn archive_that_lacks_a_position_of_a_host_or_of_the_backup_is_refused() {
    for source_name in ["host host-", "the backup"] {
        let read_value = async |script: &Script| {
            let (cluster, store) = (&script.cluster, script.cluster.store());
            script.create_idle_session(1).await;
            let segment_count = script.list_segment_keys().len();
            script.write_value(2).await;
            script.evict_session().await;
            let backup = match source_name {
                "the backup" => script.client.export_backup().await.unwrap(),
                _ => create_backup(script),
            };
            lose_replicas(script).await;
            let hidden_keys = script.list_segment_keys().split_off(segment_count);
            for key in &hidden_keys {
                store.damage_object(key, ObjectDamage::Missing);
            }
            cluster.restore_backup(backup);
            let message = script.get_recovery_message().await;
            assert!(
                message.contains(source_name) && message.contains("outdated copy"),
                "{message}"
            );
            for key in &hidden_keys {
                store.repair_object(key);
            }
            script.finish_recovery().await;
            script.read_with_consent().await
        };
        assert_result(None, read_value, Current(2));
    }
}

#[test]
fn damaged_segment_is_refused_until_the_operator_allows_the_importer() {
    [0, 1].into_iter().for_each(check_damaged_segment);
}

fn check_damaged_segment(successor_count: usize) {
    let read_value = async |script: &Script| {
        let cluster = &script.cluster;
        let backup = script.client.export_backup().await.unwrap();
        script.create_idle_session(1).await;
        lose_replicas(script).await;
        let key = script.list_segment_keys().into_iter().nth_back(successor_count).unwrap();
        cluster.store().damage_object(&key, ObjectDamage::InvertedByte(20));
        cluster.restore_backup(backup);
        let message = script.get_recovery_message().await;
        assert!(
            message.contains(&key) && message.contains("--restore-without-archive"),
            "{message}"
        );
        cluster.set_recovery_options(RecoveryOptions { allows_import: true, ..Default::default() });
        cluster.list_replicas().for_each(|node| restart_node(script, node));
        script.finish_recovery().await;
        assert_eq!(script.read_with_consent().await, AfterConsent(1));
        // The option is ignored, because the archive is usable again.
        script.write_value(2).await;
        script.restore_backup(create_backup(script)).await;
        script.read_with_consent().await
    };
    assert_result(None, read_value, Current(2));
}

#[test]
fn store_without_conditional_puts_needs_the_statement_that_the_former_replicas_are_stopped() {
    let read_value = async |script: &Script| {
        let cluster = &script.cluster;
        write_in_tail(script).await;
        cluster.store().set_condition_ignored(true);
        cluster.restore_backup(create_backup(script));
        let message = script.get_recovery_message().await;
        assert!(message.contains("--former-replicas-stopped"), "{message}");
        cluster.set_recovery_options(RecoveryOptions {
            are_former_replicas_stopped: true,
            ..Default::default()
        });
        cluster.list_replicas().for_each(|node| restart_node(script, node));
        script.finish_recovery().await;
        script.read_with_consent().await
    };
    assert_result(None, read_value, Current(2));
}

#[test]
fn incomplete_upload_that_was_never_confirmed_does_not_replace_the_archived_snapshot() {
    let read_value = async |script: &Script| {
        script.create_idle_session(1).await;
        script.set_archive_stalled(true).await;
        script.resume_on_host(1).await.unwrap();
        script.write_value(2).await;
        let keys = store_unarchived_checkpoint(script).await;
        script.cluster.cut_power(HOST);
        lose_replicas(script).await;
        script
            .cluster
            .store()
            .remove_object(keys.iter().find(|key| key.ends_with(".pack")).unwrap());
        script.restore_backup(create_backup(script)).await;
        script.read_with_consent().await
    };
    assert_result(None, read_value, AfterConsent(1));
}

/// Archives a migration of the value 2 to host 2, but not its end. Writes the value 3 there if `is_completed`.
async fn migrate_in_tail(script: &Script, is_completed: bool) {
    script.create_idle_session(1).await;
    let epoch = script.resume_on_host(1).await.unwrap().epoch;
    script.write_value(2).await;
    let network = script.cluster.world().network();
    network.set_filter(|message| {
        let is_ready = decode_reports(message)?.iter().any(|it| it.event == VmEvent::Restored);
        is_ready.then_some(MessageAction::Drop)
    });
    let request = sandplane_protocol::api::MigrateSession { epoch, host: None };
    let migration = script.client.migrate_session(&script.id, &request);
    script
        .cluster
        .client_runtime()
        .timeout(Duration::from_millis(500), migration)
        .await
        .unwrap_err();
    script.set_archive_stalled(true).await;
    if is_completed {
        network.set_filter(|_| None);
        script
            .wait_for_state(|state| state.get_session(&script.id).unwrap().has_migrated_from(epoch))
            .await;
        script.write_value(3).await;
    }
    lose_replicas(script).await;
    network.set_filter(|_| None);
}

#[test]
fn destination_whose_agent_has_restarted_does_not_replace_its_source() {
    let read_value = async |script: &Script| {
        let (cluster, destination) = (&script.cluster, Node::Host(2));
        script.create_idle_session(1).await;
        let epoch = script.resume_on_host(1).await.unwrap().epoch;
        script.write_value(2).await;
        script.set_archive_stalled(true).await;
        let request = sandplane_protocol::api::MigrateSession { epoch, host: None };
        let migration = script.client.migrate_session(&script.id, &request);
        cluster.client_runtime().timeout(Duration::from_millis(500), migration).await.unwrap_err();
        restart_node(script, destination);
        cluster.world().sleep(Duration::from_secs(1)).await;
        // The abort is archived, but the new agent cannot destroy the retired VM.
        cluster.get_vms(2).set_faults(Faults {
            stall_probability: 1.0,
            max_stall: Duration::from_secs(600),
            ..Faults::default()
        });
        script.set_archive_stalled(false).await;
        cluster.world().sleep(Duration::from_secs(2)).await;
        lose_replicas(script).await;
        assert_eq!(cluster.get_vms(2).get_vms().len(), 1);
        script.restore_backup(create_backup(script)).await;
        cluster.world().sleep(Duration::from_secs(5)).await;
        match cluster.get_vms(1).get_vms().is_empty() {
            true => None,
            false => Some(script.read_with_consent().await),
        }
    };
    assert_result(None, read_value, Some(Current(2)));
    assert_result(Some("r34_recovery_adopts_inherited_vm"), read_value, None);
}

#[test]
fn open_migration_ends_as_its_destination_witnesses() {
    for (planted_bug, is_completed, is_destination_lost, expected) in [
        (None, true, false, Current(3)),
        (None, false, false, Current(2)),
        (None, true, true, AfterConsent(2)),
        (None, false, true, AfterConsent(2)),
        (Some("r34_recovery_thaws_source"), false, true, Current(2)),
    ] {
        let read_value = async |script: &Script| {
            migrate_in_tail(script, is_completed).await;
            if is_destination_lost {
                script.cluster.cut_power(Node::Host(2));
            }
            script.restore_backup(create_backup(script)).await;
            script.read_with_consent().await
        };
        assert_result(planted_bug, read_value, expected);
    }
}

#[test]
fn rollback_after_a_recovery_starts_from_the_newest_unreported_snapshot() {
    for is_imported in [false, true] {
        let read_value = async |script: &Script| {
            let (cluster, network) = (&script.cluster, script.cluster.world().network());
            script.create_idle_session(1).await;
            script.client.set_max_unsaved_age(&script.id, Some(10)).await.unwrap();
            let binding = script.resume_on_host(1).await.unwrap().binding.unwrap();
            cluster.world().sleep(Duration::from_secs(2)).await;
            for replica in cluster.list_replicas() {
                network.partition(cluster.get_machine(HOST), cluster.get_machine(replica));
            }
            for value in 2..6 {
                let guest = script.client.open_bound_guest(&binding);
                guest.write(Device::Disk, 0, vec![value].into()).await.unwrap();
                cluster.world().sleep(Duration::from_secs(10)).await;
            }
            cluster.cut_power(HOST);
            lose_replicas(script).await;
            match is_imported {
                true => script.import_backup(create_backup(script)).await,
                false => script.restore_backup(create_backup(script)).await,
            }
            script.read_with_consent().await
        };
        assert_result(None, read_value, AfterConsent(5));
    }
}

#[test]
fn rollback_uses_the_unreported_snapshots_of_a_checkpoint_whose_record_is_lost() {
    for is_saved in [true, false] {
        let read_value = async |script: &Script| {
            match is_saved {
                true => script.create_idle_session(1).await,
                false => script.create_session().await,
            }
            script.resume_on_host(1).await.unwrap();
            script.client.set_max_unsaved_age(&script.id, Some(10)).await.unwrap();
            script.set_archive_stalled(true).await;
            for value in 2..6 {
                script.write_value(value).await;
                script.cluster.world().sleep(Duration::from_secs(10)).await;
            }
            script.cluster.cut_power(HOST);
            lose_replicas(script).await;
            script.restore_backup(create_backup(script)).await;
            script.accept_rollback().await.unwrap();
            script.read_value().await
        };
        assert_result(None, read_value, 5);
    }
}
