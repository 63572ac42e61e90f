//! Keeping an eager guest's disk file free of dirty pages.
//!
//! No writeback can then lose a page, and QEMU repeats a write that the device fails.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use rustix::fs::{AtFlags, IFlags, StatxFlags, fstatfs, ioctl_getflags, ioctl_setflags, statx};
use sandplane_vm::PAGE_BYTES;

use crate::arguments::DiskWriteMode;
use crate::machine::get_descriptor_path;

/// `FS_EXTENT_FL`
const EXTENT_FLAG: IFlags = IFlags::from_bits_retain(0x8_0000);
/// The number of `cachestat`, which exists since Linux 6.5.
const SYS_CACHESTAT: libc::c_long = 451;

/// Returns the safest mode that `file` supports. It must be empty, and stays so.
pub(super) fn select_write_mode(file: &File) -> io::Result<DiskWriteMode> {
    let (is_direct_safe, prefers_sync) = match fstatfs(file)?.f_type {
        libc::XFS_SUPER_MAGIC => (true, false),
        libc::EXT4_SUPER_MAGIC => (true, is_direct_write_buffered(file)),
        // Btrfs reports a failed direct write as a failed writeback too. It also stores a wrong checksum
        // if the guest changes a buffer during one, unless the file has no copy-on-write.
        libc::BTRFS_SUPER_MAGIC => {
            let result = change_flags(file, |it| it.difference(IFlags::COMPRESSED) | IFlags::NOCOW);
            (result.is_ok(), true)
        }
        _ => (false, false),
    };
    if prefers_sync && probe_synchronous_write(file)? {
        return Ok(DiskWriteMode::Synchronous);
    }
    let mut options = File::options();
    options.read(true).custom_flags(libc::O_DIRECT);
    Ok(match is_direct_safe && options.open(get_descriptor_path(file)).is_ok() {
        true => DiskWriteMode::Direct,
        false => DiskWriteMode::Buffered,
    })
}

/// Prepares `file`, which holds the restored pages, for QEMU's first write.
pub(super) fn enable_write_mode(file: &File, mode: DiskWriteMode) -> io::Result<()> {
    if mode != DiskWriteMode::Buffered {
        file.sync_data()?;
    }
    if mode == DiskWriteMode::Synchronous {
        change_flags(file, |it| it | IFlags::SYNC)?;
    }
    Ok(())
}

fn change_flags(file: &File, change: impl FnOnce(IFlags) -> IFlags) -> io::Result<()> {
    Ok(ioctl_setflags(file, change(ioctl_getflags(file)?))?)
}

/// Returns whether ext4 accepts `O_DIRECT` for `file` and still uses the page cache: for each write
/// with `data=journal`, and for one into a hole without extents.
fn is_direct_write_buffered(file: &File) -> bool {
    let lacks_direct_io =
        statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).is_ok_and(|it| {
            it.stx_mask & StatxFlags::DIOALIGN.bits() != 0 && it.stx_dio_offset_align == 0
        });
    lacks_direct_io || ioctl_getflags(file).is_ok_and(|flags| !flags.contains(EXTENT_FLAG))
}

/// Returns whether a synchronous write to the empty `file` verifiably leaves no dirty page. With
/// `data=journal`, an old kernel writes only the journal.
fn probe_synchronous_write(file: &File) -> io::Result<bool> {
    let original_flags = ioctl_getflags(file)?;
    if change_flags(file, |it| it | IFlags::SYNC).is_err() {
        return Ok(false);
    }
    file.write_all_at(&[1; PAGE_BYTES as usize], 0)?;
    let is_clean = count_unwritten_pages(file) == Some(0);
    change_flags(file, |it| it.difference(IFlags::SYNC) | (original_flags & IFlags::SYNC))?;
    file.set_len(0)?;
    Ok(is_clean)
}

/// Returns the number of pages of `file` that are dirty or in writeback, if the kernel tells.
fn count_unwritten_pages(file: &File) -> Option<u64> {
    let (whole_file, mut counts) = ([0u64; 2], [0u64; 5]);
    // SAFETY: the arrays have the layouts of `cachestat_range` and `cachestat`, and outlive the call.
    let result = unsafe {
        libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), whole_file.as_ptr(), counts.as_mut_ptr(), 0)
    };
    let [_, dirty_count, writeback_count, ..] = counts;
    (result == 0).then_some(dirty_count + writeback_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cases in `tests/cases/disk` cover the file systems that only root can mount.
    #[test]
    fn probe_leaves_the_file_unchanged_and_predicts_the_synchronous_mode() {
        let file = tempfile::tempfile().unwrap();
        let flags = ioctl_getflags(&file);
        let is_supported = probe_synchronous_write(&file).unwrap_or(false);
        assert_eq!((file.metadata().unwrap().len(), ioctl_getflags(&file)), (0, flags));
        if is_supported {
            let data = [2; 4 * PAGE_BYTES as usize];
            file.write_all_at(&data, 0).unwrap();
            enable_write_mode(&file, DiskWriteMode::Synchronous).unwrap();
            file.write_all_at(&data, 1 << 20).unwrap();
            assert_eq!(count_unwritten_pages(&file), Some(0));
        }
    }
}
