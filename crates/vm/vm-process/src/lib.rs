//! A VM driver whose VMs are processes. Each holds a page store, and a [`VmBackend`] for its guest.
//!
//! The process table, not the data directory, says which VMs are alive: each VM's command line
//! names its host and its key. The agent reaches a VM through abstract Unix sockets and reads its
//! files only through descriptors that the VM passes. An erased or rolled-back data directory
//! therefore neither hides a VM nor changes its contents.

#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_macros,
    reason = "this crate manages real processes and never runs under the simulator"
)]

mod agents;
mod capture;
mod child;
mod connection;
mod direct_install;
mod directory;
mod driver;
mod file_writer;
mod hardware;
mod identity;
mod install_mapping;
mod inventory;
mod key_lock;
mod page_file;
mod pager;
mod process;
mod shared_page;
mod userfaultfd;
mod vm;
mod wire;

pub use child::{
    BackendContext, LOST_PAGES_EXIT_CODE, LoadedGuest, MemoryBacking, PausedGuest, ProcessPages,
    ProcessVm, VmBackend, exit_vm_process, run_backend_process, run_vm_process,
};
pub use directory::list_vm_directories;
pub use driver::{OWN_EXECUTABLE, ProcessDriver, ProcessDriverConfig};
pub use inventory::{VmProcess, find_vm_processes, require_adoptable_vms, terminate_all_vms};
pub use page_file::poll_writeback_error;
pub use userfaultfd::{MemoryFault, Userfaultfd};
pub use wire::FROZEN_HEADER;
