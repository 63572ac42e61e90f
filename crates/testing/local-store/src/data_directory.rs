//! The layout of the data directory. All functions block.
//!
//! ```text
//! buckets-v1/BUCKET/KEY   one file per object, with its raw bytes; see `key_path`
//! incoming/               uploads in progress, removed at start
//! ```

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use sandplane_runtime_tokio::{DirectoryLock, lock_directory};
use tempfile::NamedTempFile;

use crate::bucket::Bucket;
use crate::key_path::encode_key;

/// The suffix is the version of the layout.
const BUCKETS_DIRECTORY: &str = "buckets-v1";
const BUCKETS_DIRECTORY_PREFIX: &str = "buckets-v";
const INCOMING_DIRECTORY: &str = "incoming";
const UPLOAD_FILE_PREFIX: &str = "upload-";

/// Returns the file that holds the bytes of the object `key`.
pub fn get_object_path(data_directory: &Path, bucket: &str, key: &str) -> PathBuf {
    data_directory.join(BUCKETS_DIRECTORY).join(bucket).join(encode_key(key))
}

pub(crate) struct DataDirectory {
    path: PathBuf,
    buckets: Mutex<BTreeMap<String, Arc<Bucket>>>,
    _lock: DirectoryLock,
}

impl DataDirectory {
    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        let lock = lock_directory(path)?;
        for name in list_names(path)? {
            if name.starts_with(BUCKETS_DIRECTORY_PREFIX) && name != BUCKETS_DIRECTORY {
                let message =
                    format!("unsupported format {name:?}; expected {BUCKETS_DIRECTORY:?}");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        let (incoming_path, buckets_path) =
            (path.join(INCOMING_DIRECTORY), path.join(BUCKETS_DIRECTORY));
        fs::create_dir_all(&incoming_path)?;
        fs::create_dir_all(&buckets_path)?;
        File::open(path)?.sync_all()?;
        for name in list_names(&incoming_path)? {
            if name.starts_with(UPLOAD_FILE_PREFIX) {
                fs::remove_file(incoming_path.join(name))?;
            }
        }
        let directory = Self { path: path.to_owned(), buckets: Mutex::default(), _lock: lock };
        for name in list_names(&buckets_path)?.iter().filter(|name| is_bucket_name(name)) {
            directory.create_bucket(name)?;
        }
        Ok(directory)
    }

    /// Durably creates the bucket `name` unless it exists.
    pub(crate) fn create_bucket(&self, name: &str) -> io::Result<()> {
        if !is_bucket_name(name) {
            let message = format!(
                "bucket name {name:?} must be 3 to 63 lowercase letters, digits, dots and hyphens, \
                 and not \"healthz\""
            );
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let mut buckets = self.buckets.lock();
        if !buckets.contains_key(name) {
            let buckets_path = self.path.join(BUCKETS_DIRECTORY);
            fs::create_dir_all(buckets_path.join(name))?;
            File::open(&buckets_path)?.sync_all()?;
            buckets.insert(name.to_owned(), Arc::new(Bucket::open(buckets_path.join(name))?));
        }
        Ok(())
    }

    pub(crate) fn get_bucket(&self, name: &str) -> Option<Arc<Bucket>> {
        self.buckets.lock().get(name).cloned()
    }

    /// Creates a file that is removed when it is dropped, unless it was published.
    pub(crate) fn create_upload_file(&self) -> io::Result<NamedTempFile> {
        NamedTempFile::with_prefix_in(UPLOAD_FILE_PREFIX, self.path.join(INCOMING_DIRECTORY))
    }
}

fn is_bucket_name(name: &str) -> bool {
    s3s::path::check_bucket_name(name) && name != "healthz"
}

fn list_names(path: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}
