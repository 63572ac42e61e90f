//! What a run measured, and whether that meets the scenario's expectations.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use sandplane_lifecycle::{HostState, SessionState};
use sandplane_workload::RunProgress;
use sandplane_workload::file::Action;
use sandplane_workload::report::{LatencyKind, Report};

use super::file::{Bounds, Window};
use super::scale::Scale;
use super::tail::{TimedReturn, find_tail_causes};
use super::{Scenario, undisturbed};
use crate::metrics::compute_quantile;
use crate::{Invariant, RunReport, Sample, Span, Violation};

/// An eviction that starts this long after a wave's end still belongs to the wave.
const WAVE_MARGIN: Duration = Duration::from_secs(2);

/// What a run's script observed.
#[derive(Default)]
pub(super) struct Observations {
    /// Describes each message fault that selected no message.
    pub(super) unmatched_faults: Vec<String>,
    /// Simulated time at which the warm-up ended.
    pub(super) start: Duration,
    /// The load's report, which is incomplete unless the run reached its end.
    pub(super) load: Report,
    pub(super) progress: RunProgress,
    pub(super) stale_eviction_count: u64,
    pub(super) undisturbed_counts: Option<undisturbed::Counts>,
}

struct Run<'a> {
    scenario: &'a Scenario,
    observations: &'a Observations,
    report: &'a RunReport,
}

