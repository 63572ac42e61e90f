//! Request bodies of the lifecycle calls. An option that Sandplane cannot honor is an error, and
//! an unknown field is ignored.

use std::collections::BTreeMap;

use sandplane_lifecycle::{TemplateName, Timeouts};
use sandplane_protocol::ErrorCode;
use serde::Deserialize;
use serde_json::Value;

use crate::error::E2bError;
use crate::sandbox::{CPU_COUNT, RESERVED_PREFIX};

/// An idle timeout in seconds that the coordinator accepts.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "u64")]
pub(crate) struct Timeout(pub(crate) u64);

impl Timeout {
    /// The default of E2B's API.
    pub(crate) const DEFAULT: Self = Self(300);
}

impl TryFrom<u64> for Timeout {
    type Error = sandplane_lifecycle::InvalidTimeout;

    fn try_from(seconds: u64) -> Result<Self, Self::Error> {
        let idle_timeout = std::time::Duration::from_secs(seconds);
        Timeouts { idle_timeout, ..Timeouts::default() }.validate().map(|()| Self(seconds))
    }
}

#[derive(Deserialize)]
pub(crate) struct TimeoutOptions {
    pub(crate) timeout: Timeout,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct CreateOptions {
    #[serde(rename = "templateID")]
    pub(crate) template: TemplateName,
    pub(crate) timeout: Option<Timeout>,
    #[serde(default)]
    pub(crate) metadata: BTreeMap<String, String>,
    #[serde(default)]
    pub(crate) env_vars: BTreeMap<String, String>,
    #[serde(rename = "memoryMB")]
    pub(crate) memory_mebibytes: Option<u32>,
    #[serde(default)]
    network: BTreeMap<String, Value>,
    #[serde(flatten)]
    other: BTreeMap<String, Value>,
}

impl CreateOptions {
    pub(crate) fn validate(&self) -> Result<(), E2bError> {
        if let Some(key) = self.metadata.keys().find(|key| key.starts_with(RESERVED_PREFIX)) {
            let message =
                format!("metadata key {key:?} has the reserved prefix {RESERVED_PREFIX:?}");
            return Err(ErrorCode::InvalidRequest.with_message(message).into());
        }
        check_options(&self.other, |name, value| match name {
            "mcp" | "iam" | "volumeMounts" | "pausedRetentionSeconds" => is_empty(value),
            "allow_internet_access" => *value == false,
            "autoPauseMemory" => *value == true,
            "cpuCount" => *value == CPU_COUNT,
            _ => true,
        })?;
        // A guest has no network, which satisfies any `denyOut`.
        check_options(&self.network, |name, value| {
            matches!(name, "allowPublicTraffic" | "denyOut") || is_empty(value)
        })
    }

    pub(crate) fn has_public_ports(&self) -> bool {
        self.network.get("allowPublicTraffic") == Some(&Value::Bool(true))
    }
}

/// Body of connect and pause.
#[derive(Deserialize)]
pub(crate) struct TransitionOptions {
    pub(crate) timeout: Option<Timeout>,
    #[serde(flatten)]
    other: BTreeMap<String, Value>,
}

impl TransitionOptions {
    pub(crate) fn validate(&self) -> Result<(), E2bError> {
        check_options(&self.other, |name, value| match name {
            "memory" => *value == true,
            "requireHealthyGuest" => *value == false,
            "memoryMB" | "cpuCount" => false,
            _ => true,
        })
    }
}

fn is_empty(value: &Value) -> bool {
    value.as_array().is_some_and(Vec::is_empty) || value.as_object().is_some_and(|it| it.is_empty())
}

fn check_options(
    options: &BTreeMap<String, Value>,
    is_supported: impl Fn(&str, &Value) -> bool,
) -> Result<(), E2bError> {
    match options.iter().find(|(name, value)| !value.is_null() && !is_supported(name, value)) {
        // An object may contain credentials.
        Some((name, Value::Object(_))) => Err(E2bError::Unsupported(format!("the option {name}"))),
        Some((name, value)) => Err(E2bError::Unsupported(format!("the option {name}={value}"))),
        None => Ok(()),
    }
}
