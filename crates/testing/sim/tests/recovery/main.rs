//! Scripts in which the coordinators' state goes back, their view of the store is wrong, or records
//! are removed.

#![allow(clippy::unwrap_used)]

mod acceptances;
mod answers;
mod archive;
mod archive_comparison;
mod backups;
mod bucket_moves;
mod destinations;
mod forks;
mod former_buckets;
mod imports;
mod integrity;
mod inventories;
mod keys;
mod large_state;
mod lost_log;
mod outdated_archive;
mod removals;
mod replay;
mod rollback_policy;
mod slow_store;
mod support;
