//! The result of one run.

use std::collections::BTreeMap;
use std::fmt;

use sandplane_lifecycle::SessionId;
use serde::Serialize;

use crate::fleet::{FaultInterval, TailCause};
use crate::{Metrics, TimelineEntry};

/// How often each rare state, fault kind and `buggify` site was reached.
pub type Coverage = BTreeMap<&'static str, u64>;

/// What a violation breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Invariant {
    /// Saved means stored and recorded.
    P1,
    /// No VM is destroyed during upload or service.
    P2,
    /// One live binding; older epochs are rejected.
    P3,
    /// Idle is recoverable, every session settles, and nothing leaks.
    P4,
    /// A session never returns stale state.
    P5,
    /// A tenant sees and uses only its own, within its quotas.
    Isolation,
    /// All replicas apply the same commands.
    Consensus,
    /// No node panics, spins or exits without cause.
    Process,
    /// What a scenario file requires of its run.
    Scenario,
}

/// A broken invariant.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    /// The invariant.
    pub invariant: Invariant,
    /// The check that detected it.
    pub rule: &'static str,
    /// The affected session, if there is one.
    pub session: Option<SessionId>,
    /// Simulated time of the detection.
    pub seconds: f64,
    /// The observed and the expected values.
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { invariant, rule, session, seconds, message } = self;
        write!(formatter, "{invariant:?} {rule} at {seconds:.3} s")?;
        if let Some(session) = session {
            write!(formatter, ", session {session}")?;
        }
        write!(formatter, ": {message}")
    }
}

/// The result of one seed. It serializes to one line of `sandplane sim --json`.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RunReport {
    /// The seed.
    pub seed: u64,
    /// Hash of all events, in hexadecimal.
    pub trace_hash: String,
    /// Empty if the run passed. A run stops at the first event that breaks an invariant.
    pub violations: Vec<Violation>,
    /// Whether all of `violations` belong to the detailed run that follows a scenario file's.
    #[serde(skip)]
    pub fails_only_in_detail: bool,
    /// Number of hosts.
    pub host_count: usize,
    /// Number of sessions that were created.
    pub session_count: usize,
    /// Simulated duration of the run.
    pub simulated_seconds: f64,
    /// Number of task polls and message deliveries.
    pub event_count: u64,
    /// Time from the end of the faults until every session had settled.
    pub settling_seconds: Option<f64>,
    /// The figures that a scenario file's `[expect]` table can name. Empty for `swarm`.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub measurements: BTreeMap<String, f64>,
    /// The cold resumes in each interval of a scenario file's faults.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub fault_intervals: Vec<FaultInterval>,
    /// Where the slowest returns of a scenario file's load spent their time.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub tail_causes: Vec<TailCause>,
    /// What the run reached.
    pub coverage: Coverage,
    /// Empty unless `RunOptions::records_timeline` is set.
    #[serde(skip)]
    pub timeline: Vec<TimelineEntry>,
    /// Empty unless `RunOptions::records_metrics` is set.
    #[serde(skip)]
    pub metrics: Metrics,
}