/// Returns `None` if the run has no such value.
type Measure = fn(&Run<'_>) -> Option<f64>;

const MEASUREMENTS: &[(&str, Measure)] = &[
    ("initial_active_sessions", |run| {
        Some(
            run.report.metrics.samples.first()?.session_counts[SessionState::Active as usize]
                as f64,
        )
    }),
    ("peak_evicting_sessions", |run| run.find_session_peak(SessionState::Evicting)),
    ("peak_resuming_sessions", |run| run.find_session_peak(SessionState::Resuming)),
    ("peak_unreachable_sessions", |run| run.find_session_peak(SessionState::Unreachable)),
    ("peak_dead_sessions", |run| run.find_session_peak(SessionState::Dead)),
    ("peak_suspect_hosts", |run| run.find_host_peak(HostState::Suspect)),
    ("peak_expired_hosts", |run| run.find_host_peak(HostState::Expired)),
    ("peak_lost_hosts", |run| run.find_host_peak(HostState::Lost)),
    ("peak_uploads_in_flight", |run| run.find_peak(|sample| sample.upload_count)),
    ("upload_p50_seconds", |run| compute_seconds(&run.report.metrics.uploads, 0.5)),
    ("upload_max_seconds", |run| compute_seconds(&run.report.metrics.uploads, 1.0)),
    ("upload_max_before_wave_seconds", |run| {
        let start = *run.find_last_wave()?.start();
        let earlier = run.report.metrics.uploads.iter().filter(|it| it.start + it.duration < start);
        Some(compute_quantile(earlier, 1.0)?.as_secs_f64())
    }),
    ("wave_seconds", |run| {
        let end = run.list_wave_evictions().iter().map(|it| it.start + it.duration).max()?;
        Some((end - *run.find_last_wave()?.start()).as_secs_f64())
    }),
    ("wave_evictions", |run| Some(run.list_wave_evictions().len() as f64)),
    ("wave_eviction_p99_seconds", |run| compute_seconds(&run.list_wave_evictions(), 0.99)),
    ("peak_draining_vms", |run| run.find_peak(|sample| sample.draining_vm_count as usize)),
    ("drain_seconds", |run| {
        let samples = &run.report.metrics.samples;
        let last_index = samples.iter().rposition(|sample| sample.draining_vm_count > 0)?;
        Some(
            samples
                .get(last_index + 1)?
                .time
                .checked_sub(*run.find_last_wave()?.start())?
                .as_secs_f64(),
        )
    }),
    ("handovers", |run| Some(run.report.metrics.handovers.len() as f64)),
    ("handover_p50_seconds", |run| compute_seconds(&run.report.metrics.handovers, 0.5)),
    ("handover_p99_seconds", |run| compute_seconds(&run.report.metrics.handovers, 0.99)),
    ("uploaded_gigabytes", |run| run.measure_gigabytes(|sample| sample.uploaded_bytes)),
    ("downloaded_gigabytes", |run| run.measure_gigabytes(|sample| sample.downloaded_bytes)),
    ("resumes", |run| Some(run.report.metrics.returns.len() as f64)),
    ("resume_p50_seconds", |run| compute_seconds(&run.report.metrics.returns, 0.5)),
    ("resume_p99_seconds", |run| compute_seconds(&run.report.metrics.returns, 0.99)),
    ("window_resumes", |run| Some(run.list_window_returns()?.len() as f64)),
    ("window_resume_p50_seconds", |run| compute_seconds(&run.list_window_returns()?, 0.5)),
    ("window_resume_p90_seconds", |run| compute_seconds(&run.list_window_returns()?, 0.9)),
    ("window_resume_p99_seconds", |run| compute_seconds(&run.list_window_returns()?, 0.99)),
    ("window_uploaded_gigabytes", |run| run.measure_window_gigabytes(|it| it.uploaded_bytes)),
    ("window_downloaded_gigabytes", |run| run.measure_window_gigabytes(|it| it.downloaded_bytes)),
    ("activation_p50_seconds", |run| {
        compute_seconds(&run.report.metrics.list_restore_spans(), 0.5)
    }),
    ("activation_p99_seconds", |run| {
        compute_seconds(&run.report.metrics.list_restore_spans(), 0.99)
    }),
    ("host_fault_p99_seconds", |run| {
        let intervals =
            run.report.fault_intervals.iter().filter(|it| it.recovery_seconds.is_none());
        intervals.map(|it| it.latency_seconds[1]).reduce(f64::max)
    }),
    ("outage_recovery_seconds", |run| {
        run.report.fault_intervals.iter().filter_map(|it| it.recovery_seconds).reduce(f64::max)
    }),
    ("moved_restores", |run| run.read_coverage("restore_moved")),
    ("missed_resumes", |run| run.count_misses(&LatencyKind::RETURNS)),
    ("missed_requests", |run| run.count_misses(&[LatencyKind::Request, LatencyKind::RunningVm])),
    ("returns_during_upload", |run| run.read_coverage("return_during_upload")),
    ("verified_answers", |run| Some(run.get_complete_load()?.check.verified_answer_count as f64)),
    ("rollbacks", |run| Some(run.get_complete_load()?.check.rollback_count as f64)),
    ("leader_changes", |run| Some(run.report.metrics.leader_change_count as f64)),
    ("rejected_stale_evictions", |run| Some(run.observations.stale_eviction_count as f64)),
    ("rejected_stale_collections", |run| run.read_coverage("stale_collection_rejected")),
    ("undisturbed_vms", |run| Some(run.observations.undisturbed_counts?.vm_count as f64)),
    ("undisturbed_requests", |run| Some(run.observations.undisturbed_counts?.success_count as f64)),
    ("blocked_requests", |run| Some(run.observations.undisturbed_counts?.blocked_count as f64)),
    ("earlier_epoch_refusals", |run| {
        Some(run.observations.undisturbed_counts?.earlier_epoch_count as f64)
    }),
];

/// The classes of latency: each one's name, its kind, and whether it needs fine pages. A coarse page
/// fault loads what would take many, so it would understate those.
const LATENCY_CLASSES: &[(&str, LatencyKind, bool)] = &[
    ("cold_resume", LatencyKind::ColdResume, false),
    ("peer_resume", LatencyKind::PeerResume, false),
    ("changing_peer_resume", LatencyKind::ChangingPeerResume, true),
    ("cached_resume", LatencyKind::SameHostResume, false),
    ("changing_resume", LatencyKind::ChangingColdResume, true),
    ("changing_cached_resume", LatencyKind::ChangingSameHostResume, true),
    ("first_resume", LatencyKind::FirstResume, true),
    ("upload_return", LatencyKind::ReturnDuringUpload, false),
    ("draining_host_return", LatencyKind::DrainingHostReturn, false),
    ("other_resume", LatencyKind::OtherResume, false),
    ("running_vm", LatencyKind::RunningVm, false),
    ("first_minute", LatencyKind::FirstMinuteReads, true),
];
const QUANTILES: [(&str, f64); 4] = [("p50", 0.5), ("p90", 0.9), ("p99", 0.99), ("max", 1.0)];

/// One figure of a class of latency.
#[derive(Clone, Copy)]
enum Statistic {
    Count,
    MissCount,
    Quantile { quantile: f64, needs_fine_pages: bool },
}

fn list_latency_measurements() -> impl Iterator<Item = (String, LatencyKind, Statistic)> {
    LATENCY_CLASSES.iter().flat_map(|&(class, kind, needs_fine_pages)| {
        let quantiles = QUANTILES.map(|(name, quantile)| {
            (format!("{class}_{name}_seconds"), Statistic::Quantile { quantile, needs_fine_pages })
        });
        let counts = [
            (format!("{class}s"), Statistic::Count),
            (format!("missed_{class}s"), Statistic::MissCount),
        ];
        counts.into_iter().chain(quantiles).map(move |(name, statistic)| (name, kind, statistic))
    })
}

pub(super) fn is_measurement(name: &str) -> bool {
    MEASUREMENTS.iter().any(|(known, _)| *known == name)
        || list_latency_measurements().any(|(known, ..)| known == name)
}

/// Returns whether measurement `name` grows with the number of hosts.
pub(super) fn is_proportional_to_fleet(name: &str) -> bool {
    !name.ends_with("_seconds") && name != "leader_changes"
}

fn compute_seconds(spans: &[Span], quantile: f64) -> Option<f64> {
    compute_quantile(spans, quantile).map(|duration| duration.as_secs_f64())
}

impl Run<'_> {
    fn get_complete_load(&self) -> Option<&Report> {
        Some(&self.observations.load).filter(|load| load.is_complete)
    }

    fn find_peak(&self, read: impl Fn(&Sample) -> usize) -> Option<f64> {
        self.report.metrics.samples.iter().map(read).max().map(|peak| peak as f64)
    }

    fn find_session_peak(&self, state: SessionState) -> Option<f64> {
        self.find_peak(|sample| sample.session_counts[state as usize])
    }

    fn find_host_peak(&self, state: HostState) -> Option<f64> {
        self.find_peak(|sample| sample.host_counts[state as usize])
    }

    fn measure_gigabytes(&self, read: impl Fn(&Sample) -> u64) -> Option<f64> {
        let samples = &self.report.metrics.samples;
        Some((read(samples.last()?) - read(samples.first()?)) as f64 / 1e9)
    }

    fn measure_window_gigabytes(&self, read: impl Fn(&Sample) -> u64) -> Option<f64> {
        let window = self.scenario.get_window(self.observations)?;
        let mut samples = self.report.metrics.samples.iter().filter(|it| window.contains(&it.time));
        let first_bytes = read(samples.next()?);
        Some((read(samples.next_back()?) - first_bytes) as f64 / 1e9)
    }

    fn list_window_returns(&self) -> Option<Vec<Span>> {
        let window = self.scenario.get_window(self.observations)?;
        let returns = self.report.metrics.returns.iter();
        Some(returns.filter(|it| window.contains(&it.start)).copied().collect())
    }

    fn read_coverage(&self, name: &str) -> Option<f64> {
        Some(self.report.coverage.get(name).copied().unwrap_or(0) as f64)
    }

    fn count_misses(&self, kinds: &[LatencyKind]) -> Option<f64> {
        let latencies = &self.observations.load.latencies;
        let summaries = kinds.iter().filter_map(|kind| latencies.get(kind));
        Some(summaries.map(|summary| summary.miss_count).sum::<u64>() as f64)
    }

    fn measure_latency(&self, kind: LatencyKind, statistic: Statistic) -> Option<f64> {
        let list_latencies = || self.scenario.list_latencies(self.observations, &[kind]);
        match statistic {
            Statistic::Count => Some(list_latencies().len() as f64),
            Statistic::MissCount => self.count_misses(&[kind]),
            Statistic::Quantile { quantile, needs_fine_pages } => {
                let is_valid = !(needs_fine_pages && Scale::new(self.scenario).is_coarse());
                compute_seconds(&list_latencies(), quantile).filter(|_| is_valid)
            }
        }
    }

    fn list_wave_evictions(&self) -> Vec<Span> {
        let Some(wave) = self.find_last_wave() else { return Vec::new() };
        let evictions = self.report.metrics.evictions.iter();
        evictions.filter(|it| wave.contains(&it.start)).copied().collect()
    }

    /// Returns the interval in which the evictions of the latest wave or drain begin.
    fn find_last_wave(&self) -> Option<RangeInclusive<Duration>> {
        let intervals = self.scenario.workload.timeline.iter().filter_map(|entry| {
            let spread = match &entry.action {
                Action::IdleWave(wave) | Action::EvictWave(wave) => wave.spread.0,
                Action::Drain(_) => Duration::ZERO,
                _ => return None,
            };
            let start = self.observations.start + self.scenario.get_effect_time(entry);
            Some(start..=start + spread + WAVE_MARGIN)
        });
        intervals.max_by_key(|interval| *interval.start())
    }
}

