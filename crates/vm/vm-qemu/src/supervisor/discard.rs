//! Discards of a lazy guest's disk. They are writes of zeros, so dirty tracking, open captures and
//! late installs treat them like any other write. A snapshot stores no page of zeros.

use std::io;
use std::ops::Range;

use sandplane_vm::{Device, PAGE_BYTES, RoaringBitmap};
use sandplane_vm_process::ProcessPages;

const PAGE: u64 = PAGE_BYTES as u64;
const MAX_CHUNK_PAGES: u32 = 64;

/// Sets the bytes in `range` to zeros, and advances its start past those that are done. It skips the
/// pages that were never written, and loads only a missing page that `range` covers in part.
pub(super) async fn zero_disk_range(
    store: &ProcessPages,
    range: &mut Range<u64>,
) -> io::Result<()> {
    // In this order, a page that is installed between the two calls is in one of the sets.
    let missing = store.get_missing_pages();
    let mut pages = RoaringBitmap::new();
    pages.insert_range((range.start / PAGE) as u32..range.end.div_ceil(PAGE) as u32);
    pages &= store.list_resident_pages(Device::Disk) | &missing.pages[Device::Disk as usize];
    let zeros = vec![0; (MAX_CHUNK_PAGES * PAGE_BYTES) as usize];
    let mut runs = pages.iter();
    while let Some(run) = runs.next_range() {
        for first_page in run.clone().step_by(MAX_CHUNK_PAGES as usize) {
            let last_page = first_page.saturating_add(MAX_CHUNK_PAGES - 1).min(*run.end());
            let start = (u64::from(first_page) * PAGE).max(range.start);
            let end = ((u64::from(last_page) + 1) * PAGE).min(range.end);
            store.write_device(Device::Disk, start, &zeros[..(end - start) as usize]).await?;
            range.start = end;
            // Other requests and an interruption must not wait for the rest.
            tokio::task::yield_now().await;
        }
    }
    Ok(())
}
