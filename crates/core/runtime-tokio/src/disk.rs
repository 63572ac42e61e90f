//! Files in a locked directory.

use std::fs::{self, DirBuilder, OpenOptions, TryLockError};
use std::io::{self, IoSliceMut};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use rustix::buffer::spare_capacity;
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, fstatfs, openat2};
use rustix::io::{Errno, ReadWriteFlags, pread, preadv2, retry_on_intr};
use sandplane_runtime::{Disk, DiskSpace, File, FileMetadata};

/// Copying this much from the page cache takes less time than a switch to another thread and back.
const MAX_INLINE_READ_BYTES: usize = 256 << 10;
/// Limit on the buffer of a read until the file is known to have that length.
const MAX_UNCHECKED_BUFFER_BYTES: usize = 16 << 20;

/// An exclusive lock on a directory, held until it is dropped or the process ends.
#[derive(Debug)]
pub struct DirectoryLock {
    /// Opened with `O_CLOEXEC`, so child processes do not keep the lock.
    directory: fs::File,
    path: PathBuf,
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        // Closing is not enough: a child between fork and exec has a copy of the descriptor.
        if let Err(error) = self.directory.unlock() {
            tracing::warn!(%error, path = %self.path.display(), "cannot unlock directory");
        }
    }
}

/// Durably creates the directory `path` with mode 0700 if it is missing, and locks it. Fails with
/// `ResourceBusy` if it is locked already.
pub fn lock_directory(path: impl AsRef<Path>) -> io::Result<DirectoryLock> {
    let lock = |path: &Path| {
        let path = std::path::absolute(path)?;
        create_directory(&path)?;
        let directory = fs::File::open(&path)?;
        directory.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                io::Error::new(io::ErrorKind::ResourceBusy, "it is in use by another process")
            }
            TryLockError::Error(error) => error,
        })?;
        Ok(DirectoryLock { directory, path })
    };
    let path = path.as_ref();
    lock(path).map_err(|error: io::Error| {
        io::Error::new(error.kind(), format!("cannot lock directory {}: {error}", path.display()))
    })
}

fn create_directory(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directory(parent)?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    fs::File::open(parent)?.sync_all()
}

/// Runs the file system calls in `job` on tokio's blocking pool. The job completes even if the
/// returned future is dropped.
pub async fn run_blocking<T: Send + 'static>(
    job: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(job).await?
}

/// Returns a job that reads a range. Its buffer comes from the calling thread: the allocator keeps freed memory
/// for each thread, and the blocking pool can have hundreds.
fn prepare_read(offset: u64, length: usize) -> impl FnOnce(&fs::File) -> io::Result<Bytes> {
    let mut data = Vec::with_capacity(length.min(MAX_UNCHECKED_BUFFER_BYTES));
    move |file| {
        // Checked before allocating more, because `length` can come from a corrupt file.
        if length as u64 > file.metadata()?.len().saturating_sub(offset) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        data.reserve_exact(length);
        while data.len() < length {
            let position = offset + data.len() as u64;
            if retry_on_intr(|| pread(file, spare_capacity(&mut data), position))? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        data.truncate(length);
        Ok(data.into())
    }
}

/// Returns `None` unless the kernel has the file's name and the whole range in memory.
fn read_resident_range(path: &Path, offset: u64, length: usize) -> Option<Bytes> {
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK;
    let file = openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED).ok()?;
    let mut data = vec![0; length];
    let mut read = |flags| preadv2(&file, &mut [IoSliceMut::new(&mut data)], offset, flags);
    let result = match read(ReadWriteFlags::NOWAIT) {
        // tmpfs refuses the flag, and has no device to wait for.
        Err(Errno::OPNOTSUPP) if fstatfs(&file).ok()?.f_type == libc::TMPFS_MAGIC => {
            read(ReadWriteFlags::empty())
        }
        result => result,
    };
    (result == Ok(length)).then(|| data.into())
}

/// A [`Disk`] on a directory, which stays locked while the disk or one of its files is open.
#[derive(Debug)]
pub struct DirectoryDisk {
    lock: Arc<DirectoryLock>,
    /// The locked directory, or a subdirectory of it that may not exist yet.
    path: PathBuf,
}

