//! Congestion control of bulk reads, as a pure state machine.
//!
//! A store shares its bandwidth among connections, so the bodies of all hosts slow down together
//! when it is full. The window shrinks on a small slowdown, which leaves nearly the full speed of a
//! connection to the urgent reads of every host. Connections also vary by themselves, so a slowdown
//! that their [variation](ConnectionVariation) can explain counts only if it lasts, and if a smaller
//! window reduces it. `journal/io-scheduler.md` and `journal/uneven-connections.md` have the measurements.

use std::time::Duration;

use sandplane_runtime::Instant;
use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::variation::ConnectionVariation;

/// The size above which a host does not restart after being idle.
pub(super) const RESTART_SIZE: f64 = 4.0;
/// The floor that makes every load end: one connection for a quarter of the time.
const MIN_SIZE: f64 = 0.25;
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// A round is congested if its median read takes this many times as long as at the baseline rate.
const MAX_SLOWDOWN: f64 = 1.15;
/// From one read up to this size, a slowdown that needs no congestion only stops the growth at first.
/// A larger window can fill the host's link.
const MAX_HELD_SIZE: f64 = 12.0;
/// Such a slowdown shrinks the window in this consecutive round, to at least one read.
const EVEN_SLOW_ROUND_COUNT: u32 = 3;
const UNEVEN_SLOW_ROUND_COUNT: u32 = 12;
/// Until then uneven connections keep this much of the count of rounds with growth.
const MAX_UNEVEN_GROWTH_COUNT: u32 = 3;
/// It exceeds 2, to make up for the rounds without a decrease.
const TRIAL_DIVISOR: f64 = 2.5;
/// That decrease is undone if the next round's bodies take more than this part of their former time.
const MAX_TIME_AFTER_DECREASE: f64 = 0.9;
/// The baseline then rises by this factor, so that the window grows again on connections that stay slower.
const BASELINE_STEP: f64 = 1.05;
/// The median of this many reads is not moved by one slow or fast connection.
const MIN_ROUND_READS: usize = 3;
/// Each consecutive uncongested round adds this much more to the size than the one before.
const GROWTH_STEP: f64 = 0.25;
/// After this many congested rounds at [`MIN_SIZE`], bulk reads are not what slows the store, and
/// the current rate becomes the baseline.
const MAX_ROUNDS_AT_FLOOR: u32 = 2;
/// The same happens at once at this ratio of rates. Bodies that were already in the socket's buffer
/// when the agent read their first byte give such a baseline.
const MAX_BASELINE_RATIO: f64 = 16.0;
/// This many consecutive reads that are too small to show a rate double a window below
/// [`RESTART_SIZE`].
const SMALL_READS_PER_GROWTH: u32 = 16;
/// The floor under 503s: one request in this time.
pub(super) const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// After a 503, the request interval halves in this time, and then falls with its fourth power.
const INTERVAL_DECAY_TIME: Duration = Duration::from_secs(15);
/// The request interval also halves after this many consecutive reads without a 503, if they span
/// [`MIN_RECOVERY_ROUND_TIME`].
const RECOVERY_ROUND_READS: u32 = 8;
const MIN_RECOVERY_ROUND_TIME: Duration = Duration::from_secs(2);

/// The timing of one successful GET.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadSample {
    pub(crate) length: u64,
    pub(crate) started_at: Instant,
    pub(crate) first_byte_at: Instant,
    pub(crate) ended_at: Instant,
}

impl ReadSample {
    /// Returns the time of the body, in seconds per byte.
    pub(super) fn compute_byte_time(&self) -> f64 {
        (self.ended_at - self.first_byte_at).as_secs_f64() / self.length as f64
    }
}

/// The number of bulk reads that a host has in flight, and the least time between their starts.
pub(super) struct CongestionWindow {
    size: f64,
    max_size: f64,
    /// The least median body time that two consecutive rounds reached, in seconds per byte.
    baseline: f64,
    variation: ConnectionVariation,
    /// Number of consecutive rounds above [`MAX_SLOWDOWN`].
    slow_round_count: u32,
    /// The size and the body time before a decrease that the next round can undo.
    trial_decrease: Option<(f64, f64)>,
    /// The median body time of the latest round, or 0 before the first.
    last_byte_time: f64,
    /// The latest round's latency divided by its body time per byte.
    round_trip_bytes: Option<f64>,
    round: Round,
    /// Number of consecutive rounds that ended with growth.
    growth_count: u32,
    /// Number of consecutive congested rounds at [`MIN_SIZE`].
    floor_round_count: u32,
    small_read_count: u32,
    /// Reads that started before this time do not show the effect of the latest decrease.
    decreased_at: Instant,
    last_active_at: Instant,
    /// The start of the interval of [`Self::record_use`], and the most reads in flight since.
    peak_use: (Instant, u32),
    throttling: Option<Throttling>,
}

