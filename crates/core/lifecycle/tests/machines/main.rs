//! Tests of the pure state machines. The simulator tests them together, under faults.

mod bad_input;
mod catalog;
mod checkpoints;
mod departures;
mod encoding;
mod every_command;
mod expiry;
mod extreme_values;
mod fixture;
mod hosts;
mod idempotency;
mod integrity;
mod leases;
mod names;
mod placement;
mod recovery;
mod released_transitions;
mod resumes;
mod retention;
mod rules;
mod sessions;
mod sizes;
mod templates;
mod tombstones;
mod vm;
