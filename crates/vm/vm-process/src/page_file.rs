//! A sparse file of pages, each of which is verified by a checksum whenever it is read.
//!
//! The file is never synced. If its writeback fails, Linux marks the pages clean, and after
//! reclaiming them it returns the device's old bytes without an error. The checksums are in a memfd,
//! so they do not depend on that device, and they stay readable after the VM has crashed.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, LazyLock, OnceLock};

use rustix::fs::{MemfdFlags, memfd_create};
use sandplane_vm::{PAGE_BYTES, RoaringBitmap};
use twox_hash::XxHash3_64;

use crate::file_writer::FileWriter;
use crate::install_mapping::InstallMapping;

const PAGE: usize = PAGE_BYTES as usize;
const CHECKSUM_BYTES: usize = 8;
/// Limit on one job of a [`FileWriter`], which needs a copy of the data.
const MAX_JOB_BYTES: usize = 256 << 10;

pub(crate) type Checksum = [u8; CHECKSUM_BYTES];

/// An access to a [`PageFile`] failed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum PageFileError {
    /// The access changed nothing, and a retry may succeed.
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(
        "the page at offset {offset} differs from what was written: the disk has lost a write, or \
         another process has changed the file"
    )]
    Mismatch { offset: u64 },
    #[error("another process has truncated the file")]
    Truncated,
    #[error(
        "a read has failed after a failed writeback, or on a file system that is shut down: {0}"
    )]
    Unreadable(io::Error),
    /// Pages were written, and cannot be verified any more.
    #[error("cannot update the checksums: {0}")]
    ChecksumUpdate(io::Error),
    /// The file's pages that the write overlaps are undefined until they are written whole.
    #[error("the file system has not completed a write of {length} bytes in time")]
    Stalled {
        /// The length of the prefix that was to be written.
        length: usize,
        /// The intended contents of those pages.
        pages: Vec<u8>,
    },
}

pub(crate) struct PageFile {
    pub(crate) data: File,
    /// [`compute_checksum`] of each page. `None` if `data` is itself a memfd.
    pub(crate) checksums: Option<File>,
    /// Only the VM's own view of its live memory can have one.
    pub(crate) mapping: Option<InstallMapping>,
    /// Makes all changes of `data`, through a second descriptor.
    writer: Option<(Arc<FileWriter>, Arc<File>)>,
    /// The first failed writeback of `data`, which the kernel reports only once.
    writeback_error: OnceLock<io::Error>,
}

/// A page of zeros has the checksum 0, so a hole in the data is a hole in the checksums. A CRC would
/// be equal for all pages that end with their own CRC.
pub(crate) fn compute_checksum(page: &[u8]) -> Checksum {
    static ZERO_PAGE_HASH: LazyLock<u64> = LazyLock::new(|| XxHash3_64::oneshot(&[0; PAGE]));
    (XxHash3_64::oneshot(page) ^ *ZERO_PAGE_HASH).to_le_bytes()
}

fn is_io_error(error: &io::Error) -> bool {
    error.raw_os_error() == Some(libc::EIO)
}

fn get_checksum_offset(data_offset: u64) -> u64 {
    data_offset / PAGE as u64 * CHECKSUM_BYTES as u64
}

