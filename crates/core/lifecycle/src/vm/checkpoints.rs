//! Saving a VM while it runs: background checkpoints, and the pre-copy rounds of a drain.
//!
//! These uploads are ordinary checkpoints. Their capture is never the latest state, so none of them
//! can complete an eviction, and no decision here affects a promise.
//!
//! Unsaved work is measured from dirty pages, because a guest also works without requests. Only
//! requests are activity.

use std::sync::Arc;
use std::time::Duration;

use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::{Action, HostView, Process, VmMachine};
use crate::{Assignment, Instant, Intent};

/// Background checkpoints of one VM may upload this percentage of the bytes that it has dirtied.
/// The rest of 150 is left for the final snapshot, working sets and compaction.
const MAX_UPLOADED_PERCENT: u64 = 125;
/// Work that is unsaved for this many intervals is saved whatever that costs.
const MAX_DEFERRED_INTERVALS: u32 = 4;
/// A running VM's dirty pages are counted this often in each interval.
const MEASUREMENTS_PER_INTERVAL: u32 = 4;
const MAX_MEASUREMENT_PERIOD: Duration = Duration::from_secs(60);
/// Shorter delays and intervals are raised to this.
const MIN_DELAY: Duration = Duration::from_millis(100);

/// When a host saves a running VM without a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckpointPolicy {
    /// A VM is checkpointed this long after its last request, or after half of the idle timeout if
    /// that is shorter. Zero disables these checkpoints.
    pub idle_delay: Duration,
    /// A VM is checkpointed when its unsaved work is this old. Zero disables these checkpoints.
    pub interval: Duration,
    /// A write of a VM in use is saved within this time, unless its session has its own bound. Zero
    /// disables it, as does a zero `interval`.
    pub max_unsaved_age: Duration,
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
        max_unsaved_age: Duration::from_secs(30),
        precopy_rounds: 2,
        precopy_min_bytes: 8 << 20,
    };

    /// A VM is saved only by an eviction or a requested checkpoint.
    pub const DISABLED: Self = Self {
        idle_delay: Duration::ZERO,
        interval: Duration::ZERO,
        max_unsaved_age: Duration::ZERO,
        precopy_rounds: 0,
        ..Self::DEFAULT
    };

    /// Returns how often a running VM's dirty pages are counted. A write that no request caused is
    /// known to be unsaved after at most this long, plus the time to count.
    pub fn get_measurement_period(&self) -> Duration {
        self.get_interval().map_or(MAX_MEASUREMENT_PERIOD, |interval| {
            (interval / MEASUREMENTS_PER_INTERVAL).clamp(MIN_DELAY, MAX_MEASUREMENT_PERIOD)
        })
    }

    /// Returns the longest time from a write to the start of its checkpoint, for a VM that serves
    /// and has no upload in flight, plus the time to count. `None` if `interval` is zero.
    pub fn compute_max_checkpoint_delay(&self) -> Option<Duration> {
        self.get_interval().map(|interval| interval.saturating_mul(MAX_DEFERRED_INTERVALS + 1))
    }

    pub(super) fn get_interval(&self) -> Option<Duration> {
        enable_delay(self.interval)
    }
}

pub(super) fn enable_delay(delay: Duration) -> Option<Duration> {
    (!delay.is_zero()).then_some(delay.max(MIN_DELAY))
}

/// The result of [`Action::MeasureDirtySizes`]. `None` means that the VM could not tell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DirtySizes {
    /// Bytes of the pages written since the saved snapshot.
    pub unsaved_bytes: Option<u64>,
    /// Bytes of the pages written since the VM was restored.
    pub total_bytes: Option<u64>,
}

/// How long the writes of a migrating VM have been unsaved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, sandplane_encoding::Numbered)]
pub struct UnsavedAges {
    /// The saved snapshot holds every older write.
    #[tag(1)]
    pub clean_age: Duration,
    /// The age for which `max_unsaved_age` applies, if the VM has been in use.
    #[tag(2)]
    pub use_age: Option<Duration>,
    /// The first part of `clean_age`, for which no request or measurement has shown a write. It is only reported.
    #[tag(3, hint)]
    pub quiet_duration: Duration,
    /// Whether none has shown a write at all.
    #[tag(4, hint)]
    pub is_quiet: bool,
}

