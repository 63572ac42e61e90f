//! A session as E2B describes a sandbox.

use std::collections::BTreeMap;
use std::time::Duration;

use jiff::Timestamp;
use sandplane_client::ClientError;
use sandplane_guest_agent::PROTOCOL_VERSION;
use sandplane_lifecycle::{
    DeadReason, Generation, RollbackPolicy, SessionId, SessionState, VmPlatform,
};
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
pub(crate) const MANUAL_RESUME_KEY: &str = "e2b.manual_resume";
/// Marks a session whose create is complete once its idle timeout has been set. The value is that
/// timeout in seconds.
pub(crate) const STAGED_CREATE_KEY: &str = "e2b.staged";
/// Marks a listed sandbox whose create has not finished. It is reported, and never stored.
const INCOMPLETE_KEY: &str = "e2b.incomplete";
/// These two are reported after a rollback, and never stored.
const ROLLBACK_COUNT_KEY: &str = "sandplane.rollback_count";
const ROLLED_BACK_TO_KEY: &str = "sandplane.rolled_back_to";
/// The longest time for which `list` omits a sandbox whose create has not finished.
const MAX_UNLISTED_SECONDS: i64 = 60;
/// Reported for a stand-in VM, which has no virtual CPU.
const DEFAULT_CPU_COUNT: u32 = 1;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum SandboxState {
    Running,
    Paused,
}

/// Returns `None` for a dead session that no resume restarts. An evicting one is not saved yet, so it is not paused.
pub(crate) fn get_state(session: &Session) -> Option<SandboxState> {
    match session.state {
        SessionState::Resuming | SessionState::Active | SessionState::Evicting => {
            Some(SandboxState::Running)
        }
        SessionState::Idle | SessionState::Unreachable => Some(SandboxState::Paused),
        SessionState::Dead => session.resume_rolls_back.then_some(SandboxState::Paused),
    }
}

pub(crate) fn get_cpu_count(platform: Option<&VmPlatform>) -> u32 {
    platform.and_then(VmPlatform::get_cpu_count).unwrap_or(DEFAULT_CPU_COUNT)
}

/// Returns the name of the snapshot or else the template from which `session` was created.
pub(crate) fn get_template_id(session: &Session) -> &str {
    let template = session.template.as_ref().map_or("", |name| name.as_str());
    session.snapshot.as_ref().map_or(template, |name| name.as_str())
}

/// Returns the creation time, or 1970 for a session that the adapter did not create.
pub(crate) fn get_start_time(session: &Session) -> Timestamp {
    session.metadata.get(STARTED_AT_KEY).and_then(|text| text.parse().ok()).unwrap_or_default()
}

/// Returns whether the create of `session` has yet to apply its environment and its timeout.
pub(crate) fn is_incomplete(session: &Session) -> bool {
    session.metadata.contains_key(STAGED_CREATE_KEY)
        && session.idle_timeout_seconds.is_none()
        && session.idle_timeout_version == Generation::default()
}

/// Returns whether `list` omits `session` at the time `now`, because its create is probably in
/// progress. After that, the listing is the only way to learn the id of an interrupted create.
pub(crate) fn is_unlisted(session: &Session, now: Timestamp) -> bool {
    let timeout_seconds = session.metadata.get(STAGED_CREATE_KEY).and_then(|it| it.parse().ok());
    is_incomplete(session)
        && now.duration_since(get_start_time(session)).as_secs()
            < timeout_seconds.unwrap_or(i64::MAX).min(MAX_UNLISTED_SECONDS)
}

/// Returns the metadata that callers see. An incomplete sandbox has none of its own, so that a search
/// by metadata does not select it.
pub(crate) fn get_visible_metadata(session: &Session) -> BTreeMap<&str, &str> {
    if is_incomplete(session) {
        return [(INCOMPLETE_KEY, "true")].into();
    }
    let labels = session.metadata.iter().map(|(key, value)| (key.as_str(), value.as_str()));
    labels.filter(|(key, _)| !key.starts_with(RESERVED_PREFIX)).collect()
}

/// Fails if the create of `session` is incomplete.
pub(crate) fn require_complete(session: Session) -> Result<Session, E2bError> {
    if !is_incomplete(&session) {
        return Ok(session);
    }
    Err(ErrorCode::InvalidState.with_message(format_args!(
        "the create of sandbox {} has not finished; repeat it with its idempotency key, or kill the sandbox",
        session.id
    )).into())
}

pub(crate) fn has_auto_resume(session: &Session) -> bool {
    !session.metadata.contains_key(MANUAL_RESUME_KEY)
}

/// Returns whether `session` has an expiry, and is evicted although no client has paused it. In E2B it would be running.
pub(crate) fn is_evicted_without_pause(session: &Session) -> bool {
    session.is_timeout_running
        && matches!(session.state, SessionState::Evicting | SessionState::Idle)
        && !session.rollback_required
        && !session.resume_rolls_back
}

/// Returns whether `session` is dead, but a resume returns to its VM, restarts it, or succeeds once a stored object
/// is put back.
pub(crate) fn is_revivable(session: &Session) -> bool {
    session.dead_reason.is_some_and(|reason| {
        session.resume_rolls_back
            || matches!(reason, DeadReason::SnapshotCorrupt | DeadReason::VmUnsavable)
    })
}

