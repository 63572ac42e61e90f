//! The guest's own state.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use sandplane_lifecycle::Instant;
use sandplane_page_store::{PageStore, RunState, VmState};
use sandplane_vm::{Geometry, VmError};

use crate::Platform;
use crate::device_state::DeviceState;
use crate::serve::Admission;

/// The guest of one stand-in VM. It owns no task and no timer.
pub struct Guest<P: Platform> {
    pub(crate) platform: P,
    pub(crate) vm: Arc<VmState<P::Storage>>,
    /// Held from a check of the run state until the end of the change that it allows.
    pub(crate) state: Mutex<State>,
    pub(crate) admission: Admission,
}

#[derive(Default)]
pub(crate) struct State {
    pub(crate) device_state: DeviceState,
    /// The instant up to which background writes have been made or skipped.
    pub(crate) background_clock: Instant,
    /// The latest run that has set `background_clock`.
    clock_run_number: Option<u64>,
}

impl State {
    /// Skips the background writes before `now`, if run `number` is new.
    pub(crate) fn follow_run(&mut self, number: u64, now: Instant) {
        if self.clock_run_number.replace(number) != Some(number) {
            self.background_clock = now;
        }
    }
}

impl<P: Platform> Guest<P> {
    /// Creates the guest of `vm`.
    pub fn new(platform: P, vm: Arc<VmState<P::Storage>>) -> Self {
        Self { platform, vm, state: Mutex::default(), admission: Admission::new() }
    }

    /// Returns the guest's platform.
    pub fn platform(&self) -> &P {
        &self.platform
    }

    /// Returns the guest's geometry.
    pub fn geometry(&self) -> Geometry {
        self.vm.pages.geometry()
    }

    /// Returns the guest's memory and disk.
    pub fn pages(&self) -> &PageStore<P::Storage> {
        &self.vm.pages
    }

    /// Returns the VM's run state.
    pub fn run_state(&self) -> &RunState {
        &self.vm.run
    }

    /// Returns whether the guest can change its contents or answer a request now.
    pub fn can_run(&self) -> bool {
        self.vm.run.can_run(self.platform.now())
    }

    /// Returns the number of the run in progress, and its lease's deadline.
    pub fn get_run(&self) -> Option<(u64, Instant)> {
        self.vm.run.get_run(self.platform.now())
    }

    /// Returns the number of write requests applied.
    pub fn get_write_sequence(&self) -> u64 {
        self.state.lock().device_state.write_sequence
    }

    /// Replaces the device state. `bytes` are empty for a VM that boots.
    pub fn load_device_state(&self, bytes: &[u8]) -> Result<(), VmError> {
        self.state.lock().device_state = DeviceState::decode(bytes, self.geometry())?;
        Ok(())
    }

    /// Returns the device state.
    pub fn save_device_state(&self) -> Bytes {
        self.state.lock().device_state.encode()
    }

    /// Starts the background writes of a new run from now.
    pub fn follow_run_state(&self) {
        if !self.vm.run.is_frozen() {
            self.state.lock().follow_run(self.vm.run.get_run_number(), self.platform.now());
        }
    }

    /// Stops the guest for good, as the end of its process would.
    pub fn exit(&self) {
        let _state = self.state.lock();
        self.vm.exit();
    }
}
