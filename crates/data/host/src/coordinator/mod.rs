//! The agent's messages to the coordinators.

pub(crate) mod evidence;
pub(crate) mod foreign_vms;
pub(crate) mod handler;
mod inventory;
pub mod link;
pub(crate) mod log_position;
pub(crate) mod registration;
pub(crate) mod report_schedule;
pub(crate) mod reporter;
mod upload_speed;
