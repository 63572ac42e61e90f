//! One method per API route.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use http::Method;
use sandplane_lifecycle::{Epoch, Generation, HostId, Incarnation, SessionId};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{
    Cluster, CreateSession, DeleteSession, ExpectedEpoch, ExpectedGeneration, ExpectedIncarnation,
    Expiry, Host, HostList, ListSessions, MigrateSession, ResumeSession, Session, SessionList,
    SetExpiry, SetIdleTimeout, SetMaxUnsavedAge, Template, TemplateList,
};
use sandplane_runtime::Runtime;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::exchange::{Request, decode_json, require_success};
use crate::failover::{HedgePolicies, Latency};
use crate::rollback_watch::WatchedSessions;
use crate::{ClientConfig, ClientError, InvalidConfig, Outcome, parse_base_url};

/// A cheaply cloned connection to a cluster's coordinators.
#[derive(Clone)]
pub struct Client {
    pub(crate) runtime: Runtime,
    pub(crate) config: Arc<ClientConfig>,
    pub(crate) hedge_policies: Arc<HedgePolicies>,
    /// Index of the coordinator that is tried first: the last one that gave a final answer.
    pub(crate) preferred_index: Arc<AtomicUsize>,
    pub(crate) watched_sessions: WatchedSessions,
    /// See [`Self::with_member`].
    pub(crate) expected_cluster: Option<http::HeaderValue>,
    /// See [`Self::with_delegating_key`].
    pub(crate) delegating_key: Option<http::HeaderValue>,
}

impl Client {
    /// Creates a client. It starts with a random coordinator, which spreads the load.
    pub fn new(runtime: Runtime, mut config: ClientConfig) -> Result<Self, InvalidConfig> {
        for url in &mut config.coordinator_urls {
            *url = parse_base_url(url)?;
        }
        let preferred_index = (runtime.random_u64() as usize)
            .checked_rem(config.coordinator_urls.len())
            .ok_or(InvalidConfig::NoCoordinator)?;
        Ok(Self {
            runtime,
            hedge_policies: Arc::new(HedgePolicies::new(&config)),
            config: Arc::new(config),
            preferred_index: Arc::new(preferred_index.into()),
            watched_sessions: WatchedSessions::default(),
            expected_cluster: None,
            delegating_key: None,
        })
    }

    /// Returns a random session id with 128 bits of entropy. In a region its hash selects its cell.
    pub fn generate_session_id(&self) -> SessionId {
        self.generate_session_id_in(None)
    }

    /// Creates a session with a generated id and every default.
    pub async fn create_default_session(&self) -> Result<Session, ClientError> {
        let id = self.generate_session_id_in(self.choose_cell(None).await?);
        self.create_session(&CreateSession::new(id)).await
    }

    /// Creates an active session. A later call returns its current state without resuming it.
    ///
    /// If a drain or an eviction overtakes the new session, this call resumes it.
    pub async fn create_session(&self, request: &CreateSession) -> Result<Session, ClientError> {
        let create = Request::new(Method::POST, "/v1/sessions".to_owned()).with_json(request);
        let is_interrupted = AtomicBool::new(false);
        let send_attempt = async |url, timeout| {
            let result = create.send(&self.runtime, url, &self.config.api_token, timeout).await;
            let code = result.as_ref().err().and_then(|failure| failure.error.code());
            is_interrupted.fetch_or(code == Some(ErrorCode::CreateInterrupted), Ordering::Relaxed);
            Ok(require_success(result?)?)
        };
        let response = self.run_attempts(&create.method, Latency::Restore, send_attempt).await?;
        self.finish_create(decode_json(response)?, is_interrupted.load(Ordering::Relaxed)).await
    }

    /// Resumes `session` if it has no binding, and an attempt of its create got `create_interrupted`.
    pub(crate) async fn finish_create(
        &self,
        session: Session,
        was_interrupted: bool,
    ) -> Result<Session, ClientError> {
        if session.binding.is_some() || !was_interrupted {
            return Ok(session);
        }
        let result = self.resume_session(&session.id, &ResumeSession::default()).await;
        // The create has been applied, whatever the resume's error says.
        result.map_err(|error| error.with_outcome(Outcome::Unknown))
    }

    /// Reads a session linearizably. This does not count as activity.
    pub async fn get_session(&self, id: &SessionId) -> Result<Session, ClientError> {
        let result = self.get_json(format!("/v1/sessions/{id}"), &()).await;
        result.inspect(|session| self.watched_sessions.record_session(session))
    }

    /// Returns one page of sessions.
    pub async fn list_sessions(&self, query: &ListSessions) -> Result<SessionList, ClientError> {
        self.get_json("/v1/sessions".into(), query).await
    }

    /// Returns the sessions of every page from `query.cursor` on.
    pub async fn list_all_sessions(
        &self,
        query: &ListSessions,
    ) -> Result<Vec<Session>, ClientError> {
        let mut query = query.clone();
        let mut sessions = Vec::new();
        loop {
            let page = self.list_sessions(&query).await?;
            sessions.extend(page.sessions);
            query.cursor = page.next_cursor;
            if query.cursor.is_none() {
                return Ok(sessions);
            }
        }
    }

    /// Starts an eviction. [`Self::wait_for_eviction`] waits for its end.
    pub async fn evict_session(
        &self,
        id: &SessionId,
        epoch: Epoch,
    ) -> Result<Session, ClientError> {
        let path = format!("/v1/sessions/{id}/evict");
        self.post_json(path, &ExpectedEpoch { epoch }, Latency::Consensus).await
    }

