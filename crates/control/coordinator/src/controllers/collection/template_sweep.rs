//! Deleting the objects of template builds that were interrupted, or that lost their name to another.
//!
//! A name is registered once, so no other upload of it can ever be used. That holds only while the
//! log is whole: after a restore, sessions can refer to an upload that the backup did not have.

use sandplane_snapshot::{DeleteError, SnapshotEngine};

use crate::gate::RecoveryGate;
use crate::node::Node;

/// As the leader, sweeps the registered templates once in each `sweep_interval`.
pub(crate) async fn sweep_templates(node: &Node, engine: &SnapshotEngine) {
    loop {
        node.runtime.sleep(node.config.sweep_interval).await;
        if node.replica.leader_term().is_some()
            && let Err(error) = delete_abandoned_uploads(node, engine).await
        {
            node.collection.failure_count.inc();
            tracing::warn!(%error, "cannot delete the objects of abandoned template builds");
        }
    }
}

async fn delete_abandoned_uploads(node: &Node, engine: &SnapshotEngine) -> Result<(), DeleteError> {
    let templates: Vec<_> =
        node.read(|state| state.templates().map(|it| it.snapshot.origin.clone()).collect());
    for registered in templates {
        if node.has_whole_log() {
            engine.delete_other_template_uploads(&registered).await?;
        }
    }
    Ok(())
}
