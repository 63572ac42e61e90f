//! Giving a cluster its id and the latest rules, and marking its object store.

use std::time::Duration;

use sandplane_lifecycle::{ClusterId, ClusterState, Command, RulesVersion};
use sandplane_protocol::ApiError;
use sandplane_runtime::StoreError;
use sandplane_snapshot::{SnapshotEngine, StallError};

use crate::node::Node;

const INITIALIZE_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MARKER_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const MARKER_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
enum MarkerError {
    #[error(
        "it lacks this cluster's marker; check the endpoint and bucket, or if its contents are lost \
         for good, restart one coordinator with --accept-empty-store"
    )]
    Missing,
    #[error(transparent)]
    Read(#[from] StoreError),
    #[error(transparent)]
    Write(#[from] StallError),
    #[error(transparent)]
    State(#[from] ApiError),
}

/// Returns the cluster's id, once it has one and follows the latest rules. The leader proposes both.
pub(crate) async fn initialize_cluster(node: &Node) -> ClusterId {
    loop {
        let (id, version) = node.read(|state| (state.id().cloned(), state.rules_version()));
        let is_latest = version == RulesVersion::LATEST;
        if let Some(id) = id.filter(|_| is_latest) {
            return id;
        }
        if node.replica.leader_term().is_some() {
            let command = if is_latest {
                let id = format!("{:016x}", node.runtime.random_u64());
                Command::Initialize(id.parse().expect("hexadecimal is a valid name"))
            } else {
                Command::UpgradeRules(RulesVersion::LATEST)
            };
            if node.propose(command).await.is_ok() {
                continue;
            }
        }
        node.runtime.sleep(INITIALIZE_POLL_INTERVAL).await;
    }
}

/// Writes the cluster's marker to a store that lacks it, while the cluster has stored nothing.
///
/// Hosts neither upload to a store without the marker nor declare its objects missing. So a wrong
/// bucket or an unmounted volume delays evictions and resumes, but kills no session.
pub(crate) async fn maintain_store_marker(node: &Node, engine: &SnapshotEngine) {
    loop {
        let result = ensure_store_marker(node, engine).await;
        if let Err(error) = &result {
            tracing::warn!(%error, "cannot use the object store");
        }
        let delay = if result.is_ok() { MARKER_CHECK_INTERVAL } else { MARKER_RETRY_DELAY };
        node.runtime.sleep(delay).await;
    }
}

async fn ensure_store_marker(node: &Node, engine: &SnapshotEngine) -> Result<(), MarkerError> {
    if engine.has_cluster_marker().await? {
        return Ok(());
    }
    // A backup does not show what was stored after it.
    let may_have_data =
        |state: &ClusterState| state.has_stored_data() || state.recovery_phase().is_some();
    if !node.config.accept_empty_store && node.read_linearizable(may_have_data).await? {
        return Err(MarkerError::Missing);
    }
    Ok(engine.write_cluster_marker().await?)
}
