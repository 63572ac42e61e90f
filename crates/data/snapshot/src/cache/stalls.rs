//! Keeping a stalled disk from blocking a save. The store can replace the cache in each step of one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Either, select};
use parking_lot::Mutex;
use sandplane_runtime::{Instant, Runtime};
use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::ObjectCache;
use crate::io::{IoClass, Permit, PrioritySemaphore};

/// The disk is stalled while an operation has held its slot for this long.
const STALL_THRESHOLD: Duration = Duration::from_secs(3);
/// An upload reads a manifest or an index from the store if the cache takes longer than this.
const UPLOAD_READ_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for a load, which a rewrite can wait for.
const LOAD_READ_TIMEOUT: Duration = Duration::from_secs(60);

/// Limits the concurrent disk operations, and records when each has started.
pub(super) struct DiskSlots {
    runtime: Runtime,
    semaphore: PrioritySemaphore,
    next_id: AtomicU64,
    start_times: Mutex<BTreeMap<u64, Instant>>,
}

/// One running disk operation.
pub(super) struct DiskSlot<'a> {
    slots: &'a DiskSlots,
    id: u64,
    _permit: Permit,
}

impl Drop for DiskSlot<'_> {
    fn drop(&mut self) {
        self.slots.start_times.lock().remove(&self.id);
    }
}

impl DiskSlots {
    pub(super) fn new(runtime: Runtime, capacity: u64) -> Self {
        let semaphore = PrioritySemaphore::new(capacity);
        Self { runtime, semaphore, next_id: AtomicU64::new(0), start_times: Mutex::default() }
    }

    pub(super) async fn acquire(&self, class: IoClass, units: u64) -> DiskSlot<'_> {
        let _permit = self.semaphore.acquire(class, units).await;
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        self.start_times.lock().insert(id, self.runtime.now());
        DiskSlot { slots: self, id, _permit }
    }

    /// Returns the earliest time at which the disk can count as stalled.
    fn compute_stall_time(&self) -> Instant {
        let oldest_start = self.start_times.lock().values().min().copied();
        oldest_start.unwrap_or_else(|| self.runtime.now()) + STALL_THRESHOLD
    }

    fn is_stalled(&self) -> bool {
        self.compute_stall_time() <= self.runtime.now()
    }

    async fn wait_until_stalled(&self) {
        while !self.is_stalled() {
            self.runtime.sleep_until(self.compute_stall_time()).await;
        }
    }
}

impl ObjectCache {
    /// Like [`Self::read_range`], for a caller that can read the store instead. An urgent class needs no slot, and
    /// for any other a stalled disk is a miss.
    pub(crate) async fn read_unless_stalled(
        self: &Arc<Self>,
        class: IoClass,
        key: &str,
        range: Range<u64>,
    ) -> Option<Bytes> {
        if class.is_urgent()
            || (class != IoClass::Upload && is_bug_planted("r23_load_waits_for_disk"))
        {
            return self.read_range(class, key, range).await;
        }
        let timeout =
            if class == IoClass::Upload { UPLOAD_READ_TIMEOUT } else { LOAD_READ_TIMEOUT };
        let key = key.to_owned();
        let read = async move |cache: Arc<Self>| cache.read_range(class, &key, range).await;
        self.run_unless_stalled(timeout, read).await?
    }

    /// Runs `operation` on this cache. Returns `None` after `timeout` or once the disk is stalled, which is
    /// no evidence about any file.
    ///
    /// An unfinished operation continues in the background, so a sync's result is never lost. It keeps its
    /// slot, and none starts during a stall, which bounds the blocked threads.
    pub(crate) async fn run_unless_stalled<F>(
        self: &Arc<Self>,
        timeout: Duration,
        operation: impl FnOnce(Arc<Self>) -> F,
    ) -> Option<F::Output>
    where
        F: Future + Send + 'static,
    {
        if is_bug_planted("r23_save_waits_for_disk") {
            return Some(operation(self.clone()).await);
        }
        let slots = &self.bulk_disk_slots;
        if !slots.is_stalled() {
            let stall = pin!(self.runtime.timeout(timeout, slots.wait_until_stalled()));
            match select(Box::pin(operation(self.clone())), stall).await {
                Either::Left((output, _)) => return Some(output),
                Either::Right((_, operation)) => self.runtime.spawn_detached(operation.map(drop)),
            }
        }
        record_coverage("stalled_cache_bypassed");
        None
    }
}
