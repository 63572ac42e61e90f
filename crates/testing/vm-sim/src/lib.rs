//! An in-memory VM driver for the simulator.
//!
//! A [`VmMachine`] holds the VMs of one simulated machine. It outlives host agents and gives each
//! its own driver instance. The VMs run the same guest as the process driver's. An idle VM has no
//! task and no timer, even with background writes, unless its guest sends datagrams.

mod config;
mod driver;
mod event;
mod handle;
mod machine;
mod network;
mod storage;
mod vm;

pub use config::{Faults, Latencies, MachineConfig, PageCosts};
pub use event::{LeaseObserver, Observer, VmEvent};
pub use machine::{DiskImage, DiskLoss, VmMachine};
pub use network::PUBLIC_SERVERS;
pub use vm::SimVm;
