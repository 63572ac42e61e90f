//! A gateway between a simulated guest and simulated sockets, in virtual time. No test opens a socket.

#![allow(clippy::unwrap_used, reason = "helpers of tests")]

mod dns;
mod faults;
mod fixture;
mod host;
mod limits;
mod streams;