/// The limit that 503s have put on the request rate.
#[derive(Clone, Copy)]
struct Throttling {
    /// The time of the latest 503 that was counted.
    throttled_at: Instant,
    /// The request interval, before its decay since `throttled_at`.
    interval: Duration,
    /// When `interval` last changed.
    round_start: Instant,
    /// Number of successful reads that started after `round_start`.
    round_read_count: u32,
}

#[derive(Default)]
struct Round {
    samples: Vec<ReadSample>,
    /// Whether a read waited for the window. An unused window has not been shown to be safe.
    is_limited: bool,
}

/// Returns the value that a `1 / divisor` part of `values` is below.
fn compute_quantile(values: impl Iterator<Item = f64>, divisor: usize) -> f64 {
    let mut values: Vec<_> = values.collect();
    let index = values.len() / divisor;
    *values.select_nth_unstable_by(index, f64::total_cmp).1
}

pub(super) fn compute_median(values: impl Iterator<Item = f64>) -> f64 {
    compute_quantile(values, 2)
}

impl CongestionWindow {
    /// Starts with one connection, to measure the baseline, and doubles until the first congestion.
    pub(super) fn new(max_size: u32) -> Self {
        let max_size = f64::from(max_size.max(1));
        Self {
            size: 1.0,
            max_size,
            baseline: f64::INFINITY,
            variation: ConnectionVariation::default(),
            slow_round_count: 0,
            trial_decrease: None,
            last_byte_time: 0.0,
            round_trip_bytes: None,
            round: Round::default(),
            growth_count: u32::MAX,
            floor_round_count: 0,
            small_read_count: 0,
            decreased_at: Instant::default(),
            last_active_at: Instant::default(),
            peak_use: Default::default(),
            throttling: None,
        }
    }

    pub(super) fn get_size(&self) -> f64 {
        self.size
    }

    /// Returns the bytes that one connection transfers in the time until a first byte, if known.
    pub(super) fn get_connection_round_trip_bytes(&self) -> Option<f64> {
        self.round_trip_bytes
    }

    /// Records that a bulk read starts or ends. An extreme size does not outlast an idle time.
    pub(super) fn record_activity(&mut self, now: Instant, was_idle: bool) {
        if was_idle && now - self.last_active_at > IDLE_TIMEOUT {
            self.size = self.size.clamp(1.0, RESTART_SIZE);
            (self.round, self.slow_round_count, self.trial_decrease) = Default::default();
        }
        self.last_active_at = now;
    }

    /// Records that `read_count` bulk reads are in flight. A size that a host has not used for a while says
    /// nothing about the store, and its rounds would be too long to shrink it.
    pub(super) fn record_use(&mut self, now: Instant, read_count: u32) {
        let (start, peak_count) = &mut self.peak_use;
        *peak_count = read_count.max(*peak_count);
        if now - *start > IDLE_TIMEOUT {
            self.size = self.size.min(RESTART_SIZE.max(2.0 * f64::from(*peak_count)));
            self.peak_use = (now, read_count);
        }
    }

    /// Records a bulk read whose body arrived in too few round trips to show a rate.
    pub(super) fn record_small_read(&mut self) {
        self.small_read_count += 1;
        if self.small_read_count == SMALL_READS_PER_GROWTH {
            self.small_read_count = 0;
            self.size = (2.0 * self.size).min(RESTART_SIZE).min(self.max_size).max(self.size);
        }
    }

    /// Records a bulk read. `is_limited` says whether others are waiting for the window.
    pub(super) fn record_read(&mut self, sample: ReadSample, is_limited: bool) {
        self.small_read_count = 0;
        self.variation.record_read(sample);
        if sample.started_at < self.decreased_at {
            return;
        }
        self.round.is_limited |= is_limited;
        self.round.samples.push(sample);
        if self.round.samples.len() >= MIN_ROUND_READS.max(self.size as usize) {
            let round = std::mem::take(&mut self.round);
            self.finish_round(&round, sample.ended_at);
        }
    }

