//! Clusters of replicas on the deterministic runtime.

#![allow(clippy::unwrap_used, reason = "test helpers fail by panicking")]

mod cluster;
mod operation;
mod planted;
mod recovery;
mod restarts;
mod storage;
mod sweep;
