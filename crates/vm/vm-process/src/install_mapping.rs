//! A mapping of a VM's memory through which its agent installs pages.
//!
//! `UFFDIO_COPY` fills a hole of the memfd atomically and never replaces a page. An install therefore
//! needs no lock against the guest's writes, runs on any thread of the agent, and is harmless however
//! late it comes. A missing page is either a hole or has its right contents.
//!
//! No instruction accesses the mapping. Every page is allocated through it: a `pwrite` to a hole can
//! allocate a huge page, whose zeros would hide the neighbouring holes.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use linux_raw_sys::general::{
    UFFD_FEATURE_MISSING_SHMEM, UFFD_FEATURE_SIGBUS, UFFDIO_COPY_MODE_DONTWAKE,
    UFFDIO_REGISTER_MODE_MISSING,
};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, mmap_anonymous};
use sandplane_page_store::iterate_page_runs;
use sandplane_vm::{PAGE_BYTES, RoaringBitmap};

use crate::userfaultfd::Userfaultfd;

const PAGE: usize = PAGE_BYTES as usize;

/// It lasts as long as its process.
pub(crate) struct InstallMapping {
    pub(crate) userfaultfd: Userfaultfd,
    /// No address is used twice, so it also identifies the installs since the last revocation.
    pub(crate) address: u64,
    length: usize,
    /// Pages that are known not to be holes.
    allocated_pages: RoaringBitmap,
    /// Whether another process may know `address`.
    is_shared: AtomicBool,
}

fn map_file(userfaultfd: &Userfaultfd, file: &File, length: usize) -> io::Result<u64> {
    let protection = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the kernel picks an unused address, so no existing memory is affected.
    let pointer =
        unsafe { mmap(std::ptr::null_mut(), length, protection, MapFlags::SHARED, file, 0) }?;
    for advice in [Advice::LinuxNoHugepage, Advice::LinuxDontFork, Advice::LinuxDontDump] {
        // SAFETY: none of these changes any contents. The first fails in a kernel without huge pages.
        unsafe { madvise(pointer, length, advice) }.ok();
    }
    let address = pointer.expose_provenance() as u64;
    userfaultfd.register_range(address, length as u64, UFFDIO_REGISTER_MODE_MISSING)?;
    Ok(address)
}

/// Installs the whole pages `data` at `address` in a mapping of any process, except those that exist.
pub(crate) fn install_run(userfaultfd: &Userfaultfd, address: u64, data: &[u8]) -> io::Result<()> {
    userfaultfd.fill_holes(address, data, UFFDIO_COPY_MODE_DONTWAKE)
}

impl InstallMapping {
    /// Maps the empty memfd `file`. Fails before Linux 5.11, and where seccomp denies `userfaultfd`.
    pub(crate) fn create(file: &File) -> io::Result<Self> {
        let (userfaultfd, length) =
            (Userfaultfd::create_for_user_mode()?, file.metadata()?.len() as usize);
        userfaultfd.enable_features(UFFD_FEATURE_MISSING_SHMEM | UFFD_FEATURE_SIGBUS)?;
        let address = map_file(&userfaultfd, file, length)?;
        Ok(Self {
            userfaultfd,
            address,
            length,
            allocated_pages: RoaringBitmap::new(),
            is_shared: false.into(),
        })
    }

    /// Returns the address for an agent.
    pub(crate) fn share_address(&self) -> u64 {
        self.is_shared.store(true, SeqCst);
        self.address
    }

    /// Records that `pages` have been installed.
    pub(crate) fn add_allocated_pages(&mut self, pages: &RoaringBitmap) {
        self.allocated_pages |= pages;
    }

    /// Writes a non-empty prefix of `data` at `offset` of `file`, and returns its length.
    pub(crate) fn write_at(&mut self, file: &File, offset: u64, data: &[u8]) -> io::Result<usize> {
        let (page, start) = ((offset / PAGE as u64) as u32, offset as usize % PAGE);
        let end_page = (offset + data.len() as u64).div_ceil(PAGE as u64) as u32;
        let first_run = self.allocated_pages.range(page..end_page).next_range();
        if let Some(run) = first_run.filter(|run| *run.start() == page) {
            let run_bytes = (run.end() - page + 1) as usize * PAGE - start;
            return file.write_at(&data[..data.len().min(run_bytes)], offset);
        }
        let is_partial = start != 0 || data.len() < PAGE;
        let pages = if is_partial { &[0; PAGE] } else { &data[..data.len() / PAGE * PAGE] };
        let address = self.address + offset - start as u64;
        let copied_bytes =
            self.userfaultfd.copy_to_holes(address, pages, UFFDIO_COPY_MODE_DONTWAKE)?;
        self.allocated_pages.insert_range(page..page + (copied_bytes / PAGE).max(1) as u32);
        if is_partial || copied_bytes == 0 {
            self.write_at(file, offset, data)
        } else {
            Ok(copied_bytes)
        }
    }

    /// Makes every install fail that an agent has prepared, and turns `pages` of `file` into holes.
    pub(crate) fn discard_pages(&mut self, file: &File, pages: &RoaringBitmap) -> io::Result<()> {
        if self.is_shared.load(SeqCst) {
            let new_address = map_file(&self.userfaultfd, file, self.length)?;
            let old_pointer = std::ptr::with_exposed_provenance_mut(self.address as usize);
            let flags = MapFlags::FIXED | MapFlags::PRIVATE | MapFlags::NORESERVE;
            // SAFETY: this replaces exactly the old mapping, which nothing accesses. It waits for the
            // copies in progress, and keeps the addresses reserved.
            unsafe { mmap_anonymous(old_pointer, self.length, ProtFlags::empty(), flags) }?;
            (self.address, self.is_shared) = (new_address, false.into());
        }
        self.allocated_pages -= pages;
        if file.metadata()?.blocks() > 0 {
            for (offset, span) in iterate_page_runs(pages, PAGE_BYTES) {
                let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                fallocate(file, mode, offset, span.len() as u64)?;
            }
        }
        Ok(())
    }
}
