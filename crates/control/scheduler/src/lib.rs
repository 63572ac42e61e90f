//! The placement policy. No I/O, async or clock.
//!
//! It runs in the replica that proposes a command, and never during replay. So it can change without a
//! rules version, and may use what only that replica knows.
//!
//! - [`Scheduler`] ranks the hosts for a new VM.
//! - [`health`] turns observations of a host into its faults.
//! - [`RestoreWatches`] says when a restore is overdue, and [`list_move_targets`] where it can go.

mod adaptive_delay;
pub mod health;
mod move_targets;
mod ranking;
mod restore_watch;
mod score;
mod turnover;
mod zones;

pub use self::move_targets::{list_move_targets, should_move_to};
pub use self::ranking::Scheduler;
pub use self::restore_watch::{MAX_CHECK_INTERVAL, RestoreWatch, RestoreWatches};
