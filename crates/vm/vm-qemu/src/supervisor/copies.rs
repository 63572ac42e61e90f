//! A VM's memory and disk as ordinary files, for hosts without FUSE.
//!
//! QEMU works on copies of the supervisor's pages. A capture compares the two, and writes the pages
//! that differ to the supervisor, whose dirty tracking and captures then work as with FUSE. A page
//! that the supervisor has lost is written again from the copy.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::Arc;

use sandplane_runtime_tokio::run_blocking;
use sandplane_vm::{Device, PAGE_BYTES};
use sandplane_vm_process::MonitoredVm;
use tokio::runtime::Handle;

use super::writeback::WritebackWatcher;
use crate::arguments::DeviceFiles;
use crate::machine::{create_memory_file, get_descriptor_path};
use crate::sparse::{list_allocated_pages, visit_chunks};

const PAGE: usize = PAGE_BYTES as usize;

pub(super) struct DeviceCopies {
    vm: Arc<MonitoredVm>,
    /// Indexed by `Device as usize`.
    copies: [File; 2],
    pub(super) disk_writeback: Arc<WritebackWatcher>,
    /// Whether QEMU writes the disk's copy with `O_DIRECT`. That then has no dirty page while the
    /// guest runs, so no writeback can lose one, and QEMU repeats a write that the device fails.
    pub(super) is_disk_direct: bool,
}

/// Only ext4 and XFS qualify. Btrfs stores a wrong checksum if the guest changes a buffer during its write.
fn supports_direct_writes(file: &File) -> io::Result<bool> {
    let file_system = rustix::fs::fstatfs(file)?.f_type;
    let mut options = File::options();
    Ok([libc::EXT4_SUPER_MAGIC, libc::XFS_SUPER_MAGIC].contains(&file_system)
        && options.read(true).custom_flags(libc::O_DIRECT).open(get_descriptor_path(file)).is_ok())
}

impl DeviceCopies {
    pub(super) fn create(vm: Arc<MonitoredVm>) -> io::Result<Self> {
        let copies = [create_memory_file()?, tempfile::tempfile_in(&vm.directory)?];
        for (device, copy) in Device::ALL.into_iter().zip(&copies) {
            copy.set_len(vm.guest.geometry().device_bytes(device))?;
        }
        let disk_writeback = WritebackWatcher::new(&copies[Device::Disk as usize])?;
        let is_disk_direct = supports_direct_writes(&copies[Device::Disk as usize])?;
        Ok(Self { vm, copies, disk_writeback, is_disk_direct })
    }

    pub(super) fn get_files(&self) -> DeviceFiles<'_> {
        DeviceFiles::Files(&self.copies)
    }

    /// Fills the copies, which are all zeros.
    pub(super) async fn load_pages(self: Arc<Self>) -> io::Result<()> {
        let vm = self.vm.clone();
        // A restore that has started over has discarded its earlier copies.
        vm.guest.inspect_storage(|it| it.set_disk_copy(None));
        let disk_copy = self.copies[Device::Disk as usize].try_clone()?;
        run_blocking(move || {
            let guest = &self.vm.guest;
            Device::ALL.into_iter().zip(&self.copies).try_for_each(|(device, copy)| {
                visit_chunks(
                    |offset, buffer| guest.read_present_range(device, offset, buffer),
                    &guest.list_resident_pages(device),
                    |offset, data| copy.write_all_at(data, offset),
                )
            })?;
            match self.is_disk_direct {
                true => self.copies[Device::Disk as usize].sync_data(),
                false => Ok(()),
            }
        })
        .await?;
        vm.guest.inspect_storage(|it| it.set_disk_copy(Some(disk_copy)));
        Ok(())
    }

    /// QEMU must be stopped.
    pub(super) async fn store_changed_pages(self: Arc<Self>) -> io::Result<()> {
        let disk_writeback = self.disk_writeback.clone();
        let store = move || Device::ALL.into_iter().try_for_each(|it| self.store_changes(it));
        // A failed writeback can also be the cause of a failed read.
        run_blocking(store).await.and(disk_writeback.exit_if_failed().await)
    }

    fn store_changes(&self, device: Device) -> io::Result<()> {
        let mut old_data = Vec::new();
        let (guest, copy) = (&self.vm.guest, &self.copies[device as usize]);
        // A range that the guest has zeroed can be a hole in the copy.
        let pages = guest.list_resident_pages(device) | list_allocated_pages(copy)?;
        let read_copy = |offset, buffer: &mut _| copy.read_exact_at(buffer, offset);
        visit_chunks(read_copy, &pages, |offset, data| {
            old_data.resize(data.len(), 0);
            let is_chunk_read = guest.read_present_range(device, offset, &mut old_data).is_ok();
            let pages = data.chunks(PAGE).zip(old_data.chunks_mut(PAGE));
            for (offset, (page, old_page)) in (offset..).step_by(PAGE).zip(pages) {
                if !is_chunk_read && guest.read_present_range(device, offset, old_page).is_err() {
                    guest.replace_pages(device, offset, page)?;
                } else if page != old_page {
                    Handle::current().block_on(guest.write_device(device, offset, page))?;
                }
            }
            Ok(())
        })
    }
}
