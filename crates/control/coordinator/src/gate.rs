//! What the other controllers must ask before they trust the log or the object store.

use futures::future::BoxFuture;
use sandplane_lifecycle::{ClusterState, LogIndex, StoreId};
use sandplane_protocol::ApiError;
use sandplane_protocol::node::HostIdentity;

/// Holds back the actions that are unsafe while the log may have lost commands, or the store may be a copy.
pub(crate) trait RecoveryGate: Sync {
    /// Compares a heartbeat with the log, and commits a loss that it shows. Call it before a read
    /// barrier, and await the result after that barrier.
    fn check_heartbeat<'a>(
        &'a self,
        sender: &'a HostIdentity,
        applied_index: LogIndex,
    ) -> BoxFuture<'a, Result<(), ApiError>>;

    /// Returns whether no lost command can have activated a starting VM.
    fn may_replace_starting_vms(&self) -> bool;

    /// Returns whether the log has every command that this cluster has ever acknowledged.
    fn has_whole_log(&self) -> bool;

    /// Returns whether this replica's store is known to be the cluster's.
    fn has_cluster_store(&self) -> BoxFuture<'_, bool>;

    /// Returns the store id for hosts, unless this replica may be about to replace it.
    fn get_announced_store_id(&self, state: &ClusterState) -> Option<StoreId>;

    /// Returns whether no recovery has put the store in doubt, or the hosts have confirmed it since.
    fn is_store_trusted(&self, state: &ClusterState) -> bool;
}
