//! A VM's pages in sparse files and anonymous memory.

use std::fmt::Display;
use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};

use parking_lot::Mutex;
use sandplane_page_store::{Area, LOST_PAGE, StallEnd, Storage};
use sandplane_vm::{Device, Geometry, RoaringBitmap};

use super::exit_vm_process;
use super::overflow::{Overflow, OverflowLimits};
use crate::directory::VmDirectory;
use crate::file_writer::{FileWriter, WRITE_TIMEOUT};
use crate::install_mapping::{InstallMapping, install_run};
use crate::page_file::{PageFile, PageFileError};
use crate::shared_page::SharedPage;

/// Exit code of a VM whose memory or disk file no longer holds what was written to it.
pub const LOST_PAGES_EXIT_CODE: i32 = 65;

/// What holds a VM's memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum MemoryBacking {
    /// A memfd, so that no access waits for the writeback of a busy disk.
    Anonymous,
    /// A file, whose cached pages the kernel can reclaim. A monitor maps a second copy of them.
    File,
}

/// The files of a VM process.
pub struct FileStorage {
    /// Indexed by [`Area::index`].
    pub(super) files: Vec<PageFile>,
    overflows: [Overflow; Area::ALL.len()],
    /// While this is not 0, each file may overflow into memory, up to the guest's memory size.
    pub(super) overflow_user_count: AtomicU32,
    /// The monitor's copy of the disk, if it holds all of the guest's pages. A lost page can then be
    /// written again.
    disk_copy: Mutex<Option<Arc<File>>>,
    /// Writes the disk's files from the VM's first run on. A restore may block, because it can move to another host.
    disk_writer: Option<Arc<FileWriter>>,
    memory_backing: MemoryBacking,
    has_failed_read: AtomicBool,
    are_repairs_enabled: bool,
    geometry: Geometry,
    change_counter: Arc<SharedPage>,
}

impl FileStorage {
    pub(super) fn create(
        directory: &VmDirectory,
        geometry: Geometry,
        memory_backing: MemoryBacking,
        change_counter: Arc<SharedPage>,
    ) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).create_new(true).mode(0o600);
        let create_file = |area: Area| {
            let (device, length) = (area.device(), geometry.device_bytes(area.device()));
            if device == Device::Memory && memory_backing == MemoryBacking::Anonymous {
                let mut file = PageFile::create_in_memory(length)?;
                if area == Area::Live(device) {
                    file.mapping = InstallMapping::create(&file.data).ok();
                }
                return Ok(file);
            }
            let file = match area {
                Area::Live(_) => options.open(directory.get_device_path(device))?,
                Area::Preserved(_) => tempfile::tempfile_in(&directory.path)?,
            };
            PageFile::create(file, length)
        };
        let files = Area::ALL.into_iter().map(create_file).collect::<io::Result<_>>()?;
        Ok(Self {
            files,
            overflows: Default::default(),
            overflow_user_count: AtomicU32::new(0),
            disk_copy: Mutex::default(),
            disk_writer: None,
            memory_backing,
            has_failed_read: AtomicBool::new(false),
            are_repairs_enabled: false,
            geometry,
            change_counter,
        })
    }

    /// While the monitor has a copy of each device, the read of a lost page fails and does not end the
    /// process. The monitor must then replace that page before the next capture. A page that neither
    /// the disk nor the memory has room for stays in `disk_copy`, and is lost when it changes there.
    pub fn set_disk_copy(&self, disk_copy: Option<File>) {
        *self.disk_copy.lock() = disk_copy.map(Arc::new);
    }

    /// Returns whether a read of redundant pages has failed since the previous call.
    pub fn take_read_failure(&self) -> bool {
        self.has_failed_read.swap(false, SeqCst)
    }

    /// Returns the memory's memfd, for a guest that maps it under a userfaultfd.
    pub fn open_mappable_memory(&self) -> io::Result<File> {
        // Without that mapping an install would replace a page that the guest has written.
        self.get_install_mapping()
            .ok_or_else(|| io::Error::other("cannot create a userfaultfd"))?;
        self.files[Area::Live(Device::Memory).index()].data.try_clone()
    }

    pub(super) fn get_install_mapping(&self) -> Option<&InstallMapping> {
        self.files[Area::Live(Device::Memory).index()].mapping.as_ref()
    }

    /// Returns whether the memory file or the disk file lacks a page that was written.
    pub(super) fn has_overflowed(&self) -> bool {
        Device::ALL.into_iter().any(|it| !self.overflows[Area::Live(it).index()].is_empty())
    }

    /// Ends the process if contents of the VM no longer exist and cannot be repaired.
    fn exit_if_lost<T>(&self, area: Area, result: Result<T, PageFileError>) -> io::Result<T> {
        let is_repairable = || self.are_repairs_enabled && !self.files[area.index()].is_shut_down();
        result.map_err(|error| match error {
            PageFileError::Io(error) => error,
            PageFileError::Mismatch { .. } | PageFileError::Unreadable(_) if is_repairable() => {
                match area {
                    Area::Live(_) => io::Error::new(LOST_PAGE, error),
                    // Only the open capture needs the page, and the agent replaces that.
                    Area::Preserved(_) => io::Error::other(error),
                }
            }
            error => exit_with_loss(area.device(), error),
        })
    }
}

