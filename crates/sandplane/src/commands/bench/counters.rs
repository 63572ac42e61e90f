//! Restore phases and CPU time of a local cluster's processes, during the measurement.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use sandplane_local_cluster::{ClusterDescription, NodeDescription};
use sandplane_protocol::Token;
use sandplane_protocol::json::read_body;
use sandplane_runtime::Body;
use sandplane_runtime_tokio::create_runtime;
use serde::Serialize;

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_METRICS_BYTES: usize = 16 << 20;
/// `USER_HZ`, the unit of the times in `/proc/PID/stat`.
const TICKS_PER_SECOND: f64 = 100.0;

/// The sum and the count of a histogram.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
struct PhaseTotal {
    count: u64,
    total_seconds: f64,
}

#[derive(Default)]
struct ProcessCounters {
    restore_phases: BTreeMap<String, PhaseTotal>,
    cpu_seconds: BTreeMap<&'static str, f64>,
}

/// The counters of each process at one instant, by pid.
#[derive(Default)]
pub(super) struct CounterSample(BTreeMap<u32, ProcessCounters>);

/// What the counters gained between two samples. It omits the processes that ended in between.
#[derive(Debug, Default, Serialize)]
pub(super) struct ClusterCounters {
    /// By phase name, over all hosts.
    restore_phases: BTreeMap<String, PhaseTotal>,
    /// By kind of process.
    cpu_seconds: BTreeMap<&'static str, f64>,
}

impl CounterSample {
    /// Reads the counters. One that cannot be read, as on a killed host, is left out.
    pub(super) async fn read(description: &ClusterDescription, metrics_token: &Token) -> Self {
        let mut sample = Self::default();
        let nodes = (description.hosts.iter().map(|node| ("agents", node.pid)))
            .chain(description.coordinators.iter().map(|node| ("coordinators", node.pid)))
            .chain(description.store.iter().map(|node| ("store", node.pid)))
            .chain([("load", std::process::id())]);
        for (kind, pid) in nodes {
            let Some([own_seconds, child_seconds]) = read_cpu_seconds(pid) else { continue };
            let cpu_seconds = &mut sample.0.entry(pid).or_default().cpu_seconds;
            cpu_seconds.insert(kind, own_seconds);
            if kind == "agents" {
                cpu_seconds.insert("ended_vms", child_seconds);
            }
        }
        for host in &description.hosts {
            if let Some(metrics) = scrape_metrics(host, metrics_token).await {
                sample.0.entry(host.pid).or_default().restore_phases = parse_phases(&metrics);
            }
        }
        sample
    }

    pub(super) fn subtract(&self, earlier: &Self) -> ClusterCounters {
        let mut difference = ClusterCounters::default();
        let new_process = ProcessCounters::default();
        for (pid, counters) in &self.0 {
            let earlier = earlier.0.get(pid).unwrap_or(&new_process);
            for (kind, seconds) in &counters.cpu_seconds {
                *difference.cpu_seconds.entry(kind).or_default() +=
                    seconds - earlier.cpu_seconds.get(kind).unwrap_or(&0.0);
            }
            for (name, phase) in &counters.restore_phases {
                let earlier = earlier.restore_phases.get(name).copied().unwrap_or_default();
                if phase.count > earlier.count {
                    let total = difference.restore_phases.entry(name.clone()).or_default();
                    total.count += phase.count - earlier.count;
                    total.total_seconds += phase.total_seconds - earlier.total_seconds;
                }
            }
        }
        difference
    }
}

impl fmt::Display for ClusterCounters {
    /// Starts each line with a line break.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.restore_phases.is_empty() {
            write!(formatter, "\n  {:<23}{:>10}{:>10}", "RESTORE PHASE", "COUNT", "MEAN MS")?;
        }
        for (name, PhaseTotal { count, total_seconds }) in &self.restore_phases {
            let mean_ms = total_seconds * 1e3 / *count as f64;
            write!(formatter, "\n  {name:<23}{count:>10}{mean_ms:>10.1}")?;
        }
        if self.cpu_seconds.is_empty() {
            return Ok(());
        }
        let cells = self.cpu_seconds.iter().map(|(kind, seconds)| format!("{kind} {seconds:.1}"));
        write!(formatter, "\nCPU seconds: {}", cells.collect::<Vec<_>>().join(", "))
    }
}

/// Returns the CPU time of process `pid`, and that of the children that it has reaped.
fn read_cpu_seconds(pid: u32) -> Option<[f64; 2]> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // `utime` is the twelfth field after the command name, which may contain spaces.
    let mut fields = stat.rsplit_once(')')?.1.split_whitespace().skip(11);
    let mut read_field = || Some(fields.next()?.parse::<f64>().ok()? / TICKS_PER_SECOND);
    Some([read_field()? + read_field()?, read_field()? + read_field()?])
}

async fn scrape_metrics(host: &NodeDescription, token: &Token) -> Option<String> {
    let request = http::Request::get(format!("{}/metrics", host.url))
        .header(http::header::AUTHORIZATION, token.to_header_value())
        .body(Body::empty());
    let scrape = async {
        let response = create_runtime().send(request.ok()?).await.ok()?;
        let body = read_body(response.into_body(), MAX_METRICS_BYTES).await.ok()?;
        String::from_utf8(body.into()).ok()
    };
    tokio::time::timeout(SCRAPE_TIMEOUT, scrape).await.ok()?
}

/// Returns the totals of the histograms `sandplane_host_restore_PHASE_seconds` in `metrics`.
fn parse_phases(metrics: &str) -> BTreeMap<String, PhaseTotal> {
    let mut phases = BTreeMap::<_, PhaseTotal>::new();
    let samples = metrics.lines().filter_map(|line| {
        let (name, rest) = line.strip_prefix("sandplane_host_restore_")?.split_once("_seconds_")?;
        let (field, value) = rest.split_once(' ')?;
        Some((name.to_owned(), field, value.parse::<f64>().ok()?))
    });
    for (name, field, value) in samples {
        match field {
            "sum" => phases.entry(name).or_default().total_seconds = value,
            "count" => phases.entry(name).or_default().count = value as u64,
            _ => {}
        }
    }
    phases
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_sample(hosts: &[(u32, u64, f64)]) -> CounterSample {
        let create_counters = |&(pid, count, sum): &(u32, u64, f64)| {
            let name = "sandplane_host_restore_working_set_seconds";
            let metrics = format!(
                "# TYPE {name} histogram\n{name}_sum {sum}\n{name}_count {count}\n\
                 {name}_bucket{{le=\"+Inf\"}} 99\nsandplane_host_vms 3\n"
            );
            (pid, ProcessCounters { restore_phases: parse_phases(&metrics), ..Default::default() })
        };
        CounterSample(hosts.iter().map(create_counters).collect())
    }

    #[test]
    fn restarted_host_counts_from_zero() {
        let earlier = create_sample(&[(1, 10, 4.0), (2, 50, 9.0)]);
        let later = create_sample(&[(1, 13, 4.5), (3, 1, 0.25)]);
        let expected = PhaseTotal { count: 4, total_seconds: 0.75 };
        let expected = BTreeMap::from([("working_set".to_owned(), expected)]);
        assert_eq!(later.subtract(&earlier).restore_phases, expected);
    }
}
