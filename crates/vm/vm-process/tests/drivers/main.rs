//! Tests of the `VmDriver` contract against both drivers, and of what is specific to each.

#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_macros,
    clippy::unwrap_used,
    reason = "these tests use real time and processes"
)]

mod contract;
mod machines;
mod process;
mod simulated;
mod support;
mod throughput;
