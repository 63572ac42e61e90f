//! Sending the VMs' events to a coordinator, in batches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::{Command, Instant, VmEvent, VmReport};
use sandplane_protocol::node::{Fenced, Report};

use crate::coordinator::client::{OpenCalls, create_backoff};
use crate::coordinator::report_schedule::{CheckTimes, SlotKey};
use crate::host::{Host, HostState};

/// Delay before a report that was committed without effect is sent again.
const REPEAT_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_OPEN_REPORTS: usize = 4;

#[derive(Default)]
struct Reporter {
    /// The latest committed report of each VM, with the time at which it may be repeated.
    committed: BTreeMap<SlotKey, (VmReport, Instant)>,
    check_times: CheckTimes,
}

/// Sends reports until the coordinators fence this incarnation.
pub(crate) async fn send_reports(host: Arc<Host>) -> Fenced {
    let (runtime, coordinators) = (&host.runtime, &host.coordinators);
    let mut calls = OpenCalls::new(MAX_OPEN_REPORTS);
    let mut reporter = Reporter::default();
    let mut backoff = None;
    loop {
        let (request, retry_interval, timeout) = {
            let state = host.state.lock();
            let request = Report {
                sender: host.identity.clone(),
                applied_index: state.applied_index,
                reports: reporter.collect_due_reports(&host, &state),
            };
            let retry_interval = state.call_timeout();
            (request, retry_interval, state.timeouts.lease_duration.max(retry_interval))
        };
        if request.reports.is_empty() {
            calls.clear();
            let change = host.changed_vms.wait_for_change();
            match reporter.check_times.get_earliest_time() {
                Some(time) => runtime.timeout(time - runtime.now(), change).await.unwrap_or(()),
                None => change.await,
            }
            continue;
        }
        let keys: Vec<_> = request.reports.iter().map(get_slot_key).collect();
        calls.push(runtime.now(), async move {
            (coordinators.call_with_hedging(&request, timeout).await, request)
        });
        let completed = runtime.timeout(retry_interval, calls.wait_for_result()).await;
        host.changed_vms.extend(keys);
        let Ok((_, (result, request))) = completed else {
            coordinators.change_replica();
            continue;
        };
        let update = match result {
            Ok(Ok(update)) => update,
            Ok(Err(fenced)) => return fenced,
            Err(error) => {
                tracing::debug!(%error, "report failed; retrying");
                backoff.get_or_insert_with(|| create_backoff(MAX_RETRY_DELAY)).wait(runtime).await;
                continue;
            }
        };
        backoff = None;
        calls.clear();
        let mut state = host.state.lock();
        host.apply_update(&mut state, update);
        let repeat_at = runtime.now() + REPEAT_DELAY;
        for report in request.reports {
            let key = get_slot_key(&report);
            // A late `Unassigned` report can retire the VM again after its destruction is recorded.
            let is_reassigned = state
                .vms
                .get(&key)
                .is_some_and(|slot| *slot.assigned_index.lock() > request.applied_index);
            if matches!(report.event, VmEvent::Destroyed { .. }) && !is_reassigned {
                state.vms.remove(&key);
                reporter.committed.remove(&key);
                reporter.check_times.remove(&key);
            } else {
                reporter.committed.insert(key, (report, repeat_at));
            }
        }
    }
}

fn get_slot_key(report: &VmReport) -> SlotKey {
    (report.session.clone(), report.vm)
}

impl Reporter {
    /// Examines the VMs that have changed or whose check is due, and returns the reports to send.
    fn collect_due_reports(&mut self, host: &Host, state: &HostState) -> Vec<VmReport> {
        let view = host.create_view(state);
        // Another thread can insert a VM again during this pass.
        let mut reports = BTreeMap::new();
        while reports.len() < Command::MAX_REPORTS
            && let Some(key) =
                self.check_times.pop_due(view.now).or_else(|| host.changed_vms.pop_first())
        {
            let Some(slot) = state.vms.get(&key) else { continue };
            if self.committed.get(&key).is_some_and(|(_, repeat_at)| *repeat_at <= view.now) {
                self.committed.remove(&key);
            }
            let machine = slot.machine.lock();
            let check_at = match (machine.get_pending_report(&view), self.committed.get(&key)) {
                // A host that is heard but hears nothing could not apply the eviction, nor the new
                // epoch of a resume that cancels it, so that resume would wait although the VM runs.
                (Some(VmReport { event: VmEvent::Idle { .. }, .. }), _)
                    if state.is_heartbeat_failing =>
                {
                    None
                }
                (Some(report), Some((previous, repeat_at))) if report == *previous => {
                    Some(*repeat_at)
                }
                (Some(report), _) => {
                    reports.insert(key, report);
                    continue;
                }
                (None, _) => machine.get_idle_report_time(&view).filter(|&time| time > view.now),
            };
            // A VM with an open request now cannot become idle before `idle_timeout` has passed.
            let earliest_idle_time = view.now + machine.get_idle_timeout(&view);
            self.check_times.schedule_check(&key, check_at.unwrap_or(earliest_idle_time));
        }
        reports.into_values().collect()
    }
}