/// What the policy remembers about one VM.
#[derive(Debug, Default)]
pub(super) struct Checkpoints {
    /// The saved snapshot holds every write before this.
    clean_at: Instant,
    /// When this agent found the VM, while it may hold unsaved writes from under an earlier agent.
    pub(super) adopted_at: Option<Instant>,
    /// Set while the VM is known or presumed to have unsaved writes, to a time before them.
    pub(super) unsaved_since: Option<Instant>,
    /// Like `unsaved_since`, but only for writes that a request or a measurement has shown.
    observed_since: Option<Instant>,
    /// Whether only a migration has set `unsaved_since` to `clean_at`.
    is_presumed_by_migration: bool,
    /// Whether a request was open after `clean_at`.
    pub(super) has_unsaved_requests: bool,
    /// The start of the latest upload or measurement.
    examined_at: Instant,
    /// The earliest time at which a request was open after `examined_at`.
    unexamined_since: Option<Instant>,
    /// The earliest time after `clean_at` at which the VM was in use: a request was open, or had ended
    /// less than `max_unsaved_age` before.
    pub(super) unsaved_use_since: Option<Instant>,
    /// Whether the VM was in use at `examined_at`.
    was_examined_in_use: bool,
    /// When this agent restored the VM or learned of it.
    pub(super) created_at: Instant,
    /// The end of the latest measurement.
    measured_at: Instant,
    /// Whether the latest operation is a measurement without a result.
    pub(super) is_measuring: bool,
    /// Valid for the next decision only.
    pub(super) measurement: Option<DirtySizes>,
    /// No background checkpoint is considered before this.
    next_attempt: Instant,
    /// The sum of the recorded background checkpoints' sizes.
    uploaded_bytes: u64,
    /// The size of the background checkpoint in flight.
    pending_bytes: Option<u64>,
    precopy_count: u32,
    last_precopy_bytes: Option<u64>,
    /// Whether the restore has included the unsaved writes of a migration's source.
    has_inherited_writes: bool,
}

impl Checkpoints {
    pub(super) fn new(now: Instant) -> Self {
        Self { clean_at: now, measured_at: now, created_at: now, ..Self::default() }
    }

    /// Records the end of the restore.
    pub(super) fn restart(&mut self, now: Instant) {
        if !self.has_inherited_writes {
            *self = Self::new(now);
        }
    }

    pub(super) fn inherit_writes(&mut self, ages: UnsavedAges, now: Instant) {
        let clean_at = now.saturating_sub(ages.clean_age);
        *self = Self {
            unsaved_since: Some(clean_at),
            observed_since: (!ages.is_quiet).then(|| clean_at + ages.quiet_duration),
            is_presumed_by_migration: true,
            has_unsaved_requests: true,
            unsaved_use_since: ages.use_age.map(|age| now.saturating_sub(age)),
            has_inherited_writes: true,
            ..Self::new(clean_at)
        };
    }

    /// Records that this agent has found a VM which an earlier one ran.
    pub(super) fn record_adoption(&mut self, now: Instant) {
        self.adopted_at = Some(now);
        self.record_activity(now);
    }

    pub(super) fn record_activity(&mut self, now: Instant) {
        self.has_unsaved_requests = true;
        self.unsaved_since.get_or_insert(now);
        self.observed_since.get_or_insert(now);
        self.unexamined_since.get_or_insert(now);
        self.unsaved_use_since.get_or_insert(now);
    }

    pub(super) fn mark_unsaved(&mut self) {
        (self.unsaved_since, self.is_presumed_by_migration) = (Some(self.clean_at), false);
    }

    pub(super) fn record_measurement(&mut self, sizes: DirtySizes, now: Instant) {
        (self.measurement, self.measured_at, self.is_measuring) = (Some(sizes), now, false);
        match sizes.unsaved_bytes {
            Some(0) => self.record_save(),
            None if is_bug_planted("r23_unknown_count_is_clean") => self.record_save(),
            _ if !self.has_unsaved_requests && is_bug_planted("r23_only_requests_are_unsaved") => {}
            _ => {
                self.mark_unsaved();
                self.observed_since = self.unsaved_since;
            }
        }
    }

