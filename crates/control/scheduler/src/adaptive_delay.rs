//! The time after which an event counts as overdue.

use std::time::Duration;

const MAX_DELAY: Duration = Duration::from_secs(2);
/// With these steps, the delay settles where one event in five is a false alarm.
const INCREASE_FACTOR: f64 = 1.04;
const DECREASE_FACTOR: f64 = 0.99;

/// A delay that follows the 80th percentile of an event's latency, and stays above a minimum. It
/// needs no latencies, so it also learns from events whose end nobody observes.
pub(crate) struct AdaptiveDelay {
    minimum: Duration,
    current: Duration,
}

impl AdaptiveDelay {
    pub(crate) fn new(minimum: Duration) -> Self {
        Self { minimum, current: minimum }
    }

    pub(crate) fn get(&self) -> Duration {
        self.current
    }

    /// Records whether the delay expired for an event of a healthy host.
    pub(crate) fn record(&mut self, is_false_alarm: bool) {
        let factor = if is_false_alarm { INCREASE_FACTOR } else { DECREASE_FACTOR };
        self.current = self.current.mul_f64(factor).clamp(self.minimum, MAX_DELAY);
    }
}
