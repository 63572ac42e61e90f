//! The event loop and the handle to everything that it runs.

use std::mem;
use std::ops::Deref;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use rand_chacha::ChaCha8Rng;

use crate::executor::{Event, Executor, create_stream, to_nanos};
use crate::panics::{capture_panics, has_panicked};
use crate::{Machine, MachineConfig, Network, Process};

/// Events at one instant after which a run counts as a busy loop.
const MAX_EVENTS_PER_INSTANT: u64 = 20_000_000;
const DEFAULT_TIME_LIMIT: Duration = Duration::from_secs(6 * 3600);

/// Why a run ended before its main future completed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// A task or the main future panicked.
    #[error("{0}")]
    Panic(String),
    /// No task is ready and no timer is pending.
    #[error("deadlock: no task is ready and no timer is pending")]
    Deadlock,
    /// Tasks keep waking each other without sleeping.
    #[error("livelock: {MAX_EVENTS_PER_INSTANT} events ran at one instant")]
    Livelock,
    /// Simulated time passed the limit.
    #[error("simulated time passed the limit of {0:?}")]
    TimeLimit(Duration),
    /// The hook returned `false`.
    #[error("stopped by the event hook")]
    Stopped,
}

/// Owns one simulated world. Dropping it kills every process and frees all memory.
pub struct Simulation {
    world: World,
    time_limit: Duration,
}

/// Cheaply cloned handle to a [`Simulation`], which tasks can hold.
#[derive(Clone)]
pub struct World {
    seed: u64,
    pub(crate) executor: Arc<Executor>,
    network: Network,
    machines: Arc<Mutex<Vec<Machine>>>,
}

struct MainWaker(Arc<Executor>);

impl Wake for MainWaker {
    fn wake(self: Arc<Self>) {
        self.0.push_event(Event::Main);
    }
}

impl Simulation {
    /// Creates an empty world with a fault-free network.
    pub fn new(seed: u64) -> Self {
        let executor = Arc::new(Executor::new(create_stream(seed, "scheduling")));
        let network = Network::new(executor.clone(), create_stream(seed, "network"));
        let world = World { seed, executor, network, machines: Arc::default() };
        Self { world, time_limit: DEFAULT_TIME_LIMIT }
    }

    /// Replaces the limit on simulated time, which is 6 hours by default.
    #[must_use]
    pub fn with_time_limit(mut self, time_limit: Duration) -> Self {
        self.time_limit = time_limit;
        self
    }

    /// Returns a handle that tasks can hold.
    pub fn world(&self) -> World {
        self.world.clone()
    }

    /// Runs the world until `main` completes. May be called repeatedly.
    ///
    /// # Panics
    ///
    /// On any [`Failure`], with a message that names the seed.
    #[track_caller]
    pub fn block_on<T>(&self, main: impl Future<Output = T>) -> T {
        match self.run(main, || true) {
            Ok(output) => output,
            Err(failure) => panic!("seed {} failed at {:?}: {failure}", self.seed, self.now()),
        }
    }

    /// Runs the world for `duration`. Panics like [`Self::block_on`].
    #[track_caller]
    pub fn run_for(&self, duration: Duration) {
        self.block_on(self.sleep(duration));
    }

    /// Runs the world until `main` completes, and calls `after_event` after every event. The run
    /// stops when `after_event` returns `false`.
    ///
    /// `main` belongs to no process, so it is never paused or killed.
    pub fn run<T>(
        &self,
        main: impl Future<Output = T>,
        after_event: impl FnMut() -> bool,
    ) -> Result<T, Failure> {
        capture_panics(|| self.run_events(main, after_event)).map_err(Failure::Panic)?
    }

    fn run_events<T>(
        &self,
        main: impl Future<Output = T>,
        mut after_event: impl FnMut() -> bool,
    ) -> Result<T, Failure> {
        let executor = &self.executor;
        let mut main = pin!(main);
        let waker = Waker::from(Arc::new(MainWaker(executor.clone())));
        waker.wake_by_ref();
        let (mut instant, mut events_at_instant) = (executor.now_nanos(), 0);
        loop {
            let mut output = Poll::Pending;
            match executor.pop_event().ok_or(Failure::Deadlock)? {
                Event::Task(runnable) => executor.run_task(runnable),
                Event::Callback(id, callback) => {
                    executor.record_event(id);
                    callback();
                }
                Event::Main => {
                    executor.record_event(0);
                    output = main.as_mut().poll(&mut Context::from_waker(&waker));
                }
            }
            if has_panicked() || !after_event() {
                return Err(Failure::Stopped);
            }
            if let Poll::Ready(output) = output {
                return Ok(output);
            }
            if executor.now_nanos() > instant {
                (instant, events_at_instant) = (executor.now_nanos(), 0);
            }
            events_at_instant += 1;
            if events_at_instant > MAX_EVENTS_PER_INSTANT {
                return Err(Failure::Livelock);
            }
            if instant > to_nanos(self.time_limit) {
                return Err(Failure::TimeLimit(self.time_limit));
            }
        }
    }
}

impl Deref for Simulation {
    type Target = World;

    fn deref(&self) -> &World {
        &self.world
    }
}

impl Drop for Simulation {
    fn drop(&mut self) {
        let machines = mem::take(&mut *self.machines.lock());
        machines.iter().for_each(Machine::kill_processes);
        self.network.clear();
        self.executor.clear();
    }
}

impl World {
    /// Returns the seed of the run.
    pub fn seed(&self) -> u64 {
        self.seed
    }

    /// Creates the random stream `name`, which is independent of every other name.
    pub fn create_rng(&self, name: &str) -> ChaCha8Rng {
        create_stream(self.seed, name)
    }

    /// Returns the true time since the start of the run, which no machine can read.
    pub fn now(&self) -> Duration {
        Duration::from_nanos(self.executor.now_nanos())
    }

    /// Completes after `duration` of true time.
    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + Unpin + use<> {
        self.executor.sleep(duration)
    }

    /// Returns the network between all machines.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Adds a machine that is powered on. `name` selects its random streams.
    pub fn add_machine(&self, name: &str, config: MachineConfig) -> Machine {
        let mut machines = self.machines.lock();
        let (executor, network) = (self.executor.clone(), self.network.clone());
        let machine = Machine::new(machines.len(), name, config, self.seed, executor, network);
        machines.push(machine.clone());
        machine
    }

    /// Returns the machine of the task that is running, for attributing log messages.
    pub fn get_current_machine(&self) -> Option<Machine> {
        self.machines.lock().get(self.executor.current_machine_index()).cloned()
    }

    /// Starts a process on a new machine `name` with the default configuration.
    pub fn start_process(&self, name: &str) -> Process {
        self.add_machine(name, MachineConfig::default()).start_process()
    }

    /// Lets timers and messages that are due within `delay` overtake ready tasks, as they do on a
    /// busy machine. With the default of zero, running a task takes no time.
    pub fn set_max_task_delay(&self, delay: Duration) {
        self.executor.set_max_task_delay(delay);
    }

    /// Returns a hash of the time and identity of every event so far, and of all data sent or
    /// written.
    pub fn trace_hash(&self) -> u64 {
        self.executor.trace_hash()
    }

    /// Returns the number of task polls and message deliveries so far.
    pub fn event_count(&self) -> u64 {
        self.executor.event_count()
    }

    /// Returns the number of stored timers and messages, which includes some cancelled timers.
    pub fn timer_count(&self) -> usize {
        self.executor.timer_count()
    }
}