    /// Records that the saved snapshot holds every write before `examined_at`.
    pub(super) fn record_save(&mut self) {
        self.uploaded_bytes += self.pending_bytes.take().unwrap_or(0);
        (self.clean_at, self.adopted_at) = (self.examined_at, None);
        self.unsaved_since = self.unexamined_since;
        (self.observed_since, self.is_presumed_by_migration) = (self.unexamined_since, false);
        self.has_unsaved_requests = self.unexamined_since.is_some();
        self.unsaved_use_since =
            self.was_examined_in_use.then_some(self.examined_at).or(self.unexamined_since);
    }

    /// Makes a background checkpoint that has failed or was stopped due again.
    pub(super) fn cancel_upload(&mut self) {
        if self.pending_bytes.take().is_some() {
            self.next_attempt = Instant::default();
        }
    }

    pub(super) fn reset_precopy(&mut self) {
        (self.precopy_count, self.last_precopy_bytes) = (0, None);
    }
}

impl VmMachine {
    /// Returns a time before which the saved snapshot holds every write, unless the VM is retired.
    /// It does not cover [`Self::may_have_inherited_writes`].
    pub fn get_clean_time(&self) -> Option<Instant> {
        (self.intent() != Some(Intent::Retire)).then_some(self.checkpoints.clean_at)
    }

    /// Returns [`Self::get_unsaved_since`] for operators: a migration alone does not change it.
    pub fn get_reported_unsaved_since(&self) -> Option<Instant> {
        let (time, state) = (self.get_unsaved_since()?, &self.checkpoints);
        if state.is_presumed_by_migration { state.observed_since } else { Some(time) }
    }

    /// Returns whether the VM may hold unsaved writes from before the agent's start.
    pub fn may_have_inherited_writes(&self) -> bool {
        let is_unexamined = matches!(self.process, Process::Unchecked | Process::Absent);
        self.checkpoints.adopted_at.is_some()
            || (is_unexamined && (self.was_listed || self.was_found))
    }

    pub(super) fn compute_unsaved_ages(&self, host: &HostView) -> UnsavedAges {
        let Checkpoints { clean_at, observed_since, .. } = self.checkpoints;
        UnsavedAges {
            clean_age: host.now - clean_at,
            quiet_duration: observed_since
                .map_or(Duration::ZERO, |time| time.max(clean_at) - clean_at),
            is_quiet: observed_since.is_none(),
            use_age: self.get_oldest_write_time(host).map(|time| host.now - time),
        }
    }

    /// Keeps measuring a running VM that has no upload and may not start a background checkpoint.
    pub(super) fn next_measurement_action(
        &mut self,
        assignment: &Assignment,
        host: &HostView,
    ) -> Action {
        let due_time = self.checkpoints.measured_at + host.checkpoints.get_measurement_period();
        if !self.is_running(host) {
            Action::Wait(None)
        } else if host.now < due_time {
            Action::Wait(Some(due_time))
        } else {
            self.start_measurement(assignment, host)
        }
    }

