//! How much the speeds of connections vary without congestion. See `journal/uneven-connections.md`.

use std::time::Duration;

use sandplane_runtime::Instant;

use super::congestion::{ReadSample, compute_median};

/// Without congestion, a body takes at most this many times the least median.
const MAX_UNCONGESTED_RATIO: f64 = 2.5;
const READS_PER_MEDIAN: usize = 12;
/// The least median doubles in this time, so that it follows a lasting change of the network.
const MEDIAN_DOUBLING_TIME: Duration = Duration::from_secs(600);
/// Two bodies are concurrent if they overlap for this part of the shorter one.
const MIN_OVERLAP: f64 = 0.7;
/// The spread is a moving average of about this many pairs of concurrent bodies.
const SPREAD_PAIR_COUNT: u32 = 32;
/// Connections are uneven if the rates of concurrent bodies differ by about this part.
const MAX_EVEN_SPREAD: f64 = 0.1;

/// The statistics of one host's bulk reads.
#[derive(Default)]
pub(super) struct ConnectionVariation {
    /// The body times since the latest median, in seconds per byte.
    byte_times: Vec<f64>,
    /// The least median, and its time. Unlike the window's baseline, it does not follow a full store.
    least_median: Option<(f64, Instant)>,
    previous_sample: Option<ReadSample>,
    /// The mean absolute logarithm of the ratio of two concurrent bodies' rates.
    spread: f64,
    pair_count: u32,
}

impl ConnectionVariation {
    /// Reads are recorded in the order of their ends.
    pub(super) fn record_read(&mut self, sample: ReadSample) {
        self.byte_times.push(sample.compute_byte_time());
        if self.byte_times.len() == READS_PER_MEDIAN {
            let median = compute_median(self.byte_times.drain(..));
            if self.compute_least_median(sample.ended_at).is_none_or(|least| median < least) {
                self.least_median = Some((median, sample.ended_at));
            }
        }
        let Some(previous) = self.previous_sample.replace(sample) else { return };
        let overlap = previous.ended_at - previous.first_byte_at.max(sample.first_byte_at);
        let [first_time, second_time] = [previous, sample].map(|it| it.ended_at - it.first_byte_at);
        if overlap > first_time.min(second_time).mul_f64(MIN_OVERLAP) {
            let spread = (sample.compute_byte_time() / previous.compute_byte_time()).ln().abs();
            self.pair_count = SPREAD_PAIR_COUNT.min(self.pair_count + 1);
            self.spread += (spread - self.spread) / f64::from(self.pair_count);
        }
    }

    /// Returns whether concurrent bodies have different rates, or are too few to tell. Congestion gives them all the same share.
    pub(super) fn is_uneven(&self) -> bool {
        self.spread > MAX_EVEN_SPREAD || self.pair_count < SPREAD_PAIR_COUNT / 2
    }

    /// Returns whether a body can take `byte_time` without congestion. `baseline` precedes the first median.
    pub(super) fn is_in_range(&self, byte_time: f64, baseline: f64, now: Instant) -> bool {
        byte_time < MAX_UNCONGESTED_RATIO * self.compute_least_median(now).unwrap_or(baseline)
    }

    fn compute_least_median(&self, now: Instant) -> Option<f64> {
        let (median, time) = self.least_median?;
        Some(median * (now - time).div_duration_f64(MEDIAN_DOUBLING_TIME).exp2())
    }
}
