//! A session as E2B describes a sandbox.

use std::collections::BTreeMap;
use std::time::Duration;

use jiff::Timestamp;
use sandplane_client::ClientError;
use sandplane_guest_agent::PROTOCOL_VERSION;
use sandplane_lifecycle::{DeadReason, SessionId, SessionState};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::Session;
use serde::Serialize;
use serde_json::{Value, json};

use crate::Adapter;
use crate::credentials::Scope;
use crate::error::E2bError;

/// The adapter keeps what a session does not record in metadata keys with this prefix.
pub(crate) const RESERVED_PREFIX: &str = "e2b.";
pub(crate) const STARTED_AT_KEY: &str = "e2b.started_at";
pub(crate) const PUBLIC_PORTS_KEY: &str = "e2b.public_ports";
pub(crate) const OPTIONS_HASH_KEY: &str = "e2b.options_hash";
/// The default of the hosts. A session does not record its number of virtual CPUs.
pub(crate) const CPU_COUNT: u64 = 1;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum SandboxState {
    Running,
    Paused,
}

/// Returns `None` for a dead session. An evicting one is not saved yet, so it is not paused.
pub(crate) fn get_state(session: &Session) -> Option<SandboxState> {
    match session.state {
        SessionState::Resuming | SessionState::Active | SessionState::Evicting => {
            Some(SandboxState::Running)
        }
        SessionState::Idle | SessionState::Unreachable => Some(SandboxState::Paused),
        SessionState::Dead => None,
    }
}

/// Returns the creation time, or 1970 for a session that the adapter did not create.
pub(crate) fn get_start_time(session: &Session) -> Timestamp {
    session.metadata.get(STARTED_AT_KEY).and_then(|text| text.parse().ok()).unwrap_or_default()
}

impl Adapter {
    pub(crate) fn get_time(&self) -> Timestamp {
        self.runtime.wall_time()
    }

    /// Returns a session that has not been deleted.
    pub(crate) async fn find_session(&self, id: &SessionId) -> Result<Session, E2bError> {
        match self.client.get_session(id).await {
            Ok(session) if session.dead_reason != Some(DeadReason::Deleted) => Ok(session),
            Err(error) if error.code() != Some(ErrorCode::NotFound) => Err(error.into()),
            _ => Err(E2bError::SandboxNotFound(id.clone())),
        }
    }

    /// Returns a session that is not dead.
    pub(crate) async fn find_live_session(&self, id: &SessionId) -> Result<Session, E2bError> {
        let session = self.find_session(id).await?;
        let Some(reason) = session.dead_reason else { return Ok(session) };
        Err(ErrorCode::SessionDead
            .with_message(format_args!("sandbox {id} is dead: {reason}"))
            .into())
    }

    /// Explains a native refusal with the sandbox's state, so that a killed one is "not found".
    pub(crate) async fn explain_failure(&self, id: &SessionId, error: ClientError) -> E2bError {
        if matches!(error.code(), Some(ErrorCode::NotFound | ErrorCode::SessionDead))
            && let Err(not_found @ E2bError::SandboxNotFound(_)) = self.find_session(id).await
        {
            return not_found;
        }
        error.into()
    }

    /// Returns the fields of both get and list.
    pub(crate) fn describe_sandbox(&self, session: &Session) -> Value {
        let state = get_state(session);
        let end_time = match &session.saved_snapshot {
            Some(snapshot) if state == Some(SandboxState::Paused) => snapshot.saved_at,
            _ => {
                self.get_time()
                    + Duration::from_secs(session.idle_timeout_seconds.unwrap_or_default())
            }
        };
        let metadata: BTreeMap<_, _> =
            session.metadata.iter().filter(|(key, _)| !key.starts_with(RESERVED_PREFIX)).collect();
        json!({
            "sandboxID": session.id,
            "templateID": session.template.as_ref().map_or("", |name| name.as_str()),
            "clientID": session.host.as_ref().map_or("", |host| host.as_str()),
            "envdVersion": PROTOCOL_VERSION,
            "domain": self.domain,
            "state": state,
            "startedAt": get_start_time(session),
            "endAt": end_time,
            "expiresAt": null,
            "pausedRetentionSeconds": null,
            "cpuCount": CPU_COUNT,
            "memoryMB": session.memory_bytes >> 20,
            "diskSizeMB": session.disk_bytes >> 20,
            "metadata": metadata,
        })
    }

    /// Returns the response of create and connect, which adds the sandbox's tokens.
    pub(crate) fn describe_connection(&self, session: &Session) -> Value {
        let mut sandbox = self.describe_sandbox(session);
        sandbox["envdAccessToken"] = json!(self.credentials.issue_token(&session.id, Scope::Agent));
        sandbox["trafficAccessToken"] =
            json!(self.credentials.issue_token(&session.id, Scope::Traffic));
        sandbox
    }
}
