//! What a run has measured so far.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use sandplane_client::{Cause, ClientError};
use sandplane_runtime::Instant;

use crate::report::{LatencyKind, Report, Return, Sample, Samples, summarize_samples};

const REPORT_VERSION: u32 = 2;

/// A cheaply cloned handle to the measurements of one run. It outlives a run that fails or is
/// cancelled.
#[derive(Clone, Default)]
pub struct RunProgress(Arc<Mutex<Measurements>>);

impl RunProgress {
    /// Returns the latencies and errors of the operations that have ended, as an incomplete report.
    /// `now` is a time of the load's clock; with `None`, an unfinished phase has a length of 0.
    pub fn create_partial_report(&self, now: Option<Instant>) -> Report {
        let state = self.lock();
        let measure_seconds = |start: Option<Instant>, end: Option<Instant>| {
            start.zip(end.or(now)).map_or(0.0, |(start, end)| (end - start).as_secs_f64())
        };
        Report {
            version: REPORT_VERSION,
            seed: state.seed,
            setup_seconds: measure_seconds(state.setup_start, state.load_start),
            load_seconds: measure_seconds(state.load_start, state.load_end),
            latencies: summarize_samples(&state.samples, Duration::ZERO..=Duration::MAX),
            errors: state.errors.clone(),
            written_bytes: state.written_bytes,
            samples: state.samples.clone(),
            returns: state.returns.clone(),
            ..Report::default()
        }
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, Measurements> {
        self.0.lock()
    }
}

/// What the load measures while it runs.
#[derive(Default)]
pub(crate) struct Measurements {
    seed: u64,
    /// When the setup and the measurement began.
    setup_start: Option<Instant>,
    load_start: Option<Instant>,
    load_end: Option<Instant>,
    samples: Samples,
    pub(crate) returns: Vec<Return>,
    errors: BTreeMap<String, u64>,
    pub(crate) written_bytes: u64,
    /// By timeline index: when the wave's last eviction ended, or `None` if one did not.
    pub(crate) wave_ends: BTreeMap<usize, Option<Duration>>,
}

impl Measurements {
    pub(crate) fn begin_setup(&mut self, seed: u64, now: Instant) {
        (self.seed, self.setup_start) = (seed, Some(now));
    }

    pub(crate) fn begin_load(&mut self, now: Instant) {
        (self.load_start, self.written_bytes) = (Some(now), 0);
    }

    pub(crate) fn end_load(&mut self, now: Instant) {
        self.load_end = Some(now);
    }

    pub(crate) fn add_sample(&mut self, kind: LatencyKind, sample: Sample) {
        self.samples.entry(kind).or_default().push(sample);
    }

    pub(crate) fn add_error(&mut self, error: &ClientError) {
        let cause = match &error.cause {
            Cause::Api(error) => serde_json::json!(error.code).as_str().map(str::to_owned),
            Cause::Transport(_) => Some("connection_failed".to_owned()),
            Cause::Timeout(_) => Some("timeout".to_owned()),
            Cause::InvalidResponse(_) => Some("invalid_response".to_owned()),
        };
        *self.errors.entry(cause.unwrap_or_default()).or_default() += 1;
    }

    pub(crate) fn end_wave_eviction(&mut self, index: usize, time: Option<Duration>) {
        let end = self.wave_ends.entry(index).or_insert(time);
        *end = end.zip(time).map(|(end, time)| end.max(time));
    }
}
