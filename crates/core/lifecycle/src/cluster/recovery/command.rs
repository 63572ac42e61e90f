//! The commands of the recovery from a backup or a lost log.

use sandplane_encoding::Numbered;

use crate::cluster::command::SubjectCommand;
use crate::cluster::transaction::Transaction;
use crate::{
    ClusterState, EventCause, FoundManifest, LogIndex, RecoveryPhase, RecoveryStep, Refusal,
    ReplayStep, RulesVersion, SearchResult, SessionId, SnapshotId,
};

/// A command of the recovery from a backup or a lost log.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum RecoveryCommand {
    /// Advances the importer.
    #[tag(1)]
    Recover(RecoveryStep),
    /// Records a saved snapshot's manifest, which the recovery from a backup could not read.
    #[tag(2)]
    RecordManifest(SessionId, Box<FoundManifest>),
    /// Records a snapshot of the lost cluster that the recovery's search did not see, or the one of
    /// [`Self::NoteUnrecordedCapture`].
    #[tag(3)]
    RecordLateSearch {
        /// The session.
        #[tag(1, required)]
        session: SessionId,
        /// The proposer's wall time, for display.
        #[tag(2)]
        unix_millis: i64,
        /// The result of a listing of the session's objects.
        #[tag(3, required)]
        result: SearchResult,
    },
    /// Records that a host or the store knows of commands that the log lacks. The number is the state's
    /// [`crate::ClusterState::get_counter_floor`], so that no duplicate applies after a restore.
    #[tag(4)]
    RecordLostLog(u64),
    /// Notes a manifest that lost commands may have recorded, so that a rollback does not skip it.
    #[tag(5)]
    NoteUnrecordedCapture(SessionId, SnapshotId),
    /// Advances the recovery from the archived log.
    #[tag(6)]
    Replay(ReplayStep),
    /// Begins a [`crate::DeferredComparison`], unless one is open.
    #[tag(7)]
    DeferComparison {
        /// The end of the log that the proposer has read.
        #[tag(1)]
        applied_index: LogIndex,
        /// The index of the last command up to there. Raft's own entries follow it.
        #[tag(2)]
        last_command_index: LogIndex,
    },
    /// States that the comparison which was deferred at this index has found no loss.
    #[tag(8)]
    FinishComparison(LogIndex),
    /// Applies the hint in a manifest that the importer could not read.
    #[tag(9)]
    ApplyHint(Box<super::record_hint::RecordHint>),
}

impl RecoveryCommand {
    pub(crate) fn apply(self, transaction: &mut Transaction<'_>) -> Result<(), Refusal> {
        match self {
            Self::Recover(step) => transaction.apply_recovery_step(step),
            Self::Replay(step) => transaction.apply_replay_step(step),
            Self::DeferComparison { applied_index, last_command_index } => {
                transaction.defer_comparison(applied_index, last_command_index);
                Ok(())
            }
            Self::FinishComparison(index) => {
                let comparison = &mut transaction.state.recovery.deferred_comparison;
                comparison.take_if(|comparison| comparison.index == index);
                Ok(())
            }
            Self::ApplyHint(hint) => {
                transaction.add_record_hint(*hint);
                Ok(())
            }
            Self::RecordManifest(id, manifest) => transaction.record_manifest(&id, &manifest),
            Self::RecordLateSearch { session, unix_millis, result } => {
                transaction.record_late_search(&session, result, unix_millis)
            }
            Self::RecordLostLog(counter_floor) => transaction.record_lost_log(counter_floor),
            Self::NoteUnrecordedCapture(id, capture) => {
                transaction.note_unrecorded_capture(&id, capture)
            }
        }
    }
}

impl SubjectCommand for RecoveryCommand {
    fn is_allowed_in(&self, phase: RecoveryPhase, _: RulesVersion) -> bool {
        match self {
            // Each step checks the phase itself.
            Self::Recover(_) | Self::Replay(_) => true,
            Self::RecordLostLog(_) => phase.admits_hosts(),
            _ => false,
        }
    }

    fn get_cause(&self, _: &ClusterState) -> EventCause {
        match self {
            Self::Recover(_) | Self::Replay(_) | Self::RecordLateSearch { .. } => {
                EventCause::BackupRestored
            }
            _ => EventCause::Other,
        }
    }
}