/// Ends the process, so that its session needs a rollback.
pub(super) fn exit_with_loss(device: Device, cause: impl Display) -> ! {
    let reason = format_args!("the VM has lost pages of its {device:?} file: {cause}");
    exit_vm_process(LOST_PAGES_EXIT_CODE, reason)
}

impl Storage for FileStorage {
    fn read_at(&self, area: Area, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (overflow, file) = (&self.overflows[area.index()], &self.files[area.index()]);
        match overflow.read_at(file, offset, buffer) {
            Err(error) if self.disk_copy.lock().is_some() && !file.is_shut_down() => {
                self.has_failed_read.store(true, SeqCst);
                Err(io::Error::other(error))
            }
            result => self.exit_if_lost(area, result),
        }
    }

    fn write_at(&mut self, area: Area, offset: u64, data: &[u8]) -> io::Result<usize> {
        let mut limits = OverflowLimits::default();
        if self.overflow_user_count.load(SeqCst) > 0 {
            limits.max_bytes = self.geometry.size.memory_bytes;
            limits.mirror =
                self.disk_copy.get_mut().clone().filter(|_| area == Area::Live(Device::Disk));
        }
        let (overflow, file) = (&mut self.overflows[area.index()], &mut self.files[area.index()]);
        let result = overflow.write_at(file, offset, data, &limits);
        self.exit_if_lost(area, result)
    }

    fn clear(&mut self, area: Area) -> io::Result<()> {
        let length = self.geometry.device_bytes(area.device());
        self.overflows[area.index()] = Overflow::default();
        let result = self.files[area.index()].clear(length);
        self.exit_if_lost(area, result)
    }

    fn install_at(&mut self, device: Device, offset: u64, data: &[u8]) -> io::Result<usize> {
        match &self.files[Area::Live(device).index()].mapping {
            Some(mapping) => install_run(&mapping.userfaultfd, mapping.address + offset, data)
                .map(|()| data.len()),
            None => self.write_at(Area::Live(device), offset, data),
        }
    }

    fn confirm_install(&mut self, target: u64, pages: &RoaringBitmap) -> bool {
        let mapping = self.files[Area::Live(Device::Memory).index()].mapping.as_mut();
        let mapping = mapping.filter(|mapping| mapping.address == target);
        mapping.map(|mapping| mapping.add_allocated_pages(pages)).is_some()
    }

    fn discard_missing_pages(&mut self, device: Device, pages: &RoaringBitmap) -> io::Result<()> {
        let file = &mut self.files[Area::Live(device).index()];
        file.mapping.as_mut().map_or(Ok(()), |mapping| mapping.discard_pages(&file.data, pages))
    }

    fn prepare_run(&mut self) {
        // A monitor that writes its own copy of the disk blocks in any case.
        if self.disk_writer.is_none() && self.memory_backing == MemoryBacking::Anonymous {
            let writer = self.disk_writer.insert(Arc::new(FileWriter::new(WRITE_TIMEOUT)));
            for area in [Area::Live(Device::Disk), Area::Preserved(Device::Disk)] {
                // After a failure, the VM's own thread writes the file.
                self.files[area.index()].set_writer(writer.clone()).ok();
            }
        }
    }

    fn get_stall_end(&self, device: Device) -> Option<StallEnd> {
        let writer = self.disk_writer.as_ref().filter(|_| device == Device::Disk)?;
        writer.is_stalled().then(|| Box::pin(writer.wait_until_idle()) as StallEnd)
    }

    fn record_change(&mut self) {
        self.change_counter.words()[0].fetch_add(1, SeqCst);
    }

    fn enable_repairs(&mut self) {
        self.are_repairs_enabled = true;
    }

    fn repair_page(&mut self, device: Device, offset: u64, page: &[u8]) -> io::Result<bool> {
        let (index, max_bytes) = (Area::Live(device).index(), self.geometry.size.memory_bytes);
        let file = &self.files[index];
        if !file.matches_checksum(offset, page)? {
            return Ok(false);
        }
        self.overflows[index].repair_page(file, offset, page, max_bytes).map(|()| true)
    }
}