    /// Moves a running session to another host, and returns its new binding once that host serves it.
    pub async fn migrate_session(
        &self,
        id: &SessionId,
        request: &MigrateSession,
    ) -> Result<Session, ClientError> {
        self.post_json(format!("/v1/sessions/{id}/migrate"), request, Latency::Transfer).await
    }

    /// Returns once every write acknowledged before the call is saved.
    pub async fn checkpoint_session(
        &self,
        id: &SessionId,
        epoch: Epoch,
    ) -> Result<Session, ClientError> {
        let path = format!("/v1/sessions/{id}/checkpoint");
        self.post_json(path, &ExpectedEpoch { epoch }, Latency::Transfer).await
    }

    /// Sets a session's idle timeout in `seconds`. `None` selects the cluster's.
    pub async fn set_idle_timeout(
        &self,
        id: &SessionId,
        seconds: Option<u64>,
    ) -> Result<Session, ClientError> {
        let update = |session: Session| {
            self.replace_idle_timeout(id, session.idle_timeout_generation, seconds)
        };
        self.update_setting(id, update).await
    }

    /// Like [`Self::set_idle_timeout`], but fails with `stale_epoch` unless `generation` is current.
    pub async fn replace_idle_timeout(
        &self,
        id: &SessionId,
        generation: Generation,
        seconds: Option<u64>,
    ) -> Result<Session, ClientError> {
        let request = SetIdleTimeout { seconds, generation: Some(generation) };
        self.post_json(format!("/v1/sessions/{id}/idle-timeout"), &request, Latency::Consensus)
            .await
    }

    /// Sets the `seconds` within which each write of a sandbox in use is saved. 0 turns the bound off,
    /// and `None` selects the hosts'.
    pub async fn set_max_unsaved_age(
        &self,
        id: &SessionId,
        seconds: Option<u64>,
    ) -> Result<Session, ClientError> {
        let update = move |session: Session| async move {
            let request =
                SetMaxUnsavedAge { seconds, generation: Some(session.max_unsaved_age_generation) };
            self.post_json(
                format!("/v1/sessions/{id}/max-unsaved-age"),
                &request,
                Latency::Consensus,
            )
            .await
        };
        self.update_setting(id, update).await
    }

    /// Replaces the conditions under which `session` is deleted. Fails with `stale_epoch` if they have
    /// changed since it was read.
    pub async fn set_expiry(
        &self,
        session: &Session,
        expiry: Expiry,
    ) -> Result<Session, ClientError> {
        let request = SetExpiry { expiry, generation: Some(session.expiry_generation) };
        self.post_json(format!("/v1/sessions/{}/expiry", session.id), &request, Latency::Store)
            .await
    }

    /// Deletes a session, at `epoch` if one is given. Returns once its VM can no longer answer.
    pub async fn delete_session(
        &self,
        id: &SessionId,
        epoch: Option<Epoch>,
    ) -> Result<(), ClientError> {
        let request = Request::new(Method::DELETE, format!("/v1/sessions/{id}"))
            .with_query(&DeleteSession { epoch });
        self.send_with_failover(&request, Latency::Store).await.map(drop)
    }

    /// Returns all hosts.
    pub async fn list_hosts(&self) -> Result<Vec<Host>, ClientError> {
        Ok(self.get_json::<HostList>("/v1/hosts".into(), &()).await?.hosts)
    }

    /// Starts evicting every VM of a host, and stops placements on it.
    pub async fn drain_host(
        &self,
        id: &HostId,
        generation: Generation,
    ) -> Result<Host, ClientError> {
        let path = format!("/v1/hosts/{id}/drain");
        self.post_json(path, &ExpectedGeneration { generation }, Latency::Consensus).await
    }

    /// Allows placements on a host again.
    pub async fn undrain_host(
        &self,
        id: &HostId,
        generation: Generation,
    ) -> Result<Host, ClientError> {
        let path = format!("/v1/hosts/{id}/undrain");
        self.post_json(path, &ExpectedGeneration { generation }, Latency::Consensus).await
    }

    /// Attests that the machine of a silent host is powered off.
    pub async fn confirm_host_lost(
        &self,
        id: &HostId,
        incarnation: Incarnation,
    ) -> Result<Host, ClientError> {
        let path = format!("/v1/hosts/{id}/confirm-lost");
        self.post_json(path, &ExpectedIncarnation { incarnation }, Latency::Consensus).await
    }

    /// Returns the builds of all templates.
    pub async fn list_templates(&self) -> Result<Vec<Template>, ClientError> {
        Ok(self.get_template_list().await?.templates)
    }

    /// Like [`Self::list_templates`], with the generation of their tags.
    pub async fn get_template_list(&self) -> Result<TemplateList, ClientError> {
        self.get_json("/v1/templates".into(), &()).await
    }

    /// Records a build whose objects are already in the object store, and moves its tags to it.
    pub async fn register_template(&self, template: &Template) -> Result<Template, ClientError> {
        self.post_json("/v1/templates".into(), template, Latency::Transfer).await
    }

    /// Returns the cluster's id and the answering replica's view of the leader.
    pub async fn get_cluster(&self) -> Result<Cluster, ClientError> {
        self.get_json("/v1/cluster".into(), &()).await
    }

    pub(crate) async fn get_json<T: DeserializeOwned>(
        &self,
        path: String,
        query: &impl Serialize,
    ) -> Result<T, ClientError> {
        let request = Request::new(Method::GET, path).with_query(query);
        decode_json(self.send_with_failover(&request, Latency::Consensus).await?)
    }

    pub(crate) async fn post_json<T: DeserializeOwned>(
        &self,
        path: String,
        body: &impl Serialize,
        latency: Latency,
    ) -> Result<T, ClientError> {
        let request = Request::new(Method::POST, path).with_json(body);
        decode_json(self.send_with_failover(&request, latency).await?)
    }
}
