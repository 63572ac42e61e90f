//! Runs three coordinators, the hosts and the store as child processes on 127.0.0.1.
//!
//! `sandplane dev`, `demo`, `bench` and the integration tests all start their cluster here.
//! `docs/configuration.md` describes the directory layout.

mod cluster;
mod description;
mod error;
mod files;
mod host_links;
mod layout;
mod node;
mod options;
mod processes;
mod readiness;
mod region;
mod saving;

pub use cluster::LocalCluster;
pub use description::{ClusterDescription, NodeDescription, StoreAccess};
pub use error::ClusterError;
pub use files::{generate_secret, read_secret_file, read_text_file, read_token_file};
pub use host_links::HostLinks;
pub use layout::{PortReservation, has_used_external_store};
pub use options::{BUCKET, ClusterOptions, ProxyFactory, REGION, STORE_ACCESS_KEY_ID, STORE_ID};
pub use processes::find_vm_pids;
pub use region::{ROUTER_ID, get_cell_directory};
