//! The committed identity of the cluster's object store.
//!
//! One store holds the marker that the [`StoreId`] names. A node whose store lacks that marker
//! neither counts a snapshot as stored nor an object as missing.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{ClusterState, Refusal};
use crate::Generation;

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

impl ClusterState {
    /// Returns the id of the cluster's store. A new cluster has none yet, and neither has a state of
    /// format version 2 or 3.
    pub fn store_id(&self) -> Option<StoreId> {
        self.version4.store_id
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

    pub(super) fn bind_store(&mut self, id: StoreId) -> Result<(), Refusal> {
        if self.store_id() != Some(id) && id != StoreId::replace(self.store_id(), id.nonce) {
            return Err(Refusal::StaleObservation);
        }
        if self.version4.store_id.replace(id) != Some(id) {
            self.version4.store_address = None;
        }
        Ok(())
    }

    /// Returns the address at which most replicas have reached the cluster's store.
    pub fn get_store_address(&self) -> Option<&str> {
        self.version4.store_address.as_deref()
    }

    pub(super) fn record_store_address(
        &mut self,
        id: StoreId,
        address: String,
    ) -> Result<(), Refusal> {
        self.bind_store(id)?;
        self.version4.store_address.get_or_insert(address.into());
        Ok(())
    }
}
