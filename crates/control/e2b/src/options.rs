//! Request bodies of the lifecycle calls. Each option is honored or refused. An unknown one is
//! refused unless it is null or empty.

use std::collections::BTreeMap;

use sandplane_lifecycle::RollbackPolicy;
use sandplane_lifecycle::{ExpiryPolicy, NetworkPolicy, TaggedName, Timeouts};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::Expiry;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::error::E2bError;
use crate::network::{ACCESS_OPTION, LIST_OPTIONS, parse_policy};
use crate::sandbox::RESERVED_PREFIX;

const MEMORY_REASON: &str = "a snapshot always includes the memory";

/// An idle timeout in seconds that the coordinator accepts.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "u64")]
pub(crate) struct Timeout(pub(crate) u64);

impl Timeout {
    /// The default of E2B's API.
    pub(crate) const DEFAULT: Self = Self(300);
}

#[derive(Debug, thiserror::Error)]
#[error("the timeout is {0} s, but must be from 1 s to 365 days")]
pub(crate) struct InvalidTimeout(u64);

impl TryFrom<u64> for Timeout {
    type Error = InvalidTimeout;

    fn try_from(seconds: u64) -> Result<Self, Self::Error> {
        let idle_timeout = std::time::Duration::from_secs(seconds);
        Timeouts { idle_timeout, ..Timeouts::default() }
            .validate()
            .map(|()| Self(seconds))
            .map_err(|_| InvalidTimeout(seconds))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TimeoutOptions {
    /// 0 ends the timeout at once.
    pub(crate) timeout: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub(crate) struct RetentionOptions {
    pub(crate) paused_retention_seconds: Option<u64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct CreateOptions {
    #[serde(rename = "templateID")]
    pub(crate) template: TaggedName,
    pub(crate) timeout: Option<Timeout>,
    #[serde(default)]
    pub(crate) metadata: BTreeMap<String, String>,
    #[serde(default)]
    pub(crate) env_vars: BTreeMap<String, String>,
    #[serde(rename = "memoryMB")]
    pub(crate) memory_mebibytes: Option<u32>,
    paused_retention_seconds: Option<u64>,
    #[serde(default)]
    network: BTreeMap<String, Value>,
    #[serde(flatten)]
    other: BTreeMap<String, Value>,
}

impl CreateOptions {
    /// Returns the texts whose hashes identify these options. New sandboxes store the first. A second is the
    /// text of release e5be025f.
    ///
    /// Sandboxes outlive releases, so neither text may change. Append a new field only when it is set.
    pub(crate) fn format_identities(&self) -> Vec<String> {
        let Self {
            template,
            timeout,
            metadata,
            env_vars,
            memory_mebibytes,
            paused_retention_seconds,
            network,
            other,
        } = self;
        let timeout =
            timeout.map_or("None".into(), |Timeout(seconds)| format!("Some(Timeout({seconds}))"));
        let format_identity = |retention: &str| {
            format!(
                "CreateOptions {{ template: {template}, timeout: {timeout}, metadata: {metadata:?}, \
                 env_vars: {env_vars:?}, memory_mebibytes: {memory_mebibytes:?}, {retention}\
                 network: {network:?}, other: {other:?} }}"
            )
        };
        let current =
            format_identity(&format!("paused_retention_seconds: {paused_retention_seconds:?}, "));
        let earlier = paused_retention_seconds.is_none().then(|| format_identity(""));
        [current].into_iter().chain(earlier).collect()
    }

    /// Returns the session's `max_unsaved_age_seconds`, for which the SDKs have no option.
    pub(crate) fn parse_max_unsaved_age(&self) -> Result<Option<u64>, E2bError> {
        const KEY: &str = "sandplane.max_unsaved_age_seconds";
        let Some(value) = self.metadata.get(KEY) else { return Ok(None) };
        value.parse().map(Some).map_err(|_| {
            let message =
                format!("metadata key {KEY:?} is {value:?}, but must be a whole number of seconds");
            ErrorCode::InvalidRequest.with_message(message).into()
        })
    }

    /// Returns the session's `rollback_policy`, for which the SDKs have no option.
    pub(crate) fn parse_rollback_policy(&self) -> Result<Option<RollbackPolicy>, E2bError> {
        const KEY: &str = "sandplane.rollback_policy";
        let Some(value) = self.metadata.get(KEY) else { return Ok(None) };
        serde_json::from_value(value.as_str().into()).map(Some).map_err(|_| {
            let message =
                format!("metadata key {KEY:?} is {value:?}, but must be manual or automatic");
            ErrorCode::InvalidRequest.with_message(message).into()
        })
    }

    pub(crate) fn has_cpu_count(&self) -> bool {
        self.other.contains_key("cpuCount")
    }

    /// `cpu_count` is the template's, if [`Self::has_cpu_count`].
    pub(crate) fn validate(&self, cpu_count: u32) -> Result<(), E2bError> {
        if let Some(key) = self.metadata.keys().find(|key| key.starts_with(RESERVED_PREFIX)) {
            let message =
                format!("metadata key {key:?} has the reserved prefix {RESERVED_PREFIX:?}");
            return Err(ErrorCode::InvalidRequest.with_message(message).into());
        }
        check_options(&self.other, |name, value| match name {
            "autoPause" if value.is_boolean() => Ok(()),
            "autoPauseMemory" => require_value(value, true, MEMORY_REASON),
            "autoResume" => require_value(
                value,
                json!({ "enabled": self.has_auto_resume() }),
                "its only field is the boolean `enabled`",
            ),
            ACCESS_OPTION => Ok(()),
            "cpuCount" => require_size(value, cpu_count.into()),
            // As in E2B, access always needs a token.
            "secure" => Ok(()),
            _ => Err(String::new()),
        })?;
        check_options(&self.network, |name, value| match name {
            "allowPublicTraffic" if value.is_boolean() => Ok(()),
            "exposeLocalhostPorts" => require_value(value, true, "all guest ports are on loopback"),
            _ if LIST_OPTIONS.contains(&name) => Ok(()),
            _ => Err(String::new()),
        })?;
        self.parse_expiry()?;
        self.parse_network_policy().map(drop)
    }

    pub(crate) fn parse_network_policy(&self) -> Result<NetworkPolicy, E2bError> {
        parse_policy(&self.other, &self.network)
    }

    pub(crate) fn parse_expiry(&self) -> Result<Expiry, E2bError> {
        let delete_on_timeout = self.other.get("autoPause") == Some(&Value::Bool(false));
        let expiry = Expiry { delete_on_timeout, retention_seconds: self.paused_retention_seconds };
        let result = ExpiryPolicy::from(expiry).validate();
        Ok(result
            .map(|()| expiry)
            .map_err(|error| ErrorCode::InvalidRequest.with_message(error))?)
    }

    pub(crate) fn has_auto_resume(&self) -> bool {
        self.other.get("autoResume").is_none_or(|config| config["enabled"] != false)
    }

    pub(crate) fn has_public_ports(&self) -> bool {
        self.network.get("allowPublicTraffic") == Some(&Value::Bool(true))
    }
}

#[derive(Deserialize)]
pub(crate) struct ConnectOptions {
    pub(crate) timeout: Option<Timeout>,
    #[serde(flatten)]
    other: BTreeMap<String, Value>,
}

impl ConnectOptions {
    /// The arguments are the sandbox's size.
    pub(crate) fn validate(&self, cpu_count: u32, memory_bytes: u64) -> Result<(), E2bError> {
        check_options(&self.other, |name, value| match name {
            "memory" => require_value(value, true, "a resume always restores the memory"),
            "cpuCount" => require_size(value, cpu_count.into()),
            "memoryMB" => require_size(value, memory_bytes >> 20),
            _ => Err(String::new()),
        })
    }
}

#[derive(Deserialize)]
pub(crate) struct SnapshotOptions {
    pub(crate) name: Option<TaggedName>,
    #[serde(flatten)]
    other: BTreeMap<String, Value>,
}

impl SnapshotOptions {
    pub(crate) fn validate(&self) -> Result<(), E2bError> {
        check_options(&self.other, |name, value| match name {
            "memory" => require_value(value, true, MEMORY_REASON),
            _ => Err(String::new()),
        })
    }
}

#[derive(Deserialize)]
pub(crate) struct PauseOptions(BTreeMap<String, Value>);

impl PauseOptions {
    pub(crate) fn validate(&self) -> Result<(), E2bError> {
        check_options(&self.0, |name, value| match name {
            "memory" => require_value(value, true, MEMORY_REASON),
            "requireHealthyGuest" => require_value(value, false, "a pause does not call the guest"),
            _ => Err(String::new()),
        })
    }
}

fn require_value(value: &Value, expected: impl Into<Value>, reason: &str) -> Result<(), String> {
    if *value == expected.into() { Ok(()) } else { Err(format!(": {reason}")) }
}

fn require_size(value: &Value, expected: u64) -> Result<(), String> {
    require_value(value, expected, &format!("the template fixes it at {expected}"))
}

fn is_empty(value: &Value) -> bool {
    value.is_null() || *value == json!([]) || *value == json!({})
}

/// Applies `check_option` to each option that is not empty. Its error is appended to the refusal.
pub(crate) fn check_options(
    options: &BTreeMap<String, Value>,
    check_option: impl Fn(&str, &Value) -> Result<(), String>,
) -> Result<(), E2bError> {
    options.iter().filter(|(_, value)| !is_empty(value)).try_for_each(|(name, value)| {
        check_option(name, value).map_err(|suffix| {
            // Any other value may contain credentials.
            let is_printable = value.is_boolean() || value.is_number();
            let assignment = if is_printable { format!("={value}") } else { String::new() };
            E2bError::Unsupported(format!("the option {name}{assignment}{suffix}"))
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn identities_are_those_of_the_releases() {
        let options = json!({
            "templateID": "base", "timeout": 60, "metadata": {"a": "é\"\n"}, "envVars": {"B": "2"}, "memoryMB": 512,
            "network": {"denyOut": ["0.0.0.0/0"]}, "autoResume": {"enabled": true}, "cpuCount": 2, "mcp": null,
        });
        let options: CreateOptions = serde_json::from_value(options).unwrap();
        let head = r#"CreateOptions { template: base, timeout: Some(Timeout(60)), metadata: {"a": "é\"\n"}, env_vars: {"B": "2"}, memory_mebibytes: Some(512), "#;
        let tail = r#"network: {"denyOut": Array [String("0.0.0.0/0")]}, other: {"autoResume": Object {"enabled": Bool(true)}, "cpuCount": Number(2), "mcp": Null} }"#;
        let expected =
            [format!("{head}paused_retention_seconds: None, {tail}"), format!("{head}{tail}")];
        assert_eq!(options.format_identities(), expected);
    }
}
