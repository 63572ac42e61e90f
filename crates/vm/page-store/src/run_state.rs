//! Whether a VM's guest may execute, and which driver instance decides that.

use std::sync::Arc;

use parking_lot::Mutex;
use sandplane_lifecycle::{Instant, LeasePeriod};
use sandplane_testpoint::{is_bug_planted, record_coverage};
use sandplane_vm::{VmError, VmFailure};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::sync::futures::Notified;

/// Orders the driver instances of one machine: a later instance compares greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DriverInstance(pub u64);

/// The lease of one driver instance, readable while its agent is dead or paused.
pub trait Lease: Send + Sync {
    /// Returns the deadline, or `None` if `period` is not the current period.
    fn get_deadline(&self, period: LeasePeriod) -> Option<Instant>;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Phase {
    #[default]
    Restoring,
    Restored,
    /// The VM has been run, so it may hold acknowledged writes.
    Started,
    Exited,
}

/// The latest `run`, if no `freeze` has followed it.
struct Run {
    lease: Arc<dyn Lease>,
    instance: DriverInstance,
    period: LeasePeriod,
}

#[derive(Default)]
struct State {
    phase: Phase,
    latest_instance: DriverInstance,
    run: Option<Run>,
    ended_run_count: u64,
    /// The latest run that was ended by a later instance than had started it.
    adopted_run_number: Option<u64>,
}

/// The run state of one VM, which starts frozen.
#[derive(Default)]
pub struct RunState {
    state: Mutex<State>,
    run_ended: Notify,
}

impl RunState {
    /// Returns the number and the lease deadline of the current run, if the guest may execute at `now`.
    pub fn get_run(&self, now: Instant) -> Option<(u64, Instant)> {
        let state = self.state.lock();
        let run = state.run.as_ref()?;
        let deadline = run.lease.get_deadline(run.period)?;
        (now < deadline || is_bug_planted("r11_vm_ignores_deadline"))
            .then_some((state.ended_run_count, deadline))
    }

    /// Returns whether the guest may change its contents or answer a request at `now`.
    pub fn can_run(&self, now: Instant) -> bool {
        self.get_run(now).is_some()
    }

    /// Returns the number of the current run, or of the next one. A request is applied only in the
    /// run that admitted it.
    pub fn get_run_number(&self) -> u64 {
        self.state.lock().ended_run_count
    }

    /// Returns whether the last of `run` and `freeze` was not `run`.
    pub fn is_frozen(&self) -> bool {
        self.state.lock().run.is_none()
    }

    /// Returns whether run `number` has ended because a later instance adopted the VM, and no
    /// further run has ended since.
    pub fn was_run_adopted(&self, number: u64) -> bool {
        self.state.lock().adopted_run_number == Some(number)
    }

    /// Returns whether the VM has exited.
    pub fn has_exited(&self) -> bool {
        self.get_phase() == Phase::Exited
    }

    /// Completes at the first end of a run after this call. An expired lease ends no run.
    pub fn wait_for_run_end(&self) -> Notified<'_> {
        self.run_ended.notified()
    }

    pub(crate) fn get_phase(&self) -> Phase {
        self.state.lock().phase
    }

    pub(crate) fn set_phase(&self, phase: Phase) {
        self.state.lock().phase = phase;
    }

    /// Refuses all instances before `instance` from now on.
    pub(crate) fn admit_instance(&self, instance: DriverInstance) -> Result<(), VmError> {
        let mut state = self.state.lock();
        if state.phase == Phase::Exited {
            return Err(VmError::Exited);
        }
        if instance < state.latest_instance {
            record_coverage("control_from_replaced_driver");
            return Err(VmFailure::ReplacedDriver.into());
        }
        state.latest_instance = instance;
        Ok(())
    }

    /// Returns whether the latest instance has started the current run, under `period`.
    pub(crate) fn is_current_run(&self, period: LeasePeriod) -> bool {
        let state = self.state.lock();
        let expected = (state.latest_instance, period);
        state.run.as_ref().is_some_and(|run| (run.instance, run.period) == expected)
    }

    /// The VM must be frozen.
    pub(crate) fn start_run(&self, lease: Arc<dyn Lease>, period: LeasePeriod) {
        let mut state = self.state.lock();
        state.run = Some(Run { lease, instance: state.latest_instance, period });
        state.phase = Phase::Started;
    }

    /// Freezes the VM, and returns whether it was in a run.
    pub(crate) fn end_run(&self) -> bool {
        let mut state = self.state.lock();
        let Some(run) = state.run.take() else { return false };
        state.adopted_run_number =
            (run.instance != state.latest_instance).then_some(state.ended_run_count);
        state.ended_run_count += 1;
        self.run_ended.notify_waiters();
        true
    }
}
