//! The latencies of resumes in each interval of a fault, which a long healthy run would dilute.

use std::ops::Range;
use std::time::Duration;

use sandplane_workload::file::{FaultKind, FaultTarget};
use sandplane_workload::report::LatencyKind;
use serde::Serialize;

use super::Scenario;
use super::file::{HostEffect, MessageEffect};
use super::tail::TimedReturn;
use crate::Span;
use crate::metrics::compute_quantile;

/// The first part of a host fault, and the time after it, are intervals of this length.
const TRANSITION_DURATION: Duration = Duration::from_secs(10);

/// The cold resumes with a stable working set that were open during a part of a fault.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct FaultInterval {
    /// The fault, and the part of it.
    pub name: String,
    /// The interval's start, in simulated time.
    pub start_seconds: f64,
    /// Its length.
    pub seconds: f64,
    /// Number of resumes.
    pub count: usize,
    /// Number of them that failed or timed out.
    pub miss_count: usize,
    /// Their p50, p99 and maximum.
    pub latency_seconds: [f64; 3],
    /// For an outage of the control path: the longest time that a resume took beyond the failure of
    /// the leader, or beyond the end of any other outage. `None` for a fault of hosts.
    pub recovery_seconds: Option<f64>,
}

/// A part of a fault, in time since the warm-up ended.
struct Interval {
    name: String,
    times: Range<Duration>,
    /// For an outage of the control path: when the cluster could first serve resumes again.
    recoverable_at: Option<Duration>,
}

fn describe_kind(kind: FaultKind) -> &'static str {
    match kind {
        FaultKind::Partition => "partitioned",
        FaultKind::PartitionOutbound => "cut outbound",
        FaultKind::PartitionInbound => "cut inbound",
        FaultKind::PartitionStore => "without the store",
        FaultKind::Kill => "killed",
        FaultKind::Pause => "paused",
        FaultKind::PowerLoss => "without power",
        FaultKind::EraseDisk => "erased",
    }
}

/// Returns the first seconds of a fault of hosts, its rest, and the first seconds after it.
fn split_host_fault(name: &str, times: Range<Duration>) -> [Interval; 3] {
    let Range { start, end } = times;
    let middle = end.min(start + TRANSITION_DURATION);
    let after = end..end.saturating_add(TRANSITION_DURATION);
    [("start", start..middle), ("rest", middle..end), ("afterwards", after)].map(|(part, times)| {
        Interval { name: format!("{name}: {part}"), times, recoverable_at: None }
    })
}

impl Scenario {
    fn list_intervals(&self) -> Vec<Interval> {
        let mut intervals = Vec::new();
        for (start, fault) in self.list_node_faults() {
            let end = fault.duration.map_or(self.workload.duration.0, |it| start + it.0);
            let (count, kind) = (fault.count, describe_kind(fault.kind));
            let (name, recoverable_at) = match fault.target {
                FaultTarget::Host => {
                    intervals
                        .extend(split_host_fault(&format!("{count} hosts {kind}"), start..end));
                    continue;
                }
                FaultTarget::Leader => (format!("leader {kind}"), start),
                FaultTarget::Coordinator => (format!("{count} replicas {kind}"), end),
                FaultTarget::Store => (format!("store {kind}"), end),
            };
            intervals.push(Interval {
                name,
                times: start..end,
                recoverable_at: Some(recoverable_at),
            });
        }
        for fault in &self.settings.host_faults {
            let effect = match fault.effect {
                HostEffect::Latency(_) => "slow",
                HostEffect::Flapping(_) => "flapping",
                HostEffect::ConfirmedLoss => "confirmed as lost",
                HostEffect::SlowDisk(_) => "with slow disks",
            };
            let times = fault.at.0..fault.at.0 + fault.duration.0;
            intervals.extend(split_host_fault(&format!("{} hosts {effect}", fault.count), times));
        }
        for fault in &self.settings.message_faults {
            if let MessageEffect::LostResponses(path) = &fault.effect {
                let (name, end) = (format!("replies lost: {path}"), fault.at.0 + fault.duration.0);
                intervals.push(Interval {
                    name,
                    times: fault.at.0..end,
                    recoverable_at: Some(end),
                });
            }
        }
        intervals.retain(|interval| !interval.times.is_empty());
        intervals.sort_by_key(|interval| interval.times.start);
        intervals
    }

