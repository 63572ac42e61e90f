//! The priority and the progress of one upload, shared with the code that started it.

use std::sync::Arc;

use parking_lot::Mutex;
use sandplane_lifecycle::UploadPriority;

/// The state of an upload at one instant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct UploadStatus {
    /// The priority of the upload's next pack.
    pub priority: UploadPriority,
    /// Uncompressed size of the capture.
    pub captured_bytes: u64,
    /// The part of `captured_bytes` that is stored or was found redundant.
    pub stored_bytes: u64,
}

/// Observes one upload, and changes its priority while it runs. Clones share their state.
#[derive(Clone, Debug, Default)]
pub struct UploadHandle(Arc<Mutex<UploadStatus>>);

impl UploadHandle {
    /// Returns the upload's current state.
    pub fn get_status(&self) -> UploadStatus {
        *self.0.lock()
    }

    /// Returns whether `priority` differs from the previous one.
    pub(super) fn replace_priority(&self, priority: UploadPriority) -> bool {
        std::mem::replace(&mut self.0.lock().priority, priority) != priority
    }

    /// Starts the progress of an upload of `captured_bytes`.
    pub fn reset_progress(&self, captured_bytes: u64) {
        let mut status = self.0.lock();
        (status.captured_bytes, status.stored_bytes) = (captured_bytes, 0);
    }

    pub(super) fn add_stored_bytes(&self, byte_count: u64) {
        self.0.lock().stored_bytes += byte_count;
    }
}
