//! The VMs of one simulated machine, and the faults that affect them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rand::RngExt;
use sandplane_lifecycle::{Handover, KeptSnapshot, VmKey};
use sandplane_page_store::DriverInstance;
use sandplane_runtime::Runtime;
use sandplane_testpoint::record_coverage;
use sandplane_throttle::LinkLimits;
use sandplane_vm::{AgentKey, Device, VmDriver, VmError};

use crate::driver::SimDriver;
use crate::{Faults, LeaseObserver, MachineConfig, Observer, PageCosts, SimVm, VmEvent};

/// The VMs of one machine. Clones share them.
#[derive(Clone)]
pub struct VmMachine {
    pub(crate) environment: Arc<Environment>,
    pub(crate) state: Arc<Mutex<MachineState>>,
}

/// What every VM of a machine shares.
pub(crate) struct Environment {
    pub(crate) config: MachineConfig,
    pub(crate) observer: Observer,
    pub(crate) lease_observer: OnceLock<LeaseObserver>,
    pub(crate) page_costs: OnceLock<PageCosts>,
    pub(crate) faults: Arc<Mutex<Faults>>,
}

pub(crate) struct MachineState {
    pub(crate) runtime: Runtime,
    latest_instance: DriverInstance,
    /// VMs whose process exists.
    pub(crate) processes: BTreeMap<VmKey, Arc<SimVm>>,
    /// VMs that have files on the disk.
    pub(crate) files: BTreeSet<VmKey>,
    pub(crate) records: Records,
    /// VMs whose process exists but cannot be found.
    pub(crate) hidden: BTreeSet<VmKey>,
}

/// What agents have left on a disk for their successors.
#[derive(Clone, Debug, Default)]
pub(crate) struct Records {
    pub(crate) agents: BTreeSet<AgentKey>,
    pub(crate) stored_snapshots: BTreeMap<VmKey, KeptSnapshot>,
    pub(crate) handovers: BTreeMap<VmKey, Handover>,
}

/// A copy of a machine's disk. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct DiskImage(BTreeSet<VmKey>, Records);

/// What the VMs that are alive lose when their machine's disk is replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskLoss {
    /// Nothing, as with the process driver.
    Nothing,
    /// Their dirty tracking, so that each one's next capture is full.
    DirtyTracking,
    /// Their discoverability, if the new disk lacks their files: they run until their lease
    /// expires, but a lookup gives `Unknown` and no driver can destroy them.
    Discovery,
}

impl VmMachine {
    /// Creates a machine without VMs. `runtime` runs the VMs: it must read the same clock as the
    /// agents' runtimes, and must not stop or pause with them.
    pub fn new(runtime: Runtime, config: MachineConfig, observer: Observer) -> Self {
        let state = MachineState {
            runtime,
            latest_instance: DriverInstance::default(),
            processes: BTreeMap::new(),
            files: BTreeSet::new(),
            records: Records::default(),
            hidden: BTreeSet::new(),
        };
        let (lease_observer, page_costs, faults) = Default::default();
        let environment = Environment { config, observer, lease_observer, page_costs, faults };
        Self { environment: Arc::new(environment), state: Arc::new(Mutex::new(state)) }
    }

    /// Creates the driver instance of a starting agent, whose runtime is `agent_runtime`.
    pub fn create_driver(&self, agent_runtime: Runtime) -> Arc<dyn VmDriver> {
        let mut state = self.state.lock();
        state.latest_instance.0 += 1;
        Arc::new(SimDriver::new(self.clone(), agent_runtime, state.latest_instance))
    }

    /// Returns the VM `key` if its process exists.
    pub fn get_vm(&self, key: &VmKey) -> Option<Arc<SimVm>> {
        self.state.lock().processes.get(key).cloned()
    }

    /// Returns every VM whose process exists, in ascending key order.
    pub fn get_vms(&self) -> Vec<Arc<SimVm>> {
        self.state.lock().processes.values().cloned().collect()
    }

    /// Returns every VM that has files on the disk, in ascending order.
    pub fn get_vms_with_files(&self) -> Vec<VmKey> {
        self.state.lock().files.iter().cloned().collect()
    }

