//! Deleting the objects of template builds whose name was never registered.
//!
//! Nothing distinguishes a failed build from a paused one. An upload that has stopped growing is
//! therefore first abandoned in the log, which makes its registration fail.

use sandplane_lifecycle::{ClusterState, Command, Refusal, TemplateName};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_snapshot::{SnapshotEngine, StallError, TemplateUploads};

use crate::DEFAULT_SWEEP_INTERVAL;
use crate::api::conversions::to_api_error;
use crate::node::Node;
use crate::recovery::{RecoveryError, check_marker, wait_for_engine};
use crate::store_records::TEMPLATE_STEP_TIMEOUT;
use crate::template_sweep::has_whole_log;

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
            && has_whole_log(node)
            && let Err(error) = delete_unchanged_uploads(node, engine, &mut uploads).await
        {
            node.collection_failure_count.inc();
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
            && let Ok(Ok(_)) = node.propose(Command::AbandonUpload(name.clone(), *upload_id)).await
        {
            tracing::info!(template = %name, upload_id, "deleting an upload that was never registered");
            engine.delete_abandoned_upload(name, *upload_id, keys).await?;
        }
    }
    Ok(())
}

/// Fails if the cluster from whose backup this one was restored has abandoned the upload since.
pub(crate) async fn check_upload_after_restore(
    node: &Node,
    name: &TemplateName,
    upload_id: u64,
) -> Result<(), ApiError> {
    let state = node.read_linearizable(ClusterState::clone).await?;
    if state.recovery_phase().is_some() {
        return Err(to_api_error(Refusal::Recovering));
    }
    if state.get_counter_floor() == 0 || state.templates().any(|it| it.name == *name) {
        return Ok(());
    }
    let read = async {
        let engine = wait_for_engine(node).await;
        check_marker(engine).await?;
        Ok::<_, RecoveryError>(engine.is_upload_abandoned(name, upload_id).await?)
    };
    let result = node.runtime.timeout(TEMPLATE_STEP_TIMEOUT, read).await;
    match result.map_err(|it| it.to_string()).and_then(|it| it.map_err(|it| it.to_string())) {
        Ok(false) => Ok(()),
        Ok(true) => Err(to_api_error(Refusal::UploadAbandoned(name.clone()))),
        Err(error) => Err(ErrorCode::Unavailable.with_message(format_args!(
            "cannot check in the object store whether the upload of {name} was deleted: {error}"
        ))),
    }
}
