//! Moving a VM's contents to the object store.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use sandplane_lifecycle::{
    Assignment, ManifestDigest, Observation, RecordHint, SessionLineage, SnapshotOrigin,
    UnreportedPlan, UnreportedSnapshot, UploadPlan,
};
use sandplane_snapshot::{UploadError, UploadOptions, UploadRequest};
use sandplane_testpoint::{is_bug_planted, record_coverage};
use sandplane_vm::{Vm, VmError};

use crate::host::{Host, VmSlot};
use crate::vm::access_sampler::create_hint;
use crate::vm::paging::{MissingPageSupply, RewriteStep, prepare_rewrite_step};

const ARCHIVE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Captures `vm` and uploads the capture. No timeout applies: a capture takes time in proportion to
/// the VM's size, and the engine retries for as long as the store fails.
pub(crate) async fn save_vm(
    host: Arc<Host>,
    slot: Arc<VmSlot>,
    vm: Arc<dyn Vm>,
    plan: UploadPlan,
) -> Observation {
    let started_at = host.runtime.now();
    let (session, epoch, id) = (&plan.assignment.session, plan.assignment.epoch, plan.id);
    match capture_and_upload(&host, &slot, &*vm, &plan).await {
        Ok(manifest) => {
            tracing::info!(%session, %epoch, snapshot = %id, elapsed = ?(host.runtime.now() - started_at), "snapshot stored");
            Observation::Uploaded(manifest)
        }
        Err(error) => {
            tracing::warn!(%session, %epoch, snapshot = %id, %error, "upload failed; the VM is kept");
            match error {
                UploadError::ParentCorrupt(_) => host.observe(&slot, Observation::DamageFound),
                UploadError::Capture(VmError::MissingPages { .. }) => {
                    host.observe(&slot, Observation::CaptureLacksPages);
                }
                UploadError::Capture(_) | UploadError::Invalid(_) => {}
            }
            Observation::UploadFailed
        }
    }
}

/// Performs [`Action::SaveUnreported`](sandplane_lifecycle::Action::SaveUnreported). After a failure the next one
/// follows in its own time, and the next checkpoint meets any lasting cause.
pub(crate) async fn save_unreported(
    host: Arc<Host>,
    slot: Arc<VmSlot>,
    vm: Arc<dyn Vm>,
    plan: UnreportedPlan,
) -> Observation {
    let UnreportedPlan { id, parent, saved_id, may_inherit_damage, assignment } = plan;
    let (session, parent_id) = (&assignment.session, parent.get_id_in(&assignment.session));
    let save = async {
        let mut snapshot = parent.clone();
        if let Some(id) = id {
            let baseline = parent_id.or(assignment.saved_id());
            let capture = vm.capture(id.to_unreported_capture(), baseline, false).await?;
            let request = UploadRequest {
                origin: SnapshotOrigin::Session { session: session.clone(), id },
                capture,
                parent: Some(parent),
                template: assignment.template.clone(),
                reuse_stored_packs: false,
            };
            let options = create_upload_options(&host, &slot, &assignment).await;
            snapshot = host.engine.upload_with_options(request, options).await?;
            tracing::info!(%session, snapshot = %id, "unreported snapshot stored");
        }
        let hint = UnreportedSnapshot {
            snapshot,
            saved_id,
            parent_id,
            may_inherit_damage,
            reboot_count: slot.machine.lock().get_reboot_count(),
            unix_millis: host.runtime.wall_time().as_millisecond(),
        };
        while host.engine.write_unreported_hint(&hint).await.is_err() {}
        Ok::<_, Box<dyn std::error::Error + Send + Sync>>(())
    };
    if let Err(error) = save.await {
        tracing::warn!(%session, %error, "cannot store an unreported snapshot");
    }
    Observation::UnreportedSaveEnded
}

async fn create_upload_options(
    host: &Host,
    slot: &VmSlot,
    assignment: &Assignment,
) -> UploadOptions {
    let vm_reboot_count = slot.machine.lock().get_reboot_count();
    UploadOptions {
        working_set: create_hint(host, slot).await,
        handle: slot.upload_handle.clone(),
        rewrite: None,
        lineage: Some(SessionLineage { vm_reboot_count, ..assignment.to_lineage() }),
        rollback_hint: wait_for_rollback_hint(host, slot).await,
    }
}

