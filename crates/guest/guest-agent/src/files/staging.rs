//! Atomic uploads.
//!
//! An upload is written to an unnamed file, which the kernel frees after any failure. Once it is
//! complete, it is linked under the target's name, or renamed over an existing target. Where the
//! target's inode must stay (hard links, a mount point), it is copied into the target instead.
//!
//! A rename or a copy needs a temporary name. While that exists, a symbolic link in the state
//! directory records the target, and [`recover_uploads`] uses it after a crash.

use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Seek};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown, symlink};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{
    AtFlags, CWD, FallocateFlags, StatxAttributes, StatxFlags, Timespec, Timestamps, UTIME_NOW,
    UTIME_OMIT, XattrFlags, fallocate, fremovexattr, fsetxattr, linkat, statx, utimensat,
};
use rustix::io::Errno;

use super::attributes::{
    get_descriptor_path, is_metadata_attribute, read_attributes, read_metadata, replace_metadata,
};
use super::durability::{get_parent, sync_directory, sync_file};
use crate::account::Account;
use crate::state_directory::StateDirectory;

/// The kernel's limit for one path.
const MAX_SYMLINK_COUNT: usize = 40;
const TEMPORARY_PREFIX: &str = ".sandplane-";
const RENAME_RECORD_PREFIX: &str = "upload-rename-";
const COPY_RECORD_PREFIX: &str = "upload-copy-";

/// Keeps concurrent copies to one target from mixing their contents.
static COPY_LOCK: Mutex<()> = Mutex::new(());

/// An upload that has not changed its target yet.
pub(super) struct StagedFile {
    pub(super) file: File,
    /// Its last component is not a symbolic link.
    target: PathBuf,
    /// False if the target's directory accepts no unnamed file, as is the case in `/proc`.
    is_beside_target: bool,
    state_directory: StateDirectory,
}

impl StagedFile {
    pub(super) fn create(
        path: &Path,
        owner: &Account,
        state_directory: StateDirectory,
    ) -> io::Result<Self> {
        use ErrorKind::{PermissionDenied, ReadOnlyFilesystem, Unsupported};
        find_regular_file(path)?;
        let target = follow_symlinks(path);
        let (file, is_beside_target) = match create_unnamed_file(get_parent(&target)) {
            Err(error)
                if matches!(error.kind(), Unsupported | PermissionDenied | ReadOnlyFilesystem) =>
            {
                (create_unnamed_file(state_directory.create_directory()?)?, false)
            }
            result => (result?, true),
        };
        fchown(&file, Some(owner.user_id), Some(owner.group_id))?;
        Ok(Self { file, target, is_beside_target, state_directory })
    }

    pub(super) fn get_directory(&self) -> &Path {
        get_parent(&self.target)
    }

    /// Gives the target the staged contents and metadata. An existing one keeps its owner, mode, other
    /// extended attributes and hard links. The change is durable after a sync of
    /// [`Self::get_directory`].
    pub(super) fn commit_contents(self) -> io::Result<()> {
        self.replace_target()?;
        // A link or a rename is no write for inotify. Setting both times gives the event of changed
        // attributes, and setting one that of a write, which are those of an upload in E2B.
        for access_time in [UTIME_NOW, UTIME_OMIT].into_iter().filter(|_| self.is_beside_target) {
            let [last_access, last_modification] =
                [access_time, UTIME_NOW].map(|tv_nsec| Timespec { tv_sec: 0, tv_nsec });
            let times = Timestamps { last_access, last_modification };
            // The target may have been removed since.
            utimensat(CWD, &self.target, &times, AtFlags::SYMLINK_NOFOLLOW).ok();
        }
        Ok(())
    }

    fn replace_target(&self) -> io::Result<()> {
        if !self.is_beside_target {
            return self.copy_without_record();
        }
        // Otherwise a reboot could leave the name without its contents.
        self.file.sync_data()?;
        match link_file(&self.file, &self.target) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            result => return result,
        }
        let previous = find_regular_file(&self.target)?;
        if let Some(metadata) = &previous {
            copy_attributes(&self.target, metadata, &self.file)?;
        }
        if previous.is_none_or(|metadata| metadata.nlink() <= 1) && !is_mount_point(&self.target) {
            let rename = |temporary_path: &Path| fs::rename(temporary_path, &self.target);
            return self.run_with_temporary_name(RENAME_RECORD_PREFIX, rename);
        }
        let _guard = COPY_LOCK.lock();
        let result = self.run_with_temporary_name(COPY_RECORD_PREFIX, |temporary_path| {
            sync_directory(self.state_directory.get_path())?;
            sync_directory(get_parent(temporary_path))?;
            overwrite_contents(&self.file, &self.target)?.sync_all()
        });
        // A record that reappeared after a reboot would revert later writes to the target.
        result.and(sync_directory(self.state_directory.get_path()))
    }

    fn copy_without_record(&self) -> io::Result<()> {
        let metadata = self.file.metadata()?;
        match File::create_new(&self.target) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            result => fchown(result?, Some(metadata.uid()), Some(metadata.gid()))?,
        }
        let _guard = COPY_LOCK.lock();
        sync_file(&overwrite_contents(&self.file, &self.target)?)
    }

    fn run_with_temporary_name(
        &self,
        record_prefix: &str,
        operation: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        let metadata = self.file.metadata()?;
        let record_name = format!("{record_prefix}{}-{}", metadata.dev(), metadata.ino());
        let record_path = self.state_directory.create_directory()?.join(&record_name);
        let temporary_path = get_temporary_path(&self.target, &record_name);
        symlink(&self.target, &record_path)?;
        let result =
            link_file(&self.file, &temporary_path).and_then(|()| operation(&temporary_path));
        result.and(remove_files([&temporary_path, &record_path]))
    }
}

