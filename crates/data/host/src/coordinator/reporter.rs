//! Deriving the VMs' reports, and passing them to the link.

use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::{Assignment, VmEvent, VmReport};

use crate::coordinator::inventory::update_inventory;
use crate::coordinator::link::{SlotKey, VmReports};
use crate::coordinator::report_schedule::CheckTimes;
use crate::coordinator::upload_speed::UploadSpeed;
use crate::host::Host;

/// A VM with a report is examined this often, since a guest request can void it without a signal.
const RECHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Examines each VM that has changed or whose check is due. It never waits for a coordinator.
pub(crate) async fn examine_vms(host: Arc<Host>) {
    let (runtime, mut check_times) = (&host.runtime, CheckTimes::default());
    let (mut has_unassigned_vms, mut upload_speed) = (true, UploadSpeed::default());
    loop {
        while let Some(key) =
            check_times.pop_due(runtime.now()).or_else(|| host.changed_vms.pop_first())
        {
            examine_vm(&host, &key, &mut check_times, &mut upload_speed);
        }
        has_unassigned_vms = has_unassigned_vms && update_inventory(&host);
        let change = host.changed_vms.wait_for_change();
        match check_times.get_earliest_time() {
            Some(time) => runtime.timeout(time - runtime.now(), change).await.unwrap_or(()),
            None => change.await,
        }
    }
}

fn examine_vm(
    host: &Host,
    key: &SlotKey,
    check_times: &mut CheckTimes,
    upload_speed: &mut UploadSpeed,
) {
    let state = host.state.lock();
    let Some(slot) = state.vms.get(key) else {
        upload_speed.record_vm(key, None, None, host.runtime.now());
        return check_times.remove(key);
    };
    let (view, machine) = (host.create_view(&state), slot.machine.lock());
    // A host that is heard but hears nothing could not apply the eviction, nor the new epoch of a
    // resume that cancels it, so that resume would wait although the VM runs.
    let is_withheld = |report: &VmReport| {
        matches!(report.event, VmEvent::Idle { .. }) && state.is_heartbeat_failing
    };
    let mut report = machine.get_pending_report(&view).filter(|report| !is_withheld(report));
    let saved_id = machine.assignment().and_then(Assignment::saved_id);
    upload_speed.record_vm(key, machine.get_upload_start(), saved_id, view.now);
    if let Some(VmReport { event: VmEvent::Departing { has_fast_uploads, .. }, .. }) = &mut report {
        *has_fast_uploads = view.has_version6_rules && upload_speed.has_fast_uploads(view.now);
    }
    let idle_time = machine.get_idle_report_time(&view).filter(|&time| time > view.now);
    // A VM with an open request now cannot become idle before `idle_timeout` has passed.
    check_times
        .schedule_check(key, idle_time.unwrap_or(view.now + machine.get_idle_timeout(&view)));
    if report.is_some() {
        check_times.schedule_check(key, view.now + RECHECK_INTERVAL);
    }
    let (serving, intent) =
        (machine.get_serving_report(&view), machine.assignment().map(|it| it.intent));
    host.link.update_vm(key, VmReports { pending: report, serving, intent });
}