/// Returns the error for a session whose latest writes are not saved and not reachable.
pub(crate) fn reject_rollback(session: &Session) -> E2bError {
    if session.resume_rolls_back {
        let message = format!("sandbox {} has lost its VM; connect rolls it back", session.id);
        return ErrorCode::RollbackRequired.with_message(message).into();
    }
    let (cause, advice) = match &session.exit_reason {
        Some(reason) => (format!("its VM exited ({reason})"), "accept"),
        None => ("its VM is unreachable or gone".into(), "wait for its host to return, or accept"),
    };
    let message = format!(
        "sandbox {} may lose the writes since its last snapshot, because {cause}; {advice} the \
         rollback with a native resume that has allow_rollback and epoch {}",
        session.id, session.epoch
    );
    ErrorCode::RollbackRequired.with_message(message).into()
}

/// Fails if `session` is dead, and its `rollback_policy` does not restart it.
pub(crate) fn require_live(session: Session) -> Result<Session, E2bError> {
    let Some(reason) = session.dead_reason.filter(|_| !session.resume_rolls_back) else {
        return Ok(session);
    };
    if reason == DeadReason::Deleted {
        return Err(E2bError::SandboxNotFound(session.id));
    }
    let cause = session.saved_snapshot.and_then(|saved| saved.damage).or(session.exit_reason);
    let cause = cause.map(|cause| format!(" ({cause})")).unwrap_or_default();
    let message = format!("sandbox {} is dead: {reason}{cause}", session.id);
    Err(ErrorCode::SessionDead.with_message(message).into())
}

impl Adapter {
    pub(crate) fn get_time(&self) -> Timestamp {
        self.runtime.wall_time()
    }

    /// Returns a session that has not been deleted.
    pub(crate) async fn find_session(&self, id: &SessionId) -> Result<Session, E2bError> {
        let result = self.client.get_session(id).await;
        match result
            .inspect(|session| self.sessions.update_session(session, self.key_hash.as_ref()))
        {
            Ok(session) if session.dead_reason != Some(DeadReason::Deleted) => Ok(session),
            Err(error) if error.code() != Some(ErrorCode::NotFound) => Err(error.into()),
            _ => Err(E2bError::SandboxNotFound(id.clone())),
        }
    }

    /// Returns a session that is not dead.
    pub(crate) async fn find_live_session(&self, id: &SessionId) -> Result<Session, E2bError> {
        require_live(self.find_session(id).await?)
    }

    /// Explains a native refusal with the sandbox's state: a killed one is "not found", and a
    /// rollback names the cause of the VM's exit.
    pub(crate) async fn explain_failure(&self, id: &SessionId, error: ClientError) -> E2bError {
        use ErrorCode::{NotFound, RollbackRequired, SessionDead};
        if !matches!(error.code(), Some(NotFound | SessionDead | RollbackRequired)) {
            return error.into();
        }
        match self.find_session(id).await {
            Err(not_found @ E2bError::SandboxNotFound(_)) => not_found,
            Ok(session) if error.code() == Some(RollbackRequired) => reject_rollback(&session),
            _ => error.into(),
        }
    }

    /// Returns the fields of both get and list.
    pub(crate) fn describe_sandbox(&self, session: &Session) -> Value {
        let cpu_count = get_cpu_count(session.platform.as_ref());
        let state = get_state(session);
        let end_time = match &session.saved_snapshot {
            Some(snapshot) if state == Some(SandboxState::Paused) => snapshot.saved_at,
            _ => {
                self.get_time()
                    + Duration::from_secs(session.idle_timeout_seconds.unwrap_or_default())
            }
        };
        let mut sandbox = json!({
            "sandboxID": self.format_sandbox_id(&session.id),
            "templateID": get_template_id(session),
            "clientID": session.host.as_ref().map_or("", |host| host.as_str()),
            "envdVersion": PROTOCOL_VERSION,
            "domain": self.domain,
            "state": state,
            "startedAt": get_start_time(session),
            "endAt": end_time,
            "expiresAt": session.expires_at,
            "pausedRetentionSeconds": session.expiry.retention_seconds,
            "cpuCount": cpu_count,
            "memoryMB": session.memory_bytes >> 20,
            "diskSizeMB": session.disk_bytes >> 20,
            "metadata": get_visible_metadata(session),
            "allowInternetAccess": session.network.allow_internet_access,
            "network": {
                "allowOut": session.network.allow_out,
                "denyOut": session.network.deny_out,
                "allowPublicTraffic": session.metadata.contains_key(PUBLIC_PORTS_KEY),
            },
            "lifecycle": { "onTimeout": if session.expiry.delete_on_timeout { "kill" } else { "pause" }, "autoResume": has_auto_resume(session) },
            "rollbackCount": session.rollback_count,
            "rolledBackTo": session.rolled_back_to,
        });
        // The SDKs drop unknown fields, and no caller has seen an automatic rollback.
        if session.rollback_policy == RollbackPolicy::Automatic && session.rollback_count > 0 {
            let metadata = &mut sandbox["metadata"];
            metadata[ROLLBACK_COUNT_KEY] = json!(session.rollback_count.to_string());
            if let Some(time) = session.rolled_back_to {
                metadata[ROLLED_BACK_TO_KEY] = json!(time);
            }
        }
        sandbox
    }

    /// Returns the response of create and connect, which adds the sandbox's tokens.
    pub(crate) fn describe_connection(&self, session: &Session) -> Value {
        let mut sandbox = self.describe_sandbox(session);
        let issue_token =
            |scope| json!(self.credentials.issue_token(&session.id, scope, self.key_hash.as_ref()));
        sandbox["envdAccessToken"] = issue_token(Scope::Agent);
        sandbox["trafficAccessToken"] = issue_token(Scope::Traffic);
        sandbox
    }
}
