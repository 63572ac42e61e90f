//! An agent restarts before a report about a VM that has ended is committed.

use sandplane_lifecycle::{SessionState, VmEvent};
use sandplane_runtime_sim::MessageAction;
use sandplane_vm_sim::DiskLoss;

use crate::script::{FIRST_HOST, Script, TIMEOUTS, create_config, run_script};

/// Starts an eviction, and returns once its snapshot is stored. No snapshot is recorded.
async fn store_unrecorded_snapshot(script: &Script) {
    let completion = script.filter_reports(|event| {
        matches!(event, VmEvent::SnapshotStored(_)).then_some(MessageAction::Drop)
    });
    script.start_eviction().await;
    completion.await;
}

fn reboot_host(script: &Script) {
    script.cluster.cut_power(FIRST_HOST);
    script.clear_filter();
    script.cluster.start_node(FIRST_HOST);
}

#[test]
fn a_final_snapshot_that_was_stored_before_a_power_loss_is_recorded() {
    let order = ["VM 1: Exited", "SnapshotStored(1-1-1, Exit)", "Restored from 1-1-1"];
    run_script(&create_config(), &order, async |script| {
        store_unrecorded_snapshot(script).await;
        reboot_host(script);
        script.check_saved_contents().await;
    });
}

/// The VM ran again after its snapshot was stored, so that snapshot does not hold its last write.
#[test]
fn a_snapshot_of_a_cancelled_eviction_is_recorded_and_needs_a_rollback() {
    let order = ["Answered at write_sequence 2", "VM 1: Exited", "Restored from 1-1-1"];
    run_script(&create_config(), &order, async |script| {
        store_unrecorded_snapshot(script).await;
        script.resume_session(None).await;
        script.write_page(1).await;
        reboot_host(script);
        let idle = script.wait_for_state(SessionState::Idle).await;
        assert!(idle.rollback_required);
        script.session.roll_back(idle.epoch).await.unwrap();
        script.check_contents(1).await;
    });
}

#[test]
fn a_destroy_that_was_not_reported_does_not_wait_for_the_previous_lease() {
    let order = ["VM 1: Destroyed", "the report is held back", "Destroyed { was_found: true }"];
    run_script(&create_config(), &order, async |script| {
        let cluster = &script.cluster;
        let destruction = script.filter_reports(|event| {
            matches!(event, VmEvent::Destroyed { .. }).then_some(MessageAction::Drop)
        });
        script.cluster.allow_lease_expiry();
        let (deletion, restart_time) = futures::join!(script.session.delete(None), async {
            destruction.await;
            cluster.kill_node(FIRST_HOST);
            script.clear_filter();
            cluster.start_node(FIRST_HOST);
            cluster.world().now()
        });
        deletion.unwrap();
        assert!(cluster.world().now() - restart_time < TIMEOUTS.lease_duration / 2);
    });
}

#[test]
fn an_exit_is_reported_although_the_disk_has_lost_the_files_of_the_vm() {
    run_script(&create_config(), &["VM 2: Exited", "rollback required"], async |script| {
        let (cluster, vms) = (&script.cluster, script.cluster.get_vms(1));
        script.start_eviction().await;
        script.wait_until("the VM's destruction", || script.count_vms() == 0).await;
        let image = vms.copy_disk();
        script.resume_session(Some(1)).await;
        cluster.cut_power(FIRST_HOST);
        vms.replace_disk(image, DiskLoss::Nothing);
        cluster.start_node(FIRST_HOST);
        let restart_time = cluster.world().now();
        assert!(script.wait_for_state(SessionState::Idle).await.rollback_required);
        assert!(cluster.world().now() - restart_time < TIMEOUTS.lease_duration / 2);
    });
}

/// The next agent adopts the VM, which does not answer and so cannot be captured again.
#[test]
fn a_stored_final_snapshot_is_recorded_if_its_vm_exits_under_the_next_agent() {
    let order = ["VM 1: Exited", "SnapshotStored(1-1-1, Exit)", "Restored from 1-1-1"];
    run_script(&create_config(), &order, async |script| {
        let (cluster, vms) = (&script.cluster, script.cluster.get_vms(1));
        store_unrecorded_snapshot(script).await;
        cluster.kill_node(FIRST_HOST);
        script.clear_filter();
        cluster.set_paused(FIRST_HOST, false, true);
        cluster.start_node(FIRST_HOST);
        script.sleep(TIMEOUTS.suspect_timeout).await;
        vms.crash_vm(vms.get_vms()[0].key());
        cluster.set_paused(FIRST_HOST, false, false);
        script.check_saved_contents().await;
    });
}

#[test]
fn a_stored_snapshot_is_final_after_an_outage_longer_than_the_lease_unless_its_vm_has_run() {
    for has_run in [false, true] {
        run_script(&create_config(), &["Restored from 1-1-1"], async |script| {
            let cluster = &script.cluster;
            store_unrecorded_snapshot(script).await;
            if has_run {
                script.resume_session(None).await;
                script.write_page(1).await;
                script.set_store_blocked(FIRST_HOST, true);
                script.start_eviction().await;
            }
            cluster.allow_lease_expiry();
            cluster.cut_power(FIRST_HOST);
            script.clear_filter();
            script.set_store_blocked(FIRST_HOST, false);
            script.wait_for_state(SessionState::Unreachable).await;
            cluster.start_node(FIRST_HOST);
            let idle = script.wait_for_state(SessionState::Idle).await;
            assert_eq!(idle.rollback_required, has_run);
            match has_run {
                true => drop(script.session.roll_back(idle.epoch).await.unwrap()),
                false => drop(script.resume_session(None).await),
            }
            script.check_contents(1).await;
        });
    }
}

#[test]
fn a_stored_final_snapshot_stays_final_across_agent_restarts_unless_its_vm_has_run() {
    for has_run in [false, true] {
        run_script(&create_config(), &[], async |script| {
            let cluster = &script.cluster;
            store_unrecorded_snapshot(script).await;
            script.set_store_blocked(FIRST_HOST, true);
            for _ in 0..2 {
                cluster.kill_node(FIRST_HOST);
                script.clear_filter();
                cluster.start_node(FIRST_HOST);
                script.sleep(TIMEOUTS.suspect_timeout).await;
            }
            if has_run {
                script.resume_session(None).await;
                script.write_page(1).await;
                script.start_eviction().await;
            }
            cluster.cut_power(FIRST_HOST);
            script.set_store_blocked(FIRST_HOST, false);
            cluster.start_node(FIRST_HOST);
            match has_run {
                true => assert!(script.wait_for_state(SessionState::Idle).await.rollback_required),
                false => script.check_saved_contents().await,
            }
        });
    }
}