    /// Charges time for the bytes of later restored and captured pages, which take none before.
    /// Only the first costs are kept.
    pub fn set_page_costs(&self, costs: PageCosts) {
        self.environment.page_costs.get_or_init(|| costs);
    }

    /// Changes the bandwidth of [`PageCosts::disk`], if the costs are set.
    pub fn set_disk_bandwidth(&self, bandwidth: u64) {
        if let Some(costs) = self.environment.page_costs.get() {
            costs
                .disk
                .set_limits(LinkLimits { bandwidth: Some(bandwidth), transfer_bandwidth: None });
        }
    }

    /// Reports later lease extensions to `observer`. Only the first observer is kept.
    pub fn set_lease_observer(&self, observer: LeaseObserver) {
        self.environment.lease_observer.get_or_init(|| observer);
    }

    /// Replaces the lasting faults.
    pub fn set_faults(&self, faults: Faults) {
        *self.environment.faults.lock() = faults;
    }

    /// Kills the process of VM `key`, if it exists. Its files remain.
    pub fn crash_vm(&self, key: &VmKey) {
        let vm = {
            let mut state = self.state.lock();
            state.hidden.remove(key);
            state.processes.remove(key)
        };
        if let Some(vm) = vm {
            vm.end_process(VmEvent::Exited);
        }
    }

    /// Kills every VM. Their files remain.
    pub fn lose_power(&self) {
        self.get_vms().iter().for_each(|vm| self.crash_vm(vm.key()));
    }

    /// Replaces the runtime of future VMs, after a power loss has ended the previous one.
    pub fn set_runtime(&self, runtime: Runtime) {
        self.state.lock().runtime = runtime;
    }

    /// Copies the disk, for a later [`VmMachine::replace_disk`].
    pub fn copy_disk(&self) -> DiskImage {
        let state = self.state.lock();
        DiskImage(state.files.clone(), state.records.clone())
    }

    /// Empties or rolls back the disk. A VM that has exited and is not in `image` becomes
    /// `Unknown`.
    pub fn replace_disk(&self, image: DiskImage, loss: DiskLoss) {
        let state = &mut *self.state.lock();
        DiskImage(state.files, state.records) = image;
        match loss {
            DiskLoss::Nothing => {}
            DiskLoss::DirtyTracking => {
                state.processes.values().for_each(|vm| vm.guest.pages().discard_dirty_tracking());
            }
            DiskLoss::Discovery => {
                let missing = state.processes.keys().filter(|key| !state.files.contains(key));
                state.hidden = missing.cloned().collect();
            }
        }
    }
}

/// The drawn latency and outcome of one operation.
pub(crate) struct OperationPlan {
    pub(crate) latency: Duration,
    fails_before_effect: bool,
    fails_after_effect: bool,
}

impl OperationPlan {
    /// Runs `effect`, unless the operation fails before it.
    pub(crate) fn apply<T>(
        &self,
        effect: impl FnOnce() -> Result<T, VmError>,
    ) -> Result<T, VmError> {
        let inject_failure = |is_planned| {
            if is_planned {
                record_coverage("vm_operation_failed");
                return Err(VmError::from_io("apply a VM operation", "injected failure"));
            }
            Ok(())
        };
        inject_failure(self.fails_before_effect)?;
        let output = effect()?;
        inject_failure(self.fails_after_effect).map(|()| output)
    }
}

impl Environment {
    pub(crate) fn plan_operation(
        &self,
        runtime: &Runtime,
        latencies: &RangeInclusive<Duration>,
    ) -> OperationPlan {
        let faults = *self.faults.lock();
        let mut rng = runtime.create_rng();
        let mut latency = rng.random_range(latencies.clone());
        if rng.random::<f64>() < faults.stall_probability {
            latency += rng.random_range(Duration::ZERO..=faults.max_stall);
        }
        let fails = rng.random::<f64>() < faults.failure_probability;
        let is_early = rng.random::<bool>();
        OperationPlan {
            latency,
            fails_before_effect: fails && is_early,
            fails_after_effect: fails && !is_early,
        }
    }

    pub(crate) async fn charge_disk(&self, device: Device, byte_count: usize) {
        if let Some(costs) = self.page_costs.get().filter(|_| device == Device::Disk) {
            costs.disk.transfer(byte_count as u64 * costs.scale_factor).await;
        }
    }
}
