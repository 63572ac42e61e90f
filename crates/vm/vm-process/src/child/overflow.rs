//! Pages that are kept elsewhere because their file has refused them, or is stalled.
//!
//! A monitor writes its guest's changes to the VM's files before a capture. Without this, a full disk
//! would block the eviction that frees its space.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use sandplane_vm::PAGE_BYTES;

use crate::page_file::{Checksum, PageFile, PageFileError, compute_checksum};

const PAGE: usize = PAGE_BYTES as usize;

enum Page {
    Kept(Box<[u8; PAGE]>),
    /// The monitor's own file has the page at the same offset, until its guest changes it there.
    Mirrored(Arc<File>, Checksum),
}

impl Page {
    /// Returns `None` unless `mirror` holds `data` at `offset`.
    fn find_in_mirror(mirror: &Arc<File>, offset: u64, data: &[u8]) -> Option<Self> {
        let page = Self::Mirrored(mirror.clone(), compute_checksum(data));
        page.read(offset).is_ok().then_some(page)
    }

    fn read(&self, offset: u64) -> Result<[u8; PAGE], PageFileError> {
        match self {
            Self::Kept(data) => Ok(**data),
            Self::Mirrored(mirror, checksum) => {
                let mut data = [0; PAGE];
                mirror.read_exact_at(&mut data, offset)?;
                let is_unchanged = compute_checksum(&data) == *checksum;
                is_unchanged.then_some(data).ok_or(PageFileError::Mismatch { offset })
            }
        }
    }
}

/// Where a write may put the pages that its file refuses.
#[derive(Default)]
pub(super) struct OverflowLimits {
    /// Limit on the pages in memory.
    pub(super) max_bytes: u64,
    /// A file that may hold the further pages already.
    pub(super) mirror: Option<Arc<File>>,
}

/// The pages that hide those of one [`PageFile`].
#[derive(Default)]
pub(super) struct Overflow {
    /// By their offset.
    pages: BTreeMap<u64, Page>,
    kept_bytes: u64,
    /// The offsets of the kept pages that return to the file after its stall.
    deferred_offsets: BTreeSet<u64>,
}

impl Overflow {
    pub(super) fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    fn select_pages(&self, offset: u64, length: usize) -> impl Iterator<Item = (&u64, &Page)> {
        self.pages.range(offset - offset % PAGE as u64..offset + length as u64)
    }

