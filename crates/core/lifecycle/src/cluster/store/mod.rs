//! The committed identity of the cluster's object store.
//!
//! One store holds the marker that the [`StoreId`] names. A node whose store lacks that marker
//! neither counts a snapshot as stored nor an object as missing.

pub(crate) mod command;
mod fields;

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

pub(crate) use self::fields::ClusterFields;
use super::{ClusterState, RecoveryPhase, Refusal};
use crate::{Generation, Incarnation};

/// Identifies the object store to which a cluster is bound. A later binding compares greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StoreId {
    /// Number of earlier bindings.
    pub generation: Generation,
    /// Random number that separates concurrent proposals for different stores.
    pub nonce: u64,
}

impl StoreId {
    /// A first binding, for a store that has no competitor.
    pub const FIRST: Self = Self::replace(None, 0);

    /// Returns an id that can replace `current_id`.
    pub const fn replace(current_id: Option<Self>, nonce: u64) -> Self {
        let generation = match current_id {
            Some(id) => Generation(id.generation.0 + 1),
            None => Generation(0),
        };
        Self { generation, nonce }
    }
}

impl fmt::Display for StoreId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:016x}", self.generation, self.nonce)
    }
}

/// The reason for which a replica may bind the cluster to its store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BindingBasis {
    /// The store has the marker of the current id.
    Marker,
    /// The store lacks that marker, but holds what the state records.
    Contents,
    /// The store has neither, and the operator has given up the objects that it lacks.
    Acceptance,
}

impl ClusterState {
    /// Returns the id of the cluster's store. A new cluster has none yet, and neither has a state of
    /// format version 2 or 3.
    pub fn store_id(&self) -> Option<StoreId> {
        self.store.store_id
    }

    /// Returns whether the store may hold a template, a saved snapshot or a tombstone. A backup does
    /// not show what was stored after it.
    pub fn may_have_stored_data(&self) -> bool {
        !self.templates.is_empty()
            || self.removals != Default::default()
            || self.recovery_phase.is_some()
            || self.counter_floor > 0
            || self.sessions.list_after(None).any(|it| it.saved.is_some())
    }

    /// Returns the id whose marker proves that a store holds this state's objects: during a recovery
    /// that of the backup, and otherwise the current one.
    pub fn get_source_store_id(&self) -> Option<StoreId> {
        match self.recovery_phase {
            Some(_) => self.store.backup_store_id,
            None => self.store_id(),
        }
    }

    /// Returns whether a binding in the history of this state has replaced `id`, which a host last learned in
    /// `incarnation`. The history lacks the ids between a backup and its restore, but their incarnations
    /// do not exceed that restore's counter floor.
    pub fn is_store_id_replaced(&self, id: StoreId, incarnation: Incarnation) -> bool {
        self.store.replaced_store_ids.contains(&id)
            || incarnation.0 <= self.store.acceptance_counter_floor
    }

    /// Returns whether the store, or one that it is a copy of, was bound by [`BindingBasis::Acceptance`] since
    /// the latest restore.
    pub fn is_store_accepted(&self) -> bool {
        self.store.is_store_accepted
    }

    /// Returns whether the id is still that of a restored backup. The lost cluster may have replaced
    /// it, so that several stores hold its marker.
    pub fn is_store_id_from_backup(&self) -> bool {
        self.recovery_phase.is_some() && self.store_id() == self.store.backup_store_id
    }

    /// Returns the current id, if a recovery has bound the store and the hosts have not confirmed it.
    /// It may then be a bucket from which the lost cluster had moved.
    pub fn get_unconfirmed_store_id(&self) -> Option<StoreId> {
        self.store_id().filter(|_| self.store.is_store_unconfirmed)
    }

    /// Returns the address at which `replica_id` has reached the store of the current id.
    pub fn get_store_address(&self, replica_id: u64) -> Option<&str> {
        self.store.store_addresses.get(&replica_id).map(String::as_str)
    }

    /// Returns the label of the acceptance of an empty store that `replica_id` has used.
    pub fn get_used_store_acceptance(&self, replica_id: u64) -> Option<&str> {
        self.store.used_store_acceptances.get(&replica_id).map(String::as_str)
    }

    pub(crate) fn bind_store(
        &mut self,
        id: StoreId,
        addresses: BTreeMap<u64, String>,
        basis: BindingBasis,
    ) -> Result<(), Refusal> {
        if self.store_id() != Some(id) {
            if id != StoreId::replace(self.store_id(), id.nonce) {
                return Err(Refusal::StaleObservation);
            }
            self.store.replaced_store_ids.extend(self.store.store_id.replace(id));
            self.store.store_addresses.clear();
            if basis != BindingBasis::Marker {
                self.store.is_store_accepted = basis == BindingBasis::Acceptance;
            }
            self.store.is_store_unconfirmed |= self.recovery_phase.is_some();
            // The steps of a recovery so far may have used another store.
            self.recovery_phase = self.recovery_phase.map(|_| RecoveryPhase::Restored);
        }
        for (replica_id, address) in addresses {
            self.store.store_addresses.entry(replica_id).or_insert(address);
        }
        Ok(())
    }

    pub(crate) fn confirm_store(&mut self, id: StoreId) -> Result<(), Refusal> {
        if self.store_id() != Some(id) {
            return Err(Refusal::StaleObservation);
        }
        self.store.is_store_unconfirmed = false;
        Ok(())
    }

    pub(crate) fn record_store_acceptance(&mut self, replica_id: u64, label: Option<String>) {
        match label {
            Some(label) => self.store.used_store_acceptances.insert(replica_id, label),
            None => self.store.used_store_acceptances.remove(&replica_id),
        };
    }
}
