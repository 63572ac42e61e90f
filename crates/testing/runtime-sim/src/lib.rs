//! Deterministic implementations of the `sandplane-runtime` traits.
//!
//! One [`Simulation`] runs machines, their processes and disks, a network and object stores on the
//! calling thread. The seed decides every latency, fault and choice among ready tasks, so a run
//! can be replayed exactly. Simulations share no state, and may run in parallel on other threads.
//!
//! ```
//! use sandplane_runtime::Body;
//! use sandplane_runtime_sim::Simulation;
//!
//! let simulation = Simulation::new(7);
//! let server = simulation.start_process("server");
//! let router = axum::Router::new().route("/", axum::routing::get(async || "hello"));
//! server.serve("http://server", router);
//!
//! let client = simulation.start_process("client").runtime();
//! let request = http::Request::get("http://server/").body(Body::empty()).unwrap();
//! let response = simulation.block_on(client.send(request)).unwrap();
//! assert!(response.status().is_success());
//! ```

mod body;
mod connect;
mod disk;
mod executor;
mod inode;
mod machine;
mod message_stream;
mod network;
mod object_table;
mod panics;
mod process;
mod simulation;
mod store;
mod store_client;
mod store_connections;
mod store_damage;
mod timers;
mod transport;

pub use disk::{DiskConfig, DiskImage, DiskThrottle, SimDisk};
pub use machine::{CpuConfig, Machine, MachineConfig};
pub use network::{Message, MessageAction, Network, NetworkConfig};
pub use process::Process;
pub use simulation::{Failure, Simulation, World};
pub use store::{
    Bottleneck, SimStore, StoreConfig, StoreEvent, StoreFaults, StoreTransfer, TransferCost,
};
pub use store_damage::ObjectDamage;
