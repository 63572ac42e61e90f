//! Latency samples, and the report of a run.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytesize::ByteSize;
use sandplane_lifecycle::SessionId;
use serde::Serialize;

use crate::checker::CheckReport;
use crate::environment::StoreUsage;

macro_rules! define_kinds {
    ($($(#[$doc:meta])* $kind:ident = $name:literal $([$bind:ident, $answer:ident])?,)*) => {
        /// What a latency measures. A return lasts until the first correct answer.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum LatencyKind {
            $(
                $(#[$doc])* $kind,
                $(
                    /// The part of that return until the binding is returned.
                    $bind,
                    /// The rest of that return: the guest's first answer, with its page faults.
                    $answer,
                )?
            )*
        }

        impl LatencyKind {
            /// Returns the kind's name in reports.
            pub fn as_str(self) -> &'static str {
                match self {
                    $(
                        Self::$kind => $name,
                        $(
                            Self::$bind => concat!($name, ".bind"),
                            Self::$answer => concat!($name, ".answer"),
                        )?
                    )*
                }
            }

            /// Returns the kinds of the two parts of a return, if they are reported for this kind.
            pub(crate) fn get_phases(self) -> Option<[Self; 2]> {
                match self {
                    $($(Self::$kind => Some([Self::$bind, Self::$answer]),)?)*
                    _ => None,
                }
            }
        }
    };
}

define_kinds! {
    /// Every return that did not find its VM, whatever its other kind.
    AllResumes = "all_resumes",
    /// Resume of an idle session with a stable working set, that waited for the store or was missed.
    ColdResume = "cold_resume" [ColdResumeBind, ColdResumeAnswer],
    /// The same with a working set that changes.
    ChangingColdResume = "changing_cold_resume" [ChangingColdResumeBind, ChangingColdResumeAnswer],
    /// Resume of an idle session with a stable working set, whose data came from another host's cache.
    PeerResume = "peer_resume" [PeerResumeBind, PeerResumeAnswer],
    /// The same with a working set that changes.
    ChangingPeerResume = "changing_peer_resume" [ChangingPeerResumeBind, ChangingPeerResumeAnswer],
    /// Resume of an idle session that was never resumed before.
    FirstResume = "first_resume" [FirstResumeBind, FirstResumeAnswer],
    /// Resume of an idle session with a stable working set, from the cache of its previous host.
    SameHostResume = "same_host_resume" [SameHostResumeBind, SameHostResumeAnswer],
    /// The same with a working set that changes.
    ChangingSameHostResume = "changing_same_host_resume"
        [ChangingSameHostResumeBind, ChangingSameHostResumeAnswer],
    /// Resume that returned to the VM of an eviction in progress.
    ReturnDuringUpload = "return_during_upload" [ReturnDuringUploadBind, ReturnDuringUploadAnswer],
    /// Return to a session whose VM a drain had yet to evict.
    DrainingHostReturn = "draining_host_return" [DrainingHostReturnBind, DrainingHostReturnAnswer],
    /// Return to a session that was unreachable, dead, already resuming or in need of a rollback.
    OtherResume = "other_resume",
    /// Any first answer of a class that only provides load.
    BackgroundReturn = "background_return",
    /// First answer of a work period on a VM that kept running.
    RunningVm = "running_vm",
    /// How late a measured period began, if the session's previous one had not ended. Its first
    /// answer includes this.
    LateStart = "late_start",
    /// A later request of a work period, with all of its writes and reads.
    Request = "request",
    /// Total time of the additional reads in the first minute after a return.
    FirstMinuteReads = "first_minute_reads",
    /// From an evict request until the session is idle.
    EvictToIdle = "evict_to_idle",
    /// From the `idle_timeout` of an idle wave's session until it is idle.
    TimeoutToIdle = "timeout_to_idle",
    /// A checkpoint.
    Checkpoint = "checkpoint",
    /// Creation of a session during the setup.
    Create = "create",
    /// From an evict request during the setup until the session is idle.
    SetupEvictToIdle = "setup_evict_to_idle",
}

impl LatencyKind {
    /// The classes of a return to a session without a serving VM.
    pub const RETURNS: [Self; 10] = [
        Self::ColdResume,
        Self::ChangingColdResume,
        Self::PeerResume,
        Self::ChangingPeerResume,
        Self::FirstResume,
        Self::SameHostResume,
        Self::ChangingSameHostResume,
        Self::ReturnDuringUpload,
        Self::DrainingHostReturn,
        Self::OtherResume,
    ];
}

impl Serialize for LatencyKind {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

/// One measured operation. It is small, because a simulated fleet produces millions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sample {
    /// When it was scheduled, in milliseconds since the measurement began; 0 during the setup.
    pub start_ms: u32,
    /// In microseconds; `u32::MAX` is a miss.
    latency_us: u32,
}

impl Sample {
    pub(crate) fn new(start: Duration, latency: Option<Duration>) -> Self {
        let saturate = |value: u128| u32::try_from(value).unwrap_or(u32::MAX);
        let latency_us = latency.map_or(u32::MAX, |latency| saturate(latency.as_micros()));
        Self { start_ms: saturate(start.as_millis()), latency_us }
    }

    /// Returns the latency in milliseconds, or `None` for a miss.
    pub fn get_latency_ms(self) -> Option<f64> {
        (self.latency_us != u32::MAX).then(|| f64::from(self.latency_us) / 1e3)
    }
}

/// One return to a session without a serving VM.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Return {
    /// The session.
    pub session: SessionId,
    /// One of [`LatencyKind::RETURNS`].
    pub kind: LatencyKind,
    /// When it was scheduled, since the measurement began.
    pub start: Duration,
    /// Time until the response of the first resume, if there was one.
    pub bind_latency: Option<Duration>,
    /// Time until the first correct answer, or `None` for a miss.
    pub latency: Option<Duration>,
}

