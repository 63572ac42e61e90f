//! Detects a failed writeback of a file that QEMU writes, whose pages therefore have no checksums.
//!
//! Linux records the error before it can reclaim such a page. Bytes that were read before a
//! successful check are therefore not the device's old ones.

use std::fs::File;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use sandplane_runtime_tokio::run_blocking;
use sandplane_vm_process::{LOST_PAGES_EXIT_CODE, exit_vm_process, poll_writeback_error};

pub(super) struct WritebackWatcher {
    /// The kernel reports an error once, so the lock is held from a check until the exit.
    file: Mutex<File>,
    /// Whether only `fdatasync` reports errors. Overlayfs ignores `sync_file_range`.
    requires_sync: bool,
}

impl WritebackWatcher {
    /// `file` must not have been written yet.
    pub(super) fn new(file: &File) -> io::Result<Arc<Self>> {
        let requires_sync = rustix::fs::fstatfs(file)?.f_type == libc::OVERLAYFS_SUPER_MAGIC
            || poll_writeback_error(file).is_err();
        Ok(Arc::new(Self { file: Mutex::new(file.try_clone()?), requires_sync }))
    }

    /// Ends the process if a writeback has failed, so that the session needs a rollback.
    pub(super) async fn exit_if_failed(self: &Arc<Self>) -> io::Result<()> {
        if !self.requires_sync {
            return self.exit_on_error(poll_writeback_error);
        }
        let watcher = self.clone();
        run_blocking(move || watcher.exit_on_error(File::sync_data)).await
    }

    fn exit_on_error(&self, check: fn(&File) -> io::Result<()>) -> io::Result<()> {
        let file = self.file.lock();
        check(&file).map_err(|error| {
            let reason = format!("the VM has lost pages: a writeback of its disk failed: {error}");
            exit_vm_process(LOST_PAGES_EXIT_CODE, reason)
        })
    }
}
