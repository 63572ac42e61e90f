//! A bounded on-disk copy of stored objects.
//!
//! Each object has one sparse file, in which any ranges may be present. Only a durable pin syncs it, and
//! nothing records which ranges are valid: readers verify what they get, so a hole, a torn write
//! and a damaged block are all just misses.

mod durable_pins;
mod index;
mod latency;
mod names;
mod pins;
mod removal;
mod retention;
mod scan;
mod space;
mod stalls;
mod writes;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use sandplane_runtime::{Disk, File, Instant, Runtime};
use tokio::sync::{Notify, Semaphore};

pub use self::durable_pins::DurablePin;
pub(crate) use self::durable_pins::{FileVersion, PinState};
pub(crate) use self::index::EvictionSignal;
use self::index::Index;
use self::latency::LatencyLog;
use self::names::FILE_EXTENSION;
pub use self::names::format_cache_file_name;
pub use self::pins::CachePin;
pub use self::removal::ErasedFiles;
pub use self::space::SpaceClaim;
use self::stalls::DiskSlots;
use crate::io::IoClass;

/// Writes beyond this many pending bytes are dropped, so that a slow disk delays no transfer.
const MAX_PENDING_WRITE_BYTES: usize = 256 << 20;
/// Limit on the writes and the reads that are not urgent, which keeps the device's queue short.
const MAX_BULK_DISK_OPERATIONS: u64 = 4;

/// Keeps recently used packs and manifests in one directory. Evicts the least useful when it
/// exceeds its capacity or the disk has little free space.
pub struct ObjectCache {
    runtime: Runtime,
    disk: Arc<dyn Disk>,
    capacity_bytes: u64,
    index: Mutex<Index>,
    pending_writes: Arc<Semaphore>,
    bulk_disk_slots: DiskSlots,
    latency_log: LatencyLog,
    /// Held from measuring the free space until the evicted files are removed.
    space_check: tokio::sync::Mutex<()>,
    /// The size that the free space allowed at its last measurement.
    space_limit_bytes: AtomicU64,
    /// The scrub releases pins down to this, after a VM has run out of space.
    pinned_limit_bytes: AtomicU64,
    /// See [`Self::wait_for_eviction`].
    eviction_signal: Notify,
    /// Total length of the unfinished writes for which space has been reserved.
    started_write_bytes: AtomicU64,
    /// See [`Self::has_shortage`].
    shortage_end: Mutex<Instant>,
    /// Sum of the [`SpaceClaim`]s.
    claimed_bytes: AtomicU64,
    /// Whether the directory may have a cache file that is neither indexed nor being removed.
    has_orphaned_files: AtomicBool,
}

impl ObjectCache {
    /// Opens the cache in `disk`. Removes what exceeds `capacity_bytes` or the free space, and cache
    /// files whose names identify no owner. Other files are left alone. What cannot be read stays
    /// unused until [`Self::scan_files`] succeeds.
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
            bulk_disk_slots: DiskSlots::new(runtime.clone(), MAX_BULK_DISK_OPERATIONS),
            latency_log: LatencyLog::new(runtime.clone()),
            runtime,
            disk,
            capacity_bytes,
            index: Mutex::default(),
            pending_writes: Arc::new(Semaphore::new(MAX_PENDING_WRITE_BYTES)),
            space_check: tokio::sync::Mutex::default(),
            space_limit_bytes: AtomicU64::new(u64::MAX),
            pinned_limit_bytes: AtomicU64::new(u64::MAX),
            eviction_signal: Notify::new(),
            started_write_bytes: AtomicU64::new(0),
            shortage_end: Mutex::default(),
            claimed_bytes: AtomicU64::new(0),
            has_orphaned_files: AtomicBool::new(false),
        };
        if let Err(error) = cache.scan_files().await {
            tracing::warn!(%error, "cannot read the cache");
        }
        let pin = cache.pin_all_files();
        (Arc::new(cache), pin)
    }

    /// See [`Disk::is_congested`].
    pub(crate) fn is_disk_congested(&self) -> bool {
        self.disk.is_congested()
    }

    pub(crate) fn is_enabled(&self) -> bool {
        self.capacity_bytes > 0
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
        let _slot = if class.is_urgent() {
            None
        } else {
            Some(self.bulk_disk_slots.acquire(class, 1).await)
        };
        let length = (range.end - range.start) as usize;
        let read = self.disk.read_file_at(&name, range.start, length);
        let data = self.latency_log.measure_operation(read).await;
        // The read may have created a file that was evicted meanwhile.
        self.remove_file(&name).await.and(data).ok()
    }

    /// Returns a future that completes when the object `key` leaves the cache, or `None` if it is
    /// not cached. While the future exists, the object is evicted after all unwatched ones.
    pub fn watch_eviction(&self, key: &str) -> Option<EvictionSignal> {
        let name = format_cache_file_name(key);
        self.index.lock().watch_eviction(&name)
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
}
