//! When a request is sent again: the measured delay, and the budget.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

const MAX_SAMPLE_COUNT: usize = 128;
/// With fewer samples than this the delay is `max_delay`.
const MIN_SAMPLE_COUNT: usize = 8;
/// The cost of one hedge. Each call earns `budget_percent` credits.
const HEDGE_CREDITS: i64 = 100;
/// The cost of a reply that reports an overload. Hedging therefore stops while more than a tenth of
/// `budget_percent` of the calls get one.
const OVERLOAD_CREDITS: i64 = 10 * HEDGE_CREDITS;
/// Limit on the saved credits, and on the debt.
const MAX_CREDITS: i64 = 32 * HEDGE_CREDITS;

/// Settings of a [`HedgePolicy`]. The default suits a message that takes about one consensus round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HedgeConfig {
    /// The hedge delay is `latency_factor` times this percentile of the recent calls' latencies.
    pub latency_percentile: u32,
    /// See `latency_percentile`.
    pub latency_factor: u32,
    /// Lower bound of the hedge delay.
    pub min_delay: Duration,
    /// Upper bound of the hedge delay, so that the slow replies of an outage do not disable hedging.
    pub max_delay: Duration,
    /// Hedges as a percentage of calls, at most, beyond a burst of 32.
    pub budget_percent: u32,
    /// Limit on the open attempts of one call.
    pub max_open_attempts: usize,
    /// Whether a hedge is still sent, after `repeat_delay`, to one of several targets that has an
    /// open attempt, or at `max_open_attempts`, where it cancels a recent attempt.
    pub replaces_attempts: bool,
    /// See `replaces_attempts`. Without budget, a hedge also waits this long, or half of the call's
    /// age if that is longer. The attempts of a call then grow with the logarithm of its duration.
    pub repeat_delay: Duration,
    /// Upper bound of that half of the call's age. A call without a deadline needs one.
    pub max_repeat_delay: Duration,
    /// Upper bound of the backoff of a target whose attempts fail.
    pub max_backoff: Duration,
}

impl Default for HedgeConfig {
    fn default() -> Self {
        Self {
            latency_percentile: 90,
            latency_factor: 2,
            min_delay: Duration::from_millis(100),
            max_delay: Duration::from_millis(400),
            budget_percent: 20,
            max_open_attempts: 3,
            replaces_attempts: true,
            repeat_delay: Duration::from_secs(1),
            max_repeat_delay: Duration::MAX,
            max_backoff: Duration::from_secs(1),
        }
    }
}

/// Cheaply cloned handle to the recent latencies and the hedging budget of one kind of call. See
/// [`crate::HedgedCall`].
#[derive(Clone)]
pub struct HedgePolicy {
    pub(super) config: HedgeConfig,
    state: Arc<Mutex<State>>,
}

struct State {
    latencies: VecDeque<Duration>,
    credits: i64,
}

impl HedgePolicy {
    /// Creates a policy with a full budget, unless `budget_percent` is 0.
    pub fn new(config: HedgeConfig) -> Self {
        let credits = if config.budget_percent == 0 { 0 } else { MAX_CREDITS };
        Self { config, state: Arc::new(Mutex::new(State { latencies: VecDeque::new(), credits })) }
    }

    /// Credits a new call, and returns its hedge delay.
    pub(super) fn start_call(&self) -> Duration {
        let config = &self.config;
        let mut state = self.state.lock();
        state.credits = (state.credits + i64::from(config.budget_percent)).min(MAX_CREDITS);
        let sample_count = state.latencies.len();
        if sample_count < MIN_SAMPLE_COUNT {
            return config.max_delay;
        }
        let index = (sample_count * config.latency_percentile as usize / 100).min(sample_count - 1);
        let latency = *Vec::from(state.latencies.clone()).select_nth_unstable(index).1;
        latency.saturating_mul(config.latency_factor).max(config.min_delay).min(config.max_delay)
    }

    /// Pays for one hedge, if the budget allows it.
    pub(super) fn take_credits(&self) -> bool {
        let mut state = self.state.lock();
        let is_affordable = state.credits >= HEDGE_CREDITS;
        state.credits -= if is_affordable { HEDGE_CREDITS } else { 0 };
        is_affordable
    }

    /// Reduces the budget after a 429 or a 503, and returns whether any is left.
    pub fn record_overload(&self) -> bool {
        let mut state = self.state.lock();
        state.credits = (state.credits - OVERLOAD_CREDITS).max(-MAX_CREDITS);
        state.credits > 0
    }

    /// Adds the latency of a call. A [`crate::HedgedCall`] does so itself.
    pub fn record_latency(&self, latency: Duration) {
        let latencies = &mut self.state.lock().latencies;
        if latencies.len() == MAX_SAMPLE_COUNT {
            latencies.pop_front();
        }
        latencies.push_back(latency);
    }
}
