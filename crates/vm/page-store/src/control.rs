//! A driver's control operations. Each is one synchronous step.

use std::sync::Arc;

use sandplane_lifecycle::{LeasePeriod, SnapshotId, VmSize};
use sandplane_vm::{
    AccessedPages, CaptureInfo, Device, Geometry, MissingPages, RoaringBitmap, VmError, VmFailure,
    describe_failure,
};

use crate::run_state::Phase;
use crate::{CaptureNumber, DriverInstance, Lease, PageStore, RunState, Storage};

/// The pages and the run state of one VM.
pub struct VmState<S> {
    /// Its memory and disk.
    pub pages: PageStore<S>,
    /// Whether its guest may execute.
    pub run: RunState,
}

/// Access to a VM for the latest driver instance. The methods implement those of
/// [`sandplane_vm::Vm`] and [`sandplane_vm::Pager`] that have the same names.
pub struct Control<'a, S>(&'a VmState<S>);

impl<S: Storage> VmState<S> {
    /// Creates a frozen VM on zeroed `storage`. `geometry` has passed
    /// [`validate_geometry`](crate::validate_geometry).
    pub fn new(storage: S, geometry: Geometry) -> Self {
        Self { pages: PageStore::new(storage, geometry), run: RunState::default() }
    }

    /// Starts a control operation of `instance`, and refuses all earlier instances from now on. The
    /// caller runs one at a time.
    pub fn start_control(&self, instance: DriverInstance) -> Result<Control<'_, S>, VmError> {
        self.run.admit_instance(instance).map(|()| Control(self))
    }

    /// Stops the VM for good, as the end of its process would.
    pub fn exit(&self) {
        self.end_run();
        self.run.set_phase(Phase::Exited);
    }

    fn end_run(&self) {
        if self.run.end_run() {
            self.pages.wake_accesses();
        }
    }
}

