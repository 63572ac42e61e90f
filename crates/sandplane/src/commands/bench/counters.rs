//! The hosts' restore metrics and the CPU time of local processes, during the measurement.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use bytesize::ByteSize;
use sandplane_local_cluster::ClusterDescription;
use sandplane_protocol::Token;
use sandplane_protocol::json::read_body;
use sandplane_runtime::{Body, Runtime};
use sandplane_workload::report::describe_shares;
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

/// The counters of one or more processes.
#[derive(Debug, Default, Serialize)]
pub(super) struct Counters {
    /// By phase name.
    restore_phases: BTreeMap<String, PhaseTotal>,
    /// The hosts' counters by name, without the prefix and the suffix `_total`.
    host_counters: BTreeMap<String, u64>,
    /// By kind of process.
    cpu_seconds: BTreeMap<&'static str, f64>,
}

/// Where the counters are read.
pub(super) struct CounterSources<'a> {
    pub(super) runtime: &'a Runtime,
    /// Its processes run on this machine.
    pub(super) local_cluster: Option<ClusterDescription>,
    /// Hosts besides those of `local_cluster`.
    pub(super) host_urls: &'a [String],
    pub(super) metrics_token: Option<&'a Token>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum ProcessKey {
    Pid(u32),
    Url(String),
}

/// The counters of each process at one instant.
#[derive(Default)]
pub(super) struct CounterSample(BTreeMap<ProcessKey, Counters>);

impl CounterSample {
    /// Reads the counters. One that cannot be read, as on a killed host, is left out.
    pub(super) async fn read(sources: CounterSources<'_>) -> Self {
        let mut sample = Self::default();
        let mut processes = vec![("load", std::process::id())];
        let mut hosts: Vec<_> =
            sources.host_urls.iter().map(|url| (ProcessKey::Url(url.clone()), url)).collect();
        if let Some(cluster) = &sources.local_cluster {
            processes.extend(cluster.hosts.iter().map(|node| ("agents", node.pid)));
            processes.extend(cluster.coordinators.iter().map(|node| ("coordinators", node.pid)));
            processes.extend(cluster.store.iter().map(|node| ("store", node.pid)));
            hosts.extend(cluster.hosts.iter().map(|node| (ProcessKey::Pid(node.pid), &node.url)));
        }
        for (key, url) in hosts {
            if let Some(token) = sources.metrics_token
                && let Some(metrics) = scrape_metrics(sources.runtime, url, token).await
            {
                sample.0.insert(key, parse_metrics(&metrics));
            }
        }
        for (kind, pid) in processes {
            let Some([own_seconds, child_seconds]) = read_cpu_seconds(pid) else { continue };
            let cpu_seconds = &mut sample.0.entry(ProcessKey::Pid(pid)).or_default().cpu_seconds;
            cpu_seconds.insert(kind, own_seconds);
            if kind == "agents" {
                cpu_seconds.insert("ended_vms", child_seconds);
            }
        }
        sample
    }

