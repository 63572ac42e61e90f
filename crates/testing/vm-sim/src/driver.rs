//! The driver instance of one agent process.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use sandplane_lifecycle::{DestroyPermit, Handover, Instant, KeptSnapshot, LeasePeriod, VmKey};
use sandplane_page_store::{DriverInstance, Lease};
use sandplane_runtime::Runtime;
use sandplane_vm::{AgentKey, Vm, VmDriver, VmError, VmLookup, VmSpec};

use crate::handle::VmHandle;
use crate::machine::OperationPlan;
use crate::{SimVm, VmEvent, VmMachine};

#[derive(Default)]
struct SimLease(Mutex<Option<(LeasePeriod, Instant)>>);

impl Lease for SimLease {
    fn get_deadline(&self, period: LeasePeriod) -> Option<Instant> {
        self.0.lock().filter(|(current, _)| *current == period).map(|(_, deadline)| deadline)
    }
}

pub(crate) struct SimDriver {
    machine: VmMachine,
    agent_runtime: Runtime,
    instance: DriverInstance,
    lease: Arc<SimLease>,
}

impl SimDriver {
    pub(crate) fn new(
        machine: VmMachine,
        agent_runtime: Runtime,
        instance: DriverInstance,
    ) -> Self {
        Self { machine, agent_runtime, instance, lease: Arc::default() }
    }

    fn create_handle(&self, vm: Arc<SimVm>) -> VmHandle {
        let (agent_runtime, lease) = (self.agent_runtime.clone(), self.lease.clone());
        VmHandle {
            vm,
            machine: self.machine.clone(),
            agent_runtime,
            instance: self.instance,
            lease,
            latest_run: Default::default(),
        }
    }

    /// Draws the outcome of an operation and waits for its latency.
    async fn begin_operation(&self, latencies: &RangeInclusive<Duration>) -> OperationPlan {
        let plan = self.machine.environment.plan_operation(&self.agent_runtime, latencies);
        self.agent_runtime.sleep(plan.latency).await;
        plan
    }

    fn require_space(&self) -> Result<(), VmError> {
        if self.machine.environment.faults.lock().is_disk_full {
            return Err(VmError::from_io("create a file", "the disk is full"));
        }
        Ok(())
    }

    fn start_process(&self, key: &VmKey, spec: VmSpec) -> Result<Arc<SimVm>, VmError> {
        let environment = self.machine.environment.clone();
        self.require_space()?;
        let mut state = self.machine.state.lock();
        let vm = SimVm::create(state.runtime.clone(), environment, key.clone(), spec)?;
        state.files.insert(key.clone());
        state.processes.insert(key.clone(), vm.clone());
        drop(state);
        vm.emit_event(VmEvent::Created);
        Ok(vm)
    }
}

#[async_trait]
impl VmDriver for SimDriver {
    async fn list_vms(&self) -> Result<Vec<VmKey>, VmError> {
        self.begin_operation(&self.machine.environment.config.latencies.control).await.apply(|| {
            let state = self.machine.state.lock();
            let mut keys = state.files.clone();
            keys.extend(state.processes.keys().filter(|key| !state.hidden.contains(key)).cloned());
            Ok(keys.into_iter().collect())
        })
    }

    async fn find_vm(&self, key: &VmKey) -> Result<VmLookup, VmError> {
        self.begin_operation(&self.machine.environment.config.latencies.control).await.apply(|| {
            let state = &mut *self.machine.state.lock();
            Ok(match state.processes.get(key) {
                Some(_) if state.hidden.contains(key) => VmLookup::Unknown,
                Some(vm) => {
                    state.files.insert(key.clone());
                    VmLookup::Alive(Arc::new(self.create_handle(vm.clone())))
                }
                None if state.files.contains(key) => VmLookup::Exited,
                None => VmLookup::Unknown,
            })
        })
    }

    async fn create_vm(&self, key: &VmKey, spec: VmSpec) -> Result<Arc<dyn Vm>, VmError> {
        while self.machine.environment.faults.lock().is_disk_stalled {
            self.agent_runtime.sleep(Duration::from_millis(50)).await;
        }
        if let Some(vm) = self.machine.get_vm(key) {
            let handle = self.create_handle(vm);
            handle.reset(spec).await?;
            return Ok(Arc::new(handle));
        }
        // The process exists before the latency has passed, so a cancellation leaves it behind.
        let environment = &self.machine.environment;
        let plan =
            environment.plan_operation(&self.agent_runtime, &environment.config.latencies.create);
        let vm = plan.apply(|| self.start_process(key, spec));
        self.agent_runtime.sleep(plan.latency).await;
        Ok(Arc::new(self.create_handle(vm?)))
    }

    async fn destroy_vm(&self, permit: &DestroyPermit) -> Result<bool, VmError> {
        let key = permit.key();
        self.begin_operation(&self.machine.environment.config.latencies.destroy).await.apply(|| {
            let mut state = self.machine.state.lock();
            let had_files = state.files.remove(key);
            state.records.stored_snapshots.remove(key);
            if state.hidden.contains(key) {
                return Ok(false);
            }
            let vm = state.processes.remove(key);
            drop(state);
            if let Some(vm) = &vm {
                vm.end_process(VmEvent::Destroyed {
                    open_capture: vm.get_open_capture(),
                    open_request_count: vm.get_open_request_count(),
                    could_run: vm.can_run(),
                });
            }
            Ok(had_files || vm.is_some())
        })
    }

    async fn record_agent(&self, agent: &AgentKey) -> Result<(), VmError> {
        self.require_space()?;
        self.machine.state.lock().records.agents.insert(agent.clone());
        Ok(())
    }

    async fn verify_exit(&self, key: &VmKey, agent: &AgentKey) -> bool {
        let state = self.machine.state.lock();
        state.records.agents.contains(agent) && !state.processes.contains_key(key)
    }

    async fn write_stored_snapshot(
        &self,
        key: &VmKey,
        snapshot: KeptSnapshot,
    ) -> Result<(), VmError> {
        self.require_space()?;
        let mut state = self.machine.state.lock();
        if state.files.contains(key) {
            state.records.stored_snapshots.insert(key.clone(), snapshot);
        }
        Ok(())
    }

    async fn read_stored_snapshot(&self, key: &VmKey) -> Option<KeptSnapshot> {
        self.machine.state.lock().records.stored_snapshots.get(key).cloned()
    }

    async fn write_handover(&self, key: &VmKey, handover: Handover) -> Result<(), VmError> {
        self.require_space()?;
        self.machine.state.lock().records.handovers.insert(key.clone(), handover);
        Ok(())
    }

    async fn read_handover(&self, key: &VmKey) -> Result<Option<Handover>, VmError> {
        Ok(self.machine.state.lock().records.handovers.get(key).cloned())
    }

    fn set_lease(&self, period: LeasePeriod, deadline: Instant) {
        let previous = self.lease.0.lock().replace((period, deadline));
        if let Some(observer) = self.machine.environment.lease_observer.get() {
            let now = self.agent_runtime.now();
            observer(deadline - now, previous.is_some_and(|(_, deadline)| deadline <= now));
        }
    }
}
