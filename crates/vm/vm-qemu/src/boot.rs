//! The kernel and the initramfs, which are stored after the part of the disk that the guest sees.
//!
//! They are thus template pages that no session changes: every snapshot inherits them, and a lazy
//! VM loads them only to boot.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;

use sandplane_vm::Device;
use sandplane_vm_process::ProcessPages;
use serde::{Deserialize, Serialize};

use crate::machine::{create_memory_file, read_whole_file};

const CHUNK_BYTES: u64 = 1 << 20;
/// A guest that waits for a page or for the processor must not take that for a hardware fault. Freed
/// memory is zeroed, so that snapshots leave it out.
const KERNEL_COMMAND_LINE: &str = "console=ttyS0 quiet panic=-1 no_timer_check tsc=reliable \
    nosoftlockup rcupdate.rcu_cpu_stall_suppress=1 init_on_free=1";

/// Where a template's boot files are, and how it boots them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct BootLayout {
    /// The size of the guest's disk. The kernel starts here, and the initramfs follows it.
    pub(crate) offset: u64,
    kernel_bytes: u64,
    initramfs_bytes: u64,
    command_line: String,
}

/// What QEMU boots.
pub(crate) struct BootFiles {
    pub(crate) kernel: File,
    pub(crate) initramfs: File,
    pub(crate) command_line: String,
}

impl BootFiles {
    pub(crate) fn new(kernel: File, initramfs: File) -> Self {
        Self { kernel, initramfs, command_line: KERNEL_COMMAND_LINE.into() }
    }
}

impl BootLayout {
    /// Writes `files` to the end of `disk`.
    pub(crate) fn write_files(disk: &File, files: &BootFiles) -> io::Result<Self> {
        let kernel = &read_whole_file(&files.kernel)?;
        let initramfs = &read_whole_file(&files.initramfs)?;
        let (kernel_bytes, initramfs_bytes) = (kernel.len() as u64, initramfs.len() as u64);
        let (disk_bytes, total_bytes) = (disk.metadata()?.len(), kernel_bytes + initramfs_bytes);
        let offset = disk_bytes.saturating_sub(total_bytes) / CHUNK_BYTES * CHUNK_BYTES;
        if offset == 0 {
            return Err(io::Error::other(format!(
                "they take {total_bytes} of the disk's {disk_bytes} bytes; raise --disk"
            )));
        }
        disk.write_all_at(kernel, offset)?;
        disk.write_all_at(initramfs, offset + kernel_bytes)?;
        Ok(Self { offset, kernel_bytes, initramfs_bytes, command_line: files.command_line.clone() })
    }

    /// Copies the boot files from the disk of `store` into memory. Waits for missing pages.
    pub(crate) async fn read_files(&self, store: &ProcessPages) -> io::Result<BootFiles> {
        let kernel = copy_range(store, self.offset, self.kernel_bytes).await?;
        let initramfs_offset = self.offset.saturating_add(self.kernel_bytes);
        let initramfs = copy_range(store, initramfs_offset, self.initramfs_bytes).await?;
        Ok(BootFiles { kernel, initramfs, command_line: self.command_line.clone() })
    }
}

async fn copy_range(store: &ProcessPages, start: u64, length: u64) -> io::Result<File> {
    let (mut file, mut buffer) = (create_memory_file()?, vec![0; CHUNK_BYTES as usize]);
    let end = start.saturating_add(length);
    for offset in (start..end).step_by(CHUNK_BYTES as usize) {
        let data = &mut buffer[..CHUNK_BYTES.min(end - offset) as usize];
        store.read_device(Device::Disk, offset, data).await?;
        file.write_all(data)?;
    }
    Ok(file)
}
