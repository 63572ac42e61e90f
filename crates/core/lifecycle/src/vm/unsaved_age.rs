//! When a checkpoint must start so that no write of a VM in use stays unsaved for `max_unsaved_age`.
//!
//! `journal/unsaved-work.md` has the measurements behind the fractions.

use std::time::Duration;

use sandplane_testpoint::is_bug_planted;

use crate::Instant;

/// A VM's `max_unsaved_age`, and its latest recorded upload.
#[derive(Clone, Copy)]
pub(super) struct AgeBound {
    pub(super) max_age: Duration,
    pub(super) last_upload: UploadTiming,
}

/// When an upload was recorded, and how long after its start.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct UploadTiming {
    pub(super) recorded_at: Instant,
    pub(super) duration: Duration,
}

impl AgeBound {
    /// Returns when to start the checkpoint of the writes from `oldest_write` on. `quiet_since` is the
    /// end of the latest request, unless one is open.
    pub(super) fn compute_due_time(
        self,
        oldest_write: Instant,
        quiet_since: Option<Instant>,
    ) -> Instant {
        let latest_start = oldest_write + self.compute_max_delay();
        // A capture after a burst of requests delays none of them, and its pages are not rewritten at once.
        let burst_end =
            quiet_since.map(|time| (time + self.max_age / 3).max(oldest_write + self.max_age / 2));
        burst_end
            .map_or(latest_start, |time| time.min(latest_start))
            .max(self.compute_backoff_end())
    }

    /// Returns how soon a request that arrives now can make a checkpoint due.
    pub(super) fn compute_poll_period(self) -> Duration {
        self.compute_max_delay().min(self.max_age / 2)
    }

    /// Returns the longest time from a write to the start of its checkpoint. The rest is for the upload.
    fn compute_max_delay(self) -> Duration {
        if is_bug_planted("r23_age_omits_upload_time") {
            return self.max_age;
        }
        self.max_age - (2 * self.last_upload.duration).clamp(self.max_age / 4, self.max_age * 3 / 4)
    }

    /// No schedule meets the bound if uploads take more than half of it. The next one then waits for the
    /// excess, so that a congested store gets fewer checkpoints instead of continuous ones.
    fn compute_backoff_end(self) -> Instant {
        let UploadTiming { recorded_at, duration } = self.last_upload;
        recorded_at + duration.saturating_sub(self.max_age / 2).min(self.max_age)
    }
}
