//! One flat directory of files.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;

/// A node's directory. Creations, renames and removals are durable only after `sync_directory`.
#[async_trait]
pub trait Disk: Send + Sync {
    /// Opens the file `name`, and creates it empty if it does not exist.
    async fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Opens the file `name` and calls [`File::read_at`], in one step where that is faster. It may
    /// create a missing file.
    async fn read_file_at(&self, name: &str, offset: u64, length: usize) -> io::Result<Bytes> {
        self.open(name).await?.read_at(offset, length).await
    }
    /// Describes the file `name` without opening it, or fails with `NotFound`.
    async fn get_metadata(&self, name: &str) -> io::Result<FileMetadata>;
    /// Returns the names of all files, sorted.
    async fn list(&self) -> io::Result<Vec<String>>;
    /// Atomically renames `from` to `to`, replacing `to`.
    async fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes the file `name`. Open handles stay readable.
    async fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes all completed creations, renames and removals durable.
    async fn sync_directory(&self) -> io::Result<()>;
    /// Measures the file system that holds the directory, which other programs may share.
    async fn get_space(&self) -> io::Result<DiskSpace>;
    /// Returns whether so much data is unwritten that more writes would soon block every writer.
    fn is_congested(&self) -> bool;
}

/// The result of [`Disk::get_metadata`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileMetadata {
    /// The length in bytes.
    pub length: u64,
    /// The time since the last write, or `None` if the wall clock has since been set back before it.
    pub age: Option<Duration>,
}

/// The size of a file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    /// Its capacity.
    pub total_bytes: u64,
    /// The space that an unprivileged process can still allocate.
    pub available_bytes: u64,
}

/// An open file. A power loss can drop or tear any write that no `sync` has covered.
#[async_trait]
pub trait File: Send + Sync {
    /// Returns the length in bytes.
    async fn get_length(&self) -> io::Result<u64>;
    /// Reads exactly `length` bytes at `offset`, or fails with `UnexpectedEof`.
    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes>;
    /// Writes all of `data` at `offset`. After an error, any part may have been written.
    async fn write_at(&self, offset: u64, data: Bytes) -> io::Result<()>;
    /// Truncates the file, or extends it with zeros.
    async fn set_length(&self, length: u64) -> io::Result<()>;
    /// Makes all completed writes and length changes durable.
    async fn sync(&self) -> io::Result<()>;
}
