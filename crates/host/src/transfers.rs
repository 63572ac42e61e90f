//! Moving a VM's contents from and to the object store.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sandplane_lifecycle::{Assignment, Observation, RestoreFailure, SnapshotOrigin, UploadPlan};
use sandplane_snapshot::{RestoreError, UploadError, UploadOptions, UploadRequest};
use sandplane_vm::{Capture, Vm};

use crate::access_sampler::create_hint;
use crate::host::{Host, VmSlot};

/// Delay before a failed upload is reported, which starts the next capture.
const UPLOAD_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Creates the VM and restores the snapshot that its assignment names.
pub(crate) async fn restore_vm(
    host: Arc<Host>,
    slot: Arc<VmSlot>,
    assignment: Arc<Assignment>,
) -> Observation {
    let started_at = host.runtime.now();
    let (session, epoch) = (&assignment.session, assignment.epoch);
    match create_restored_vm(&host, &slot, &assignment).await {
        Ok(vm) => {
            tracing::info!(%session, %epoch, elapsed = ?(host.runtime.now() - started_at), "VM restored");
            *slot.vm.lock() = Some(vm);
            Observation::Restored
        }
        Err(error) => {
            let is_corrupt = matches!(error, RestoreError::Corrupt(_));
            match is_corrupt {
                true => tracing::error!(%session, %epoch, %error, "restore failed"),
                false => tracing::warn!(%session, %epoch, %error, "restore failed"),
            }
            Observation::RestoreFailed(RestoreFailure::new(is_corrupt, error.to_string()))
        }
    }
}

async fn create_restored_vm(
    host: &Host,
    slot: &VmSlot,
    assignment: &Assignment,
) -> Result<Arc<dyn Vm>, RestoreError> {
    let vm =
        host.driver.create_vm(&slot.key, assignment.size).await.map_err(RestoreError::Writer)?;
    let device_state = match assignment.parent() {
        Some(snapshot) => host.engine.restore(snapshot, vm.geometry(), vm.clone()).await?,
        None => Bytes::new(),
    };
    vm.finish_restore(device_state, assignment.saved_id()).await.map_err(RestoreError::Writer)?;
    Ok(vm)
}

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
        keeps_damaged_packs: false,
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
