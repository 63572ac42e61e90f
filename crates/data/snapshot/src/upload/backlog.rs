//! Whether uploads queue in the store, as a pure state machine. See `journal/slow-uploads.md`.

use std::time::Duration;

use sandplane_runtime::Instant;

use super::window::{get_length_class, is_put_slow};

/// A backlog lasts this long after its latest sign. Copies that restart earlier would bring it back at once.
const BACKLOG_DURATION: Duration = Duration::from_secs(30);
/// A slow PUT is such a sign if one of this many before it was slow too. A single one can be a stalled request.
const HISTORY_LENGTH: u32 = 3;

pub(super) struct Backlog {
    /// The shortest PUT of each length class. Unlike the window's baselines they never rise, because a backlog
    /// that lasts is still one.
    best_durations: [Duration; 32],
    /// Number of PUTs since the latest slow one.
    prompt_count: u32,
    end: Instant,
}

impl Default for Backlog {
    fn default() -> Self {
        Self {
            best_durations: [Duration::MAX; 32],
            prompt_count: u32::MAX,
            end: Instant::default(),
        }
    }
}

impl Backlog {
    pub(super) fn is_present(&self, now: Instant) -> bool {
        now < self.end
    }

    /// Records a successful PUT of `length` bytes.
    pub(super) fn record_put(&mut self, length: usize, duration: Duration, now: Instant) {
        let best_duration = &mut self.best_durations[get_length_class(length)];
        *best_duration = duration.min(*best_duration);
        if !is_put_slow(duration, *best_duration) {
            self.prompt_count = self.prompt_count.saturating_add(1);
        } else if std::mem::take(&mut self.prompt_count) < HISTORY_LENGTH {
            self.end = now + BACKLOG_DURATION;
        }
    }
}
