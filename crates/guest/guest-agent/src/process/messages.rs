//! The JSON form of the messages of `process.Process`. An absent field has its zero value.

use std::collections::BTreeMap;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::log_file::Source;
use crate::error::AgentError;

/// A command's wait status, or why it has none.
pub(super) type Outcome = Result<i32, AgentError>;

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct ProcessConfig {
    pub(super) cmd: String,
    pub(super) args: Vec<String>,
    pub(super) envs: BTreeMap<String, String>,
    pub(super) cwd: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct StartRequest {
    pub(super) process: ProcessConfig,
    pub(super) pty: Option<Terminal>,
    pub(super) tag: Option<String>,
    /// Default: `true`.
    pub(super) stdin: Option<bool>,
}

impl StartRequest {
    pub(super) fn has_input(&self) -> bool {
        self.pty.is_some() || self.stdin.unwrap_or(true)
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Terminal {
    pub(super) size: TerminalSize,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct TerminalSize {
    pub(super) cols: u16,
    pub(super) rows: u16,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Selector {
    Pid(u32),
    Tag(String),
}

/// A request about an existing process.
#[derive(Deserialize)]
pub(super) struct ProcessRequest {
    pub(super) process: Selector,
}

#[derive(Deserialize)]
pub(super) struct UpdateRequest {
    pub(super) process: Selector,
    pub(super) pty: Terminal,
}

#[derive(Deserialize)]
pub(super) struct SignalRequest {
    pub(super) process: Selector,
    pub(super) signal: SignalName,
}

#[derive(Deserialize)]
pub(super) enum SignalName {
    #[serde(rename = "SIGNAL_SIGTERM")]
    Terminate,
    #[serde(rename = "SIGNAL_SIGKILL")]
    Kill,
}

#[derive(Deserialize)]
pub(super) struct InputRequest {
    pub(super) process: Selector,
    pub(super) input: Input,
}

/// Bytes in base64.
#[derive(Deserialize)]
pub(super) struct Input {
    #[serde(rename = "stdin", alias = "pty")]
    pub(super) data: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum InputEvent {
    Start { process: Selector },
    Data { input: Input },
    Keepalive {},
}

pub(super) fn create_start_event(pid: u32) -> Value {
    json!({ "event": { "start": { "pid": pid } } })
}

pub(super) fn create_keepalive_event() -> Value {
    json!({ "event": { "keepalive": {} } })
}

pub(super) fn create_data_event(source: Source, data: &[u8]) -> Value {
    json!({ "event": { "data": { source.get_field_name(): BASE64_STANDARD.encode(data) } } })
}

pub(super) fn create_end_event(wait_status: i32, warning: Option<&str>) -> Value {
    let status = ExitStatus::from_raw(wait_status);
    let failure = (!status.success()).then(|| status.to_string());
    let errors = Vec::from_iter(failure.as_deref().into_iter().chain(warning));
    json!({ "event": { "end": {
        "exitCode": status.code().unwrap_or(-1),
        "exited": status.signal().is_none(),
        "status": status.to_string(),
        "error": (!errors.is_empty()).then(|| errors.join("; ")),
    } } })
}
