//! Moving a VM's contents to the object store.

use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::{Observation, SnapshotOrigin, UploadPlan};
use sandplane_snapshot::{UploadError, UploadOptions, UploadRequest};
use sandplane_vm::Capture;

use crate::access_sampler::create_hint;
use crate::host::{Host, VmSlot};

/// Delay before a failed upload is reported, which starts the next capture.
const UPLOAD_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Uploads `capture`. No timeout applies: the engine retries for as long as the store fails.
pub(crate) async fn upload_capture(
    host: Arc<Host>,
    slot: Arc<VmSlot>,
    plan: UploadPlan,
    capture: Arc<dyn Capture>,
) -> Observation {
    let started_at = host.runtime.now();
    let UploadPlan { id, assignment, reuse_stored_packs, .. } = plan;
    let (session, epoch) = (&assignment.session, assignment.epoch);
    let request = UploadRequest {
        origin: SnapshotOrigin::Session { session: session.clone(), id },
        capture,
        parent: assignment.parent().cloned(),
        template: assignment.template.clone(),
        reuse_stored_packs,
    };
    let options = UploadOptions {
        working_set: create_hint(&host, &slot).await,
        handle: slot.upload_handle.clone(),
        keeps_damaged_packs: slot.paging.has_unreadable_pages(),
    };
    match host.engine.upload_with_options(request, options).await {
        Ok(snapshot) => {
            tracing::info!(%session, %epoch, snapshot = %id, elapsed = ?(host.runtime.now() - started_at), "snapshot stored");
            Observation::Uploaded(snapshot.manifest)
        }
        Err(error) => {
            tracing::warn!(%session, %epoch, snapshot = %id, %error, "upload failed; the VM is kept");
            host.runtime.sleep(UPLOAD_RETRY_DELAY).await;
            Observation::UploadFailed {
                is_parent_corrupt: matches!(error, UploadError::ParentCorrupt(_)),
            }
        }
    }
}
