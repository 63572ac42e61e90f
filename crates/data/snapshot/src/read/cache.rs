//! Reads from the host's cache.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use sandplane_testpoint::record_coverage;

use super::cache_hedging::HedgedBytes;
use super::{RangeSource, ReadTarget};
use crate::ObjectCache;
use crate::io::Reservation;
use crate::store::requests::Operation;

/// The cache, as one operation reads it.
pub(super) struct CacheSource<'a> {
    operation: &'a Operation<'a>,
    cache: &'a Arc<ObjectCache>,
    /// Set once a hedge has answered before the disk. A further read is not hedged.
    has_store_bytes: AtomicBool,
    /// Whether a read waits for a stalled disk, because the store has no intact copy.
    pub(super) is_last_copy: bool,
}

impl<'a> CacheSource<'a> {
    /// Returns `None` if `operation` does not read through a cache.
    pub(super) fn new(operation: &'a Operation<'a>) -> Option<Self> {
        Some(Self {
            operation,
            cache: operation.cache?,
            has_store_bytes: false.into(),
            is_last_copy: false,
        })
    }

    pub(super) fn has_store_bytes(&self) -> bool {
        self.has_store_bytes.load(Ordering::Relaxed)
    }
}

impl RangeSource for CacheSource<'_> {
    async fn read_range(&self, target: &ReadTarget) -> Option<(Bytes, Reservation)> {
        let operation = self.operation;
        if !self.cache.contains_object(&target.key, target.range.end) {
            return None;
        }
        operation.wait_for_disk().await;
        let reservation =
            operation.reserve_local_buffer(target, operation.reserve_decode_buffer(target)).await;
        let (class, range) = (operation.class, target.range.clone());
        if self.is_last_copy {
            return Some((self.cache.read_range(class, &target.key, range).await?, reservation));
        }
        if !class.is_urgent() || self.has_store_bytes() {
            let data = self.cache.read_unless_stalled(class, &target.key, range).await?;
            return Some((data, reservation));
        }
        let data = match operation.read_hedged_cache(self.cache, target).await {
            HedgedBytes::Cache(data) => data?,
            HedgedBytes::Store(data) => {
                self.has_store_bytes.store(true, Ordering::Relaxed);
                data
            }
        };
        Some((data, reservation))
    }

    fn record_read(&self, _: &ReadTarget, data: Bytes, is_valid: bool) {
        if is_valid {
            record_coverage("cache_read_valid");
            let stats = &mut *self.operation.engine.stats.lock();
            match self.has_store_bytes() {
                true => stats.fetched_bytes += data.len() as u64,
                false => stats.cached_bytes += data.len() as u64,
            }
        } else {
            record_coverage("cache_read_invalid");
        }
    }
}
