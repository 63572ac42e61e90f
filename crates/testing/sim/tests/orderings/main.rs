//! Event orderings that have lost or stranded sandboxes in similar systems, each forced on a
//! simulated cluster with all invariants on.

#![allow(clippy::unwrap_used)]

mod activity;
mod archive_waits;
mod batches;
mod cleanup;
mod damage;
mod drains;
mod duplicates;
mod expiry;
mod handles;
mod host_disks;
mod keys;
mod loading;
mod migrations;
mod moves;
mod node_loss;
mod page_faults;
mod peers;
mod pin_evidence;
mod pins;
mod pressure;
mod quorum;
mod refusals;
mod restarts;
mod rewrite_parts;
mod saving;
mod script;
mod sizes;
mod slow_disks;
mod unreported;
mod unsaved_age;
mod upgrades;
mod uploads;
mod wrong_store;
