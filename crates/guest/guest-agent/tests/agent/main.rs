//! Tests of the agent's routes, with a temporary home directory and the current user's ids.

#![allow(clippy::unwrap_used, clippy::disallowed_methods, reason = "tests on a real machine")]

mod connections;
mod durability;
mod files;
mod fixture;
mod metrics;
mod output;
mod ports;
mod processes;
mod readers;
mod restarts;
mod uploads;
mod watches;
