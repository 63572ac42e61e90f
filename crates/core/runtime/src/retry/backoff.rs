//! Exponential backoff with jitter.

use std::time::Duration;

use rand::RngExt;

use crate::Runtime;

/// Delays between the retries of one operation.
#[derive(Clone, Debug)]
pub struct Backoff {
    delay: Duration,
    max_delay: Duration,
}

impl Backoff {
    /// Starts at `initial_delay` and doubles up to `max_delay`.
    pub fn new(initial_delay: Duration, max_delay: Duration) -> Self {
        Self { delay: initial_delay.min(max_delay), max_delay }
    }

    /// Returns 50% to 100% of the current delay, and doubles the delay.
    pub fn draw_delay(&mut self, runtime: &Runtime) -> Duration {
        let delay = runtime.create_rng().random_range(self.delay / 2..=self.delay);
        self.delay = self.delay.saturating_mul(2).min(self.max_delay);
        delay
    }

    /// Sleeps for the result of [`Self::draw_delay`].
    pub async fn wait(&mut self, runtime: &Runtime) {
        runtime.sleep(self.draw_delay(runtime)).await;
    }
}
