//! A bounded on-disk copy of stored objects.
//!
//! Each object has one sparse file, in which any ranges may be present. No write is synced and
//! nothing records which ranges are valid: readers verify what they get, so a hole, a torn write
//! and a damaged block are all just misses.

mod erasure;
mod index;
mod names;
mod pins;
mod space;

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use futures::channel::oneshot;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use sandplane_runtime::{Disk, File, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub(crate) use self::index::EvictionSignal;
use self::index::Index;
pub use self::names::format_cache_file_name;
use self::names::{FILE_EXTENSION, PACK_FILE_EXTENSION, format_owner_prefix, parse_file_owner};
pub use self::pins::CachePin;
pub use self::space::SpaceClaim;
use crate::io::{IoClass, PrioritySemaphore};

/// Writes beyond this many pending bytes are dropped, so that a slow disk delays no transfer.
const MAX_PENDING_WRITE_BYTES: usize = 256 << 20;
/// Limit on the writes and the reads that are not urgent, which keeps the device's queue short.
const MAX_BULK_DISK_OPERATIONS: u64 = 4;
const SCAN_CONCURRENCY: usize = 16;

/// Keeps recently used packs and manifests in one directory. Evicts the least recently used when it
/// exceeds its capacity or the disk has little free space.
pub struct ObjectCache {
    runtime: Runtime,
    disk: Arc<dyn Disk>,
    capacity_bytes: u64,
    index: Mutex<Index>,
    pending_writes: Arc<Semaphore>,
    bulk_disk_slots: PrioritySemaphore,
    /// Held from measuring the free space until the evicted files are removed.
    space_check: tokio::sync::Mutex<()>,
    /// The size that the free space allowed at its last measurement.
    space_limit_bytes: AtomicU64,
    /// Total length of the unfinished writes for which space has been reserved.
    started_write_bytes: AtomicU64,
    /// Sum of the [`SpaceClaim`]s.
    claimed_bytes: AtomicU64,
    /// Whether the directory may have a cache file that is neither indexed nor being removed.
    has_orphaned_files: AtomicBool,
}

impl ObjectCache {
    /// Opens the cache in `disk`. Removes what exceeds `capacity_bytes` or the free space, and cache
    /// files whose names identify no owner. Other files are left alone. A directory that cannot be
    /// read gives an empty cache.
    pub async fn open(runtime: Runtime, disk: Arc<dyn Disk>, capacity_bytes: u64) -> Arc<Self> {
        let (cache, pin) = Self::open_pinned(runtime, disk, capacity_bytes).await;
        drop(pin);
        cache.reserve_space(0).await;
        cache
    }

    /// Like [`Self::open`], but evicts none of the present files while the returned pin exists.
    pub async fn open_pinned(
        runtime: Runtime,
        disk: Arc<dyn Disk>,
        capacity_bytes: u64,
    ) -> (Arc<Self>, CachePin) {
        let cache = Self {
            runtime,
            disk,
            capacity_bytes,
            index: Mutex::default(),
            pending_writes: Arc::new(Semaphore::new(MAX_PENDING_WRITE_BYTES)),
            bulk_disk_slots: PrioritySemaphore::new(MAX_BULK_DISK_OPERATIONS),
            space_check: tokio::sync::Mutex::default(),
            space_limit_bytes: AtomicU64::new(u64::MAX),
            started_write_bytes: AtomicU64::new(0),
            claimed_bytes: AtomicU64::new(0),
            has_orphaned_files: AtomicBool::new(false),
        };
        if let Err(error) = cache.load_index().await {
            tracing::warn!(%error, "cannot list the cache directory");
            cache.has_orphaned_files.store(true, Ordering::Relaxed);
        }
        let pin = cache.pin_all_files();
        (Arc::new(cache), pin)
    }

    /// Indexes the files to keep, and removes the other cache files.
    async fn load_index(&self) -> io::Result<()> {
        let names = self.list_files().await?;
        let measure_file = |name: String| async move {
            let length = async { self.disk.open(&name).await?.get_length().await }.await;
            (name, length.unwrap_or(0))
        };
        let files: Vec<_> = stream::iter(names.clone())
            .map(measure_file)
            .buffered(SCAN_CONCURRENCY)
            .collect()
            .await;
        for (name, length) in files {
            if length > 0 && parse_file_owner(&name).is_some() {
                self.index.lock().record_use(&name, length);
            }
        }
        self.remove_files(names).await;
        Ok(())
    }

    /// See [`Disk::is_congested`].
    pub(crate) fn is_disk_congested(&self) -> bool {
        self.disk.is_congested()
    }

    /// Returns the sum of the lengths of the cached files.
    pub fn get_used_bytes(&self) -> u64 {
        self.index.lock().get_total_bytes()
    }

    /// Returns the configured capacity, or the size that the free disk space allows if that is less.
    pub fn get_capacity_bytes(&self) -> u64 {
        self.capacity_bytes.min(self.space_limit_bytes.load(Ordering::Relaxed))
    }

    /// Returns whether the file of `key` has at least `length` bytes, which may include holes.
    pub(crate) fn contains_object(&self, key: &str, length: u64) -> bool {
        let name = format_cache_file_name(key);
        self.index.lock().contains_file(&name, length)
    }

    /// Returns the unverified bytes of `range`.
    pub(crate) async fn read_range(
        &self,
        class: IoClass,
        key: &str,
        range: Range<u64>,
    ) -> Option<Bytes> {
        let name = format_cache_file_name(key);
        {
            let mut index = self.index.lock();
            index.contains_file(&name, range.end).then(|| index.record_use(&name, 0))?;
        }
        let _slot = match class.is_urgent() {
            true => None,
            false => Some(self.bulk_disk_slots.acquire(class, 1).await),
        };
        let length = (range.end - range.start) as usize;
        let data = self.disk.read_file_at(&name, range.start, length).await;
        // The read may have created a file that was evicted meanwhile.
        self.remove_file(&name).await.and(data).ok()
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

    /// Returns a future that completes when the object `key` leaves the cache, or `None` if it is
    /// not cached. While the future exists, the object is evicted after all unwatched ones.
    pub fn watch_eviction(&self, key: &str) -> Option<EvictionSignal> {
        let name = format_cache_file_name(key);
        self.index.lock().watch_eviction(&name)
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
        // A pinned file is not evicted to make room for its own write.
        let is_pinned = self.index.lock().is_pinned(name);
        if is_pinned && self.get_used_bytes() > self.get_capacity_bytes() {
            return Ok(false);
        }
        if is_indexed() {
            self.open_file(name).await?.write_at(offset, data).await?;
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

    /// Removes every object of the session or template to which the object `key` belongs, in the
    /// background.
    pub(crate) fn remove_owner(self: &Arc<Self>, key: &str) {
        self.start_removal(key, |_| true);
    }

    /// Removes the packs of the owner of `manifest_key` that are not in `pack_keys`, in the
    /// background. Manifests stay, because a restarted agent reads that of a VM's base.
    pub fn retain_packs(
        self: &Arc<Self>,
        manifest_key: &str,
        pack_keys: impl Iterator<Item = String>,
    ) {
        let kept_names: BTreeSet<_> = pack_keys.map(|key| format_cache_file_name(&key)).collect();
        self.start_removal(manifest_key, |name| {
            name.ends_with(PACK_FILE_EXTENSION) && !kept_names.contains(name)
        });
    }

    fn start_removal(self: &Arc<Self>, owner_key: &str, is_removed: impl Fn(&str) -> bool) {
        let is_removed = |name: &str, is_pinned: bool| !is_pinned && is_removed(name);
        let names = self.index.lock().remove_entries(&format_owner_prefix(owner_key), is_removed);
        if !names.is_empty() {
            let cache = self.clone();
            self.runtime.spawn_detached(async move { cache.remove_files(names).await });
        }
    }

    async fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = self.disk.list().await?;
        names.retain(|name| name.ends_with(FILE_EXTENSION));
        Ok(names)
    }

    /// Opening creates the file, so one that was evicted meanwhile is removed again.
    async fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.disk.open(name).await?;
        self.remove_file(name).await?;
        Ok(file)
    }

    async fn remove_files(&self, names: Vec<String>) {
        for name in names {
            if let Err(error) = self.remove_file(&name).await {
                tracing::debug!(name, %error, "cannot remove a cache file");
            }
        }
    }

    /// Removes the file `name` unless it is in the index.
    async fn remove_file(&self, name: &str) -> io::Result<()> {
        if self.index.lock().contains_file(name, 0) {
            return Ok(());
        }
        match self.disk.remove(name).await {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                self.has_orphaned_files.store(true, Ordering::Relaxed);
                Err(error)
            }
            _ => Ok(()),
        }
    }
}
