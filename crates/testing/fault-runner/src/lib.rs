//! Injects seeded faults into a local cluster of real processes under load, and checks the
//! promises. `docs/testing.md#faults-on-real-processes` lists the faults and the checks.
//!
//! A run is a series of rounds. In each, clients use new sessions while `injector` executes a
//! `schedule` of faults and `losses` compares every reported loss with what was really done. Then
//! all faults end, and `checks` verifies settling, contents and cleanup.

#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_macros,
    clippy::disallowed_types,
    reason = "this crate manages real processes and never runs under the simulator"
)]

mod checks;
mod directories;
mod injector;
mod losses;
mod migrations;
mod network;
mod proxy;
mod report;
mod runner;
mod schedule;
mod settings;
mod silences;

pub use report::{Failure, Report};
pub use runner::FaultRunner;
pub use schedule::FaultKind;
pub use settings::{RunnerConfig, create_template};
