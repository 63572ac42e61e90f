//! Creating a VM from its session's snapshot or template.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{select, try_join3};
use sandplane_lifecycle::{
    Assignment, Observation, RestoreFailure, RestoreFailureKind, SnapshotRef,
};
use sandplane_snapshot::{RestoreError, write_vm_lineage};
use sandplane_testpoint::is_bug_planted;
use sandplane_vm::{Vm, VmError, VmSpec};

use crate::RestoreMode;
use crate::host::{Host, VmSlot};
use crate::metrics::restores::RestorePhase;
use crate::vm::migration::destination::receive_vm;
use crate::vm::paging::start_paging;
use crate::vm::records::keep_base_manifest;

#[derive(Debug, thiserror::Error)]
enum StartError {
    #[error(
        "the snapshot has {required_bytes} bytes of disk pages, but the host's disk has only {usable_bytes} available"
    )]
    NoSpace { required_bytes: u64, usable_bytes: u64 },
    #[error(transparent)]
    Restore(#[from] RestoreError),
    #[error("cannot receive the VM: {}", .0.message)]
    Migration(sandplane_protocol::ApiError),
}

/// Creates the VM and restores the snapshot that its assignment names.
pub(crate) async fn restore_vm(
    host: Arc<Host>,
    slot: Arc<VmSlot>,
    assignment: Arc<Assignment>,
) -> Observation {
    let started_at = host.runtime.now();
    let (session, epoch) = (&assignment.session, assignment.epoch);
    let restore = create_restored_vm(&host, &slot, &assignment);
    match host.measure_phase(RestorePhase::Total, restore).await {
        Ok(vm) => {
            tracing::info!(%session, %epoch, elapsed = ?(host.runtime.now() - started_at), "VM restored");
            *slot.vm.lock() = Some(vm);
            Observation::Restored
        }
        Err(error) => {
            tracing::warn!(%session, %epoch, %error, "restore failed");
            let kind = match error {
                StartError::Restore(RestoreError::Corrupt(_)) => RestoreFailureKind::DamagedRead,
                StartError::NoSpace { .. } => RestoreFailureKind::NoSpace,
                _ => RestoreFailureKind::Other,
            };
            Observation::RestoreFailed(RestoreFailure::new(kind, error.to_string()))
        }
    }
}

async fn create_restored_vm(
    host: &Arc<Host>,
    slot: &Arc<VmSlot>,
    assignment: &Assignment,
) -> Result<Arc<dyn Vm>, StartError> {
    // The cache could supply a snapshot that is older than those in this host's store.
    if assignment.saved.is_some()
        && host.engine.is_marker_unconfirmed()
        && !host.engine.read_cluster_marker().await.map_err(RestoreError::from)?
    {
        return Err(RestoreError::MarkerMissing.into());
    }
    if let Some(saved) = assignment.saved.as_ref().filter(|_| assignment.is_verification_required)
        && !is_bug_planted("r22_rollback_skips_verification")
    {
        host.engine.verify_with_cached_template(saved).await?;
    }
    match (assignment.parent(), host.config.restore_mode) {
        (Some(snapshot), RestoreMode::Lazy) => {
            restore_lazily(host, slot, assignment, snapshot).await
        }
        _ => {
            restore_eagerly(host, slot, create_vm(host, slot, assignment).await?, assignment).await
        }
    }
}

/// Awaits a `phase` that the driver carries out, and shows its age to the leader's probes.
async fn run_driver_phase<T>(
    host: &Host,
    slot: &VmSlot,
    phase: RestorePhase,
    operation: impl Future<Output = Result<T, VmError>>,
) -> Result<T, RestoreError> {
    let result = host.measure_phase(phase, slot.driver_progress.track(operation)).await;
    result.map_err(RestoreError::Writer)
}

