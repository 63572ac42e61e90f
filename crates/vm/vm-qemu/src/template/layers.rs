//! Merging the layers of a container image into one tar archive.
//!
//! Nothing is unpacked, so no link of one layer can redirect a later layer's write or deletion.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use tar::{Archive, Builder, Entry, EntryType};

/// `.wh.NAME` deletes `NAME` of the lower layers.
const WHITEOUT_PREFIX: &[u8] = b".wh.";
/// Deletes all that the lower layers have in its directory.
const OPAQUE_WHITEOUT: &str = ".wh..wh..opq";
const GZIP_MAGIC: &[u8] = b"\x1f\x8b";
const ZSTD_MAGIC: &[u8] = b"\x28\xb5\x2f\xfd";

/// The index of a layer, and that of an entry in it.
type EntryId = (usize, usize);

/// For each path, the entry that has its contents. Hard links share one.
#[derive(Default)]
struct FileTree(BTreeMap<PathBuf, EntryId>);

/// Opens a tar archive that is plain, or compressed with gzip or zstd.
pub(super) fn open_archive(path: &Path) -> io::Result<Archive<Box<dyn Read>>> {
    let mut file = BufReader::new(File::open(path)?);
    let reader: Box<dyn Read> = match file.fill_buf()? {
        head if head.starts_with(GZIP_MAGIC) => {
            Box::new(flate2::bufread::MultiGzDecoder::new(file))
        }
        head if head.starts_with(ZSTD_MAGIC) => Box::new(zstd::Decoder::with_buffer(file)?),
        _ => Box::new(file),
    };
    Ok(Archive::new(reader))
}

/// Returns `path` relative to the root directory, which is the empty path.
fn normalize_path(path: &Path) -> io::Result<PathBuf> {
    if path.components().any(|component| component == Component::ParentDir) {
        return Err(io::Error::other(format!("a layer's path {} contains ..", path.display())));
    }
    Ok(path.components().filter(|component| matches!(component, Component::Normal(_))).collect())
}

impl FileTree {
    /// Removes `root` and everything below it, as far as it is of a layer below `layer_index`.
    fn remove_subtree(&mut self, root: &Path, layer_index: usize, keeps_root: bool) {
        let subtree =
            self.0.range(root.to_owned()..).take_while(|(path, _)| path.starts_with(root));
        let removed =
            subtree.filter(|(path, id)| id.0 < layer_index && !(keeps_root && *path == root));
        for path in Vec::from_iter(removed.map(|(path, _)| path.clone())) {
            self.0.remove(&path);
        }
    }

    fn add_entry(&mut self, entry: &Entry<'_, impl Read>, id: EntryId) -> io::Result<()> {
        let (path, kind) = (normalize_path(&entry.path()?)?, entry.header().entry_type());
        let (name, parent) = (path.file_name().unwrap_or_default(), path.parent().unwrap_or(&path));
        if name == OPAQUE_WHITEOUT {
            self.remove_subtree(parent, id.0, true);
        } else if let Some(deleted_name) = name.as_bytes().strip_prefix(WHITEOUT_PREFIX) {
            self.remove_subtree(&parent.join(OsStr::from_bytes(deleted_name)), id.0, false);
        } else if !path.as_os_str().is_empty() && kind != EntryType::XGlobalHeader {
            let contents_id = match entry.link_name()?.filter(|_| kind.is_hard_link()) {
                Some(target) => *self.0.get(&normalize_path(&target)?).ok_or_else(|| {
                    io::Error::other(format!(
                        "the target of hard link {} is missing",
                        path.display()
                    ))
                })?,
                None => id,
            };
            if !kind.is_dir() {
                self.remove_subtree(&path, id.0, false);
            }
            self.0.insert(path, contents_id);
        }
        Ok(())
    }
}

