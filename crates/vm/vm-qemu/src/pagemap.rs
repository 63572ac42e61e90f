//! The pages of guest memory that QEMU has touched or written, from its page tables.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use linux_raw_sys::general::{
    PAGE_IS_WPALLOWED, PAGE_IS_WRITTEN, PM_SCAN_CHECK_WPASYNC, PM_SCAN_WP_MATCHING, page_region,
    pm_scan_arg,
};
use sandplane_page_store::{iterate_page_runs, read_page_runs};
use sandplane_vm::{PAGE_BYTES, RoaringBitmap};

const PAGE: u64 = PAGE_BYTES as u64;
const PAGEMAP_ENTRY_BYTES: u32 = 8;
/// The highest bit of a little-endian `pagemap` entry.
const PRESENT_BIT: u8 = 0x80;
const PAGEMAP_SCAN: u32 = rustix::ioctl::opcode::read_write::<pm_scan_arg>(b'f', 16);
const REGIONS_PER_SCAN: usize = 256;

/// Returns the addresses of the first mapping of the file that `/proc` names `path`.
pub(crate) fn find_mapping(pid: u32, path: &str) -> io::Result<Range<u64>> {
    let parse_line = |line: &str| {
        let (start, end) =
            line.strip_suffix(path)?.strip_suffix(' ')?.split(' ').next()?.split_once('-')?;
        Some(u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?)
    };
    let mapping = fs::read_to_string(format!("/proc/{pid}/maps"))?.lines().find_map(parse_line);
    mapping.ok_or_else(|| io::Error::other(format!("QEMU has not mapped {path}")))
}

/// The page tables of one mapping.
pub(crate) struct Pagemap {
    file: File,
    pub(crate) addresses: Range<u64>,
}

impl Pagemap {
    /// Opens those of the first mapping of the file that `/proc` names `path`.
    pub(crate) fn open(pid: u32, path: &str) -> io::Result<Self> {
        Ok(Self {
            addresses: find_mapping(pid, path)?,
            file: File::open(format!("/proc/{pid}/pagemap"))?,
        })
    }

    /// Returns those of `pages` that are mapped. Without write protection, the kernel maps up to 15 cached
    /// neighbours with each page.
    pub(crate) fn select_mapped_pages(&self, pages: &RoaringBitmap) -> io::Result<RoaringBitmap> {
        let first_entry_offset = self.addresses.start / PAGE * u64::from(PAGEMAP_ENTRY_BYTES);
        let entries = read_page_runs(pages, PAGEMAP_ENTRY_BYTES, |offset, buffer| {
            self.file.read_exact_at(buffer, first_entry_offset + offset)
        })?;
        let entries = pages.iter().zip(entries.chunks(PAGEMAP_ENTRY_BYTES as usize));
        Ok(entries.filter(|(_, entry)| entry[7] & PRESENT_BIT != 0).map(|(page, _)| page).collect())
    }

    /// Returns those of `pages` that have lost their asynchronous write protection, and protects them again.
    pub(crate) fn take_written_pages(&self, pages: &RoaringBitmap) -> io::Result<RoaringBitmap> {
        let mut written = RoaringBitmap::new();
        for (offset, span) in iterate_page_runs(pages, PAGE_BYTES) {
            // A filter for present pages would omit those that the kernel has unmapped.
            let flags = PM_SCAN_WP_MATCHING | PM_SCAN_CHECK_WPASYNC;
            written |=
                self.scan_range(offset..offset + span.len() as u64, PAGE_IS_WRITTEN, flags)?;
        }
        // The scan of a process that is exiting can find nothing, without an error.
        if self.scan_range(0..PAGE, PAGE_IS_WPALLOWED, 0)?.is_empty() {
            return Err(io::Error::other("QEMU has unmapped the memory"));
        }
        Ok(written)
    }

    fn scan_range(
        &self,
        offsets: Range<u64>,
        category: u32,
        flags: u32,
    ) -> io::Result<RoaringBitmap> {
        let base = self.addresses.start;
        let (mut start, end, mut pages) =
            (base + offsets.start, base + offsets.end, RoaringBitmap::new());
        let mut regions = [page_region { start: 0, end: 0, categories: 0 }; REGIONS_PER_SCAN];
        while start < end {
            let mut argument = pm_scan_arg {
                size: size_of::<pm_scan_arg>() as u64,
                flags: flags.into(),
                start,
                end,
                walk_end: 0,
                vec: regions.as_mut_ptr().expose_provenance() as u64,
                vec_len: REGIONS_PER_SCAN as u64,
                max_pages: 0,
                category_inverted: 0,
                category_mask: category.into(),
                category_anyof_mask: 0,
                return_mask: category.into(),
            };
            // SAFETY: the kernel writes only `argument` and at most `vec_len` of `regions`.
            let count =
                unsafe { libc::ioctl(self.file.as_raw_fd(), PAGEMAP_SCAN as _, &raw mut argument) };
            let count = usize::try_from(count).map_err(|_| io::Error::last_os_error())?;
            for region in &regions[..count] {
                pages.insert_range(
                    ((region.start - base) / PAGE) as u32..((region.end - base) / PAGE) as u32,
                );
            }
            start = argument.walk_end;
        }
        Ok(pages)
    }
}
