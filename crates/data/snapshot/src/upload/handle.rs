//! The priority and the progress of one upload, shared with the code that started it.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use sandplane_lifecycle::UploadPriority;
use sandplane_runtime::PutObserver;
use sandplane_vm::VmError;
use tokio::sync::Notify;

/// The state of an upload at one instant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct UploadStatus {
    /// The priority of the upload's next pack.
    pub priority: UploadPriority,
    /// Whether a write's `max_unsaved_age` depends on the upload.
    pub has_deadline: bool,
    /// Uncompressed size of the capture.
    pub captured_bytes: u64,
    /// The part of `captured_bytes` that is stored or was found redundant.
    pub stored_bytes: u64,
}

/// Observes one upload, and changes its priority while it runs. Clones share their state.
#[derive(Clone, Debug, Default)]
pub struct UploadHandle(Arc<State>);

#[derive(Debug, Default)]
struct State {
    status: Mutex<UploadStatus>,
    /// For each open PUT, the uncompressed size of the part that has reached the store.
    sent_bytes: Mutex<Vec<Weak<AtomicU64>>>,
    /// The latest error of a capture whose reads keep failing.
    capture_error: Mutex<Option<VmError>>,
    capture_error_signal: Notify,
    /// The latest encoded manifest, if it is that of a part of a rewrite.
    part_manifest: Mutex<Option<Bytes>>,
}

impl UploadHandle {
    /// Returns the upload's current state.
    pub fn get_status(&self) -> UploadStatus {
        *self.0.status.lock()
    }

    /// Estimates the part of the capture that open PUTs have sent. It falls when one of them ends.
    pub fn estimate_sent_bytes(&self) -> u64 {
        let counters = self.0.sent_bytes.lock();
        counters.iter().filter_map(Weak::upgrade).map(|it| it.load(Ordering::Relaxed)).sum()
    }

    /// Counts the PUT of a pack that encodes `batch_bytes`, until the observer is dropped.
    pub(super) fn create_put_observer(&self, batch_bytes: u64, pack_bytes: u64) -> PutObserver {
        let counter = Arc::new(AtomicU64::new(0));
        let mut counters = self.0.sent_bytes.lock();
        counters.retain(|it| it.strong_count() > 0);
        counters.push(Arc::downgrade(&counter));
        Arc::new(move |byte_count| {
            counter.store(byte_count * batch_bytes / pack_bytes, Ordering::Relaxed)
        })
    }

    /// Returns the next error of a capture whose reads keep failing. The upload retries them without
    /// limit, because only its caller knows whether a new capture can replace it.
    pub async fn wait_for_unreadable_capture(&self) -> VmError {
        loop {
            self.0.capture_error_signal.notified().await;
            if let Some(error) = self.0.capture_error.lock().take() {
                return error;
            }
        }
    }

    pub(super) fn report_unreadable_capture(&self, error: VmError) {
        *self.0.capture_error.lock() = Some(error);
        self.0.capture_error_signal.notify_waiters();
    }

    /// Returns the manifest that the latest upload has encoded, if that was a part of a rewrite.
    pub fn get_part_manifest(&self) -> Option<Bytes> {
        self.0.part_manifest.lock().clone()
    }

    pub(super) fn set_part_manifest(&self, manifest: Option<Bytes>) {
        *self.0.part_manifest.lock() = manifest;
    }

    /// Returns whether `priority` differs from the previous one.
    pub(super) fn replace_priority(&self, priority: UploadPriority) -> bool {
        std::mem::replace(&mut self.0.status.lock().priority, priority) != priority
    }

    pub(super) fn set_has_deadline(&self, has_deadline: bool) {
        self.0.status.lock().has_deadline = has_deadline;
    }

    /// Starts the progress of an upload of `captured_bytes`.
    pub fn reset_progress(&self, captured_bytes: u64) {
        let mut status = self.0.status.lock();
        (status.captured_bytes, status.stored_bytes) = (captured_bytes, 0);
    }

    pub(super) fn add_stored_bytes(&self, byte_count: u64) {
        self.0.status.lock().stored_bytes += byte_count;
    }
}
