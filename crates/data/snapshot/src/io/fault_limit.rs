//! The limit that slow page faults put on bulk reads, as a pure state machine.
//!
//! The congestion window has a floor, and accepts a slowdown that lasts. On a link of a few connections it
//! therefore grows until every fault waits. See `journal/slow-store-link.md`.

use std::collections::VecDeque;
use std::time::Duration;

use sandplane_runtime::Instant;
use sandplane_testpoint::record_coverage;

use super::congestion::{RESTART_SIZE, ReadSample};

/// A fault is slow if its body takes longer than this, and [`SLOW_FACTOR`] times as long as at the best rate.
const MIN_SLOW_DURATION: Duration = Duration::from_millis(12);
const SLOW_FACTOR: f64 = 4.0;
/// A slow fault that follows another divides the limit by the lesser of their excesses, up to this.
const MAX_DECREASE_FACTOR: f64 = 8.0;
/// A fault that is not slow multiplies the limit by this.
const INCREASE_FACTOR: f64 = 1.05;
/// The queues together have this many full-size reads in flight for a limit of 1.
const READS_PER_LIMIT: f64 = 5.0;
/// At any limit, each queue can have one.
const MIN_READS: f64 = 2.0;
const MIN_LIMIT: f64 = 1.0 / 64.0;
/// The limit ends at this value.
const MAX_LIMIT: f64 = 2.0 * RESTART_SIZE;
/// The limit doubles in this time, so a host whose guests have stopped faulting finishes its loads.
const DOUBLING_TIME: Duration = Duration::from_secs(4);
/// The best rate is the median of this many consecutive faults. One body can be buffered before its first
/// byte is read.
const SAMPLE_COUNT: usize = 5;
/// The best rate expires after this time, since a store's connections can become permanently slower.
const BASELINE_LIFETIME: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct FaultLimit {
    /// The limit on the window's size, and the time of that value.
    limit: Option<(f64, Instant)>,
    /// Faults that started before this time do not show the effect of the latest decrease.
    decreased_at: Instant,
    /// The body time of the latest fault, divided by the time above which it was slow.
    last_excess: f64,
    /// The body times of the latest faults, in seconds per byte.
    byte_times: VecDeque<f64>,
    /// The least median of `byte_times`, and when it was seen.
    baseline: Option<(f64, Instant)>,
}

impl FaultLimit {
    /// Returns the limit on the window's size, if there is one.
    pub(super) fn compute_limit(&self, now: Instant) -> Option<f64> {
        let (limit, time) = self.limit?;
        let growth = (now - time).div_duration_f64(DOUBLING_TIME).exp2();
        Some(limit * growth).filter(|limit| *limit < MAX_LIMIT)
    }

    /// `bulk_read_count` is the number of the host's bulk reads in flight.
    pub(super) fn record_fault(&mut self, sample: ReadSample, bulk_read_count: u32) {
        let (now, length) = (sample.ended_at, sample.length.max(1) as f64);
        let seconds = (now - sample.first_byte_at).as_secs_f64();
        let Some(best_byte_time) = self.update_baseline(seconds / length, now) else { return };
        let max_seconds =
            MIN_SLOW_DURATION.as_secs_f64().max(SLOW_FACTOR * best_byte_time * length);
        let excess = seconds / max_seconds;
        let common_excess = excess.min(std::mem::replace(&mut self.last_excess, excess));
        // Reads that started before the latest decrease can fill the host's own link.
        let is_applied =
            |limit: f64| f64::from(bulk_read_count) <= (READS_PER_LIMIT * limit).max(MIN_READS);
        let is_recent = self.decreased_at <= sample.started_at;
        let limit = match self.compute_limit(now) {
            limit if common_excess > 1.0 && is_recent && limit.is_none_or(is_applied) => {
                self.decreased_at = now;
                record_coverage("bulk_reads_limited_by_fault");
                let divisor = common_excess.min(MAX_DECREASE_FACTOR);
                Some((limit.unwrap_or(MAX_LIMIT) / divisor).max(MIN_LIMIT))
            }
            limit if excess > 1.0 => limit,
            limit => limit.map(|limit| limit * INCREASE_FACTOR),
        };
        self.limit = limit.map(|limit| (limit, now));
    }

    /// Adds a fault's `byte_time`, and returns that of the best rate.
    fn update_baseline(&mut self, byte_time: f64, now: Instant) -> Option<f64> {
        self.byte_times.push_back(byte_time);
        if self.byte_times.len() == SAMPLE_COUNT {
            let mut byte_times = Vec::from(self.byte_times.clone());
            let median = *byte_times.select_nth_unstable_by(SAMPLE_COUNT / 2, f64::total_cmp).1;
            let is_kept = |(best, time)| best < median && now - time < BASELINE_LIFETIME;
            self.baseline = self.baseline.filter(|&it| is_kept(it)).or(Some((median, now)));
            self.byte_times.pop_front();
        }
        self.baseline.map(|(byte_time, _)| byte_time)
    }
}
