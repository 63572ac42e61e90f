//! Create, connect, get, set timeout, pause and kill.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::Json;
use axum::extract::Path;
use futures::channel::oneshot;
use http::{HeaderMap, HeaderValue, StatusCode};
use sandplane_guest_agent::InitRequest;
use sandplane_lifecycle::{DeadReason, Epoch, RollbackPolicy, SessionId, SessionState};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{CreateSession, Expiry, ResumeSession, Session};
use sandplane_protocol::json::{MAX_JSON_BYTES, parse_json, read_body};
use sandplane_runtime::{Backoff, Body};
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::Adapter;
use crate::error::E2bError;
use crate::idempotency::CreateIdentity;
use crate::options::{
    ConnectOptions, CreateOptions, PauseOptions, RetentionOptions, Timeout, TimeoutOptions,
};
use crate::sandbox::{
    MANUAL_RESUME_KEY, OPTIONS_HASH_KEY, PUBLIC_PORTS_KEY, STAGED_CREATE_KEY, STARTED_AT_KEY,
    SandboxState, get_cpu_count, get_state, is_evicted_without_pause, is_revivable,
    reject_rollback, require_complete, require_live,
};

const MAX_TIMEOUT_UPDATE_ATTEMPTS: usize = 8;
/// With these delays, the attempts outlast a restart of the host agent.
const MAX_INIT_ATTEMPTS: usize = 16;
const INITIAL_INIT_DELAY: Duration = Duration::from_millis(40);
const MAX_INIT_DELAY: Duration = Duration::from_secs(2);

pub(crate) async fn read_options<T: DeserializeOwned>(body: Body) -> Result<T, E2bError> {
    Ok(parse_json(&read_body(body, MAX_JSON_BYTES).await?)?)
}

pub(crate) fn parse_id(text: &str) -> Result<SessionId, E2bError> {
    text.parse().map_err(|error| ErrorCode::InvalidRequest.with_message(error).into())
}

pub(crate) async fn create_sandbox(
    Extension(adapter): Extension<Arc<Adapter>>,
    headers: HeaderMap,
    body: Body,
) -> Result<(StatusCode, Json<Value>), E2bError> {
    let options: CreateOptions = read_options(body).await?;
    let cpu_count =
        if options.has_cpu_count() { adapter.find_cpu_count(&options.template).await? } else { 0 };
    options.validate(cpu_count)?;
    let environment = InitRequest { env_vars: options.env_vars.clone() };
    environment
        .validate_variables()
        .map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
    let idempotency_key = headers.get("idempotency-key").map(HeaderValue::as_bytes);
    let identity = adapter.identify_create(idempotency_key, &options).await?;
    let has_key = idempotency_key.is_some();
    let (sender, receiver) = oneshot::channel();
    // The task outlives a caller that stops waiting, so that it leaves no incomplete sandbox.
    adapter.runtime.clone().spawn_detached(async move {
        let mut result = adapter.create_configured_session(&identity, &options, &environment).await;
        // Without a key the caller cannot reach this sandbox again.
        if result.is_err()
            && !has_key
            && let Err(error) = adapter.client.delete_session(&identity.id, None).await
            && error.code() != Some(ErrorCode::NotFound)
        {
            result = Err(error.into());
        }
        sender.send(result).ok();
    });
    let sandbox = receiver.await.map_err(|error| ErrorCode::Unavailable.with_message(error))??;
    Ok((StatusCode::CREATED, Json(sandbox)))
}

