//! A VM's memory and disk as ordinary files, for hosts without FUSE.
//!
//! QEMU works on copies of the supervisor's pages. A capture compares the two, and writes the pages
//! that differ to the supervisor, whose dirty tracking and captures then work as with FUSE.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use sandplane_runtime_tokio::run_blocking;
use sandplane_vm::{Device, PAGE_BYTES};
use sandplane_vm_process::MonitoredVm;
use tokio::runtime::Handle;

use crate::machine::{create_memory_file, get_descriptor_path};
use crate::sparse::{list_allocated_pages, visit_chunks};

const PAGE: usize = PAGE_BYTES as usize;

pub(super) struct DeviceCopies {
    vm: Arc<MonitoredVm>,
    /// Indexed by `Device as usize`.
    copies: [File; 2],
}

impl DeviceCopies {
    pub(super) fn create(vm: Arc<MonitoredVm>) -> io::Result<Self> {
        let copies = [create_memory_file()?, tempfile::tempfile_in(&vm.directory)?];
        for (device, copy) in Device::ALL.into_iter().zip(&copies) {
            copy.set_len(vm.guest.geometry().device_bytes(device))?;
        }
        Ok(Self { vm, copies })
    }

    pub(super) fn get_paths(&self) -> [PathBuf; 2] {
        self.copies.each_ref().map(get_descriptor_path)
    }

    /// Fills the copies, which are all zeros.
    pub(super) async fn load_pages(self: Arc<Self>) -> io::Result<()> {
        run_blocking(move || {
            self.vm.files.iter().zip(&self.copies).try_for_each(|(original, copy)| {
                let pages = list_allocated_pages(original)?;
                visit_chunks(original, &pages, |offset, data| copy.write_all_at(data, offset))
            })
        })
        .await
    }

    /// QEMU must be stopped.
    pub(super) async fn store_changed_pages(self: Arc<Self>) -> io::Result<()> {
        run_blocking(move || Device::ALL.into_iter().try_for_each(|it| self.store_changes(it)))
            .await
    }

    fn store_changes(&self, device: Device) -> io::Result<()> {
        let mut old_data = Vec::new();
        let (original, copy) = (&self.vm.files[device as usize], &self.copies[device as usize]);
        // A range that the guest has zeroed can be a hole in the copy.
        let pages = list_allocated_pages(original)? | list_allocated_pages(copy)?;
        visit_chunks(copy, &pages, |offset, data| {
            old_data.resize(data.len(), 0);
            original.read_exact_at(&mut old_data, offset)?;
            let pages = (offset..).step_by(PAGE).zip(data.chunks(PAGE).zip(old_data.chunks(PAGE)));
            pages.filter(|(_, (new, old))| new != old).try_for_each(|(offset, (page, _))| {
                Handle::current().block_on(self.vm.guest.write_device(device, offset, page))
            })
        })
    }
}
