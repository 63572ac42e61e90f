//! How long this replica took to resume idle sessions.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::Histogram;
use sandplane_lifecycle::Instant;

const WINDOW: Duration = Duration::from_secs(300);
const MAX_SAMPLES: usize = 8192;
const BUCKET_SECONDS: [f64; 12] = [0.01, 0.025, 0.05, 0.1, 0.15, 0.25, 0.5, 1., 2.5, 5., 10., 30.];

pub(crate) struct ResumeTimes {
    pub(crate) histogram: Histogram,
    pub(crate) failure_count: Counter,
    /// The end and the duration of the latest resumes.
    samples: Mutex<VecDeque<(Instant, Duration)>>,
}

impl Default for ResumeTimes {
    fn default() -> Self {
        Self {
            histogram: Histogram::new(BUCKET_SECONDS),
            failure_count: Counter::default(),
            samples: Mutex::default(),
        }
    }
}

impl ResumeTimes {
    pub(crate) fn record_success(&self, start_time: Instant, end_time: Instant) {
        let duration = end_time - start_time;
        self.histogram.observe(duration.as_secs_f64());
        let mut samples = self.samples.lock();
        if samples.len() == MAX_SAMPLES {
            samples.pop_front();
        }
        samples.push_back((end_time, duration));
    }

    pub(crate) fn list_recent(&self, now: Instant) -> Vec<Duration> {
        let samples = self.samples.lock();
        samples.iter().filter(|(end_time, _)| now - *end_time <= WINDOW).map(|it| it.1).collect()
    }
}
