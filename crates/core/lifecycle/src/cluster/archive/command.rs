//! The commands that concern the waits for the archived log.

use sandplane_encoding::Numbered;

use crate::cluster::command::SubjectCommand;
use crate::cluster::transaction::Transaction;
use crate::{LogIndex, RecoveryPhase, Refusal, RulesVersion};

/// A command that concerns the waits for the archived log.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum ArchiveCommand {
    /// Records that the snapshots that were recorded up to this index are archived. Replicas learn the
    /// archived index at different times, so only a command makes all of them show the same snapshot.
    #[tag(1)]
    ConfirmSaves(LogIndex),
    /// Sets whether every VM runs only once its activation is archived.
    #[tag(2)]
    SetActivationWait(bool),
}

impl ArchiveCommand {
    pub(crate) fn apply(self, transaction: &mut Transaction<'_>) -> Result<(), Refusal> {
        match self {
            Self::ConfirmSaves(index) => transaction.confirm_saves(index),
            Self::SetActivationWait(is_enabled) => {
                transaction.state.archive.awaits_activations = is_enabled
            }
        }
        Ok(())
    }
}

impl SubjectCommand for ArchiveCommand {
    fn is_allowed_in(&self, phase: RecoveryPhase, _: RulesVersion) -> bool {
        phase.admits_reports()
    }
}
