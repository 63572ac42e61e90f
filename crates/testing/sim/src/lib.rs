//! Deterministic simulation of a whole cluster.
//!
//! A [`ClusterSimulation`] runs the production coordinator, host agent, snapshot engine and client
//! on `sandplane-runtime-sim`, and checks the five promises whenever a VM, the object store or the
//! committed state changes. [`inject_faults`] applies a list of [`Fault`]s to it. [`swarm`] is the
//! scenario in which the seed picks the configuration and the faults, and [`run_sweep`] runs many
//! seeds on all cores. See `docs/testing.md#simulation`.

mod archive_check;
mod bucket_move;
mod cluster;
mod config;
mod damage;
mod fault;
pub mod fleet;
mod foreign;
mod history;
pub mod host_messages;
mod html;
mod injector;
mod metrics;
mod monitor;
mod node;
mod obstacles;
mod operator;
mod peer_links;
mod planted_bugs;
mod recovery;
mod report;
mod settling;
mod shrink;
mod simulation;
pub mod swarm;
mod sweep;
mod template;
mod testpoints;
mod timeline;

pub use cluster::{Cluster, create_token};
pub use config::{ClusterConfig, RunOptions};
pub use fault::{DiskFault, Fault, FaultKind, MessageFault, Node, ObjectClass, Trigger};
pub use html::render_report;
pub use injector::inject_faults;
pub use metrics::{Annotation, Metrics, Restore, Sample, Span};
pub use planted_bugs::{Detection, PLANTED_BUGS, PlantedBug};
pub use report::{Coverage, Invariant, RunReport, Violation};
pub use settling::compute_settling_bound;
pub use shrink::shrink_faults;
pub use simulation::ClusterSimulation;
pub use sweep::run_sweep;
pub use timeline::TimelineEntry;
