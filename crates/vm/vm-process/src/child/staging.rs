//! Preparing staged pages for their install, off the VM's thread.
//!
//! Allocating a page takes most of the time of a write to tmpfs, and writes to one file are serial.
//! Page faults are not, so other threads fault the pages in, and the write only copies.

use std::ffi::c_void;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::ptr;
use std::sync::Arc;

use rustix::buffer::spare_capacity;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, munmap};
use sandplane_runtime_tokio::run_blocking;
use sandplane_vm::{PAGE_BYTES, RoaringBitmap};

use crate::wire::check_length;

/// An install of at most this many pages takes less time than a switch to another thread and back.
const MAX_INLINE_PAGES: u64 = 16;

/// A mapping of a device's file through which pages are allocated. Nothing reads or writes it.
pub(super) struct PageAllocator {
    address: *mut c_void,
    length: usize,
}

// SAFETY: `address` is only passed to system calls.
unsafe impl Send for PageAllocator {}
// SAFETY: as for `Send`.
unsafe impl Sync for PageAllocator {}

impl PageAllocator {
    /// Returns `None` unless `file` is on tmpfs, as a memfd is, and can be mapped.
    pub(super) fn create(file: &File) -> Option<Arc<Self>> {
        if rustix::fs::fstatfs(file).ok()?.f_type != libc::TMPFS_MAGIC {
            return None;
        }
        let length = usize::try_from(file.metadata().ok()?.len()).ok()?;
        // SAFETY: the kernel picks an unused address, so no existing memory is affected.
        let address =
            unsafe { mmap(ptr::null_mut(), length, ProtFlags::READ, MapFlags::SHARED, file, 0) };
        Some(Arc::new(Self { address: address.ok()?, length }))
    }

    /// Allocates `pages`, which changes neither the file's contents nor its modification time.
    /// After a failure the write allocates them, or reports the error.
    fn allocate_pages(&self, pages: &RoaringBitmap) {
        let mut indexes = pages.iter();
        while let Some(run) = indexes.next_range() {
            let start = *run.start() as usize * PAGE_BYTES as usize;
            let end = self.length.min((*run.end() as usize + 1) * PAGE_BYTES as usize);
            if start < end {
                // SAFETY: the range is inside the mapping, and this advice changes no contents.
                unsafe { madvise(self.address.add(start), end - start, Advice::LinuxPopulateRead) }
                    .ok();
            }
        }
    }
}

impl Drop for PageAllocator {
    fn drop(&mut self) {
        // SAFETY: this is the mapping from `create`, and no reference points into it.
        unsafe { munmap(self.address, self.length) }.ok();
    }
}

/// Returns the contents of `pages` from the start of `staging_file`, and allocates the pages.
pub(super) async fn prepare_install(
    staging_file: Option<OwnedFd>,
    pages: &RoaringBitmap,
    allocator: Option<&Arc<PageAllocator>>,
) -> io::Result<Vec<u8>> {
    let staging_file = staging_file.ok_or_else(|| io::Error::other("no descriptor"))?;
    let length = check_length(pages.len() as usize * PAGE_BYTES as usize)?;
    let mut data = Vec::with_capacity(length);
    let read_pages = move || {
        rustix::io::pread(staging_file, spare_capacity(&mut data), 0)?;
        // The file can end with pages of an earlier install. The guest refuses a short read.
        data.truncate(length);
        Ok(data)
    };
    let Some(allocator) = allocator.filter(|_| pages.len() > MAX_INLINE_PAGES) else {
        return read_pages();
    };
    let (allocator, pages) = (allocator.clone(), pages.clone());
    run_blocking(move || {
        allocator.allocate_pages(&pages);
        read_pages()
    })
    .await
}
