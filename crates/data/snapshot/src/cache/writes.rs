//! Writing ranges to the cache, in the background.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::channel::oneshot;
use tokio::sync::OwnedSemaphorePermit;

use super::index::Index;
use super::{MAX_PENDING_WRITE_BYTES, ObjectCache, PinState, format_cache_file_name};
use crate::io::IoClass;

/// Keeps a file from being pinned while it is written.
pub(super) struct WriteGuard<'a> {
    cache: &'a ObjectCache,
    name: &'a str,
}

impl Drop for WriteGuard<'_> {
    fn drop(&mut self) {
        self.cache.index.lock().end_write(self.name);
    }
}

impl ObjectCache {
    pub(super) fn begin_write<'a>(&'a self, index: &mut Index, name: &'a str) -> WriteGuard<'a> {
        index.begin_write(name);
        WriteGuard { cache: self, name }
    }

    /// Writes `data` at `offset` of the object `key`, in the background.
    pub(crate) fn write_range(self: &Arc<Self>, key: &str, offset: u64, data: Bytes) {
        if let Ok(permit) = self.pending_writes.clone().try_acquire_many_owned(data.len() as u32) {
            drop(self.start_write(key, offset, data, permit));
        }
    }

    /// Like `write_range`, but waits for the write instead of dropping it when the disk is slow.
    /// Returns whether the range is cached.
    pub async fn store_range(self: &Arc<Self>, key: &str, offset: u64, data: Bytes) -> bool {
        let permit_count = data.len().min(MAX_PENDING_WRITE_BYTES) as u32;
        let permit = self.pending_writes.clone().acquire_many_owned(permit_count).await;
        let permit = permit.expect("the semaphore is never closed");
        self.start_write(key, offset, data, permit).await == Ok(true)
    }

    /// Starts a task that writes a range, and then sends whether the range is cached.
    fn start_write(
        self: &Arc<Self>,
        key: &str,
        offset: u64,
        data: Bytes,
        permit: OwnedSemaphorePermit,
    ) -> oneshot::Receiver<bool> {
        let (sender, receiver) = oneshot::channel();
        let length = data.len() as u64;
        if offset + length > self.capacity_bytes {
            return receiver;
        }
        let (cache, name) = (self.clone(), format_cache_file_name(key));
        let evicted_names = {
            let mut index = self.index.lock();
            if index.scan.is_unread(&name) {
                return receiver;
            }
            index.record_use(&name, offset + length);
            index.evict_entries(self.capacity_bytes)
        };
        self.runtime.spawn_detached(async move {
            cache.remove_files(evicted_names).await;
            cache.reserve_space(length).await;
            let result = cache.write_file(&name, offset, data).await;
            cache.started_write_bytes.fetch_sub(length, Ordering::Relaxed);
            if let Err(error) = &result {
                cache.handle_write_error(name, error).await;
            }
            drop(permit);
            sender.send(result.unwrap_or(false)).ok();
        });
        receiver
    }

    /// Returns `false` if the range has left the index, before or during the write.
    async fn write_file(&self, name: &str, offset: u64, data: Bytes) -> io::Result<bool> {
        let end = offset + data.len() as u64;
        let is_indexed = || self.index.lock().contains_file(name, end);
        let _slot = self.bulk_disk_slots.acquire(IoClass::Session, 1).await;
        let _write = {
            let mut index = self.index.lock();
            // The file is whole, and `data` can have unverified frames between the needed ones.
            if let Some(pin) = index.get_durable_pin(name) {
                return Ok(pin.state != PinState::Unreliable);
            }
            self.begin_write(&mut index, name)
        };
        // A pinned file is not evicted to make room for its own write.
        let is_pinned = self.index.lock().is_pinned(name);
        if is_pinned && self.get_used_bytes() > self.get_capacity_bytes() {
            return Ok(false);
        }
        if is_indexed() {
            let write = async { self.open_file(name).await?.write_at(offset, data).await };
            self.latency_log.measure_operation(write).await?;
        }
        Ok(is_indexed())
    }

    /// Removes the incomplete file `name` unless it is pinned. A lack of space that the last
    /// measurement did not show, such as a quota, also evicts half of the cache.
    async fn handle_write_error(&self, name: String, error: &io::Error) {
        tracing::debug!(name, %error, "cannot write a cache file");
        let mut names = Vec::new();
        {
            let mut index = self.index.lock();
            if !index.is_pinned(&name) {
                index.remove_entry(&name);
            }
            if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) {
                let limit_bytes = index.get_total_bytes() / 2;
                names = index.evict_entries(limit_bytes);
            }
        }
        names.push(name);
        self.remove_files(names).await;
    }
}
