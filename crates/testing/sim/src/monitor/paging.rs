//! Checks of VMs that run before all of their pages are loaded.

use std::sync::Arc;

use sandplane_lifecycle::{Session, SnapshotId};
use sandplane_vm::{Device, Geometry, RoaringBitmap};
use sandplane_vm_sim::SimVm;

use super::preloaded::PreloadedSnapshots;
use super::restore::restore_reference_vm;
use super::truth::{SessionTruth, VmTruth};
use super::{Finding, Monitor, require};

pub(crate) fn has_missing_pages(process: &SimVm) -> bool {
    process.get_missing_pages().iter().any(|pages| !pages.is_empty())
}

impl Monitor {
    /// Restores in full what `process` was restored from: the saved snapshot if that is `base`, or
    /// the template. `None` means that `base` is outdated, so that the VM cannot be activated.
    pub(super) fn create_reference(
        &self,
        preloaded: &PreloadedSnapshots,
        record: Option<&Session>,
        process: &SimVm,
        base: Option<SnapshotId>,
    ) -> Option<Arc<SimVm>> {
        let record = record?;
        let snapshot = match base {
            Some(id) => &record.saved().filter(|saved| saved.id == id)?.snapshot,
            None => &record.spec().template.as_ref()?.snapshot,
        };
        let geometry = Geometry { size: record.spec().size, page_bytes: self.page_bytes };
        let cluster = &process.key().cluster;
        let reference = match preloaded.get(&snapshot.manifest) {
            Some(shared) => shared.vm.clone(),
            None => restore_reference_vm(&self.store, cluster, snapshot, geometry).ok()?.0,
        };
        process.set_reference(reference.clone());
        Some(reference)
    }

    /// Checks that the installed `pages` are those of the snapshot that the VM was restored from.
    pub(super) fn check_installed_pages(
        &self,
        vm: &VmTruth,
        process: &SimVm,
        device: Device,
        pages: &RoaringBitmap,
    ) -> Result<(), Finding> {
        let Some(reference) = &vm.reference else { return Ok(()) };
        let mut pages = pages.iter();
        while let Some(run) = pages.next_range() {
            let offset = u64::from(*run.start()) * u64::from(self.page_bytes);
            let length = run.clone().count() * self.page_bytes as usize;
            let read_run = |vm: &SimVm| vm.read_bytes(device, offset, length);
            require!(
                read_run(process) == read_run(reference),
                P1,
                "restored_contents_differ",
                "{device:?} pages {run:?} were installed in VM {}, but differ from its snapshot",
                vm.key.vm
            );
        }
        Ok(())
    }
}

/// Checks that the deleted object `key` is not one from which the activated VM loads its pages.
/// The record of that snapshot can be lost with the coordinators' state.
pub(super) fn check_page_source(
    truth: &SessionTruth,
    record: Option<&Session>,
    key: &str,
) -> Result<(), Finding> {
    let is_base_object = truth.base.as_ref().is_some_and(|base| base.keys.contains(key));
    let vm = truth.get_activated_vm().filter(|vm| {
        is_base_object && record.and_then(super::find_activated_vm) == Some(vm.key.vm)
    });
    require!(
        !vm.and_then(|vm| vm.process.as_deref()).is_some_and(has_missing_pages),
        P1,
        "page_source_deleted",
        "{key} was deleted, but VM {:?} has yet to load pages of that snapshot",
        truth.activated_id
    );
    Ok(())
}