async fn capture_and_upload(
    host: &Host,
    slot: &VmSlot,
    vm: &dyn Vm,
    plan: &UploadPlan,
) -> Result<ManifestDigest, UploadError> {
    let UploadPlan { id, ref assignment, is_rewrite, reuse_stored_packs, .. } = *plan;
    let step = match select(pin!(prepare_capture(host, slot, vm, plan)), vm.wait_for_exit()).await {
        Either::Left((step, _)) => step,
        Either::Right(_) => return Err(UploadError::Capture(VmError::Exited)),
    };
    let is_full = matches!(&step, RewriteStep::Whole(supply) if supply.requires_full_capture());
    let capture = vm.capture(id, assignment.saved_id(), is_rewrite && is_full).await;
    if matches!(capture, Err(VmError::Failed(_))) {
        host.observe(slot, Observation::CaptureFailed);
    }
    let capture = capture.map_err(UploadError::Capture)?;
    let ((capture, rewrite, is_incremental), part) = match step {
        RewriteStep::Whole(supply) => {
            let unrepairable_pages = slot.unrepairable_pages.lock().clone();
            let (capture, rewrite) =
                supply.complete_capture(&host.engine, capture, &unrepairable_pages);
            let is_incremental = capture.info().is_incremental;
            ((capture, rewrite, is_incremental), None)
        }
        RewriteStep::Part(mut part) => {
            let result = part.complete_capture(host, slot, vm, id, capture).await;
            (result.map_err(UploadError::Capture)?, Some(part))
        }
    };
    if is_rewrite && is_incremental && !part.as_ref().is_some_and(|part| part.has_next_part()) {
        tracing::error!(vm = %slot.key, snapshot = %id, "the snapshot inherits pages that this host cannot read");
    }
    host.observe(slot, Observation::Captured { is_incremental });
    let request = UploadRequest {
        origin: SnapshotOrigin::Session { session: assignment.session.clone(), id },
        capture,
        parent: assignment.parent().cloned(),
        template: assignment.template.clone(),
        reuse_stored_packs,
    };
    let options = create_upload_options(host, slot, assignment).await;
    let options = UploadOptions { rewrite: is_rewrite.then_some(rewrite), ..options };
    let upload = pin!(host.engine.upload_with_options(request, options));
    match select(pin!(wait_for_replaceable_capture(slot)), upload).await {
        Either::Left((error, _)) => {
            host.observe(slot, Observation::CaptureUnreadable);
            Err(UploadError::Capture(error))
        }
        Either::Right((result, _)) => {
            let manifest = result?.manifest;
            *slot.rewrite_progress.lock() =
                part.and_then(|it| it.finish_upload(host.runtime.now()));
            Ok(manifest)
        }
    }
}

/// Returns the hint of the VM's current assignment, because a capture can hold writes that followed a
/// rollback which its plan predates. A recovery can undo a rollback until that is archived.
async fn wait_for_rollback_hint(host: &Host, slot: &VmSlot) -> Option<Box<RecordHint>> {
    loop {
        let (hint, is_awaiting_archive) = host.with_machine(slot, |machine, view| {
            let hint = machine.assignment().and_then(|assignment| assignment.rollback_hint.clone());
            (hint, machine.is_awaiting_archive(view))
        });
        if hint.is_none() || !is_awaiting_archive {
            return hint.filter(|_| !is_bug_planted("r14_manifest_omits_rollback"));
        }
        host.runtime.sleep(ARCHIVE_POLL_INTERVAL).await;
    }
}

/// Returns the error of a capture that stays unreadable, unless its VM has exited and so cannot be
/// captured again.
async fn wait_for_replaceable_capture(slot: &VmSlot) -> VmError {
    loop {
        let error = slot.upload_handle.wait_for_unreadable_capture().await;
        if !slot.machine.lock().has_exited() && !is_bug_planted("r8_unreadable_capture_is_kept") {
            record_coverage("unreadable_capture_replaced");
            return error;
        }
    }
}

/// Waits for `plan.delay`, and reads the missing pages if `plan` is a rewrite in one upload.
async fn prepare_capture(
    host: &Host,
    slot: &VmSlot,
    vm: &dyn Vm,
    plan: &UploadPlan,
) -> RewriteStep {
    slot.upload_handle.reset_progress(0);
    let progress = slot.rewrite_progress.lock().take().filter(|_| plan.rewrite_part.is_some());
    if !plan.delay.is_zero() {
        host.runtime.sleep(plan.delay).await;
    }
    if let Some(part) = plan.rewrite_part
        && let Some(step) = prepare_rewrite_step(host, slot, &plan.assignment, part, progress).await
    {
        return step;
    }
    let mut supply = MissingPageSupply::default();
    if plan.is_rewrite {
        let paging = slot.paging.lock().upgrade();
        if let Some(paging) = paging {
            supply = paging.supply_missing_pages().await;
        }
        if let Some(parent) = plan.assignment.parent() {
            let pages = slot.unrepairable_pages.lock().clone();
            // After a failure the VM is asked for these pages, and the upload fails if it lacks them.
            supply.locate_unrepairable_pages(&host.engine, parent, vm.geometry(), pages).await.ok();
        }
    }
    RewriteStep::Whole(supply)
}
