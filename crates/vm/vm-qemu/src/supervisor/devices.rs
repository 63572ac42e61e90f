//! The files through which QEMU reaches a VM's pages, in either restore mode.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use sandplane_vm_process::BackendContext;

use super::copies::DeviceCopies;
use super::shared::SharedDevices;
use crate::arguments::DeviceFiles;
use crate::machine::Machine;
use crate::{QemuSettings, RestoreMode};

/// How long a command to QEMU waits for a lazy guest's disk requests.
const DISK_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) enum Devices {
    Shared(Arc<SharedDevices>),
    Copies(Arc<DeviceCopies>),
}

impl Devices {
    pub(super) fn create(mode: RestoreMode, context: &BackendContext) -> io::Result<Self> {
        Ok(match mode {
            RestoreMode::Lazy => Self::Shared(Arc::new(SharedDevices::create(context.vm.clone())?)),
            RestoreMode::Eager | RestoreMode::EagerBuffered => Self::Copies(Arc::new(
                DeviceCopies::create(context.vm.clone(), &context.directory, mode)?,
            )),
        })
    }

    /// Calls `spawn` with the files for one QEMU.
    pub(super) fn spawn_machine(
        &self,
        spawn: impl FnOnce(DeviceFiles<'_>) -> io::Result<Machine>,
    ) -> io::Result<Machine> {
        match self {
            Self::Shared(devices) => devices.spawn_machine(spawn),
            Self::Copies(copies) => spawn(copies.get_files()),
        }
    }

    /// Call it for each initialized QEMU, before that accesses the memory.
    pub(super) fn attach_memory(
        &self,
        machine: &Machine,
        settings: &QemuSettings,
    ) -> io::Result<()> {
        match self {
            Self::Shared(devices) => {
                devices.attach_memory(machine, settings.is_write_protection_synchronous)
            }
            Self::Copies(_) => Ok(()),
        }
    }

    /// Gives the restored pages to a QEMU that has accessed none. Call it once.
    pub(super) async fn load_pages(&self) -> io::Result<()> {
        match self.clone() {
            Self::Shared(_) => Ok(()),
            Self::Copies(copies) => copies.load_pages().await,
        }
    }

    /// Writes all changes of a stopped guest to the VM's pages.
    pub(super) async fn flush_changes(&self) -> io::Result<()> {
        match self.clone() {
            Self::Shared(_) => Ok(()),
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
        let Self::Shared(devices) = self else { return commands.await };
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
            // Each read of its disk was verified by a checksum.
            Self::Shared(_) => Ok(()),
            Self::Copies(copies) => copies.exit_if_writeback_failed().await,
        }
    }

    /// Returns whether QEMU waits for a missing page, or for space on the host's disk.
    pub(super) fn has_blocked_requests(&self) -> bool {
        matches!(self, Self::Shared(devices) if devices.has_blocked_operations())
    }

    /// Returns whether QEMU writes to the host's disk itself. It then never waits for a missing page.
    pub(super) fn needs_space_during_capture(&self) -> bool {
        matches!(self, Self::Copies(_))
    }

    pub(super) async fn record_memory_reads(&self) {
        if let Self::Shared(devices) = self.clone() {
            devices.record_memory_reads().await;
        }
    }

    /// Keeps a guest that has never run from accessing the VM's pages again.
    pub(super) fn detach(&self) {
        if let Self::Shared(devices) = self {
            devices.detach();
        }
    }
}