    fn finish_round(&mut self, round: &Round, now: Instant) {
        let samples = || round.samples.iter();
        let byte_time = compute_median(samples().map(ReadSample::compute_byte_time));
        // A busy agent sees first bytes late, so the bodies of one round can appear faster than the
        // connection is. Against such a baseline every later round would be congested.
        self.baseline = self.baseline.min(byte_time.max(self.last_byte_time));
        self.last_byte_time = byte_time;
        // The latency only weights the body time, so that jitter in bodies that are short beside it
        // is ignored. It is the same in both terms, and a slow first byte is thus no signal.
        let latency = compute_median(
            samples().map(|sample| (sample.first_byte_at - sample.started_at).as_secs_f64()),
        );
        let length = compute_median(samples().map(|sample| sample.length as f64));
        self.round_trip_bytes = Some(latency / byte_time).filter(|bytes| bytes.is_finite());
        // A full link limits its fastest connections first.
        let fast_byte_time = compute_quantile(samples().map(ReadSample::compute_byte_time), 4);
        let is_in_range = self.variation.is_in_range(fast_byte_time, self.baseline, now);
        let is_uneven = is_in_range && self.variation.is_uneven();
        let (compared_time, min_round_count) = match is_uneven {
            true => (fast_byte_time, UNEVEN_SLOW_ROUND_COUNT),
            false => (byte_time, EVEN_SLOW_ROUND_COUNT),
        };
        if let Some((size, slow_time)) = self.trial_decrease.take()
            && is_in_range
            && byte_time > MAX_TIME_AFTER_DECREASE * slow_time
        {
            record_coverage("bulk_window_restored");
            (self.size, self.slow_round_count) = (size, 0);
            self.baseline *= BASELINE_STEP;
            return;
        }
        if latency + length * compared_time > MAX_SLOWDOWN * (latency + length * self.baseline) {
            self.slow_round_count = self.slow_round_count.saturating_add(1);
            if !is_in_range || !(1.0..=MAX_HELD_SIZE).contains(&self.size) {
                self.decrease_size(byte_time, now);
            } else if self.slow_round_count >= min_round_count {
                record_coverage("bulk_window_reduced");
                self.trial_decrease = Some((self.size, byte_time));
                self.size = (self.size / TRIAL_DIVISOR).max(1.0);
                (self.growth_count, self.decreased_at) = (0, now);
            } else {
                let max_count = if is_uneven { MAX_UNEVEN_GROWTH_COUNT } else { 0 };
                self.growth_count = self.growth_count.min(max_count);
            }
            return;
        }
        (self.floor_round_count, self.slow_round_count) = (0, 0);
        if round.is_limited {
            self.growth_count = self.growth_count.saturating_add(1);
            let growth = (GROWTH_STEP * f64::from(self.growth_count)).min(self.size);
            self.size = (self.size + growth).min(self.max_size);
        }
    }

    /// Ends a congested round whose bodies took `byte_time` seconds per byte.
    fn decrease_size(&mut self, byte_time: f64, now: Instant) {
        record_coverage("bulk_window_reduced");
        let min_size = if is_bug_planted("io_window_has_no_floor") { 0.0 } else { MIN_SIZE };
        self.floor_round_count += u32::from(self.size <= min_size);
        let ratio = byte_time / self.baseline;
        // The decrease overshoots, so hosts that started on a full store find a better baseline.
        self.size = (self.size / ratio.clamp(2.0, 4.0)).max(min_size);
        (self.growth_count, self.decreased_at) = (0, now);
        if ratio > MAX_BASELINE_RATIO {
            self.variation = ConnectionVariation::default();
        }
        if self.floor_round_count == MAX_ROUNDS_AT_FLOOR || ratio > MAX_BASELINE_RATIO {
            (self.baseline, self.floor_round_count) = (byte_time, 0);
        }
    }

    /// Returns the least time between the starts of two bulk reads.
    pub(super) fn get_request_interval(&self, now: Instant) -> Duration {
        let Some(Throttling { throttled_at, interval, .. }) = self.throttling else {
            return Duration::ZERO;
        };
        let age = (now - throttled_at).div_duration_f64(INTERVAL_DECAY_TIME);
        interval.div_f64(1.0 + age * age * age * age)
    }

    /// Records a 503 for a read of any class. It halves the request rate, unless the read started
    /// before the last such change.
    pub(super) fn record_throttling(&mut self, started_at: Instant, now: Instant) {
        if self.throttling.is_none_or(|throttling| throttling.throttled_at <= started_at) {
            record_coverage("bulk_request_rate_reduced");
            let unpaced_interval = (now - started_at).div_f64(self.size.max(1.0));
            let interval = 2 * self.get_request_interval(now).max(unpaced_interval);
            self.throttling = Some(Throttling {
                throttled_at: now,
                interval: interval.min(MAX_REQUEST_INTERVAL),
                round_start: now,
                round_read_count: 0,
            });
        }
    }

