//! Create, connect, get, set timeout, pause and kill.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use http::{HeaderMap, StatusCode};
use sandplane_lifecycle::{SessionId, SessionState};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{CreateSession, ResumeSession, Session};
use sandplane_protocol::json::{MAX_JSON_BYTES, parse_json, read_body};
use sandplane_runtime::Body;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::Adapter;
use crate::error::E2bError;
use crate::options::{ConnectOptions, CreateOptions, PauseOptions, Timeout, TimeoutOptions};
use crate::sandbox::{
    MANUAL_RESUME_KEY, OPTIONS_HASH_KEY, PUBLIC_PORTS_KEY, STARTED_AT_KEY, SandboxState, get_state,
    is_revivable, reject_rollback, require_live,
};

const MAX_TIMEOUT_UPDATE_ATTEMPTS: usize = 8;

async fn read_options<T: DeserializeOwned>(body: Body) -> Result<T, E2bError> {
    Ok(parse_json(&read_body(body, MAX_JSON_BYTES).await?)?)
}

pub(crate) fn parse_id(text: &str) -> Result<SessionId, E2bError> {
    text.parse().map_err(|error| ErrorCode::InvalidRequest.with_message(error).into())
}

pub(crate) async fn create_sandbox(
    State(adapter): State<Arc<Adapter>>,
    headers: HeaderMap,
    body: Body,
) -> Result<(StatusCode, Json<Value>), E2bError> {
    let options: CreateOptions = read_options(body).await?;
    options.validate(adapter.find_cpu_count(Some(&options.template)).await?)?;
    let idempotency_key = headers.get("idempotency-key");
    let id = match idempotency_key {
        Some(key) => {
            parse_id(&format!("s-{:.32}", adapter.credentials.sign_message("id", key.as_bytes())))?
        }
        None => adapter.client.generate_session_id(),
    };
    let session = adapter.create_session(&id, &options).await?;
    let configure = async {
        // The timeout is set last. A late repeat must not resume the sandbox or revert its timeout.
        if session.idle_timeout_seconds.is_some() {
            return Ok(());
        }
        if session.state != SessionState::Active {
            adapter.resume_session(&id).await?;
        }
        adapter.set_environment(&id, options.env_vars).await?;
        adapter.update_timeout(&id, options.timeout.unwrap_or(Timeout::DEFAULT), |_| true).await
    };
    if let Err(error) = configure.await {
        // Without a key the caller cannot reach this sandbox again.
        if idempotency_key.is_none() {
            adapter.client.delete_session(&id, None).await?;
        }
        return Err(error);
    }
    Ok((StatusCode::CREATED, Json(adapter.describe_connection(&session).await?)))
}

pub(crate) async fn connect_sandbox(
    State(adapter): State<Arc<Adapter>>,
    Path(id): Path<String>,
    body: Body,
) -> Result<(StatusCode, Json<Value>), E2bError> {
    let (id, options): (_, ConnectOptions) = (parse_id(&id)?, read_options(body).await?);
    let session = adapter.find_session(&id).await?;
    options
        .validate(adapter.find_cpu_count(session.template.as_ref()).await?, session.memory_bytes)?;
    let is_running = |session: &Session| get_state(session) == Some(SandboxState::Running);
    let was_running = is_running(&session);
    if let Some(timeout) = options.timeout {
        // A dead session refuses the update of its timeout.
        let was_dead = is_revivable(&session);
        if was_dead {
            adapter.resume_session(&id).await?;
        }
        // As in E2B, the timeout of a running sandbox is never shortened.
        let is_required =
            |it: &Session| was_dead || !is_running(it) || it.idle_timeout_seconds < Some(timeout.0);
        adapter.update_timeout(&id, timeout, is_required).await?;
    }
    let session = adapter.resume_session(&id).await?;
    let status = if was_running { StatusCode::OK } else { StatusCode::CREATED };
    Ok((status, Json(adapter.describe_connection(&session).await?)))
}

pub(crate) async fn get_sandbox(
    State(adapter): State<Arc<Adapter>>,
    Path(id): Path<String>,
) -> Result<Json<Value>, E2bError> {
    let session = adapter.find_live_session(&parse_id(&id)?).await?;
    adapter.describe_sandbox(&session).await.map(Json)
}

