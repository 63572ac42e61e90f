//! Load generators and the history checker: one implementation for real and simulated clusters.
//!
//! [`run_workload`] runs a [`file::Workload`] in an [`Environment`]. Every request of a load goes
//! through a [`Recorder`], which checks it against the promises as it completes and can write the
//! history to a file for [`check_history`]. `workloads/README.md` is the manual.

mod audit;
mod capture;
mod checker;
mod content;
mod environment;
pub mod file;
mod generator;
pub mod history;
mod progress;
mod random;
mod recorded_session;
mod recorder;
pub mod report;
mod run;

pub use capture::GeneratedCapture;
pub use checker::{CheckReport, Promise, Rule, Violation, check_history};
pub use content::{Entropy, Extent, Fill, Image};
pub use environment::{Environment, EnvironmentError, StoreUsage};
pub use generator::{DataScale, InitialPeriod, InitialSession, Population, TemplateImage};
pub use progress::RunProgress;
pub use random::{RandomLoad, RandomLoadConfig};
pub use recorded_session::{GuestRoute, RecordedSession};
pub use recorder::Recorder;
pub use run::{RunContext, RunError, run_workload};
