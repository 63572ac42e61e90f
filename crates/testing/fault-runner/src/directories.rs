//! Erasing and rolling back the data directory of a stopped node.
//!
//! Files are unlinked or renamed, never overwritten, so a VM that has them open loses nothing.

use std::path::{Path, PathBuf};
use std::{fs, io};

/// The node creates the directory again when it starts.
pub(crate) fn erase_directory(data_dir: &Path) -> io::Result<()> {
    if data_dir.exists() { fs::remove_dir_all(data_dir) } else { Ok(()) }
}

pub(crate) fn has_image(data_dir: &Path) -> bool {
    get_image_path(data_dir).exists()
}

/// Copies `data_dir` for a later [`restore_image`], unless an older copy exists.
pub(crate) fn save_image(data_dir: &Path) -> io::Result<()> {
    if has_image(data_dir) {
        return Ok(());
    }
    fs::create_dir_all(data_dir)?;
    copy_directory(data_dir, &get_image_path(data_dir))
}

/// Replaces `data_dir` with its copy.
pub(crate) fn restore_image(data_dir: &Path) -> io::Result<()> {
    erase_directory(data_dir)?;
    fs::rename(get_image_path(data_dir), data_dir)
}

fn get_image_path(data_dir: &Path) -> PathBuf {
    data_dir.with_file_name("image")
}

fn copy_directory(source: &Path, target: &Path) -> io::Result<()> {
    fs::create_dir(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target = target.join(entry.file_name());
        match entry.file_type()?.is_dir() {
            true => copy_directory(&entry.path(), &target)?,
            false => fs::copy(entry.path(), target).map(drop)?,
        }
    }
    Ok(())
}
