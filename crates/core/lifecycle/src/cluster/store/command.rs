//! The commands on the cluster's binding to its object store.

use std::collections::BTreeMap;

use sandplane_encoding::Numbered;

use crate::cluster::command::SubjectCommand;
use crate::cluster::transaction::Transaction;
use crate::{BindingBasis, RecoveryPhase, Refusal, RulesVersion, StoreId};

/// A command on the cluster's binding to its object store.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum StoreCommand {
    /// Binds the cluster to the store that holds this id's marker, if the id is or replaces the current
    /// one. The map has the address of each replica that has proved that it uses that store.
    #[tag(1)]
    BindStore(StoreId, BTreeMap<u64, String>, BindingBasis),
    /// Records that most hosts have found the marker of this id, if it is the current one.
    #[tag(2)]
    ConfirmStore(StoreId),
    /// Records that a replica has used its acceptance of an empty store with this label, or has none.
    #[tag(3)]
    RecordStoreAcceptance(u64, Option<String>),
}

impl StoreCommand {
    pub(crate) fn apply(self, transaction: &mut Transaction<'_>) -> Result<(), Refusal> {
        match self {
            Self::BindStore(id, addresses, basis) => {
                transaction.state.bind_store(id, addresses, basis)
            }
            Self::ConfirmStore(id) => transaction
                .state
                .confirm_store(id)
                .map(|()| transaction.apply_deferred_retirements()),
            Self::RecordStoreAcceptance(replica_id, label) => {
                transaction.state.record_store_acceptance(replica_id, label);
                Ok(())
            }
        }
    }
}

impl SubjectCommand for StoreCommand {
    fn is_allowed_in(&self, phase: RecoveryPhase, _: RulesVersion) -> bool {
        match self {
            Self::ConfirmStore(_) => phase != RecoveryPhase::Restored,
            Self::BindStore(..) | Self::RecordStoreAcceptance(..) => true,
        }
    }
}
