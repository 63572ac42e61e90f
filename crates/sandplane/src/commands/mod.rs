//! One module per subcommand.

pub(crate) mod bench;
mod capacity;
pub(crate) mod chaos;
pub(crate) mod check;
pub(crate) mod coordinator;
pub(crate) mod demo;
pub(crate) mod dev;
pub(crate) mod driver;
pub(crate) mod e2b;
pub(crate) mod fleet;
mod guest_network;
mod history;
pub(crate) mod host;
pub(crate) mod load;
pub(crate) mod session;
pub(crate) mod sim;
mod sim_scenario;
pub(crate) mod store;
pub(crate) mod template;
pub(crate) mod token;
mod uploads;
