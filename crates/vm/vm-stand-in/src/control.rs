//! Control operations for a driver that has no VM process, and may call them on any thread.

use std::ops::Deref;
use std::sync::Arc;

use parking_lot::MutexGuard;
use sandplane_lifecycle::{LeasePeriod, SnapshotId};
use sandplane_page_store::{CaptureNumber, Control, DriverInstance, Lease};
use sandplane_vm::{CaptureInfo, VmError};

use crate::device_state::DeviceState;
use crate::guest::State;
use crate::{Guest, Platform};

/// A [`Control`] that excludes the guest's changes, and adds its device state and background writes to
/// the methods of the same names.
pub struct GuestControl<'a, P: Platform> {
    guest: &'a Guest<P>,
    state: MutexGuard<'a, State>,
    control: Control<'a, P::Storage>,
}

impl<P: Platform> Guest<P> {
    /// Starts a control operation of `instance`, and refuses all earlier instances from now on.
    pub fn lock_control(&self, instance: DriverInstance) -> Result<GuestControl<'_, P>, VmError> {
        let state = self.state.lock();
        Ok(GuestControl { guest: self, state, control: self.vm.start_control(instance)? })
    }
}

impl<'a, P: Platform> Deref for GuestControl<'a, P> {
    type Target = Control<'a, P::Storage>;

    fn deref(&self) -> &Self::Target {
        &self.control
    }
}

impl<P: Platform> GuestControl<'_, P> {
    /// See [`Control::count_dirty_pages`].
    pub fn count_dirty_pages(mut self, parent: Option<SnapshotId>) -> u64 {
        self.guest.catch_up_between_requests(&mut self.state);
        self.control.count_dirty_pages(parent)
    }

    /// See [`Control::finish_restore`].
    pub fn finish_restore(
        mut self,
        device_state: &[u8],
        base: Option<SnapshotId>,
    ) -> Result<(), VmError> {
        self.control.continue_restore()?;
        self.state.device_state = DeviceState::decode(device_state, self.guest.geometry())?;
        self.control.finish_restore(base)
    }

    /// See [`Control::run`].
    pub fn run(mut self, lease: Arc<dyn Lease>, period: LeasePeriod) -> Result<u64, VmError> {
        let run_number = self.control.run(lease, period)?;
        self.state.follow_run(run_number, self.guest.platform.now());
        Ok(run_number)
    }

    /// See [`Control::freeze`].
    pub fn freeze(mut self) {
        self.guest.catch_up_between_requests(&mut self.state);
        self.control.freeze();
    }

    /// See [`Control::capture`].
    pub fn capture(
        mut self,
        id: SnapshotId,
        parent: Option<SnapshotId>,
        force_full: bool,
    ) -> Result<(CaptureNumber, CaptureInfo), VmError> {
        self.guest.catch_up_between_requests(&mut self.state);
        let (number, info) = self.control.capture(id, parent, force_full)?;
        Ok((number, CaptureInfo { device_state: self.state.device_state.encode(), ..info }))
    }
}
