//! Keeping an eager guest's disk file free of dirty pages.
//!
//! No writeback can then lose a page, and QEMU repeats a write that the device fails.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use rustix::fs::{AtFlags, IFlags, StatxFlags, fstatfs, ioctl_getflags, ioctl_setflags, statx};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use sandplane_vm::PAGE_BYTES;

use crate::arguments::DiskWriteMode;
use crate::machine::get_descriptor_path;

/// `FS_EXTENT_FL`
const EXTENT_FLAG: IFlags = IFlags::from_bits_retain(0x8_0000);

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
        // Overlayfs passes the flag of a synchronous file to its upper file system.
        _ => (false, true),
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

/// Returns whether a writeback can lose a completed write to `file`. A tmpfs has no writeback.
pub(super) fn can_lose_writes(file: &File, mode: DiskWriteMode) -> io::Result<bool> {
    Ok(mode == DiskWriteMode::Buffered && fstatfs(file)?.f_type != libc::TMPFS_MAGIC)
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

/// Returns whether both a sync of the empty `file` and a synchronous write to it verifiably leave no
/// dirty page. A `volatile` overlayfs ignores the former. For the latter, an old kernel with
/// `data=journal` writes only the journal.
fn probe_synchronous_write(file: &File) -> io::Result<bool> {
    let Ok(original_flags) = ioctl_getflags(file) else { return Ok(false) };
    let write_page = || file.write_all_at(&[1; PAGE_BYTES as usize], 0);
    write_page()?;
    file.sync_data()?;
    let mut is_supported =
        is_first_page_clean(file)? && change_flags(file, |it| it | IFlags::SYNC).is_ok();
    if is_supported {
        write_page()?;
        is_supported = is_first_page_clean(file)?;
        change_flags(file, |it| it.difference(IFlags::SYNC) | (original_flags & IFlags::SYNC))?;
    }
    file.set_len(0)?;
    Ok(is_supported)
}

/// Returns whether a mapping of the first page of `file` shows it as clean. `cachestat` needs Linux 6.5,
/// and counts no page of a file on overlayfs.
fn is_first_page_clean(file: &File) -> io::Result<bool> {
    let (length, flags) = (PAGE_BYTES as usize, MapFlags::PRIVATE | MapFlags::POPULATE);
    // SAFETY: the kernel chooses the address, and nothing accesses the mapping.
    let address = unsafe { mmap(std::ptr::null_mut(), length, ProtFlags::READ, flags, file, 0) }?;
    let mappings = std::fs::read("/proc/self/smaps");
    // SAFETY: this function has created the mapping, and no reference to it exists.
    unsafe { munmap(address, length) }?;
    let header = format!("{:08x}-", address.addr());
    Ok(String::from_utf8_lossy(&mappings.unwrap_or_default())
        .lines()
        .skip_while(|line| !line.starts_with(&header))
        .take_while(|line| !line.starts_with("VmFlags:"))
        .filter_map(|line| line.strip_prefix("Private_Clean:"))
        .any(|size| size.trim() != "0 kB"))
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
            assert!(is_first_page_clean(&file).unwrap(), "after the sync");
            file.write_all_at(&data, 0).unwrap();
            assert!(is_first_page_clean(&file).unwrap(), "after a synchronous write");
        }
    }

    #[test]
    fn buffered_write_is_not_reported_as_clean() {
        let file = tempfile::tempfile().unwrap();
        // A concurrent `sync` can clean the page between a write and its check.
        assert!((0..100).any(|_| {
            file.write_all_at(&[1; PAGE_BYTES as usize], 0).unwrap();
            !is_first_page_clean(&file).unwrap()
        }));
    }
}