    /// Returns the sum of what the counters gained. It omits the processes that ended in between.
    pub(super) fn subtract(&self, earlier: &Self) -> Counters {
        let mut difference = Counters::default();
        let new_process = Counters::default();
        for (key, counters) in &self.0 {
            let earlier = earlier.0.get(key).unwrap_or(&new_process);
            for (kind, seconds) in &counters.cpu_seconds {
                *difference.cpu_seconds.entry(kind).or_default() +=
                    seconds - earlier.cpu_seconds.get(kind).unwrap_or(&0.0);
            }
            for (name, value) in &counters.host_counters {
                *difference.host_counters.entry(name.clone()).or_default() +=
                    value.saturating_sub(*earlier.host_counters.get(name).unwrap_or(&0));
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

impl Counters {
    /// Returns the stored bytes that restores read from each source, and the other reads from the store.
    fn describe_sources(&self) -> Option<String> {
        let get_bytes = |name: &str| self.host_counters.get(&format!("{name}_bytes")).copied();
        let (fetched_bytes, scrubbed_bytes) = (get_bytes("fetched")?, get_bytes("scrubbed")?);
        let sources = [
            ("own cache", get_bytes("cached")?),
            ("peer", get_bytes("peer")?),
            ("store", fetched_bytes),
        ];
        let other_bytes = get_bytes("downloaded")?.saturating_sub(fetched_bytes + scrubbed_bytes);
        Some(format!(
            "{}\nother reads from the store: scrub {}, read-backs and templates {}",
            describe_shares(&sources, ByteSize)?,
            ByteSize(scrubbed_bytes),
            ByteSize(other_bytes)
        ))
    }

    /// Returns what the hosts did in the measurement, uploads and guest requests included, divided
    /// by the number of restores and by the bytes that those installed.
    fn describe_costs(&self) -> Option<String> {
        let restore_count = self.restore_phases.get("total")?.count;
        let get_mean = |name: &str| Some(self.host_counters.get(name)? / restore_count);
        let mut cells: Vec<_> = ["downloaded", "cached", "installed", "uploaded"]
            .into_iter()
            .filter_map(|it| Some(format!("{} {it}", ByteSize(get_mean(&format!("{it}_bytes"))?))))
            .collect();
        cells.extend(get_mean("store_requests").map(|count| format!("{count} store requests")));
        let host_kinds = ["agents", "ended_vms"].into_iter();
        if let Some(seconds) = host_kinds.map(|it| self.cpu_seconds.get(it)).sum::<Option<f64>>() {
            cells.push(format!("{:.2} s of host CPU", seconds / restore_count as f64));
            if let Some(&bytes @ 1..) = self.host_counters.get("installed_bytes") {
                let gibibytes = bytes as f64 / bytesize::GIB as f64;
                cells.push(format!("{:.2} s for each GiB installed", seconds / gibibytes));
            }
        }
        Some(cells.join(", "))
    }
}

impl fmt::Display for Counters {
    /// Starts each line with a line break.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.restore_phases.is_empty() {
            write!(formatter, "\n  {:<33}{:>10}{:>10}", "RESTORE PHASE", "COUNT", "MEAN MS")?;
        }
        for (name, PhaseTotal { count, total_seconds }) in &self.restore_phases {
            let mean_ms = total_seconds * 1e3 / *count as f64;
            write!(formatter, "\n  {name:<33}{count:>10}{mean_ms:>10.1}")?;
        }
        if let Some(sources) = self.describe_sources() {
            write!(formatter, "\nrestored bytes by source: {sources}")?;
        }
        if let Some(costs) = self.describe_costs() {
            write!(formatter, "\nfor each restore: {costs}")?;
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

async fn scrape_metrics(runtime: &Runtime, host_url: &str, token: &Token) -> Option<String> {
    let request = http::Request::get(format!("{host_url}/metrics"))
        .header(http::header::AUTHORIZATION, token.to_header_value())
        .body(Body::empty());
    let scrape = async {
        let response = runtime.send(request.ok()?).await.ok()?;
        let body = read_body(response.into_body(), MAX_METRICS_BYTES).await.ok()?;
        String::from_utf8(body.into()).ok()
    };
    tokio::time::timeout(SCRAPE_TIMEOUT, scrape).await.ok()?
}

/// Returns the unlabelled counters in a host's `metrics`, and the totals of its histograms
/// `sandplane_host_restore_PHASE_seconds`.
fn parse_metrics(metrics: &str) -> Counters {
    let mut counters = Counters::default();
    let samples = metrics.lines().filter_map(|line| {
        let (name, value) = line.strip_prefix("sandplane_host_")?.split_once(' ')?;
        Some((name, value.parse::<f64>().ok()?))
    });
    for (name, value) in samples {
        let phases = &mut counters.restore_phases;
        match name.strip_prefix("restore_").and_then(|rest| rest.split_once("_seconds_")) {
            Some((phase, "sum")) => phases.entry(phase.into()).or_default().total_seconds = value,
            Some((phase, "count")) => phases.entry(phase.into()).or_default().count = value as u64,
            _ => {
                let counter = name.strip_suffix("_total").map(|name| (name.into(), value as u64));
                counters.host_counters.extend(counter);
            }
        }
    }
    counters
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_sample(hosts: &[(u32, u64, f64)]) -> CounterSample {
        let create_counters = |&(pid, count, sum): &(u32, u64, f64)| {
            let name = "sandplane_host_restore_total_seconds";
            let metrics = format!(
                "# TYPE {name} histogram\n{name}_sum {sum}\n{name}_count {count}\n\
                 {name}_bucket{{le=\"+Inf\"}} 99\nsandplane_host_vms 3\n\
                 sandplane_host_installed_bytes_total {}\n",
                count << 29
            );
            let cpu_seconds = [("agents", sum * 4.0), ("ended_vms", sum * 2.0)].into();
            (ProcessKey::Pid(pid), Counters { cpu_seconds, ..parse_metrics(&metrics) })
        };
        CounterSample(hosts.iter().map(create_counters).collect())
    }

    #[test]
    fn restarted_host_counts_from_zero() {
        let earlier = create_sample(&[(1, 10, 4.0), (2, 50, 9.0)]);
        let later = create_sample(&[(1, 13, 4.5), (3, 1, 0.25)]);
        let expected = PhaseTotal { count: 4, total_seconds: 0.75 };
        let expected = BTreeMap::from([("total".to_owned(), expected)]);
        let difference = later.subtract(&earlier);
        assert_eq!(difference.restore_phases, expected);
        assert_eq!(
            difference.describe_costs().unwrap(),
            "512.0 MiB installed, 1.12 s of host CPU, 2.25 s for each GiB installed"
        );
    }
}
