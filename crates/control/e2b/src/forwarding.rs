//! Delivering one request to a sandbox's current binding.

use std::pin::pin;
use std::time::Duration;

use axum::body::HttpBody;
use futures::future::{self, Either};
use http::{HeaderValue, header};
use http_body_util::BodyExt;
use sandplane_guest_agent::{CONNECT_PATH, FILE_SIZE_HEADER, VERSION_HEADER, is_streaming_call};
use sandplane_lifecycle::{SessionId, SessionState};
use sandplane_protocol::api::{Binding, Session};
use sandplane_protocol::json::{MAX_JSON_BYTES, read_body};
use sandplane_protocol::proxy::{buffer_short_body, rewrite_request, rewrite_response};
use sandplane_protocol::response_fence::{ResponseFence, interrupt_silent_body};
use sandplane_protocol::tunnel::UpgradeRequest;
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::{Backoff, Body, Request, Response, TlsConnection};

use crate::Adapter;
use crate::confirmation::confirm_after_disconnect;
use crate::error::E2bError;
use crate::reattachment::RollbackCount;
use crate::response_length::require_known_length;
use crate::sandbox::{
    SandboxState, get_state, has_auto_resume, is_evicted_without_pause, is_revivable,
    reject_rollback, require_live,
};
use crate::timeout_renewal::TimeoutRenewal;

/// How often a request without a response checks that its sandbox still runs.
const STATE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// How often an open response or tunnel checks that its VM is not lost.
const STREAM_CHECK_INTERVAL: Duration = Duration::from_secs(40);
/// A request with a body up to this size is buffered, so that it can be sent again.
const MAX_BUFFERED_BYTES: usize = 64 << 10;
/// How long a body is read before it counts as activity.
const BUFFERING_TIMEOUT: Duration = Duration::from_secs(1);
/// Covers a restart of the host agent.
const HOST_PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// The default grace period of an eviction, after which its host aborts the open requests.
const OPEN_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_ATTEMPT_COUNT: usize = 8;
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(40);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

pub(crate) enum Delivery {
    Answered(Response),
    /// The host refused the binding with this message, so the guest did not receive the request.
    Refused(String),
}

/// Returns a fence that closes once `rollbacks` has seen a rollback after `session`.
pub(crate) fn create_fence(
    rollbacks: sandplane_client::RollbackWatch,
    session: &Session,
) -> ResponseFence {
    let (epoch, rollback_count) = (session.epoch, session.rollback_count);
    ResponseFence::new(move || rollbacks.has_rollback_after(epoch, rollback_count))
}

fn describe_failure(id: &SessionId, cause: impl std::fmt::Display) -> E2bError {
    E2bError::GuestUnavailable(format!("the guest agent of sandbox {id} did not answer: {cause}"))
}

pub(crate) async fn describe_response(response: Response) -> String {
    let status = response.status();
    let body = read_body(response.into_body(), MAX_JSON_BYTES).await.unwrap_or_default();
    format!("{status} {}", String::from_utf8_lossy(&body))
}

