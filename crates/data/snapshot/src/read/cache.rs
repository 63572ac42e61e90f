//! Reads from the host's cache.

use bytes::Bytes;
use sandplane_testpoint::record_coverage;

use super::{RangeSource, ReadTarget};
use crate::ObjectCache;
use crate::store::requests::Operation;

/// The cache, as one operation reads it.
pub(super) struct CacheSource<'a> {
    operation: &'a Operation<'a>,
    cache: &'a ObjectCache,
}

impl<'a> CacheSource<'a> {
    /// Returns `None` if `operation` does not read through a cache.
    pub(super) fn new(operation: &'a Operation<'a>) -> Option<Self> {
        Some(Self { operation, cache: operation.cache? })
    }
}

impl RangeSource for CacheSource<'_> {
    async fn admit_read(&self, target: &ReadTarget) -> bool {
        let is_cached = self.cache.contains_object(&target.key, target.range.end);
        if is_cached {
            self.operation.wait_for_disk().await;
        }
        is_cached
    }

    async fn read_range(&self, target: &ReadTarget) -> Option<Bytes> {
        self.cache.read_range(self.operation.class, &target.key, target.range.clone()).await
    }

    fn record_read(&self, byte_count: u64, is_valid: bool) {
        if is_valid {
            record_coverage("cache_read_valid");
            self.operation.engine.stats.lock().cached_bytes += byte_count;
        } else {
            record_coverage("cache_read_invalid");
        }
    }
}
