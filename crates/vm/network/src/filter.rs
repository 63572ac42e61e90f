//! Which destinations the operator and the session allow. These functions are pure.

use std::net::{Ipv4Addr, SocketAddrV4};

use ipnet::Ipv4Net;
use sandplane_lifecycle::{DomainName, NetworkPolicy};

use crate::{GATEWAY_ADDRESS, GatewaySettings};

const fn create_range(octets: [u8; 4], prefix_length: u8) -> Ipv4Net {
    Ipv4Net::new_assert(Ipv4Addr::from_octets(octets), prefix_length)
}

const NON_PUBLIC_RANGES: [Ipv4Net; 11] = [
    // Linux connects 0.0.0.0 to the host itself.
    create_range([0, 0, 0, 0], 8),
    create_range([10, 0, 0, 0], 8),
    create_range([100, 64, 0, 0], 10),
    create_range([127, 0, 0, 0], 8),
    // Azure's platform services.
    create_range([168, 63, 129, 16], 32),
    create_range([169, 254, 0, 0], 16),
    create_range([172, 16, 0, 0], 12),
    create_range([192, 0, 0, 0], 24),
    create_range([192, 168, 0, 0], 16),
    create_range([198, 18, 0, 0], 15),
    // Multicast, reserved and broadcast addresses.
    create_range([224, 0, 0, 0], 3),
];
/// A guest that may reach a public resolver can resolve any name. E2B's guests use this one.
const PUBLIC_RESOLVER: Ipv4Addr = Ipv4Addr::new(8, 8, 8, 8);
/// On these ports the client sends first, so waiting for a server name delays no connection.
const WEB_PORTS: [u16; 2] = [80, 443];

/// Returns false for the addresses that no guest reaches by default.
pub fn is_public_address(address: Ipv4Addr) -> bool {
    !NON_PUBLIC_RANGES.iter().any(|range| range.contains(&address))
}

/// Returns whether the operator lets guests connect to `address`, as the host sees it.
pub(crate) fn is_reachable(settings: &GatewaySettings, address: SocketAddrV4) -> bool {
    let mut denied_ranges = settings.denied_ranges.iter().chain(&settings.cluster_ranges);
    let is_denied =
        !is_public_address(*address.ip()) || denied_ranges.any(|range| range.contains(address));
    !is_denied || settings.allowed_ranges.iter().any(|range| range.contains(address))
}

/// Returns whether `address` is one of the cluster's, and the operator has made no exception for it.
pub(crate) fn is_refused_cluster_address(
    settings: &GatewaySettings,
    address: SocketAddrV4,
) -> bool {
    settings.cluster_ranges.iter().any(|range| range.contains(address))
        && !is_reachable(settings, address)
}

/// A guest has its own loopback interface, so it names the host's by the gateway's address.
pub(crate) fn to_host_address(address: SocketAddrV4) -> SocketAddrV4 {
    match *address.ip() {
        GATEWAY_ADDRESS => SocketAddrV4::new(Ipv4Addr::LOCALHOST, address.port()),
        _ => address,
    }
}

/// The inverse of [`to_host_address`].
pub(crate) fn to_guest_address(address: Ipv4Addr) -> Ipv4Addr {
    if address == Ipv4Addr::LOCALHOST { GATEWAY_ADDRESS } else { address }
}

/// Returns whether `policy` allows `address`, whatever its names are.
pub(crate) fn allows_address(policy: &NetworkPolicy, address: Ipv4Addr) -> bool {
    policy.allow_out.contains_address(address)
        || (policy.allow_internet_access && !policy.deny_out.contains_address(address))
}

/// Returns whether a query for `name` may leave the host, where it could carry data. `None` stands
/// for every name.
pub(crate) fn allows_query(policy: &NetworkPolicy, name: Option<&DomainName>) -> bool {
    let is_denied =
        name.map_or(policy.deny_out.has_names(), |name| policy.deny_out.contains_name(name));
    name.is_some_and(|name| policy.allow_out.contains_name(name))
        || (!is_denied && allows_address(policy, PUBLIC_RESOLVER))
}

/// What the gateway knows about the server of a TCP connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum ServerName {
    Unread,
    /// The first bytes are neither TLS nor HTTP, or name no domain.
    Absent,
    /// The guest has sent this name, and has chosen the address.
    Claimed(DomainName),
    /// The gateway has resolved this name to the address.
    Resolved(DomainName),
}

/// What a policy requires for a TCP connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Allow,
    Refuse,
    ReadName,
    /// Only an address of this name is allowed.
    Resolve(DomainName),
}

