//! Saving a VM while it runs: background checkpoints, and the pre-copy rounds of a drain.
//!
//! These uploads are ordinary checkpoints. Their capture is never the latest state, so none of them
//! can complete an eviction, and no decision here affects a promise.

use std::sync::Arc;
use std::time::Duration;

use sandplane_testpoint::record_coverage;

use super::{Action, HostView, VmMachine};
use crate::{Assignment, Instant, Intent};

/// Background checkpoints of one VM may upload this percentage of the bytes that it has dirtied.
/// The rest of 150 is left for the final snapshot, working sets and compaction.
const MAX_UPLOADED_PERCENT: u64 = 125;
/// Work that is unsaved for this many intervals is saved whatever that costs.
const MAX_DEFERRED_INTERVALS: u32 = 4;
/// Shorter delays and intervals are raised to this.
const MIN_DELAY: Duration = Duration::from_millis(100);

/// When a host saves a running VM without a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckpointPolicy {
    /// A VM is checkpointed this long after its last request, or after half of the idle timeout if
    /// that is shorter. Zero disables these checkpoints.
    pub idle_delay: Duration,
    /// A busy VM is checkpointed when its unsaved work is this old. Zero disables these checkpoints.
    pub interval: Duration,
    /// Maximum number of checkpoints that a drain takes before it freezes a serving VM.
    pub precopy_rounds: u32,
    /// A drain freezes a VM at once if fewer bytes than this are dirty.
    pub precopy_min_bytes: u64,
}

impl CheckpointPolicy {
    /// The default.
    pub const DEFAULT: Self = Self {
        idle_delay: Duration::from_secs(30),
        interval: Duration::from_secs(300),
        precopy_rounds: 2,
        precopy_min_bytes: 8 << 20,
    };

    /// A VM is saved only by an eviction or a requested checkpoint.
    pub const DISABLED: Self = Self {
        idle_delay: Duration::ZERO,
        interval: Duration::ZERO,
        precopy_rounds: 0,
        ..Self::DEFAULT
    };
}

/// The result of [`Action::MeasureDirtySizes`]. `None` means that the VM could not tell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DirtySizes {
    /// Bytes of the pages written since the saved snapshot.
    pub unsaved_bytes: Option<u64>,
    /// Bytes of the pages written since the VM was restored.
    pub total_bytes: Option<u64>,
}

/// What the policy remembers about one VM.
#[derive(Debug, Default)]
pub(super) struct Checkpoints {
    /// Time of the earliest request that the saved snapshot may not cover.
    pub(super) unsaved_since: Option<Instant>,
    /// The same for the latest capture or measurement.
    uncaptured_since: Option<Instant>,
    /// Valid for the next decision only.
    pub(super) measurement: Option<DirtySizes>,
    /// No background checkpoint is considered before this.
    next_attempt: Instant,
    /// The sum of the background checkpoints' sizes.
    uploaded_bytes: u64,
    precopy_count: u32,
    last_precopy_bytes: Option<u64>,
}

impl Checkpoints {
    pub(super) fn record_activity(&mut self, now: Instant) {
        self.unsaved_since.get_or_insert(now);
        self.uncaptured_since.get_or_insert(now);
    }

    pub(super) fn record_capture(&mut self, has_open_requests: bool, now: Instant) {
        self.uncaptured_since = has_open_requests.then_some(now);
    }

    pub(super) fn record_save(&mut self) {
        self.unsaved_since = self.uncaptured_since;
    }

    pub(super) fn reset_precopy(&mut self) {
        (self.precopy_count, self.last_precopy_bytes) = (0, None);
    }
}