async fn finish_restore(
    host: &Host,
    slot: &VmSlot,
    vm: &dyn Vm,
    device_state: Bytes,
    assignment: &Assignment,
) -> Result<(), StartError> {
    let (device_state, handover) = match assignment.migration {
        Some(vms) => {
            receive_vm(host, slot, vm, assignment, vms).await.map_err(StartError::Migration)?
        }
        None => (device_state, None),
    };
    let finish = async {
        vm.finish_restore(device_state, assignment.saved_id()).await?;
        // The report of this restore can destroy the source, so a recovery must not take the VM for disposable.
        match handover.filter(|_| !is_bug_planted("r34_recovery_destroys_destination")) {
            Some(handover) => host.driver.write_handover(&slot.key, handover).await,
            None => Ok(()),
        }
    };
    Ok(run_driver_phase(host, slot, RestorePhase::DeviceState, finish).await?)
}

async fn create_vm(
    host: &Host,
    slot: &VmSlot,
    assignment: &Assignment,
) -> Result<Arc<dyn Vm>, RestoreError> {
    slot.driver_progress.track(host.agent_record.clone()).await;
    let (platform, network_policy) =
        (assignment.platform.clone(), assignment.network.get_policy().clone());
    let create = host
        .driver
        .create_vm(&slot.key, VmSpec { size: assignment.size, platform, network_policy });
    run_driver_phase(host, slot, RestorePhase::CreateVm, create).await
}

async fn restore_eagerly(
    host: &Host,
    slot: &VmSlot,
    vm: Arc<dyn Vm>,
    assignment: &Assignment,
) -> Result<Arc<dyn Vm>, StartError> {
    let write_lineage = write_vm_lineage(&*vm, assignment.to_lineage());
    slot.driver_progress.track(write_lineage).await.map_err(RestoreError::Writer)?;
    let writer = slot.driver_progress.wrap(vm.clone());
    let device_state = match assignment.parent() {
        Some(snapshot) => host.engine.restore(snapshot, vm.geometry(), writer).await?,
        None => Bytes::new(),
    };
    finish_restore(host, slot, &*vm, device_state, assignment).await?;
    Ok(vm)
}

async fn restore_lazily(
    host: &Arc<Host>,
    slot: &Arc<VmSlot>,
    assignment: &Assignment,
    snapshot: &SnapshotRef,
) -> Result<Arc<dyn Vm>, StartError> {
    let peer = host.create_peer(assignment);
    slot.peer.lock().clone_from(&peer);
    let open = host.engine.open_snapshot_with_peer(snapshot, assignment.template.as_ref(), peer);
    let open = host.measure_phase(RestorePhase::Manifest, open);
    let (open_snapshot, vm, usable_bytes) =
        try_join3(open, create_vm(host, slot, assignment), host.measure_usable_bytes().map(Ok))
            .await?;
    // The restore would complete, and the guest's reads would then wait for space.
    let required_bytes = open_snapshot.count_own_disk_bytes();
    if let Some(usable_bytes) = usable_bytes.filter(|&bytes| bytes < required_bytes) {
        return Err(StartError::NoSpace { required_bytes, usable_bytes });
    }
    let Some(pager) = vm.get_pager() else {
        drop(open_snapshot);
        return restore_eagerly(host, slot, vm, assignment).await;
    };
    let manifest_copy = open_snapshot.get_manifest_copy();
    let open_snapshot = open_snapshot.with_lineage(assignment.to_lineage());
    let pager = slot.driver_progress.wrap(pager);
    let (loader, install) = open_snapshot.start_restore(pager, vm.geometry()).await?;
    let fault_error =
        pin!(start_paging(host, slot, &vm, Some(loader)).map(|error| Err(error.into())));
    let device_state = host.measure_phase(RestorePhase::WorkingSet, install).await?;
    // Loading the device state can fault, and would wait forever for a page that cannot be loaded.
    select(pin!(finish_restore(host, slot, &*vm, device_state, assignment)), fault_error)
        .await
        .factor_first()
        .0?;
    if let Some(data) = manifest_copy {
        keep_base_manifest(host, slot, data);
    }
    Ok(vm)
}
