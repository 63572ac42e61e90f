//! Deciding when each report is sent.
//!
//! A message and a log entry cost the coordinators far more than one more report in them. So while
//! commits are slow, a report for which nobody waits is deferred, and joins a later batch.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_lifecycle::{Command, Instant, Intent, VmEvent, VmReport};
use sandplane_testpoint::{buggify, record_coverage};
use tokio::sync::Notify;

use super::SlotKey;

/// Delay before a report that was committed without effect is sent again.
const REPEAT_DELAY: Duration = Duration::from_secs(1);
/// Limit on a deferral. A report of [`VmEvent::Serving`] gets it.
const MAX_DEFERRAL: Duration = Duration::from_secs(1);
/// A commit has queued for as long as it took more than this many times the fastest one.
const UNLOADED_LATENCY_FACTOR: u32 = 2;
/// A deferral is this many times the last commit's queueing, so that a short queue removes much load.
const DEFERRAL_FACTOR: u32 = 64;
/// An older commit says nothing about the load.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(5);

/// What the coordinators have yet to learn about one VM.
#[derive(Default)]
pub struct VmReports {
    /// The VM's event, which is not [`VmEvent::Serving`].
    pub pending: Option<VmReport>,
    /// That the VM admits requests under an epoch which the log does not show as applied.
    pub serving: Option<VmReport>,
    /// The intent of the VM's assignment.
    pub intent: Option<Intent>,
}

impl VmReports {
    /// Returns whether no resume, drain or requested eviction waits for `pending`.
    fn is_deferrable(&self) -> bool {
        match self.pending.as_ref().map(|report| &report.event) {
            Some(VmEvent::Idle { .. } | VmEvent::Destroyed { .. }) => true,
            Some(VmEvent::SnapshotStored(_)) => {
                matches!(self.intent, Some(Intent::Evict { is_forced: false, .. }))
            }
            _ => false,
        }
    }
}

/// The current reports of the VMs. Its lock is the last in any lock order.
#[derive(Default)]
pub(super) struct ReportQueue {
    state: Mutex<QueueState>,
    /// Signals that a report was added.
    pub(super) signal: Notify,
}

#[derive(Default)]
struct QueueState {
    /// By VM, and by whether the event is [`VmEvent::Serving`].
    entries: BTreeMap<(SlotKey, bool), QueuedReport>,
    min_latency: Option<Duration>,
    deferral: Duration,
    deferral_expires_at: Instant,
    /// The time of the latest [`ReportQueue::repeat_departures`].
    last_repeat_time: Option<Instant>,
}

struct QueuedReport {
    report: VmReport,
    due_at: Instant,
    is_committed: bool,
}

impl QueueState {
    fn record_latency(&mut self, latency: Duration, now: Instant) {
        let min_latency = self.min_latency.map_or(latency, |min| min.min(latency));
        let queueing = latency.saturating_sub(min_latency * UNLOADED_LATENCY_FACTOR);
        if !queueing.is_zero() {
            record_coverage("report_commit_queued");
        }
        self.min_latency = Some(min_latency);
        self.deferral = (queueing * DEFERRAL_FACTOR).min(MAX_DEFERRAL);
        self.deferral_expires_at = now + MAX_SAMPLE_AGE;
    }
}

impl ReportQueue {
    pub(super) fn set_reports(&self, key: &SlotKey, reports: VmReports, now: Instant) {
        let mut state = self.state.lock();
        let deferral = match reports.is_deferrable() {
            true if buggify("report_deferred") => MAX_DEFERRAL,
            true if now < state.deferral_expires_at => state.deferral,
            _ => Duration::ZERO,
        };
        let items = [(false, reports.pending, deferral), (true, reports.serving, MAX_DEFERRAL)];
        for (is_serving, report, deferral) in items {
            let (key, due_at) = ((key.clone(), is_serving), now + deferral);
            match (report, state.entries.get_mut(&key)) {
                (None, _) => _ = state.entries.remove(&key),
                (Some(report), Some(entry)) if entry.report == report => {}
                (Some(report), _) => {
                    state.entries.insert(key, QueuedReport { report, due_at, is_committed: false });
                    self.signal.notify_one();
                }
            }
        }
    }

    /// Makes each report of [`VmEvent::Departing`] due, also one that is being sent.
    pub(super) fn repeat_departures(&self, now: Instant) {
        let mut state = self.state.lock();
        state.last_repeat_time = Some(now);
        for entry in state.entries.values_mut().filter(|entry| entry.report.event.is_departing()) {
            entry.due_at = entry.due_at.min(now);
            self.signal.notify_one();
        }
    }

