//! Control operations. Each is one synchronous step.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::MutexGuard;
use sandplane_lifecycle::{LeasePeriod, SnapshotId, VmSize};
use sandplane_testpoint::record_coverage;
use sandplane_vm::{AccessedPages, CaptureInfo, Device, MissingPages, RoaringBitmap, VmError};
use serde::{Deserialize, Serialize};

use crate::device_state::DeviceState;
use crate::dirty::DirtyTracker;
use crate::guest::{Phase, Run, State};
use crate::{CaptureNumber, Guest, Lease, Platform};

/// Orders the driver instances of one machine: a later instance compares greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DriverInstance(pub u64);

/// Exclusive access to a guest for the latest driver instance. The methods implement those of
/// [`sandplane_vm::Vm`] and [`sandplane_vm::Pager`] that have the same names.
pub struct Control<'a, P: Platform> {
    guest: &'a Guest<P>,
    state: MutexGuard<'a, State<P::Storage>>,
}

impl<P: Platform> Guest<P> {
    /// Starts a control operation of `instance`, and refuses all earlier instances from now on.
    pub fn lock_control(&self, instance: DriverInstance) -> Result<Control<'_, P>, VmError> {
        let mut state = self.state.lock();
        if state.phase == Phase::Exited {
            return Err(VmError::Exited);
        }
        if instance < state.latest_instance {
            record_coverage("control_from_replaced_driver");
            return Err(VmError::Failed("a later driver instance controls the VM".into()));
        }
        state.latest_instance = instance;
        Ok(Control { guest: self, state })
    }

    /// Returns the captured contents of `pages`. Fails if capture `number` has ended.
    pub fn read_capture(
        &self,
        number: CaptureNumber,
        device: Device,
        pages: &RoaringBitmap,
    ) -> Result<Bytes, VmError> {
        let data = self.state.lock().pages.read_capture(number, device, pages);
        data.map(Bytes::from).map_err(describe_failure("read captured pages"))
    }

    /// Ends capture `number` if it is still open.
    pub fn release_capture(&self, number: CaptureNumber) {
        let mut state = self.state.lock();
        if state.pages.get_open_capture() == Some(number) {
            state.pages.end_capture();
        }
    }
}

impl<P: Platform> Control<'_, P> {
    /// Makes a VM that has never run all zeros again, for a repeated `create_vm`.
    pub fn reset(mut self, size: VmSize) -> Result<(), VmError> {
        let existing_size = self.guest.geometry.size;
        if size != existing_size {
            return Err(VmError::Failed(format!("the VM already exists with {existing_size:?}")));
        }
        self.continue_restore()?;
        self.state.pages.clear().map_err(describe_failure("clear the VM"))
    }

    /// Writes restored pages. Fails once the VM has run.
    pub fn write_pages(
        mut self,
        device: Device,
        pages: &RoaringBitmap,
        data: &[u8],
    ) -> Result<(), VmError> {
        self.continue_restore()?;
        self.state.pages.restore(device, pages, data).map_err(describe_failure("write pages"))
    }

    /// Replaces the missing pages. Fails once the VM has run.
    pub fn mark_missing(mut self, missing: MissingPages) -> Result<(), VmError> {
        self.continue_restore()?;
        self.state.pages.mark_missing(missing).map_err(describe_failure("mark missing pages"))
    }

    /// Writes those of `pages` that are still missing, and returns them.
    pub fn install_pages(
        mut self,
        device: Device,
        pages: &RoaringBitmap,
        data: &[u8],
    ) -> Result<RoaringBitmap, VmError> {
        let installed = self.state.pages.install(device, pages, data);
        self.guest.faults.resolved.notify_waiters();
        let installed = installed.inspect_err(|error| self.guest.needs.record_write_error(error));
        installed.map_err(describe_failure("install pages"))
    }

    /// Writes those of `pages` that are lost. Returns the first that had other contents, at which the
    /// caller must end the VM.
    pub fn repair_pages(
        mut self,
        device: Device,
        pages: &RoaringBitmap,
        data: &[u8],
    ) -> Result<Option<u32>, VmError> {
        let result = self.state.pages.repair(device, pages, data);
        let result = result.inspect_err(|error| self.guest.needs.record_refused_repair(error));
        result.map_err(describe_failure("repair pages"))
    }

    /// Returns the pages that are still missing.
    pub fn get_missing_pages(self) -> MissingPages {
        self.state.pages.missing.clone()
    }

    /// Returns the pages accessed since the previous call.
    pub fn take_accessed_pages(mut self) -> AccessedPages {
        self.state.pages.accesses.take_pages()
    }

    /// Returns the number of pages that a capture with `parent` would hold.
    pub fn count_dirty_pages(mut self, parent: Option<SnapshotId>) -> u64 {
        self.guest.catch_up_between_requests(&mut self.state);
        self.state.pages.count_dirty_pages(parent)
    }

    /// Loads the device state and starts dirty tracking. Fails once the VM has run.
    pub fn finish_restore(
        mut self,
        device_state: &[u8],
        base: Option<SnapshotId>,
    ) -> Result<(), VmError> {
        self.continue_restore()?;
        self.state.device_state = DeviceState::decode(device_state, self.guest.geometry)?;
        self.state.pages.dirty = DirtyTracker::new(base);
        self.state.phase = Phase::Restored;
        Ok(())
    }

    /// Runs the VM while `lease` has an unexpired deadline for `period`. Returns the run's number.
    pub fn run(mut self, lease: Arc<dyn Lease>, period: LeasePeriod) -> Result<u64, VmError> {
        self.require_restored()?;
        let instance = self.state.latest_instance;
        if self.state.run.as_ref().is_some_and(|it| (it.instance, it.period) == (instance, period))
        {
            return Ok(self.state.ended_run_count);
        }
        self.guest.end_run(&mut self.state);
        self.state.run = Some(Run { lease, instance, period });
        self.state.phase = Phase::Started;
        self.state.background_clock = self.guest.platform.now();
        Ok(self.state.ended_run_count)
    }

    /// Freezes the VM.
    pub fn freeze(mut self) {
        self.guest.catch_up_between_requests(&mut self.state);
        self.guest.end_run(&mut self.state);
    }

    /// Returns whether the last of `run` and `freeze` was not `run`.
    pub fn is_frozen(self) -> bool {
        self.state.run.is_none()
    }

    /// Returns whether `run` was ever called.
    pub fn has_run(self) -> bool {
        self.state.phase == Phase::Started
    }

    /// Ends any earlier capture and starts a new one, without copying any page.
    pub fn capture(
        mut self,
        id: SnapshotId,
        parent: Option<SnapshotId>,
        force_full: bool,
    ) -> Result<(CaptureNumber, CaptureInfo), VmError> {
        self.require_restored()?;
        self.guest.catch_up_between_requests(&mut self.state);
        let (number, info) = self.state.pages.start_capture(id, parent, force_full)?;
        Ok((number, CaptureInfo { device_state: self.state.device_state.encode(), ..info }))
    }

    fn continue_restore(&mut self) -> Result<(), VmError> {
        if self.state.phase == Phase::Started {
            return Err(VmError::Failed("the VM already exists and has run".into()));
        }
        self.state.phase = Phase::Restoring;
        Ok(())
    }

    fn require_restored(&self) -> Result<(), VmError> {
        if self.state.phase == Phase::Restoring {
            return Err(VmError::Failed("the VM's restore has not finished".into()));
        }
        Ok(())
    }
}

pub(crate) fn describe_failure(action: &str) -> impl FnOnce(io::Error) -> VmError {
    move |error| VmError::Failed(format!("cannot {action}: {error}"))
}
