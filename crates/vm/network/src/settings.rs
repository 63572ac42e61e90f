//! The operator's settings, which apply to every guest of a host.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::str::FromStr;

use ipnet::Ipv4Net;
use sandplane_lifecycle::DomainName;
use serde::{Deserialize, Serialize};

/// The port of DNS servers.
pub const DNS_PORT: u16 = 53;

/// The text of a setting is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidSetting {
    /// It is no [`AddressRange`].
    #[error(
        "expected an IPv4 address or CIDR range with an optional port, such as 10.1.0.0/16:443"
    )]
    AddressRange,
    /// It is no [`StaticName`].
    #[error("expected NAME=IPV4_ADDRESS")]
    StaticName,
}

/// Settings of a [`Gateway`](crate::Gateway).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewaySettings {
    /// Exceptions from `denied_ranges` and from the ranges that are not public.
    pub allowed_ranges: Vec<AddressRange>,
    /// Public addresses that are refused.
    pub denied_ranges: Vec<AddressRange>,
    /// The addresses of the cluster's nodes, which are also refused. They change while a gateway runs.
    pub cluster_ranges: Vec<AddressRange>,
    /// The servers that answer guests' queries. Without one, only `static_names` resolve.
    pub dns_servers: Vec<SocketAddrV4>,
    /// Names that the gateway resolves itself.
    pub static_names: Vec<StaticName>,
    /// Limit on a guest's bytes per second in each direction.
    pub bytes_per_second: u64,
    /// Limit on a guest's TCP connections.
    pub max_connections: usize,
}

impl Default for GatewaySettings {
    fn default() -> Self {
        Self {
            allowed_ranges: Vec::new(),
            denied_ranges: Vec::new(),
            cluster_ranges: Vec::new(),
            dns_servers: Vec::new(),
            static_names: Vec::new(),
            bytes_per_second: 32 << 20,
            max_connections: 512,
        }
    }
}

/// `ADDRESS[/PREFIX_LENGTH][:PORT]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressRange {
    network: Ipv4Net,
    port: Option<u16>,
}

impl AddressRange {
    pub(crate) fn contains(&self, address: SocketAddrV4) -> bool {
        self.network.contains(address.ip()) && self.port.is_none_or(|port| port == address.port())
    }
}

impl From<Ipv4Addr> for AddressRange {
    fn from(address: Ipv4Addr) -> Self {
        Self { network: address.into(), port: None }
    }
}

impl FromStr for AddressRange {
    type Err = InvalidSetting;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (network, port) = match text.trim().split_once(':') {
            Some((network, port)) => {
                (network, Some(port.parse().map_err(|_| InvalidSetting::AddressRange)?))
            }
            None => (text.trim(), None),
        };
        let network = network.parse().or_else(|_| network.parse::<Ipv4Addr>().map(Ipv4Net::from));
        Ok(Self { network: network.map_err(|_| InvalidSetting::AddressRange)?, port })
    }
}

impl std::fmt::Display for AddressRange {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}", self.network)?;
        self.port.map_or(Ok(()), |port| write!(formatter, ":{port}"))
    }
}

/// `NAME=ADDRESS`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StaticName {
    pub(crate) name: DomainName,
    /// The address as the host sees it.
    pub(crate) address: Ipv4Addr,
}

impl FromStr for StaticName {
    type Err = InvalidSetting;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_parts = |(name, address): (&str, &str)| {
            Some(Self { name: name.parse().ok()?, address: address.parse().ok()? })
        };
        text.trim().split_once('=').and_then(parse_parts).ok_or(InvalidSetting::StaticName)
    }
}

impl std::fmt::Display for StaticName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}={}", self.name.as_str(), self.address)
    }
}

/// Returns the IPv4 servers in the text of a `resolv.conf`.
pub fn parse_name_servers(text: &str) -> Vec<SocketAddrV4> {
    let parse_line = |line: &str| {
        let value = line.strip_prefix("nameserver")?.split(['#', ';']).next()?;
        Some(SocketAddrV4::new(value.split_whitespace().next()?.parse().ok()?, DNS_PORT))
    };
    text.lines().filter_map(parse_line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_ipv4_name_servers_are_read() {
        let text = "#nameserver 192.0.2.1\nnameserver\t192.0.2.2 # a\r\nnameserver ::1\nsearch a\n";
        assert_eq!(parse_name_servers(text), ["192.0.2.2:53".parse().unwrap()]);
    }

    #[test]
    fn invalid_range_is_refused() {
        for text in ["", "10.0.0.0/33", "10.0.0.1:", "10.0.0.1:65536", "::1", "a.example"] {
            assert_eq!(text.parse::<AddressRange>(), Err(InvalidSetting::AddressRange), "{text:?}");
        }
    }
}
