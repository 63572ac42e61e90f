//! Deleting the objects of template builds whose name was never registered.
//!
//! Nothing distinguishes a failed build from a paused one. An upload that has stopped growing is
//! therefore first abandoned in the log, which makes its registration fail.

use sandplane_lifecycle::CatalogCommand;
use sandplane_snapshot::{SnapshotEngine, StallError, TemplateUploads};

use crate::DEFAULT_SWEEP_INTERVAL;
use crate::gate::RecoveryGate;
use crate::node::Node;

/// A short `sweep_interval` must not end a build that is only slow.
const MAX_SWEEPS_PER_LISTING: u32 = 12;

/// As the leader, deletes each upload with an unregistered name that two listings in a row find unchanged.
pub(crate) async fn sweep_unregistered_uploads(node: &Node, engine: &SnapshotEngine) {
    let sweep_interval = node.config.sweep_interval;
    let max_interval = sweep_interval.saturating_mul(MAX_SWEEPS_PER_LISTING);
    let interval = DEFAULT_SWEEP_INTERVAL.clamp(sweep_interval, max_interval);
    let mut uploads = TemplateUploads::new();
    loop {
        node.runtime.sleep(interval).await;
        if node.replica.leader_term().is_some()
            && node.has_whole_log()
            && let Err(error) = delete_unchanged_uploads(node, engine, &mut uploads).await
        {
            node.collection.failure_count.inc();
            tracing::warn!(%error, "cannot delete the objects of unregistered template builds");
        }
    }
}

/// Replaces `uploads`, which is the previous listing.
async fn delete_unchanged_uploads(
    node: &Node,
    engine: &SnapshotEngine,
    uploads: &mut TemplateUploads,
) -> Result<(), StallError> {
    let previous_uploads = std::mem::replace(uploads, engine.list_template_uploads().await?);
    uploads.retain(|(name, _), _| node.read(|state| state.templates().all(|it| it.name != *name)));
    for (upload @ (name, upload_id), keys) in uploads.iter() {
        // A registration that only the store has shows a loss of the log that is not detected yet.
        if previous_uploads.get(upload) == Some(keys)
            && engine.read_template_records(|it| it == name).await?.is_empty()
            && let Ok(Ok(_)) =
                node.propose(CatalogCommand::AbandonUpload(name.clone(), *upload_id)).await
        {
            tracing::info!(template = %name, upload_id, "deleting an upload that was never registered");
            engine.delete_abandoned_upload(name, *upload_id, keys).await?;
        }
    }
    Ok(())
}
