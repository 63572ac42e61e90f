//! Where a guest request is sent, and when it may be repeated (rule R7).

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{FutureExt, future, select_biased};
use http::Method;
use parking_lot::Mutex;
use sandplane_lifecycle::{HostId, SessionId, SessionState};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{Binding, ResumeSession, Session};
use sandplane_protocol::response_fence::create_replacement_error;
use sandplane_runtime::{Backoff, CONNECT_TIMEOUT, TransportError};
use sandplane_testpoint::{is_bug_planted, record_coverage};

use crate::exchange::{AttemptError, Request, Response, check_api_error, create_backoff};
use crate::{Cause, Client, ClientError, Outcome, RollbackWatch};

/// The time for a response to arrive that a host sent before the session left it.
const RESPONSE_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// Interval between the reads of a session whose host is silent.
const SILENT_HOST_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A handle first reads the session after its resume has taken `attempt_timeout` divided by this.
const FIRST_READ_DIVISOR: u32 = 4;

/// A binding that no request has used for this long is checked before the next one.
pub(crate) const MAX_BINDING_IDLE_TIME: Duration = Duration::from_secs(15);
/// That check also reads the session if the host has not answered in this time.
const BINDING_PROBE_DELAY: Duration = Duration::from_millis(25);

pub(crate) enum Route {
    /// With the id of its session, if that is known.
    Binding(Binding, Option<SessionId>),
    Coordinator(SessionId),
    Session(SessionRoute),
}

impl Route {
    /// Checks a binding that has been idle. Fails if it is outdated, and the route cannot replace it.
    pub(crate) async fn check_idle_binding(&self, client: &Client) -> Result<(), ClientError> {
        match self {
            Self::Binding(binding, Some(id)) => check_binding(client, binding, id).await,
            Self::Session(route) => {
                let cached = route.cache.lock().clone();
                if let Some(CachedBinding { target, status: BindingStatus::Working }) = cached
                    && check_binding(client, &target.binding, &route.id).await.is_err()
                {
                    route.set_status(&target.binding, BindingStatus::Rejected);
                }
                Ok(())
            }
            Self::Binding(_, None) | Self::Coordinator(_) => Ok(()),
        }
    }

    pub(crate) async fn send(
        &self,
        client: &Client,
        request: &Request,
    ) -> Result<Response, ClientError> {
        let Client { runtime, config, .. } = client;
        let mut first_failure_time = None;
        let mut backoff = create_backoff();
        loop {
            let result = match self {
                Self::Binding(binding, id) => {
                    return send_to_host(client, binding, id.as_ref(), request)
                        .await
                        .map_err(|it| it.error);
                }
                Self::Coordinator(id) => send_to_coordinator(client, id, request).await,
                Self::Session(route) => {
                    // A failed resume has not sent the guest request, whatever else it did.
                    let target = route.resolve_target(client).await;
                    let target = target.map_err(|error| error.with_outcome(Outcome::NotApplied))?;
                    route.send_to_target(client, &target, request).await
                }
            };
            let AttemptError { error, retry_after } = match result {
                Ok(response) => return Ok(response),
                Err(failure) => failure,
            };
            let now = runtime.now();
            let is_first_failure = first_failure_time.is_none();
            let deadline = *first_failure_time.get_or_insert(now) + config.timeout;
            if !is_retryable(&error) || now + retry_after >= deadline {
                return Err(error);
            }
            record_coverage("client_retried_guest_request");
            runtime.sleep(retry_after).await;
            if !is_first_failure {
                backoff.wait(runtime).await;
            }
        }
    }
}

fn is_retryable(error: &ClientError) -> bool {
    match error.outcome {
        Outcome::Unknown => is_bug_planted("r7_retry_unknown_guest_request"),
        Outcome::NotApplied => error.is_transient() || is_binding_rejected(error),
    }
}

fn is_binding_rejected(error: &ClientError) -> bool {
    matches!(error.code(), Some(ErrorCode::StaleEpoch | ErrorCode::NotServing))
}

async fn send_to_host(
    client: &Client,
    binding: &Binding,
    id: Option<&SessionId>,
    request: &Request,
) -> Result<Response, AttemptError> {
    let Client { runtime, config, .. } = client;
    let departure = async {
        let Some(id) = id else { return future::pending().await };
        // A request that cannot connect fails first, with an outcome that permits a retry.
        runtime.sleep(CONNECT_TIMEOUT).await;
        Box::pin(wait_for_departure(client, id, &binding.host)).await;
        TransportError::Interrupted(format!("no response, and session {id} has left the host"))
    };
    let (url, token) = (&binding.url, &binding.token);
    check_api_error(request.exchange(runtime, url, token, config.guest_timeout, departure).await?)
}

