//! Committing the VMs' reports, in batches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_lifecycle::{Command, Instant, LogIndex, VmEvent, VmReport};
use sandplane_protocol::host_stream::{HostRequest, RequestFailure};
use sandplane_protocol::node::Fenced;
use sandplane_runtime::{HedgeConfig, HedgePolicy, HedgedCall};
use tokio::sync::Notify;

use super::{CoordinatorLink, SlotKey};

/// Delay before a report that was committed without effect is sent again.
const REPEAT_DELAY: Duration = Duration::from_secs(1);
/// A report for which nobody waits joins the next batch, or forms its own after this time.
const MAX_DEFERRAL: Duration = Duration::from_secs(1);
/// Short enough that an election and one report to the failed leader take less than a second.
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(250);
/// See [`confirm_reception`].
const MAX_SILENCE_BEFORE_ACTIVATION: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The current reports of the VMs. Its lock is the last in any lock order.
#[derive(Default)]
pub(super) struct ReportQueue {
    /// By VM, and by whether the event is [`VmEvent::Serving`].
    entries: Mutex<BTreeMap<(SlotKey, bool), QueuedReport>>,
    signal: Notify,
}

struct QueuedReport {
    report: VmReport,
    due_at: Instant,
    is_committed: bool,
}

impl ReportQueue {
    /// Replaces the VM's ordinary report and its report of [`VmEvent::Serving`].
    pub(super) fn set_reports(&self, key: &SlotKey, reports: [Option<VmReport>; 2], now: Instant) {
        let mut entries = self.entries.lock();
        for (report, is_serving) in reports.into_iter().zip([false, true]) {
            let key = (key.clone(), is_serving);
            match report {
                None => _ = entries.remove(&key),
                Some(report) if entries.get(&key).is_some_and(|entry| entry.report == report) => {}
                Some(report) => {
                    let due_at = if is_serving { now + MAX_DEFERRAL } else { now };
                    entries.insert(key, QueuedReport { report, due_at, is_committed: false });
                    self.signal.notify_one();
                }
            }
        }
    }

    fn get_earliest_time(&self) -> Option<Instant> {
        self.entries.lock().values().map(|entry| entry.due_at).min()
    }

    /// Returns the due reports, oldest first, and as many deferred ones as fit.
    fn select_batch(&self, now: Instant) -> Vec<VmReport> {
        let entries = self.entries.lock();
        let mut batch: Vec<_> =
            entries.values().filter(|entry| entry.due_at <= now || !entry.is_committed).collect();
        batch.sort_by_key(|entry| entry.due_at);
        batch.into_iter().take(Command::MAX_REPORTS).map(|entry| entry.report.clone()).collect()
    }

    fn record_commit(&self, reports: &[VmReport], now: Instant) {
        let mut entries = self.entries.lock();
        for report in reports {
            let key = ((report.session.clone(), report.vm), report.event == VmEvent::Serving);
            let entry = entries.get_mut(&key);
            if let Some(entry) = entry.filter(|entry| entry.report == *report) {
                (entry.due_at, entry.is_committed) = (now + REPEAT_DELAY, true);
            }
        }
    }
}

/// Sends reports until the coordinators fence this incarnation.
pub(super) async fn send_reports(link: Arc<CoordinatorLink>) -> Fenced {
    let (runtime, queue) = (&link.runtime, &link.reports);
    let policy = HedgePolicy::new(HedgeConfig {
        max_delay: MAX_HEDGE_DELAY,
        max_backoff: MAX_RETRY_DELAY,
        ..HedgeConfig::default()
    });
    loop {
        let (now, change) = (runtime.now(), queue.signal.notified());
        match queue.get_earliest_time() {
            None => change.await,
            Some(time) if time > now => runtime.timeout(time - now, change).await.unwrap_or(()),
            Some(_) => match commit_batch(&link, &policy).await {
                Ok((reports, applied_index)) => {
                    queue.record_commit(&reports, runtime.now());
                    link.notify_handler(|handler| handler.record_commit(reports, applied_index));
                }
                Err(fenced) => return fenced,
            },
        }
    }
}

/// Returns once the host has just received a message from the replica at `index`.
///
/// A restore can move to another host and an activated VM cannot. So a host that can still send but
/// no longer receives must not report `Restored`: it would never learn that it may run the VM.
async fn confirm_reception(
    link: &Arc<CoordinatorLink>,
    index: usize,
    timeout: Duration,
) -> Result<(), RequestFailure> {
    let (stream, _) = link.select_stream(index);
    if link.runtime.now() - stream.get_last_message_time() > MAX_SILENCE_BEFORE_ACTIVATION {
        link.call_or_leave(index, HostRequest::Ping, timeout).await?;
    }
    Ok(())
}

/// Returns the committed reports, and the applied index from before they were selected. Each
/// attempt carries the reports that are current then.
async fn commit_batch(
    link: &Arc<CoordinatorLink>,
    policy: &HedgePolicy,
) -> Result<(Vec<VmReport>, LogIndex), Fenced> {
    let (runtime, replica_count) = (&link.runtime, link.urls.len());
    let first_index = link.state.lock().current_index;
    let start_attempt = |target: usize| async move {
        let (applied_index, timeout) = {
            let state = link.state.lock();
            (state.applied_index, state.timeouts.lease_duration.max(state.get_stall_timeout()))
        };
        let reports = link.reports.select_batch(runtime.now());
        if !reports.is_empty() {
            let index = (first_index + target) % replica_count;
            if reports.iter().any(|report| report.event == VmEvent::Restored) {
                confirm_reception(link, index, timeout).await?;
            }
            link.call_or_leave(index, HostRequest::Report(reports.clone()), timeout).await?;
            if target > 0 {
                link.leave_replica(first_index, index);
            }
        }
        Ok((reports, applied_index))
    };
    let mut call = HedgedCall::new(runtime, policy, replica_count);
    loop {
        match call.wait_for_result(start_attempt).await.1 {
            Ok(committed) => return Ok(committed),
            Err(RequestFailure::Fenced(fenced)) => return Err(fenced),
            Err(RequestFailure::Error(error)) => tracing::debug!(%error, "report failed; retrying"),
        }
    }
}
