//! Validated names. Each is safe as one segment of a path, a URL or an object key.

mod scoped;

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use self::scoped::DEFAULT_TENANT;
pub(crate) use self::scoped::list_owned_items;
pub use self::scoped::{ScopedName, TENANT_SEPARATOR};
use crate::VmId;

const MAX_NAME_LENGTH: usize = 128;
const MAX_TENANT_LENGTH: usize = 20;

/// A name is empty, too long or contains a forbidden character.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid {kind} {value:?}: expected {expected}")]
pub struct InvalidName {
    kind: &'static str,
    value: String,
    expected: &'static str,
}

/// The valid values of a kind of name.
#[derive(Clone, Copy)]
enum Syntax {
    Plain,
    /// A plain name, or `TENANT~NAME`. See [`ScopedName`].
    Scoped,
    /// With a port and a generated session id, it fits one DNS label.
    Tenant,
    Sha256,
}

impl Syntax {
    fn matches(self, value: &str) -> bool {
        let has_only = |is_allowed: fn(u8) -> bool| value.bytes().all(is_allowed);
        match self {
            Self::Plain => {
                value.len() <= MAX_NAME_LENGTH
                    && value.starts_with(|first: char| first.is_ascii_alphanumeric())
                    && has_only(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
            }
            Self::Scoped => match value.split_once(TENANT_SEPARATOR) {
                Some((tenant, name)) => {
                    value.len() <= MAX_NAME_LENGTH
                        && tenant != DEFAULT_TENANT
                        && Self::Tenant.matches(tenant)
                        && Self::Plain.matches(name)
                }
                None => Self::Plain.matches(value),
            },
            Self::Tenant => {
                (1..=MAX_TENANT_LENGTH).contains(&value.len())
                    && value.trim_matches('-') == value
                    && has_only(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'))
            }
            Self::Sha256 => {
                value.len() == 64 && has_only(|byte| matches!(byte, b'a'..=b'f' | b'0'..=b'9'))
            }
        }
    }

    fn validate_name(self, kind: &'static str, value: &str) -> Result<(), InvalidName> {
        if self.matches(value) {
            return Ok(());
        }
        let expected = match self {
            Self::Plain | Self::Scoped => {
                "1 to 128 ASCII letters, digits, '-', '_' or '.', starting with a letter or digit"
            }
            Self::Tenant => "1 to 20 lowercase ASCII letters, digits or inner '-'",
            Self::Sha256 => "64 lowercase hexadecimal digits",
        };
        let value = value.chars().take(MAX_NAME_LENGTH + 1).collect();
        Err(InvalidName { kind, value, expected })
    }
}

/// Text that orders like `str`. Most comparisons need only the inline prefix, which saves a cache
/// miss for each key that a search in a large map visits.
#[derive(Clone)]
struct Text {
    /// The first bytes in big-endian order, padded with zeros, which no name contains.
    prefix: [u64; 2],
    text: Arc<str>,
}

impl Text {
    const PREFIX_LENGTH: usize = size_of::<[u64; 2]>();

    fn new(text: &str) -> Self {
        let bytes = std::array::from_fn(|index| text.as_bytes().get(index).copied().unwrap_or(0));
        let prefix = u128::from_be_bytes(bytes);
        Self { prefix: [(prefix >> 64) as u64, prefix as u64], text: text.into() }
    }

    fn get_suffix(&self) -> &[u8] {
        self.text.as_bytes().get(Self::PREFIX_LENGTH..).unwrap_or_default()
    }
}

impl Ord for Text {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.prefix.cmp(&other.prefix).then_with(|| match (self.get_suffix(), other.get_suffix()) {
            ([], []) => Ordering::Equal,
            (left, right) if std::ptr::eq(left, right) => Ordering::Equal,
            (left, right) => left.cmp(right),
        })
    }
}

impl PartialOrd for Text {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Text {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Text {}

impl Hash for Text {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.text.hash(state);
    }
}

impl Serialize for Text {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.text)
    }
}

/// Decodes a name of the given kind without an intermediate `String`.
struct NameVisitor(&'static str, Syntax);

impl de::Visitor<'_> for NameVisitor {
    type Value = Text;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a string")
    }

    fn visit_str<E: de::Error>(self, value: &str) -> Result<Text, E> {
        self.1.validate_name(self.0, value).map(|()| Text::new(value)).map_err(E::custom)
    }
}

