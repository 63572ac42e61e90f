//! Tests of the snapshot engine against a model VM and a faulty store, in simulated time.

// Test support code outside `#[test]` functions is not covered by `allow-unwrap-in-tests`.
#![allow(clippy::unwrap_used)]

mod cache;
mod corruption;
mod discovery;
mod fixture;
mod forks;
mod generations;
mod images;
mod lazy;
mod marker;
mod model;
mod scheduling;
mod store;
mod uploads;
mod working_sets;
