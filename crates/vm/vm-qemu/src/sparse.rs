//! The allocated parts of a sparse file.

use std::fs::File;
use std::io;

use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use sandplane_vm::{PAGE_BYTES, RoaringBitmap};

const PAGE: u64 = PAGE_BYTES as u64;
const MAX_CHUNK_PAGES: usize = 64;

/// Returns the pages of `file` that are not holes. All others are zeros.
pub(crate) fn list_allocated_pages(file: &File) -> io::Result<RoaringBitmap> {
    let (mut pages, mut end) = (RoaringBitmap::new(), 0);
    loop {
        let start = match seek(file, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => return Ok(pages),
            result => result?,
        };
        end = seek(file, SeekFrom::Hole(start))?;
        pages.insert_range((start / PAGE) as u32..end.div_ceil(PAGE) as u32);
    }
}

/// Reads `pages` with `read(offset, buffer)`, and calls `visit(offset, data)` for each chunk of
/// consecutive ones.
pub(crate) fn visit_chunks(
    read: impl Fn(u64, &mut [u8]) -> io::Result<()>,
    pages: &RoaringBitmap,
    mut visit: impl FnMut(u64, &[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let (mut runs, mut buffer) = (pages.iter(), vec![0; MAX_CHUNK_PAGES * PAGE as usize]);
    while let Some(run) = runs.next_range() {
        for first_page in run.clone().step_by(MAX_CHUNK_PAGES) {
            let page_count = MAX_CHUNK_PAGES.min((run.end() - first_page) as usize + 1);
            let (offset, data) =
                (u64::from(first_page) * PAGE, &mut buffer[..page_count * PAGE as usize]);
            read(offset, data)?;
            visit(offset, data)?;
        }
    }
    Ok(())
}
