//! Observing how long the cache's reads and writes take. See `journal/slow-disks.md`.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_runtime::{Instant, Runtime};

use super::ObjectCache;

/// A read or write of at most one pack is late after this time on the disk.
const LATE_OPERATION_DURATION: Duration = Duration::from_millis(500);

/// Records the disk operations that are late.
pub(super) struct LatencyLog {
    runtime: Runtime,
    next_id: AtomicU64,
    /// The starts of the open operations, by id and so in ascending order.
    start_times: Mutex<BTreeMap<u64, Instant>>,
    last_late_end: Mutex<Option<Instant>>,
}

struct OpenOperation<'a>(&'a LatencyLog, u64);

impl Drop for OpenOperation<'_> {
    fn drop(&mut self) {
        let (start, now) = (self.0.start_times.lock().remove(&self.1), self.0.runtime.now());
        if start.is_some_and(|start| now - start >= LATE_OPERATION_DURATION) {
            *self.0.last_late_end.lock() = Some(now);
        }
    }
}

impl LatencyLog {
    pub(super) fn new(runtime: Runtime) -> Self {
        let (next_id, start_times, last_late_end) = Default::default();
        Self { runtime, next_id, start_times, last_late_end }
    }

    pub(super) async fn measure_operation<T>(&self, operation: impl Future<Output = T>) -> T {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        self.start_times.lock().insert(id, self.runtime.now());
        let _operation = OpenOperation(self, id);
        operation.await
    }
}

impl ObjectCache {
    /// Returns the latest time at which a read or write was open and late. Syncs do not count, since no
    /// restore waits for one.
    pub fn get_last_late_time(&self) -> Option<Instant> {
        let now = self.runtime.now();
        let oldest_start = self.latency_log.start_times.lock().values().next().copied();
        let is_late = oldest_start.is_some_and(|start| now - start >= LATE_OPERATION_DURATION);
        if is_late { Some(now) } else { *self.latency_log.last_late_end.lock() }
    }
}
