//! Ready queue, timers, task groups and the trace hash.
//!
//! The locks are never contended. They exist because the runtime traits are `Send + Sync`. No
//! future or callback is run or dropped while one is held.

use std::mem;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use async_task::{Runnable, Task};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slab::Slab;

use crate::timers::{TimerKey, TimerQueue};

type Callback = Box<dyn FnOnce() + Send>;

/// Converts to nanoseconds, saturating.
pub(crate) fn to_nanos(duration: Duration) -> u64 {
    u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)
}

/// Creates the random stream `name` of `seed`.
pub(crate) fn create_stream(seed: u64, name: &str) -> ChaCha8Rng {
    let hash = blake3::Hasher::new().update(&seed.to_le_bytes()).update(name.as_bytes()).finalize();
    ChaCha8Rng::from_seed(hash.into())
}

pub(crate) struct TaskInfo {
    id: u64,
    slot: usize,
    group: Arc<TaskGroup>,
}

/// Something that can run at the current instant.
pub(crate) enum Event {
    Task(Runnable<TaskInfo>),
    Callback(u64, Callback),
    /// The future passed to `Simulation::run`.
    Main,
}

enum Timer {
    Wake(Waker),
    Callback(Callback),
}

/// The tasks of one process.
pub(crate) struct TaskGroup {
    machine_index: usize,
    state: Mutex<GroupState>,
}

#[derive(Default)]
struct GroupState {
    is_killed: bool,
    is_paused: bool,
    tasks: Slab<Task<(), TaskInfo>>,
    /// Tasks that became ready during a pause.
    parked: Vec<Runnable<TaskInfo>>,
}

impl TaskGroup {
    pub(crate) fn new(machine_index: usize) -> Self {
        Self { machine_index, state: Mutex::default() }
    }

    pub(crate) fn is_alive(&self) -> bool {
        !self.state.lock().is_killed
    }

    pub(crate) fn is_paused(&self) -> bool {
        self.state.lock().is_paused
    }

    pub(crate) fn pause(&self) {
        self.state.lock().is_paused = true;
    }

    pub(crate) fn resume(&self) {
        let parked = {
            let mut state = self.state.lock();
            state.is_paused = false;
            mem::take(&mut state.parked)
        };
        parked.into_iter().for_each(Runnable::schedule);
    }
}

struct ReadyQueue {
    events: Vec<Event>,
    rng: ChaCha8Rng,
    max_task_delay_nanos: u64,
}

pub(crate) struct Executor {
    now_nanos: AtomicU64,
    next_id: AtomicU64,
    trace_hash: AtomicU64,
    event_count: AtomicU64,
    /// Number of reads of the time during the current event.
    clock_read_count: AtomicU64,
    /// The machine of the running task, or `usize::MAX`.
    current_machine_index: AtomicUsize,
    ready: Mutex<ReadyQueue>,
    timers: Mutex<TimerQueue<Timer>>,
}

impl Executor {
    /// Probability, per event, that ready tasks are overtaken by the next timer.
    const TASK_DELAY_PROBABILITY: f64 = 0.1;
    /// An event that reads the time this often is in a loop that never yields.
    const MAX_CLOCK_READS_PER_EVENT: u64 = 20_000_000;

    pub(crate) fn new(rng: ChaCha8Rng) -> Self {
        Self {
            now_nanos: AtomicU64::new(0),
            next_id: AtomicU64::new(1),
            trace_hash: AtomicU64::new(0),
            event_count: AtomicU64::new(0),
            clock_read_count: AtomicU64::new(0),
            current_machine_index: AtomicUsize::new(usize::MAX),
            ready: Mutex::new(ReadyQueue { events: Vec::new(), rng, max_task_delay_nanos: 0 }),
            timers: Mutex::default(),
        }
    }

    pub(crate) fn now_nanos(&self) -> u64 {
        let read_count = self.clock_read_count.load(Relaxed) + 1;
        self.clock_read_count.store(read_count, Relaxed);
        // Destructors may read the time again during the panic.
        assert!(
            read_count != Self::MAX_CLOCK_READS_PER_EVENT,
            "busy loop: a task read the clock {read_count} times without yielding"
        );
        self.now_nanos.load(Relaxed)
    }

    pub(crate) fn trace_hash(&self) -> u64 {
        self.trace_hash.load(Relaxed)
    }

    pub(crate) fn event_count(&self) -> u64 {
        self.event_count.load(Relaxed)
    }

    pub(crate) fn current_machine_index(&self) -> usize {
        self.current_machine_index.load(Relaxed)
    }

    pub(crate) fn timer_count(&self) -> usize {
        self.timers.lock().key_count()
    }

    pub(crate) fn set_max_task_delay(&self, delay: Duration) {
        self.ready.lock().max_task_delay_nanos = to_nanos(delay);
    }

