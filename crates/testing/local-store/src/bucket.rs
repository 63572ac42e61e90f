//! The objects of one bucket. All functions block.
//!
//! An in-memory index holds the keys whose files are durable, and only those are visible. Lengths
//! and contents always come from the files, so damage to a file shows in the API.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::{Mutex, MutexGuard, RwLock};
use tempfile::NamedTempFile;

use crate::key_path::{decode_key, encode_key};
use crate::listing::{ListPage, ListQuery};

const KEY_LOCK_COUNT: usize = 1024;

pub(crate) struct Bucket {
    path: PathBuf,
    keys: RwLock<BTreeSet<String>>,
    /// Serialize the writers of a key, selected by its hash.
    key_locks: Vec<Mutex<()>>,
    hasher: RandomState,
}

impl Bucket {
    pub(crate) fn open(path: PathBuf) -> io::Result<Self> {
        let mut keys = BTreeSet::new();
        index_directory(&path, Path::new(""), &mut keys)?;
        let key_locks = (0..KEY_LOCK_COUNT).map(|_| Mutex::new(())).collect();
        Ok(Self { path, keys: RwLock::new(keys), key_locks, hasher: RandomState::new() })
    }

    /// Returns `None` if the object does not exist.
    pub(crate) fn open_object(&self, key: &str) -> io::Result<Option<(File, Metadata)>> {
        if !self.keys.read().contains(key) {
            return Ok(None);
        }
        let file = self.allow_missing_file(File::open(self.path.join(encode_key(key))))?;
        file.map(|file| file.metadata().map(|metadata| (file, metadata))).transpose()
    }

    /// Makes the synced `upload` the object `key`, if `is_allowed` accepts the current object.
    pub(crate) fn publish_object(
        &self,
        key: &str,
        upload: NamedTempFile,
        is_allowed: impl FnOnce(Option<&Metadata>) -> bool,
    ) -> io::Result<Option<Metadata>> {
        let _guard = self.lock_key(key);
        if !is_allowed(self.open_object(key)?.as_ref().map(|(_, metadata)| metadata)) {
            return Ok(None);
        }
        let path = self.path.join(encode_key(key));
        let directories: Vec<_> = path
            .ancestors()
            .skip(1)
            .take_while(|ancestor| ancestor.starts_with(&self.path))
            .collect();
        if let [parent, _, ..] = directories[..] {
            fs::create_dir_all(parent)?;
        }
        let file = upload.persist(&path)?;
        directories.into_iter().try_for_each(sync_directory)?;
        self.keys.write().insert(key.to_owned());
        file.metadata().map(Some)
    }

    /// Durably deletes the objects `keys`, and returns one result for each.
    pub(crate) fn delete_objects(&self, keys: &[String]) -> io::Result<Vec<io::Result<()>>> {
        self.delete_and_sync(keys, sync_directory)
    }

    fn delete_and_sync(
        &self,
        keys: &[String],
        sync: impl Fn(&Path) -> io::Result<()>,
    ) -> io::Result<Vec<io::Result<()>>> {
        let mut directories = BTreeSet::new();
        let mut delete_object = |key: &String| {
            let _guard = self.lock_key(key);
            let path = self.path.join(encode_key(key));
            if self.keys.read().contains(key) {
                self.allow_missing_file(fs::remove_file(&path))?;
                self.keys.write().remove(key);
            }
            // Another request may have removed the file, and not have synced its directory yet.
            directories.extend(path.parent().map(Path::to_owned));
            Ok(())
        };
        let results = keys.iter().map(&mut delete_object).collect();
        for directory in directories {
            self.allow_missing_file(sync(&directory))?;
        }
        Ok(results)
    }

    /// Returns one page, and the metadata of those of its keys whose files still exist.
    pub(crate) fn list_objects(
        &self,
        query: &ListQuery,
    ) -> io::Result<(ListPage, Vec<Option<Metadata>>)> {
        let page = query.select_page(&self.keys.read());
        let read_metadata =
            |key: &String| self.allow_missing_file(fs::metadata(self.path.join(encode_key(key))));
        let metadata = page.keys.iter().map(read_metadata).collect::<io::Result<_>>()?;
        Ok((page, metadata))
    }

    fn lock_key(&self, key: &str) -> MutexGuard<'_, ()> {
        self.key_locks[self.hasher.hash_one(key) as usize % KEY_LOCK_COUNT].lock()
    }

    /// Turns a missing file into `None`, unless the bucket's whole directory is missing.
    fn allow_missing_file<T>(&self, result: io::Result<T>) -> io::Result<Option<T>> {
        match result {
            Err(error) if error.kind() == io::ErrorKind::NotFound && self.path.is_dir() => Ok(None),
            result => result.map(Some),
        }
    }
}

fn index_directory(
    root: &Path,
    relative_path: &Path,
    keys: &mut BTreeSet<String>,
) -> io::Result<()> {
    let directory = root.join(relative_path);
    // The previous process may have been killed between a rename and its sync.
    sync_directory(&directory)?;
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let entry_path = relative_path.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            index_directory(root, &entry_path, keys)?;
        } else if let Some(key) = decode_key(&entry_path) {
            keys.insert(key);
        } else {
            tracing::warn!(path = %entry.path().display(), "ignoring a file that is not an object");
        }
    }
    Ok(())
}

fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_delete_succeeds_only_after_a_sync() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let (bucket, keys) = (Bucket::open(directory.path().to_owned())?, ["object".to_owned()]);
        bucket.publish_object(&keys[0], NamedTempFile::new_in(&directory)?, |_| true)?;
        for _ in 0..2 {
            assert!(bucket.delete_and_sync(&keys, |_| Err(io::Error::other("no sync"))).is_err());
        }
        // The directory of a long key exists only once the key was written.
        let results = bucket.delete_objects(&[keys[0].clone(), "k".repeat(1000)])?;
        results.into_iter().collect()
    }
}
