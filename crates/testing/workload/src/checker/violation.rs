//! The rules that the checker applies, and what it reports.

use std::fmt;

use sandplane_lifecycle::SessionId;
use serde::Serialize;

/// One of the five promises in `docs/concepts.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    /// Saved means stored and recorded.
    P1,
    /// No VM is destroyed during upload or service.
    P2,
    /// One live binding; older epochs are rejected.
    P3,
    /// Idle is recoverable, and every session settles.
    P4,
    /// A session never returns stale state.
    P5,
}

macro_rules! define_rules {
    ($($(#[$doc:meta])* $rule:ident = $promise:ident $name:literal,)*) => {
        /// A way in which a history can break a promise.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
        pub enum Rule {
            $($(#[$doc])* #[serde(rename = $name)] $rule,)*
        }

        impl Rule {
            /// Returns the promise that the rule belongs to.
            pub fn promise(self) -> Promise {
                match self {
                    $(Self::$rule => Promise::$promise,)*
                }
            }

            /// Returns the rule's name in reports.
            pub fn as_str(self) -> &'static str {
                match self {
                    $(Self::$rule => $name,)*
                }
            }
        }
    };
}

define_rules! {
    /// A rollback lost a write that was known to be saved.
    SavedWriteLost = P1 "saved_write_lost",
    /// `saved_snapshot` went back to an older snapshot, or is missing after a checkpoint.
    SnapshotRegressed = P1 "snapshot_regressed",
    /// A session was deleted or disappeared although no client asked for it.
    UnrequestedDeletion = P2 "unrequested_deletion",
    /// `epoch` or `rollback_count` decreased.
    EpochRegressed = P3 "epoch_regressed",
    /// One epoch had two bindings, or `binding` contradicts `state`.
    ConflictingBinding = P3 "conflicting_binding",
    /// A lifecycle request succeeded with an epoch that was known to be old.
    StaleEpochAccepted = P3 "stale_epoch_accepted",
    /// A guest answered a token that was known to be outdated.
    StaleTokenAccepted = P3 "stale_token_accepted",
    /// Two writes were acknowledged with the same `write_sequence`.
    DuplicateSequence = P3 "duplicate_sequence",
    /// A guest answered a request that was sent after a delete had returned 204.
    AnswerAfterDelete = P3 "answer_after_delete",
    /// A session is `idle` without a saved snapshot.
    IdleWithoutSnapshot = P4 "idle_without_snapshot",
    /// A session died by the loss of its VM or host although it has a saved snapshot.
    NeedlessDeath = P4 "needless_death",
    /// A session died of a corrupt snapshot. Only damage to stored objects justifies it.
    SnapshotCorrupt = P4 "snapshot_corrupt",
    /// A dead session revived, and its `dead_reason` was `deleted` or `vm_exited`.
    DeadRevived = P4 "dead_revived",
    /// After faults healed, a session did not settle or could not be resumed and compared.
    NotSettled = P4 "not_settled",
    /// An answer lacks an acknowledged write, without a rollback.
    AcknowledgedWriteLost = P5 "acknowledged_write_lost",
    /// `rollback_count` rose although no client asked for it.
    UnrequestedRollback = P5 "unrequested_rollback",
    /// `write_sequence` counts a write that was refused, applied twice or never sent.
    UnexplainedWrite = P5 "unexplained_write",
    /// The idle timeout has a value that an acknowledged update replaced.
    IdleTimeoutReverted = P5 "idle_timeout_reverted",
    /// A read or digest differs from the model.
    ContentMismatch = P5 "content_mismatch",
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// The rule that detected it.
    pub rule: Rule,
    /// The session.
    pub session: SessionId,
    /// Time of the event at which it was detected, in nanoseconds since the recording began.
    pub time_ns: u64,
    /// The observed and the expected values.
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { promise, rule, session, time_ns, message } = self;
        let (rule, seconds) = (rule.as_str(), *time_ns as f64 / 1e9);
        write!(formatter, "{promise:?} {rule}: session {session} at {seconds:.3} s: {message}")
    }
}

/// A violation whose session and time the caller adds.
pub(super) struct Finding {
    pub(super) rule: Rule,
    pub(super) message: String,
}

/// Returns a [`Finding`] of `rule` from the enclosing function unless `condition` holds.
macro_rules! require {
    ($condition:expr, $rule:ident, $($message:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err($crate::checker::violation::Finding {
                rule: $crate::checker::Rule::$rule,
                message: format!($($message)+),
            });
        }
    };
}
pub(super) use require;
