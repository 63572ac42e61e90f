//! Routers, coordinators and synthetic hosts of several small cells, on the simulated runtime.

#![allow(clippy::unwrap_used, reason = "a failure of the fixture fails the test")]

mod catalog;
mod fixture;
mod names;
mod removals;
mod routing;
mod suspensions;
mod uniqueness;
