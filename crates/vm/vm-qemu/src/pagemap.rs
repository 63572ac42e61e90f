//! The pages of guest memory that QEMU has touched, from its page tables.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;

use sandplane_page_store::read_page_runs;
use sandplane_vm::{PAGE_BYTES, RoaringBitmap};

const PAGEMAP_ENTRY_BYTES: u32 = 8;
/// The highest bit of a little-endian `pagemap` entry.
const PRESENT_BIT: u8 = 0x80;

/// Returns those of `pages` that QEMU has mapped from the file that `/proc` names `path`. The kernel
/// maps up to 15 cached neighbours with each page.
pub(crate) fn select_mapped_pages(
    qemu_pid: u32,
    path: &str,
    pages: &RoaringBitmap,
) -> io::Result<RoaringBitmap> {
    let maps = fs::read_to_string(format!("/proc/{qemu_pid}/maps"))?;
    let first_mapping =
        maps.lines().find_map(|line| line.strip_suffix(path)?.strip_suffix(' ')?.split_once('-'));
    let address = first_mapping.and_then(|(start, _)| u64::from_str_radix(start, 16).ok());
    let address = address.ok_or_else(|| io::Error::other("QEMU has not mapped the memory"))?;
    let pagemap = File::open(format!("/proc/{qemu_pid}/pagemap"))?;
    let first_entry_offset = address / u64::from(PAGE_BYTES) * u64::from(PAGEMAP_ENTRY_BYTES);
    let entries = read_page_runs(pages, PAGEMAP_ENTRY_BYTES, |offset, buffer| {
        pagemap.read_exact_at(buffer, first_entry_offset + offset)
    })?;
    let entries = pages.iter().zip(entries.chunks(PAGEMAP_ENTRY_BYTES as usize));
    Ok(entries.filter(|(_, entry)| entry[7] & PRESENT_BIT != 0).map(|it| it.0).collect())
}
