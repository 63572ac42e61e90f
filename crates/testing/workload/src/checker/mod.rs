//! Checks a history against what clients can observe of the five promises.
//!
//! Sessions are independent, and each is checked incrementally: `lifecycle` checks the
//! coordinator's responses and `contents` the guest's. Only a session's first violation is
//! reported, because the model no longer describes the session afterwards.

mod candidates;
mod contents;
mod idle_timeout;
mod lifecycle;
mod session;
#[cfg(test)]
mod tests;
mod violation;

use std::collections::BTreeMap;
use std::fmt;
use std::io::BufRead;

use serde::Serialize;
pub(crate) use session::SessionChecker;
pub use violation::{Promise, Rule, Violation};

use crate::history::{self, Event, HistoryError};

/// A step that no recording can contain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum InvalidStep {
    #[error("`declare` must precede the session's first request")]
    LateDeclaration,
    #[error("request {0} is invoked while it is in flight")]
    AlreadyInFlight(u64),
    #[error("request {0} completes but is not in flight")]
    NotInFlight(u64),
    #[error("the outcome of request {0} does not belong to its operation")]
    MismatchedOutcome(u64),
}

/// The result of checking a history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct CheckReport {
    /// Number of sessions in the history.
    pub session_count: u64,
    /// Number of requests.
    pub request_count: u64,
    /// Number of requests that were refused.
    pub refused_count: u64,
    /// Number of requests whose outcome is unknown.
    pub unknown_count: u64,
    /// Number of guest answers that matched the model.
    pub verified_answer_count: u64,
    /// Number of guest answers that could not be compared: those that a coordinator proxied during
    /// a rollback, and those after too many concurrent writes of unknown outcome.
    pub unverified_answer_count: u64,
    /// Number of rollbacks that clients observed.
    pub rollback_count: u64,
    /// Number of sessions that were compared in full at the end.
    pub audited_session_count: u64,
    /// The first violation of each session.
    pub violations: Vec<Violation>,
}

impl fmt::Display for CheckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "sessions: {} ({} compared in full, {} rollbacks)",
            self.session_count, self.audited_session_count, self.rollback_count
        )?;
        writeln!(
            formatter,
            "requests: {} ({} refused, {} with unknown outcome)",
            self.request_count, self.refused_count, self.unknown_count
        )?;
        writeln!(
            formatter,
            "answers: {} verified, {} unverified",
            self.verified_answer_count, self.unverified_answer_count
        )?;
        writeln!(formatter, "violations: {}", self.violations.len())?;
        self.violations.iter().try_for_each(|violation| writeln!(formatter, "  {violation}"))
    }
}

/// Checks the history file in `input`.
pub fn check_history(input: impl BufRead) -> Result<CheckReport, HistoryError> {
    let mut sessions = BTreeMap::new();
    let completeness = history::read_events(input, |event| match event {
        Event::Session { id, time_ns, step } => sessions
            .entry(id.clone())
            .or_insert_with(|| SessionChecker::new(id))
            .check_step(time_ns, step),
        Event::Drain { .. } => Ok(()),
    })?;
    let mut report = CheckReport::default();
    sessions.values_mut().for_each(|session| session.finish(&mut report));
    // A violation stands whatever the missing end held.
    if report.violations.is_empty() {
        completeness?;
    }
    Ok(report)
}
