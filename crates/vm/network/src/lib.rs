//! The gateway through which a guest reaches other machines (R37).
//!
//! It ends the guest's TCP connections, UDP flows and DNS queries in user space, and opens an ordinary
//! socket for each, so the host needs no privilege, device or firewall rule.
//!
//! ```text
//! guest ── Ethernet frames ──▶ Gateway ──▶ session's policy ──▶ lease, operator's filter ──▶ HostNetwork
//! ```
//!
//! [`Gateway`] takes its time and its sockets from a [`HostNetwork`], so the simulator runs it too.
//! [`run_gateway_process`] runs it on real sockets.

mod dns;
mod dns_attempt;
mod dns_stream;
mod egress;
mod filter;
mod gateway;
mod host;
mod link;
mod process;
mod resolutions;
mod server_name;
mod settings;
mod tcp;
mod token_bucket;
mod udp;

pub use filter::is_public_address;
pub use gateway::Gateway;
pub use host::{HostNetwork, HostSocket, Transport};
pub use link::{GATEWAY_ADDRESS, GUEST_ADDRESS, GUEST_MAC_ADDRESS, MTU, encode_udp_frame};
pub use process::{GatewayCommand, run_gateway_process};
pub use settings::{
    AddressRange, DNS_PORT, GatewaySettings, InvalidSetting, StaticName, parse_name_servers,
};
