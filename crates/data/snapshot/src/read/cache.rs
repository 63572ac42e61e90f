//! Reads from the host's cache.

use std::sync::Arc;

use bytes::Bytes;
use sandplane_testpoint::record_coverage;

use super::{RangeSource, ReadTarget};
use crate::ObjectCache;
use crate::io::Reservation;
use crate::store::requests::Operation;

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
        let data = self
            .cache
            .read_unless_stalled(operation.class, &target.key, target.range.clone())
            .await?;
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
