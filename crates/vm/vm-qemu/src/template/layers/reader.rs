//! Reading the entries of one layer. The `tar` crate splits PAX records at each newline, which an extended attribute
//! can contain, so `tar_core` parses the headers.

use std::ffi::OsStr;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use tar::{EntryType, Header};
use tar_core::parse::{Limits, ParseEvent, ParsedEntry, Parser};
use tar_core::{HEADER_SIZE, PAX_GNU_SPARSE, PaxExtensions, SparseEntry};

use super::MAX_PATH_BYTES;

const MAX_HEADER_BYTES: usize = 2 << 20;

/// An entry's metadata, independent of the archive's format.
pub(super) struct Entry {
    pub(super) path: PathBuf,
    pub(super) link_target: PathBuf,
    /// A GNU header without `path` and `link_target`.
    pub(super) header: Header,
    /// The PAX records that the other fields do not replace.
    pub(super) attributes: Vec<(String, Vec<u8>)>,
}

/// The contents of a file, with zeros for its holes.
struct Contents<'a> {
    source: &'a mut dyn Read,
    /// The remaining stored ranges, the last one first.
    extents: Vec<SparseEntry>,
    position: u64,
    size: u64,
}

impl Read for Contents<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.extents.pop_if(|it| it.offset + it.length <= self.position).is_some() {}
        let count = match self.extents.last() {
            Some(extent) if extent.offset <= self.position => {
                let length = extent.offset + extent.length - self.position;
                self.source.take(length).read(buffer)?
            }
            next_extent => {
                let hole_end = next_extent.map_or(self.size, |extent| extent.offset);
                io::repeat(0).take(hole_end - self.position).read(buffer)?
            }
        };
        self.position += count as u64;
        Ok(count)
    }
}

fn convert_entry(source: &ParsedEntry<'_>, size: u64) -> io::Result<Entry> {
    let kind = match EntryType::new(source.entry_type.to_byte()) {
        EntryType::Regular if source.path.ends_with(b"/") => EntryType::Directory,
        EntryType::GNUSparse | EntryType::Continuous => EntryType::Regular,
        kind => kind,
    };
    let mut header = Header::new_gnu();
    header.set_entry_type(kind);
    header.set_mode(source.mode);
    header.set_uid(source.uid);
    header.set_gid(source.gid);
    header.set_size(if kind.is_file() { size } else { 0 });
    if kind.is_character_special() || kind.is_block_special() {
        header.set_device_major(source.dev_major.unwrap_or_default())?;
        header.set_device_minor(source.dev_minor.unwrap_or_default())?;
    }
    let mut attributes = Vec::new();
    // The parser wraps a GNU header's time before 1970. A later record replaces this one.
    match source.mtime.cast_signed() {
        seconds @ ..0 => attributes.push(("mtime".to_owned(), seconds.to_string().into_bytes())),
        _ => header.set_mtime(source.mtime),
    }
    for extension in PaxExtensions::new(source.pax.unwrap_or_default()) {
        let extension = extension.map_err(io::Error::other)?;
        let key = extension.key().map_err(io::Error::other)?;
        if !["path", "linkpath", "size"].contains(&key) && !key.starts_with(PAX_GNU_SPARSE) {
            attributes.push((key.to_owned(), extension.value_bytes().to_vec()));
        }
    }
    let to_path = |bytes: &[u8]| PathBuf::from(OsStr::from_bytes(bytes));
    let link_target = to_path(source.link_target.as_deref().unwrap_or_default());
    Ok(Entry { path: to_path(&source.path), link_target, header, attributes })
}

/// Returns whether `extents` are ascending ranges of a file of `size` bytes, and have `stored_size` bytes in total.
fn are_extents_valid(extents: &[SparseEntry], size: u64, stored_size: u64) -> bool {
    let end = extents.iter().try_fold(0, |end, extent| {
        extent.offset.checked_add(extent.length).filter(|_| extent.offset >= end)
    });
    end.is_some_and(|end| end <= size)
        && extents.iter().map(|extent| extent.length).sum::<u64>() == stored_size
}

/// Passes each entry of the uncompressed archive `layer`, and its contents, to `visit_entry`.
pub(super) fn read_entries(
    mut layer: impl Read,
    mut visit_entry: impl FnMut(Entry, &mut dyn Read) -> io::Result<()>,
) -> io::Result<()> {
    let mut parser = Parser::new(Limits {
        max_path_len: Some(MAX_PATH_BYTES as u32),
        // `MAX_HEADER_BYTES` bounds them.
        max_sparse_entries: usize::MAX,
        ..Limits::default()
    });
    // Some tools give the root directory an empty name.
    parser.set_allow_empty_path(true);
    // The parser refuses a time before 1970. That record is copied unparsed.
    parser.set_ignore_pax_errors(true);
    // The headers of one entry, and no byte of its contents.
    let mut headers = Vec::new();
    loop {
        let (source, extents, size) = match parser.parse(&headers).map_err(io::Error::other)? {
            ParseEvent::NeedData { min_bytes } if min_bytes > MAX_HEADER_BYTES => {
                return Err(io::Error::other(format!(
                    "the headers of an entry exceed {MAX_HEADER_BYTES} bytes"
                )));
            }
            ParseEvent::NeedData { min_bytes } => {
                // A request can exceed the end of a sparse file's map, which is at a block boundary.
                let length = min_bytes - min_bytes % HEADER_SIZE;
                let missing_length = length.saturating_sub(headers.len()).max(HEADER_SIZE);
                let count = layer.by_ref().take(missing_length as u64).read_to_end(&mut headers)?;
                // One block of zeros ends an archive, as does the end of the file between two entries.
                if headers.iter().take(HEADER_SIZE).all(|&byte| byte == 0) {
                    break;
                }
                if count < missing_length {
                    return Err(io::Error::other("the archive ends within a header"));
                }
                continue;
            }
            ParseEvent::End { .. } => break,
            ParseEvent::GlobalExtensions { .. } => {
                headers.clear();
                continue;
            }
            ParseEvent::Entry { entry, .. } => {
                let size = entry.size;
                (entry, vec![SparseEntry { offset: 0, length: size }], size)
            }
            ParseEvent::SparseEntry { entry, sparse_map, real_size, .. } => {
                (entry, sparse_map, real_size)
            }
        };
        let entry = convert_entry(&source, size)?;
        let path = entry.path.clone();
        let add_path = |error| io::Error::other(format!("{}: {error}", path.display()));
        if !are_extents_valid(&extents, size, source.size) {
            return Err(add_path(io::Error::other("the map of the sparse file is invalid")));
        }
        // Only regular files have contents, whatever size another header gives.
        let is_file = entry.header.entry_type().is_file();
        let stored_size = if is_file { source.size } else { 0 };
        let padding_length = stored_size.wrapping_neg() % HEADER_SIZE as u64;
        let mut stored = layer.by_ref().take(stored_size.saturating_add(padding_length));
        let extents = extents.into_iter().rev().collect();
        let contents = Contents { source: &mut stored, extents, position: 0, size };
        visit_entry(entry, &mut contents.take(if is_file { size } else { 0 })).map_err(add_path)?;
        io::copy(&mut stored, &mut io::sink())?;
        if stored.limit() > 0 {
            return Err(add_path(io::Error::other("the archive ends within the file")));
        }
        headers.clear();
    }
    // A decompressor verifies its checksum at the end of its input.
    io::copy(&mut layer, &mut io::sink()).map(drop)
}