    /// Decides on a background checkpoint of a VM that has no upload. `max_unsaved_age` applies whenever
    /// it admits requests, and the other delays only while it is assigned to serve.
    pub(super) fn next_checkpoint_action(
        &mut self,
        assignment: Arc<Assignment>,
        measurement: Option<DirtySizes>,
        host: &HostView,
    ) -> Action {
        let is_serving =
            matches!(assignment.intent, Intent::Serve { .. }) && self.migration.is_none();
        if !self.is_running(host) || (!is_serving && is_bug_planted("r23_drain_suspends_age")) {
            return self.next_measurement_action(&assignment, host);
        }
        let (policy, state) = (host.checkpoints, &self.checkpoints);
        let idle_delay = enable_delay(policy.idle_delay.min(self.get_idle_timeout(host) / 2));
        let interval = policy.get_interval();
        let next_measurement = state.measured_at + policy.get_measurement_period();
        let next_poll = (idle_delay.map(|delay| host.now + delay).into_iter())
            .chain(self.get_checkpoint_poll_time(host))
            .fold(next_measurement, Ord::min);
        let is_required = self.is_checkpoint_due(host);
        let is_quiet = state.has_unsaved_requests && !self.has_open_requests();
        let due_times = [
            idle_delay.filter(|_| is_quiet).map(|delay| self.last_activity + delay),
            state.unsaved_since.and(interval).map(|interval| state.clean_at + interval),
        ];
        let due_time = due_times
            .into_iter()
            .flatten()
            .filter(|_| is_serving)
            .min()
            .map(|time| time.max(state.next_attempt));
        let is_due = is_required || due_time.is_some_and(|due_time| due_time <= host.now);
        let DirtySizes { unsaved_bytes, total_bytes } = match measurement {
            Some(sizes) if is_due => sizes,
            None if is_due || next_measurement <= host.now => {
                return self.start_measurement(&assignment, host);
            }
            _ => return Action::Wait(Some(due_time.map_or(next_poll, |time| time.min(next_poll)))),
        };

        // The budget neither defers nor counts these.
        if is_required {
            record_coverage("max_unsaved_age_checkpoint_started");
            return self.start_upload(assignment, host);
        }
        let state = &mut self.checkpoints;
        state.next_attempt =
            host.now + idle_delay.into_iter().chain(interval).min().unwrap_or_default();
        let pending_bytes = unsaved_bytes.unwrap_or(0);
        // Without `total_bytes`, as for an adopted VM, nothing shows that any page was saved before.
        let exceeds_budget = total_bytes.is_some_and(|total_bytes| {
            (state.uploaded_bytes + pending_bytes) * 100 > total_bytes * MAX_UPLOADED_PERCENT
        });
        let is_overdue = interval.is_some_and(|interval| {
            state.clean_at + interval.saturating_mul(MAX_DEFERRED_INTERVALS) <= host.now
        });
        if exceeds_budget && !is_overdue {
            record_coverage("background_checkpoint_deferred");
            return Action::Wait(Some(next_poll));
        }
        record_coverage("background_checkpoint_started");
        state.pending_bytes = Some(pending_bytes);
        self.start_upload(assignment, host)
    }

    /// Returns the next step of a drain's pre-copy, or `None` if the VM is not to keep serving.
    ///
    /// The rounds end when the remainder is small, or when a round did not halve it. A VM that
    /// cannot count its dirty pages gets one round.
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
        // The parts of a rewrite are one round, until one of them fails.
        let has_next_part = self.is_rewrite_part_due(host) && self.upload_failure_count == 0;
        if self.upload.is_some() || self.is_save_unarchived() || has_next_part {
            return Some(self.next_upload_action(None, host));
        }
        if self.checkpoints.precopy_count >= policy.precopy_rounds {
            return None;
        }
        let Some(measurement) = measurement else {
            return Some(self.start_measurement(&assignment, host));
        };
        let state = &mut self.checkpoints;
        let unsaved_bytes = measurement.unsaved_bytes.unwrap_or(u64::MAX);
        let is_converging = state.last_precopy_bytes.is_none_or(|last| unsaved_bytes <= last / 2);
        if unsaved_bytes < policy.precopy_min_bytes || !is_converging {
            return None;
        }
        record_coverage("precopy_round_started");
        state.precopy_count += 1;
        state.last_precopy_bytes = Some(unsaved_bytes);
        Some(self.start_upload(assignment, host))
    }

    /// Records the start of an upload or a measurement.
    pub(super) fn start_examination(&mut self, host: &HostView) {
        let (has_open_requests, max_age) =
            (self.has_open_requests(), self.get_max_unsaved_age(host));
        let state = &mut self.checkpoints;
        state.examined_at = host.now;
        state.unexamined_since = has_open_requests.then_some(host.now);
        state.was_examined_in_use = has_open_requests
            || max_age.is_some_and(|max_age| host.now < self.last_activity + max_age);
    }

    pub(super) fn start_measurement(&mut self, assignment: &Assignment, host: &HostView) -> Action {
        if !self.checkpoints.is_measuring {
            self.start_examination(host);
        }
        Action::MeasureDirtySizes { saved: assignment.saved_id() }
    }
}
