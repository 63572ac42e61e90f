//! Puts the working set into the kernel's cache of the FUSE memory file before the guest runs.
//!
//! That saves one FUSE round trip for each page that the guest touches. It also hides those reads,
//! from which the next working set is predicted, so they are recovered from QEMU's page tables.
//! The kernel maps up to 15 cached neighbours with each page, and these count as read too.

use std::io;

use futures::FutureExt;
use sandplane_vm::{Device, PAGE_BYTES, RoaringBitmap};
use sandplane_vm_process::MonitoredVm;

use crate::pagemap::select_mapped_pages;
use crate::sparse::visit_chunks;

/// A VM that has more pages than this was restored eagerly, and most of them will not be touched.
const MAX_PAGE_COUNT: u64 = (128 << 20) / PAGE_BYTES as u64;
const PAGE: u64 = PAGE_BYTES as u64;

/// Calls `store(offset, data)` for the memory pages that `vm` has, and returns them. QEMU must not
/// have touched the memory, or this could replace newer contents.
pub(super) fn preload_pages(
    vm: &MonitoredVm,
    store: impl Fn(u64, &[u8]) -> io::Result<()>,
) -> io::Result<RoaringBitmap> {
    let pages = vm.guest.list_resident_pages(Device::Memory);
    if pages.len() > MAX_PAGE_COUNT {
        return Ok(RoaringBitmap::new());
    }
    let read = |offset, buffer: &mut _| vm.guest.read_present_range(Device::Memory, offset, buffer);
    visit_chunks(read, &pages, store).map(|()| pages)
}

/// Records a read of each of `pages` that QEMU has mapped, and removes it from `pages`.
pub(super) fn record_mapped_pages(
    vm: &MonitoredVm,
    qemu_pid: u32,
    pages: &mut RoaringBitmap,
) -> io::Result<()> {
    let mapped = select_mapped_pages(qemu_pid, "/memory", pages)?;
    for page in &mapped {
        // The page is not missing, so the read completes at once.
        vm.guest.read_device(Device::Memory, u64::from(page) * PAGE, &mut [0]).now_or_never();
    }
    *pages -= mapped;
    Ok(())
}