/// Returns a writeback error of `file` that no earlier call has returned. The range is past the end
/// of any disk, so this neither starts nor waits for I/O.
pub fn poll_writeback_error(file: &File) -> io::Result<()> {
    // SAFETY: the call takes no pointer, and `file` keeps the descriptor open.
    let result = unsafe {
        libc::sync_file_range(file.as_raw_fd(), 1 << 60, 1, libc::SYNC_FILE_RANGE_WAIT_BEFORE)
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

impl PageFile {
    pub(crate) fn new(data: File, checksums: Option<File>) -> Self {
        Self { data, checksums, mapping: None, writer: None, writeback_error: OnceLock::new() }
    }

    /// Makes a later write fail with [`PageFileError::Stalled`] instead of blocking. The file must have checksums.
    pub(crate) fn set_writer(&mut self, writer: Arc<FileWriter>) -> io::Result<()> {
        self.writer = Some((writer, Arc::new(self.data.try_clone()?)));
        Ok(())
    }

    pub(crate) fn is_stalled(&self) -> bool {
        self.writer.as_ref().is_some_and(|(writer, _)| writer.is_stalled())
    }

    /// Extends the empty file `data` to `length` zeros.
    pub(crate) fn create(data: File, length: u64) -> io::Result<Self> {
        let checksums = File::from(memfd_create("sandplane-checksums", MemfdFlags::CLOEXEC)?);
        data.set_len(length)?;
        checksums.set_len(get_checksum_offset(length))?;
        Ok(Self::new(data, Some(checksums)))
    }

    /// Creates `length` zeros in a memfd.
    pub(crate) fn create_in_memory(length: u64) -> io::Result<Self> {
        let data = File::from(memfd_create("sandplane-memory", MemfdFlags::CLOEXEC)?);
        data.set_len(length)?;
        Ok(Self::new(data, None))
    }

    /// Like [`Self::read_verified`], and tells a lost page from a read that may succeed later. Only
    /// the VM calls this, because the kernel reports a writeback error once.
    pub(crate) fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<(), PageFileError> {
        let has_lost_pages = || {
            if let Err(error) = poll_writeback_error(&self.data)
                && error.kind() != io::ErrorKind::Unsupported
            {
                self.writeback_error.set(error).ok();
            }
            self.writeback_error.get().is_some() || self.is_shut_down()
        };
        self.read_verified(offset, buffer).map_err(|error| match error {
            PageFileError::Io(error) if is_io_error(&error) && has_lost_pages() => {
                PageFileError::Unreadable(error)
            }
            error => error,
        })
    }

    /// Returns whether the file system must be mounted again, which first needs the VM's exit.
    pub(crate) fn is_shut_down(&self) -> bool {
        // An empty read needs no device.
        self.data.read_at(&mut [], 0).is_err_and(|error| is_io_error(&error))
    }

    /// Fills `buffer` with the bytes that were last written at `offset`.
    pub(crate) fn read_verified(
        &self,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<(), PageFileError> {
        let Some(checksums) = &self.checksums else {
            return Ok(self.data.read_exact_at(buffer, offset)?);
        };
        let start = offset as usize % PAGE;
        if start != 0 || !buffer.len().is_multiple_of(PAGE) {
            let mut pages = vec![0; (start + buffer.len()).next_multiple_of(PAGE)];
            self.read_verified(offset - start as u64, &mut pages)?;
            buffer.copy_from_slice(&pages[start..][..buffer.len()]);
            return Ok(());
        }
        self.data.read_exact_at(buffer, offset).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => PageFileError::Truncated,
            _ => error.into(),
        })?;
        let mut expected = vec![[0; CHECKSUM_BYTES]; buffer.len() / PAGE];
        checksums.read_exact_at(expected.as_flattened_mut(), get_checksum_offset(offset))?;
        let mut pages = buffer.chunks(PAGE).zip(expected);
        match pages.position(|(page, expected)| compute_checksum(page) != expected) {
            Some(index) => Err(PageFileError::Mismatch { offset: offset + (index * PAGE) as u64 }),
            None => Ok(()),
        }
    }

    /// Returns whether `page` is what was last written at `offset`, without reading the data.
    pub(crate) fn matches_checksum(&self, offset: u64, page: &[u8]) -> io::Result<bool> {
        let Some(checksums) = &self.checksums else { return Ok(false) };
        let mut expected = [0; CHECKSUM_BYTES];
        checksums.read_exact_at(&mut expected, get_checksum_offset(offset))?;
        Ok(compute_checksum(page) == expected)
    }

    /// Writes a non-empty prefix of `data` at `offset`, and returns its length.
    pub(crate) fn write_at(&mut self, offset: u64, data: &[u8]) -> Result<usize, PageFileError> {
        if let Some(mapping) = &mut self.mapping {
            return Ok(mapping.write_at(&self.data, offset, data)?);
        }
        if self.checksums.is_none() {
            return self.write_data(offset, data);
        }
        let (start, mut page) = (offset as usize % PAGE, [0; PAGE]);
        if start != 0 || data.len() < PAGE {
            let page_offset = offset - start as u64;
            self.read_at(page_offset, &mut page)?;
            let length = match self.write_data(offset, &data[..data.len().min(PAGE - start)]) {
                Err(PageFileError::Stalled { length, .. }) => {
                    page[start..][..length].copy_from_slice(&data[..length]);
                    return Err(PageFileError::Stalled { length, pages: page.to_vec() });
                }
                result => result?,
            };
            page[start..][..length].copy_from_slice(&data[..length]);
            return self.store_checksums(page_offset, &page).map(|()| length);
        }
        let length = self.write_data(offset, &data[..data.len() / PAGE * PAGE])?;
        let whole_length = length / PAGE * PAGE;
        self.store_checksums(offset, &data[..whole_length])?;
        // A full disk ended the write inside a page. The guest has just read and verified the rest
        // of that page for its undo, unless the page has no contents yet.
        if whole_length < length {
            let page_offset = offset + whole_length as u64;
            self.data
                .read_exact_at(&mut page, page_offset)
                .map_err(PageFileError::ChecksumUpdate)?;
            self.store_checksums(page_offset, &page)?;
        }
        Ok(length)
    }

    /// Sets the file to `length` zeros, and frees its space. After a stall, its pages are undefined until they are
    /// written whole.
    pub(crate) fn clear(&mut self, length: u64) -> Result<(), PageFileError> {
        if let Some(mapping) = &mut self.mapping {
            let mut pages = RoaringBitmap::new();
            pages.insert_range(0..(length / PAGE as u64) as u32);
            return Ok(mapping.discard_pages(&self.data, &pages)?);
        }
        self.resize_data(0)?;
        if let Some(checksums) = &self.checksums {
            let mut lengths = [0, get_checksum_offset(length)].into_iter();
            lengths
                .try_for_each(|it| checksums.set_len(it))
                .map_err(PageFileError::ChecksumUpdate)?;
        }
        Ok(self.resize_data(length)?)
    }

    fn resize_data(&self, length: u64) -> io::Result<()> {
        let Some((writer, file)) = self.writer.clone() else { return self.data.set_len(length) };
        writer.run_job(move || file.set_len(length)).unwrap_or(Err(io::ErrorKind::TimedOut.into()))
    }

    fn write_data(&self, offset: u64, data: &[u8]) -> Result<usize, PageFileError> {
        let result = match self.writer.clone() {
            None => self.data.write_at(data, offset),
            Some((writer, file)) => {
                let data = &data[..data.len().min(MAX_JOB_BYTES)];
                let copy = data.to_vec();
                writer.run_job(move || file.write_at(&copy, offset)).ok_or_else(|| {
                    PageFileError::Stalled { length: data.len(), pages: data.to_vec() }
                })?
            }
        };
        match result? {
            0 => Err(io::Error::from(io::ErrorKind::WriteZero).into()),
            written_bytes => Ok(written_bytes),
        }
    }

    fn store_checksums(&self, offset: u64, pages: &[u8]) -> Result<(), PageFileError> {
        let Some(checksums) = &self.checksums else { return Ok(()) };
        let values: Vec<_> = pages.chunks(PAGE).map(compute_checksum).collect();
        checksums
            .write_all_at(values.as_flattened(), get_checksum_offset(offset))
            .map_err(PageFileError::ChecksumUpdate)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const LENGTH: usize = 8 * PAGE;

    /// Makes `syscall` fail with `EIO` on this thread if its third argument is at least `min_length`.
    fn fail_syscall(syscall: libc::c_long, min_length: u32) {
        use libc::{BPF_ABS, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_LD, BPF_RET};
        const THIRD_ARGUMENT_OFFSET: u32 = 32;
        let mut filter = [
            (BPF_LD | BPF_ABS, 0, 0),
            (BPF_JMP | BPF_JEQ, 3, syscall as u32),
            (BPF_LD | BPF_ABS, 0, THIRD_ARGUMENT_OFFSET),
            (BPF_JMP | BPF_JGE, 1, min_length),
            (BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::EIO as u32),
            (BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
        ]
        .map(|(code, jf, k)| libc::sock_filter { code: code as u16, jt: 0, jf, k });
        let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
        // SAFETY: the kernel copies `program` before the second call returns.
        let result = unsafe {
            libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
            libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &raw const program)
        };
        assert_eq!(result, 0);
    }

    #[test]
    fn failed_read_is_a_loss_only_after_a_failed_writeback_or_a_shutdown() {
        for evidence in [None, Some(libc::SYS_sync_file_range), Some(libc::SYS_pread64)] {
            let file = PageFile::create(tempfile::tempfile().unwrap(), LENGTH as u64).unwrap();
            let read = std::thread::spawn(move || {
                fail_syscall(libc::SYS_pread64, 1);
                evidence.into_iter().for_each(|syscall| fail_syscall(syscall, 0));
                file.read_at(1, &mut [0])
            });
            match (read.join().unwrap(), evidence) {
                (Err(PageFileError::Io(_)), None)
                | (Err(PageFileError::Unreadable(_)), Some(_)) => {}
                result => panic!("{result:?}"),
            }
        }
    }

    #[test]
    fn reads_return_what_was_written_and_fail_only_for_a_changed_page() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let mut file = PageFile::create(tempfile::tempfile().unwrap(), LENGTH as u64).unwrap();
        let mut expected = vec![0; LENGTH];
        let select_range = |rng: &mut ChaCha8Rng| {
            let unit = [1, 512, PAGE][rng.random_range(0..3)];
            let start = rng.random_range(0..LENGTH / unit);
            start * unit..rng.random_range(start + 1..=LENGTH / unit) * unit
        };
        for _ in 0..2000 {
            if rng.random_ratio(1, 20) {
                file.clear(LENGTH as u64).unwrap();
                expected.fill(0);
            }
            let mut range = select_range(rng);
            rng.fill(&mut expected[range.clone()]);
            while !range.is_empty() {
                range.start += file.write_at(range.start as u64, &expected[range.clone()]).unwrap();
            }

            let (range, changed) = (select_range(rng), rng.random_range(0..LENGTH));
            let mut actual = vec![0; range.len()];
            file.data.write_all_at(&[!expected[changed]], changed as u64).unwrap();
            let result = file.read_at(range.start as u64, &mut actual);
            if (range.start / PAGE..range.end.div_ceil(PAGE)).contains(&(changed / PAGE)) {
                let page_offset = (changed / PAGE * PAGE) as u64;
                assert!(
                    matches!(result, Err(PageFileError::Mismatch { offset }) if offset == page_offset)
                );
            } else {
                assert!(result.is_ok() && actual == expected[range]);
            }
            file.data.write_all_at(&[expected[changed]], changed as u64).unwrap();
        }
    }
}
