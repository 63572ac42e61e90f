//! A process: a group of tasks that is killed, paused and resumed as a whole.

use std::sync::Arc;

use axum::Router;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use sandplane_runtime::{CpuWork, Instant, Runtime, Scheduler};

use crate::Machine;
use crate::executor::TaskGroup;

/// Cheaply cloned handle to a process. Dropping the handle does not end the process.
#[derive(Clone)]
pub struct Process(Arc<ProcessCore>);

struct ProcessCore {
    machine: Machine,
    group: Arc<TaskGroup>,
    rng: Mutex<ChaCha8Rng>,
}

impl Process {
    pub(crate) fn new(machine: Machine, group: Arc<TaskGroup>, rng: ChaCha8Rng) -> Self {
        Self(Arc::new(ProcessCore { machine, group, rng: Mutex::new(rng) }))
    }

    /// Returns the machine that runs the process.
    pub fn machine(&self) -> &Machine {
        &self.0.machine
    }

    /// Returns a runtime whose tasks belong to this process.
    pub fn runtime(&self) -> Runtime {
        let process = Arc::new(self.clone());
        Runtime::new(process.clone(), process)
    }

    /// Serves `router` at `base_url`, such as `http://host-1`, replacing any earlier server there.
    /// Handlers run as tasks of this process.
    ///
    /// # Panics
    ///
    /// If `base_url` is not an absolute URL.
    pub fn serve(&self, base_url: &str, router: Router) {
        self.0.machine.0.network.bind(base_url, self.clone(), router);
    }

    /// Drops all tasks and resets open connections. Unsynced disk writes survive.
    pub fn kill(&self) {
        self.0.machine.0.executor.kill_group(&self.0.group);
    }

    /// Stops running tasks. Clocks keep running and requests queue.
    pub fn pause(&self) {
        self.0.group.pause();
    }

    /// Ends a pause.
    pub fn resume(&self) {
        self.0.group.resume();
    }

    /// Returns `false` once the process has been killed or its machine has lost power.
    pub fn is_alive(&self) -> bool {
        self.0.group.is_alive()
    }

    /// Returns whether the process is paused.
    pub fn is_paused(&self) -> bool {
        self.0.group.is_paused()
    }
}

impl Scheduler for Process {
    fn now(&self) -> Instant {
        self.0.machine.now()
    }

    fn wall_time(&self) -> jiff::Timestamp {
        self.0.machine.wall_time()
    }

    fn read_hardware_clock(&self) -> Option<BoxFuture<'static, Option<u64>>> {
        Some(std::future::ready(Some(self.0.machine.read_hardware_clock()?)).boxed())
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let machine = &self.0.machine;
        machine.0.executor.sleep_until(machine.to_true_nanos(deadline)).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.0.machine.0.executor.spawn(&self.0.group, task);
    }

    fn spawn_compute(&self, work: CpuWork, job: Box<dyn FnOnce() + Send>) {
        let machine = &self.0.machine;
        let completion = machine.0.executor.sleep_until(machine.reserve_core(work));
        self.spawn(completion.map(|()| job()).boxed());
    }

    fn get_core_count(&self) -> usize {
        self.0.machine.0.config.cpu.core_count.max(1)
    }

    fn random_u64(&self) -> u64 {
        self.0.rng.lock().random()
    }
}