macro_rules! define_names {
    ($($(#[$doc:meta])* $name:ident, $kind:literal, $syntax:ident;)*) => {$(
        $(#[$doc])*
        #[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
        pub struct $name(Text);

        impl $name {
            /// Returns the name as text.
            pub fn as_str(&self) -> &str {
                &self.0.text
            }
        }

        impl FromStr for $name {
            type Err = InvalidName;

            fn from_str(value: &str) -> Result<Self, InvalidName> {
                Syntax::$syntax.validate_name($kind, value).map(|()| Self(Text::new(value)))
            }
        }

        impl TryFrom<String> for $name {
            type Error = InvalidName;

            fn try_from(value: String) -> Result<Self, InvalidName> {
                value.parse()
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                deserializer.deserialize_str(NameVisitor($kind, Syntax::$syntax)).map(Self)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(self.as_str())
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(self.as_str())
            }
        }
    )*};
}

define_names! {
    /// Name of a session, chosen by the client and never reused.
    SessionId, "session id", Scoped;
    /// Name of a host, chosen by the operator.
    HostId, "host id", Plain;
    /// Names a group of hosts that can fail together.
    Zone, "zone", Plain;
    /// Name of a template, whose tags select its builds.
    TemplateName, "template name", Scoped;
    /// Selects one build of a template.
    TemplateTag, "template tag", Plain;
    /// Name of a snapshot in the catalog, chosen by the client.
    SnapshotName, "snapshot name", Scoped;
    /// A driver with the settings on which its device state depends, such as the machine type and
    /// the CPU model. See [`VmPlatform::can_run`]. The stand-in VM has none.
    VmPlatform, "VM platform", Plain;
    /// Random name of a cluster, committed when it initializes.
    ClusterId, "cluster id", Plain;
    /// Name of a tenant, chosen by the operator.
    TenantName, "tenant name", Tenant;
    /// The SHA-256 hash of an API key, which identifies the key.
    KeyHash, "key hash", Sha256;
}

impl Default for TemplateTag {
    /// Returns the tag that a template's name alone selects.
    fn default() -> Self {
        Self(Text::new("default"))
    }
}

/// `NAME` or `NAME:TAG`.
#[derive(Clone, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct TaggedName {
    /// The template.
    pub name: TemplateName,
    /// One of its builds.
    pub tag: TemplateTag,
}

impl FromStr for TaggedName {
    type Err = InvalidName;

    fn from_str(value: &str) -> Result<Self, InvalidName> {
        Ok(match value.split_once(':') {
            Some((name, tag)) => Self { name: name.parse()?, tag: tag.parse()? },
            None => Self::from(value.parse::<TemplateName>()?),
        })
    }
}

impl TryFrom<String> for TaggedName {
    type Error = InvalidName;

    fn try_from(value: String) -> Result<Self, InvalidName> {
        value.parse()
    }
}

impl From<TemplateName> for TaggedName {
    fn from(name: TemplateName) -> Self {
        Self { name, tag: TemplateTag::default() }
    }
}

impl fmt::Display for TaggedName {
    /// Omits the default tag.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.tag == TemplateTag::default() {
            return write!(formatter, "{}", self.name);
        }
        write!(formatter, "{}:{}", self.name, self.tag)
    }
}

impl fmt::Debug for TaggedName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl VmPlatform {
    /// Ends the platform of a host that runs any CPU model and count. A template's platform has
    /// `_MODEL_COUNTcpu` instead.
    pub const ANY_CPU_SUFFIX: &str = "_anycpu";

    /// Returns whether a host of this platform runs the sessions of a template of `required`. A host also
    /// runs the earlier versions of its virtual hardware.
    pub fn can_run(&self, required: &Self) -> bool {
        let ((version, machine), (required_version, required_machine)) =
            (self.split_hardware_version(), required.split_hardware_version());
        let prefix = machine.strip_suffix(Self::ANY_CPU_SUFFIX);
        let cpu = prefix.and_then(|prefix| required_machine.strip_prefix(prefix));
        self == required
            || (version >= required_version && cpu.is_some_and(|cpu| cpu.starts_with('_')))
    }

    /// Splits `qemuVERSION_REST` into `VERSION` and `_REST`. Any other name has version 0.
    pub fn split_hardware_version(&self) -> (u32, &str) {
        let split_name = |name: &'_ str| {
            let index = name.find('_')?;
            Some((name[..index].strip_prefix("qemu")?.parse().ok()?, index))
        };
        let (version, index) = split_name(self.as_str()).unwrap_or_default();
        (version, &self.as_str()[index..])
    }

    /// Returns the number of virtual CPUs, if this is a template's platform.
    pub fn get_cpu_count(&self) -> Option<u32> {
        self.as_str().strip_suffix("cpu")?.rsplit_once('_')?.1.parse().ok()
    }
}

/// Identifies one VM across all clusters, sessions and hosts.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VmKey {
    /// The cluster that assigned the VM.
    pub cluster: ClusterId,
    /// The session that the VM runs.
    pub session: SessionId,
    /// The VM within the session.
    pub vm: VmId,
}

impl fmt::Display for VmKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}/{}", self.cluster, self.session, self.vm)
    }
}
