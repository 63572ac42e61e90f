//! Tests of the pure state machines. The simulator tests them together, under faults.

mod bad_input;
mod checkpoints;
mod encoding;
mod fixture;
mod hosts;
mod leases;
mod names;
mod placement;
mod recovery;
mod retention;
mod sessions;
mod vm;
