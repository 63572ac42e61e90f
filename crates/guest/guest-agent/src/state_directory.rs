//! The directory on the guest's disk that holds the agent's own files.

use std::fs::DirBuilder;
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

#[derive(Clone)]
pub(crate) struct StateDirectory(PathBuf);

impl StateDirectory {
    pub(crate) fn new(root: &Path) -> Self {
        Self(root.join("var/lib/sandplane"))
    }

    pub(crate) fn get_path(&self) -> &Path {
        &self.0
    }

    /// Creates the directory, for the agent's user alone, unless it exists. A command can remove it
    /// at any time, so each write calls this.
    pub(crate) fn create_directory(&self) -> io::Result<&Path> {
        self.0.parent().map_or(Ok(()), std::fs::create_dir_all)?;
        DirBuilder::new().recursive(true).mode(0o700).create(&self.0)?;
        Ok(&self.0)
    }
}