    /// Records a bulk read that got no 503.
    pub(super) fn record_accepted_read(&mut self, sample: ReadSample) {
        let Some(throttling) = &mut self.throttling else { return };
        throttling.round_read_count += u32::from(throttling.round_start <= sample.started_at);
        if throttling.round_read_count >= RECOVERY_ROUND_READS
            && throttling.round_start + MIN_RECOVERY_ROUND_TIME <= sample.ended_at
        {
            throttling.interval /= 2;
            (throttling.round_start, throttling.round_read_count) = (sample.ended_at, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records one round for each of `body_millis` on even connections, and returns the size after each.
    fn run_rounds(body_millis: &[u64]) -> Vec<f64> {
        let (mut window, mut now) = (CongestionWindow::new(128), Instant::default());
        let ended_at = now + Duration::from_millis(body_millis[0]);
        let even_read =
            ReadSample { length: 2 << 20, started_at: now, first_byte_at: now, ended_at };
        (0..24).for_each(|_| window.variation.record_read(even_read));
        let run_round = |millis: &u64| {
            let first_byte_at = now + Duration::from_millis(25);
            let ended_at = first_byte_at + Duration::from_millis(*millis);
            let sample = ReadSample { length: 2 << 20, started_at: now, first_byte_at, ended_at };
            for _ in 0..MIN_ROUND_READS.max(window.get_size() as usize) {
                window.record_read(sample, true);
            }
            now = ended_at;
            window.get_size()
        };
        body_millis.iter().map(run_round).collect()
    }

    #[test]
    fn size_falls_to_twice_its_use() {
        for (read_count, expected_size) in [(1, RESTART_SIZE), (10, 20.0), (100, 128.0)] {
            let mut window = CongestionWindow { size: 128.0, ..CongestionWindow::new(128) };
            window.record_use(Instant::default() + IDLE_TIMEOUT, read_count);
            assert_eq!(window.get_size(), 128.0);
            window.record_use(Instant::default() + 2 * IDLE_TIMEOUT, 1);
            assert_eq!(window.get_size(), expected_size);
        }
    }

    #[test]
    fn one_fast_round_does_not_set_the_baseline() {
        assert_eq!(run_rounds(&[24, 8, 24, 24]), [2.0, 4.0, 8.0, 16.0]);
    }

    #[test]
    fn two_fast_rounds_set_the_baseline() {
        assert_eq!(run_rounds(&[24, 8, 8, 16, 16, 16]), [2.0, 4.0, 8.0, 8.0, 8.0, 3.2]);
    }

    #[test]
    fn moderate_slowdown_shrinks_a_large_window_at_once_and_a_small_one_if_it_lasts() {
        assert_eq!(run_rounds(&[24, 24, 24, 24, 48]), [2.0, 4.0, 8.0, 16.0, 8.0]);
        assert_eq!(run_rounds(&[24, 24, 24, 48, 48, 48, 36])[2..], [8.0, 8.0, 8.0, 3.2, 1.28]);
    }

    #[test]
    fn decrease_that_raises_no_speed_is_undone_unless_the_slowdown_is_severe() {
        assert_eq!(run_rounds(&[24, 24, 24, 48, 48, 48, 48, 48])[4..], [8.0, 3.2, 8.0, 8.0]);
        assert_eq!(run_rounds(&[24, 24, 24, 96, 96])[2..], [8.0, 2.0, 0.5]);
    }

    #[test]
    fn window_grows_again_on_connections_that_stay_slower() {
        let sizes = run_rounds(&[&[24, 24][..], &[44; 80]].concat());
        assert!(sizes[1..].iter().all(|size| *size >= 1.6), "{sizes:?}");
        assert_eq!(sizes.last(), Some(&128.0));
    }

    #[test]
    fn window_grows_on_connections_with_different_speeds() {
        let (mut window, mut now) = (CongestionWindow::new(16), Instant::default());
        let mut body_millis = [20, 24, 20, 22, 20, 44, 20, 36, 40, 24, 48].into_iter().cycle();
        for _ in 0..60 {
            let mut millis: Vec<_> =
                body_millis.by_ref().take(window.get_size().ceil() as usize).collect();
            millis.sort_unstable();
            let (started_at, first_byte_at) = (now, now + Duration::from_millis(25));
            for millis in millis {
                now = first_byte_at + Duration::from_millis(millis);
                let sample =
                    ReadSample { length: 2 << 20, started_at, first_byte_at, ended_at: now };
                window.record_read(sample, true);
            }
        }
        assert_eq!(window.get_size(), 16.0);
    }
}
