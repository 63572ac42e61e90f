//! Decides which upload builds and sends the next pack, within the engine's memory limit and its
//! congestion window.
//!
//! Uploads with a deadline may always use the background share of the window, whatever else is in flight. They
//! take no more than that from uploads for which a client waits, so a congested store still ends its evictions.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use sandplane_lifecycle::UploadPriority;
use sandplane_runtime::Instant;
use sandplane_testpoint::record_coverage;
use tokio::sync::Notify;

use super::backlog::Backlog;
use super::handle::UploadHandle;
use super::window::Window;
use crate::{EngineConfig, UploadOrder};

/// One grant in this many goes to the longest waiter whatever its priority, so none starves.
const GRANTS_PER_ROTATION: u64 = 16;
/// The packs of uploads with a deadline may exceed the memory limit by the limit divided by this.
const DEADLINE_MEMORY_DIVISOR: u64 = 8;
/// A pack with a deadline does not wait for one that is more than this many times as large.
const MAX_SIZE_RATIO: u64 = 4;

pub(crate) struct UploadScheduler {
    state: Mutex<State>,
}

struct State {
    order: UploadOrder,
    capacity_bytes: u64,
    used_bytes: u64,
    window: Window,
    backlog: Backlog,
    /// Permits that hold a slot of the window.
    request_count: u32,
    /// Every permit that waits or was granted, by id.
    permits: BTreeMap<u64, Holding>,
    /// The ids of the waiting permits, longest wait first. An upload has at most one that waits for
    /// memory.
    queue: Vec<u64>,
    next_id: u64,
    grant_count: u64,
}

struct Holding {
    upload: QueuedUpload,
    held_bytes: u64,
    /// Memory that the next grant adds.
    pending_bytes: u64,
    /// The memory that the batch has requested, which is proportional to its size.
    batch_bytes: u64,
    has_slot: bool,
    /// Whether its slot counts against the background share of the window.
    is_background: bool,
    grant_signal: Arc<Notify>,
}

/// Identifies an upload to the scheduler.
#[derive(Clone)]
pub(super) struct QueuedUpload {
    pub(super) handle: UploadHandle,
    /// Rises in order of arrival.
    number: u64,
}

/// Memory for one batch, and a slot of the window unless that was released. Dropping returns both.
pub(super) struct Permit {
    scheduler: Arc<UploadScheduler>,
    id: u64,
    /// The window's generation at the latest grant of the slot.
    generation: u64,
}

impl UploadScheduler {
    pub(crate) fn new(config: &EngineConfig) -> Arc<Self> {
        let capacity_bytes = config.upload_buffer_bytes.max(1).into();
        let state = State {
            order: config.upload_order,
            capacity_bytes,
            used_bytes: 0,
            window: Window::new(config.max_requests),
            backlog: Backlog::default(),
            request_count: 0,
            permits: BTreeMap::new(),
            queue: Vec::new(),
            next_id: 0,
            grant_count: 0,
        };
        Arc::new(Self { state: Mutex::new(state) })
    }

    pub(crate) fn get_window_size(&self) -> u32 {
        self.state.lock().window.get_limit(UploadPriority::default())
    }

    /// Returns whether uploads have recently queued in the store.
    pub(super) fn has_backlog(&self, now: Instant) -> bool {
        self.state.lock().backlog.is_present(now)
    }

    pub(super) fn add_upload(&self, handle: UploadHandle) -> QueuedUpload {
        QueuedUpload { handle, number: self.state.lock().allocate_id() }
    }

    pub(super) fn set_priority(&self, handle: &UploadHandle, priority: UploadPriority) {
        if handle.replace_priority(priority) {
            self.update(|_| {});
        }
    }

    pub(super) fn set_has_deadline(&self, handle: &UploadHandle, has_deadline: bool) {
        self.update(|_| handle.set_has_deadline(has_deadline));
    }

    /// Waits for a slot and for `bytes`. A request above the capacity waits for all memory.
    pub(super) async fn acquire_permit(
        self: &Arc<Self>,
        upload: &QueuedUpload,
        bytes: u64,
    ) -> Permit {
        let id = self.update(|state| {
            let id = state.allocate_id();
            let holding = Holding {
                upload: upload.clone(),
                held_bytes: 0,
                pending_bytes: bytes.min(state.capacity_bytes),
                batch_bytes: bytes,
                has_slot: false,
                is_background: false,
                grant_signal: Arc::default(),
            };
            state.permits.insert(id, holding);
            id
        });
        let mut permit = Permit { scheduler: self.clone(), id, generation: 0 };
        permit.acquire_slot().await;
        permit
    }

    /// Applies `change`, and makes every grant that it allows.
    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let output = change(&mut state);
        while let Some((index, is_reserved)) = state.select_grant() {
            state.grant_permit(index, is_reserved);
        }
        output
    }
}

impl State {
    fn allocate_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    fn get_holding(&mut self, id: u64) -> &mut Holding {
        self.permits.get_mut(&id).expect("a permit's holding exists until it is dropped")
    }

    /// Returns the index in `queue` of the waiter to serve now, and whether only its deadline selects it.
    fn select_grant(&self) -> Option<(usize, bool)> {
        let is_rotation = self.grant_count % GRANTS_PER_ROTATION == GRANTS_PER_ROTATION - 1;
        let select_reserved = || Some((self.select_deadline_waiter(is_rotation)?, true));
        let select_ordinary = || Some((self.select_waiter(is_rotation)?, false));
        match is_rotation {
            true => select_ordinary().or_else(select_reserved),
            false => select_reserved().or_else(select_ordinary),
        }
    }