fn visit_entries(
    layers: &[PathBuf],
    mut visit_entry: impl FnMut(&mut Entry<'_, Box<dyn Read>>, EntryId) -> io::Result<()>,
) -> io::Result<()> {
    for (layer_index, layer) in layers.iter().enumerate() {
        let mut visit_layer = || {
            for (index, entry) in open_archive(layer)?.entries()?.enumerate() {
                visit_entry(&mut entry?, (layer_index, index))?;
            }
            Ok(())
        };
        visit_layer().map_err(|error: io::Error| {
            io::Error::other(format!("layer {}: {error}", layer_index + 1))
        })?;
    }
    Ok(())
}

/// Appends `entry` under the first of `paths`, and the others as hard links to that.
fn copy_entry(
    entry: &mut Entry<'_, impl Read>,
    paths: &[PathBuf],
    output: &mut Builder<impl Write>,
) -> io::Result<()> {
    let Some((first_path, link_paths)) = paths.split_first() else { return Ok(()) };
    let mut attributes = Vec::new();
    for extension in entry.pax_extensions()?.into_iter().flatten() {
        let extension = extension?;
        let key = extension.key().map_err(io::Error::other)?;
        if !["path", "linkpath", "size"].contains(&key) {
            attributes.push((key.to_owned(), extension.value_bytes().to_vec()));
        }
    }
    if !attributes.is_empty() {
        output.append_pax_extensions(attributes.iter().map(|(key, value)| (&**key, &**value)))?;
    }
    let (source, mut header) = (entry.header(), tar::Header::new_gnu());
    let kind = source.entry_type();
    header.set_entry_type(if kind.is_gnu_sparse() { EntryType::Regular } else { kind });
    header.set_mode(source.mode()?);
    header.set_uid(source.uid()?);
    header.set_gid(source.gid()?);
    header.set_mtime(source.mtime()?);
    header.set_size(entry.size());
    if kind.is_character_special() || kind.is_block_special() {
        header.set_device_major(source.device_major()?.unwrap_or_default())?;
        header.set_device_minor(source.device_minor()?.unwrap_or_default())?;
    }
    match entry.link_name()?.filter(|_| kind.is_symlink()).map(|target| target.into_owned()) {
        Some(target) => output.append_link(&mut header.clone(), first_path, target)?,
        None => output.append_data(&mut header.clone(), first_path, entry)?,
    }
    header.set_entry_type(EntryType::Link);
    header.set_size(0);
    link_paths.iter().try_for_each(|path| output.append_link(&mut header.clone(), path, first_path))
}

/// Writes the file system that `layers` describe, the lowest first, to `output`.
pub(super) fn merge_layers(layers: &[PathBuf], output: impl Write) -> io::Result<()> {
    let mut tree = FileTree::default();
    visit_entries(layers, |entry, id| tree.add_entry(entry, id))?;
    let mut paths_by_entry = BTreeMap::<_, Vec<_>>::new();
    for (path, id) in tree.0 {
        paths_by_entry.entry(id).or_default().push(path);
    }
    let mut output = Builder::new(BufWriter::new(output));
    visit_entries(layers, |entry, id| {
        copy_entry(entry, &paths_by_entry.remove(&id).unwrap_or_default(), &mut output)
    })?;
    output.into_inner()?.flush()
}

#[cfg(test)]
mod tests {
    use EntryType::{Directory, Link, Regular, Symlink};

    use super::*;

    fn encode_layer(entries: &[(&str, EntryType, &str)]) -> Vec<u8> {
        let mut builder = Builder::new(Vec::new());
        for &(path, kind, text) in entries {
            let mut header = tar::Header::new_gnu();
            header.set_entry_type(kind);
            header.set_mode(0o4755);
            header.set_uid(1000);
            header.set_gid(0);
            header.set_size(if kind == Regular { text.len() as u64 } else { 0 });
            match kind {
                Link | Symlink => builder.append_link(&mut header, path, text).unwrap(),
                _ => builder.append_data(&mut header, path, text.as_bytes()).unwrap(),
            }
        }
        builder.into_inner().unwrap()
    }

    #[test]
    fn upper_layers_replace_and_delete_and_hard_links_keep_their_contents() {
        let long_path = format!("kept/{}", "n".repeat(200));
        let lower = encode_layer(&[
            ("./deleted/file", Regular, "1"),
            ("deleted-not", Regular, "2"),
            ("opaque/", Directory, ""),
            ("opaque/old", Regular, "3"),
            ("replaced", Regular, "old"),
            ("link-1", Link, "./replaced"),
            ("link-2", Link, "replaced"),
            ("directory/file", Regular, "4"),
            (&long_path, Regular, "5"),
        ]);
        let upper = encode_layer(&[
            (".wh.deleted", Regular, ""),
            ("opaque/+new", Regular, "6"),
            ("opaque/.wh..wh..opq", Regular, ""),
            ("replaced", Regular, "new"),
            ("directory", Symlink, "/etc"),
            ("kept/", Directory, ""),
        ]);
        let directory = tempfile::tempdir().unwrap();
        let layers = ["lower", "upper"].map(|name| directory.path().join(name));
        let mut encoder =
            flate2::write::GzEncoder::new(File::create(&layers[0]).unwrap(), Default::default());
        encoder.write_all(&lower).and_then(|()| encoder.finish()).unwrap();
        std::fs::write(&layers[1], zstd::encode_all(&upper[..], 1).unwrap()).unwrap();
        let mut merged = Vec::new();
        merge_layers(&layers, &mut merged).unwrap();

        let mut archive = Archive::new(&merged[..]);
        let lines = archive.entries().unwrap().map(|entry| {
            let mut entry = entry.unwrap();
            assert_eq!(
                (entry.header().mode().unwrap(), entry.header().uid().unwrap()),
                (0o4755, 1000)
            );
            let target = entry.link_name().unwrap().map(|target| format!("->{}", target.display()));
            let text = target.unwrap_or_else(|| io::read_to_string(&mut entry).unwrap());
            format!("{}:{text}", entry.path().unwrap().display())
        });
        let expected = format!(
            "deleted-not:2 opaque: link-1:old link-2:->link-1 {long_path}:5 opaque/+new:6 replaced:new directory:->/etc kept:"
        );
        assert_eq!(Vec::from_iter(lines).join(" "), expected);

        std::fs::write(&layers[1], &lower[..700]).unwrap();
        assert!(merge_layers(&layers, io::sink()).unwrap_err().to_string().starts_with("layer 2"));
    }
}
