//! The guest's state, and whether it may run.

use std::sync::Arc;

use parking_lot::Mutex;
use sandplane_lifecycle::{Instant, LeasePeriod};
use sandplane_testpoint::is_bug_planted;
use sandplane_vm::{Device, Geometry, VmError};

use crate::device_state::DeviceState;
use crate::dirty::DirtyTracker;
use crate::pages::Pages;
use crate::paging::FaultQueue;
use crate::serve::Admission;
use crate::storage_needs::NeedTracker;
use crate::{CaptureNumber, DriverInstance, Lease, Platform};

/// One stand-in VM. It owns no task and no timer.
pub struct Guest<P: Platform> {
    pub(crate) platform: P,
    pub(crate) geometry: Geometry,
    pub(crate) state: Mutex<State<P::Storage>>,
    pub(crate) admission: Admission,
    pub(crate) faults: FaultQueue,
    pub(crate) needs: Arc<NeedTracker>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    Restoring,
    Restored,
    /// The VM has been run, so it may hold acknowledged writes.
    Started,
    Exited,
}

/// The latest `run`, if no `freeze` has followed it.
pub(crate) struct Run {
    pub(crate) lease: Arc<dyn Lease>,
    pub(crate) instance: DriverInstance,
    pub(crate) period: LeasePeriod,
}

pub(crate) struct State<S> {
    pub(crate) pages: Pages<S>,
    pub(crate) device_state: DeviceState,
    pub(crate) phase: Phase,
    pub(crate) latest_instance: DriverInstance,
    pub(crate) run: Option<Run>,
    /// Number of runs that have ended. A request is applied only in the run that admitted it.
    pub(crate) ended_run_count: u64,
    /// The instant up to which background writes have been made or skipped.
    pub(crate) background_clock: Instant,
}

impl<S> State<S> {
    pub(crate) fn can_run(&self, now: Instant) -> bool {
        let deadline = self.run.as_ref().and_then(|run| run.lease.get_deadline(run.period));
        deadline.is_some_and(|deadline| now < deadline || is_bug_planted("r11_vm_ignores_deadline"))
    }
}

/// Checks that each device is a whole number of pages, and that page indexes fit in 32 bits.
pub fn validate_geometry(geometry: Geometry) -> Result<(), VmError> {
    for device in Device::ALL {
        let (device_bytes, page_bytes) = (geometry.device_bytes(device), geometry.page_bytes);
        let is_aligned = device_bytes.checked_rem(page_bytes.into()) == Some(0);
        if !is_aligned || geometry.page_count(device) > u32::MAX.into() {
            return Err(VmError::Failed(format!(
                "invalid {device:?} size {device_bytes}: expected fewer than 2^32 whole pages \
                     of {page_bytes} bytes"
            )));
        }
    }
    Ok(())
}

impl<P: Platform> Guest<P> {
    /// Creates a frozen guest on zeroed `storage`. `geometry` has passed [`validate_geometry`].
    pub fn new(platform: P, storage: P::Storage, geometry: Geometry) -> Self {
        let needs = Arc::<NeedTracker>::default();
        let state = State {
            pages: Pages::new(storage, geometry, needs.clone()),
            device_state: DeviceState::default(),
            phase: Phase::Restoring,
            latest_instance: DriverInstance::default(),
            run: None,
            ended_run_count: 0,
            background_clock: Instant::default(),
        };
        Self {
            platform,
            geometry,
            state: Mutex::new(state),
            admission: Admission::new(),
            faults: FaultQueue::default(),
            needs,
        }
    }

    /// Returns the guest's platform.
    pub fn platform(&self) -> &P {
        &self.platform
    }

    /// Returns the guest's geometry.
    pub fn geometry(&self) -> Geometry {
        self.geometry
    }

    /// Returns whether the guest can change its contents or answer a request now.
    pub fn can_run(&self) -> bool {
        self.state.lock().can_run(self.platform.now())
    }

    /// Returns the number and the lease deadline of the current run, if the guest can run now.
    pub fn get_run(&self) -> Option<(u64, Instant)> {
        let state = self.state.lock();
        let run = state.run.as_ref().filter(|_| state.can_run(self.platform.now()))?;
        Some((state.ended_run_count, run.lease.get_deadline(run.period)?))
    }

    /// Returns whether the last of `run` and `freeze` was not `run`.
    pub fn is_frozen(&self) -> bool {
        self.state.lock().run.is_none()
    }

    /// Returns whether [`Guest::exit`] has been called.
    pub fn has_exited(&self) -> bool {
        self.state.lock().phase == Phase::Exited
    }

    /// Returns the number of write requests applied.
    pub fn get_write_sequence(&self) -> u64 {
        self.state.lock().device_state.write_sequence
    }

    /// Returns the capture that has not ended yet, if there is one.
    pub fn get_open_capture(&self) -> Option<CaptureNumber> {
        self.state.lock().pages.get_open_capture()
    }

    /// Returns whether the storage holds a part of a failed write, which reads and captures hide.
    pub fn has_pending_undo(&self) -> bool {
        self.state.lock().pages.has_pending_undo()
    }

    /// Calls `inspect` with the guest's storage, under the guest's lock.
    pub fn inspect_storage<T>(&self, inspect: impl FnOnce(&P::Storage) -> T) -> T {
        inspect(&self.state.lock().pages.storage)
    }

    /// Forgets which pages are dirty, so that no existing snapshot can be the parent of an
    /// incremental capture.
    pub fn discard_dirty_tracking(&self) {
        self.state.lock().pages.dirty = DirtyTracker::default();
    }

    /// Stops the guest for good, as the end of its process would.
    pub fn exit(&self) {
        let mut state = self.state.lock();
        self.end_run(&mut state);
        state.phase = Phase::Exited;
    }

    /// Freezes the guest, and refuses the requests that it has admitted but not applied.
    pub(crate) fn end_run(&self, state: &mut State<P::Storage>) {
        if state.run.take().is_some() {
            state.ended_run_count += 1;
            self.admission.run_ended.notify_waiters();
        }
    }
}
