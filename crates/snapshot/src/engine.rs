//! The engine's handle and the state that its operations share.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use sandplane_lifecycle::ClusterId;
use sandplane_runtime::{Backoff, ObjectStore, Runtime};

use crate::budget::Budget;
use crate::format::keys::KeySpace;
use crate::upload::UploadScheduler;
use crate::{EngineConfig, EngineStats};

/// Uploads, restores and collects the snapshots of one cluster. Clones share one set of limits.
///
/// The engine has no tasks of its own: dropping an operation's future stops the operation.
#[derive(Clone)]
pub struct SnapshotEngine {
    pub(crate) shared: Arc<Shared>,
}

pub(crate) struct Shared {
    pub(crate) runtime: Runtime,
    pub(crate) store: Arc<dyn ObjectStore>,
    pub(crate) keys: KeySpace,
    pub(crate) config: EngineConfig,
    pub(crate) stats: Mutex<EngineStats>,
    /// Whether the cluster marker existed when it was last read.
    pub(crate) is_marker_present: AtomicBool,
    /// A holder of its permits may wait for `upload_read_budget`, but never the reverse.
    pub(crate) upload_scheduler: Arc<UploadScheduler>,
    pub(crate) upload_read_budget: Budget,
    pub(crate) restore_budget: Budget,
}

impl SnapshotEngine {
    /// Creates an engine. It sends no request and allocates no buffer until it is used.
    pub fn new(
        runtime: Runtime,
        store: Arc<dyn ObjectStore>,
        cluster_id: ClusterId,
        config: EngineConfig,
    ) -> Self {
        let create_budget = |bytes| Budget::new(bytes, config.max_requests);
        let shared = Shared {
            runtime,
            store,
            keys: KeySpace { cluster: cluster_id },
            stats: Mutex::default(),
            is_marker_present: AtomicBool::new(false),
            upload_scheduler: UploadScheduler::new(&config),
            upload_read_budget: create_budget(config.upload_buffer_bytes / 4),
            restore_budget: create_budget(config.restore_buffer_bytes),
            config,
        };
        Self { shared: Arc::new(shared) }
    }

    /// Returns the current counters.
    pub fn stats(&self) -> EngineStats {
        *self.shared.stats.lock()
    }
}

impl Shared {
    pub(crate) fn create_backoff(&self) -> Backoff {
        Backoff::new(self.config.initial_retry_delay, self.config.max_retry_delay)
    }
}
