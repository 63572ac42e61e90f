//! Validated names. Each is safe as one segment of a path, a URL or an object key.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::VmId;

const MAX_NAME_LENGTH: usize = 128;

/// A name is empty, too long or contains a forbidden character.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "invalid {kind} {value:?}: expected 1 to {MAX_NAME_LENGTH} ASCII letters, digits, '-', '_' or \
     '.', starting with a letter or digit"
)]
pub struct InvalidName {
    kind: &'static str,
    value: String,
}

fn validate_name(kind: &'static str, value: &str) -> Result<(), InvalidName> {
    let is_valid = value.len() <= MAX_NAME_LENGTH
        && value.starts_with(|first: char| first.is_ascii_alphanumeric())
        && value.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if is_valid {
        return Ok(());
    }
    let value = value.chars().take(MAX_NAME_LENGTH + 1).collect();
    Err(InvalidName { kind, value })
}

macro_rules! define_names {
    ($($(#[$doc:meta])* $name:ident, $kind:literal;)*) => {$(
        $(#[$doc])*
        #[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(try_from = "String")]
        pub struct $name(Arc<str>);

        impl $name {
            /// Returns the name as text.
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl FromStr for $name {
            type Err = InvalidName;

            fn from_str(value: &str) -> Result<Self, InvalidName> {
                validate_name($kind, value).map(|()| Self(value.into()))
            }
        }

        impl TryFrom<String> for $name {
            type Error = InvalidName;

            fn try_from(value: String) -> Result<Self, InvalidName> {
                value.parse()
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&self.0)
            }
        }
    )*};
}

define_names! {
    /// Name of a session, chosen by the client and never reused.
    SessionId, "session id";
    /// Name of a host, chosen by the operator.
    HostId, "host id";
    /// Name of an immutable base image.
    TemplateName, "template name";
    /// Random name of a cluster, committed when it initializes.
    ClusterId, "cluster id";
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
