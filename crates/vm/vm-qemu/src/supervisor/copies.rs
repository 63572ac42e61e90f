//! A VM's memory and disk as ordinary files, for hosts without userfaultfd.
//!
//! QEMU works on copies of the supervisor's pages. A capture compares the two, and writes the pages
//! that differ to the supervisor, whose dirty tracking and captures then work as for a lazy guest. A page
//! that the supervisor has lost is written again from the copy.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use sandplane_runtime_tokio::run_blocking;
use sandplane_vm::{Device, PAGE_BYTES};
use sandplane_vm_process::ProcessVm;
use tokio::runtime::Handle;

use super::write_mode::{can_lose_writes, enable_write_mode, select_write_mode};
use super::writeback::WritebackWatcher;
use crate::RestoreMode;
use crate::arguments::DeviceFiles;
use crate::arguments::DiskWriteMode;
use crate::machine::create_memory_file;
use crate::sparse::{list_allocated_pages, visit_chunks};

const PAGE: usize = PAGE_BYTES as usize;

pub(super) struct DeviceCopies {
    vm: Arc<ProcessVm>,
    /// Indexed by `Device as usize`.
    copies: [File; 2],
    disk_writeback: Arc<WritebackWatcher>,
    disk_write_mode: DiskWriteMode,
}

impl DeviceCopies {
    pub(super) fn create(
        vm: Arc<ProcessVm>,
        directory: &Path,
        mode: RestoreMode,
    ) -> io::Result<Self> {
        let copies = [create_memory_file()?, tempfile::tempfile_in(directory)?];
        let disk_writeback = WritebackWatcher::new(&copies[Device::Disk as usize])?;
        let disk_write_mode = select_write_mode(&copies[Device::Disk as usize])?;
        if mode != RestoreMode::EagerBuffered
            && can_lose_writes(&copies[Device::Disk as usize], disk_write_mode)?
        {
            return Err(io::Error::other(
                "--data-dir is on a file system that cannot sync each write, such as a volatile \
                 overlayfs or one without the file attribute S, so a failed writeback would end an \
                 eager guest; move it to XFS, ext4, Btrfs or tmpfs, use --qemu-restore lazy, or \
                 accept that risk with --qemu-restore eager-buffered",
            ));
        }
        for (device, copy) in Device::ALL.into_iter().zip(&copies) {
            copy.set_len(vm.pages.geometry().device_bytes(device))?;
        }
        Ok(Self { vm, copies, disk_writeback, disk_write_mode })
    }

    /// Ends the process if the disk's copy may have lost a write that QEMU has completed.
    pub(super) async fn exit_if_writeback_failed(&self) -> io::Result<()> {
        match self.disk_write_mode {
            // Each failed writeback fails its own write, which QEMU repeats.
            DiskWriteMode::Synchronous => Ok(()),
            DiskWriteMode::Buffered | DiskWriteMode::Direct => {
                self.disk_writeback.exit_if_failed().await
            }
        }
    }

    pub(super) fn get_files(&self) -> DeviceFiles<'_> {
        DeviceFiles::from_files(&self.copies, self.disk_write_mode)
    }

    /// Fills the copies, which are all zeros.
    pub(super) async fn load_pages(self: Arc<Self>) -> io::Result<()> {
        let vm = self.vm.clone();
        // A restore that has started over has discarded its earlier copies.
        vm.pages.inspect_storage(|it| it.set_disk_copy(None));
        let disk_copy = self.copies[Device::Disk as usize].try_clone()?;
        run_blocking(move || {
            let store = &self.vm.pages;
            Device::ALL.into_iter().zip(&self.copies).try_for_each(|(device, copy)| {
                visit_chunks(
                    |offset, buffer| store.read_present_range(device, offset, buffer),
                    &store.list_resident_pages(device),
                    |offset, data| copy.write_all_at(data, offset),
                )
            })?;
            enable_write_mode(&self.copies[Device::Disk as usize], self.disk_write_mode)
        })
        .await?;
        vm.pages.inspect_storage(|it| it.set_disk_copy(Some(disk_copy)));
        Ok(())
    }

    /// QEMU must be stopped.
    pub(super) async fn store_changed_pages(self: Arc<Self>) -> io::Result<()> {
        let copies = self.clone();
        let store_all = move || Device::ALL.into_iter().try_for_each(|it| copies.store_changes(it));
        // A failed writeback can also be the cause of a failed read.
        run_blocking(store_all).await.and(self.exit_if_writeback_failed().await)
    }

    fn store_changes(&self, device: Device) -> io::Result<()> {
        let mut old_data = Vec::new();
        let (store, copy) = (&self.vm.pages, &self.copies[device as usize]);
        // A range that the guest has zeroed can be a hole in the copy.
        let pages = store.list_resident_pages(device) | list_allocated_pages(copy)?;
        let read_copy = |offset, buffer: &mut _| copy.read_exact_at(buffer, offset);
        visit_chunks(read_copy, &pages, |offset, data| {
            old_data.resize(data.len(), 0);
            let is_chunk_read = store.read_present_range(device, offset, &mut old_data).is_ok();
            let pages = data.chunks(PAGE).zip(old_data.chunks_mut(PAGE));
            for (offset, (page, old_page)) in (offset..).step_by(PAGE).zip(pages) {
                if !is_chunk_read && store.read_present_range(device, offset, old_page).is_err() {
                    store.replace_pages(device, offset, page)?;
                } else if page != old_page {
                    Handle::current().block_on(store.write_device(device, offset, page))?;
                }
            }
            Ok(())
        })
    }
}