impl<S: Storage> Control<'_, S> {
    /// Makes a VM that has never run all zeros again, for a repeated `create_vm`.
    pub fn reset(&self, size: VmSize) -> Result<(), VmError> {
        let existing_size = self.0.pages.geometry().size;
        if size != existing_size {
            return Err(VmFailure::ExistsWithSize(existing_size).into());
        }
        self.continue_restore()?;
        self.0.pages.lock().clear().map_err(describe_failure("clear the VM"))
    }

    /// Writes restored pages. Fails once the VM has run.
    pub fn write_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: &[u8],
    ) -> Result<(), VmError> {
        self.continue_restore()?;
        self.validate_page_data(device, pages, data)?;
        self.0.pages.lock().restore(device, pages, data).map_err(describe_failure("write pages"))
    }

    /// Like [`Self::write_pages`], but the pages are dirty once the restore has finished.
    pub fn write_unsaved_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: &[u8],
    ) -> Result<(), VmError> {
        self.write_pages(device, pages, data)?;
        self.0.pages.lock().unsaved[device as usize] |= pages;
        Ok(())
    }

    /// Replaces the missing pages. Fails once the VM has run.
    pub fn mark_missing(&self, missing: MissingPages) -> Result<(), VmError> {
        self.continue_restore()?;
        for (device, pages) in Device::ALL.into_iter().zip(&missing.pages) {
            self.validate_page_indexes(device, pages)?;
        }
        self.0.pages.lock().mark_missing(missing).map_err(describe_failure("mark missing pages"))
    }

    /// Writes those of `pages` that are still missing, and returns them.
    pub fn install_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: &[u8],
    ) -> Result<RoaringBitmap, VmError> {
        self.validate_page_data(device, pages, data)?;
        let store = &self.0.pages;
        let installed = store.lock().install(device, pages, data);
        store.wake_accesses();
        let installed = installed.inspect_err(|error| store.needs().record_write_error(error));
        installed.map_err(describe_failure("install pages"))
    }

    /// Records that an agent has copied the missing ones of the memory `pages` through `target`. Returns
    /// `false`, and leaves them missing, if the storage has revoked that.
    pub fn confirm_install(&self, target: u64, pages: &RoaringBitmap) -> Result<bool, VmError> {
        self.validate_page_indexes(Device::Memory, pages)?;
        let result = self.0.pages.lock().confirm_install(target, pages);
        self.0.pages.wake_accesses();
        result.map_err(describe_failure("install pages"))
    }

    /// Writes those of `pages` that are lost. Returns the first that had other contents, at which the
    /// caller must end the VM.
    pub fn repair_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: &[u8],
    ) -> Result<Option<u32>, VmError> {
        self.validate_page_data(device, pages, data)?;
        let store = &self.0.pages;
        let result = store.lock().repair(device, pages, data);
        let result = result.inspect_err(|error| store.needs().record_refused_repair(error));
        result.map_err(describe_failure("repair pages"))
    }

    /// Returns the pages that are still missing.
    pub fn get_missing_pages(&self) -> MissingPages {
        self.0.pages.get_missing_pages()
    }

    /// Returns the pages accessed since the previous call.
    pub fn take_accessed_pages(&self) -> AccessedPages {
        self.0.pages.lock().accesses.take_pages()
    }

    /// Returns the number of pages that a capture with `parent` would hold.
    pub fn count_dirty_pages(&self, parent: Option<SnapshotId>) -> u64 {
        self.0.pages.collect_guest_writes();
        self.0.pages.lock().count_dirty_pages(parent)
    }

    /// Starts dirty tracking relative to the restored contents. Fails once the VM has run.
    pub fn finish_restore(&self, base: Option<SnapshotId>) -> Result<(), VmError> {
        self.continue_restore()?;
        self.0.pages.lock().finish_restore(base);
        self.0.run.set_phase(Phase::Restored);
        Ok(())
    }

    /// Runs the VM while `lease` has an unexpired deadline for `period`. Returns the run's number.
    pub fn run(&self, lease: Arc<dyn Lease>, period: LeasePeriod) -> Result<u64, VmError> {
        self.require_restored()?;
        if !self.0.run.is_current_run(period) {
            self.0.end_run();
            self.0.pages.lock().storage.prepare_run();
            self.0.run.start_run(lease, period);
        }
        Ok(self.0.run.get_run_number())
    }

    /// Freezes the VM.
    pub fn freeze(&self) {
        self.0.end_run();
    }

    /// Returns whether the last of `run` and `freeze` was not `run`.
    pub fn is_frozen(&self) -> bool {
        self.0.run.is_frozen()
    }

    /// Returns whether `run` was ever called.
    pub fn has_run(&self) -> bool {
        self.0.run.get_phase() == Phase::Started
    }

    /// Ends any earlier capture and starts a new one, without copying any page. The result has no
    /// device state.
    pub fn capture(
        &self,
        id: SnapshotId,
        parent: Option<SnapshotId>,
        force_full: bool,
    ) -> Result<(CaptureNumber, CaptureInfo), VmError> {
        self.require_restored()?;
        self.0.pages.collect_guest_writes();
        self.0.pages.lock().start_capture(id, parent, force_full)
    }

    /// Returns the VM to its restore. Fails once it has run.
    pub fn continue_restore(&self) -> Result<(), VmError> {
        if self.has_run() {
            return Err(VmFailure::AlreadyRun.into());
        }
        self.0.run.set_phase(Phase::Restoring);
        Ok(())
    }

    fn require_restored(&self) -> Result<(), VmFailure> {
        if self.0.run.get_phase() == Phase::Restoring {
            return Err(VmFailure::RestoreUnfinished);
        }
        Ok(())
    }

    fn validate_page_indexes(
        &self,
        device: Device,
        pages: &RoaringBitmap,
    ) -> Result<(), VmFailure> {
        let page_count = self.0.pages.geometry().page_count(device);
        match pages.max() {
            Some(page) if u64::from(page) >= page_count => {
                Err(VmFailure::PageOutOfRange { page, page_count })
            }
            _ => Ok(()),
        }
    }

    fn validate_page_data(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: &[u8],
    ) -> Result<(), VmFailure> {
        self.validate_page_indexes(device, pages)?;
        self.0.pages.geometry().validate_data_length(pages, data)
    }
}
