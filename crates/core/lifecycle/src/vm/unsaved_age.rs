//! The deadline of a VM's oldest unsaved write (R23). Every decision about `max_unsaved_age` derives from it.
//!
//! `journal/unsaved-work.md` has the alternatives and their costs.

use std::time::Duration;

use sandplane_testpoint::is_bug_planted;

use super::checkpoints::enable_delay;
use super::{HostView, VmMachine};
use crate::Instant;

/// While an upload has no deadline, a request's write gives it one within `max_unsaved_age` divided by this.
const UPLOAD_POLL_DIVISOR: u32 = 8;

/// Returns the longest time from a write to the start of its checkpoint. The other half of `max_age` is for the
/// upload, whose size and rate are unknown until it runs.
fn compute_checkpoint_delay(max_age: Duration) -> Duration {
    if is_bug_planted("r23_age_omits_upload_time") { max_age } else { max_age / 2 }
}

impl VmMachine {
    /// Returns the session's `max_unsaved_age`, or else the host's. `None` if it is disabled.
    pub(super) fn get_max_unsaved_age(&self, host: &HostView) -> Option<Duration> {
        let default_age = host.checkpoints.get_interval().map(|_| host.checkpoints.max_unsaved_age);
        enable_delay(self.assignment()?.max_unsaved_age.or(default_age)?)
    }

    /// Returns the time from which `max_unsaved_age` counts, or `None` if it covers no write.
    pub(super) fn get_oldest_write_time(&self, host: &HostView) -> Option<Instant> {
        let state = &self.checkpoints;
        // The writes under an earlier agent have an unknown age, so their checkpoint is due at once.
        let adopted_write_time = (state.adopted_at.zip(self.get_max_unsaved_age(host)))
            .filter(|_| !is_bug_planted("r23_restart_resets_age"))
            .map(|(time, max_age)| time.saturating_sub(compute_checkpoint_delay(max_age)));
        // A session without a snapshot would end with its host, even if it has written nothing.
        let creation_time = self.assignment()?.saved.is_none().then_some(state.created_at);
        [state.unsaved_use_since, adopted_write_time, creation_time].into_iter().flatten().min()
    }

    /// Returns when the checkpoint that `max_unsaved_age` requires must start. It stays due until it is recorded.
    pub(super) fn get_checkpoint_due_time(&self, host: &HostView) -> Option<Instant> {
        let delay = compute_checkpoint_delay(self.get_max_unsaved_age(host)?);
        let due_time = self.get_oldest_write_time(host)? + delay;
        // A clock that started less than `delay` ago cannot express the time of an adopted write.
        let adopted_at =
            self.checkpoints.adopted_at.filter(|_| !is_bug_planted("r23_restart_resets_age"));
        Some(adopted_at.map_or(due_time, |time| time.min(due_time)))
    }

    pub(super) fn is_checkpoint_due(&self, host: &HostView) -> bool {
        self.get_checkpoint_due_time(host).is_some_and(|time| time <= host.now)
    }

    /// Returns when to evaluate [`Self::is_checkpoint_due`] again. A later request makes no checkpoint due before
    /// that, so none has to wake the VM's task.
    pub(super) fn get_checkpoint_poll_time(&self, host: &HostView) -> Option<Instant> {
        let time = host.now + compute_checkpoint_delay(self.get_max_unsaved_age(host)?);
        Some(self.get_checkpoint_due_time(host).map_or(time, |due_time| due_time.min(time)))
    }

    /// Returns when the due checkpoint will have had its half of `max_unsaved_age`, or `None` if none is due.
    pub(super) fn get_upload_time_limit(&self, host: &HostView) -> Option<Instant> {
        let due_time = self.get_checkpoint_due_time(host).filter(|&time| time <= host.now)?;
        let start_time = self.get_upload_start().unwrap_or(host.now).max(due_time);
        Some(start_time + self.get_max_unsaved_age(host)? / 2)
    }

    /// Returns whether a write has been unsaved for longer than the VM's `max_unsaved_age`.
    pub fn is_save_overdue(&self, host: &HostView) -> bool {
        let oldest_write = self.get_unsaved_since().and(self.get_oldest_write_time(host));
        (self.get_max_unsaved_age(host).zip(oldest_write))
            .is_some_and(|(max_age, time)| host.now - time > max_age)
    }

    /// Returns whether a write's deadline depends on the upload in flight. That includes a write after the
    /// capture, whose own upload cannot start before this one ends.
    pub(super) fn has_upload_deadline(&self, host: &HostView) -> bool {
        (self.upload.is_some() || self.unreported.is_in_flight)
            && self.get_checkpoint_due_time(host).is_some()
            && !is_bug_planted("r23_upload_ignores_deadline")
    }

    /// Returns when to evaluate [`Self::has_upload_deadline`] and the need for an unreported save again. Neither a
    /// request nor a missing grant wakes the VM's task.
    pub(super) fn get_upload_poll_time(&self, host: &HostView) -> Option<Instant> {
        let may_change =
            (self.upload.is_some() && self.is_running(host) && !self.has_upload_deadline(host))
                || self.get_checkpoint_wait_end().is_some()
                || self.is_awaiting_record(host);
        Some(
            host.now + self.get_max_unsaved_age(host).filter(|_| may_change)? / UPLOAD_POLL_DIVISOR,
        )
    }
}
