//! Streaming calls to the agent of a session's Linux guest.

use anyhow::{Context, anyhow, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::Args;
use http::{Method, header};
use sandplane_client::Client;
use sandplane_guest_agent::{FORWARDED_AUTHORIZATION, VERSION_HEADER};
use sandplane_lifecycle::SessionId;
use sandplane_protocol::api::{Binding, ResumeSession};
use sandplane_protocol::json::{MAX_JSON_BYTES, read_body};
use sandplane_runtime::{Body, Runtime};
use serde_json::Value;

use crate::OutcomeUnknown;

#[derive(Args)]
pub(super) struct UserArgument {
    /// The guest's account [default: user, or root if there is none]
    #[arg(long, value_name = "NAME")]
    pub(super) user: Option<String>,
}

pub(super) struct GuestAgent {
    pub(super) runtime: Runtime,
    binding: Binding,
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
        let binding = session.binding.with_context(|| format!("session {id} is not active"))?;
        let agent = Self { runtime, binding, user };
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
        let is_read_only = method == Method::GET;
        let mut request = http::Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.binding.url))
            .header(header::AUTHORIZATION, self.binding.token.to_header_value());
        if let Some(user) = &self.user {
            let credentials = BASE64_STANDARD.encode(format!("{user}:"));
            request = request.header(FORWARDED_AUTHORIZATION, format!("Basic {credentials}"));
        }
        let mark_unknown = |error: anyhow::Error| match is_read_only {
            true => error,
            false => error.context(OutcomeUnknown),
        };
        let result = self.runtime.send(request.body(body)?).await;
        let (head, body) = result.map_err(|error| mark_unknown(error.into()))?.into_parts();
        let is_from_agent = head.headers.contains_key(VERSION_HEADER);
        if head.status.is_success() && is_from_agent {
            return Ok(body);
        }
        let bytes = read_body(body, MAX_JSON_BYTES).await.unwrap_or_default();
        match serde_json::from_slice::<Value>(&bytes).unwrap_or_default()["message"].as_str() {
            Some(message) if is_from_agent => bail!("{message}"),
            _ => Err(mark_unknown(anyhow!("{}: {}", head.status, String::from_utf8_lossy(&bytes)))),
        }
    }
}
