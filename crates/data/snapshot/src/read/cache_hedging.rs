//! Urgent reads of the cache, which a request to the store joins if the disk is late. See
//! `journal/slow-disks.md`.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{self, Either, select};
use parking_lot::Mutex;
use sandplane_runtime::Instant;
use sandplane_testpoint::record_coverage;
use tokio::sync::Semaphore;

use super::ReadTarget;
use crate::ObjectCache;
use crate::store::requests::Operation;

/// The hedge delay. It is far above a healthy disk's latency, and covers a busy machine's scheduling.
const HEDGE_DELAY: Duration = Duration::from_millis(100);
/// The hedge delay of a slow disk, within which the page cache answers.
const SLOW_HEDGE_DELAY: Duration = Duration::from_millis(5);
/// The disk counts as slow for this long after the store has answered before it.
const SLOW_PERIOD: Duration = Duration::from_secs(10);
/// Limit on the open reads of a slow disk. Each occupies a thread, also after the store has answered.
const MAX_SLOW_READS: usize = 4;

/// What the urgent cache reads of one engine share.
pub(crate) struct CacheHedging {
    slow_until: Mutex<Instant>,
    slow_read_slots: Arc<Semaphore>,
}

impl Default for CacheHedging {
    fn default() -> Self {
        Self {
            slow_until: Mutex::default(),
            slow_read_slots: Semaphore::new(MAX_SLOW_READS).into(),
        }
    }
}

/// The unverified result of a hedged read.
pub(super) enum HedgedBytes {
    Cache(Option<Bytes>),
    Store(Bytes),
}

impl Operation<'_> {
    /// Reads `target` from `cache`, or from the store if that answers first. A failed request to the store
    /// is ignored, so a cached page needs only the disk.
    pub(super) async fn read_hedged_cache(
        &self,
        cache: &Arc<ObjectCache>,
        target: &ReadTarget,
    ) -> HedgedBytes {
        let (runtime, hedging) = (&self.engine.runtime, &self.engine.cache_hedging);
        let is_slow = runtime.now() < *hedging.slow_until.lock();
        let store_read = pin!(async {
            runtime.sleep(if is_slow { SLOW_HEDGE_DELAY } else { HEDGE_DELAY }).await;
            record_coverage("cache_read_hedged");
            match self.get_range(&target.key, target.range.clone()).await {
                Ok(data) if data.len() as u64 == target.range.end - target.range.start => data,
                _ => future::pending().await,
            }
        });
        let slot = pin!(async {
            if is_slow { hedging.slow_read_slots.clone().acquire_owned().await.ok() } else { None }
        });
        let data = match select(slot, store_read).await {
            Either::Left((slot, store_read)) => {
                let (cache, class) = (cache.clone(), self.class);
                let (key, range) = (target.key.clone(), target.range.clone());
                let disk_read = Box::pin(async move {
                    let _slot = slot;
                    cache.read_range(class, &key, range).await
                });
                match select(disk_read, store_read).await {
                    Either::Left((data, _)) => return HedgedBytes::Cache(data),
                    Either::Right((data, disk_read)) => {
                        // The read cannot be cancelled, so it keeps its slot and its latency is recorded.
                        runtime.spawn_detached(disk_read.map(drop));
                        data
                    }
                }
            }
            Either::Right((data, _)) => data,
        };
        *hedging.slow_until.lock() = runtime.now() + SLOW_PERIOD;
        HedgedBytes::Store(data)
    }
}
