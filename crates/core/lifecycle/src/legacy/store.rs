//! The store commands of format version 4.

use std::collections::BTreeMap;

use crate::{BindingBasis, ClusterState, Refusal, StoreId};

impl ClusterState {
    pub(super) fn bind_store(
        &mut self,
        id: StoreId,
        mut addresses: BTreeMap<u64, String>,
        basis: BindingBasis,
    ) -> Result<(), Refusal> {
        if self.store_id() == Some(id) {
            addresses.retain(|&replica_id, _| self.get_store_address(replica_id).is_none());
        } else if id != StoreId::replace(self.store_id(), id.nonce) {
            return Err(Refusal::StaleObservation);
        }
        self.open_timeline(self.store_id(), id, addresses, basis)
    }
}
