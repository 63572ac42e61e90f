//! The memory file with a command's latest output. Process 1 keeps a copy of its descriptor, so
//! the output survives a restart of the agent.
//!
//! The file has a [`Header`], and then entries: a source byte, a 32-bit length and the data.
//! Offsets only grow. The pages of discarded entries are deallocated. Bytes beyond the header's
//! `end_offset` are a staged entry, whose length is not written yet.

use std::fs::File;
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;

use bytes::Buf;
use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};
use rustix::pipe::{SpliceFlags, splice};

pub(super) const HEADER_BYTES: u64 = 24;
const ENTRY_HEADER_BYTES: usize = 5;
const MERGE_BYTES: u64 = 32 << 10;
const CHUNK_BYTES: usize = 32 << 10;
const TERMINAL_GAP_TEXT: &[u8] =
    b"\r\n[sandplane: output can be missing here, because the guest agent restarted]\r\n";
pub(super) const PAGE_BYTES: u64 = 4096;

/// What an entry contains.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Source {
    Stdout,
    Stderr,
    Terminal,
}

impl Source {
    const ALL: [Self; 3] = [Self::Stdout, Self::Stderr, Self::Terminal];

    /// Returns the name of its field in a data event.
    pub(super) fn get_field_name(self) -> &'static str {
        ["stdout", "stderr", "pty"][self as usize]
    }
}

/// File offsets, each at the boundary of an entry.
#[derive(Clone, Copy)]
pub(super) struct Header {
    pub(super) start_offset: u64,
    pub(super) end_offset: u64,
    /// A client has received the entries before it.
    pub(super) confirmed_offset: u64,
}

pub(super) struct Entry {
    pub(super) source: Source,
    pub(super) data: Vec<u8>,
    pub(super) end_offset: u64,
}

/// Returns the source and the length of the data.
fn decode_entry_header(bytes: &[u8; ENTRY_HEADER_BYTES]) -> io::Result<(Source, u32)> {
    let source = Source::ALL.get(usize::from(bytes[0])).ok_or(io::ErrorKind::InvalidData)?;
    Ok((*source, (&bytes[1..]).get_u32()))
}

pub(super) struct LogFile {
    file: File,
    pub(super) header: Header,
}

impl LogFile {
    pub(super) fn create_descriptor() -> io::Result<OwnedFd> {
        let file = File::from(memfd_create("output", MemfdFlags::CLOEXEC)?);
        file.write_all_at(&[HEADER_BYTES.to_be_bytes(); 3].concat(), 0)?;
        Ok(file.into())
    }

    pub(super) fn from_descriptor(descriptor: OwnedFd) -> io::Result<Self> {
        let (file, mut bytes) = (File::from(descriptor), [0; HEADER_BYTES as usize]);
        file.read_exact_at(&mut bytes, 0)?;
        let mut bytes = &bytes[..];
        let [start_offset, end_offset, confirmed_offset] = [(); 3].map(|()| bytes.get_u64());
        let mut log = Self { file, header: Header { start_offset, end_offset, confirmed_offset } };
        log.recover_staged_entry()?;
        Ok(log)
    }

    /// Commits the output that an agent had taken from its command when it was killed.
    fn recover_staged_entry(&mut self) -> io::Result<()> {
        let data_offset = self.get_staged_data_offset();
        let Some(mut length) = self.file.metadata()?.len().checked_sub(data_offset) else {
            return Ok(());
        };
        let (source, _) = self.read_entry_header(self.header.end_offset)?;
        // A terminal's output passes through the agent's memory.
        if source == Source::Terminal {
            self.file.write_all_at(TERMINAL_GAP_TEXT, data_offset + length)?;
            length += TERMINAL_GAP_TEXT.len() as u64;
        }
        self.commit_entry(length as usize)
    }

    pub(super) fn write_header(&mut self, header: Header) -> io::Result<()> {
        let offsets = [header.start_offset, header.end_offset, header.confirmed_offset];
        self.file.write_all_at(offsets.map(u64::to_be_bytes).as_flattened(), 0)?;
        self.header = header;
        Ok(())
    }

    /// Moves the next output from `stream` into an entry, and returns its length, which is 0 at the
    /// end of `stream`. Fails with `WouldBlock` if there is no output yet.
    pub(super) fn append_entry(&mut self, source: Source, stream: BorrowedFd) -> io::Result<usize> {
        let result = self.stage_entry(source, stream);
        self.commit_entry(*result.as_ref().unwrap_or(&0))?;
        result
    }

    fn get_staged_data_offset(&self) -> u64 {
        self.header.end_offset + ENTRY_HEADER_BYTES as u64
    }