    /// Like [`PageFile::read_at`].
    pub(super) fn read_at(
        &self,
        file: &PageFile,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<(), PageFileError> {
        // The file can have lost a hidden page, so only the ranges between them are read.
        let read_file = |start: usize, part: &mut [u8]| match part {
            [] => Ok(()),
            _ => file.read_at(offset + start as u64, part),
        };
        let mut filled_bytes = 0;
        for (&page_offset, page) in self.select_pages(offset, buffer.len()) {
            let start = page_offset.saturating_sub(offset) as usize;
            read_file(filled_bytes, &mut buffer[filled_bytes..start])?;
            let source = &page.read(page_offset)?[offset.saturating_sub(page_offset) as usize..];
            let target = &mut buffer[start..];
            let length = source.len().min(target.len());
            target[..length].copy_from_slice(&source[..length]);
            filled_bytes = start + length;
        }
        read_file(filled_bytes, &mut buffer[filled_bytes..])
    }

    /// Replaces a lost page of `file`. It is kept if the file does not take all of it.
    pub(super) fn repair_page(
        &mut self,
        file: &PageFile,
        offset: u64,
        page: &[u8],
        max_bytes: u64,
    ) -> io::Result<()> {
        // A failed write must leave the checksum, so it bypasses `PageFile::write_at`.
        file.data.write_all_at(page, offset).or_else(|error| {
            let limits = OverflowLimits { max_bytes, mirror: None };
            self.add_page(offset, page, &limits).ok_or(error)
        })
    }

    /// Returns `None` if `limits` leave no room for the page `data`.
    fn add_page(&mut self, offset: u64, data: &[u8], limits: &OverflowLimits) -> Option<()> {
        let page = if self.kept_bytes + PAGE as u64 <= limits.max_bytes {
            self.kept_bytes += PAGE as u64;
            Page::Kept(Box::new(data.try_into().expect("`data` is one page")))
        } else {
            Page::find_in_mirror(limits.mirror.as_ref()?, offset, data)?
        };
        self.pages.insert(offset, page);
        Some(())
    }

    /// Moves the pages of stalled writes to `file`, until that stalls again or refuses one.
    fn write_deferred_pages(&mut self, file: &mut PageFile) {
        while let Some(&offset) = self.deferred_offsets.first()
            && !file.is_stalled()
            && let Some(Page::Kept(page)) = self.pages.get(&offset)
            && matches!(file.write_at(offset, &page[..]), Ok(PAGE))
        {
            self.pages.remove(&offset);
            self.deferred_offsets.remove(&offset);
            self.kept_bytes -= PAGE as u64;
        }
    }

    /// Like [`PageFile::write_at`]. Takes a refused page if `limits` allow it, and the pages of any stalled write.
    pub(super) fn write_at(
        &mut self,
        file: &mut PageFile,
        offset: u64,
        data: &[u8],
        limits: &OverflowLimits,
    ) -> Result<usize, PageFileError> {
        self.write_deferred_pages(file);
        let start = offset as usize % PAGE;
        let (page_offset, length) = (offset - start as u64, data.len().min(PAGE - start));
        let merge_page = |overflow: &Self, file: &PageFile| {
            let mut page = [0; PAGE];
            if length < PAGE {
                overflow.read_at(file, page_offset, &mut page)?;
            }
            page[start..][..length].copy_from_slice(&data[..length]);
            Ok::<_, PageFileError>(page)
        };
        let result = match self.pages.get_mut(&page_offset) {
            Some(Page::Kept(page)) => {
                page[start..][..length].copy_from_slice(&data[..length]);
                return Ok(length);
            }
            Some(Page::Mirrored(..)) => {
                match file.write_at(page_offset, &merge_page(self, file)?) {
                    Ok(PAGE) => {
                        self.pages.remove(&page_offset);
                        Ok(length)
                    }
                    result => result.and(Err(io::Error::from(io::ErrorKind::StorageFull).into())),
                }
            }
            None => {
                let next_page = self.select_pages(offset, data.len()).next();
                let length = next_page.map_or(data.len(), |(next, _)| (next - offset) as usize);
                file.write_at(offset, &data[..length])
            }
        };
        match result {
            Err(PageFileError::Io(error)) => {
                let page = merge_page(self, file)?;
                self.add_page(page_offset, &page, limits).map(|()| length).ok_or(error.into())
            }
            Err(PageFileError::Stalled { length, pages }) => {
                let limits = OverflowLimits { max_bytes: u64::MAX, mirror: None };
                for (offset, page) in (page_offset..).step_by(PAGE).zip(pages.chunks(PAGE)) {
                    self.add_page(offset, page, &limits);
                    self.deferred_offsets.insert(offset);
                }
                Ok(length)
            }
            result => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::file_writer::FileWriter;

    const LENGTH: usize = 16 * PAGE;

    #[test]
    fn reads_return_what_was_written_whether_or_not_the_file_took_it() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let mut refused_count = 0;
        for _ in 0..50 {
            let temporary = tempfile::NamedTempFile::new().unwrap();
            let mut file = PageFile::create(temporary.reopen().unwrap(), LENGTH as u64).unwrap();
            let (mut overflow, mut expected) = (Overflow::default(), vec![0; LENGTH]);
            let max_page_count = rng.random_range(0..16);
            for _ in 0..20 {
                let is_writable = rng.random_ratio(2, 3);
                file.data = File::options().read(true).write(is_writable).open(&temporary).unwrap();
                let [mut written, read] = [(); 2].map(|()| {
                    let start = rng.random_range(0..LENGTH);
                    start..LENGTH.min(start + rng.random_range(1..4 * PAGE))
                });
                while !written.is_empty() {
                    let (offset, data) = (written.start, vec![rng.random(); written.len()]);
                    let limits =
                        OverflowLimits { max_bytes: (max_page_count * PAGE) as u64, mirror: None };
                    let Ok(length) = overflow.write_at(&mut file, offset as u64, &data, &limits)
                    else {
                        assert_eq!((is_writable, overflow.pages.len()), (false, max_page_count));
                        refused_count += 1;
                        break;
                    };
                    expected[offset..][..length].copy_from_slice(&data[..length]);
                    written.start += length;
                }
                let mut actual = vec![0; read.len()];
                overflow.read_at(&file, read.start as u64, &mut actual).unwrap();
                assert!(actual == expected[read] && overflow.pages.len() <= max_page_count);
            }
        }
        assert_ne!(refused_count, 0);
    }

    #[test]
    fn writes_during_a_stall_are_read_back_and_return_to_the_file_afterwards() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        // Without a timeout most writes stall by themselves, and end at any later time.
        for timeout in [Duration::ZERO, Duration::from_millis(20)] {
            let mut file = PageFile::create(tempfile::tempfile().unwrap(), LENGTH as u64).unwrap();
            let writer = Arc::new(FileWriter::new(timeout));
            file.set_writer(writer.clone()).unwrap();
            let (mut overflow, mut expected) = (Overflow::default(), vec![0; LENGTH]);
            let mut actual = vec![0; LENGTH];
            for round in 0..20 {
                futures::executor::block_on(writer.wait_until_idle());
                let (stall_sender, stall) = mpsc::channel::<()>();
                let is_stalled = round % 2 == 0;
                if is_stalled {
                    assert_eq!(writer.run_job(move || stall.recv()), None);
                }
                for _ in 0..20 {
                    let mut offset = rng.random_range(0..LENGTH);
                    let end = LENGTH.min(offset + rng.random_range(1..4 * PAGE));
                    rng.fill(&mut expected[offset..end]);
                    while offset < end {
                        let (data, limits) = (&expected[offset..end], OverflowLimits::default());
                        offset +=
                            overflow.write_at(&mut file, offset as u64, data, &limits).unwrap();
                    }
                    overflow.read_at(&file, 0, &mut actual).unwrap();
                    assert!(actual == expected);
                }
                assert!(!is_stalled || (writer.is_stalled() && !overflow.is_empty()));
                drop(stall_sender);
            }
            futures::executor::block_on(writer.wait_until_idle());
            file.set_writer(Arc::new(FileWriter::new(Duration::from_secs(600)))).unwrap();
            overflow.write_deferred_pages(&mut file);
            file.read_at(0, &mut actual).unwrap();
            assert!(actual == expected && overflow.is_empty() && overflow.kept_bytes == 0);
        }
    }

    #[test]
    fn pages_beyond_the_memory_limit_are_read_from_the_mirror_until_they_change_there() {
        let temporary = tempfile::NamedTempFile::new().unwrap();
        let mut file = PageFile::create(temporary.reopen().unwrap(), LENGTH as u64).unwrap();
        file.data = File::open(&temporary).unwrap();
        let mirror = Arc::new(tempfile::tempfile().unwrap());
        mirror.write_all_at(&[1; LENGTH], 0).unwrap();
        let limits = OverflowLimits { max_bytes: PAGE as u64, mirror: Some(mirror.clone()) };
        let (mut overflow, mut actual) = (Overflow::default(), [0; LENGTH]);
        for offset in (0..LENGTH as u64).step_by(PAGE) {
            assert_eq!(overflow.write_at(&mut file, offset, &[1; PAGE], &limits).unwrap(), PAGE);
        }
        let offset = 3 * PAGE as u64;
        overflow.write_at(&mut file, offset, &[2; PAGE], &limits).unwrap_err();
        overflow.read_at(&file, 0, &mut actual).unwrap();
        assert!(actual == [1; LENGTH] && overflow.kept_bytes == PAGE as u64);

        for (byte, is_writable) in [(2, false), (3, true)] {
            file.data = File::options().read(true).write(is_writable).open(&temporary).unwrap();
            mirror.write_all_at(&[byte; PAGE], offset).unwrap();
            overflow.read_at(&file, offset, &mut actual[..1]).unwrap_err();
            overflow.write_at(&mut file, offset, &[byte; PAGE], &limits).unwrap();
            overflow.read_at(&file, offset, &mut actual[..PAGE]).unwrap();
            assert!(actual[..PAGE] == [byte; PAGE]);
            assert_eq!(overflow.pages.contains_key(&offset), !is_writable);
        }
    }
}
