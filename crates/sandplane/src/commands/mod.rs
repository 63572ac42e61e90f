//! One module per subcommand.

pub(crate) mod batch;
#[cfg(feature = "tools")]
pub(crate) mod bench;
mod capacity;
pub(crate) mod cell;
#[cfg(feature = "tools")]
pub(crate) mod chaos;
#[cfg(feature = "tools")]
pub(crate) mod check;
mod cluster_addresses;
pub(crate) mod coordinator;
mod copy;
pub(crate) mod demo;
pub(crate) mod dev;
pub(crate) mod driver;
pub(crate) mod e2b;
mod exec;
pub(crate) mod fleet;
mod fork;
mod guest_agent;
mod guest_network;
mod history;
pub(crate) mod host;
#[cfg(feature = "tools")]
pub(crate) mod load;
pub(crate) mod router;
pub(crate) mod session;
#[cfg(feature = "tools")]
pub(crate) mod sim;
#[cfg(feature = "tools")]
mod sim_scenario;
pub(crate) mod snapshot;
pub(crate) mod store;
pub(crate) mod template;
pub(crate) mod tenant;
pub(crate) mod token;
mod uploads;
