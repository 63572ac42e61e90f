//! An in-memory directory with a page cache, latency and faults.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use sandplane_runtime::{Disk, DiskSpace, File, FileMetadata};

use crate::executor::{Executor, Sleep, to_nanos};
use crate::inode::{Change, Inode};

/// The reported size of every disk. Only [`SimDisk::set_full`] reduces the available space.
const DISK_BYTES: u64 = 1 << 40;
/// A sync writes the journal and its commit record, and flushes the device.
const OPERATIONS_PER_SYNC: u32 = 3;

/// Speed of a disk. Each operation takes 50% to 150% of its latency.
#[derive(Clone, Debug, PartialEq)]
pub struct DiskConfig {
    /// Mean latency of an operation other than a sync.
    pub latency: Duration,
    /// Mean latency of a sync.
    pub sync_latency: Duration,
    /// Bytes per second, shared by all reads and writes.
    pub bandwidth: u64,
}

impl Default for DiskConfig {
    fn default() -> Self {
        Self {
            latency: Duration::from_micros(20),
            sync_latency: Duration::from_millis(1),
            bandwidth: 2_000_000_000,
        }
    }
}

/// The limits of a slow device. Reads, writes and syncs wait in one queue, and no read is served from memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskThrottle {
    /// Bytes per second.
    pub bandwidth: u64,
    /// Reads and writes per second. A sync counts as three.
    pub operation_rate: u32,
}

/// A copy of a disk's files. The default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DiskImage {
    /// Contents by file name.
    pub files: BTreeMap<String, Vec<u8>>,
}

type SharedInode = Arc<Mutex<Inode>>;
type Directory = BTreeMap<String, SharedInode>;

/// An atomic creation, removal or rename.
struct DirectoryChange {
    id: u64,
    unlinked: Option<String>,
    linked: Option<(String, SharedInode)>,
}

impl DirectoryChange {
    fn apply(&self, directory: &mut Directory) {
        if let Some(name) = &self.unlinked {
            directory.remove(name);
        }
        directory.extend(self.linked.clone());
    }
}

/// Cheaply cloned handle to a machine's disk. A write reaches the page cache when it is first
/// polled, and a sync takes effect when it completes.
#[derive(Clone)]
pub struct SimDisk {
    executor: Arc<Executor>,
    state: Arc<Mutex<DiskState>>,
}

struct DiskState {
    config: DiskConfig,
    throttle: Option<DiskThrottle>,
    rng: ChaCha8Rng,
    cached: Directory,
    durable: Directory,
    unsynced: VecDeque<DirectoryChange>,
    is_full: bool,
    is_at_file_limit: bool,
    are_syncs_failing: bool,
    are_truncations_failing: bool,
    unreadable_offset: Option<usize>,
    busy_until_nanos: u64,
    stalled_until_nanos: u64,
}

impl DiskState {
    /// Queues a transfer on the device, and returns the time of its end.
    fn occupy_device(&mut self, now_nanos: u64, byte_count: usize, operation_count: u32) -> u64 {
        let bandwidth = self.throttle.map_or(self.config.bandwidth, |it| it.bandwidth);
        let min_duration = self.throttle.map_or(Duration::ZERO, |throttle| {
            Duration::from_secs(operation_count.into()) / throttle.operation_rate
        });
        let duration = Duration::from_secs_f64(byte_count as f64 / bandwidth as f64);
        self.busy_until_nanos =
            self.busy_until_nanos.max(now_nanos) + to_nanos(duration.max(min_duration));
        self.busy_until_nanos
    }
}

impl SimDisk {
    pub(crate) fn new(executor: Arc<Executor>, config: DiskConfig, rng: ChaCha8Rng) -> Self {
        let state = DiskState {
            config,
            throttle: None,
            rng,
            cached: Directory::new(),
            durable: Directory::new(),
            unsynced: VecDeque::new(),
            is_full: false,
            is_at_file_limit: false,
            are_syncs_failing: false,
            are_truncations_failing: false,
            unreadable_offset: None,
            busy_until_nanos: 0,
            stalled_until_nanos: 0,
        };
        Self { executor, state: Arc::new(Mutex::new(state)) }
    }

    /// While the process is at its limit on open files, opening one fails with `EMFILE`.
    pub fn set_at_file_limit(&self, is_at_file_limit: bool) {
        self.state.lock().is_at_file_limit = is_at_file_limit;
    }

    /// While the disk is full, creating or growing a file fails, a write after a random prefix.
    pub fn set_full(&self, is_full: bool) {
        self.state.lock().is_full = is_full;
    }

    /// While syncs of files fail, what they covered stays readable until a power loss, but may never
    /// become durable.
    pub fn set_syncs_failing(&self, are_syncs_failing: bool) {
        self.state.lock().are_syncs_failing = are_syncs_failing;
    }

