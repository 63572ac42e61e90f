//! Making a change survive a crash of the guest's kernel.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

/// Like [`File::sync_all`], but accepts a file system without storage, such as `/proc`.
pub(super) fn sync_file(file: &File) -> io::Result<()> {
    match file.sync_all() {
        Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(()),
        result => result,
    }
}

/// Makes the entries of the directory `path` durable, unless it has been removed since.
pub(super) fn sync_directory(path: &Path) -> io::Result<()> {
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => sync_file(&result?),
    }
}

/// Makes the creation, replacement or removal of the name `path` durable.
pub(super) fn sync_parent(path: &Path) -> io::Result<()> {
    sync_directory(get_parent(path))
}

pub(super) fn get_parent(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}
