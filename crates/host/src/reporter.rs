//! Sending the VMs' events to a coordinator, in batches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::{Command, Instant, SessionId, VmEvent, VmId, VmReport};
use sandplane_protocol::node::{Fenced, Report};

use crate::coordinators::create_backoff;
use crate::host::{Host, HostState};

/// Delay before a report that was committed without effect is sent again.
const REPEAT_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The latest committed report of each VM, with the time at which it may be repeated.
type CommittedReports = BTreeMap<(SessionId, VmId), (VmReport, Instant)>;

/// Sends reports until the coordinators fence this incarnation.
pub(crate) async fn send_reports(host: Arc<Host>) -> Fenced {
    let runtime = &host.runtime;
    let mut committed = CommittedReports::new();
    let mut backoff = None;
    loop {
        let (request, timeout, next_check) = {
            let state = host.state.lock();
            let (reports, next_check) = collect_due_reports(&host, &state, &mut committed);
            let request = Report {
                sender: host.identity.clone(),
                applied_index: state.applied_index,
                reports,
            };
            (request, state.call_timeout(), next_check)
        };
        if request.reports.is_empty() {
            runtime.timeout(next_check - runtime.now(), host.report_signal.notified()).await.ok();
            continue;
        }
        let update = match host.coordinators.call(&request, timeout).await {
            Ok(Ok(update)) => update,
            Ok(Err(fenced)) => return fenced,
            Err(error) => {
                tracing::debug!(%error, "report failed; retrying");
                backoff.get_or_insert_with(|| create_backoff(MAX_RETRY_DELAY)).wait(runtime).await;
                continue;
            }
        };
        backoff = None;
        let mut state = host.state.lock();
        host.apply_update(&mut state, update);
        let repeat_at = runtime.now() + REPEAT_DELAY;
        for report in request.reports {
            let key = (report.session.clone(), report.vm);
            if matches!(report.event, VmEvent::Destroyed { .. }) {
                state.vms.remove(&key);
            } else {
                committed.insert(key, (report, repeat_at));
            }
        }
    }
}

/// Returns the reports to send now, and the time at which another can become due by itself.
fn collect_due_reports(
    host: &Host,
    state: &HostState,
    committed: &mut CommittedReports,
) -> (Vec<VmReport>, Instant) {
    let view = host.create_view(state);
    committed.retain(|_, (_, repeat_at)| view.now < *repeat_at);
    let mut reports = Vec::new();
    // A VM with an open request now cannot become idle before this.
    let mut next_check = view.now + view.idle_timeout;
    for (key, slot) in &state.vms {
        let machine = slot.machine.lock();
        let check_at = match (machine.get_pending_report(&view), committed.get(key)) {
            // A host that is heard but hears nothing could not apply the eviction, nor the new epoch
            // of a resume that cancels it, so that resume would wait although the VM runs.
            (Some(VmReport { event: VmEvent::Idle { .. }, .. }), _)
                if state.is_heartbeat_failing =>
            {
                None
            }
            (Some(report), Some((previous, repeat_at))) if report == *previous => Some(*repeat_at),
            (Some(report), _) => {
                reports.push(report);
                None
            }
            (None, _) => machine.get_idle_report_time(&view).filter(|&time| time > view.now),
        };
        next_check = check_at.map_or(next_check, |time| time.min(next_check));
        if reports.len() == Command::MAX_REPORTS {
            break;
        }
    }
    (reports, next_check)
}
