//! Admission of bulk reads: the congestion window, applied to three queues.

use std::time::Duration;

use parking_lot::Mutex;
use sandplane_runtime::{Instant, Runtime};
use sandplane_testpoint::is_bug_planted;

use super::congestion::{CongestionWindow, MAX_REQUEST_INTERVAL, RESTART_SIZE, ReadSample};
use super::fault_limit::FaultLimit;
use super::{IoClass, Permit, PrioritySemaphore};
use crate::EngineConfig;

/// A read of twice `range_bytes` or more is charged this many units. A smaller one spends most of
/// its time waiting for the first byte, and is charged in proportion.
const UNITS_PER_READ: u64 = 8;
/// Limit on a queue's pause while slow faults limit the window.
const MAX_FAULT_PAUSE: Duration = Duration::from_secs(8);

/// The queue in which a bulk read waits. A read never waits for those of another queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BulkQueue {
    /// Predicted pages, and the pages of promoted VMs.
    Elevated,
    /// All other bulk reads.
    Background,
    /// Read-backs, while slow faults leave their own queue less than one read. Each keeps a VM's slot from the
    /// resumes for which that limit exists.
    ReadBack,
}

impl BulkQueue {
    const ALL: [Self; 3] = [Self::Elevated, Self::Background, Self::ReadBack];

    /// Returns the multiple of the window that the queue may use.
    fn get_weight(self) -> f64 {
        match self {
            Self::Elevated => 4.0,
            Self::Background | Self::ReadBack => 1.0,
        }
    }
}

/// Limits the bulk reads of one host.
pub(crate) struct BulkWindow {
    runtime: Runtime,
    range_bytes: u64,
    /// Indexed by [`BulkQueue`].
    queues: [PrioritySemaphore; BulkQueue::ALL.len()],
    state: Mutex<State>,
    /// The earliest start of the next read in [`Self::pace_repeated_fault`].
    next_fault_start: tokio::sync::Mutex<Instant>,
}

struct State {
    congestion: CongestionWindow,
    fault_limit: FaultLimit,
    /// The earliest start of each queue's next read.
    next_starts: [Instant; BulkQueue::ALL.len()],
    /// Number of [`BulkSlot`]s.
    slot_count: u32,
    /// Number of [`WorkingSetGuard`]s.
    working_set_read_count: u32,
}

/// Permission for one bulk read. Drop it when the read ends.
pub(crate) struct BulkSlot<'a> {
    window: &'a BulkWindow,
    queue: BulkQueue,
    units: u64,
    started_at: Option<Instant>,
    _permit: Permit,
}

/// While one exists, each queue starts a read only if it has no full-size one in flight.
pub(crate) struct WorkingSetGuard<'a>(&'a BulkWindow);

impl State {
    fn compute_size(&self, now: Instant) -> f64 {
        self.congestion.get_size().min(self.fault_limit.compute_limit(now).unwrap_or(f64::MAX))
    }

    fn compute_units(&self, queue: BulkQueue, now: Instant) -> f64 {
        let size = match queue {
            BulkQueue::ReadBack => self.congestion.get_size().min(1.0),
            _ => self.compute_size(now),
        };
        size * queue.get_weight() * UNITS_PER_READ as f64
    }

    /// Returns the queue of a read of `class` that would otherwise wait in `queue`.
    fn select_queue(&self, queue: BulkQueue, class: IoClass, now: Instant) -> BulkQueue {
        let is_reserved = class == IoClass::ReadBack
            && self.compute_units(queue, now) < self.compute_units(BulkQueue::ReadBack, now)
            && !is_bug_planted("io_faults_limit_read_backs");
        if is_reserved { BulkQueue::ReadBack } else { queue }
    }
}

impl BulkWindow {
    pub(super) fn new(runtime: Runtime, config: &EngineConfig) -> Self {
        let state = State {
            congestion: CongestionWindow::new(config.max_requests),
            fault_limit: FaultLimit::default(),
            next_starts: Default::default(),
            slot_count: 0,
            working_set_read_count: 0,
        };
        let window = Self {
            runtime,
            range_bytes: config.range_bytes.max(1).into(),
            queues: BulkQueue::ALL.map(|_| PrioritySemaphore::new(0)),
            state: Mutex::new(state),
            next_fault_start: tokio::sync::Mutex::default(),
        };
        window.update_state(|_| {});
        window
    }

