//! The engine's handle and the state that its operations share.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use sandplane_lifecycle::{ClusterId, SnapshotRef};
use sandplane_runtime::{Backoff, ObjectStore, Runtime};

use crate::format::keys::KeySpace;
use crate::restore::TemplateCache;
use crate::store::budget::Budget;
use crate::store::hedging::HedgePolicy;
use crate::upload::UploadScheduler;
use crate::{EngineConfig, EngineStats, ObjectCache};

/// Uploads, restores and collects the snapshots of one cluster. Clones share one set of limits.
///
/// Dropping an operation's future stops the operation. Only writes to the cache outlive it.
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
    /// A holder of this budget may wait for `restore_budget`, but never the reverse.
    pub(crate) working_set_budget: Budget,
    pub(crate) prefetch_budget: Budget,
    pub(crate) hedge_policy: Mutex<HedgePolicy>,
    pub(crate) cache: Option<Arc<ObjectCache>>,
    pub(crate) templates: Mutex<TemplateCache>,
}

impl SnapshotEngine {
    /// Creates an engine. It sends no request and allocates no buffer until it is used.
    pub fn new(
        runtime: Runtime,
        store: Arc<dyn ObjectStore>,
        cluster_id: ClusterId,
        config: EngineConfig,
    ) -> Self {
        Self::with_cache(runtime, store, cluster_id, config, None)
    }

    /// Creates an engine that keeps what it uploads and restores in `cache`, and restores from it.
    pub fn with_cache(
        runtime: Runtime,
        store: Arc<dyn ObjectStore>,
        cluster_id: ClusterId,
        config: EngineConfig,
        cache: Option<Arc<ObjectCache>>,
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
            working_set_budget: create_budget(config.restore_buffer_bytes),
            prefetch_budget: create_budget(config.prefetch_buffer_bytes),
            hedge_policy: Mutex::default(),
            cache,
            templates: Mutex::default(),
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
    /// Removes a session's cached objects unless they include the manifest of `snapshot`. The
    /// session has then run on another host, and its restore here is cold.
    pub(crate) fn remove_outdated_cache_files(&self, snapshot: &SnapshotRef) {
        let Some(cache) = self.cache.as_ref().filter(|_| snapshot.snapshot_id().is_some()) else {
            return;
        };
        let key = self.keys.format_manifest_key(snapshot);
        if !cache.contains_object(&key, snapshot.manifest.length) {
            cache.remove_owner(&key);
        }
    }

    pub(crate) fn create_backoff(&self) -> Backoff {
        Backoff::new(self.config.initial_retry_delay, self.config.max_retry_delay)
    }
}