    fn stage_entry(&self, source: Source, stream: BorrowedFd) -> io::Result<usize> {
        self.file.write_all_at(&[source as u8, 0, 0, 0, 0], self.header.end_offset)?;
        let mut offset = self.get_staged_data_offset();
        if source != Source::Terminal {
            // Each byte is either in the pipe or in the file, whenever this process is killed.
            let flags = SpliceFlags::NONBLOCK;
            return Ok(splice(stream, None, &self.file, Some(&mut offset), CHUNK_BYTES, flags)?);
        }
        let mut buffer = [0; CHUNK_BYTES];
        let length = match rustix::io::read(stream, &mut buffer) {
            // A terminal reports its end as an error.
            Err(error) if error != rustix::io::Errno::AGAIN => 0,
            result => result?,
        };
        self.file.write_all_at(&buffer[..length], offset).map(|()| length)
    }

    /// Removes the staged entry if its `length` is 0.
    fn commit_entry(&mut self, length: usize) -> io::Result<()> {
        if length == 0 {
            return self.file.set_len(self.header.end_offset);
        }
        self.file.write_all_at(&(length as u32).to_be_bytes(), self.header.end_offset + 1)?;
        let end_offset = self.get_staged_data_offset() + length as u64;
        self.write_header(Header { end_offset, ..self.header })
    }

    /// Returns the source and the end offset of the entry at `offset`.
    fn read_entry_header(&self, offset: u64) -> io::Result<(Source, u64)> {
        let mut bytes = [0; ENTRY_HEADER_BYTES];
        self.file.read_exact_at(&mut bytes, offset)?;
        let (source, length) = decode_entry_header(&bytes)?;
        Ok((source, offset + ENTRY_HEADER_BYTES as u64 + u64::from(length)))
    }

    /// Returns the entry at `offset`, merged with the following ones of its source that end
    /// within [`MERGE_BYTES`]. Otherwise repeating many small writes takes as long as making them.
    pub(super) fn read_entries(&self, offset: u64) -> io::Result<Entry> {
        let (source, first_end_offset) = self.read_entry_header(offset)?;
        let end_offset = first_end_offset.max(self.header.end_offset.min(offset + MERGE_BYTES));
        let mut buffer = vec![0; (end_offset - offset) as usize];
        self.file.read_exact_at(&mut buffer, offset)?;
        let (mut remainder, mut data) = (&buffer[..], Vec::new());
        while let Some((header, body)) = remainder.split_first_chunk()
            && let (next_source, length) = decode_entry_header(header)?
            && let Some((next_data, rest)) = body.split_at_checked(length as usize)
            && next_source == source
        {
            data.extend_from_slice(next_data);
            remainder = rest;
        }
        Ok(Entry { source, data, end_offset: end_offset - remainder.len() as u64 })
    }

    /// Returns the start of the retained entry that contains `offset`, or the nearest end of the log.
    pub(super) fn find_entry_start(&self, offset: u64) -> io::Result<u64> {
        let mut start_offset = self.header.start_offset;
        while start_offset < offset.min(self.header.end_offset) {
            match self.read_entry_header(start_offset)? {
                (_, end_offset) if end_offset <= offset => start_offset = end_offset,
                _ => break,
            }
        }
        Ok(start_offset)
    }

    /// Discards the entries that end at or before `offset`.
    pub(super) fn discard_entries(&mut self, offset: u64) -> io::Result<()> {
        let previous_offset = self.header.start_offset;
        let start_offset = self.find_entry_start(offset)?;
        if start_offset == previous_offset {
            return Ok(());
        }
        self.write_header(Header { start_offset, ..self.header })?;
        // The first page has the header.
        let [first, end] =
            [previous_offset, start_offset].map(|it| (it / PAGE_BYTES).max(1) * PAGE_BYTES);
        if first < end {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            fallocate(&self.file, flags, first, end - first)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::fd::AsFd;

    use super::*;

    #[test]
    fn output_that_a_killed_agent_had_read_is_kept() {
        for (source, suffix) in [(Source::Stderr, &[][..]), (Source::Terminal, TERMINAL_GAP_TEXT)] {
            let descriptor = LogFile::create_descriptor().unwrap();
            let open_log = || LogFile::from_descriptor(descriptor.try_clone().unwrap()).unwrap();
            let (reader, mut writer) = io::pipe().unwrap();
            writer.write_all(b"one").unwrap();
            open_log().append_entry(source, reader.as_fd()).unwrap();
            writer.write_all(b"two").unwrap();
            open_log().stage_entry(source, reader.as_fd()).unwrap();
            writer.write_all(b"three").unwrap();
            drop(writer);
            assert_eq!(open_log().append_entry(source, reader.as_fd()).unwrap(), 5);
            // A child of another test holds a copy of `writer` until its exec.
            assert_eq!(io::read_to_string(&reader).unwrap(), "");
            assert_eq!(open_log().append_entry(source, reader.as_fd()).unwrap(), 0);
            let entry = open_log().read_entries(HEADER_BYTES).unwrap();
            assert_eq!(entry.data, [b"onetwo", suffix, b"three"].concat());
        }
    }
}
