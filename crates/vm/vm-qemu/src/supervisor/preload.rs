//! Puts the working set into the kernel's cache of the FUSE memory file before the guest runs.
//!
//! That saves one FUSE round trip for each page that the guest touches. It also hides those reads,
//! from which the next working set is predicted, so they are recovered from QEMU's page tables.
//! The kernel maps up to 15 cached neighbours with each page, and these count as read too.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;

use futures::FutureExt;
use sandplane_vm::{Device, PAGE_BYTES, RoaringBitmap};
use sandplane_vm_process::MonitoredVm;
use sandplane_vm_stand_in::read_page_runs;

use super::sparse::{list_allocated_pages, visit_chunks};

/// A VM that has more pages than this was restored eagerly, and most of them will not be touched.
const MAX_PAGE_COUNT: u64 = (128 << 20) / PAGE_BYTES as u64;
const PAGE: u64 = PAGE_BYTES as u64;
const PAGEMAP_ENTRY_BYTES: u32 = 8;
/// The highest bit of a little-endian `pagemap` entry.
const PRESENT_BIT: u8 = 0x80;

/// Calls `store(offset, data)` for the memory pages that `vm` has, and returns them. QEMU must not
/// have touched the memory, or this could replace newer contents.
pub(super) fn preload_pages(
    vm: &MonitoredVm,
    store: impl Fn(u64, &[u8]) -> io::Result<()>,
) -> io::Result<RoaringBitmap> {
    let file = &vm.files[Device::Memory as usize];
    let mut pages = list_allocated_pages(file)?;
    // A file system can allocate more than was written.
    pages -= &vm.guest.get_missing_pages().pages[Device::Memory as usize];
    if pages.len() > MAX_PAGE_COUNT {
        return Ok(RoaringBitmap::new());
    }
    visit_chunks(file, &pages, store).map(|()| pages)
}

/// Records a read of each of `pages` that QEMU has mapped, and removes it from `pages`.
pub(super) fn record_mapped_pages(
    vm: &MonitoredVm,
    qemu_pid: u32,
    pages: &mut RoaringBitmap,
) -> io::Result<()> {
    let maps = fs::read_to_string(format!("/proc/{qemu_pid}/maps"))?;
    let first_mapping =
        maps.lines().find_map(|line| line.strip_suffix(" /memory")?.split_once('-'));
    let address = first_mapping.and_then(|(start, _)| u64::from_str_radix(start, 16).ok());
    let address = address.ok_or_else(|| io::Error::other("QEMU has not mapped the memory"))?;
    let pagemap = File::open(format!("/proc/{qemu_pid}/pagemap"))?;
    let first_entry_offset = address / PAGE * u64::from(PAGEMAP_ENTRY_BYTES);
    let entries = read_page_runs(pages, pages, PAGEMAP_ENTRY_BYTES, |offset, buffer| {
        pagemap.read_exact_at(buffer, first_entry_offset + offset)
    })?;
    let entries = pages.iter().zip(entries.chunks(PAGEMAP_ENTRY_BYTES as usize));
    let mapped: RoaringBitmap =
        entries.filter(|(_, entry)| entry[7] & PRESENT_BIT != 0).map(|it| it.0).collect();
    for page in &mapped {
        // The page is not missing, so the read completes at once.
        vm.guest.read_device(Device::Memory, u64::from(page) * PAGE, &mut [0]).now_or_never();
    }
    *pages -= mapped;
    Ok(())
}