    /// Applies `change`, and then the resulting capacity of each queue.
    fn update_state<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let output = change(&mut state);
        let max_units = if state.working_set_read_count > 0 { UNITS_PER_READ } else { u64::MAX };
        for queue in BulkQueue::ALL {
            let units = max_units.min(state.compute_units(queue, self.runtime.now()) as u64);
            self.queues[queue as usize].set_capacity(units);
        }
        output
    }

    /// Returns the number of full-size reads that the background queue may have in flight.
    pub(crate) fn get_size(&self) -> f64 {
        self.state.lock().compute_size(self.runtime.now())
    }

    /// Estimates the stored bytes that the host can download in the time until a first byte,
    /// without congesting the store.
    pub(crate) fn get_round_trip_bytes(&self) -> u64 {
        let congestion = &self.state.lock().congestion;
        let read_bytes = 2.0 * self.range_bytes as f64;
        let (size, connection_bytes) = match congestion.get_connection_round_trip_bytes() {
            Some(connection_bytes) => (congestion.get_size(), connection_bytes),
            None => (RESTART_SIZE, read_bytes),
        };
        let connection_count = size.max(size.min(RESTART_SIZE) * BulkQueue::Elevated.get_weight());
        (connection_count * connection_bytes.min(read_bytes)) as u64
    }

    /// Waits until a read of `length` bytes may start.
    pub(crate) async fn acquire_slot(
        &self,
        queue: BulkQueue,
        class: IoClass,
        length: u64,
    ) -> BulkSlot<'_> {
        let queue = self.state.lock().select_queue(queue, class, self.runtime.now());
        let units = (length * UNITS_PER_READ).div_ceil(2 * self.range_bytes);
        let units = units.clamp(1, UNITS_PER_READ);
        let _permit = self.queues[queue as usize].acquire(class, units).await;
        self.update_state(|state| {
            state.congestion.record_activity(self.runtime.now(), state.slot_count == 0);
            state.slot_count += 1;
            state.congestion.record_use(self.runtime.now(), state.slot_count);
        });
        let mut slot = BulkSlot { window: self, queue, units, started_at: None, _permit };
        while let Some(start) = self.claim_start(queue) {
            self.runtime.sleep_until(start).await;
        }
        slot.started_at = Some(self.runtime.now());
        slot
    }

    /// Returns when to try again if `queue` may not start a read now.
    fn claim_start(&self, queue: BulkQueue) -> Option<Instant> {
        let (now, state) = (self.runtime.now(), &mut *self.state.lock());
        let next_start = &mut state.next_starts[queue as usize];
        if now < *next_start {
            return Some(*next_start);
        }
        *next_start = now + state.congestion.get_request_interval(now).div_f64(queue.get_weight());
        None
    }

    /// Waits while 503s limit the request rate, for the read of a VM that has faulted repeatedly.
    /// Such VMs would otherwise take every request that the bulk reads leave to the working sets.
    pub(crate) async fn pace_repeated_fault(&self) {
        let mut next_start = self.next_fault_start.lock().await;
        if self.runtime.now() < *next_start {
            self.runtime.sleep_until(*next_start).await;
        }
        let now = self.runtime.now();
        let interval = self.state.lock().congestion.get_request_interval(now);
        *next_start = now + interval.div_f64(BulkQueue::Elevated.get_weight());
    }

    /// Holds back bulk reads while a read of a working set is in flight.
    pub(crate) fn start_working_set_read(&self) -> WorkingSetGuard<'_> {
        self.update_state(|state| state.working_set_read_count += 1);
        WorkingSetGuard(self)
    }

    /// Records a successful GET of `class`.
    pub(crate) fn record_read(&self, class: IoClass, sample: ReadSample) {
        if class == IoClass::Fault {
            self.update_state(|state| state.fault_limit.record_fault(sample, state.slot_count));
        } else if class.is_bulk() {
            let is_limited = self.queues.iter().any(PrioritySemaphore::has_waiters);
            self.state.lock().congestion.record_accepted_read(sample);
            self.update_state(|state| match sample.length < self.range_bytes {
                true => state.congestion.record_small_read(),
                false => state.congestion.record_read(sample, is_limited),
            });
        }
    }

    /// Records that a GET which was sent at `started_at` got a 503.
    pub(crate) fn record_throttling(&self, started_at: Instant) {
        self.state.lock().congestion.record_throttling(started_at, self.runtime.now());
    }
}

impl Drop for BulkSlot<'_> {
    /// After a read that exceeds its queue's capacity, the queue pauses to keep the mean within it.
    fn drop(&mut self) {
        let (now, state) = (self.window.runtime.now(), &mut *self.window.state.lock());
        state.slot_count -= 1;
        state.congestion.record_activity(now, false);
        let excess = self.units as f64 / state.compute_units(self.queue, now) - 1.0;
        if let Some(started_at) = self.started_at.filter(|_| excess > 0.0) {
            let pause = Duration::try_from_secs_f64((now - started_at).as_secs_f64() * excess);
            let is_fault_limited = self.queue != BulkQueue::ReadBack
                && state.compute_size(now) < state.congestion.get_size();
            let max_pause = if is_fault_limited { MAX_FAULT_PAUSE } else { MAX_REQUEST_INTERVAL };
            let pause = pause.map_or(max_pause, |pause| pause.min(max_pause));
            let next_start = &mut state.next_starts[self.queue as usize];
            *next_start = (now + pause).max(*next_start);
        }
    }
}

impl Drop for WorkingSetGuard<'_> {
    fn drop(&mut self) {
        self.0.update_state(|state| state.working_set_read_count -= 1);
    }
}
