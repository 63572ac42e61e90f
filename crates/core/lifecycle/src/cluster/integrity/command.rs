//! The commands on the verification of saved snapshots.

use sandplane_encoding::Numbered;

use crate::cluster::command::SubjectCommand;
use crate::cluster::transaction::Transaction;
use crate::{ClusterState, EventCause, LogIndex, Refusal, SessionId, SnapshotId};

/// A command on the verification of saved snapshots.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum IntegrityCommand {
    /// Makes the leader read a session's saved snapshot.
    #[tag(1)]
    RequestVerification(SessionId),
    /// Records the result of a coordinator's own read of a snapshot.
    #[tag(2)]
    RecordVerification {
        /// The session.
        #[tag(1, required)]
        session: SessionId,
        /// The snapshot that was read.
        #[tag(2, required)]
        snapshot: SnapshotId,
        /// Log index of the latest request before the read began.
        #[tag(3)]
        examined_index: LogIndex,
        /// The error that names a damaged object, or `None` if the snapshot can be restored.
        #[tag(4)]
        damage: Option<String>,
    },
    /// Makes each create from the named snapshot with this generation read it first. It needs rules
    /// version 6.
    #[tag(10)]
    ReportSnapshotDamage(LogIndex),
    /// Records that a coordinator read that snapshot intact after the report at the second index.
    #[tag(11)]
    ClearSnapshotDamage(LogIndex, LogIndex),
    /// Records the snapshot of a lost VM that a hint in the store names. It needs rules version 6.
    #[tag(12)]
    RecordUnreportedSnapshot {
        /// The session.
        #[tag(1, required)]
        session: SessionId,
        /// The hint.
        #[tag(2, required)]
        hint: Box<crate::UnreportedSnapshot>,
    },
}

impl IntegrityCommand {
    pub(crate) fn apply(self, transaction: &mut Transaction<'_>) -> Result<(), Refusal> {
        match self {
            Self::RequestVerification(id) => transaction.request_verification(&id),
            Self::RecordVerification { session, snapshot, examined_index, damage } => {
                transaction.record_verification(&session, snapshot, examined_index, damage)
            }
            Self::RecordUnreportedSnapshot { session, hint } => {
                transaction.record_unreported_snapshot(&session, *hint)
            }
            Self::ReportSnapshotDamage(entry) => {
                transaction.report_snapshot_damage(entry);
                Ok(())
            }
            Self::ClearSnapshotDamage(entry, report_index) => {
                transaction.clear_snapshot_damage(entry, report_index);
                Ok(())
            }
        }
    }
}

impl SubjectCommand for IntegrityCommand {
    fn get_cause(&self, _: &ClusterState) -> EventCause {
        match self {
            Self::RequestVerification(_) => EventCause::VerificationRequested,
            Self::RecordVerification { damage: None, .. } => EventCause::SnapshotIntact,
            Self::RecordVerification { .. } => EventCause::SnapshotCorrupt,
            Self::RecordUnreportedSnapshot { .. } => EventCause::SnapshotSaved,
            Self::ReportSnapshotDamage(_) | Self::ClearSnapshotDamage(..) => EventCause::Other,
        }
    }
}
