//! The result of a run.

use std::collections::BTreeMap;
use std::{fmt, io};

use sandplane_local_cluster::ClusterError;
use sandplane_workload::CheckReport;
use serde::Serialize;

/// Why a run has failed.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// The cluster broke a promise.
    #[error("{rule}: {message}")]
    Violation {
        /// The check's name in `docs/testing.md#faults-on-real-processes`.
        rule: &'static str,
        /// The observed and the expected values.
        message: String,
    },
    /// A node cannot be started or signalled.
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    /// A system call of the runner failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Failure {
    pub(crate) fn from_rule(rule: &'static str, message: impl ToString) -> Self {
        Self::Violation { rule, message: message.to_string() }
    }
}

/// What a run has done and verified.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// The run's seed.
    pub seed: u64,
    /// Number of rounds that passed every check.
    pub round_count: u64,
    /// Number of injected faults of each kind.
    pub fault_counts: BTreeMap<String, u64>,
    /// Number of times that a session was reported without its VM, and a fault justified it.
    pub justified_loss_count: u64,
    /// The longest time from the end of a round's faults until all sessions had settled.
    pub max_settling_seconds: f64,
    /// The checker's report on what the clients saw.
    pub history: CheckReport,
    /// Why the run failed, or `None` if it passed.
    pub failure: Option<String>,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "seed: {}\nrounds passed: {}", self.seed, self.round_count)?;
        writeln!(formatter, "faults: {}", self.fault_counts.values().sum::<u64>())?;
        for (kind, count) in &self.fault_counts {
            writeln!(formatter, "  {kind:<26}{count:>6}")?;
        }
        writeln!(formatter, "losses justified by a fault: {}", self.justified_loss_count)?;
        writeln!(formatter, "longest settling time: {:.1} s", self.max_settling_seconds)?;
        let result = if self.failure.is_none() { "passed" } else { "failed" };
        write!(formatter, "{}result: {result}", self.history)
    }
}
