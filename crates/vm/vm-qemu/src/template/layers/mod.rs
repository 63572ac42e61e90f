//! Merging the layers of a container image into one tar archive.
//!
//! Nothing is unpacked, and no path of the result leads through a symbolic link. So no link of one layer can redirect
//! a later layer's write or deletion to the builder's files.

mod reader;
#[cfg(test)]
mod tests;
mod tree;

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use flate2::bufread::GzDecoder;
use tar::{Archive, Builder, EntryType, Header};

use self::reader::{Entry, read_entries};
use self::tree::{Change, FileTree};

const GZIP_MAGIC: &[u8] = b"\x1f\x8b";
const ZSTD_MAGIC: &[u8] = b"\x28\xb5\x2f\xfd";
/// Linux's `PATH_MAX`.
const MAX_PATH_BYTES: usize = 4096;

/// The members of a gzip file. Like `gzip`, and unlike `MultiGzDecoder`, it accepts zeros after the last one.
struct GzipMembers(Option<GzDecoder<BufReader<File>>>);

impl Read for GzipMembers {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = self.0.as_mut().filter(|_| !buffer.is_empty()) {
            if let count @ 1.. = member.read(buffer)? {
                return Ok(count);
            }
            let file = member.get_mut();
            while let count @ 1.. = file.fill_buf()?.iter().take_while(|&&byte| byte == 0).count() {
                file.consume(count);
            }
            let has_next_member = !file.fill_buf()?.is_empty();
            self.0 =
                self.0.take().filter(|_| has_next_member).map(|it| GzDecoder::new(it.into_inner()));
        }
        Ok(0)
    }
}

fn open_decompressed(path: &Path) -> io::Result<Box<dyn Read>> {
    let mut file = BufReader::new(File::open(path)?);
    Ok(match file.fill_buf()? {
        head if head.starts_with(GZIP_MAGIC) => Box::new(GzipMembers(Some(GzDecoder::new(file)))),
        head if head.starts_with(ZSTD_MAGIC) => Box::new(zstd::Decoder::with_buffer(file)?),
        _ => Box::new(file),
    })
}

/// Opens a tar archive that is plain, or compressed with gzip or zstd.
pub(super) fn open_archive(path: &Path) -> io::Result<Archive<Box<dyn Read>>> {
    open_decompressed(path).map(Archive::new)
}

fn visit_layers(
    layers: &[PathBuf],
    mut visit_layer: impl FnMut(usize, Box<dyn Read>) -> io::Result<()>,
) -> io::Result<()> {
    layers.iter().enumerate().try_for_each(|(index, path)| {
        open_decompressed(path)
            .and_then(|layer| visit_layer(index, layer))
            .map_err(|error| io::Error::other(format!("layer {}: {error}", index + 1)))
    })
}

/// Appends `entry` under the first of `paths`, and the others as hard links to that.
fn copy_entry(
    entry: Entry,
    contents: &mut dyn Read,
    paths: &[PathBuf],
    output: &mut Builder<impl Write>,
) -> io::Result<()> {
    let Some((first_path, link_paths)) = paths.split_first() else { return Ok(()) };
    let Entry { mut header, attributes, link_target, .. } = entry;
    output.append_pax_extensions(attributes.iter().map(|(key, value)| (&**key, &**value)))?;
    let mut first_header = header.clone();
    // `append_link` would normalize a target that fits the header.
    if header.entry_type().is_symlink()
        && first_header.set_link_name_literal(link_target.as_os_str().as_bytes()).is_err()
    {
        output.append_link(&mut first_header, first_path, link_target)?;
    } else {
        output.append_data(&mut first_header, first_path, contents)?;
    }
    header.set_entry_type(EntryType::Link);
    header.set_size(0);
    link_paths.iter().try_for_each(|path| output.append_link(&mut header.clone(), path, first_path))
}

fn append_implied_directory(path: &Path, output: &mut Builder<impl Write>) -> io::Result<()> {
    let mut header = Header::new_gnu();
    header.set_entry_type(EntryType::Directory);
    header.set_mode(0o755);
    header.set_uid(0);
    header.set_gid(0);
    header.set_size(0);
    output.append_data(&mut header, path, io::empty())
}

/// Writes the file system that `layers` describe, the lowest first, to `output`.
pub(super) fn merge_layers(layers: &[PathBuf], output: impl Write) -> io::Result<()> {
    let mut tree = FileTree::default();
    visit_layers(layers, |layer_index, layer| {
        let mut changes = Vec::new();
        read_entries(layer, |entry, _| Change::from_entry(entry).map(|it| changes.push(it)))?;
        tree.apply_layer(layer_index, &changes)
    })?;
    let mut paths_by_entry = tree.into_paths_by_entry();
    let mut output = Builder::new(BufWriter::new(output));
    for path in paths_by_entry.remove(&None).unwrap_or_default() {
        append_implied_directory(&path, &mut output)?;
    }
    visit_layers(layers, |layer_index, layer| {
        let mut index = 0;
        read_entries(layer, |entry, contents| {
            let paths = paths_by_entry.remove(&Some((layer_index, index))).unwrap_or_default();
            index += 1;
            copy_entry(entry, contents, &paths, &mut output)
        })
    })?;
    output.into_inner()?.flush()
}
