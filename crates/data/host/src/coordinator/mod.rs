//! The agent's messages to the coordinators.

pub(crate) mod client;
pub(crate) mod heartbeat;
pub(crate) mod registration;
pub(crate) mod report_schedule;
pub(crate) mod reporter;