/// All samples of a run.
pub type Samples = BTreeMap<LatencyKind, Vec<Sample>>;

/// Percentiles in milliseconds. A miss ranks above every latency, and a percentile that falls on
/// one is `None`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[allow(missing_docs, reason = "the names say what the fields hold")]
pub struct LatencySummary {
    pub count: u64,
    pub miss_count: u64,
    pub p50_ms: Option<f64>,
    pub p90_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
}

/// Percentiles of each kind that has samples.
pub type Latencies = BTreeMap<LatencyKind, LatencySummary>;

/// Summarizes the samples that were scheduled within `interval`.
pub(crate) fn summarize_samples(
    samples: &Samples,
    interval: RangeInclusive<Duration>,
) -> Latencies {
    let interval_ms = interval.start().as_millis()..=interval.end().as_millis();
    let summarize_kind = |(kind, samples): (&LatencyKind, &Vec<Sample>)| {
        let in_interval = samples.iter().filter(|it| interval_ms.contains(&it.start_ms.into()));
        let mut sorted: Vec<Sample> = in_interval.copied().collect();
        sorted.sort_unstable_by_key(|sample| sample.latency_us);
        let max_ms = sorted.last()?.get_latency_ms();
        let get_percentile =
            |percent: usize| sorted[(sorted.len() * percent).div_ceil(100) - 1].get_latency_ms();
        let summary = LatencySummary {
            count: sorted.len() as u64,
            miss_count: sorted.iter().filter(|it| it.get_latency_ms().is_none()).count() as u64,
            p50_ms: get_percentile(50),
            p90_ms: get_percentile(90),
            p99_ms: get_percentile(99),
            max_ms,
        };
        Some((*kind, summary))
    };
    samples.iter().filter_map(summarize_kind).collect()
}

/// The result of one timeline entry.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TimelineReport {
    /// The action's name in the file.
    pub action: &'static str,
    /// When it started. An idle wave starts `idle_timeout` after its `at`.
    pub start_seconds: f64,
    /// Number of sessions that a wave or burst found in the required state.
    pub session_count: Option<u32>,
    /// Time until the last eviction of a wave or drain ended, a fault healed, or a burst's
    /// `spread` ended. `None` if an eviction did not end within `settle_timeout`.
    pub completion_seconds: Option<f64>,
    /// The operations that were scheduled in that time.
    pub latencies: Latencies,
}

/// The result of a run.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Report {
    /// Version of the JSON form.
    pub version: u32,
    /// The workload's seed.
    pub seed: u64,
    /// Whether the run reached its end. Otherwise the report has the operations that had ended, and
    /// neither timeline results nor store traffic.
    pub is_complete: bool,
    /// Time to add the templates and sessions.
    pub setup_seconds: f64,
    /// From the end of the setup until the last scheduled operation ended.
    pub load_seconds: f64,
    /// Percentiles over the whole run.
    pub latencies: Latencies,
    /// One result for each timeline entry.
    pub timeline: Vec<TimelineReport>,
    /// Number of failed requests of the open-loop load by cause, retried ones included.
    pub errors: BTreeMap<String, u64>,
    /// Bytes that the measurement wrote to guests.
    pub written_bytes: u64,
    /// The store's traffic during the measurement.
    pub store: Option<StoreUsage>,
    /// The checker's result. A wrong answer is a `content_mismatch` violation.
    pub check: CheckReport,
    /// Every measurement, for plots.
    #[serde(skip)]
    pub samples: Samples,
    /// Every return, for finding the causes of the slowest.
    #[serde(skip)]
    pub returns: Vec<Return>,
}

fn write_latencies(formatter: &mut fmt::Formatter<'_>, latencies: &Latencies) -> fmt::Result {
    let mut write_row = |kind: &str, cells: [String; 6]| {
        write!(formatter, "  {kind:<33}")?;
        cells.iter().try_for_each(|cell| write!(formatter, "{cell:>10}"))?;
        writeln!(formatter)
    };
    if !latencies.is_empty() {
        write_row(
            "KIND",
            ["COUNT", "MISSES", "P50 MS", "P90 MS", "P99 MS", "MAX MS"].map(Into::into),
        )?;
    }
    latencies.iter().try_for_each(|(kind, it)| {
        let [p50, p90, p99, max] = [it.p50_ms, it.p90_ms, it.p99_ms, it.max_ms]
            .map(|value| value.map_or("miss".into(), |value| format!("{value:.1}")));
        write_row(
            kind.as_str(),
            [it.count.to_string(), it.miss_count.to_string(), p50, p90, p99, max],
        )
    })
}

