//! The flags that limit what a host's guests reach.

use std::net::SocketAddrV4;

use anyhow::Context;
use bytesize::ByteSize;
use clap::Args;
use sandplane_network::{AddressRange, DNS_PORT, GatewaySettings, StaticName, parse_name_servers};

use crate::arguments::parse_size;

const RESOLVER_CONFIG_PATH: &str = "/etc/resolv.conf";
const NO_DNS_SERVER: &str = "none";

#[derive(Args)]
pub(crate) struct GuestNetworkArguments {
    /// Addresses that guests may reach although they are private, local or denied, as IP[/BITS][:PORT]
    #[arg(long, env = "SANDPLANE_GUEST_ALLOW", value_name = "RANGES", value_delimiter = ',')]
    guest_allow: Vec<AddressRange>,
    /// Public addresses that guests may not reach, as IP[/BITS][:PORT]; 0.0.0.0/0 leaves only --guest-allow
    #[arg(long, env = "SANDPLANE_GUEST_DENY", value_name = "RANGES", value_delimiter = ',')]
    guest_deny: Vec<AddressRange>,
    /// DNS servers for guests' queries, as IP[:PORT], or `none` [default: those of /etc/resolv.conf]
    #[arg(long, env = "SANDPLANE_GUEST_DNS", value_name = "SERVERS", value_delimiter = ',', value_parser = parse_dns_server)]
    guest_dns: Vec<DnsServer>,
    /// Names that guests resolve without a DNS server; 127.0.0.1 is this host
    #[arg(long, env = "SANDPLANE_GUEST_NAMES", value_name = "NAME=IP", value_delimiter = ',')]
    guest_names: Vec<StaticName>,
    /// Limit on what a guest sends, and on what it receives, per second
    #[arg(long, env = "SANDPLANE_GUEST_BANDWIDTH", value_name = "SIZE", value_parser = parse_bandwidth,
        default_value = ByteSize(GatewaySettings::default().bytes_per_second).to_string())]
    guest_bandwidth: u64,
    /// Limit on a guest's outbound TCP connections
    #[arg(long, env = "SANDPLANE_GUEST_MAX_CONNECTIONS", value_name = "N", default_value_t = GatewaySettings::default().max_connections)]
    guest_max_connections: usize,
}

/// `None` stands for [`NO_DNS_SERVER`].
#[derive(Clone, Copy)]
struct DnsServer(Option<SocketAddrV4>);

fn parse_dns_server(text: &str) -> anyhow::Result<DnsServer> {
    let address =
        text.parse().or_else(|_| text.parse().map(|address| SocketAddrV4::new(address, DNS_PORT)));
    let address = (text != NO_DNS_SERVER).then_some(address).transpose();
    address.map(DnsServer).context("expected an IPv4 address with an optional port, or `none`")
}

fn parse_bandwidth(text: &str) -> anyhow::Result<u64> {
    let byte_count = parse_size(text).map_err(anyhow::Error::msg)?;
    anyhow::ensure!(byte_count > 0, "expected a size above 0");
    Ok(byte_count)
}

fn format_list(values: impl IntoIterator<Item: ToString>) -> toml::Value {
    Vec::from_iter(values.into_iter().map(|value| value.to_string())).into()
}

impl GuestNetworkArguments {
    /// `configured_ranges` are the addresses that the host's other flags name.
    pub(crate) fn create_settings(&self, configured_ranges: Vec<AddressRange>) -> GatewaySettings {
        let dns_servers = match self.guest_dns.is_empty() {
            true => read_system_dns_servers(),
            false => self.guest_dns.iter().filter_map(|server| server.0).collect(),
        };
        GatewaySettings {
            allowed_ranges: self.guest_allow.clone(),
            denied_ranges: [&configured_ranges[..], &self.guest_deny].concat(),
            cluster_ranges: Vec::new(),
            dns_servers,
            static_names: self.guest_names.clone(),
            bytes_per_second: self.guest_bandwidth,
            max_connections: self.guest_max_connections,
        }
    }

    /// Returns these flags as the settings of a host's configuration file.
    pub(crate) fn to_host_settings(&self) -> toml::Table {
        let format_server = |server: &DnsServer| {
            server.0.map_or(NO_DNS_SERVER.into(), |address| address.to_string())
        };
        let values = [
            ("guest_allow", format_list(&self.guest_allow)),
            ("guest_deny", format_list(&self.guest_deny)),
            ("guest_dns", format_list(self.guest_dns.iter().map(format_server))),
            ("guest_names", format_list(&self.guest_names)),
            ("guest_bandwidth", format!("{}B", self.guest_bandwidth).into()),
            ("guest_max_connections", self.guest_max_connections.to_string().into()),
        ];
        let values = values
            .into_iter()
            .filter(|(_, value)| value.as_array().is_none_or(|list| !list.is_empty()));
        values.map(|(name, value)| (name.to_owned(), value)).collect()
    }
}

fn read_system_dns_servers() -> Vec<SocketAddrV4> {
    let servers = parse_name_servers(&String::from_utf8_lossy(
        &std::fs::read(RESOLVER_CONFIG_PATH).unwrap_or_default(),
    ));
    if servers.is_empty() {
        tracing::warn!(
            "{RESOLVER_CONFIG_PATH} names no IPv4 server, so guests have no DNS; set --guest-dns"
        );
    }
    servers
}
