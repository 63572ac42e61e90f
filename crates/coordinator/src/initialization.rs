//! Giving a new cluster its id, and marking its object store.

use std::time::Duration;

use sandplane_lifecycle::{ClusterId, Command};
use sandplane_snapshot::SnapshotEngine;

use crate::node::Node;

const INITIALIZE_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MARKER_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Returns the cluster's id. The first leader of a new cluster proposes one.
pub(crate) async fn initialize_cluster(node: &Node) -> ClusterId {
    loop {
        if let Some(id) = node.read(|state| state.id().cloned()) {
            return id;
        }
        if node.replica.leader_term().is_some() {
            let id = format!("{:016x}", node.runtime.random_u64())
                .parse()
                .expect("hexadecimal is a valid name");
            let command =
                Command::Initialize { id, store_location: node.config.store_location.clone() };
            if node.propose(command).await.is_ok() {
                continue;
            }
        }
        node.runtime.sleep(INITIALIZE_POLL_INTERVAL).await;
    }
}

/// Keeps the cluster's marker in the store with which the cluster was initialized.
///
/// Hosts neither upload to a store without the marker nor declare its objects missing. So a wrong
/// endpoint or bucket, even on every node, delays evictions and resumes but kills no session.
pub(crate) async fn maintain_store_marker(node: &Node, engine: &SnapshotEngine) {
    let configured = &node.config.store_location;
    let expected = node.read(|state| state.store_location().to_owned());
    loop {
        let result = match engine.has_cluster_marker().await {
            Ok(true) => Ok(()),
            Ok(false) if *configured == expected => {
                engine.write_cluster_marker().await.map_err(|error| error.to_string())
            }
            Ok(false) => Err(format!(
                "it has no marker of this cluster, which was initialized with {expected}"
            )),
            Err(error) => Err(error.to_string()),
        };
        if let Err(cause) = &result {
            tracing::warn!(store = configured, cause, "cannot use the object store");
        }
        let delay = if result.is_ok() { MARKER_CHECK_INTERVAL } else { MARKER_CHECK_INTERVAL / 10 };
        node.runtime.sleep(delay).await;
    }
}
