//! The files through which QEMU reaches a VM's pages, in either restore mode.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use sandplane_vm_process::BackendContext;

use super::copies::DeviceCopies;
use super::fuse::FuseDevices;
use crate::RestoreMode;
use crate::arguments::DeviceFiles;
use crate::arguments::DiskWriteMode;
use crate::machine::Machine;

/// How long a command to QEMU waits for a lazy guest's disk requests.
const DISK_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) enum Devices {
    Fuse(Arc<FuseDevices>),
    Copies(Arc<DeviceCopies>),
}

impl Devices {
    pub(super) fn create(mode: RestoreMode, context: &BackendContext) -> io::Result<Self> {
        Ok(match mode {
            RestoreMode::Lazy => Self::Fuse(Arc::new(FuseDevices::mount(context.vm.clone())?)),
            RestoreMode::Eager | RestoreMode::EagerBuffered => Self::Copies(Arc::new(
                DeviceCopies::create(context.vm.clone(), &context.directory, mode)?,
            )),
        })
    }

    pub(super) fn get_files(&self) -> DeviceFiles<'_> {
        match self {
            Self::Fuse(devices) => devices.get_files(),
            Self::Copies(copies) => copies.get_files(),
        }
    }

    pub(super) fn get_disk_write_mode(&self) -> DiskWriteMode {
        match self {
            Self::Fuse(_) => DiskWriteMode::Buffered,
            Self::Copies(copies) => copies.disk_write_mode,
        }
    }

    /// Gives the restored pages to a QEMU that has accessed none. Call it once.
    pub(super) async fn load_pages(&self, qemu_pid: u32) -> io::Result<()> {
        match self.clone() {
            Self::Fuse(devices) => devices.preload_memory(qemu_pid).await,
            Self::Copies(copies) => copies.load_pages().await?,
        }
        Ok(())
    }

    /// Writes all changes of a stopped guest to the VM's pages.
    pub(super) async fn flush_changes(&self) -> io::Result<()> {
        match self.clone() {
            Self::Fuse(devices) => devices.flush_memory().await,
            Self::Copies(copies) => copies.store_changed_pages().await,
        }
    }

    /// Stops `machine`, also if a disk request waits for a page that cannot be loaded.
    pub(super) async fn stop_machine(&self, machine: &mut Machine) -> io::Result<()> {
        self.run_with_disk_timeout(machine.stop()).await
    }

    /// Runs `commands` to QEMU, and fails the disk requests that may be delaying them.
    ///
    /// QEMU answers nothing while it waits for its disk requests, which it does to stop, to exit and
    /// to reset the disk. The guest sees no error: QEMU keeps a failed request in its device state,
    /// and retries it when it resumes.
    pub(super) async fn run_with_disk_timeout<T>(&self, commands: impl Future<Output = T>) -> T {
        let mut commands = pin!(commands);
        let Self::Fuse(devices) = self else { return commands.await };
        loop {
            match tokio::time::timeout(DISK_REQUEST_TIMEOUT, &mut commands).await {
                Ok(result) => return result,
                Err(_) => devices.interrupt_disk_requests(),
            }
        }
    }

    /// Ends the process if the guest may have read bytes that the host's disk has lost.
    pub(super) async fn verify_reads(&self) -> io::Result<()> {
        match self {
            // Each of its reads was verified by a checksum.
            Self::Fuse(_) => Ok(()),
            Self::Copies(copies) => copies.exit_if_writeback_failed().await,
        }
    }

    /// Returns whether QEMU waits for a missing page, or for space on the host's disk.
    pub(super) fn has_blocked_requests(&self) -> bool {
        matches!(self, Self::Fuse(devices) if devices.has_blocked_operations())
    }

    /// Returns whether QEMU writes to the host's disk itself. It then never waits for a missing page.
    pub(super) fn needs_space_during_capture(&self) -> bool {
        matches!(self, Self::Copies(_))
    }

    pub(super) async fn record_preloaded_reads(&self) {
        if let Self::Fuse(devices) = self.clone() {
            devices.record_preloaded_reads().await;
        }
    }

    /// Keeps a guest that has never run from accessing the VM's pages again.
    pub(super) fn detach(&self) {
        if let Self::Fuse(devices) = self {
            devices.detach();
        }
    }
}
