//! Recording a move in the former bucket.
//!
//! A backup from before a move does not know of it, and every host that does may be off during the restore.
//! The former bucket is then the only input that can show the move.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sandplane_lifecycle::{ClusterState, Incarnation, StoreId};
use sandplane_runtime::{ObjectStore, StoreError};
use sandplane_snapshot::SnapshotEngine;

use super::RecoveryError;
use super::store_binding::BindingError;
use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// Each attempt retries its requests until they stall. The former store may be gone for good.
const MAX_ATTEMPT_COUNT: u32 = 10;

type ConnectStore = dyn Fn(&str) -> Result<Arc<dyn ObjectStore>, StoreError> + Send + Sync;

/// Creates a client for an earlier [`crate::CoordinatorConfig::store_address`].
#[derive(Clone)]
pub struct StoreConnector(pub Arc<ConnectStore>);

impl fmt::Debug for StoreConnector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StoreConnector")
    }
}

/// Writes the move record of `new_id` to each of `former_addresses`, once `new_id` has replaced `former_id`.
/// It reads that from the state, because a proposal that fails may still be committed.
pub(crate) async fn record_committed_move(
    node: Arc<Node>,
    former_addresses: BTreeSet<String>,
    former_id: StoreId,
    new_id: StoreId,
) {
    let Some(connector) = &node.config.store_connector else { return };
    while node.read(ClusterState::store_id) == Some(former_id) {
        node.runtime.sleep(POLL_INTERVAL).await;
    }
    let cluster = node.read(|state| state.id().cloned().filter(|_| has_bound_id(state, new_id)));
    let Some(cluster) = cluster else { return };
    let write_record = async |address: &str| {
        let (runtime, store) = (node.runtime.clone(), connector.0(address)?);
        let engine = SnapshotEngine::new(runtime, store, cluster.clone(), Default::default());
        engine.set_store_id(former_id);
        Ok::<_, BindingError>(engine.write_move_record(new_id).await?)
    };
    let write_with_retries = async |address: String| {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let Err(error) = write_record(&address).await else {
                return tracing::info!(address, "the former bucket has a move record or no marker");
            };
            tracing::warn!(address, %error, "cannot record the move in the former bucket");
            node.runtime.sleep(RETRY_DELAY).await;
        }
        tracing::error!(
            address,
            "the former bucket has no move record, so a restore may accept it; unless it is the \
             current bucket under an earlier address, delete its markers"
        );
    };
    join_all(former_addresses.into_iter().map(&write_with_retries)).await;
}

/// Returns whether `id` is or was the store id in the history of `state`.
fn has_bound_id(state: &ClusterState, id: StoreId) -> bool {
    state.store_id() == Some(id) || state.is_store_id_replaced(id, Incarnation(u64::MAX))
}

/// Fails if the store of `engine` records a move that `state` does not know, and lacks the marker of that move.
/// A store that only changed its address has that marker, and so does a later copy of the new bucket.
pub(crate) async fn check_move_records(
    state: &ClusterState,
    engine: &SnapshotEngine,
) -> Result<(), RecoveryError> {
    if state.is_store_accepted() {
        return Ok(());
    }
    for id in engine.list_move_records().await? {
        if !has_bound_id(state, id) && !engine.find_marker(id).await? {
            return Err(RecoveryError::StoreMoved { id });
        }
    }
    Ok(())
}