pub(crate) async fn connect_sandbox(
    Extension(adapter): Extension<Arc<Adapter>>,
    Path(id): Path<String>,
    body: Body,
) -> Result<(StatusCode, Json<Value>), E2bError> {
    let (id, options): (_, ConnectOptions) =
        (adapter.parse_sandbox_id(&id)?, read_options(body).await?);
    let session = require_complete(adapter.find_session(&id).await?)?;
    options.validate(get_cpu_count(session.platform.as_ref()), session.memory_bytes)?;
    let is_running = |session: &Session| {
        get_state(session) == Some(SandboxState::Running) || is_evicted_without_pause(session)
    };
    let was_running = is_running(&session);
    // A dead session refuses the update of its timeout.
    let was_dead = is_revivable(&session);
    if let Some(Timeout(seconds)) = options.timeout.filter(|_| !was_running && !was_dead) {
        let choose = |it: &Session| (!is_running(it) && !it.rollback_required).then_some(seconds);
        adapter.update_timeout(&id, choose).await?;
    }
    let session = adapter.resume_session(&id).await?;
    if let Some(Timeout(seconds)) = options.timeout {
        // As in E2B, the timeout of a running sandbox is never shortened. Even an unchanged value is
        // written, which voids the update of a concurrent connect that found the sandbox paused.
        let choose = |it: &Session| {
            let current = it.idle_timeout_seconds.filter(|_| !was_dead).unwrap_or(0);
            let is_unwritten = it.idle_timeout_generation == session.idle_timeout_generation;
            (current < seconds || is_unwritten).then_some(current.max(seconds))
        };
        adapter.update_timeout(&id, choose).await?;
    }
    adapter.require_reachable_host(&session).await?;
    let status = if was_running { StatusCode::OK } else { StatusCode::CREATED };
    Ok((status, Json(adapter.describe_connection(&session))))
}

pub(crate) async fn get_sandbox(
    Extension(adapter): Extension<Arc<Adapter>>,
    Path(id): Path<String>,
) -> Result<Json<Value>, E2bError> {
    let session =
        require_complete(adapter.find_live_session(&adapter.parse_sandbox_id(&id)?).await?)?;
    // Neither of E2B's states describes a sandbox that `connect` cannot reach.
    if session.rollback_required && !session.resume_rolls_back {
        return Err(reject_rollback(&session));
    }
    adapter.require_reachable_host(&session).await?;
    Ok(Json(adapter.describe_sandbox(&session)))
}

pub(crate) async fn set_timeout(
    Extension(adapter): Extension<Arc<Adapter>>,
    Path(id): Path<String>,
    body: Body,
) -> Result<StatusCode, E2bError> {
    let options: TimeoutOptions = read_options(body).await?;
    let session = require_complete(adapter.find_session(&adapter.parse_sandbox_id(&id)?).await?)?;
    if options.timeout > 0 {
        let timeout = Timeout::try_from(options.timeout);
        let Timeout(seconds) =
            timeout.map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
        adapter.update_timeout(&session.id, |_| Some(seconds)).await?;
        return Ok(StatusCode::NO_CONTENT);
    }
    // A pause that is still being saved has cancelled the timeout, and capacity pressure has not.
    let is_unpaused = session.is_timeout_running
        || matches!(session.state, SessionState::Active | SessionState::Resuming);
    if session.expiry.delete_on_timeout && is_unpaused {
        return kill_sandbox(Extension(adapter), Path(id)).await;
    }
    match pause_sandbox(Extension(adapter), Path(id), Body::from("{}")).await {
        Err(E2bError::AlreadyPaused(_)) => Ok(StatusCode::NO_CONTENT),
        result => result,
    }
}

