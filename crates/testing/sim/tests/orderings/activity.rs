//! The decision that a session is idle is outdated when it takes effect.

use std::time::Duration;

use sandplane_lifecycle::{SessionState, VmEvent};
use sandplane_runtime_sim::MessageAction;

use crate::script::{LONG_DELAY, Script, create_config, run_script};

const REPORT_DELAY: Duration = Duration::from_secs(5);

fn delay_idle_report(event: &VmEvent) -> Option<MessageAction> {
    matches!(event, VmEvent::Idle { .. }).then_some(MessageAction::Delay(REPORT_DELAY))
}

/// Waits for the delayed reports, and checks that the first binding still serves.
async fn check_still_active(script: &Script, expected_write_count: u64) {
    script.sleep(REPORT_DELAY * 2).await;
    let session = script.get_session().await;
    assert_eq!(
        (session.state, session.epoch.0, session.saved_snapshot),
        (SessionState::Active, 1, None)
    );
    script.check_contents(expected_write_count).await;
}

/// A resume commits between the host's idle report and its arrival. The report must not evict the
/// session that the resume has just returned.
#[test]
fn an_idle_report_that_a_resume_overtook_evicts_nothing() {
    let order = ["the report is held back", "Resume(", "at epoch 1: Idle"];
    run_script(&create_config(), &order, async |script| {
        script.filter_reports(delay_idle_report).await;
        script.resume_session(None).await;
        check_still_active(script, 1).await;
    });
}

/// A guest request, which no coordinator sees, comes between the idle report and its commit. The
/// eviction starts, and the host must refuse it.
#[test]
fn a_guest_request_after_the_idle_report_cancels_the_eviction() {
    let order = [
        "the report is held back",
        "Answered at write_sequence 2",
        "at epoch 1: Idle",
        "evicting at epoch 1",
        "EvictionRefused",
        "active at epoch 1",
    ];
    run_script(&create_config(), &order, async |script| {
        script.filter_reports(delay_idle_report).await;
        script.write_page(1).await;
        check_still_active(script, 2).await;
    });
}

/// A session that is being evicted also counts as idle, and sweeps see its unrecorded objects.
/// Neither may remove the VM or the objects.
#[test]
fn idleness_and_sweeps_leave_an_evicting_session_alone() {
    let order = [
        "the report is held back",
        "evicting at epoch 1",
        ".manifest",
        "at epoch 1: Idle",
        "reports arrive again",
        "idle at epoch 1, saved 1-1-1",
        "VM 1: Destroyed",
    ];
    run_script(&create_config(), &order, async |script| {
        let idle_report = script.filter_reports(|event| match event {
            VmEvent::SnapshotStored(_) => Some(MessageAction::Drop),
            event => delay_idle_report(event),
        });
        idle_report.await;
        script.start_eviction().await;
        script.sleep(LONG_DELAY).await;
        assert_eq!(
            (script.get_session().await.state, script.count_vms()),
            (SessionState::Evicting, 1)
        );

        script.record_step("reports arrive again");
        script.clear_filter();
        script.check_saved_contents().await;
    });
}
