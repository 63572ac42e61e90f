//! Recent samples of the guest's use of CPU, memory and disk.

use std::collections::VecDeque;
use std::fs::read_to_string;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use jiff::Timestamp;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Agent;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// One hour of running time.
const MAX_SAMPLE_COUNT: usize = 720;

/// An element of the response to `GET /metrics`, which is E2B's `SandboxMetric`. Sizes are in bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct MetricSample {
    /// When it was taken, by the guest's clock.
    pub timestamp: Timestamp,
    timestamp_unix: i64,
    cpu_count: usize,
    /// Since the previous sample.
    cpu_used_pct: f64,
    mem_used: u64,
    mem_total: u64,
    mem_cache: u64,
    disk_used: u64,
    disk_total: u64,
}

/// The ticks of all CPUs since the boot.
#[derive(Clone, Copy, Default)]
struct CpuTicks {
    total: u64,
    idle: u64,
}

#[derive(Default)]
pub(crate) struct MetricHistory {
    samples: VecDeque<MetricSample>,
    ticks: CpuTicks,
}

fn parse_numbers<'a>(text: &'a str, label: &str) -> impl Iterator<Item = u64> + use<'a> {
    let values = text.lines().find_map(|line| line.strip_prefix(label)).unwrap_or_default();
    values.split_whitespace().map_while(|word| word.parse().ok())
}

impl MetricHistory {
    pub(crate) fn start() -> Arc<Mutex<Self>> {
        let history = Arc::default();
        tokio::spawn(Self::sample_periodically(Arc::downgrade(&history)));
        history
    }

    async fn sample_periodically(history: Weak<Mutex<Self>>) {
        while history.upgrade().inspect(|history| history.lock().add_sample()).is_some() {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }

    /// Adds none if the kernel's counters cannot be read.
    fn add_sample(&mut self) {
        let Some(sample) = self.read_sample() else { return };
        if self.samples.len() >= MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
    }

    fn read_sample(&mut self) -> Option<MetricSample> {
        let (cpus, memory) =
            (read_to_string("/proc/stat").ok()?, read_to_string("/proc/meminfo").ok()?);
        let disk = rustix::fs::statvfs("/").ok()?;
        // The fields after the eighth repeat time that the first two include.
        let fields: Vec<_> = parse_numbers(&cpus, "cpu ").take(8).collect();
        let ticks = CpuTicks { total: fields.iter().sum(), idle: fields.get(3..5)?.iter().sum() };
        let previous = std::mem::replace(&mut self.ticks, ticks);
        let total_ticks = ticks.total.saturating_sub(previous.total);
        let busy_ticks = total_ticks.saturating_sub(ticks.idle.saturating_sub(previous.idle));
        let get_bytes = |label| Some(parse_numbers(&memory, label).next()? << 10);
        let (timestamp, mem_total) = (Timestamp::now(), get_bytes("MemTotal:")?);
        Some(MetricSample {
            timestamp,
            timestamp_unix: timestamp.as_second(),
            cpu_count: cpus.matches("\ncpu").count(),
            cpu_used_pct: 100.0 * busy_ticks as f64 / total_ticks.max(1) as f64,
            mem_used: mem_total.saturating_sub(get_bytes("MemAvailable:")?),
            mem_total,
            mem_cache: get_bytes("Cached:")?,
            disk_used: disk.f_blocks.saturating_sub(disk.f_bfree) * disk.f_frsize,
            disk_total: disk.f_blocks * disk.f_frsize,
        })
    }
}

pub(crate) async fn list_samples(State(agent): State<Arc<Agent>>) -> Json<VecDeque<MetricSample>> {
    let mut history = agent.metrics.lock();
    // After a resume, the latest sample is as old as the snapshot.
    let is_recent = |sample: &MetricSample| sample.timestamp + SAMPLE_INTERVAL >= Timestamp::now();
    if !history.samples.back().is_some_and(is_recent) {
        history.add_sample();
    }
    Json(history.samples.clone())
}
