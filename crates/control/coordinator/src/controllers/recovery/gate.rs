//! The answers of [`RecoveryGate`].

use std::collections::BTreeSet;

use futures::future::BoxFuture;
use sandplane_lifecycle::{ClusterState, HostId, LogIndex, StoreId};
use sandplane_protocol::ApiError;
use sandplane_protocol::node::HostIdentity;

use super::store_witnesses::check_replica_store;
use super::{log_check, store_move, store_witnesses, wait_for_engine};
use crate::gate::RecoveryGate;
use crate::hosts::check_log_loss;
use crate::node::Node;

impl RecoveryGate for Node {
    fn check_heartbeat<'a>(
        &'a self,
        sender: &'a HostIdentity,
        applied_index: LogIndex,
    ) -> BoxFuture<'a, Result<(), ApiError>> {
        // The heartbeat does not count for a check that begins after this call.
        let log_check = self.get_log_check();
        Box::pin(async move {
            check_log_loss(self, sender, applied_index).await?;
            log_check.record_heartbeat(&sender.host);
            Ok(())
        })
    }

    fn may_replace_starting_vms(&self) -> bool {
        self.get_log_check().may_replace_starting_vms()
    }

    fn has_unchecked_restore(&self, host: &HostId) -> bool {
        log_check::has_unchecked_restore(self, host)
    }

    fn list_blocked_hosts(&self) -> BTreeSet<HostId> {
        log_check::list_blocked_hosts(self)
    }

    fn has_whole_log(&self) -> bool {
        // The check's stage is read first, because it finishes only after a loss is committed.
        self.get_log_check().is_finished()
            && self.read(|state| {
                state.get_counter_floor() == 0
                    && !state.is_log_lost()
                    && state.recovery_phase().is_none()
            })
    }

    fn has_cluster_store(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { check_replica_store(self, wait_for_engine(self).await).await.is_ok() })
    }

    fn get_announced_store_id(&self, state: &ClusterState) -> Option<StoreId> {
        store_move::get_announced_store_id(self, state)
    }

    fn is_store_trusted(&self, state: &ClusterState) -> bool {
        store_witnesses::is_store_trusted(state)
    }
}