    /// Makes each change of a file's length fail, as on a file system that has become read-only.
    pub fn set_truncations_failing(&self, are_truncations_failing: bool) {
        self.state.lock().are_truncations_failing = are_truncations_failing;
    }

    /// Makes each read fail that covers a byte at or after `offset`, in any file.
    pub fn set_unreadable_offset(&self, offset: Option<usize>) {
        self.state.lock().unreadable_offset = offset;
    }

    /// Limits the operations that start from now on.
    pub fn set_throttle(&self, throttle: Option<DiskThrottle>) {
        self.state.lock().throttle = throttle;
    }

    /// Makes syncs that start within `duration` from now wait until its end.
    pub fn stall_syncs(&self, duration: Duration) {
        self.state.lock().stalled_until_nanos = self.executor.now_nanos() + to_nanos(duration);
    }

    /// Returns the names of all files, without taking simulated time.
    pub fn list_file_names(&self) -> Vec<String> {
        self.state.lock().cached.keys().cloned().collect()
    }

    /// Returns the contents of the file `name` as a read would, without taking simulated time.
    pub fn read_cached_file(&self, name: &str) -> Option<Vec<u8>> {
        Some(self.state.lock().cached.get(name)?.lock().cached.clone())
    }

    /// Returns the contents of the file `name` that are certain to survive a power loss.
    pub fn read_durable_file(&self, name: &str) -> Option<Vec<u8>> {
        Some(self.state.lock().durable.get(name)?.lock().durable.clone())
    }

    /// Changes the file `name` on the device and in the page cache, as bit rot does.
    pub fn change_file(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
        if let Ok(inode) = self.find_inode(name) {
            let inode = &mut *inode.lock();
            change(&mut inode.cached);
            let modified_nanos = inode.modified_nanos;
            *inode = Inode::from_durable(std::mem::take(&mut inode.cached));
            inode.modified_nanos = modified_nanos;
        }
    }

    /// Copies all files as reads would return them.
    pub fn take_image(&self) -> DiskImage {
        let state = self.state.lock();
        let copy_file =
            |(name, inode): (&String, &SharedInode)| (name.clone(), inode.lock().cached.clone());
        DiskImage { files: state.cached.iter().map(copy_file).collect() }
    }

    /// Durably replaces all files with `image`. Open handles refer to the replaced files.
    pub fn restore_image(&self, image: DiskImage) {
        let mut state = self.state.lock();
        let create_inode = |contents| Arc::new(Mutex::new(Inode::from_durable(contents)));
        state.durable =
            image.files.into_iter().map(|(name, it)| (name, create_inode(it))).collect();
        state.cached = state.durable.clone();
        state.unsynced.clear();
    }

    /// Durably removes all files.
    pub fn erase(&self) {
        self.restore_image(DiskImage::default());
    }

    /// Keeps a random subset of the unsynced directory changes, and damages unsynced writes.
    pub(crate) fn lose_power(&self) {
        let DiskState { rng, cached, durable, unsynced, .. } = &mut *self.state.lock();
        for change in unsynced.drain(..) {
            if rng.random() {
                change.apply(durable);
            }
        }
        durable.values().for_each(|inode| inode.lock().lose_power(rng));
        cached.clone_from(durable);
    }

    fn wait_for_transfer(&self, byte_count: usize) -> Sleep {
        let state = &mut *self.state.lock();
        let end_nanos = match state.throttle {
            Some(_) if byte_count == 0 => self.executor.now_nanos(),
            _ => state.occupy_device(self.executor.now_nanos(), byte_count, 1),
        };
        self.executor.sleep_until(end_nanos + draw_latency(state.config.latency, &mut state.rng))
    }

    fn wait_for_sync(&self) -> Sleep {
        let state = &mut *self.state.lock();
        let mut start_nanos = state.stalled_until_nanos.max(self.executor.now_nanos());
        if state.throttle.is_some() {
            start_nanos = state.occupy_device(start_nanos, 0, OPERATIONS_PER_SYNC);
        }
        let latency = draw_latency(state.config.sync_latency, &mut state.rng);
        self.executor.sleep_until(start_nanos + latency)
    }

