//! The commands that no replica proposes any more.

use std::time::Duration;

use sandplane_encoding::Numbered;

use crate::cluster::command::SubjectCommand;
use crate::cluster::transaction::Transaction;
use crate::{Refusal, SessionId};

/// A command that only the logs of earlier releases have.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum LegacyCommand {
    /// [`crate::SessionCommand::UpdateIdleTimeout`] without a generation, from format version 2.
    #[tag(1)]
    SetIdleTimeout(SessionId, Option<Duration>),
}

impl LegacyCommand {
    pub(crate) fn apply(self, transaction: &mut Transaction<'_>) -> Result<(), Refusal> {
        match self {
            Self::SetIdleTimeout(id, timeout) => transaction.set_idle_timeout(&id, None, timeout),
        }
    }
}

impl SubjectCommand for LegacyCommand {}
