//! The interface between a VM process and what executes its guest.

use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use sandplane_lifecycle::{NetworkPolicy, VmPlatform};
use sandplane_page_store::{PageStore, VmState};
use sandplane_vm::VmError;
use tokio::net::UnixStream;

use super::storage::FileStorage;

/// The pages and the run state of a VM process.
pub type ProcessVm = VmState<FileStorage>;
/// The pages of a VM process.
pub type ProcessPages = PageStore<FileStorage>;

/// What a VM process gives to its [`VmBackend`].
pub struct BackendContext {
    /// The backend reads and writes its pages, and follows its run state.
    pub vm: Arc<ProcessVm>,
    /// The VM's directory.
    pub directory: PathBuf,
    /// The platform of the guest that it will load, if the driver knows that.
    pub platform: Option<VmPlatform>,
}

/// A guest that changes no page until this is dropped.
pub struct PausedGuest {
    /// Its processor and device state.
    pub device_state: Bytes,
    /// Resumes the guest, as dropping it does. It fails if the memory no longer matches `device_state`.
    pub resume: Box<dyn FnOnce() -> Result<(), VmError> + Send>,
}

/// Executes the guest of a VM process. The process does the fencing, the paging and the captures.
///
/// All methods are called on one thread. Only [`Self::wait_for_reboot`] is ever cancelled.
#[async_trait]
pub trait VmBackend: Send + Sync {
    /// Makes the guest ready to run from `device_state` and the restored pages, for which it may
    /// wait. It is called at most once after each [`Self::unload_guest`].
    async fn load_guest(&self, device_state: Bytes) -> Result<(), VmError>;
    /// Discards a guest that is loading or loaded and has never run, because its restore starts
    /// over. That guest changes no page afterwards.
    fn unload_guest(&self);
    /// Returns the guest, if it is loaded.
    fn get_guest(&self) -> Option<Arc<dyn LoadedGuest>>;
    /// Implements [`Vm::set_network_policy`](sandplane_vm::Vm::set_network_policy), for this guest and
    /// later ones. Calls take effect in their order. A guest without a network ignores them.
    async fn set_network_policy(&self, _policy: NetworkPolicy) {}
    /// Implements [`Vm::wait_for_reboot`](sandplane_vm::Vm::wait_for_reboot). Returns `None` at once
    /// if the guest never reboots.
    async fn wait_for_reboot(&self, known_count: u64) -> Option<u64>;
}

/// A guest that a [`VmBackend`] has loaded. None of its futures is cancelled.
#[async_trait]
pub trait LoadedGuest: Send + Sync {
    /// Follows a `run` or a `freeze`. After a `freeze`, it returns once the guest has stopped.
    async fn apply_run_state(&self);
    /// Passes the guest's writes to the page store, as far as that needs no pause. Returns whether the
    /// store now has all of them.
    fn collect_writes(&self) -> bool;
    /// Pauses the guest, and passes all of its writes to the page store.
    async fn pause_guest(&self) -> Result<PausedGuest, VmError>;
    /// Serves a connection that carries one guest request. The guest refuses it with
    /// [`FROZEN_HEADER`](crate::FROZEN_HEADER).
    async fn serve_connection(&self, stream: UnixStream);
}
