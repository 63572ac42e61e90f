//! Runs a virtual machine monitor on a VM process's pages, in place of the stand-in guest.

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use sandplane_guest::Guest;
use sandplane_vm::VmError;
use tokio::net::UnixStream;

use super::ProcessPlatform;

/// The pages, captures and run state of a VM process.
pub type ProcessGuest = Guest<ProcessPlatform>;

/// What a VM process gives to its [`Monitor`].
pub struct MonitoredVm {
    /// The monitor reads and writes pages through it, and follows its run state.
    pub guest: Arc<ProcessGuest>,
    /// The sparse files that hold the pages, indexed by `Device as usize`. They must not be written.
    pub files: [File; 2],
    /// The VM's directory.
    pub directory: PathBuf,
}

/// A guest that changes no page until this is dropped.
pub struct PausedGuest {
    /// Its processor and device state.
    pub device_state: Bytes,
    /// Resumes the guest when it is dropped.
    pub guard: Box<dyn Send>,
}

/// Executes a guest's instructions. None of its futures is cancelled.
#[async_trait]
pub trait Monitor: Send + Sync {
    /// Checks the device state of a restore, and keeps it unless the guest has run.
    async fn set_device_state(&self, device_state: Bytes) -> Result<(), VmError>;
    /// Follows a `run` or a `freeze`.
    async fn apply_run_state(&self);
    /// Pauses the guest, and writes all of its changes to [`MonitoredVm::guest`].
    async fn pause_guest(&self) -> Result<PausedGuest, VmError>;
    /// Serves a connection that carries one guest request. The monitor refuses it with
    /// [`FROZEN_HEADER`](crate::FROZEN_HEADER).
    async fn serve_connection(self: Arc<Self>, stream: UnixStream);
}
