//! The time for which the log has waited for its disk, or for a commit. Heartbeats need no disk, so
//! contact with a quorum does not show that anything can be committed.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_runtime::{Instant, Runtime};

pub(crate) struct Progress {
    runtime: Runtime,
    /// The start of the open write to the disk.
    write_start: Mutex<Option<Instant>>,
    /// Since when this log or the leader's has entries to apply, and none was applied.
    unapplied_since: Mutex<Option<Instant>>,
    applied_index: AtomicU64,
}

impl Progress {
    pub(super) fn new(runtime: Runtime) -> Self {
        Self {
            runtime,
            write_start: Mutex::default(),
            unapplied_since: Mutex::default(),
            applied_index: AtomicU64::new(0),
        }
    }

    pub(super) fn set_writing(&self, is_writing: bool) {
        *self.write_start.lock() = is_writing.then(|| self.runtime.now());
    }

    pub(super) fn record_append(&self) {
        self.unapplied_since.lock().get_or_insert_with(|| self.runtime.now());
    }

    pub(super) fn record_missing_entry(&self, index: u64) {
        // An installed snapshot is applied before the log is advanced to it.
        if index > self.applied_index.load(Ordering::Relaxed) {
            self.record_append();
        }
    }

    pub(super) fn record_apply(&self, index: u64, has_unapplied_entries: bool) {
        self.applied_index.store(index, Ordering::Relaxed);
        *self.unapplied_since.lock() = has_unapplied_entries.then(|| self.runtime.now());
    }

    /// Returns the longer of the two waits.
    pub(crate) fn get_stall_duration(&self) -> Duration {
        let starts = [*self.write_start.lock(), *self.unapplied_since.lock()];
        starts.into_iter().flatten().min().map_or(Duration::ZERO, |it| self.runtime.now() - it)
    }
}