    /// Folds `value` into the trace hash. Each step is a bijection, so a difference persists.
    pub(crate) fn trace(&self, value: u64) {
        let hash = (self.trace_hash() ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
        self.trace_hash.store(hash, Relaxed);
    }

    pub(crate) fn trace_bytes(&self, bytes: &[u8]) {
        self.trace(u64::from(crc32fast::hash(bytes)));
    }

    pub(crate) fn allocate_id(&self) -> u64 {
        // Only one thread runs a simulation, and a locked increment is slower.
        let id = self.next_id.load(Relaxed);
        self.next_id.store(id + 1, Relaxed);
        id
    }

    pub(crate) fn push_event(&self, event: Event) {
        self.ready.lock().events.push(event);
    }

    pub(crate) fn spawn(self: &Arc<Self>, group: &Arc<TaskGroup>, future: BoxFuture<'static, ()>) {
        if !group.is_alive() {
            return;
        }
        let mut state = group.state.lock();
        let entry = state.tasks.vacant_entry();
        let info = TaskInfo { id: self.allocate_id(), slot: entry.key(), group: group.clone() };
        let executor = self.clone();
        let schedule = move |runnable| executor.push_event(Event::Task(runnable));
        let (runnable, task) =
            async_task::Builder::new().metadata(info).spawn(|_| future, schedule);
        entry.insert(task);
        drop(state);
        runnable.schedule();
    }

    /// Drops every future of `group`, except that a running one is dropped when it yields.
    pub(crate) fn kill_group(&self, group: &Arc<TaskGroup>) {
        let killed = GroupState { is_killed: true, ..GroupState::default() };
        let state = mem::replace(&mut *group.state.lock(), killed);
        // Cancelling a task schedules it, and dropping its `Runnable` drops the future.
        drop(state);
        let is_cancelled = |event: &mut Event| match event {
            Event::Task(runnable) => Arc::ptr_eq(&runnable.metadata().group, group),
            _ => false,
        };
        let cancelled: Vec<_> = self.ready.lock().events.extract_if(.., is_cancelled).collect();
        drop(cancelled);
    }

    /// Runs `callback` as an event after `delay`.
    pub(crate) fn call_after(&self, delay: Duration, callback: impl FnOnce() + Send + 'static) {
        let deadline_nanos = self.now_nanos().saturating_add(to_nanos(delay));
        self.timers.lock().insert(
            deadline_nanos,
            self.allocate_id(),
            Timer::Callback(Box::new(callback)),
        );
    }

    pub(crate) fn sleep_until(self: &Arc<Self>, deadline_nanos: u64) -> Sleep {
        Sleep { executor: self.clone(), deadline_nanos, key: None }
    }

    pub(crate) fn sleep(self: &Arc<Self>, duration: Duration) -> Sleep {
        self.sleep_until(self.now_nanos().saturating_add(to_nanos(duration)))
    }

    /// Chooses a ready event, advancing time if there is none. `None` means that nothing can run.
    pub(crate) fn pop_event(&self) -> Option<Event> {
        loop {
            let mut guard = self.ready.lock();
            let ready = &mut *guard;
            let count = ready.events.len();
            if count == 0 {
                drop(guard);
                if !self.fire_timers(u64::MAX - 1) {
                    return None;
                }
                continue;
            }
            let index = if count == 1 { 0 } else { ready.rng.random_range(0..count) };
            let event = ready.events.swap_remove(index);
            let max_delay = ready.max_task_delay_nanos;
            if max_delay > 0 && ready.rng.random_bool(Self::TASK_DELAY_PROBABILITY) {
                drop(guard);
                self.fire_timers(self.now_nanos() + max_delay);
            }
            return Some(event);
        }
    }

    /// Jumps to the earliest deadline, unless it is after `limit_nanos`, and fires its timers.
    fn fire_timers(&self, mut limit_nanos: u64) -> bool {
        let mut has_fired = false;
        loop {
            let Some((key, timer)) = self.timers.lock().pop_due(limit_nanos) else {
                return has_fired;
            };
            (has_fired, limit_nanos) = (true, key.deadline_nanos);
            self.now_nanos.store(key.deadline_nanos, Relaxed);
            match timer {
                Timer::Wake(waker) => waker.wake(),
                Timer::Callback(callback) => self.push_event(Event::Callback(key.id, callback)),
            }
        }
    }

    /// Counts and traces the event with the given id.
    pub(crate) fn record_event(&self, id: u64) {
        self.event_count.store(self.event_count() + 1, Relaxed);
        self.clock_read_count.store(0, Relaxed);
        self.trace(self.now_nanos());
        self.trace(id);
    }

    /// Polls a task once, or parks it while its process is paused.
    pub(crate) fn run_task(&self, runnable: Runnable<TaskInfo>) {
        let info = runnable.metadata();
        let (id, slot, group) = (info.id, info.slot, info.group.clone());
        if group.is_paused() {
            group.state.lock().parked.push(runnable);
            return;
        }
        self.record_event(id);
        self.current_machine_index.store(group.machine_index, Relaxed);
        runnable.run();
        self.current_machine_index.store(usize::MAX, Relaxed);
        let mut state = group.state.lock();
        if state.tasks.get(slot).is_some_and(Task::is_finished) {
            let task = state.tasks.remove(slot);
            drop(state);
            drop(task);
        }
    }

    /// Drops all events and timers, which may own references to the executor.
    pub(crate) fn clear(&self) {
        loop {
            let events = mem::take(&mut self.ready.lock().events);
            let timers = mem::take(&mut *self.timers.lock());
            if events.is_empty() && timers.key_count() == 0 {
                return;
            }
        }
    }
}

/// Completes at a simulated instant. Dropping it removes its timer.
pub(crate) struct Sleep {
    executor: Arc<Executor>,
    deadline_nanos: u64,
    key: Option<TimerKey>,
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let Self { executor, deadline_nanos, key } = self.get_mut();
        if executor.now_nanos() >= *deadline_nanos {
            // Timers fire when time reaches their deadline, so there is nothing left to remove.
            *key = None;
            return Poll::Ready(());
        }
        let create_timer = || Timer::Wake(context.waker().clone());
        let mut timers = executor.timers.lock();
        match key.and_then(|key| timers.get_mut(key)) {
            Some(Timer::Wake(waker)) if waker.will_wake(context.waker()) => {}
            Some(registered) => {
                let _previous = mem::replace(registered, create_timer());
                drop(timers);
            }
            None => {
                *key = Some(timers.insert(*deadline_nanos, executor.allocate_id(), create_timer()))
            }
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if let Some(key) = self.key {
            let timer = self.executor.timers.lock().cancel(key);
            drop(timer);
        }
    }
}
