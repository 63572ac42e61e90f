//! Deciding when a VM whose drain a return has deferred is ready for its last eviction.

use std::time::Duration;

use sandplane_testpoint::record_coverage;

use super::{Action, DirtySizes, HostView, Upload, VmMachine};
use crate::{Assignment, Instant, Intent};

/// A returning client has the VM for at least this long.
const MIN_SERVICE_DURATION: Duration = Duration::from_secs(1);
/// A return waits for the last eviction, so that starts when its upload would take at most this long.
const MAX_REMAINDER_DURATION: Duration = Duration::from_millis(500);
/// The last eviction starts after this many uploads beyond `precopy_rounds`, whatever its remainder.
const MAX_EXTRA_ROUNDS: u64 = 4;

/// The progress of a deferred drain that waits for its host's report.
#[derive(Debug)]
pub(super) struct DeferredDrain {
    start_time: Instant,
    /// The VM's number of uploads at `start_time`.
    upload_count: u64,
    /// Whether the pre-copy and the read-back of the parent have ended.
    is_transferred: bool,
    /// The latest upload whose size is known.
    last_round: Option<Round>,
}

/// An upload that gives the rate for the estimate of the remainder.
#[derive(Clone, Copy, Debug)]
struct Round {
    start_time: Instant,
    byte_count: u64,
    /// Until its record was archived.
    duration: Option<Duration>,
}

impl DeferredDrain {
    fn is_remainder_small(&self, unsaved_bytes: u64) -> bool {
        let max_bytes = self.last_round.and_then(|round| {
            let duration = round.duration?.max(Duration::from_millis(1));
            Some(round.byte_count as f64 * MAX_REMAINDER_DURATION.div_duration_f64(duration))
        });
        unsaved_bytes as f64 <= max_bytes.unwrap_or_default()
    }
}

impl VmMachine {
    pub(super) fn follow_deferred_drain(&mut self, assignment: &Assignment, now: Instant) {
        let (start_time, upload_count) = (now, self.upload_count);
        let drain = (self.deferred_drain.take()).unwrap_or(DeferredDrain {
            start_time,
            upload_count,
            is_transferred: false,
            last_round: None,
        });
        self.deferred_drain = assignment.awaits_drain_readiness.then_some(drain);
        let is_return = matches!(assignment.intent, Intent::Serve { .. }) && assignment.is_drain;
        let is_final = |it: &&Upload| it.is_latest_state && !it.is_from_earlier_eviction_epoch;
        if let Some(upload) = self.upload.as_ref().filter(is_final).filter(|_| is_return) {
            self.ended_read_backs.interrupted_upload.get_or_insert(upload.id);
        }
    }

    /// Returns the next step of a drain's transfers while the VM serves, and notes when they have ended.
    ///
    /// Evict calls and checkpoints can keep an upload in flight at all times, so theirs count as rounds.
    pub(super) fn next_drain_action(
        &mut self,
        measurement: Option<DirtySizes>,
        host: &HostView,
    ) -> Option<Action> {
        let Some(drain) = self.deferred_drain.as_ref().filter(|drain| !drain.is_transferred) else {
            return self.next_precopy_action(measurement, host);
        };
        let max_round_count = u64::from(host.checkpoints.precopy_rounds) + MAX_EXTRA_ROUNDS;
        let has_round_left = self.upload_count - drain.upload_count < max_round_count;
        let has_served = drain.start_time + MIN_SERVICE_DURATION <= host.now;
        let is_serving =
            self.is_running(host) && matches!(self.intent(), Some(Intent::Serve { .. }));
        if self.upload.is_none() && !self.is_save_unarchived() {
            let round = self.deferred_drain.as_mut().and_then(|drain| drain.last_round.as_mut());
            round.map(|round| round.duration.get_or_insert(host.now - round.start_time));
        }
        let mut action = self.next_precopy_action(measurement, host);
        let is_read_back = self.get_read_back_plan().is_none_or(|plan| plan.is_final);
        if action.is_none() && is_serving && has_round_left && has_served && is_read_back {
            action = self.next_remainder_action(measurement, host);
        }
        // The last upload cannot start before the one in flight ends, so the VM serves until then.
        let has_converged = is_serving && action.is_none() && self.upload.is_none();
        let is_overdue = self
            .deferred_drain
            .as_ref()
            .is_some_and(|drain| self.upload_count - drain.upload_count > max_round_count);
        let drain = self.deferred_drain.as_mut()?;
        drain.is_transferred = (has_converged || is_overdue) && has_served && is_read_back;
        if let Some(Action::Upload(_)) = action {
            let byte_count = measurement.and_then(|sizes| sizes.unsaved_bytes);
            drain.last_round = byte_count.map(|byte_count| Round {
                start_time: host.now,
                byte_count,
                duration: None,
            });
        }
        action
    }

    /// Starts another round if the remainder is too large for the rate of the previous one.
    fn next_remainder_action(
        &mut self,
        measurement: Option<DirtySizes>,
        host: &HostView,
    ) -> Option<Action> {
        let assignment = self.assignment.clone().filter(|_| host.checkpoints.precopy_rounds > 0)?;
        let Some(sizes) = measurement else {
            return Some(self.start_measurement(&assignment, host));
        };
        if self.deferred_drain.as_ref()?.is_remainder_small(sizes.unsaved_bytes?) {
            return None;
        }
        record_coverage("drain_remainder_round_started");
        Some(self.start_upload(assignment, host))
    }

    /// Returns whether a deferred drain is ready for its last eviction.
    pub(super) fn is_drain_ready(&self) -> bool {
        self.deferred_drain.as_ref().is_some_and(|drain| drain.is_transferred)
    }

    /// Returns the earliest time at which a deferred drain can be ready.
    pub(super) fn get_drain_ready_time(&self) -> Option<Instant> {
        Some(self.deferred_drain.as_ref()?.start_time + MIN_SERVICE_DURATION)
    }
}
