//! The commands that no replica proposes any more.

use std::collections::BTreeMap;
use std::time::Duration;

use sandplane_encoding::Numbered;

use crate::cluster::command::SubjectCommand;
use crate::cluster::transaction::Transaction;
use crate::{BindingBasis, RecoveryPhase, Refusal, RulesVersion, SessionId, StoreId};

/// A command that only the logs of earlier releases have.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum LegacyCommand {
    /// [`crate::SessionCommand::UpdateIdleTimeout`] without a generation, from format version 2.
    #[tag(1)]
    SetIdleTimeout(SessionId, Option<Duration>),
    /// [`crate::StoreCommand::OpenTimeline`] or `RecordAddresses`, from format version 4.
    #[tag(40)]
    BindStore(StoreId, BTreeMap<u64, String>, BindingBasis),
    /// A replica's used label of `--accept-empty-store`, on which no transition depended.
    #[tag(41)]
    RecordStoreAcceptance(u64, Option<String>),
}

impl LegacyCommand {
    pub(crate) fn apply(self, transaction: &mut Transaction<'_>) -> Result<(), Refusal> {
        match self {
            Self::BindStore(id, addresses, basis) => {
                transaction.state.bind_store(id, addresses, basis)
            }
            Self::RecordStoreAcceptance(..) => Ok(()),
            Self::SetIdleTimeout(id, timeout) => transaction.set_idle_timeout(&id, None, timeout),
        }
    }
}

impl SubjectCommand for LegacyCommand {
    fn is_allowed_in(&self, _: RecoveryPhase, _: RulesVersion) -> bool {
        matches!(self, Self::BindStore(..) | Self::RecordStoreAcceptance(..))
    }
}
