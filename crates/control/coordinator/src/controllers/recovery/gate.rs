//! The answers of [`RecoveryGate`].

use futures::future::BoxFuture;
use sandplane_lifecycle::{ClusterState, LogIndex, StoreId};
use sandplane_protocol::ApiError;
use sandplane_protocol::node::HostIdentity;

use super::store_witnesses::check_replica_store;
use super::{store_move, store_witnesses, wait_for_engine};
use crate::gate::RecoveryGate;
use crate::hosts::check_log_loss;
use crate::log_comparison::ComparisonStage;
use crate::node::Node;

impl RecoveryGate for Node {
    fn check_heartbeat<'a>(
        &'a self,
        sender: &'a HostIdentity,
        applied_index: LogIndex,
    ) -> BoxFuture<'a, Result<(), ApiError>> {
        Box::pin(check_log_loss(self, sender, applied_index))
    }

    fn may_replace_starting_vms(&self) -> bool {
        self.get_comparison_stage() > ComparisonStage::Hosts
    }

    fn has_whole_log(&self) -> bool {
        // The check's stage is read first, because it finishes only after a loss is committed.
        self.get_comparison_stage() == ComparisonStage::Finished
            && self.read(ClusterState::has_whole_history)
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
