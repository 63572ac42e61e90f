//! Load generators and the history checker: one implementation for real and simulated clusters.
//!
//! Every request of a load goes through a [`Recorder`], which checks it against the promises as it
//! completes and can write the history to a file for [`check_history`].

mod audit;
mod checker;
mod content;
pub mod history;
mod random;
mod recorded_session;
mod recorder;

pub use checker::{CheckReport, Promise, Rule, Violation, check_history};
pub use content::{Entropy, Extent, Fill, Image};
pub use random::{RandomLoad, RandomLoadConfig};
pub use recorded_session::{GuestRoute, RecordedSession};
pub use recorder::Recorder;
