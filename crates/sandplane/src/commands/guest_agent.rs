//! Streaming calls to the agent of a session's Linux guest.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use axum::body::HttpBody;
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::Args;
use futures::{StreamExt, stream};
use http::{Method, StatusCode, header};
use parking_lot::Mutex;
use sandplane_client::Client;
use sandplane_guest_agent::{FORWARDED_AUTHORIZATION, VERSION_HEADER};
use sandplane_lifecycle::SessionId;
use sandplane_protocol::api::{ResumeSession, Session};
use sandplane_protocol::json::{MAX_JSON_BYTES, read_body};
use sandplane_runtime::{Backoff, Body, Request, Response, Runtime};
use serde_json::Value;

use crate::OutcomeUnknown;

/// Covers one chunk of a command's input.
pub(super) const MAX_REPEATED_BYTES: u64 = 128 << 10;
const MAX_ATTEMPT_COUNT: usize = 12;
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Covers the longest freeze of a migration, and a restart of the host agent.
const REPEAT_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Args)]
pub(super) struct UserArgument {
    /// The guest's account [default: user, or root if there is none]
    #[arg(long, value_name = "NAME")]
    pub(super) user: Option<String>,
}

/// The guest agent has received a request, and refused it.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct AgentRefusal(String);

pub(super) struct GuestAgent {
    pub(super) runtime: Runtime,
    client: Client,
    /// As of the latest binding.
    session: Mutex<Session>,
    user: Option<String>,
}

impl GuestAgent {
    /// Resumes session `id`, without allowing a rollback.
    pub(super) async fn connect(
        client: &Client,
        runtime: Runtime,
        id: &SessionId,
        user: Option<String>,
    ) -> anyhow::Result<Self> {
        let session = client.resume_session(id, &ResumeSession::default()).await?;
        let agent = Self { runtime, client: client.clone(), session: session.into(), user };
        let health = agent.send_request(Method::GET, "/health", Body::empty()).await.map(drop);
        health.with_context(|| format!("session {id} has no guest agent that answers"))?;
        Ok(agent)
    }

    /// Returns the body of a successful response.
    pub(super) async fn send_request(
        &self,
        method: Method,
        path: &str,
        body: Body,
    ) -> anyhow::Result<Body> {
        let request = http::Request::builder().method(method).uri(path).body(body)?;
        Ok(self.exchange_with_timeout(request).await?.into_body())
    }

    /// Like [`Self::exchange`], but fails once the response is `guest_timeout` later than the last
    /// chunk that was sent. A wait for the body's source does not count.
    pub(super) async fn exchange_with_timeout(&self, request: Request) -> anyhow::Result<Response> {
        let (timeout, is_read_only) =
            (self.client.get_guest_timeout(), request.method() == Method::GET);
        let progress_time = Arc::new(Mutex::new(Some(self.runtime.now())));
        let request = request.map(|body| {
            if body.size_hint().exact().is_some() {
                return body;
            }
            let (time, runtime) = (progress_time.clone(), self.runtime.clone());
            let mut chunks = body.into_data_stream();
            Body::from_stream(stream::poll_fn(move |context| {
                let poll = chunks.poll_next_unpin(context);
                *time.lock() = poll.is_ready().then(|| runtime.now());
                poll
            }))
        });
        let mut exchange = pin!(self.exchange(request));
        loop {
            let idle_time = progress_time.lock().map(|time| self.runtime.now() - time);
            let remaining_time = timeout.saturating_sub(idle_time.unwrap_or_default());
            if remaining_time.is_zero() {
                let error = anyhow!("the guest has not answered within {timeout:?}; see --timeout");
                return Err(if is_read_only { error } else { error.context(OutcomeUnknown) });
            }
            if let Ok(result) = self.runtime.timeout(remaining_time, &mut exchange).await {
                return result;
            }
        }
    }

