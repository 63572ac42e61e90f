//! A VM's memory and disk as two FUSE files. A read is a page fault, and a write marks pages dirty.
//!
//! The mount is attached to no directory, so it ends with the supervisor and needs no cleanup. The
//! supervisor never opens these files: a process that is killed while it waits for its own FUSE
//! server cannot exit.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use fuser::{
    Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation,
    INodeNo, KernelConfig, LockOwner, Notifier, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty,
    ReplyEntry, ReplyOpen, ReplyWrite, Request, Session, SessionACL, WriteFlags,
};
use futures::FutureExt;
use parking_lot::Mutex;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_string, fsmount,
    fsopen,
};
use rustix::process::{getegid, geteuid};
use sandplane_runtime_tokio::run_blocking;
use sandplane_vm::{Device, PAGE_BYTES, RoaringBitmap};
use sandplane_vm_process::ProcessVm;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::discard::zero_disk_range;
use super::flush::flush_file;
use super::preload::{preload_pages, record_mapped_pages};
use crate::arguments::DeviceFiles;
use crate::machine::get_descriptor_path;

/// Indexed by `Device as usize`.
const FILE_NAMES: [&str; 2] = ["memory", "disk"];
const FIRST_FILE_INODE: u64 = 2;
const ATTRIBUTE_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);
/// The kernel forgets a page whose write failed, and kills QEMU if a read fails. Storage errors,
/// such as a full disk, therefore block the guest and are retried.
const STORAGE_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Ends all operations. The FUSE thread holds the lock while it runs one.
type Detachment = Arc<Mutex<CancellationToken>>;

pub(super) struct FuseDevices {
    mount: OwnedFd,
    vm: Arc<ProcessVm>,
    notifier: Notifier,
    detachment: Detachment,
    disk_interruption: Arc<Notify>,
    blocked_operations: TaskTracker,
    /// QEMU's process id, and the preloaded pages of which no read has been recorded.
    unread_pages: Mutex<Option<(u32, RoaringBitmap)>>,
}

/// Returns the FUSE device and the mount that it serves.
fn create_mount() -> io::Result<(File, OwnedFd)> {
    let device = File::options().read(true).write(true).open("/dev/fuse")?;
    let context = fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_set_string(&context, "fd", device.as_raw_fd().to_string())?;
    fsconfig_set_string(&context, "rootmode", "40000")?;
    fsconfig_set_string(&context, "user_id", geteuid().as_raw().to_string())?;
    fsconfig_set_string(&context, "group_id", getegid().as_raw().to_string())?;
    fsconfig_create(&context)?;
    Ok((device, fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?))
}

/// Fails unless this process can mount a FUSE file system.
pub(crate) fn probe_fuse() -> io::Result<()> {
    create_mount().map(drop)
}

impl FuseDevices {
    pub(super) fn mount(vm: Arc<ProcessVm>) -> io::Result<Self> {
        let (device, mount) = create_mount()?;
        let (detachment, disk_interruption): (Detachment, Arc<Notify>) = Default::default();
        let blocked_operations = TaskTracker::new();
        let server = DeviceServer {
            vm: vm.clone(),
            runtime: Handle::current(),
            detachment: detachment.clone(),
            disk_interruption: disk_interruption.clone(),
            blocked_operations: blocked_operations.clone(),
        };
        let session =
            Session::from_fd(server, device.into(), SessionACL::Owner, Default::default())?;
        let notifier = session.notifier();
        std::thread::Builder::new().spawn(move || session.run())?;
        Ok(Self {
            mount,
            vm,
            notifier,
            detachment,
            disk_interruption,
            blocked_operations,
            unread_pages: Mutex::default(),
        })
    }

    /// Fails all pending and later reads and writes. Call it on the runtime's only thread.
    pub(super) fn detach(&self) {
        self.detachment.lock().cancel();
    }

    /// Fails the pending reads and writes of the disk.
    pub(super) fn interrupt_disk_requests(&self) {
        self.disk_interruption.notify_waiters();
    }

    pub(super) fn has_blocked_operations(&self) -> bool {
        !self.blocked_operations.is_empty()
    }

    /// See [`preload_pages`]. After a failure the guest faults on more pages.
    pub(super) async fn preload_memory(self: Arc<Self>, qemu_pid: u32) {
        let preload = move || {
            let inode = INodeNo(FIRST_FILE_INODE + Device::Memory as u64);
            let pages =
                preload_pages(&self.vm, |offset, data| self.notifier.store(inode, offset, data));
            *self.unread_pages.lock() = Some((qemu_pid, pages?));
            Ok(())
        };
        run_blocking(preload).await.ok();
    }

    /// See [`record_mapped_pages`]. After a failure the next working set is smaller.
    ///
    /// A read of QEMU's page tables can wait for a FUSE operation, so it must not block the runtime.
    pub(super) async fn record_preloaded_reads(self: Arc<Self>) {
        let record = move || {
            // This fails once that QEMU has exited, and its process id is then forgotten.
            let mut unread_pages = self.unread_pages.lock();
            unread_pages
                .take_if(|(pid, pages)| record_mapped_pages(&self.vm, *pid, pages).is_err());
            Ok(())
        };
        run_blocking(record).await.ok();
    }

