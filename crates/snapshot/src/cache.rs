//! A bounded on-disk copy of stored objects.
//!
//! Each object has one sparse file, in which any ranges may be present. Nothing is synced and
//! nothing records which ranges are valid: readers verify what they get, so a hole, a torn write
//! and a damaged block are all just misses.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use sandplane_runtime::{Disk, File, Runtime};
use sandplane_testpoint::record_coverage;
use tokio::sync::Semaphore;

const FILE_EXTENSION: &str = ".cached";
/// Writes beyond this many pending bytes are dropped, so that a slow disk delays no transfer.
const MAX_PENDING_WRITE_BYTES: usize = 256 << 20;
const SCAN_CONCURRENCY: usize = 16;

/// Keeps recently used packs and manifests in one directory, and evicts the least recently used.
pub struct ObjectCache {
    runtime: Runtime,
    disk: Arc<dyn Disk>,
    capacity_bytes: u64,
    index: Mutex<Index>,
    pending_writes: Arc<Semaphore>,
}

struct Entry {
    /// The file's length, which is at least the disk space that it occupies.
    length: u64,
    use_number: u64,
}

#[derive(Default)]
struct Index {
    entries: BTreeMap<String, Entry>,
    names_by_use: BTreeMap<u64, String>,
    use_count: u64,
    total_bytes: u64,
}

impl Index {
    /// Makes the file `name` the most recently used, with at least `min_length` bytes.
    fn record_use(&mut self, name: &str, min_length: u64) {
        let length = self.remove_entry(name).max(min_length);
        self.use_count += 1;
        self.total_bytes += length;
        self.entries.insert(name.to_owned(), Entry { length, use_number: self.use_count });
        self.names_by_use.insert(self.use_count, name.to_owned());
    }

    /// Returns the length of the removed entry, or 0.
    fn remove_entry(&mut self, name: &str) -> u64 {
        let Some(entry) = self.entries.remove(name) else { return 0 };
        self.names_by_use.remove(&entry.use_number);
        self.total_bytes -= entry.length;
        entry.length
    }

    /// Removes entries until `capacity_bytes` is met, and returns their names.
    fn evict_entries(&mut self, capacity_bytes: u64) -> Vec<String> {
        let mut names = Vec::new();
        while self.total_bytes > capacity_bytes
            && let Some((_, name)) = self.names_by_use.pop_first()
        {
            record_coverage("cache_file_evicted");
            self.remove_entry(&name);
            names.push(name);
        }
        names
    }
}

/// Returns the start of the file names of all objects of the session or template in `key`.
fn format_owner_prefix(key: &str) -> String {
    let mut hasher = blake3::Hasher::new();
    key.split_inclusive('/').take(4).for_each(|segment| _ = hasher.update(segment.as_bytes()));
    hex::encode(&hasher.finalize().as_bytes()[..8])
}

/// Returns the name of the cache file of the object `key`.
pub fn format_cache_file_name(key: &str) -> String {
    let id = hex::encode(&blake3::hash(key.as_bytes()).as_bytes()[..16]);
    format!("{}-{id}{FILE_EXTENSION}", format_owner_prefix(key))
}

impl ObjectCache {
    /// Opens the cache in `disk`, and evicts what exceeds `capacity_bytes`. Other files are left
    /// alone. A directory that cannot be read gives an empty cache.
    pub async fn open(runtime: Runtime, disk: Arc<dyn Disk>, capacity_bytes: u64) -> Arc<Self> {
        let mut names = disk.list().await.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot list the cache directory");
            Vec::new()
        });
        names.retain(|name| name.ends_with(FILE_EXTENSION));
        let measure_file = |name: String| {
            let disk = disk.clone();
            async move {
                let length = async { disk.open(&name).await?.get_length().await }.await;
                (name, length.unwrap_or(0))
            }
        };
        let files: Vec<_> =
            stream::iter(names).map(measure_file).buffered(SCAN_CONCURRENCY).collect().await;
        let mut index = Index::default();
        files.iter().for_each(|(name, length)| index.record_use(name, *length));
        let evicted_names = index.evict_entries(capacity_bytes);
        let pending_writes = Arc::new(Semaphore::new(MAX_PENDING_WRITE_BYTES));
        let cache = Self { runtime, disk, capacity_bytes, index: index.into(), pending_writes };
        cache.remove_files(evicted_names).await;
        Arc::new(cache)
    }

    /// Returns the sum of the lengths of the cached files.
    pub fn get_used_bytes(&self) -> u64 {
        self.index.lock().total_bytes
    }

    pub(crate) fn get_capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    /// Returns whether the file of `key` has at least `length` bytes, which may include holes.
    pub(crate) fn contains_object(&self, key: &str, length: u64) -> bool {
        let name = format_cache_file_name(key);
        self.index.lock().entries.get(&name).is_some_and(|entry| entry.length >= length)
    }

    /// Returns the unverified bytes of `range`.
    pub(crate) async fn read_range(&self, key: &str, range: Range<u64>) -> Option<Bytes> {
        let name = format_cache_file_name(key);
        {
            let mut index = self.index.lock();
            index.entries.get(&name).filter(|entry| entry.length >= range.end)?;
            index.record_use(&name, 0);
        }
        let file = self.open_file(&name).await.ok()?;
        file.read_at(range.start, (range.end - range.start) as usize).await.ok()
    }

    /// Writes `data` at `offset` of the object `key`, in the background.
    pub(crate) fn write_range(self: &Arc<Self>, key: &str, offset: u64, data: Bytes) {
        let end = offset + data.len() as u64;
        let permit = self.pending_writes.clone().try_acquire_many_owned(data.len() as u32);
        let Some(permit) = permit.ok().filter(|_| end <= self.capacity_bytes) else { return };
        let (cache, name) = (self.clone(), format_cache_file_name(key));
        let evicted_names = {
            let mut index = self.index.lock();
            index.record_use(&name, end);
            index.evict_entries(self.capacity_bytes)
        };
        self.runtime.spawn_detached(async move {
            cache.remove_files(evicted_names).await;
            let write = async { cache.open_file(&name).await?.write_at(offset, data).await };
            if let Err(error) = write.await {
                tracing::debug!(name, %error, "cannot write a cache file");
            }
            drop(permit);
        });
    }

    /// Removes every object of the session or template to which the object `key` belongs.
    pub(crate) fn remove_owner(self: &Arc<Self>, key: &str) {
        let prefix = format_owner_prefix(key);
        let mut index = self.index.lock();
        let names = index.entries.range(prefix.clone()..).map(|(name, _)| name.clone());
        let names: Vec<_> = names.take_while(|name| name.starts_with(&prefix)).collect();
        names.iter().for_each(|name| _ = index.remove_entry(name));
        drop(index);
        if !names.is_empty() {
            let cache = self.clone();
            self.runtime.spawn_detached(async move { cache.remove_files(names).await });
        }
    }

    /// Opening creates the file, so one that was evicted meanwhile is removed again.
    async fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.disk.open(name).await?;
        self.remove_files([name.to_owned()]).await;
        Ok(file)
    }

    /// Removes those of `names` that are not in the index.
    async fn remove_files(&self, names: impl IntoIterator<Item = String>) {
        for name in names {
            let is_indexed = self.index.lock().entries.contains_key(&name);
            if !is_indexed && let Err(error) = self.disk.remove(&name).await {
                tracing::debug!(name, %error, "cannot remove a cache file");
            }
        }
    }
}