impl Adapter {
    /// Delivers `request` to the guest at most once.
    ///
    /// A request that can be sent again first tries an active sandbox without a resume, which costs a
    /// commit. Any other is preceded by a resume, which counts as activity and so prevents an idle
    /// eviction in between.
    pub(crate) async fn forward_request(
        &self,
        id: &SessionId,
        path_prefix: &str,
        request: Request,
    ) -> Result<Response, E2bError> {
        let (parts, mut body) = request.into_parts();
        let is_small = match body.size_hint().upper() {
            Some(length) => length <= MAX_BUFFERED_BYTES as u64,
            // The JavaScript SDK declares no length for an upload.
            None => path_prefix.is_empty() && parts.uri.path().starts_with("/files"),
        };
        if is_small {
            body = buffer_short_body(&self.runtime, body, MAX_BUFFERED_BYTES, BUFFERING_TIMEOUT)
                .await
                .map_err(|error| {
                    ErrorCode::Unavailable
                        .with_message(format_args!("cannot read the body: {error}"))
                })?;
        }
        let send = async |body, is_resume_required| {
            let (binding, fence, rollback_count, renewal) =
                self.find_binding(id, is_resume_required).await?;
            let request = Request::from_parts(parts.clone(), body);
            let mut delivery = self.send_request(id, &binding, fence, path_prefix, request).await;
            if delivery.is_ok() {
                renewal.record_answer();
            }
            match &mut delivery {
                Ok(Delivery::Answered(response)) => {
                    response.extensions_mut().insert(rollback_count);
                    response.extensions_mut().insert(binding);
                }
                Ok(Delivery::Refused(_)) => self.sessions.remove_session(id),
                Err(_) => {}
            }
            delivery
        };
        if body.size_hint().upper().is_some_and(|length| length <= MAX_BUFFERED_BYTES as u64) {
            let bytes = read_body(body, MAX_BUFFERED_BYTES).await?;
            let mut backoff = Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY);
            for attempt in 1..MAX_ATTEMPT_COUNT {
                match send(bytes.clone().into(), attempt > 1).await? {
                    Delivery::Answered(response) => return Ok(response),
                    // A migration has held the request, and its new binding is ready.
                    Delivery::Refused(_) if attempt == 1 => {}
                    Delivery::Refused(_) => backoff.wait(&self.runtime).await,
                }
            }
            body = bytes.into();
        }
        match send(body, true).await? {
            Delivery::Answered(response) => Ok(response),
            Delivery::Refused(cause) => Err(describe_failure(id, cause)),
        }
    }

    /// Resumes a sandbox that is not active, or any if `is_resume_required`, but never one whose
    /// automatic resume is disabled and whose client has paused it. The fence closes once any request to this adapter has seen a later
    /// rollback.
    async fn find_binding(
        &self,
        id: &SessionId,
        is_resume_required: bool,
    ) -> Result<(Binding, ResponseFence, RollbackCount, TimeoutRenewal), E2bError> {
        let rollbacks = self.client.watch_rollbacks(id);
        let (mut session, mut is_cached) = self.find_recent_session(id).await?;
        if is_cached && !self.probe_binding(&session).await {
            (session, is_cached) = (self.find_session(id).await?, false);
        }
        // Without a quorum, a resume fails and no eviction begins.
        let is_resume_required = is_resume_required && !is_cached;
        if !(has_auto_resume(&session) && is_revivable(&session)) {
            session = require_live(session)?;
        }
        if is_evicted_without_pause(&session)
            || (has_auto_resume(&session) && (is_resume_required || session.binding.is_none()))
        {
            // The resume's epoch would abort the requests that the eviction lets finish.
            if session.state == SessionState::Evicting {
                let wait = self.open_requests.wait_for_state(&self.tenant, id, false);
                self.runtime.timeout(OPEN_REQUEST_TIMEOUT, wait).await.ok();
            }
            session = self.resume_session(id).await?;
        } else if session.binding.is_none() {
            let is_settled =
                |it: &Session| !matches!(it.state, SessionState::Resuming | SessionState::Evicting);
            session = self.client.wait_for_session(id, is_settled).await?;
        }
        if session.rollback_required && !session.resume_rolls_back {
            return Err(reject_rollback(&session));
        }
        let session = require_live(session)?;
        let (fence, rollback_count) =
            (create_fence(rollbacks, &session), RollbackCount(session.rollback_count));
        let binding = session.binding.clone().ok_or_else(|| E2bError::Paused(id.clone()))?;
        Ok((binding, fence, rollback_count, self.start_timeout_renewal(&session)))
    }

    /// Returns whether a host serves the binding of `session`. The probe is activity.
    async fn probe_binding(&self, session: &Session) -> bool {
        let Some(binding) = &session.binding else { return false };
        let request = http::Request::get(format!("{}/health", binding.url))
            .header(header::AUTHORIZATION, binding.token.to_header_value());
        let Ok(request) = request.body(Body::empty()) else { return false };
        let result = self.runtime.timeout(HOST_PROBE_TIMEOUT, self.runtime.send(request)).await;
        let Ok(Ok(response)) = result else { return false };
        response.status() != http::StatusCode::CONFLICT && !response.status().is_server_error()
    }

    pub(crate) async fn send_request(
        &self,
        id: &SessionId,
        binding: &Binding,
        fence: ResponseFence,
        path_prefix: &str,
        request: Request,
    ) -> Result<Delivery, E2bError> {
        if path_prefix.is_empty() && request.uri().path() == CONNECT_PATH {
            self.confirmations.wait_for_binding(binding).await;
        }
        let upgrade = UpgradeRequest::from_request(&request);
        let is_http_1_0 = request.version() < http::Version::HTTP_11;
        let is_tls = request.extensions().get::<TlsConnection>().is_some();
        let failure = request.extensions().get().cloned().unwrap_or_default();
        let mut request = rewrite_request(request, 0, &format!("{}{path_prefix}", binding.url))?;
        request.headers_mut().insert(header::AUTHORIZATION, binding.token.to_header_value());
        let open_request = self.open_requests.register_call(&self.tenant, id);
        let exchange = Box::pin(self.runtime.send(request));
        let mut response =
            match future::select(exchange, Box::pin(self.wait_until_stopped(id, &fence))).await {
                Either::Left((result, _)) => result.map_err(|error| describe_failure(id, error))?,
                Either::Right(((), _)) => {
                    return Err(describe_failure(id, "the VM stopped serving"));
                }
            };
        if response.headers_mut().remove(VERSION_HEADER).is_none() {
            let is_refused = response.status() == http::StatusCode::CONFLICT;
            let cause = describe_response(response).await;
            return if is_refused {
                Ok(Delivery::Refused(cause))
            } else {
                Err(describe_failure(id, cause))
            };
        }
        if !path_prefix.is_empty() {
            response.headers_mut().remove(sandplane_protocol::guest::ROLLBACK_COUNT_HEADER);
        }
        response = fence.guard_response(response).map_err(|error| describe_failure(id, error))?;
        let loss = self.wait_for_vm_loss(id.clone(), fence.clone());
        if let Some(tunnel) = upgrade.and_then(|upgrade| upgrade.into_tunnel(&mut response)) {
            let relay = tunnel.relay(self.runtime.clone(), Vec::new(), move || fence.is_open());
            self.runtime.spawn_detached(async move {
                future::select(pin!(relay), pin!(loss)).await;
            });
        } else {
            response = response.map(|body| interrupt_silent_body(body, loss));
        }
        // A server on a guest's port cannot ask for a request to the agent.
        if path_prefix.is_empty() {
            // Without a length, a cut HTTP/1.0 response over TLS can look complete. With one, a file
            // that shrinks looks cut.
            if let Some(size) = response.headers_mut().remove(FILE_SIZE_HEADER)
                && is_http_1_0
            {
                response.headers_mut().insert(header::CONTENT_LENGTH, size);
            }
            // nginx holds the events of a response without chunks until its buffer is full.
            if is_http_1_0 && is_streaming_call(response.headers()) {
                response.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
            }
            response = confirm_after_disconnect(
                response,
                &self.runtime,
                &self.confirmations,
                binding,
                failure,
            );
        } else if is_http_1_0 && is_tls {
            response = require_known_length(response, &self.runtime).await?;
        }
        if !is_streaming_call(response.headers()) {
            // The closure keeps the guard for as long as the body, whose size hint stays.
            let keep_guard = move |error| (error, &open_request).0;
            response = response.map(|body| Body::new(body.map_err(keep_guard)));
        }
        Ok(Delivery::Answered(rewrite_response(response)))
    }

    /// Fails if the host of an active or evicting `session` is down, which the coordinators report
    /// only after its lease. It does not involve the guest, so it is not activity.
    pub(crate) async fn require_reachable_host(&self, session: &Session) -> Result<(), E2bError> {
        let binding_url = session.binding.as_ref().map(|binding| &binding.url);
        let Some(url) = binding_url.or(session.host_url.as_ref()) else { return Ok(()) };
        let origin = url.split_once("/v1/").map_or(url.as_str(), |(origin, _)| origin);
        let probe = async {
            let mut backoff = Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY);
            while let Ok(request) =
                http::Request::get(format!("{origin}/healthz")).body(Body::empty())
                && self.runtime.send(request).await.is_err()
            {
                backoff.wait(&self.runtime).await;
            }
        };
        self.runtime.timeout(HOST_PROBE_TIMEOUT, probe).await.map_err(|_| {
            E2bError::GuestUnavailable(format!(
                "the host of sandbox {} did not answer within {HOST_PROBE_TIMEOUT:?}",
                session.id
            ))
        })
    }

    /// Bounds a request to a host that is cut off. A guest request has no timeout of its own.
    async fn wait_until_stopped(&self, id: &SessionId, fence: &ResponseFence) {
        loop {
            self.runtime.sleep(STATE_CHECK_INTERVAL).await;
            // The read closes `fence` after a rollback.
            let session = self.client.get_session(id).await;
            if session.is_ok_and(|it| get_state(&it) != Some(SandboxState::Running))
                || !fence.is_open()
            {
                return;
            }
        }
    }

    /// Completes once the VM of a response was replaced or deleted, or has lost its lease. A host whose agent is stopped
    /// closes no connection.
    fn wait_for_vm_loss(
        &self,
        id: SessionId,
        fence: ResponseFence,
    ) -> impl Future<Output = ApiError> + use<> {
        let (runtime, client) = (self.runtime.clone(), self.client.clone());
        async move {
            loop {
                runtime.sleep(STREAM_CHECK_INTERVAL).await;
                let state = Box::pin(client.get_session(&id)).await.map(|session| session.state);
                if matches!(state, Ok(SessionState::Unreachable | SessionState::Dead))
                    || !fence.is_open()
                {
                    return ErrorCode::Unavailable
                        .with_message("the VM stopped serving during the response");
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use sandplane_protocol::guest::GUEST_AGENT_HEADER;

    #[test]
    fn hosts_and_clients_know_the_header_of_the_guest_agent() {
        assert_eq!(super::VERSION_HEADER, GUEST_AGENT_HEADER);
    }
}
