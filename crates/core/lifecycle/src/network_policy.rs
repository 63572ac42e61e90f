//! Which destinations a session's guest may reach.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr};
use std::str::FromStr;
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize, Serializer};

const MAX_NAME_BYTES: usize = 253;
const MAX_LABEL_BYTES: usize = 63;

/// A policy, or a part of one, is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidNetworkPolicy {
    /// The text is no [`DomainName`].
    #[error("invalid domain name {0:?}: expected ASCII labels that dots separate")]
    Name(String),
    /// The text is no [`Destination`].
    #[error(
        "invalid destination {0:?}: expected an IP address, a CIDR range, an ASCII domain name or \
         *.DOMAIN, without a scheme, a port or a path"
    )]
    Destination(String),
    /// A list has this many destinations.
    #[error("a list has {0} destinations, but the limit is {max}", max = DestinationList::MAX_LENGTH)]
    Length(usize),
}

/// Returns as much of `text` as an error message shows.
fn truncate_text(text: &str) -> String {
    text.chars().take(MAX_NAME_BYTES + 1).collect()
}

/// A host name in lower case, without a trailing dot.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct DomainName(String);

impl DomainName {
    /// Returns the name.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for DomainName {
    type Err = InvalidNetworkPolicy;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let name = text.strip_suffix('.').unwrap_or(text);
        let is_label = |label: &str| {
            (1..=MAX_LABEL_BYTES).contains(&label.len())
                && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
        };
        // A mistyped address must not count as a name.
        let is_numeric = |label: &str| label.bytes().all(|byte| byte.is_ascii_digit());
        let is_valid = name.len() <= MAX_NAME_BYTES
            && name.split('.').all(is_label)
            && !name.rsplit('.').take(1).all(is_numeric);
        match is_valid {
            true => Ok(Self(name.to_ascii_lowercase())),
            false => Err(InvalidNetworkPolicy::Name(truncate_text(text))),
        }
    }
}

impl TryFrom<String> for DomainName {
    type Error = InvalidNetworkPolicy;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

/// One entry of a [`NetworkPolicy`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Destination {
    /// One address.
    Address(IpAddr),
    /// A CIDR range.
    Range(IpNet),
    /// One name.
    Domain(DomainName),
    /// `*.DOMAIN`: its subdomains at any depth, but not the domain itself.
    Subdomains(DomainName),
}

impl FromStr for Destination {
    type Err = InvalidNetworkPolicy;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim();
        None.or_else(|| text.parse().ok().map(Self::Address))
            .or_else(|| text.parse().ok().map(Self::Range))
            .or_else(|| text.parse().ok().map(Self::Domain))
            .or_else(|| text.strip_prefix("*.")?.parse().ok().map(Self::Subdomains))
            .ok_or_else(|| InvalidNetworkPolicy::Destination(truncate_text(text)))
    }
}

impl TryFrom<String> for Destination {
    type Error = InvalidNetworkPolicy;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl fmt::Display for Destination {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Address(address) => address.fmt(formatter),
            Self::Range(range) => range.fmt(formatter),
            Self::Domain(name) => formatter.write_str(name.as_str()),
            Self::Subdomains(name) => write!(formatter, "*.{}", name.as_str()),
        }
    }
}

impl From<Destination> for String {
    fn from(destination: Destination) -> Self {
        destination.to_string()
    }
}

/// At most [`Self::MAX_LENGTH`] destinations. Clones share them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Vec<Destination>")]
pub struct DestinationList(Option<Arc<[Destination]>>);

impl Serialize for DestinationList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.as_slice().serialize(serializer)
    }
}

impl DestinationList {
    /// The limit on a list's length.
    pub const MAX_LENGTH: usize = 256;

    /// Returns the destinations in their original order.
    pub fn as_slice(&self) -> &[Destination] {
        self.0.as_deref().unwrap_or_default()
    }

    /// Returns whether an address or a range matches `address`.
    pub fn contains_address(&self, address: Ipv4Addr) -> bool {
        self.as_slice().iter().any(|destination| match destination {
            Destination::Address(listed) => *listed == address,
            Destination::Range(range) => range.contains(&IpAddr::V4(address)),
            Destination::Domain(_) | Destination::Subdomains(_) => false,
        })
    }