impl DirectoryDisk {
    /// Opens `path` with [`lock_directory`].
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let lock = lock_directory(path)?;
        Ok(Self { path: lock.path.clone(), lock: Arc::new(lock) })
    }

    /// Opens the subdirectory `name`. If it cannot be created, as on a full disk, it counts as empty
    /// and is created with its first file, under the lock of this disk.
    pub fn open_subdirectory(&self, name: &str) -> io::Result<Self> {
        let path = self.resolve_name(name)?;
        Self::open(&path).or_else(|error| {
            if path.exists() {
                return Err(error);
            }
            tracing::warn!(%error, "continuing without the directory");
            Ok(Self { lock: self.lock.clone(), path })
        })
    }

    fn resolve_name(&self, name: &str) -> io::Result<PathBuf> {
        if matches!(name, "" | "." | "..") || name.contains('/') {
            let message = format!("{name:?} is not a file name");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        Ok(self.path.join(name))
    }

    async fn run_locked<T: Send + 'static>(
        &self,
        job: impl FnOnce(Arc<DirectoryLock>) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let lock = self.lock.clone();
        // `lock` outlives the job, even if the caller is cancelled and the job drops its clone.
        run_blocking(move || job(lock.clone())).await
    }
}

#[async_trait]
impl Disk for DirectoryDisk {
    async fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let path = self.resolve_name(name)?;
        let directory = self.path.clone();
        self.run_locked(move |lock| {
            if directory != lock.path {
                create_directory(&directory)?;
            }
            let file = OpenOptions::new()
                .read(true)
                .write(true)
                .create(true)
                .truncate(false)
                .open(path)?;
            Ok(Arc::new(DirectoryFile { file: Arc::new(file), lock }) as _)
        })
        .await
    }

    async fn read_file_at(&self, name: &str, offset: u64, length: usize) -> io::Result<Bytes> {
        let path = self.resolve_name(name)?;
        if length <= MAX_INLINE_READ_BYTES
            && let Some(data) = read_resident_range(&path, offset, length)
        {
            return Ok(data);
        }
        let read = prepare_read(offset, length);
        self.run_locked(move |_| read(&fs::File::open(path)?)).await
    }

    async fn get_metadata(&self, name: &str) -> io::Result<FileMetadata> {
        let path = self.resolve_name(name)?;
        let metadata = self.run_locked(|_| fs::metadata(path)).await?;
        Ok(FileMetadata { length: metadata.len(), age: metadata.modified()?.elapsed().ok() })
    }

    async fn list(&self) -> io::Result<Vec<String>> {
        let directory = self.path.clone();
        self.run_locked(move |lock| {
            let mut names = Vec::new();
            if directory != lock.path && !directory.try_exists()? {
                return Ok(names);
            }
            for entry in fs::read_dir(directory)? {
                let entry = entry?;
                if !entry.file_type()?.is_dir() {
                    names.extend(entry.file_name().into_string());
                }
            }
            names.sort();
            Ok(names)
        })
        .await
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let (from, to) = (self.resolve_name(from)?, self.resolve_name(to)?);
        self.run_locked(|_| fs::rename(from, to)).await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.resolve_name(name)?;
        self.run_locked(|_| fs::remove_file(path)).await
    }

    async fn sync_directory(&self) -> io::Result<()> {
        let directory = self.path.clone();
        self.run_locked(move |lock| match directory == lock.path {
            true => lock.directory.sync_all(),
            false => fs::File::open(directory)?.sync_all(),
        })
        .await
    }

    fn is_congested(&self) -> bool {
        crate::writeback::is_writeback_congested()
    }

    async fn get_space(&self) -> io::Result<DiskSpace> {
        let status = self.run_locked(|lock| Ok(rustix::fs::fstatvfs(&lock.directory)?)).await?;
        // A file system without a limit, such as ramfs, reports no blocks.
        let to_bytes = |block_count: u64| match status.f_blocks {
            0 => u64::MAX,
            _ => block_count.saturating_mul(status.f_frsize),
        };
        Ok(DiskSpace {
            total_bytes: to_bytes(status.f_blocks),
            available_bytes: to_bytes(status.f_bavail),
        })
    }
}

struct DirectoryFile {
    file: Arc<fs::File>,
    lock: Arc<DirectoryLock>,
}

impl DirectoryFile {
    async fn run_locked<T: Send + 'static>(
        &self,
        job: impl FnOnce(&fs::File) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (file, lock) = (self.file.clone(), self.lock.clone());
        run_blocking(move || {
            let _lock = lock;
            job(&file)
        })
        .await
    }
}

#[async_trait]
impl File for DirectoryFile {
    async fn get_length(&self) -> io::Result<u64> {
        self.run_locked(|file| Ok(file.metadata()?.len())).await
    }

    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.run_locked(prepare_read(offset, length)).await
    }

    async fn write_at(&self, offset: u64, data: Bytes) -> io::Result<()> {
        self.run_locked(move |file| file.write_all_at(&data, offset)).await
    }

    async fn set_length(&self, length: u64) -> io::Result<()> {
        self.run_locked(move |file| file.set_len(length)).await
    }

    async fn sync(&self) -> io::Result<()> {
        self.run_locked(fs::File::sync_data).await
    }
}
