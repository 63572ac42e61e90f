//! Binding the cluster to one object store.
//!
//! Nodes neither upload to a store without the committed marker nor declare its objects missing. So
//! a wrong bucket or an unmounted volume delays evictions and resumes, but kills no session.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use sandplane_lifecycle::{ClusterState, Command, SnapshotOrigin, StoreId};
use sandplane_protocol::ApiError;
use sandplane_runtime::StoreError;
use sandplane_snapshot::{SnapshotEngine, StallError};
use sandplane_testpoint::{is_bug_planted, record_coverage};

use crate::node::Node;

const MARKER_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const MARKER_RETRY_DELAY: Duration = Duration::from_secs(1);
const UNBOUND_POLL_INTERVAL: Duration = Duration::from_millis(20);
const BOUND_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Number of sessions and templates whose objects are looked for before a store is adopted.
const SAMPLE_LENGTH: usize = 64;
const MAX_CONCURRENT_LISTINGS: usize = 16;

#[derive(Debug, thiserror::Error)]
enum BindingError {
    #[error(
        "it lacks this cluster's {0}; check the endpoint and bucket, or if its contents are lost \
         for good, restart one coordinator with --accept-empty-store"
    )]
    Missing(&'static str),
    #[error(
        "{claim_count} of {replica_count} replicas have reached it, and binding the cluster to it \
         needs a majority; check the endpoint and bucket of each replica"
    )]
    NoMajority { claim_count: usize, replica_count: usize },
    #[error(transparent)]
    Read(#[from] StoreError),
    #[error(transparent)]
    Stalled(#[from] StallError),
    #[error(transparent)]
    State(#[from] ApiError),
}

/// Returns the committed id of the cluster's store, once there is one.
pub(crate) async fn wait_for_store_id(node: &Node) -> StoreId {
    loop {
        if let Some(id) = node.read(ClusterState::store_id) {
            return id;
        }
        node.runtime.sleep(UNBOUND_POLL_INTERVAL).await;
    }
}

/// Gives `engines` each committed id.
pub(crate) async fn follow_store_id(node: &Node, engines: &[&SnapshotEngine]) {
    loop {
        let id = wait_for_store_id(node).await;
        engines.iter().for_each(|engine| engine.set_store_id(id));
        node.runtime.sleep(BOUND_POLL_INTERVAL).await;
    }
}

/// Checks this replica's store periodically, and binds the cluster to it when that is allowed.
pub(crate) async fn maintain_store_binding(node: &Node, engine: &SnapshotEngine) {
    let mut has_failed = false;
    loop {
        let result = ensure_store_binding(node, engine).await;
        match &result {
            // The first replica of a new cluster is always alone.
            Err(BindingError::NoMajority { .. }) if !has_failed => {}
            Err(error) => tracing::warn!(%error, "cannot use the object store"),
            Ok(()) => {}
        }
        has_failed = result.is_err();
        let delay = if has_failed { MARKER_RETRY_DELAY } else { MARKER_CHECK_INTERVAL };
        node.runtime.sleep(delay).await;
    }
}

async fn ensure_store_binding(node: &Node, engine: &SnapshotEngine) -> Result<(), BindingError> {
    let current_id = node.read(ClusterState::store_id);
    current_id.inspect(|&id| engine.set_store_id(id));
    if engine.has_cluster_marker().await? {
        return Ok(());
    }
    if let Some(id) = current_id.filter(|_| is_bug_planted("r15_replica_marks_its_store")) {
        return Ok(engine.write_cluster_marker(id).await?);
    }
    // One replica with a wrong setting must not move the cluster, even with `accept_empty_store`.
    let claim_count = engine.claim_store(node.config.replica.id).await?;
    let state = node.read_linearizable(Clone::clone).await?;
    if state.store_id() != current_id {
        return Ok(());
    }
    if !node.config.accept_empty_store {
        check_store_contents(&state, engine).await?;
    }
    let replica_count = node.config.replica.peers.len();
    if claim_count <= replica_count / 2 {
        return Err(BindingError::NoMajority { claim_count, replica_count });
    }
    // 53 bits are exact in every JSON parser.
    let id = StoreId::replace(current_id, node.runtime.random_u64() >> 11);
    engine.write_cluster_marker(id).await?;
    // A refusal means that another replica was first.
    if node.propose(Command::BindStore(id)).await?.is_ok() {
        record_coverage("store_bound");
        tracing::info!(store = %id, "the cluster is bound to the object store");
    }
    Ok(())
}

/// Fails unless `state` has no store id, and the store holds what `state` records.
///
/// The marker of a release without store ids is not enough, because any replica may have written it.
async fn check_store_contents(
    state: &ClusterState,
    engine: &SnapshotEngine,
) -> Result<(), BindingError> {
    if state.store_id().is_none() && !state.may_have_stored_data() {
        return Ok(());
    }
    if state.store_id().is_some() || !engine.has_any_marker().await? {
        return Err(BindingError::Missing("marker"));
    }
    let sample = sample_owners(state);
    let lookups = stream::iter(sample.clone()).map(async |origin| match &origin {
        SnapshotOrigin::Session { session, .. } if engine.has_tombstone(session).await? => Ok(true),
        _ => Ok::<_, BindingError>(engine.has_owner_objects(&origin).await?),
    });
    let results: Vec<_> = lookups.buffered(MAX_CONCURRENT_LISTINGS).try_collect().await?;
    let found_count = results.into_iter().filter(|&is_found| is_found).count();
    // Any session of a backup may have been deleted since.
    let required_count = if state.recovery_phase().is_some() { 1 } else { sample.len() / 2 + 1 };
    if found_count < required_count.min(sample.len()) {
        return Err(BindingError::Missing("recorded snapshots"));
    }
    Ok(())
}

/// Returns evenly spaced writers of the recorded templates and snapshots that are not damaged.
fn sample_owners(state: &ClusterState) -> Vec<SnapshotOrigin> {
    let templates = state.templates().filter(|it| !state.is_template_damaged(&it.name));
    let sessions = state.list_sessions(None, None, None).filter_map(|session| {
        Some(session.saved().filter(|saved| !saved.is_corrupt())?.snapshot.origin.clone())
    });
    let origins: Vec<_> = templates.map(|it| it.snapshot.origin.clone()).chain(sessions).collect();
    let step = origins.len().div_ceil(SAMPLE_LENGTH).max(1);
    origins.into_iter().step_by(step).collect()
}