impl VmMachine {
    /// Decides on a background checkpoint of a VM that has no upload.
    pub(super) fn next_checkpoint_action(
        &mut self,
        assignment: Arc<Assignment>,
        measurement: Option<DirtySizes>,
        host: &HostView,
    ) -> Action {
        let enable = |delay: Duration| (!delay.is_zero()).then_some(delay.max(MIN_DELAY));
        let idle_delay = enable(host.checkpoints.idle_delay.min(self.get_idle_timeout(host) / 2));
        let interval = enable(host.checkpoints.interval);
        let is_allowed = matches!(assignment.intent, Intent::Serve { .. }) && self.is_running(host);
        let Some(period) = idle_delay.into_iter().chain(interval).min().filter(|_| is_allowed)
        else {
            return Action::Wait(None);
        };
        // A request that arrives after now makes no checkpoint due before this, so none has to wake
        // the VM's task.
        let next_poll = host.now + period;
        let Some(unsaved_since) = self.checkpoints.unsaved_since else {
            return Action::Wait(Some(next_poll));
        };
        let idle_time = idle_delay.filter(|_| !self.has_open_requests());
        let due_times = [
            idle_time.map(|delay| self.last_activity + delay),
            interval.map(|interval| unsaved_since + interval),
        ];
        let due_time = due_times.into_iter().flatten().fold(next_poll, Instant::min);
        let due_time = due_time.max(self.checkpoints.next_attempt);
        if host.now < due_time {
            return Action::Wait(Some(due_time));
        }
        let Some(DirtySizes { unsaved_bytes, total_bytes }) = measurement else {
            return self.start_measurement(&assignment, host);
        };

        let state = &mut self.checkpoints;
        state.next_attempt = next_poll;
        if unsaved_bytes == Some(0) {
            state.record_save();
            return Action::Wait(Some(next_poll));
        }
        let uploaded_bytes = state.uploaded_bytes + unsaved_bytes.unwrap_or(0);
        let dirty_bytes = total_bytes.or(unsaved_bytes).unwrap_or(0);
        let is_overdue = interval.is_some_and(|interval| {
            unsaved_since + interval.saturating_mul(MAX_DEFERRED_INTERVALS) <= host.now
        });
        if uploaded_bytes * 100 > dirty_bytes * MAX_UPLOADED_PERCENT && !is_overdue {
            record_coverage("background_checkpoint_deferred");
            return Action::Wait(Some(next_poll));
        }
        record_coverage("background_checkpoint_started");
        state.uploaded_bytes = uploaded_bytes;
        self.start_upload(assignment, host)
    }

    /// Returns the next step of a drain's pre-copy, or `None` if the VM is not to keep serving.
    ///
    /// The rounds end when the remainder is small, or when a round did not halve it.
    pub(super) fn next_precopy_action(
        &mut self,
        measurement: Option<DirtySizes>,
        host: &HostView,
    ) -> Option<Action> {
        let policy = host.checkpoints;
        let assignment = self.assignment.clone().filter(|assignment| assignment.is_drain)?;
        if policy.precopy_rounds == 0 || self.is_eviction_accepted() || !self.is_running(host) {
            return None;
        }
        if self.upload.is_some() {
            return Some(self.next_upload_action(None, host));
        }
        if self.checkpoints.precopy_count >= policy.precopy_rounds {
            return None;
        }
        let Some(measurement) = measurement else {
            return Some(self.start_measurement(&assignment, host));
        };
        let state = &mut self.checkpoints;
        let unsaved_bytes = measurement.unsaved_bytes?;
        let is_converging = state.last_precopy_bytes.is_none_or(|last| unsaved_bytes <= last / 2);
        if unsaved_bytes < policy.precopy_min_bytes || !is_converging {
            return None;
        }
        record_coverage("precopy_round_started");
        state.precopy_count += 1;
        state.last_precopy_bytes = Some(unsaved_bytes);
        Some(self.start_upload(assignment, host))
    }

    fn start_measurement(&mut self, assignment: &Assignment, host: &HostView) -> Action {
        self.checkpoints.record_capture(self.has_open_requests(), host.now);
        Action::MeasureDirtySizes { saved: assignment.saved_id() }
    }
}
