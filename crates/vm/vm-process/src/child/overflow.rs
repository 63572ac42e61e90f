//! Pages that are kept in memory because their file has refused them.
//!
//! A monitor writes its guest's changes to the VM's files before a capture. Without this, a full disk
//! would block the eviction that frees its space.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;

use sandplane_vm::PAGE_BYTES;

use crate::page_file::{PageFile, PageFileError};

const PAGE: usize = PAGE_BYTES as usize;

/// Pages by their offset. Each hides the page of one [`PageFile`].
#[derive(Default)]
pub(super) struct Overflow(BTreeMap<u64, Box<[u8; PAGE]>>);

impl Overflow {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn select_pages(&self, offset: u64, length: usize) -> impl Iterator<Item = (&u64, &[u8])> {
        let range = offset - offset % PAGE as u64..offset + length as u64;
        self.0.range(range).map(|(offset, page)| (offset, &page[..]))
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
            let source = &page[offset.saturating_sub(page_offset) as usize..];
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
    ) -> std::io::Result<()> {
        // A failed write must leave the checksum, so it bypasses `PageFile::write_at`.
        match file.data.write_all_at(page, offset) {
            Err(_) if self.has_room(max_bytes) => {
                self.0.entry(offset).or_insert(Box::new([0; PAGE])).copy_from_slice(page);
                Ok(())
            }
            result => result,
        }
    }

    fn has_room(&self, max_bytes: u64) -> bool {
        ((self.0.len() + 1) * PAGE) as u64 <= max_bytes
    }

    /// Like [`PageFile::write_at`]. Keeps a refused page if it then holds at most `max_bytes`.
    pub(super) fn write_at(
        &mut self,
        file: &mut PageFile,
        offset: u64,
        data: &[u8],
        max_bytes: u64,
    ) -> Result<usize, PageFileError> {
        let start = offset as usize % PAGE;
        let page_offset = offset - start as u64;
        if !self.0.contains_key(&page_offset) {
            let next_page = self.select_pages(offset, data.len()).next();
            let length = next_page.map_or(data.len(), |(next, _)| (next - offset) as usize);
            match file.write_at(offset, &data[..length]) {
                Err(PageFileError::Io(_)) if self.has_room(max_bytes) => {}
                result => return result,
            }
            let mut page = Box::new([0; PAGE]);
            if start != 0 || data.len() < PAGE {
                file.read_at(page_offset, &mut page[..])?;
            }
            self.0.insert(page_offset, page);
        }
        let length = data.len().min(PAGE - start);
        self.0
            .entry(page_offset)
            .and_modify(|it| it[start..][..length].copy_from_slice(&data[..length]));
        Ok(length)
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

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
                    let max_bytes = (max_page_count * PAGE) as u64;
                    let Ok(length) = overflow.write_at(&mut file, offset as u64, &data, max_bytes)
                    else {
                        assert_eq!((is_writable, overflow.0.len()), (false, max_page_count));
                        refused_count += 1;
                        break;
                    };
                    expected[offset..][..length].copy_from_slice(&data[..length]);
                    written.start += length;
                }
                let mut actual = vec![0; read.len()];
                overflow.read_at(&file, read.start as u64, &mut actual).unwrap();
                assert!(actual == expected[read] && overflow.0.len() <= max_page_count);
            }
        }
        assert_ne!(refused_count, 0);
    }
}
