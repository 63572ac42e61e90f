//! Keeping a reserve of free space on the file system, which the cache shares with the VMs.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use sandplane_runtime::DiskSpace;
use sandplane_testpoint::record_coverage;

use super::ObjectCache;
use crate::SnapshotEngine;

/// The reserve is this, or half of the file system if that is less.
const MAX_RESERVE_BYTES: u64 = 4 << 30;
/// The next check is due before writes at this rate can fill the disk.
const MAX_FILL_BYTES_PER_MILLISECOND: u64 = 4_000_000;
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A write that has failed for lack of space frees this much beyond half of the cache. It is twice
/// the largest guest write.
const MIN_RECLAIMED_BYTES: u64 = 128 << 20;

/// Free space that is promised to a load of pages until this is dropped.
pub struct SpaceClaim(Option<(Arc<ObjectCache>, u64)>);

impl Drop for SpaceClaim {
    fn drop(&mut self) {
        if let Some((cache, bytes)) = &self.0 {
            cache.claimed_bytes.fetch_sub(*bytes, Ordering::Relaxed);
        }
    }
}

fn compute_reserve_bytes(space: DiskSpace) -> u64 {
    MAX_RESERVE_BYTES.min(space.total_bytes / 2)
}

impl SnapshotEngine {
    /// Returns `None` if writing `bytes`, and those of the other claims, would use the disk's reserve.
    pub async fn claim_disk_space(&self, bytes: u64) -> Option<SpaceClaim> {
        let Some(cache) = &self.shared.cache else { return Some(SpaceClaim(None)) };
        let space = cache.disk.get_space().await.ok()?;
        let claimed_bytes = cache.claimed_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes;
        let claim = SpaceClaim(Some((cache.clone(), bytes)));
        (claimed_bytes + compute_reserve_bytes(space) <= space.available_bytes).then_some(claim)
    }

    /// Evicts cached files after a VM's write has failed for lack of space. A measurement need not
    /// show that lack, as under a quota.
    pub async fn reclaim_disk_space(&self) {
        let Some(cache) = &self.shared.cache else { return };
        let limit_bytes = (cache.get_used_bytes() / 2).saturating_sub(MIN_RECLAIMED_BYTES);
        cache.request_pinned_space();
        // Files that another task has evicted are removed before this lock is free.
        let _guard = cache.space_check.lock().await;
        let names = cache.index.lock().evict_entries(limit_bytes);
        cache.remove_files(names).await;
    }
}

impl ObjectCache {
    /// Evicts files whenever other writers reduce the free space below the reserve, or files that were
    /// pinned exceed the capacity. Never completes.
    pub async fn watch_free_space(self: Arc<Self>) {
        loop {
            let available_bytes = self.reserve_space(0).await.unwrap_or(u64::MAX);
            let interval = Duration::from_millis(available_bytes / MAX_FILL_BYTES_PER_MILLISECOND);
            self.runtime.sleep(interval.clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL)).await;
        }
    }

    /// Adds `write_bytes` to `started_write_bytes`, and evicts files until those writes leave the
    /// reserve free and the capacity is met, or the cache is empty. Returns the available bytes, if they are known.
    pub(super) async fn reserve_space(&self, write_bytes: u64) -> Option<u64> {
        let _guard = self.space_check.lock().await;
        self.started_write_bytes.fetch_add(write_bytes, Ordering::Relaxed);
        loop {
            let started_bytes = self.started_write_bytes.load(Ordering::Relaxed);
            let space = self.disk.get_space().await;
            let space = space
                .inspect_err(|error| tracing::debug!(%error, "cannot measure the free disk space"))
                .ok()?;
            let required_bytes = compute_reserve_bytes(space) + started_bytes;
            let evicted_names = {
                let mut index = self.index.lock();
                let usable_bytes = index.get_total_bytes().saturating_add(space.available_bytes);
                let limit_bytes = usable_bytes.saturating_sub(required_bytes);
                self.space_limit_bytes.store(limit_bytes, Ordering::Relaxed);
                index.evict_entries(limit_bytes.min(self.capacity_bytes))
            };
            if evicted_names.is_empty() {
                return Some(space.available_bytes);
            }
            record_coverage("cache_evicted_for_free_space");
            // A sparse file frees less than its length, so the space is measured again.
            self.remove_files(evicted_names).await;
        }
    }
}