    fn find_inode(&self, name: &str) -> io::Result<SharedInode> {
        let inode = self.state.lock().cached.get(name).cloned();
        inode.ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, format!("no file {name:?}")))
    }

    fn change_directory(&self, unlinked: Option<&str>, linked: Option<(&str, SharedInode)>) {
        let change = DirectoryChange {
            id: self.executor.allocate_id(),
            unlinked: unlinked.map(str::to_owned),
            linked: linked.map(|(name, inode)| (name.to_owned(), inode)),
        };
        let mut state = self.state.lock();
        change.apply(&mut state.cached);
        state.unsynced.push_back(change);
    }

    fn check_space(&self) -> io::Result<()> {
        if self.state.lock().is_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

fn draw_latency(mean: Duration, rng: &mut ChaCha8Rng) -> u64 {
    rng.random_range(to_nanos(mean / 2)..=to_nanos(mean * 3 / 2))
}

#[async_trait]
impl Disk for SimDisk {
    async fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.wait_for_transfer(0).await;
        const EMFILE: i32 = 24;
        if self.state.lock().is_at_file_limit {
            return Err(io::Error::from_raw_os_error(EMFILE));
        }
        if self.find_inode(name).is_err() {
            self.check_space()?;
            self.change_directory(None, Some((name, SharedInode::default())));
        }
        Ok(Arc::new(SimFile { disk: self.clone(), inode: self.find_inode(name)? }))
    }

    async fn get_metadata(&self, name: &str) -> io::Result<FileMetadata> {
        self.wait_for_transfer(0).await;
        let inode = self.find_inode(name)?;
        let inode = inode.lock();
        let age = Duration::from_nanos(self.executor.now_nanos() - inode.modified_nanos);
        Ok(FileMetadata { length: inode.cached.len() as u64, age: Some(age) })
    }

    async fn list(&self) -> io::Result<Vec<String>> {
        self.wait_for_transfer(0).await;
        Ok(self.list_file_names())
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change_directory(Some(from), Some((to, self.find_inode(from)?)));
        self.wait_for_transfer(0).await;
        Ok(())
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.find_inode(name)?;
        self.change_directory(Some(name), None);
        self.wait_for_transfer(0).await;
        Ok(())
    }

    async fn sync_directory(&self) -> io::Result<()> {
        let end_id = self.executor.allocate_id();
        self.wait_for_sync().await;
        let state = &mut *self.state.lock();
        while let Some(change) = state.unsynced.pop_front_if(|change| change.id < end_id) {
            change.apply(&mut state.durable);
        }
        Ok(())
    }

    /// Each write waits for its own transfer, so unwritten data accumulates only while syncs stall.
    fn is_congested(&self) -> bool {
        self.state.lock().stalled_until_nanos > self.executor.now_nanos()
    }

    async fn get_space(&self) -> io::Result<DiskSpace> {
        let available_bytes = self.check_space().map_or(0, |()| DISK_BYTES);
        Ok(DiskSpace { total_bytes: DISK_BYTES, available_bytes })
    }
}

struct SimFile {
    disk: SimDisk,
    inode: SharedInode,
}

impl SimFile {
    fn apply_change(&self, change: Change) {
        let mut inode = self.inode.lock();
        inode.modified_nanos = self.disk.executor.now_nanos();
        inode.apply_change(self.disk.executor.allocate_id(), change);
    }

    fn check_growth(&self, length: usize) -> io::Result<()> {
        if length > self.inode.lock().cached.len() { self.disk.check_space() } else { Ok(()) }
    }
}

#[async_trait]
impl File for SimFile {
    async fn get_length(&self) -> io::Result<u64> {
        self.disk.wait_for_transfer(0).await;
        Ok(self.inode.lock().cached.len() as u64)
    }

    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let range = offset as usize..(offset as usize).saturating_add(length);
        if self.disk.state.lock().unreadable_offset.is_some_and(|offset| range.end > offset) {
            return Err(io::Error::other("the blocks are unreadable"));
        }
        let data = self.inode.lock().cached.get(range).map(Bytes::copy_from_slice);
        self.disk.wait_for_transfer(data.as_ref().map_or(0, Bytes::len)).await;
        data.ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
    }

    async fn write_at(&self, offset: u64, mut data: Bytes) -> io::Result<()> {
        let offset = offset as usize;
        let result = self.check_growth(offset + data.len());
        if result.is_err() {
            data.truncate(self.disk.state.lock().rng.random_range(0..data.len().max(1)));
        }
        self.disk.executor.trace_bytes(&data);
        let completion = self.disk.wait_for_transfer(data.len());
        self.apply_change(Change::Write { offset, data });
        completion.await;
        result
    }

    async fn set_length(&self, length: u64) -> io::Result<()> {
        if self.disk.state.lock().are_truncations_failing {
            return Err(io::ErrorKind::ReadOnlyFilesystem.into());
        }
        let result = self.check_growth(length as usize);
        if result.is_ok() {
            self.apply_change(Change::SetLength(length as usize));
        }
        self.disk.wait_for_transfer(0).await;
        result
    }

    async fn sync(&self) -> io::Result<()> {
        let end_id = self.disk.executor.allocate_id();
        self.disk.wait_for_sync().await;
        let state = &mut *self.disk.state.lock();
        if state.are_syncs_failing {
            self.inode.lock().fail_sync(&mut state.rng);
            return Err(io::Error::other("the device has failed a write"));
        }
        self.inode.lock().sync_before(end_id);
        Ok(())
    }
}