/// Completes once `host` no longer holds the session's VM or has frozen it, so that no answer can arrive.
async fn wait_for_departure(client: &Client, id: &SessionId, host: &HostId) {
    let mut backoff = Backoff::new(CONNECT_TIMEOUT, client.config.timeout.max(CONNECT_TIMEOUT));
    loop {
        match client.get_session(id).await {
            Ok(session) if session.host.as_ref() != Some(host) => {
                return client.runtime.sleep(RESPONSE_GRACE_PERIOD).await;
            }
            Ok(session) if session.state == SessionState::Unreachable => return,
            Ok(session) if session.is_host_silent => {
                client.runtime.sleep(SILENT_HOST_POLL_INTERVAL).await
            }
            _ => backoff.wait(&client.runtime).await,
        }
    }
}

/// Waits for a host that neither the coordinators nor this client can reach. Returns whether it serves
/// `target`, or else that the session must be resumed again. A request that was sent instead could only
/// end with an unknown outcome.
async fn wait_for_silent_host(client: &Client, target: &Target) -> bool {
    let runtime = &client.runtime;
    let probe = async {
        while !is_binding_served(client, &target.binding).await {
            runtime.sleep(SILENT_HOST_POLL_INTERVAL).await;
        }
    };
    let poll = async {
        loop {
            runtime.sleep(SILENT_HOST_POLL_INTERVAL).await;
            if client
                .get_session(&target.session.id)
                .await
                .is_ok_and(|session| !session.is_host_silent)
            {
                return;
            }
        }
    };
    matches!(future::select(Box::pin(probe), Box::pin(poll)).await, future::Either::Left(_))
}

/// Fails if the host refuses `binding`, or is silent and no longer has the session. A request that was sent
/// to a host that is off would wait for a timeout, and could not always be repeated.
async fn check_binding(
    client: &Client,
    binding: &Binding,
    id: &SessionId,
) -> Result<(), ClientError> {
    let read_session = async {
        client.runtime.sleep(BINDING_PROBE_DELAY).await;
        match Box::pin(client.get_session(id)).await {
            Ok(session) if session.host.as_ref() != Some(&binding.host) => {
                record_coverage("client_left_silent_host");
                let message = format!("session {id} has left host {}", binding.host);
                Err(Cause::Api(ErrorCode::NotServing.with_message(message)).into())
            }
            Ok(_) => Ok(()),
            Err(_) => future::pending().await,
        }
    };
    select_biased! {
        result = Box::pin(probe_binding(client, binding)).fuse() => match result {
            Err(AttemptError { error, .. }) if is_binding_rejected(&error) => Err(error),
            _ => Ok(()),
        },
        result = read_session.fuse() => result,
    }
}

/// Sends a request without effects. A guest need not know its path.
async fn probe_binding(client: &Client, binding: &Binding) -> Result<Response, AttemptError> {
    let (Client { runtime, config, .. }, probe) = (client, Request::new(Method::GET, "/status"));
    probe.send(runtime, &binding.url, &binding.token, config.attempt_timeout).await
}

/// Returns whether a request without effects reaches the guest.
async fn is_binding_served(client: &Client, binding: &Binding) -> bool {
    match probe_binding(client, binding).await {
        Ok(response) => !response.status().is_server_error(),
        Err(failure) => failure.error.code() == Some(ErrorCode::NotFound),
    }
}

async fn send_to_coordinator(
    client: &Client,
    id: &SessionId,
    request: &Request,
) -> Result<Response, AttemptError> {
    let Client { runtime, config, preferred_index, .. } = client;
    let index = preferred_index.load(Ordering::Relaxed);
    let base_url = format!("{}/v1/sessions/{id}/guest", config.coordinator_urls[index]);
    let result = request.send(runtime, &base_url, &config.api_token, config.guest_timeout).await;
    if result.as_ref().is_err_and(|failure| failure.error.is_transient()) {
        preferred_index.store((index + 1) % config.coordinator_urls.len(), Ordering::Relaxed);
    }
    result
}

#[derive(Clone, Copy)]
enum BindingStatus {
    Working,
    /// The host did not answer. The binding may still be the current one.
    Suspect,
    /// The host refused the binding, or the session has left that host.
    Rejected,
}

/// A binding, and the session's state when it was issued.
struct Target {
    session: Session,
    binding: Binding,
}

#[derive(Clone)]
struct CachedBinding {
    target: Arc<Target>,
    status: BindingStatus,
}

/// The cached binding of one session.
pub(crate) struct SessionRoute {
    id: SessionId,
    cache: Mutex<Option<CachedBinding>>,
    rollbacks: RollbackWatch,
}

impl SessionRoute {
    pub(crate) fn new(client: &Client, id: &SessionId) -> Self {
        Self { id: id.clone(), cache: Mutex::new(None), rollbacks: client.watch_rollbacks(id) }
    }

    pub(crate) fn get_cached_session(&self) -> Option<Session> {
        self.cache.lock().as_ref().map(|cached| cached.target.session.clone())
    }

    fn is_replaced(&self, Target { session, .. }: &Target) -> bool {
        self.rollbacks.has_rollback_after(session.epoch, session.rollback_count)
    }

    async fn send_to_target(
        &self,
        client: &Client,
        target: &Target,
        request: &Request,
    ) -> Result<Response, AttemptError> {
        let result = send_to_host(client, &target.binding, Some(&self.id), request).await;
        let response =
            result.inspect_err(|failure| self.record_failure(&target.binding, &failure.error))?;
        if self.is_replaced(target) {
            return Err(Cause::Api(create_replacement_error()).into());
        }
        Ok(response)
    }