pub(crate) async fn set_timeout(
    State(adapter): State<Arc<Adapter>>,
    Path(id): Path<String>,
    body: Body,
) -> Result<StatusCode, E2bError> {
    let options: TimeoutOptions = read_options(body).await?;
    adapter.update_timeout(&parse_id(&id)?, options.timeout, |_| true).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Succeeds only once the sandbox is saved. It evicts only the epoch that it found, so a resume that
/// succeeds in the meantime stays in effect, and the pause fails.
pub(crate) async fn pause_sandbox(
    State(adapter): State<Arc<Adapter>>,
    Path(id): Path<String>,
    body: Body,
) -> Result<StatusCode, E2bError> {
    read_options::<PauseOptions>(body).await?.validate()?;
    let id = parse_id(&id)?;
    let mut session = adapter.find_live_session(&id).await?;
    if session.state == SessionState::Idle && !session.rollback_required {
        return Err(E2bError::AlreadyPaused(id));
    }
    let rollback_count = session.rollback_count;
    if matches!(session.state, SessionState::Active | SessionState::Evicting) {
        if let Err(error) = adapter.client.evict_session(&id, session.epoch).await
            && error.code() != Some(ErrorCode::StaleEpoch)
        {
            return Err(adapter.explain_failure(&id, error).await);
        }
        session = require_live(adapter.client.wait_for_eviction(&id, session.epoch).await?)?;
    }
    if session.rollback_required {
        return Err(reject_rollback(&session));
    }
    if session.rollback_count != rollback_count {
        let message = format!("sandbox {id} lost its VM before it was saved, and was rolled back");
        return Err(ErrorCode::RollbackRequired.with_message(message).into());
    }
    if session.state != SessionState::Idle {
        let message = format!("sandbox {id} is not paused, because another request resumed it");
        return Err(ErrorCode::InvalidState.with_message(message).into());
    }
    Ok(StatusCode::NO_CONTENT)
}

pub(crate) async fn kill_sandbox(
    State(adapter): State<Arc<Adapter>>,
    Path(id): Path<String>,
) -> Result<StatusCode, E2bError> {
    let session = adapter.find_session(&parse_id(&id)?).await?;
    adapter.client.delete_session(&session.id, None).await?;
    Ok(StatusCode::NO_CONTENT)
}

impl Adapter {
    /// Creates session `id`, or returns the one that a request with the same options created.
    async fn create_session(
        &self,
        id: &SessionId,
        options: &CreateOptions,
    ) -> Result<Session, E2bError> {
        let options_hash =
            self.credentials.sign_message("options", format!("{options:?}").as_bytes());
        let mut metadata = options.metadata.clone();
        metadata.insert(STARTED_AT_KEY.into(), self.get_time().to_string());
        metadata.insert(OPTIONS_HASH_KEY.into(), options_hash.clone());
        if options.has_public_ports() {
            metadata.insert(PUBLIC_PORTS_KEY.into(), true.to_string());
        }
        if !options.has_auto_resume() {
            metadata.insert(MANUAL_RESUME_KEY.into(), true.to_string());
        }
        let request = CreateSession {
            template: Some(options.template.clone()),
            memory_bytes: options.memory_mebibytes.map(|mebibytes| u64::from(mebibytes) << 20),
            metadata: Some(metadata),
            ..CreateSession::new(id.clone())
        };
        match self.client.create_session(&request).await {
            Err(error) if error.code() == Some(ErrorCode::AlreadyExists) => {}
            result => return Ok(result?),
        }
        let session = self.find_live_session(id).await?;
        if session.metadata.get(OPTIONS_HASH_KEY) != Some(&options_hash) {
            let message = format!("the Idempotency-Key created sandbox {id} with other options");
            return Err(ErrorCode::AlreadyExists.with_message(message).into());
        }
        Ok(session)
    }

    /// Never allows a rollback.
    pub(crate) async fn resume_session(&self, id: &SessionId) -> Result<Session, E2bError> {
        match self.client.resume_session(id, &ResumeSession::default()).await {
            Ok(session) => Ok(session),
            Err(error) => Err(self.explain_failure(id, error).await),
        }
    }

    /// Sets the idle timeout if `is_required` holds, and no other update comes between the two.
    async fn update_timeout(
        &self,
        id: &SessionId,
        Timeout(seconds): Timeout,
        is_required: impl Fn(&Session) -> bool,
    ) -> Result<(), E2bError> {
        for _ in 0..MAX_TIMEOUT_UPDATE_ATTEMPTS {
            let session = self.find_session(id).await?;
            if !is_required(&session) {
                return Ok(());
            }
            let generation = session.idle_timeout_generation;
            match self.client.replace_idle_timeout(id, generation, Some(seconds)).await {
                Ok(_) => return Ok(()),
                Err(error) if error.code() == Some(ErrorCode::StaleEpoch) => {}
                Err(error) => return Err(self.explain_failure(id, error).await),
            }
        }
        let message = format!("other requests keep changing the timeout of sandbox {id}");
        Err(ErrorCode::Overloaded.with_message(message).into())
    }
}