impl RunReport {
    pub(super) fn add_detailed_run(&mut self, detailed: Self) {
        let measurements = detailed.measurements.into_iter();
        self.measurements.extend(measurements.map(|(name, it)| (format!("detailed_{name}"), it)));
        self.fails_only_in_detail = self.violations.is_empty() && !detailed.violations.is_empty();
        self.violations.extend(detailed.violations.into_iter().map(|violation| Violation {
            message: format!("{} (with --detailed)", violation.message),
            ..violation
        }));
    }
}

impl Scenario {
    /// Adds the measurements to `report`, and a violation for each unmet expectation of a run that
    /// completed.
    pub(super) fn evaluate_run(&self, observations: Observations, report: &mut RunReport) {
        report.metrics.returns = self.list_latencies(&observations, &LatencyKind::RETURNS);
        let to_timed = |measured| TimedReturn {
            measured,
            start: observations.start + measured.start,
            latency: measured.latency.unwrap_or(self.workload.client.request_timeout.0),
        };
        let mut returns: Vec<_> = observations.load.returns.iter().map(to_timed).collect();
        report.fault_intervals = self.summarize_intervals(&returns, observations.start);
        if let Some(window) = self.get_window(&observations) {
            returns.retain(|it| window.contains(&it.start));
        }
        report.tail_causes = find_tail_causes(&returns, &report.metrics.restores);
        let run = Run { scenario: self, observations: &observations, report };
        let figures = MEASUREMENTS.iter().map(|(name, measure)| (name.to_string(), measure(&run)));
        let latencies = list_latency_measurements()
            .map(|(name, kind, statistic)| (name, run.measure_latency(kind, statistic)));
        report.measurements =
            figures.chain(latencies).filter_map(|(name, value)| Some((name, value?))).collect();
        if !observations.load.is_complete || !report.violations.is_empty() {
            return;
        }
        let mut add_violation = |rule, message| {
            let (invariant, seconds) = (Invariant::Scenario, report.simulated_seconds);
            report.violations.push(Violation { invariant, rule, session: None, seconds, message });
        };
        if observations.load.check.verified_answer_count == 0 {
            add_violation("nothing_verified", "no answer of a guest was verified".to_owned());
        }
        if observations.undisturbed_counts.is_some_and(|counts| counts.vm_count == 0) {
            add_violation("nothing_watched", "undisturbed_hosts ended with no watched VM".into());
        }
        for message in observations.unmatched_faults {
            add_violation("fault_not_injected", message);
        }
        for (name, &Bounds { min, max, known_min, known_max }) in &self.settings.expect {
            let message = match (report.measurements.get(name.as_str()), min, max) {
                (None, ..) => format!("{name} has no value in this run"),
                (Some(&value), Some(min), _)
                    if known_min.is_some_and(|known_min| (known_min..min).contains(&value)) =>
                {
                    report.measurements.insert(format!("{name}_below_min"), min);
                    continue;
                }
                (Some(&value), Some(min), _) if value < min => {
                    format!("{name} is {value}; expected at least {min}")
                }
                (Some(&value), _, Some(max)) if value > max && Some(value) <= known_max => {
                    report.measurements.insert(format!("{name}_exceeds_max"), max);
                    continue;
                }
                (Some(&value), _, Some(max)) if value > max => {
                    format!("{name} is {value}; expected at most {max}")
                }
                _ => continue,
            };
            add_violation("expectation_not_met", message);
        }
    }

    /// Returns `simulation.window` in simulated time.
    fn get_window(&self, observations: &Observations) -> Option<Range<Duration>> {
        let Window { at, duration } = self.settings.window?;
        Some(observations.start + at.0..observations.start + at.0 + duration.0)
    }

    /// A miss counts as `request_timeout`, which is a lower bound of its latency.
    fn list_latencies(&self, observations: &Observations, kinds: &[LatencyKind]) -> Vec<Span> {
        let samples = kinds.iter().filter_map(|kind| observations.load.samples.get(kind)).flatten();
        let to_span = |sample: &sandplane_workload::report::Sample| Span {
            start: observations.start + Duration::from_millis(sample.start_ms.into()),
            duration: match sample.get_latency_ms() {
                Some(millis) => Duration::from_secs_f64(millis / 1e3),
                None => self.workload.client.request_timeout.0,
            },
        };
        samples.map(to_span).collect()
    }
}
