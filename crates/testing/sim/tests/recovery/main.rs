//! Scripts in which the coordinators' state goes back, or their view of the store is wrong.

#![allow(clippy::unwrap_used)]

mod backups;
mod integrity;
mod lost_log;
mod support;
