//! Runs of consecutive pages in a device, and in the concatenation of a set of pages.

use std::io;
use std::ops::Range;

use sandplane_vm::RoaringBitmap;

/// Concatenates `pages` with one call of
/// `read_at(offset, buffer)` for each run of consecutive pages.
pub fn read_page_runs(
    pages: &RoaringBitmap,
    page_bytes: u32,
    mut read_at: impl FnMut(u64, &mut [u8]) -> io::Result<()>,
) -> io::Result<Vec<u8>> {
    let mut data = vec![0; pages.len() as usize * page_bytes as usize];
    for (offset, span) in iterate_page_runs(pages, page_bytes) {
        read_at(offset, &mut data[span])?;
    }
    Ok(data)
}

/// Yields each run of consecutive pages as its offset in the device and its bytes in the
/// concatenation of `pages`.
pub fn iterate_page_runs(
    pages: &RoaringBitmap,
    page_bytes: u32,
) -> impl Iterator<Item = (u64, Range<usize>)> {
    let mut pages = pages.iter();
    let mut end = 0;
    std::iter::from_fn(move || {
        let run = pages.next_range()?;
        let start = end;
        end += ((run.end() - run.start()) as usize + 1) * page_bytes as usize;
        Some((u64::from(*run.start()) * u64::from(page_bytes), start..end))
    })
}

/// Yields each run of consecutive pages of `subset` as its offset in the device and its bytes in the
/// concatenation of `pages`.
pub fn iterate_subset_runs(
    subset: &RoaringBitmap,
    pages: &RoaringBitmap,
    page_bytes: u32,
) -> impl Iterator<Item = (u64, Range<usize>)> {
    let is_whole = subset.len() == pages.len();
    iterate_page_runs(subset, page_bytes).map(move |(offset, span)| {
        if is_whole {
            return (offset, span);
        }
        let first_page = (offset / u64::from(page_bytes)) as u32;
        let start = (pages.rank(first_page) - 1) as usize * page_bytes as usize;
        (offset, start..start + span.len())
    })
}
