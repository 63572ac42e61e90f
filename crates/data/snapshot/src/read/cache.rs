//! Reads from the host's cache.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sandplane_testpoint::record_coverage;

use super::{RangeSource, ReadTarget};
use crate::ObjectCache;
use crate::io::{IoClass, Reservation};
use crate::store::requests::Operation;

/// An upload reads a manifest or an index from the store if the cache takes longer than this.
const UPLOAD_READ_TIMEOUT: Duration = Duration::from_secs(1);

/// The cache, as one operation reads it.
pub(super) struct CacheSource<'a> {
    operation: &'a Operation<'a>,
    cache: &'a Arc<ObjectCache>,
}

impl<'a> CacheSource<'a> {
    /// Returns `None` if `operation` does not read through a cache.
    pub(super) fn new(operation: &'a Operation<'a>) -> Option<Self> {
        Some(Self { operation, cache: operation.cache? })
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
        let data = if class == IoClass::Upload {
            let key = target.key.clone();
            let read =
                async move |cache: Arc<ObjectCache>| cache.read_range(class, &key, range).await;
            self.cache.run_unless_stalled(UPLOAD_READ_TIMEOUT, read).await??
        } else {
            self.cache.read_range(class, &target.key, range).await?
        };
        Some((data, reservation))
    }

    fn record_read(&self, _: &ReadTarget, data: Bytes, is_valid: bool) {
        if is_valid {
            record_coverage("cache_read_valid");
            self.operation.engine.stats.lock().cached_bytes += data.len() as u64;
        } else {
            record_coverage("cache_read_invalid");
        }
    }
}