    /// Returns whether the session still has a binding to the same guest, and uses that from now on.
    async fn refresh_binding(&self) -> bool {
        let id = self.session.lock().id.clone();
        let Ok(latest) = self.client.get_session(&id).await else { return false };
        let session = &mut *self.session.lock();
        let is_same_guest =
            latest.binding.is_some() && latest.rollback_count == session.rollback_count;
        // A rotation of the node token changes the binding within an epoch.
        if is_same_guest && latest.epoch >= session.epoch {
            *session = latest;
        }
        is_same_guest
    }

    /// Sends `request` until a host admits it, if its body is short and its guest keeps running.
    async fn deliver(&self, request: Request) -> anyhow::Result<Response> {
        let (head, body) = request.into_parts();
        let send = async |body| {
            let binding =
                self.session.lock().binding.clone().context("the session is not active")?;
            let mut request = Request::from_parts(head.clone(), body);
            *request.uri_mut() = format!("{}{}", binding.url, head.uri).parse()?;
            request.headers_mut().insert(header::AUTHORIZATION, binding.token.to_header_value());
            Ok(self.runtime.send(request).await?)
        };
        if body.size_hint().upper().is_none_or(|length| length > MAX_REPEATED_BYTES) {
            return send(body).await;
        }
        let data = read_body(body, usize::MAX).await?;
        let mut backoff = Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY);
        for _ in 1..MAX_ATTEMPT_COUNT {
            let response: Response = send(data.clone().into()).await?;
            let is_refused = response.status() == StatusCode::CONFLICT
                && !response.headers().contains_key(VERSION_HEADER);
            if !is_refused || !self.refresh_binding().await {
                return Ok(response);
            }
            backoff.wait(&self.runtime).await;
        }
        send(data.into()).await
    }

    /// Like [`Self::exchange`] for a short request that may be applied twice. Repeats it until the
    /// agent answers, while its guest keeps running.
    pub(super) async fn exchange_idempotent(&self, request: Request) -> anyhow::Result<Response> {
        let (head, body) = request.into_parts();
        let data = read_body(body, usize::MAX).await?;
        let (mut backoff, mut deadline) =
            (Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY), None);
        loop {
            let start_time = self.runtime.now();
            let result =
                self.exchange(Request::from_parts(head.clone(), data.clone().into())).await;
            if result.as_ref().err().is_none_or(anyhow::Error::is::<AgentRefusal>) {
                return result;
            }
            // A request that waits for its command can be cut by any number of migrations.
            let now = self.runtime.now();
            let is_cut = result.as_ref().is_err_and(anyhow::Error::is::<OutcomeUnknown>);
            deadline.take_if(|_| is_cut && now - start_time > MAX_RETRY_DELAY);
            if now >= *deadline.get_or_insert(now + REPEAT_TIMEOUT) || !self.refresh_binding().await
            {
                return result;
            }
            backoff.wait(&self.runtime).await;
        }
    }

    /// Returns a successful response to `request`, whose URI is a path.
    pub(super) async fn exchange(&self, mut request: Request) -> anyhow::Result<Response> {
        let is_read_only = request.method() == Method::GET;
        if let Some(user) = &self.user {
            let credentials = BASE64_STANDARD.encode(format!("{user}:"));
            request
                .headers_mut()
                .insert(FORWARDED_AUTHORIZATION, format!("Basic {credentials}").parse()?);
        }
        let mark_unknown = |error: anyhow::Error| match is_read_only {
            true => error,
            false => error.context(OutcomeUnknown),
        };
        let (head, body) = self.deliver(request).await.map_err(mark_unknown)?.into_parts();
        let is_from_agent = head.headers.contains_key(VERSION_HEADER);
        if head.status.is_success() && is_from_agent {
            return Ok(Response::from_parts(head, body));
        }
        let bytes = read_body(body, MAX_JSON_BYTES).await.unwrap_or_default();
        let error = anyhow!("{}: {}", head.status, String::from_utf8_lossy(&bytes));
        match serde_json::from_slice::<Value>(&bytes).unwrap_or_default()["message"].as_str() {
            Some(message) if is_from_agent => Err(AgentRefusal(message.into()).into()),
            // The host has refused the request.
            _ if head.status.is_client_error() && !is_from_agent => Err(error),
            _ => Err(mark_unknown(error)),
        }
    }
}
