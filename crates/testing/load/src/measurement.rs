//! Latencies and failures of one kind of operation.

use std::fmt::{self, Display};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use sandplane_runtime::{Instant, Runtime};
use serde::Serialize;

/// Collects outcomes from many tasks. Clones share them.
#[derive(Clone)]
pub struct Measurement {
    runtime: Runtime,
    started_at: Instant,
    outcomes: Arc<Mutex<Outcomes>>,
}

struct Outcomes {
    latencies_us: Histogram<u64>,
    failure_count: u64,
    first_failure: Option<String>,
}

/// The result of a [`Measurement`]. The percentiles are those of the successful operations.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[allow(missing_docs, reason = "the names say what the fields hold")]
pub struct Summary {
    pub success_count: u64,
    pub failure_count: u64,
    pub first_failure: Option<String>,
    pub duration_seconds: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl Measurement {
    /// Starts the measurement's clock.
    pub fn start(runtime: &Runtime) -> Self {
        let latencies_us = Histogram::new(3).expect("3 significant digits are supported");
        let outcomes = Outcomes { latencies_us, failure_count: 0, first_failure: None };
        let outcomes = Arc::new(Mutex::new(outcomes));
        Self { runtime: runtime.clone(), started_at: runtime.now(), outcomes }
    }

    /// Returns the time since the start.
    pub fn get_elapsed_time(&self) -> Duration {
        self.runtime.now() - self.started_at
    }

    /// Awaits `operation` and records its outcome. Its latency starts now.
    pub async fn measure<T, E: Display>(
        &self,
        operation: impl Future<Output = Result<T, E>>,
    ) -> Option<T> {
        let started_at = self.runtime.now();
        self.record(started_at, operation.await)
    }

    /// Runs `count` operations at even intervals over `duration`, each in its own task. A latency
    /// starts at the scheduled time.
    pub(crate) async fn run_open_loop<E: Display, F>(
        self,
        count: u64,
        duration: Duration,
        create_operation: impl Fn(u64) -> F,
    ) -> Summary
    where
        F: Future<Output = Result<(), E>> + Send + 'static,
    {
        let mut tasks = Vec::new();
        for index in 0..count {
            let scheduled_at = self.started_at + duration.mul_f64(index as f64 / count as f64);
            self.runtime.sleep_until(scheduled_at).await;
            let (measurement, operation) = (self.clone(), create_operation(index));
            let task = async move { measurement.record(scheduled_at, operation.await) };
            tasks.push(self.runtime.spawn(task));
        }
        join_all(tasks).await;
        self.summarize()
    }

    /// Records the outcome of an operation that began at `started_at`.
    pub(crate) fn record<T, E: Display>(
        &self,
        started_at: Instant,
        result: Result<T, E>,
    ) -> Option<T> {
        let latency = self.runtime.now() - started_at;
        let mut outcomes = self.outcomes.lock();
        match &result {
            Ok(_) => outcomes.latencies_us += latency.as_micros() as u64,
            Err(error) => {
                outcomes.failure_count += 1;
                outcomes.first_failure.get_or_insert_with(|| error.to_string());
            }
        }
        result.ok()
    }

    /// Summarizes the outcomes so far.
    pub fn summarize(&self) -> Summary {
        let outcomes = self.outcomes.lock();
        let get_ms = |quantile| outcomes.latencies_us.value_at_quantile(quantile) as f64 / 1e3;
        Summary {
            success_count: outcomes.latencies_us.len(),
            failure_count: outcomes.failure_count,
            first_failure: outcomes.first_failure.clone(),
            duration_seconds: self.get_elapsed_time().as_secs_f64(),
            p50_ms: get_ms(0.5),
            p99_ms: get_ms(0.99),
            max_ms: get_ms(1.0),
        }
    }
}

impl Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { success_count, failure_count, duration_seconds, p50_ms, p99_ms, max_ms, .. } =
            self;
        let rate = *success_count as f64 / duration_seconds;
        write!(
            formatter,
            "{success_count} in {duration_seconds:.1} s ({rate:.0}/s), p50 {p50_ms:.1} ms, \
             p99 {p99_ms:.1} ms, max {max_ms:.1} ms, {failure_count} failed"
        )?;
        self.first_failure.iter().try_for_each(|cause| write!(formatter, "; first: {cause}"))
    }
}
