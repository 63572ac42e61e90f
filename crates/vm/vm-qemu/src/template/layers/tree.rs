//! The file system that layers describe, by the OCI image specification ("Applying Changesets").

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use tar::EntryType;

use super::MAX_PATH_BYTES;
use super::reader::Entry;

/// `.wh.NAME` deletes `NAME` of the lower layers.
const WHITEOUT_PREFIX: &[u8] = b".wh.";
/// Deletes all that the lower layers have in its directory.
const OPAQUE_WHITEOUT: &str = ".wh..wh..opq";
/// Linux's limit for one path.
const MAX_FOLLOWED_LINKS: usize = 40;

/// The index of a layer, and that of an entry in it.
pub(super) type EntryId = (usize, usize);

/// What an entry does to the tree. The paths are relative to the root directory, which is the empty path.
pub(super) struct Change {
    path: PathBuf,
    action: Action,
}

enum Action {
    Add(Kind),
    HardLink(PathBuf),
    Whiteout,
    OpaqueWhiteout,
}

#[derive(Clone, PartialEq)]
enum Kind {
    Directory,
    Symlink(PathBuf),
    Other,
}

#[derive(Clone)]
struct Node {
    /// The entry that has the contents. Hard links share one, and a directory that only paths imply has none.
    entry: Option<EntryId>,
    kind: Kind,
}

/// Each ancestor of a path is a directory of the tree, so no path leads through a symbolic link.
#[derive(Default)]
pub(super) struct FileTree(BTreeMap<PathBuf, Node>);

fn normalize_path(path: &Path) -> io::Result<PathBuf> {
    if path.components().any(|component| component == Component::ParentDir) {
        return Err(io::Error::other(format!("a layer's path {} contains ..", path.display())));
    }
    Ok(path.components().filter(|component| matches!(component, Component::Normal(_))).collect())
}

impl Change {
    pub(super) fn from_entry(entry: Entry) -> io::Result<Self> {
        let mut path = normalize_path(&entry.path)?;
        let name = path.file_name().unwrap_or_default().to_owned();
        let action =
            match (name.as_bytes().strip_prefix(WHITEOUT_PREFIX), entry.header.entry_type()) {
                _ if name == OPAQUE_WHITEOUT => Action::OpaqueWhiteout,
                (Some(b"" | b"." | b".."), _) => {
                    return Err(io::Error::other("the whiteout names no file"));
                }
                (Some(deleted_name), _) => {
                    path.set_file_name(OsStr::from_bytes(deleted_name));
                    Action::Whiteout
                }
                (None, EntryType::Link) => Action::HardLink(normalize_path(&entry.link_target)?),
                (None, EntryType::Symlink) => Action::Add(Kind::Symlink(entry.link_target)),
                (None, EntryType::Directory) => Action::Add(Kind::Directory),
                (
                    None,
                    EntryType::Regular | EntryType::Char | EntryType::Block | EntryType::Fifo,
                ) => Action::Add(Kind::Other),
                (None, kind) => {
                    let flag = kind.as_byte().escape_ascii();
                    return Err(io::Error::other(format!(
                        "the entry type '{flag}' is not supported"
                    )));
                }
            };
        Ok(Self { path, action })
    }
}

impl FileTree {
    /// Replaces the symbolic links among the ancestors of `path`, as after a `chroot` to the tree. It follows none of
    /// `excluded_links`.
    fn resolve_parents(
        &self,
        path: &Path,
        excluded_links: &BTreeSet<PathBuf>,
    ) -> io::Result<PathBuf> {
        let mut pending = Vec::from_iter(path.components().rev());
        let (mut resolved, mut link_count) = (PathBuf::new(), 0);
        while let Some(component) = pending.pop() {
            match component {
                Component::RootDir => resolved.clear(),
                Component::ParentDir => _ = resolved.pop(),
                Component::CurDir | Component::Prefix(_) => {}
                Component::Normal(name) => {
                    resolved.push(name);
                    if let Some(Node { kind: Kind::Symlink(target), .. }) = self.0.get(&resolved)
                        && !pending.is_empty()
                        && !excluded_links.contains(&resolved)
                    {
                        link_count += 1;
                        resolved.pop();
                        pending.extend(target.components().rev());
                    }
                }
            }
            if link_count > MAX_FOLLOWED_LINKS || resolved.as_os_str().len() > MAX_PATH_BYTES {
                return Err(io::Error::other(format!(
                    "the path leads through more than {MAX_FOLLOWED_LINKS} symbolic links, or resolves to \
                     more than {MAX_PATH_BYTES} bytes"
                )));
            }
        }
        Ok(resolved)
    }