/// Lists each named amount with its percentage of their sum. Returns `None` if that is 0.
pub fn describe_shares<T: fmt::Display>(
    amounts: &[(&str, u64)],
    format_amount: impl Fn(u64) -> T,
) -> Option<String> {
    let total =
        Some(amounts.iter().map(|(_, amount)| amount).sum::<u64>()).filter(|&sum| sum > 0)?;
    let describe_share = |&(name, amount): &(&str, u64)| {
        format!("{name} {} ({:.1}%)", format_amount(amount), amount as f64 * 100.0 / total as f64)
    };
    Some(amounts.iter().map(describe_share).collect::<Vec<_>>().join(", "))
}

/// Divides the returns that needed a new VM by the slowest source for which their first answer waited.
fn describe_sources(latencies: &Latencies) -> Option<String> {
    use LatencyKind::*;
    let count_returns = |kinds: &[LatencyKind]| {
        kinds.iter().filter_map(|kind| latencies.get(kind)).map(|summary| summary.count).sum()
    };
    let sources = [
        ("own cache", count_returns(&[SameHostResume, ChangingSameHostResume])),
        ("peer", count_returns(&[PeerResume, ChangingPeerResume])),
        ("store", count_returns(&[ColdResume, ChangingColdResume])),
        ("unclassified", count_returns(&[FirstResume, DrainingHostReturn, OtherResume])),
    ];
    describe_shares(&sources, |count| count)
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, setup_seconds, load_seconds, .. } = self;
        write!(formatter, "seed {seed}: setup {setup_seconds:.1} s, load {load_seconds:.1} s")?;
        writeln!(formatter, "{}", if self.is_complete { "" } else { "; INCOMPLETE" })?;
        write_latencies(formatter, &self.latencies)?;
        for entry in &self.timeline {
            write!(formatter, "\n{} at {:.1} s: ", entry.action, entry.start_seconds)?;
            if let Some(count) = entry.session_count {
                write!(formatter, "{count} sessions, ")?;
            }
            match entry.completion_seconds {
                Some(seconds) => writeln!(formatter, "complete after {seconds:.2} s")?,
                None => writeln!(formatter, "not complete")?,
            }
            write_latencies(formatter, &entry.latencies)?;
        }
        writeln!(formatter)?;
        if let Some(sources) = describe_sources(&self.latencies) {
            writeln!(formatter, "returns by source: {sources}")?;
        }
        for (cause, count) in &self.errors {
            writeln!(formatter, "failed attempts: {count} {cause}")?;
        }
        if self.written_bytes > 0 {
            writeln!(formatter, "written to guests: {}", ByteSize(self.written_bytes))?;
        }
        if let Some(store) = self.store {
            writeln!(
                formatter,
                "store: {} up in {} PUTs, {} down in {} GETs",
                ByteSize(store.uploaded_bytes),
                store.put_requests,
                ByteSize(store.downloaded_bytes),
                store.get_requests
            )?;
        }
        self.check.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sources_omit_the_returns_that_found_their_vm() {
        use LatencyKind::*;
        let counts = [(SameHostResume, 2), (ChangingSameHostResume, 4), (ChangingPeerResume, 1)];
        let counts = counts.into_iter().chain([(ColdResume, 1), (ReturnDuringUpload, 9)]);
        let sample = Sample::new(Duration::ZERO, None);
        let samples = counts.map(|(kind, count)| (kind, vec![sample; count])).collect();
        assert_eq!(
            describe_sources(&summarize_samples(&samples, Duration::ZERO..=Duration::MAX)).unwrap(),
            "own cache 6 (75.0%), peer 1 (12.5%), store 1 (12.5%), unclassified 0 (0.0%)"
        );
        assert_eq!(describe_sources(&Latencies::new()), None);
    }

    #[test]
    fn misses_rank_above_every_latency() {
        let create_sample = |number| {
            let latency = (number <= 98).then_some(Duration::from_millis(number));
            Sample::new(Duration::from_secs(number), latency)
        };
        let samples = [(LatencyKind::ColdResume, (1..=100).map(create_sample).collect())].into();
        let summarize_until = |seconds| {
            summarize_samples(&samples, Duration::ZERO..=Duration::from_secs(seconds)).pop_first()
        };

        let (_, all) = summarize_until(100).unwrap();
        assert_eq!((all.count, all.miss_count), (100, 2));
        assert_eq!([all.p50_ms, all.p90_ms, all.p99_ms], [Some(50.0), Some(90.0), None]);
        assert_eq!(summarize_until(10).unwrap().1.max_ms, Some(10.0));
        assert_eq!(summarize_until(0), None);
    }
}
