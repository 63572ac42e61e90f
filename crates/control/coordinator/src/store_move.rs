//! Replacing the store id when the cluster moves to a copy of its bucket.
//!
//! The copy has the marker too, so a node that still names the former bucket would save there. Once a
//! majority of the replicas share a new address, they commit an id whose marker only that store has.

use std::sync::atomic::Ordering;
use std::time::Duration;

use sandplane_lifecycle::{ClusterState, Command, StoreId, VmEvent, VmReport};
use sandplane_protocol::rpc::Rpc;
use sandplane_snapshot::SnapshotEngine;
use sandplane_testpoint::{is_bug_planted, record_coverage};
use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::peers::{PeerQuery, query_replicas};
use crate::store_binding::{BindingError, create_store_id, wait_for_store_id};

const CHECK_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
pub(crate) struct GetStoreAddress;

impl Rpc for GetStoreAddress {
    const PATH: &'static str = "/node/v4/store-address";
    type Reply = String;
}

impl PeerQuery for GetStoreAddress {
    fn answer(&self, node: &Node) -> Self::Reply {
        node.config.store_address.clone()
    }
}

/// Returns the store id for hosts, unless this replica may be about to replace it.
pub(crate) fn get_announced_store_id(node: &Node, state: &ClusterState) -> Option<StoreId> {
    let may_move = state.get_store_address().is_some_and(|it| it != node.config.store_address)
        && !node.is_store_move_checked.load(Ordering::Relaxed);
    state.store_id().filter(|_| !may_move)
}

/// Drops the reports of snapshots that may be in a former store. `host_store_id` is the latest id whose
/// marker their host has found. It repeats them, and they count once it has found the current one.
pub(crate) fn remove_foreign_snapshots(
    node: &Node,
    reports: &mut Vec<VmReport>,
    host_store_id: Option<StoreId>,
) {
    let Some(host_store_id) = host_store_id else { return };
    let store_id = node.read(|state| get_announced_store_id(node, state));
    if store_id.is_none_or(|id| id > host_store_id)
        && !is_bug_planted("r15_former_store_snapshot_is_recorded")
    {
        reports.retain(|report| !matches!(report.event, VmEvent::SnapshotStored(_)));
    }
}

/// Keeps the committed address equal to that of most replicas.
pub(crate) async fn follow_store_address(node: &Node, engine: &SnapshotEngine) {
    wait_for_store_id(node).await;
    loop {
        let result = record_store_address(node, engine).await;
        match &result {
            Ok(()) => node.is_store_move_checked.store(true, Ordering::Relaxed),
            Err(error) => tracing::debug!(%error, "cannot record the object store's address"),
        }
        node.runtime.sleep(if result.is_ok() { CHECK_INTERVAL } else { RETRY_DELAY }).await;
    }
}

async fn record_store_address(node: &Node, engine: &SnapshotEngine) -> Result<(), BindingError> {
    let address = &node.config.store_address;
    let is_recorded = |state: &ClusterState| state.get_store_address() == Some(address);
    // A replica that has not caught up can show an earlier address.
    if node.replica.has_caught_up() && node.read(is_recorded) {
        return Ok(());
    }
    let state = node.read_linearizable(Clone::clone).await?;
    let Some(current_id) = state.store_id().filter(|_| !is_recorded(&state)) else { return Ok(()) };
    let replies = query_replicas(node, &GetStoreAddress).await;
    let agreeing_count =
        replies.iter().filter(|(_, it)| it.as_ref().is_ok_and(|it| it == address)).count();
    engine.set_store_id(current_id);
    if agreeing_count <= replies.len() / 2 || !engine.has_cluster_marker().await? {
        return Ok(());
    }
    let is_move = state.get_store_address().is_some() && !is_bug_planted("r15_move_keeps_store_id");
    let id = if is_move { create_store_id(node, Some(current_id)) } else { current_id };
    if is_move {
        engine.write_cluster_marker(id).await?;
    }
    // A refusal means that another replica was first.
    if node.propose(Command::RecordStoreAddress(id, address.clone())).await?.is_ok() && is_move {
        record_coverage("store_moved");
        tracing::info!(store = %id, address, "the cluster has moved to another object store address");
    }
    Ok(())
}
