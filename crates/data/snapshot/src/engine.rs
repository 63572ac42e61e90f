//! The engine's handle and the state that its operations share.

use std::sync::Arc;

use parking_lot::Mutex;
use sandplane_lifecycle::ClusterId;
use sandplane_runtime::{Backoff, ObjectStore, Runtime};

use crate::format::keys::KeySpace;
use crate::io::IoScheduler;
use crate::marker::StoreBinding;
use crate::peer_server::ServedSnapshots;
use crate::read::CacheHedging;
use crate::restore::TemplateTable;
use crate::store::escaping::EscapingStore;
use crate::store::hedging::ReadHedging;
use crate::store::suspects::SuspectObjects;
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
    pub(crate) store_binding: StoreBinding,
    /// A holder of its permits may wait for `io`, but never the reverse.
    pub(crate) upload_scheduler: Arc<UploadScheduler>,
    pub(crate) io: IoScheduler,
    pub(crate) hedging: ReadHedging,
    pub(crate) cache_hedging: CacheHedging,
    pub(crate) cache: Option<Arc<ObjectCache>>,
    pub(crate) suspect_objects: SuspectObjects,
    /// The objects that have stayed unreadable while the store answered, each with the latest such
    /// time in milliseconds.
    pub(crate) unreadable_objects: SuspectObjects,
    pub(crate) served_snapshots: ServedSnapshots,
    pub(crate) templates: Mutex<TemplateTable>,
}

impl SnapshotEngine {
    /// Creates an engine. It sends no request and allocates no buffer until it is used.
    /// Its uploads wait for [`Self::set_store_id`].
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
        let shared = Shared {
            io: IoScheduler::new(runtime.clone(), &config),
            runtime,
            store: Arc::new(EscapingStore(store)),
            keys: KeySpace { cluster: cluster_id },
            stats: Mutex::default(),
            store_binding: StoreBinding::default(),
            upload_scheduler: UploadScheduler::new(&config),
            hedging: ReadHedging::new(config.hedge_percent),
            cache_hedging: CacheHedging::default(),
            cache,
            suspect_objects: SuspectObjects::default(),
            unreadable_objects: SuspectObjects::default(),
            served_snapshots: ServedSnapshots::default(),
            templates: Mutex::default(),
            config,
        };
        Self { shared: Arc::new(shared) }
    }

    /// Returns the number of background reads that the host may have in flight.
    pub fn get_bulk_window(&self) -> f64 {
        self.shared.io.window.get_size()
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