    pub(super) fn get_earliest_time(&self) -> Option<Instant> {
        self.state.lock().entries.values().map(|entry| entry.due_at).min()
    }

    /// Returns the due reports, oldest first, and as many deferred ones as fit.
    pub(super) fn select_batch(&self, now: Instant) -> Vec<VmReport> {
        let state = self.state.lock();
        let entries = state.entries.values();
        let mut batch: Vec<_> =
            entries.filter(|entry| entry.due_at <= now || !entry.is_committed).collect();
        batch.sort_by_key(|entry| entry.due_at);
        batch.into_iter().take(Command::MAX_REPORTS).map(|entry| entry.report.clone()).collect()
    }

    /// Records that `reports`, first sent at `sent_at`, are committed.
    pub(super) fn record_commit(&self, reports: &[VmReport], sent_at: Instant, now: Instant) {
        let mut state = self.state.lock();
        // A replica can answer these without a commit.
        if !reports.iter().all(|report| report.event.is_departing()) {
            state.record_latency(now - sent_at, now);
        }
        let is_repeat_due = state.last_repeat_time.is_some_and(|time| sent_at < time);
        for report in reports {
            let key = ((report.session.clone(), report.vm), report.event == VmEvent::Serving);
            let entry = state.entries.get_mut(&key);
            if let Some(entry) = entry.filter(|entry| entry.report == *report) {
                let is_due = is_repeat_due && report.event.is_departing();
                entry.due_at = if is_due { now } else { now + REPEAT_DELAY };
                entry.is_committed = true;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use sandplane_lifecycle::{Epoch, VmId};

    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);
    const DESTROYED: VmEvent = VmEvent::Destroyed { was_found: true };

    fn create_report(vm: u64, event: VmEvent) -> VmReport {
        VmReport { session: "s".parse().unwrap(), vm: VmId(vm), epoch: Epoch(vm), event }
    }

    fn add_report(queue: &ReportQueue, report: VmReport, now: Instant) {
        let key = (report.session.clone(), report.vm);
        queue.set_reports(&key, VmReports { pending: Some(report), ..Default::default() }, now);
    }

    /// Returns a queue whose commits took 5 ms and then `latency_ms`, and the time of the last.
    fn create_queue(latency_ms: u32) -> (ReportQueue, Instant) {
        let (queue, start) = (ReportQueue::default(), Instant::default());
        for latency_ms in [5, latency_ms] {
            queue.record_commit(
                &[create_report(9, DESTROYED)],
                start,
                start + MILLISECOND * latency_ms,
            );
        }
        (queue, start + MILLISECOND * latency_ms)
    }

    #[test]
    fn deferral_follows_the_queueing_of_a_recent_commit() {
        for (latency_ms, age_ms, expected_ms) in
            [(10, 0, 0), (12, 0, 128), (90, 0, 1000), (90, 5000, 0)]
        {
            let (queue, committed_at) = create_queue(latency_ms);
            let now = committed_at + MILLISECOND * age_ms;
            add_report(&queue, create_report(1, DESTROYED), now);
            assert_eq!(queue.get_earliest_time(), Some(now + MILLISECOND * expected_ms));
        }
    }

    #[test]
    fn waiting_departure_is_due_once_a_migration_has_ended() {
        let (queue, start) = (ReportQueue::default(), Instant::default());
        let get_time = |millis| start + MILLISECOND * millis;
        let event = VmEvent::Departing { is_busy: true, has_fast_uploads: false, may_wait: false };
        let reports = [create_report(1, event)];
        add_report(&queue, reports[0].clone(), start);
        queue.record_commit(&reports, start, get_time(1));
        assert_eq!(queue.get_earliest_time(), Some(get_time(1) + REPEAT_DELAY));
        queue.repeat_departures(get_time(2));
        assert_eq!(queue.get_earliest_time(), Some(get_time(2)));
        // The replica may have examined the report before this migration ended.
        queue.repeat_departures(get_time(3));
        queue.record_commit(&reports, get_time(2), get_time(4));
        assert_eq!(queue.get_earliest_time(), Some(get_time(4)));
        queue.record_commit(&reports, get_time(4), get_time(5));
        assert_eq!(queue.get_earliest_time(), Some(get_time(5) + REPEAT_DELAY));
    }

    #[test]
    fn urgent_report_is_due_at_once_and_takes_the_deferred_ones() {
        let (queue, now) = create_queue(90);
        let reports = [create_report(2, VmEvent::Restored), create_report(1, DESTROYED)];
        reports.iter().for_each(|report| add_report(&queue, report.clone(), now));
        assert_eq!(
            (queue.get_earliest_time(), queue.select_batch(now)),
            (Some(now), reports.into())
        );
    }
}