    pub(super) fn get_files(&self) -> DeviceFiles<'_> {
        DeviceFiles::Directory(self.mount.as_fd(), FILE_NAMES)
    }

    /// Makes the kernel write back the memory that the guest has changed. Disk writes are direct.
    pub(super) async fn flush_memory(&self) -> io::Result<()> {
        flush_file(&get_descriptor_path(&self.mount), FILE_NAMES[Device::Memory as usize]).await
    }
}

struct DeviceServer {
    vm: Arc<ProcessVm>,
    runtime: Handle,
    detachment: Detachment,
    disk_interruption: Arc<Notify>,
    blocked_operations: TaskTracker,
}

fn get_device(inode: INodeNo) -> Option<Device> {
    Device::ALL.get(usize::try_from(inode.0.checked_sub(FIRST_FILE_INODE)?).ok()?).copied()
}

impl DeviceServer {
    fn get_attributes(&self, inode: INodeNo) -> FileAttr {
        let size = get_device(inode).map(|device| self.vm.pages.geometry().device_bytes(device));
        let time = SystemTime::UNIX_EPOCH;
        FileAttr {
            ino: inode,
            size: size.unwrap_or(0),
            blocks: 0,
            atime: time,
            mtime: time,
            ctime: time,
            crtime: time,
            kind: if size.is_some() { FileType::RegularFile } else { FileType::Directory },
            perm: 0o700,
            nlink: 1,
            uid: geteuid().as_raw(),
            gid: getegid().as_raw(),
            rdev: 0,
            blksize: PAGE_BYTES,
            flags: 0,
        }
    }

    /// Returns the device of `inode`, and how many of `length` bytes at `offset` lie inside it.
    fn clamp_range(&self, inode: INodeNo, offset: u64, length: usize) -> Option<(Device, usize)> {
        let device = get_device(inode)?;
        let remaining_bytes = self.vm.pages.geometry().device_bytes(device).checked_sub(offset)?;
        Some((device, remaining_bytes.min(length as u64) as usize))
    }

    /// Runs `operation` on the FUSE thread until it has to wait, and then on the runtime.
    fn start_operation(
        &self,
        device: Device,
        operation: impl Future<Output = ()> + Send + 'static,
    ) {
        let _context = self.runtime.enter();
        let detachment = self.detachment.lock();
        let detached = detachment.clone().cancelled_owned();
        let interrupted = self.disk_interruption.clone().notified_owned();
        // Dropping an operation's reply answers with an error.
        let mut operation = Box::pin(async move {
            tokio::select! {
                biased;
                () = detached => {}
                () = operation => {}
                () = interrupted, if device == Device::Disk => {}
            }
        });
        if (&mut operation).now_or_never().is_none() {
            self.blocked_operations.spawn_on(operation, &self.runtime);
        }
    }
}

impl Filesystem for DeviceServer {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // Readahead would add unused pages to the working set, and wait for missing ones.
        config.set_max_readahead(PAGE_BYTES).ok();
        Ok(())
    }

    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        match (FIRST_FILE_INODE..).zip(FILE_NAMES).find(|(_, it)| name == *it) {
            Some((inode, _)) => reply.entry(
                &ATTRIBUTE_LIFETIME,
                &self.get_attributes(INodeNo(inode)),
                Generation(0),
            ),
            None => reply.error(Errno::ENOENT),
        }
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&ATTRIBUTE_LIFETIME, &self.get_attributes(inode));
    }

    fn open(&self, _: &Request, inode: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let caching = match get_device(inode) {
            Some(Device::Memory) => FopenFlags::FOPEN_KEEP_CACHE,
            _ => FopenFlags::FOPEN_DIRECT_IO,
        };
        reply.opened(FileHandle(0), caching | FopenFlags::FOPEN_NOFLUSH);
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let Some((device, length)) = self.clamp_range(inode, offset, size as usize) else {
            return reply.data(&[]);
        };
        let vm = self.vm.clone();
        self.start_operation(device, async move {
            let mut data = vec![0; length];
            while vm.pages.read_device(device, offset, &mut data).await.is_err() {
                tokio::time::sleep(STORAGE_RETRY_DELAY).await;
            }
            reply.data(&data);
        });
    }

    fn write(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let range = self.clamp_range(inode, offset, data.len());
        let Some((device, _)) = range.filter(|&(_, length)| length == data.len()) else {
            return reply.error(Errno::ENOSPC);
        };
        let (vm, data) = (self.vm.clone(), data.to_vec());
        self.start_operation(device, async move {
            while vm.pages.write_device(device, offset, &data).await.is_err() {
                tokio::time::sleep(STORAGE_RETRY_DELAY).await;
            }
            reply.written(data.len() as u32);
        });
    }

    /// QEMU punches a hole for a discard and for a write of zeros.
    fn fallocate(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let is_punch =
            mode == FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
        let range = self.clamp_range(inode, offset, length as usize).filter(|_| is_punch);
        let Some((Device::Disk, length)) = range else {
            return reply.error(Errno::EOPNOTSUPP);
        };
        let (vm, mut remaining_range) = (self.vm.clone(), offset..offset + length as u64);
        self.start_operation(Device::Disk, async move {
            while zero_disk_range(&vm.pages, &mut remaining_range).await.is_err() {
                tokio::time::sleep(STORAGE_RETRY_DELAY).await;
            }
            reply.ok();
        });
    }
}
