//! Holding back hosts while the cluster moves to a copy of its bucket.
//!
//! The copy has the marker too, so until the replicas have replaced the id, a host that still names
//! the former bucket would save there.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use sandplane_encoding::Numbered;
use sandplane_lifecycle::{ClusterState, StoreId, VmEvent, VmReport};
use sandplane_protocol::host_stream::ConfirmedStore;
use sandplane_protocol::node::HostIdentity;
use sandplane_protocol::rpc::Rpc;
use sandplane_testpoint::is_bug_planted;

use super::host_stores::check_host_store;
use crate::node::Node;
use crate::peers::{PeerQuery, query_replicas};

#[derive(Numbered)]
pub(crate) struct GetStoreAddress;

impl Rpc for GetStoreAddress {
    const PATH: &'static str = "/node/v5/store-address";
    type Reply = String;
}

impl PeerQuery for GetStoreAddress {
    fn answer(&self, node: &Node) -> Self::Reply {
        node.config.store_address.clone()
    }
}

/// Returns the store id for hosts, unless most replicas may use another store.
pub(crate) fn get_announced_store_id(node: &Node, state: &ClusterState) -> Option<StoreId> {
    let may_move = is_address_changed(state, node.config.replica.id, &node.config.store_address)
        && !node.recovery.is_store_move_checked.load(Ordering::Relaxed);
    state.store_id().filter(|_| !may_move)
}

/// Drops the reports that are only true of the store of `sender`, if that may be a former store or a copy:
/// a stored snapshot, and a rollback's restore that vouches for the saved one. `sender` repeats them, and
/// they count once its `store` has the current marker and is known to be no copy. After a recovery the
/// hosts must also have confirmed the store, because a recorded snapshot retires an adopted VM.
pub(crate) fn remove_foreign_reports(
    node: &Arc<Node>,
    sender: &HostIdentity,
    reports: &mut Vec<VmReport>,
    store: Option<ConfirmedStore>,
) {
    let is_foreign = store.map(|store| {
        let store_id = node.read(|state| get_announced_store_id(node, state));
        store_id.is_none_or(|id| id > store.id) || !check_host_store(node, sender, &store)
    });
    if (is_foreign == Some(true) || node.read(ClusterState::get_unconfirmed_store_id).is_some())
        && !is_bug_planted("r15_former_store_snapshot_is_recorded")
    {
        reports.retain(|report| !matches!(report.event, VmEvent::SnapshotStored(_)));
    }
    if is_foreign != Some(false) && !is_bug_planted("r22_rollback_is_verified_in_copy") {
        // This replica can lag behind the sender's assignments, so an unknown VM may be a rollback's.
        reports.retain(|report| {
            report.event != VmEvent::Restored
                || node
                    .read(|state| state.get_session(&report.session))
                    .is_some_and(|session| session.is_starting_without_verification(report.vm))
        });
    }
}

/// Returns whether `state` records another address than `address` for `replica_id`.
pub(crate) fn is_address_changed(state: &ClusterState, replica_id: u64, address: &str) -> bool {
    state.get_store_address(replica_id).is_some_and(|it| it != address)
}

/// Returns whether this replica's address has changed, and most replicas answer with another address
/// than `state` records. It needs no store, so one replica's mistyped address holds back no host.
pub(crate) async fn may_majority_have_moved(node: &Node, state: &ClusterState) -> bool {
    if !is_address_changed(state, node.config.replica.id, &node.config.store_address) {
        return false;
    }
    let replies = query_replicas(node, &GetStoreAddress).await;
    let moved_replies = replies.iter().filter(|(id, reply)| {
        reply.as_ref().is_ok_and(|address| state.get_store_address(*id) != Some(address))
    });
    moved_replies.count() > replies.len() / 2
}
