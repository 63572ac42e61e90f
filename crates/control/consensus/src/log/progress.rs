//! The time for which the log has waited for its disk, or for a commit. Heartbeats need no disk, so
//! contact with a quorum does not show that anything can be committed.

use std::time::Duration;

use parking_lot::Mutex;
use sandplane_runtime::{Instant, Runtime};

pub(crate) struct Progress {
    runtime: Runtime,
    /// The start of the open write to the disk.
    write_start: Mutex<Option<Instant>>,
    /// Since when the log has unapplied entries, and none was applied.
    unapplied_since: Mutex<Option<Instant>>,
}

impl Progress {
    pub(super) fn new(runtime: Runtime) -> Self {
        Self { runtime, write_start: Mutex::default(), unapplied_since: Mutex::default() }
    }

    pub(super) fn set_writing(&self, is_writing: bool) {
        *self.write_start.lock() = is_writing.then(|| self.runtime.now());
    }

    pub(super) fn record_append(&self) {
        self.unapplied_since.lock().get_or_insert_with(|| self.runtime.now());
    }

    pub(super) fn record_apply(&self, has_unapplied_entries: bool) {
        *self.unapplied_since.lock() = has_unapplied_entries.then(|| self.runtime.now());
    }

    /// Returns the longer of the two waits.
    pub(crate) fn get_stall_duration(&self) -> Duration {
        let starts = [*self.write_start.lock(), *self.unapplied_since.lock()];
        starts.into_iter().flatten().min().map_or(Duration::ZERO, |it| self.runtime.now() - it)
    }
}
