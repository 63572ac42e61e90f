//! The limit on requests that wait for the object store.
//!
//! An outage collects any number of them. So each gives up its permit and its slot among the
//! [waiters](super::waiters) for one of these slots, which no other request needs.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// Each class can take slots that no earlier one can.
#[derive(Clone, Copy, Default)]
pub(super) enum StoreWaitClass {
    /// A create of a `batch` session.
    BatchCreate = 1,
    /// It takes its slot before its commit, so that it can be refused with nothing applied.
    Create = 2,
    #[default]
    Client = 4,
    /// Such a request can end the outage.
    Operator = 5,
}

pub(crate) struct StoreWaits {
    max_requests: usize,
    slot_count: AtomicUsize,
}

impl StoreWaits {
    pub(super) fn new(max_requests: usize) -> Arc<Self> {
        Arc::new(Self { max_requests, slot_count: AtomicUsize::new(0) })
    }

    pub(crate) fn count_slots(&self) -> usize {
        self.slot_count.load(Ordering::Relaxed)
    }

    /// Takes `count` slots, unless `class` times half of `max_requests` are taken.
    pub(super) fn take_slots(
        self: &Arc<Self>,
        class: StoreWaitClass,
        count: usize,
    ) -> Option<StoreSlots> {
        let max_count = (class as usize * self.max_requests).div_ceil(2);
        let add = |taken_count| (taken_count < max_count).then_some(taken_count + count);
        self.slot_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add).ok()?;
        Some(StoreSlots { waits: self.clone(), count })
    }
}

/// Counts against the limit until it is dropped.
pub(super) struct StoreSlots {
    waits: Arc<StoreWaits>,
    count: usize,
}

impl Drop for StoreSlots {
    fn drop(&mut self) {
        self.waits.slot_count.fetch_sub(self.count, Ordering::Relaxed);
    }
}
