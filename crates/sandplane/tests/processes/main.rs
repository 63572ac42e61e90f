//! Integration tests on real processes. Each test starts its own cluster on free loopback ports.

#![allow(clippy::unwrap_used, reason = "test helpers")]
#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_macros,
    reason = "these tests use real time"
)]

mod api;
mod backup;
mod bad_input;
mod bench;
mod cache;
mod cells;
mod chaos;
mod checkpoints;
mod commands;
mod configuration;
mod credentials;
mod deployment;
mod dev;
mod diagnostics;
mod e2b;
mod eviction;
mod exec;
mod failures;
mod forks;
mod host_faults;
mod idempotency;
mod inspection;
mod leases;
mod migration;
mod overload;
mod paging;
mod peers;
mod pins;
mod replicas;
mod roll;
mod rolling_upgrade;
mod support;
mod templates;
mod tenants;
mod tls;
mod upgrade;
mod verdicts;
mod verify;
mod zone_loss;