    /// Summarizes each interval that has a cold resume. `origin` is the end of the warm-up.
    ///
    /// A resume that was open during an outage of the control path counts only for that outage. A
    /// miss adds to the recovery time, unless a fault of hosts began before that outage and while the
    /// resume was open: an activated VM cannot move, so such a resume can wait for that whole fault.
    pub(super) fn summarize_intervals(
        &self,
        returns: &[TimedReturn<'_>],
        origin: Duration,
    ) -> Vec<FaultInterval> {
        let intervals = self.list_intervals();
        let was_open = |resume: &TimedReturn<'_>, Interval { times, .. }: &Interval| {
            resume.start < origin + times.end && resume.get_end() > origin + times.start
        };
        let outages: Vec<_> = intervals.iter().filter(|it| it.recoverable_at.is_some()).collect();
        let host_faults = self.list_node_faults().filter(|(_, it)| it.target == FaultTarget::Host);
        let host_fault_starts: Vec<_> = host_faults.map(|(start, _)| origin + start).collect();
        let summarize = |interval: &Interval| {
            let is_missed_by_host = |resume: &TimedReturn<'_>| {
                let earlier_times = resume.start..origin + interval.times.start;
                resume.measured.latency.is_none()
                    && host_fault_starts.iter().any(|start| earlier_times.contains(start))
            };
            let is_member = |resume: &&TimedReturn<'_>| {
                matches!(resume.measured.kind, LatencyKind::ColdResume | LatencyKind::PeerResume)
                    && was_open(resume, interval)
                    && (interval.recoverable_at.is_some()
                        || !outages.iter().any(|outage| was_open(resume, outage)))
            };
            let members: Vec<_> = returns.iter().filter(is_member).collect();
            let spans: Vec<_> =
                members.iter().map(|it| Span { start: it.start, duration: it.latency }).collect();
            let [p50, p99, max] = [0.5, 0.99, 1.0].map(|it| compute_quantile(&spans, it));
            let recovery = interval.recoverable_at.and_then(|time| {
                members
                    .iter()
                    .filter(|it| !is_missed_by_host(it))
                    .map(|it| it.get_end().saturating_sub(it.start.max(origin + time)))
                    .max()
            });
            Some(FaultInterval {
                name: interval.name.clone(),
                start_seconds: (origin + interval.times.start).as_secs_f64(),
                seconds: interval.times.end.saturating_sub(interval.times.start).as_secs_f64(),
                count: members.len(),
                miss_count: members.iter().filter(|it| it.measured.latency.is_none()).count(),
                latency_seconds: [p50?, p99?, max?].map(|latency| latency.as_secs_f64()),
                recovery_seconds: recovery.map(|time| time.as_secs_f64()),
            })
        };
        intervals.iter().filter_map(summarize).collect()
    }
}

#[cfg(test)]
mod tests {
    use sandplane_workload::report::Return;

    use super::*;

    /// Returns the recovery from a leader's failure at 10 s, given a cold resume that starts at
    /// `start_seconds` and misses. A host is partitioned at 5 s.
    fn measure_recovery_with_miss(start_seconds: u64) -> Option<f64> {
        let text = r#"
            version = 1
            duration = "100s"
            class = [{ name = "a", session_count = 1, activity = { work_duration = "1h", wait_duration = "1h" } }]
            timeline = [
                { at = "5s", action.fault = { kind = "partition", target = "host", duration = "90s" } },
                { at = "10s", action.fault = { kind = "kill", target = "leader", duration = "5s" } },
            ]"#;
        let create_return = |start_seconds, latency| Return {
            session: "s-0".parse().unwrap(),
            kind: LatencyKind::ColdResume,
            start: Duration::from_secs(start_seconds),
            bind_latency: None,
            latency,
        };
        let returns =
            [create_return(10, Some(Duration::from_secs(1))), create_return(start_seconds, None)];
        let returns = returns.each_ref().map(|measured| TimedReturn {
            measured,
            start: measured.start,
            latency: measured.latency.unwrap_or(Duration::from_secs(60)),
        });
        let intervals =
            text.parse::<Scenario>().unwrap().summarize_intervals(&returns, Duration::ZERO);
        intervals.iter().find_map(|interval| interval.recovery_seconds)
    }

    #[test]
    fn miss_adds_to_the_recovery_unless_it_was_open_when_an_earlier_host_fault_began() {
        assert_eq!([11, 9, 4].map(measure_recovery_with_miss), [60.0, 59.0, 1.0].map(Some));
    }
}
