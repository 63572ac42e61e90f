//! Runs a virtual machine monitor on a VM process's pages, in place of the stand-in guest.

use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use sandplane_lifecycle::{NetworkPolicy, VmPlatform};
use sandplane_vm::VmError;
use sandplane_vm_stand_in::Guest;
use tokio::net::UnixStream;

use super::ProcessPlatform;

/// The pages, captures and run state of a VM process.
pub type ProcessGuest = Guest<ProcessPlatform>;

/// What a VM process gives to its [`Monitor`].
pub struct MonitoredVm {
    /// The monitor reads and writes pages through it, and follows its run state.
    pub guest: Arc<ProcessGuest>,
    /// The VM's directory.
    pub directory: PathBuf,
    /// The platform of the guest that it will load, if the driver knows that.
    pub platform: Option<VmPlatform>,
}

/// A guest that changes no page until this is dropped.
pub struct PausedGuest {
    /// Its processor and device state.
    pub device_state: Bytes,
    /// Resumes the guest when it is dropped.
    pub guard: Box<dyn Send>,
}

/// Executes a guest's instructions. Only [`Self::wait_for_reboot`] is ever cancelled.
#[async_trait]
pub trait Monitor: Send + Sync {
    /// Makes the guest ready to run from `device_state` and the restored pages, for which it may
    /// wait. It is called at most once after each [`Self::unload_guest`].
    async fn load_guest(&self, device_state: Bytes) -> Result<(), VmError>;
    /// Discards a guest that is loading or loaded and has never run, because its restore starts
    /// over. That guest changes no page afterwards.
    fn unload_guest(&self);
    /// Returns the guest, if it is loaded.
    fn get_guest(&self) -> Option<Arc<dyn MonitoredGuest>>;
    /// Implements [`Vm::set_network_policy`](sandplane_vm::Vm::set_network_policy), for this guest and
    /// later ones. Calls take effect in their order.
    async fn set_network_policy(&self, policy: NetworkPolicy);
    /// Implements [`Vm::wait_for_reboot`](sandplane_vm::Vm::wait_for_reboot).
    async fn wait_for_reboot(&self, known_count: u64) -> u64;
}

/// A guest that a [`Monitor`] has loaded. None of its futures is cancelled.
#[async_trait]
pub trait MonitoredGuest: Send + Sync {
    /// Follows a `run` or a `freeze`. After a `freeze`, it returns once the guest has stopped.
    async fn apply_run_state(&self);
    /// Returns whether the guest may have changes that [`MonitoredVm::guest`] has not received.
    fn has_unflushed_changes(&self) -> bool;
    /// Pauses the guest, and writes all of its changes to [`MonitoredVm::guest`].
    async fn pause_guest(&self) -> Result<PausedGuest, VmError>;
    /// Serves a connection that carries one guest request. The guest refuses it with
    /// [`FROZEN_HEADER`](crate::FROZEN_HEADER).
    async fn serve_connection(&self, stream: UnixStream);
}
