//! Congestion control: how many packs an engine uploads at a time.

use std::time::Duration;

use sandplane_lifecycle::UploadPriority;
use sandplane_testpoint::record_coverage;

/// The size with which an idle engine starts. A congested store answers only after it has received
/// all of these PUTs, and later uploads wait for that whatever their priority.
const INITIAL_SIZE: u32 = 16;
/// A PUT is slow if it takes longer than this, and [`SLOW_PUT_FACTOR`] times its baseline.
const MIN_SLOW_PUT_DURATION: Duration = Duration::from_secs(1);
const SLOW_PUT_FACTOR: u32 = 4;
/// A baseline rises by this fraction of each slower PUT's duration, so it follows a store that stays
/// slower. A host that has seen the idle store then catches up with hosts that have seen only congestion.
const BASELINE_DECAY_DIVISOR: u32 = 256;
/// Slow PUTs do not reduce the window below this. Only failures do.
const MIN_CONGESTED_SIZE: u32 = 4;
/// Urgent uploads may use this many times the window, and background uploads this fraction of it.
const PRIORITY_FACTOR: u32 = 4;

/// Returns the binary logarithm of a PUT's `length`, up to 31.
pub(super) fn get_length_class(length: usize) -> usize {
    length.max(1).ilog2().min(31) as usize
}

pub(super) fn is_put_slow(duration: Duration, baseline: Duration) -> bool {
    duration > MIN_SLOW_PUT_DURATION.max(baseline * SLOW_PUT_FACTOR)
}

/// Grows by one with each fast PUT, and halves at most once for each round of failed or slow ones.
///
/// The store shares its bandwidth among connections, so hosts with small windows leave most of it
/// to the fleet's urgent uploads. After an outage, each host starts again with one PUT.
pub(super) struct Window {
    size: u32,
    max_size: u32,
    /// Rises with each decrease. A PUT that started before a decrease does not cause another.
    generation: u64,
    /// The shortest recent PUT, by the binary logarithm of its length.
    baselines: [Duration; 32],
}

impl Window {
    pub(super) fn new(max_size: u32) -> Self {
        let max_size = max_size.max(1);
        Self {
            size: INITIAL_SIZE.min(max_size),
            max_size,
            generation: 0,
            baselines: [Duration::MAX; 32],
        }
    }

    pub(super) fn generation(&self) -> u64 {
        self.generation
    }

    /// Returns the number of requests in flight at which an upload with `priority` waits.
    pub(super) fn get_limit(&self, priority: UploadPriority) -> u32 {
        match priority {
            UploadPriority::Background => self.size.div_ceil(PRIORITY_FACTOR),
            UploadPriority::Normal | UploadPriority::High => self.size,
            UploadPriority::Urgent => self.size.saturating_mul(PRIORITY_FACTOR).min(self.max_size),
        }
    }

    /// Forgets growth that says nothing about the store's load at the next upload.
    pub(super) fn record_idleness(&mut self) {
        self.size = self.size.min(INITIAL_SIZE);
    }

    pub(super) fn record_failure(&mut self, generation: u64) {
        self.decrease(generation, self.size.div_ceil(2));
    }

    /// Records a PUT of `length` bytes that was one of `request_count` in flight.
    pub(super) fn record_success(
        &mut self,
        generation: u64,
        length: usize,
        duration: Duration,
        request_count: u32,
    ) {
        let baseline = &mut self.baselines[get_length_class(length)];
        *baseline = duration.min(baseline.saturating_add(duration / BASELINE_DECAY_DIVISOR));
        if is_put_slow(duration, *baseline) && self.size >= MIN_CONGESTED_SIZE {
            self.decrease(generation, (self.size.min(request_count) / 2).max(MIN_CONGESTED_SIZE));
        } else if self.size < INITIAL_SIZE || request_count >= self.size / 2 {
            // A window that is mostly unused has not been shown to be safe.
            self.size = self.size.saturating_add(1).min(self.max_size);
        }
    }

    fn decrease(&mut self, generation: u64, size: u32) {
        if generation == self.generation {
            record_coverage("upload_window_reduced");
            (self.size, self.generation) = (size, generation + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of congested PUTs after which the window exceeds its initial size.
    fn count_puts_until_growth(idle_duration: Duration) -> usize {
        let (mut window, length) = (Window::new(128), 8 << 20);
        window.record_success(0, length, idle_duration, 1);
        let has_grown = |_: &usize| {
            window.record_success(window.generation, length, Duration::from_secs(20), window.size);
            window.size > INITIAL_SIZE
        };
        (1..10_000).find(has_grown).expect("the window grows")
    }

    #[test]
    fn time_at_the_floor_does_not_depend_on_how_fast_the_idle_store_was() {
        for idle_millis in [5, 100, 1000] {
            let put_count = count_puts_until_growth(Duration::from_millis(idle_millis));
            assert!((50..100).contains(&put_count), "{put_count} PUTs after {idle_millis} ms");
        }
    }
}