    /// Returns the index in `queue` of the waiter with a deadline that the background share has room for.
    fn select_deadline_waiter(&self, is_rotation: bool) -> Option<usize> {
        let limit = self.window.get_limit(UploadPriority::Background) as usize;
        let max_bytes = self.capacity_bytes + self.capacity_bytes / DEADLINE_MEMORY_DIVISOR;
        let holders = self.permits.values().filter(|it| it.has_slot && it.is_background);
        let holder_sizes: Vec<_> = holders.map(|it| it.batch_bytes).collect();
        let rank_waiter = |(index, id): (usize, &u64)| {
            let Holding { upload, pending_bytes, batch_bytes, .. } = &self.permits[id];
            let status = upload.handle.get_status();
            let competitors =
                holder_sizes.iter().filter(|&&size| size <= batch_bytes * MAX_SIZE_RATIO);
            let is_eligible = status.has_deadline
                && competitors.count() < limit
                && self.used_bytes + pending_bytes <= max_bytes;
            // The lowest priority has no other share, and the smallest remainders meet the most deadlines.
            let rank = (
                Reverse(status.priority),
                status.captured_bytes - status.stored_bytes,
                upload.number,
            );
            is_eligible.then_some(((!is_rotation).then_some(rank), index))
        };
        self.queue.iter().enumerate().filter_map(rank_waiter).min().map(|(_, index)| index)
    }

    /// Returns the index in `queue` of the waiter that the window has room for, by priority.
    fn select_waiter(&self, is_rotation: bool) -> Option<usize> {
        let mut waiters: Vec<_> = (self.queue.iter().enumerate())
            .map(|(index, id)| {
                let Holding { upload, pending_bytes, .. } = &self.permits[id];
                let status = upload.handle.get_status();
                let remaining_bytes = match self.order {
                    UploadOrder::ShortestFirst => status.captured_bytes - status.stored_bytes,
                    UploadOrder::Fifo => 0,
                };
                (status.priority, remaining_bytes, upload.number, index, *pending_bytes)
            })
            .collect();
        // The longest waiter takes the slot that the best one would have taken.
        let limit = self.window.get_limit(waiters.iter().map(|waiter| waiter.0).min()?);
        if self.request_count >= limit {
            return None;
        }
        if !is_rotation {
            waiters.sort_unstable();
        }
        let (.., index, pending_bytes) = waiters[0];
        if pending_bytes <= self.capacity_bytes.saturating_sub(self.used_bytes) {
            return Some(index);
        }
        // Packs that wait to be sent again hold the memory that the first waiter needs.
        waiters.into_iter().find_map(|(.., index, bytes)| (bytes == 0).then_some(index))
    }

    fn grant_permit(&mut self, index: usize, is_reserved: bool) {
        if index > 0 {
            record_coverage("upload_overtook_another");
        }
        let id = self.queue.remove(index);
        let holding = self.get_holding(id);
        let bytes = std::mem::take(&mut holding.pending_bytes);
        holding.held_bytes += bytes;
        holding.has_slot = true;
        holding.is_background = is_reserved
            || holding.upload.handle.get_status().priority == UploadPriority::Background;
        holding.grant_signal.notify_one();
        self.used_bytes += bytes;
        self.request_count += 1;
        // A retry that overtakes a waiter for memory does not use up that waiter's rotation.
        self.grant_count += u64::from(bytes > 0 || index == 0);
    }

    fn release_slot(&mut self, id: u64) {
        if std::mem::take(&mut self.get_holding(id).has_slot) {
            self.request_count -= 1;
        }
    }

    fn shrink_holding(&mut self, id: u64, bytes: u64) {
        let holding = self.get_holding(id);
        let excess = holding.held_bytes.saturating_sub(bytes);
        holding.held_bytes -= excess;
        self.used_bytes -= excess;
    }
}

impl Permit {
    /// Waits for a slot of the window, unless the permit holds one.
    pub(super) async fn acquire_slot(&mut self) {
        let grant_signal = self.scheduler.update(|state| {
            let holding = state.get_holding(self.id);
            let grant_signal = (!holding.has_slot).then(|| holding.grant_signal.clone())?;
            state.queue.push(self.id);
            Some(grant_signal)
        });
        if let Some(grant_signal) = grant_signal {
            grant_signal.notified().await;
            self.generation = self.scheduler.state.lock().window.generation();
        }
    }

    /// Lets other uploads use the slot. The memory is kept.
    pub(super) fn release_slot(&mut self) {
        self.scheduler.update(|state| state.release_slot(self.id));
    }

    /// Returns all memory above `bytes`.
    pub(super) fn shrink_to(&mut self, bytes: usize) {
        self.scheduler.update(|state| state.shrink_holding(self.id, bytes as u64));
    }

    /// Records a failed PUT.
    pub(super) fn record_failure(&self) {
        self.scheduler.state.lock().window.record_failure(self.generation);
    }

    /// Records a successful PUT of `length` bytes.
    pub(super) fn record_success(self, length: usize, start: Instant, end: Instant) {
        let (mut state, duration) = (self.scheduler.state.lock(), end - start);
        state.backlog.record_put(length, duration, end);
        let request_count = state.request_count;
        state.window.record_success(self.generation, length, duration, request_count);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.scheduler.update(|state| {
            state.release_slot(self.id);
            state.shrink_holding(self.id, 0);
            state.queue.retain(|id| *id != self.id);
            state.permits.remove(&self.id);
            if state.permits.is_empty() {
                state.window.record_idleness();
            }
        });
    }
}
