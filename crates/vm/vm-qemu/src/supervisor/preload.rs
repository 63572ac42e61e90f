//! Puts the working set into the kernel's cache of the FUSE memory file before the guest runs.
//!
//! That saves one FUSE round trip for each page that the guest touches. It also hides those reads,
//! from which the next working set is predicted, so they are recovered from QEMU's page tables.
//! The kernel maps up to 15 cached neighbours with each page, and these count as read too.

use std::io;

use futures::FutureExt;
use sandplane_vm::{Device, PAGE_BYTES, RoaringBitmap};
use sandplane_vm_process::ProcessVm;

use crate::pagemap::select_mapped_pages;
use crate::sparse::visit_chunks;

/// A VM that has more pages than this was restored eagerly, and most of them will not be touched.
const MAX_PAGE_COUNT: u64 = (128 << 20) / PAGE_BYTES as u64;
const PAGE: u64 = PAGE_BYTES as u64;

/// Calls `store(offset, data)` for the memory pages that `vm` has, and returns them. QEMU must not
/// have touched the memory, or this could replace newer contents.
pub(super) fn preload_pages(
    vm: &ProcessVm,
    store: impl Fn(u64, &[u8]) -> io::Result<()>,
) -> io::Result<RoaringBitmap> {
    let pages = vm.pages.list_resident_pages(Device::Memory);
    if pages.len() > MAX_PAGE_COUNT {
        return Ok(RoaringBitmap::new());
    }
    let read = |offset, buffer: &mut _| vm.pages.read_present_range(Device::Memory, offset, buffer);
    visit_chunks(read, &pages, store).map(|()| pages)
}

/// Records a read of each of `pages` that QEMU has mapped, and removes it from `pages`.
pub(super) fn record_mapped_pages(
    vm: &ProcessVm,
    qemu_pid: u32,
    pages: &mut RoaringBitmap,
) -> io::Result<()> {
    // SAFETY: `select_mapped_pages` uses only descriptors that it opens and closes itself.
    let mapped =
        unsafe { run_without_descriptors(|| select_mapped_pages(qemu_pid, "/memory", pages)) }?;
    for page in &mapped {
        // The page is not missing, so the read completes at once.
        vm.pages.read_device(Device::Memory, u64::from(page) * PAGE, &mut [0]).now_or_never();
    }
    *pages -= mapped;
    Ok(())
}

/// Runs `operation` on a thread that shares none of this process's descriptors.
///
/// A read of `/proc` can hold the last reference to the memory of a killed QEMU, and then waits for
/// its writeback through FUSE. If this process is killed too, only the close of `/dev/fuse` ends that
/// wait, so the reading thread must not keep it open. Before Linux 5.9 the descriptors stay shared.
///
/// # Safety
///
/// `operation` must neither use a descriptor of another thread nor pass one to it.
unsafe fn run_without_descriptors<T: Send>(
    operation: impl FnOnce() -> io::Result<T> + Send,
) -> io::Result<T> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, || {
            // SAFETY: the call takes no pointer, and closes only this thread's copies.
            unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) };
            operation()
        })?;
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn thread_that_reads_page_tables_keeps_no_file_open() {
        let file = tempfile::tempfile().unwrap();
        let path = format!("/proc/thread-self/fd/{}", file.as_raw_fd());
        // SAFETY: `exists` uses no descriptor.
        let is_open = unsafe { run_without_descriptors(|| std::fs::exists(&path)) }.unwrap();
        assert!(!is_open && std::fs::exists(&path).unwrap());
    }
}