/// Applies `policy` to a TCP connection to `address`, as the guest sees it.
pub(crate) fn check_connection(
    policy: &NetworkPolicy,
    address: SocketAddrV4,
    name: &ServerName,
) -> Verdict {
    let NetworkPolicy { allow_out, deny_out, .. } = policy;
    if allow_out.contains_address(*address.ip()) {
        return Verdict::Allow;
    }
    if allows_address(policy, *address.ip()) {
        return match name {
            ServerName::Unread if deny_out.has_names() && WEB_PORTS.contains(&address.port()) => {
                Verdict::ReadName
            }
            ServerName::Claimed(name) | ServerName::Resolved(name)
                if deny_out.contains_name(name) && !allow_out.contains_name(name) =>
            {
                Verdict::Refuse
            }
            _ => Verdict::Allow,
        };
    }
    match name {
        ServerName::Unread if allow_out.has_names() => Verdict::ReadName,
        ServerName::Claimed(name) if allow_out.contains_name(name) => {
            Verdict::Resolve(name.clone())
        }
        ServerName::Resolved(name) if allow_out.contains_name(name) => Verdict::Allow,
        _ => Verdict::Refuse,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::ServerName::{Absent, Claimed, Resolved, Unread};
    use super::Verdict::{Allow, ReadName, Refuse, Resolve};
    use super::*;

    fn parse<T: std::str::FromStr<Err: std::fmt::Debug>>(text: &str) -> T {
        text.parse().unwrap()
    }

    fn create_policy(allow_out: &[&str], deny_out: &[&str]) -> NetworkPolicy {
        serde_json::from_value(json!({ "allow_out": allow_out, "deny_out": deny_out })).unwrap()
    }

    #[test]
    fn only_public_addresses_are_reachable_by_default() {
        let is_allowed = |text| {
            let address = to_host_address(SocketAddrV4::new(parse(text), 80));
            is_reachable(&GatewaySettings::default(), address)
        };
        let refused = "0.0.0.0 0.1.2.3 10.255.255.255 100.100.100.200 127.0.0.1 127.255.0.1 \
                       168.63.129.16 169.254.169.254 172.16.0.0 172.31.255.255 192.0.0.1 192.0.0.192 \
                       192.168.1.1 198.19.0.1 224.0.0.1 240.0.0.1 255.255.255.255";
        refused.split(' ').for_each(|text| assert!(!is_allowed(text), "{text}"));
        let allowed = "1.0.0.0 11.0.0.0 100.128.0.0 172.15.255.255 172.32.0.0 223.255.255.255";
        allowed.split(' ').for_each(|text| assert!(is_allowed(text), "{text}"));
    }

    #[test]
    fn operator_lists_add_and_remove_addresses() {
        let settings = GatewaySettings {
            allowed_ranges: ["127.0.0.1:8080", "10.1.0.0/16", "203.0.113.9:443"].map(parse).into(),
            denied_ranges: vec![parse("203.0.113.0/24")],
            cluster_ranges: vec![parse("198.51.100.1")],
            ..GatewaySettings::default()
        };
        for (text, expected) in [
            ("192.0.0.1:8080", true),
            ("192.0.0.1:8081", false),
            ("10.1.2.3:22", true),
            ("10.2.0.1:22", false),
            ("203.0.113.9:443", true),
            ("203.0.113.9:7400", false),
            ("198.51.100.1:22", false),
            ("198.51.100.2:22", true),
        ] {
            assert_eq!(is_reachable(&settings, to_host_address(parse(text))), expected, "{text}");
        }
    }

    #[test]
    fn allowed_name_admits_only_the_address_that_the_gateway_resolves() {
        let policy = create_policy(&["git.example", "192.0.2.0/24"], &["0.0.0.0/0"]);
        let (listed, other) =
            (parse::<DomainName>("git.example"), parse::<DomainName>("a.example"));
        for (address, name, expected) in [
            ("192.0.2.1:22", Unread, Allow),
            ("203.0.113.1:8443", Unread, ReadName),
            ("203.0.113.1:443", Absent, Refuse),
            ("203.0.113.1:443", Claimed(other.clone()), Refuse),
            ("203.0.113.1:443", Resolved(other), Refuse),
            ("203.0.113.1:443", Claimed(listed.clone()), Resolve(listed.clone())),
            ("203.0.113.1:443", Resolved(listed), Allow),
        ] {
            assert_eq!(check_connection(&policy, parse(address), &name), expected, "{name:?}");
        }
        assert_eq!(
            check_connection(&NetworkPolicy::CLOSED, parse("192.0.2.1:80"), &Unread),
            Refuse
        );
    }

    #[test]
    fn denied_name_is_refused_unless_it_is_also_allowed() {
        let policy = create_policy(&["git.example"], &["*.example"]);
        for (port, name, expected) in [
            (22, Unread, Allow),
            (443, Unread, ReadName),
            (443, Absent, Allow),
            (443, Claimed(parse("a.example")), Refuse),
            (443, Claimed(parse("git.example")), Allow),
        ] {
            let address = SocketAddrV4::new(parse("203.0.113.1"), port);
            assert_eq!(check_connection(&policy, address, &name), expected, "{name:?}");
        }
    }

    #[test]
    fn restricted_guest_resolves_only_allowed_names() {
        for (policy, expected) in [
            (NetworkPolicy::default(), [true, true, true]),
            (NetworkPolicy::CLOSED, [false, false, false]),
            (create_policy(&["git.example"], &["0.0.0.0/0"]), [true, false, false]),
            (create_policy(&["8.8.8.8"], &["0.0.0.0/0"]), [true, true, true]),
            (create_policy(&[], &["git.example"]), [false, true, false]),
        ] {
            let names = [Some(parse("git.example")), Some(parse("a.example")), None];
            assert_eq!(names.map(|name| allows_query(&policy, name.as_ref())), expected);
        }
    }
}