    async fn resolve_target(&self, client: &Client) -> Result<Arc<Target>, ClientError> {
        let was_suspect = matches!(
            *self.cache.lock(),
            Some(CachedBinding { status: BindingStatus::Suspect, .. })
        );
        let target = self.find_target(client).await?;
        if !was_suspect || !target.session.is_host_silent {
            return Ok(target);
        }
        let wait = client
            .runtime
            .timeout(client.config.timeout, wait_for_silent_host(client, &target))
            .await;
        if !matches!(wait, Ok(true)) {
            self.set_status(&target.binding, BindingStatus::Suspect);
        }
        match wait {
            Ok(true) => Ok(target),
            Ok(false) => Box::pin(self.find_target(client)).await,
            Err(elapsed) => Err(Cause::Api(ErrorCode::Unavailable.with_message(format_args!(
                "host {} is silent; the wait for it has {elapsed}",
                target.binding.host
            )))
            .into()),
        }
    }

    async fn find_target(&self, client: &Client) -> Result<Arc<Target>, ClientError> {
        let cached = self.cache.lock().clone().filter(|cached| !self.is_replaced(&cached.target));
        let suspect = match cached {
            Some(CachedBinding { target, status: BindingStatus::Working }) => return Ok(target),
            Some(CachedBinding { target, status: BindingStatus::Suspect }) => Some(target),
            Some(CachedBinding { status: BindingStatus::Rejected, .. }) | None => None,
        };
        // The host keeps serving while the coordinators are unreachable, so a resume that does not
        // answer must not block the request.
        let reuse_suspect =
            || suspect.clone().filter(|target| self.clear_suspicion(&target.binding));
        let fallback = async {
            client.runtime.sleep(client.config.attempt_timeout).await;
            let Some(target) = reuse_suspect() else { return future::pending().await };
            target
        };
        let request = ResumeSession::default();
        select_biased! {
            result = client.resume_session(&self.id, &request).fuse() => match result {
                Ok(session) => self.cache_session(session),
                Err(error) if error.is_transient() => reuse_suspect().ok_or(error),
                Err(error) => Err(error),
            },
            session = self.wait_for_served_binding(client).fuse() => self.cache_session(session),
            target = fallback.fuse() => Ok(target),
        }
    }

    /// Reads the session periodically, and returns it once its guest answers under its binding. No
    /// resume succeeds while the host's acknowledgement of that binding is lost (rule R25).
    async fn wait_for_served_binding(&self, client: &Client) -> Session {
        let Client { runtime, config, .. } = client;
        let mut delay = config.attempt_timeout / FIRST_READ_DIVISOR;
        loop {
            runtime.sleep(std::mem::replace(&mut delay, config.attempt_timeout)).await;
            let Ok(session) = Box::pin(client.get_session(&self.id)).await else { continue };
            if let Some(cached) = self.cache.lock().as_mut()
                && cached.target.session.epoch <= session.epoch
                && session.host.as_ref() != Some(&cached.target.binding.host)
            {
                cached.status = BindingStatus::Rejected;
            }
            if let Some(binding) = &session.binding
                && Box::pin(is_binding_served(client, binding)).await
            {
                record_coverage("client_used_unconfirmed_binding");
                return session;
            }
        }
    }

    fn cache_session(&self, session: Session) -> Result<Arc<Target>, ClientError> {
        let binding = session.binding.clone().ok_or_else(|| {
            Cause::InvalidResponse(format!("resumed session {} has no binding", self.id))
        })?;
        let target = Arc::new(Target { session, binding });
        let mut cache = self.cache.lock();
        // Responses to concurrent resumes can arrive out of order.
        if cache.as_ref().is_none_or(|cached| cached.target.session.epoch <= target.session.epoch) {
            *cache = Some(CachedBinding { target: target.clone(), status: BindingStatus::Working });
        }
        Ok(target)
    }

    /// Makes `binding` the working one again, unless it is outdated. Returns whether it did.
    fn clear_suspicion(&self, binding: &Binding) -> bool {
        let mut cache = self.cache.lock();
        let cached = cache.as_mut().filter(|cached| cached.target.binding == *binding);
        let cached = cached.filter(|it| !matches!(it.status, BindingStatus::Rejected));
        cached.map(|it| it.status = BindingStatus::Working).is_some()
    }

    fn record_failure(&self, binding: &Binding, error: &ClientError) {
        if is_binding_rejected(error) {
            self.set_status(binding, BindingStatus::Rejected);
        } else if error.is_not_sent() || error.outcome == Outcome::Unknown {
            self.set_status(binding, BindingStatus::Suspect);
        }
    }

    fn set_status(&self, binding: &Binding, status: BindingStatus) {
        if let Some(cached) =
            self.cache.lock().as_mut().filter(|cached| cached.target.binding == *binding)
        {
            cached.status = status;
        }
    }
}
