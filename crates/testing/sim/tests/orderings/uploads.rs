//! An upload stalls, fails, or completes at the wrong time.

use std::time::Duration;

use sandplane_lifecycle::{Attempt, SessionState, SnapshotPurpose, VmEvent};
use sandplane_runtime_sim::MessageAction;

use crate::script::{FIRST_HOST, LONG_DELAY, create_config, run_script};

/// An eviction's upload outlasts every timeout, and the session is used and evicted again before it
/// ends. The second snapshot must not build on a parent that was never stored.
#[test]
fn a_later_snapshot_does_not_build_on_a_stalled_upload() {
    let order = [
        "Captured 1-1-1",
        "active at epoch 2, saved none",
        "evicting at epoch 2, saved none",
        "the store returns",
        "saved 1-1-1",
        "Captured 1-1-2 at write_sequence 2, is_incremental: true",
        "Restored from 1-1-2",
    ];
    run_script(&create_config(), &order, async |script| {
        script.set_store_blocked(FIRST_HOST, true);
        script.start_eviction().await;
        script.sleep(LONG_DELAY).await;
        let stalled = script.get_session().await;
        assert_eq!((stalled.state, stalled.saved_snapshot), (SessionState::Evicting, None));

        script.resume_session(None).await;
        script.write_page(1).await;
        script.start_eviction().await;
        script.sleep(LONG_DELAY).await;
        script.record_step("the store returns");
        script.set_store_blocked(FIRST_HOST, false);
        script.check_saved_contents().await;
    });
}

/// The capture succeeds, every PUT fails, and then the agent that holds the capture dies. The VM
/// must remain as the source of another attempt.
#[test]
fn a_failed_upload_keeps_the_vm_for_a_retry() {
    let order = [
        "Captured 1-1-1",
        "connection reset",
        "the agent restarts",
        "Captured 1-2-1",
        "idle at epoch 1, saved 1-2-1",
        "VM 1: Destroyed",
    ];
    run_script(&create_config(), &order, async |script| {
        let cluster = &script.cluster;
        cluster.store().configure_faults(|faults| faults.failure_probability = 1.0);
        script.start_eviction().await;
        script.sleep(LONG_DELAY).await;
        assert_eq!(
            (script.get_session().await.state, script.count_vms()),
            (SessionState::Evicting, 1)
        );

        script.record_step("the agent restarts");
        cluster.kill_node(FIRST_HOST);
        cluster.store().configure_faults(|faults| faults.failure_probability = 0.0);
        cluster.start_node(FIRST_HOST);
        script.check_saved_contents().await;
    });
}

/// The completion of the first eviction arrives while the upload of the second is stalled. It must
/// not complete the second.
#[test]
fn a_late_completion_is_not_credited_to_the_next_eviction() {
    const REPORT_DELAY: Duration = Duration::from_secs(10);
    let order = [
        "the report is held back",
        "active at epoch 2",
        "Captured 1-1-2",
        "at epoch 1: SnapshotStored(1-1-1, Eviction(Attempt(1)))",
        "the store returns",
        "idle at epoch 2, saved 1-1-2",
    ];
    run_script(&create_config(), &order, async |script| {
        let completion = script.filter_reports(|event| {
            matches!(event, VmEvent::SnapshotStored(it) if it.purpose == SnapshotPurpose::Eviction(Attempt(1)))
                .then_some(MessageAction::Delay(REPORT_DELAY))
        });
        script.start_eviction().await;
        completion.await;
        script.resume_session(None).await;
        script.write_page(1).await;
        script.set_store_blocked(FIRST_HOST, true);
        script.start_eviction().await;
        script.sleep(REPORT_DELAY).await;
        assert_eq!(
            (script.get_session().await.state, script.count_vms()),
            (SessionState::Evicting, 1)
        );

        script.record_step("the store returns");
        script.set_store_blocked(FIRST_HOST, false);
        script.check_saved_contents().await;
    });
}

/// The VM exits after its final snapshot is stored and before that is recorded. The exit must not
/// overtake the snapshot.
#[test]
fn an_exit_after_the_final_upload_does_not_discard_the_snapshot() {
    let order = [
        "Captured 1-1-1",
        ".manifest",
        "the report is held back",
        "VM 1: Exited",
        "SnapshotStored(1-1-1, Exit)",
        "Restored from 1-1-1",
    ];
    run_script(&create_config(), &order, async |script| {
        let completion = script.filter_reports(|event| {
            matches!(event, VmEvent::SnapshotStored(_)).then_some(MessageAction::Drop)
        });
        script.start_eviction().await;
        completion.await;
        let vms = script.cluster.get_vms(1);
        vms.crash_vm(vms.get_vms()[0].key());
        script.sleep(LONG_DELAY).await;
        assert_eq!(script.get_session().await.state, SessionState::Evicting);

        script.clear_filter();
        script.check_saved_contents().await;
    });
}

#[test]
fn an_upload_whose_capture_has_ended_is_replaced() {
    let mut config = create_config();
    (config.engine.pack_bytes, config.engine.operation_concurrency) = (4096, 1);
    run_script(
        &config,
        &["Captured 1-1-1", "Captured 1-1-2", "Restored from 1-1-2"],
        async |script| {
            script.write_page(1).await;
            script.set_store_blocked(FIRST_HOST, true);
            script.start_eviction().await;
            let vm = script.cluster.get_vms(1).get_vms().remove(0);
            script.wait_until("the capture", || vm.get_open_capture().is_some()).await;
            vm.end_capture();
            script.set_store_blocked(FIRST_HOST, false);
            script.check_saved_contents().await;
        },
    );
}
