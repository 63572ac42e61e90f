//! Tests of the store over loopback sockets.

#![allow(
    clippy::disallowed_methods,
    clippy::unwrap_used,
    reason = "these tests run on real sockets and files"
)]

mod api;
mod fixture;
mod storage;
mod throttling;