/// Completes the copies that a crash interrupted, and removes all temporary names.
pub(crate) fn recover_uploads(state_directory: &StateDirectory) {
    for record in fs::read_dir(state_directory.get_path()).into_iter().flatten().flatten() {
        let (name, path) = (record.file_name(), record.path());
        if let Ok(target) = path.read_link()
            && let Err(error) = recover_upload(&name.to_string_lossy(), &path, &target)
        {
            eprintln!("cannot recover the upload to {}: {error}", target.display());
        }
    }
}

fn recover_upload(record_name: &str, record_path: &Path, target: &Path) -> io::Result<()> {
    let temporary_path = get_temporary_path(target, record_name);
    let result = match File::open(&temporary_path) {
        Ok(source) if record_name.starts_with(COPY_RECORD_PREFIX) => {
            overwrite_contents(&source, target).and_then(|target| target.sync_all())
        }
        _ => Ok(()),
    };
    remove_files([&temporary_path, record_path])?;
    result.and(sync_directory(get_parent(record_path)))
}

fn get_temporary_path(target: &Path, record_name: &str) -> PathBuf {
    target.with_file_name(format!("{TEMPORARY_PREFIX}{record_name}"))
}

/// Returns whether `name` is the temporary name of an upload.
pub(super) fn is_staging_name(name: &OsStr) -> bool {
    let record_name = name.to_str().and_then(|name| name.strip_prefix(TEMPORARY_PREFIX));
    let prefixes = [RENAME_RECORD_PREFIX, COPY_RECORD_PREFIX];
    record_name.is_some_and(|name| prefixes.iter().any(|prefix| name.starts_with(prefix)))
}

fn remove_files(paths: [&Path; 2]) -> io::Result<()> {
    paths.into_iter().try_for_each(|path| match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    })
}

/// Returns `None` if nothing is at `path`, and refuses a directory, FIFO, socket or device.
fn find_regular_file(path: &Path) -> io::Result<Option<Metadata>> {
    match path.metadata() {
        Ok(metadata) if metadata.is_file() => Ok(Some(metadata)),
        Ok(_) => Err(io::Error::new(ErrorKind::InvalidInput, "it is not a regular file")),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}

fn is_mount_point(path: &Path) -> bool {
    statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|status| status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

/// Unlike `canonicalize`, also resolves a link whose target does not exist yet.
fn follow_symlinks(path: &Path) -> PathBuf {
    let mut path = path.to_owned();
    for _ in 0..MAX_SYMLINK_COUNT {
        let Ok(target) = path.read_link() else { break };
        path = get_parent(&path).join(target);
    }
    path
}

fn create_unnamed_file(directory: &Path) -> io::Result<File> {
    File::options().read(true).write(true).custom_flags(libc::O_TMPFILE).open(directory)
}

fn link_file(file: &File, path: &Path) -> io::Result<()> {
    Ok(linkat(CWD, get_descriptor_path(file), CWD, path, AtFlags::SYMLINK_FOLLOW)?)
}

/// Reserves the space first, so that a full disk leaves `path` unchanged. Returns the open file.
fn overwrite_contents(mut source: &File, path: &Path) -> io::Result<File> {
    let mut target = File::options().write(true).custom_flags(libc::O_NONBLOCK).open(path)?;
    let length = source.metadata()?.len();
    // Any other error means that `length` is 0, or that the file system reserves no space.
    if let Err(error @ (Errno::NOSPC | Errno::DQUOT)) =
        fallocate(&target, FallocateFlags::KEEP_SIZE, 0, length)
    {
        // This frees the part that was reserved.
        target.set_len(target.metadata()?.len())?;
        return Err(error.into());
    }
    replace_metadata(&target, &read_metadata(&get_descriptor_path(source))?)?;
    source.rewind()?;
    io::copy(&mut source, &mut target)?;
    if target.metadata()?.len() > length {
        target.set_len(length)?;
    }
    Ok(target)
}

fn copy_attributes(source: &Path, metadata: &Metadata, target: &File) -> io::Result<()> {
    // The access list that `target` may have inherited from its directory is not that of `source`.
    fremovexattr(target, "system.posix_acl_access").ok();
    for (name, value) in read_attributes(source, |name| !is_metadata_attribute(name))? {
        fsetxattr(target, name, &value, XattrFlags::empty())?;
    }
    // Like a write, this clears file capabilities. It also clears the set-user-ID bit.
    fchown(target, Some(metadata.uid()), Some(metadata.gid()))?;
    target.set_permissions(metadata.permissions())
}