    /// Returns whether a domain or a wildcard matches `name`.
    pub fn contains_name(&self, name: &DomainName) -> bool {
        self.as_slice().iter().any(|destination| match destination {
            Destination::Domain(listed) => listed == name,
            Destination::Subdomains(parent) => {
                name.0.strip_suffix(&parent.0).is_some_and(|prefix| prefix.ends_with('.'))
            }
            Destination::Address(_) | Destination::Range(_) => false,
        })
    }

    /// Returns whether the list has a domain or a wildcard.
    pub fn has_names(&self) -> bool {
        let is_name =
            |entry| matches!(entry, &Destination::Domain(_) | &Destination::Subdomains(_));
        self.as_slice().iter().any(is_name)
    }
}

impl TryFrom<Vec<Destination>> for DestinationList {
    type Error = InvalidNetworkPolicy;

    fn try_from(destinations: Vec<Destination>) -> Result<Self, Self::Error> {
        match destinations.len() {
            0 => Ok(Self(None)),
            1..=Self::MAX_LENGTH => Ok(Self(Some(destinations.into()))),
            length => Err(InvalidNetworkPolicy::Length(length)),
        }
    }
}

/// A session's limits on outbound connections, within those of the host's operator. The default has
/// none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkPolicy {
    /// Whether a destination that neither list matches is allowed.
    pub allow_internet_access: bool,
    /// Allowed destinations. They take precedence over `deny_out`.
    pub allow_out: DestinationList,
    /// Refused destinations.
    pub deny_out: DestinationList,
}

impl NetworkPolicy {
    /// The policy that refuses every destination.
    pub const CLOSED: Self = Self {
        allow_internet_access: false,
        allow_out: DestinationList(None),
        deny_out: DestinationList(None),
    };

    /// Returns about the length of its encoding, or more for addresses.
    pub fn count_bytes(&self) -> usize {
        let count_bytes = |destination: &Destination| match destination {
            Destination::Domain(name) | Destination::Subdomains(name) => name.0.len() + 5,
            Destination::Address(_) | Destination::Range(_) => size_of::<Destination>(),
        };
        self.allow_out.as_slice().iter().chain(self.deny_out.as_slice()).map(count_bytes).sum()
    }
}

impl Default for NetworkPolicy {
    fn default() -> Self {
        Self { allow_internet_access: true, ..Self::CLOSED }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn destination_is_normalized_or_refused() {
        let normalize = |text: &str| text.parse::<Destination>().ok().map(String::from);
        for text in ["203.0.113.7", "0.0.0.0/0", "::/0", "a_b.example", "*.example", "localhost"] {
            assert_eq!(normalize(text).as_deref(), Some(text));
        }
        assert_eq!(normalize(" *.Git.EXAMPLE.\r\n").as_deref(), Some("*.git.example"));
        let long_label = "a".repeat(MAX_LABEL_BYTES + 1);
        let invalid = "* *. a.*.example *a.example a..example 203.0.113.256 203.0.113 203.0.113.0/33 \
                       https://a.example a.example:443 a.example/path bücher.example";
        for text in invalid.split(' ').chain(["", &long_label]) {
            assert_eq!(normalize(text), None, "{text:?}");
        }
    }

    #[test]
    fn wildcard_matches_only_subdomains() {
        let list = DestinationList::try_from(vec!["*.git.example".parse().unwrap()]).unwrap();
        for (name, expected) in [
            ("a.git.example", true),
            ("A.b.GIT.example.", true),
            ("git.example", false),
            ("agit.example", false),
            ("a.git.example.test", false),
        ] {
            assert_eq!(list.contains_name(&name.parse().unwrap()), expected, "{name}");
        }
    }

    #[test]
    fn list_above_the_limit_is_refused() {
        let create_list = |length| DestinationList::try_from(vec!["a".parse().unwrap(); length]);
        assert!(create_list(DestinationList::MAX_LENGTH).is_ok());
        assert_eq!(create_list(257), Err(InvalidNetworkPolicy::Length(257)));
    }
}
