//! The memory file with a command's latest output. Process 1 keeps a copy of its descriptor, so
//! the output survives a restart of the agent.
//!
//! The file has a [`Header`], and then entries: a source byte, a 32-bit length and the data.
//! Offsets only grow. The pages of discarded entries are deallocated.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;

use bytes::Buf;
use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};

const HEADER_BYTES: u64 = 24;
const ENTRY_HEADER_BYTES: usize = 5;
const MERGE_BYTES: u64 = 32 << 10;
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
        Ok(Self { file, header: Header { start_offset, end_offset, confirmed_offset } })
    }

    pub(super) fn write_header(&mut self, header: Header) -> io::Result<()> {
        let offsets = [header.start_offset, header.end_offset, header.confirmed_offset];
        self.file.write_all_at(offsets.map(u64::to_be_bytes).as_flattened(), 0)?;
        self.header = header;
        Ok(())
    }

    pub(super) fn append_entry(&mut self, source: Source, data: &[u8]) -> io::Result<()> {
        let entry = [&[source as u8][..], &(data.len() as u32).to_be_bytes(), data].concat();
        self.file.write_all_at(&entry, self.header.end_offset)?;
        let end_offset = self.header.end_offset + entry.len() as u64;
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

    /// Discards the entries that end at or before `offset`.
    pub(super) fn discard_entries(&mut self, offset: u64) -> io::Result<()> {
        let previous_offset = self.header.start_offset;
        let mut start_offset = previous_offset;
        while start_offset < offset {
            match self.read_entry_header(start_offset)? {
                (_, end_offset) if end_offset <= offset => start_offset = end_offset,
                _ => break,
            }
        }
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
