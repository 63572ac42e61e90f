//! A replicated state machine on `openraft` that runs on any [`sandplane_runtime::Runtime`].
//!
//! Implement [`StateMachine`], start one [`Replica`] per member and serve its router. The members
//! form a cluster by themselves, and a member that returns with an empty or rolled-back disk
//! catches up before it votes. `docs/architecture.md#replication` describes the protocol and the files.

mod appends;
mod applier;
mod bulk_timeout;
mod compaction;
mod config;
mod error;
mod executor;
mod failover;
mod floor;
mod forwarding;
mod image;
#[cfg(test)]
mod image_tests;
mod log;
mod machine;
#[cfg(test)]
mod message_tests;
mod messages;
mod network;
mod node;
mod proposals;
mod reads;
mod replica;
mod restart_proof;
mod seen;
mod server;
mod slowdown;
mod snapshots;
mod state_lock;
mod supervisor;
mod transfer;
mod types;

pub use config::{ReplicaConfig, Tuning};
pub use error::{FormatError, ReplicaError, StartError};
pub use executor::Watched;
pub use image::{Backup, ChecksumVerifier, Format};
pub use log::{CommandId, CommittedCommand};
pub use machine::{Applied, OnApply, StateMachine};
pub use proposals::MAX_COMMAND_BYTES;
pub use replica::{Replica, ReplicaStatus};
pub use restart_proof::RestartProof;
pub use snapshots::has_stored_state;