    /// Removes and returns all that is below `root`, and `root` itself unless `keeps_root` is set.
    fn remove_subtree(&mut self, root: &Path, keeps_root: bool) -> Vec<(PathBuf, Node)> {
        let paths = self.0.range(root.to_owned()..).map(|(path, _)| path);
        let subtree = paths.take_while(|path| path.starts_with(root));
        let removed =
            Vec::from_iter(subtree.filter(|path| !(keeps_root && *path == root)).cloned());
        removed.iter().filter_map(|path| self.0.remove_entry(path)).collect()
    }

    /// Applies the whiteouts among `changes`, whatever their order, and returns what they have deleted.
    ///
    /// A whiteout follows a lower layer's symbolic link only if `changes` keep that link. Otherwise a directory that
    /// replaces the link, and is opaque, would empty the link's target.
    fn apply_whiteouts(&mut self, changes: &[Change]) -> BTreeMap<PathBuf, Node> {
        let mut changes = Vec::from_iter(changes);
        changes.sort_by_cached_key(|&change| (change.path.components().count(), &change.path));
        let (mut deleted, mut replaced_links) = (BTreeMap::new(), BTreeSet::new());
        for Change { path, action } in changes {
            // The lower layers have nothing at a path that cannot be resolved.
            let Ok(path) = self.resolve_parents(path, &replaced_links) else { continue };
            match (action, self.0.get(&path).map(|node| &node.kind)) {
                (Action::Whiteout, _) => deleted.extend(self.remove_subtree(&path, false)),
                (Action::OpaqueWhiteout, _) => {
                    deleted.extend(self.remove_subtree(path.parent().unwrap_or(&path), true));
                }
                (Action::Add(kind), Some(lower_kind)) if kind == lower_kind => {}
                (_, Some(Kind::Symlink(_))) => _ = replaced_links.insert(path),
                _ => {}
            }
        }
        deleted
    }

    fn insert_node(&mut self, path: PathBuf, node: Node) -> io::Result<()> {
        for parent in path.ancestors().skip(1).take_while(|it| !it.as_os_str().is_empty()) {
            match self.0.get(parent) {
                Some(Node { kind: Kind::Directory, .. }) => break,
                Some(_) => {
                    return Err(io::Error::other(format!(
                        "{} is not a directory",
                        parent.display()
                    )));
                }
                None => {
                    self.0.insert(parent.to_owned(), Node { entry: None, kind: Kind::Directory })
                }
            };
        }
        if node.kind != Kind::Directory {
            self.remove_subtree(&path, false);
        }
        self.0.insert(path, node);
        Ok(())
    }

    /// Applies `change` unless it is a whiteout. A hard link's target can be among the layer's `deleted` nodes.
    fn apply_addition(
        &mut self,
        change: &Change,
        id: EntryId,
        deleted: &BTreeMap<PathBuf, Node>,
    ) -> io::Result<()> {
        let resolve_path = |path| self.resolve_parents(path, &BTreeSet::new());
        let node = match &change.action {
            Action::Whiteout | Action::OpaqueWhiteout => return Ok(()),
            _ if change.path.as_os_str().is_empty() => return Ok(()),
            Action::Add(kind) => Node { entry: Some(id), kind: kind.clone() },
            Action::HardLink(target) => {
                let path = resolve_path(target)?;
                let node = self.0.get(&path).or_else(|| deleted.get(&path));
                node.filter(|node| node.kind != Kind::Directory).cloned().ok_or_else(|| {
                    io::Error::other(format!(
                        "the hard link's target {} is missing or a directory",
                        target.display()
                    ))
                })?
            }
        };
        self.insert_node(resolve_path(&change.path)?, node)
    }

    /// Applies the entries of one layer. Whiteouts apply only to the lower layers, so they come first.
    pub(super) fn apply_layer(&mut self, layer_index: usize, changes: &[Change]) -> io::Result<()> {
        let deleted = self.apply_whiteouts(changes);
        changes.iter().enumerate().try_for_each(|(index, change)| {
            self.apply_addition(change, (layer_index, index), &deleted)
                .map_err(|error| io::Error::other(format!("{}: {error}", change.path.display())))
        })
    }

    /// Returns the paths of each entry, in ascending order. `None` has the directories without an entry.
    pub(super) fn into_paths_by_entry(self) -> BTreeMap<Option<EntryId>, Vec<PathBuf>> {
        let mut paths_by_entry = BTreeMap::<_, Vec<_>>::new();
        for (path, node) in self.0 {
            paths_by_entry.entry(node.entry).or_default().push(path);
        }
        paths_by_entry
    }
}