pub(crate) async fn set_retention(
    Extension(adapter): Extension<Arc<Adapter>>,
    Path(id): Path<String>,
    body: Body,
) -> Result<StatusCode, E2bError> {
    let options: RetentionOptions = read_options(body).await?;
    let session =
        require_complete(adapter.find_live_session(&adapter.parse_sandbox_id(&id)?).await?)?;
    let expiry = Expiry { retention_seconds: options.paused_retention_seconds, ..session.expiry };
    adapter.client.set_expiry(&session, expiry).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Succeeds only once the sandbox is saved. It evicts only the epoch that it found, so a resume that
/// succeeds in the meantime stays in effect, and the pause fails.
pub(crate) async fn pause_sandbox(
    Extension(adapter): Extension<Arc<Adapter>>,
    Path(id): Path<String>,
    body: Body,
) -> Result<StatusCode, E2bError> {
    read_options::<PauseOptions>(body).await?.validate()?;
    let id = adapter.parse_sandbox_id(&id)?;
    let mut session = adapter.find_live_session(&id).await?;
    if session.state == SessionState::Idle && !session.rollback_required {
        adapter.cancel_timeout(&session).await?;
        return Err(E2bError::AlreadyPaused(id));
    }
    let (rollback_count, epoch) = (session.rollback_count, session.epoch);
    if matches!(session.state, SessionState::Active | SessionState::Evicting) {
        if let Err(error) = adapter.client.evict_session(&id, session.epoch).await
            && error.code() != Some(ErrorCode::StaleEpoch)
        {
            return Err(adapter.explain_failure(&id, error).await);
        }
        let _pause = adapter.pauses.register_call(&adapter.tenant, &id);
        session = require_live(adapter.client.wait_for_eviction(&id, session.epoch).await?)?;
    }
    if session.rollback_required || session.resume_rolls_back {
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
    if session.epoch != epoch {
        adapter.cancel_timeout(&session).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

pub(crate) async fn kill_sandbox(
    Extension(adapter): Extension<Arc<Adapter>>,
    Path(id): Path<String>,
) -> Result<StatusCode, E2bError> {
    let id = adapter.parse_sandbox_id(&id)?;
    let session = match adapter.client.get_session(&id).await {
        Ok(session) => session,
        Err(error) if error.code() == Some(ErrorCode::NotFound) => {
            return Err(E2bError::SandboxNotFound(id));
        }
        Err(error) => return Err(error.into()),
    };
    adapter.sessions.remove_session(&id);
    // The VM of a deleted session may still serve. Only a successful delete shows that it does not.
    adapter.client.delete_session(&id, None).await?;
    if session.dead_reason == Some(DeadReason::Deleted) {
        return Err(E2bError::SandboxNotFound(id));
    }
    Ok(StatusCode::NO_CONTENT)
}

impl Adapter {
    /// Performs the steps of a create that an earlier request has not, and returns its response.
    async fn create_configured_session(
        &self,
        identity: &CreateIdentity,
        options: &CreateOptions,
        environment: &InitRequest,
    ) -> Result<Value, E2bError> {
        let (id, session) = (&identity.id, self.create_session(identity, options).await?);
        self.require_unique_session(identity, &session).await?;
        let expiry = options.parse_expiry()?;
        let is_expiry_unset =
            session.expiry_generation == Default::default() && session.expiry != expiry;
        let session =
            if is_expiry_unset { self.client.set_expiry(&session, expiry).await? } else { session };
        // The timeout is set last. A late repeat must not resume the sandbox or revert its timeout.
        if let Some(epoch) = self.initialize_guest(id, session.clone(), environment).await? {
            // Only the guest has the variables, and no rollback may silently drop them.
            if session.rollback_policy == RollbackPolicy::Automatic
                && !environment.env_vars.is_empty()
            {
                self.client.checkpoint_session(id, epoch).await?;
            }
            let Timeout(seconds) = options.timeout.unwrap_or(Timeout::DEFAULT);
            self.update_timeout(id, |it| it.idle_timeout_seconds.is_none().then_some(seconds))
                .await?;
        }
        Ok(self.describe_connection(&session))
    }

    /// Makes session `id` active, sets `environment` in its guest, and returns that epoch. Returns `None` once another
    /// request has completed the create. `session` can be stale, so each step is fenced by the epoch that it has read.
    async fn initialize_guest(
        &self,
        id: &SessionId,
        mut session: Session,
        environment: &InitRequest,
    ) -> Result<Option<Epoch>, E2bError> {
        let mut backoff = Backoff::new(INITIAL_INIT_DELAY, MAX_INIT_DELAY);
        for _ in 0..MAX_INIT_ATTEMPTS {
            if session.idle_timeout_seconds.is_some() {
                return Ok(None);
            }
            session = match session.state {
                SessionState::Active => {
                    if self.set_environment(id, &session, environment).await? {
                        return Ok(Some(session.epoch));
                    }
                    backoff.wait(&self.runtime).await;
                    self.find_session(id).await?
                }
                // The epoch of a resume in progress also matches the session after a later pause.
                SessionState::Resuming => {
                    self.client
                        .wait_for_session(id, |it| it.state != SessionState::Resuming)
                        .await?
                }
                _ => {
                    let request =
                        ResumeSession { epoch: Some(session.epoch), ..Default::default() };
                    match self.client.resume_session(id, &request).await {
                        Ok(session) => session,
                        Err(error) if error.code() == Some(ErrorCode::StaleEpoch) => {
                            self.find_session(id).await?
                        }
                        Err(error) => return Err(self.explain_failure(id, error).await),
                    }
                }
            };
        }
        Err(E2bError::GuestUnavailable(format!(
            "the guest of sandbox {id} was not reached in {MAX_INIT_ATTEMPTS} attempts"
        )))
    }

    /// Creates session `id`, or returns the one that a request with the same options created.
    async fn create_session(
        &self,
        CreateIdentity { id, options_hashes, is_repeat, .. }: &CreateIdentity,
        options: &CreateOptions,
    ) -> Result<Session, E2bError> {
        let mut metadata = options.metadata.clone();
        metadata.insert(STARTED_AT_KEY.into(), self.get_time().to_string());
        metadata.insert(OPTIONS_HASH_KEY.into(), options_hashes[0].clone());
        let Timeout(seconds) = options.timeout.unwrap_or(Timeout::DEFAULT);
        metadata.insert(STAGED_CREATE_KEY.into(), seconds.to_string());
        if options.has_public_ports() {
            metadata.insert(PUBLIC_PORTS_KEY.into(), true.to_string());
        }
        if !options.has_auto_resume() {
            metadata.insert(MANUAL_RESUME_KEY.into(), true.to_string());
        }
        let request = CreateSession {
            memory_bytes: options.memory_mebibytes.map(|mebibytes| u64::from(mebibytes) << 20),
            metadata: Some(metadata),
            max_unsaved_age_seconds: options.parse_max_unsaved_age()?,
            rollback_policy: options.parse_rollback_policy()?.or(self.rollback_policy),
            network: Some(options.parse_network_policy()?),
            ..CreateSession::new(id.clone())
        };
        match self.create_from_source(&options.template, request).await {
            Err(error) if error.code() == Some(ErrorCode::AlreadyExists) => {}
            // The template has been deleted, or its name has moved to another cell.
            Err(error)
                if *is_repeat
                    && matches!(
                        error.code(),
                        Some(ErrorCode::NotFound | ErrorCode::Misdirected)
                    ) => {}
            result => return Ok(result?),
        }
        let session = self.find_live_session(id).await?;
        if session.metadata.get(OPTIONS_HASH_KEY).is_none_or(|hash| !options_hashes.contains(hash))
        {
            let message = format!("the Idempotency-Key created sandbox {id} with other options");
            return Err(ErrorCode::AlreadyExists.with_message(message).into());
        }
        Ok(session)
    }

    /// Keeps an idle sandbox until its next resume. A drain or capacity pressure may have evicted it, after
    /// which its timeout still kills it, or delays its retention.
    async fn cancel_timeout(&self, session: &Session) -> Result<(), E2bError> {
        if (session.expiry.delete_on_timeout || session.is_timeout_running)
            && let Err(error) = self.client.evict_session(&session.id, session.epoch).await
        {
            return Err(self.explain_failure(&session.id, error).await);
        }
        Ok(())
    }

    /// Allows only the rollbacks that the session's `rollback_policy` accepts.
    pub(crate) async fn resume_session(&self, id: &SessionId) -> Result<Session, E2bError> {
        match self.client.resume_session(id, &ResumeSession::default()).await {
            Ok(session) => {
                self.sessions.update_session(&session, self.key_hash.as_ref());
                Ok(session)
            }
            Err(error) => Err(self.explain_failure(id, error).await),
        }
    }

    /// Sets the idle timeout that `choose_seconds` returns, if any, with no other update between the two.
    pub(crate) async fn update_timeout(
        &self,
        id: &SessionId,
        choose_seconds: impl Fn(&Session) -> Option<u64>,
    ) -> Result<(), E2bError> {
        for _ in 0..MAX_TIMEOUT_UPDATE_ATTEMPTS {
            let session = self.find_session(id).await?;
            let Some(seconds) = choose_seconds(&session) else { return Ok(()) };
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
