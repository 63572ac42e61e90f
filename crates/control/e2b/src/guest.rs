//! Requests for a sandbox's guest agent, and through it for the guest's other ports.

use std::sync::Arc;

use axum::extract::State;
use axum::middleware::Next;
use axum::response::IntoResponse;
use http::{HeaderMap, StatusCode, header};
use sandplane_guest_agent::{
    AGENT_PORT, CALLER_FORWARDED_HOST, FORWARDED_AUTHORIZATION, FORWARDED_HOST, InitRequest,
    METADATA_HEADER_PREFIX, METADATA_UPLOAD_PATH, is_streaming_call, refuse_stream,
};
use sandplane_lifecycle::SessionId;
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::Session;
use sandplane_runtime::{Request, Response};

use crate::Adapter;
use crate::credentials::{Scope, get_header_text};
use crate::error::E2bError;
use crate::forwarding::{Delivery, create_fence, describe_response};
use crate::input_stream::{INPUT_STREAM_PATH, allow_pauses};
use crate::javascript::is_javascript_sdk;
use crate::reattachment::is_command_stream;
use crate::sandbox::{PUBLIC_PORTS_KEY, SandboxState, get_state, reject_rollback};
use crate::signature::SignedRequest;

/// Answers the requests that name a sandbox, and passes on the others.
pub(crate) async fn intercept_guest_request(
    State(adapter): State<Arc<Adapter>>,
    request: Request,
    next: Next,
) -> Result<Response, E2bError> {
    let Some((port, id)) = find_target(request.headers(), &adapter.domain) else {
        let Some(signed) = SignedRequest::parse(&request) else {
            return Ok(next.run(request).await);
        };
        let (adapter, id) = adapter.find_signer(&signed).await?;
        let result = adapter.serve_authorized_request(&id, AGENT_PORT, request).await;
        return result.map_err(E2bError::into_guest_error);
    };
    let port = port.map_or(Ok(AGENT_PORT), |text| {
        text.parse().map_err(|_| {
            ErrorCode::InvalidRequest.with_message(format_args!("invalid port {text:?}"))
        })
    })?;
    let (adapter, id) = adapter.find_owner(id)?;
    let is_stream = port == AGENT_PORT && is_streaming_call(request.headers());
    let is_javascript = is_javascript_sdk(request.headers());
    match adapter.serve_guest_request(&id, port, request).await {
        Err(E2bError::Native(error))
            if is_stream
                && matches!(error.code, ErrorCode::RollbackRequired | ErrorCode::SessionDead) =>
        {
            Ok(refuse_stream(error))
        }
        // The JavaScript SDK reads such a status as a missing sandbox, whatever its message.
        Err(error) if is_stream && is_javascript && error.is_unavailable() => {
            Ok(refuse_stream(error))
        }
        result => result.map_err(E2bError::into_guest_error),
    }
}

/// Returns the port and the sandbox id.
fn find_target<'a>(headers: &'a HeaderMap, domain: &str) -> Option<(Option<&'a str>, &'a str)> {
    if let Some(id) = get_header_text(headers, "e2b-sandbox-id") {
        return Some((get_header_text(headers, "e2b-sandbox-port"), id));
    }
    let host = get_header_text(headers, "host")?;
    let (prefix, suffix) = host.split_at_checked(host.len().checked_sub(domain.len())?)?;
    let label = prefix.strip_suffix('.').filter(|_| suffix.eq_ignore_ascii_case(domain))?;
    label.split_once('-').map(|(port, id)| (Some(port), id))
}

/// The sandbox of an earlier template has an agent that would store the file without its metadata.
fn require_metadata_support(request: &mut Request) {
    let has_metadata =
        request.headers().keys().any(|name| name.as_str().starts_with(METADATA_HEADER_PREFIX));
    if has_metadata && request.method() == http::Method::POST && request.uri().path() == "/files" {
        let uri = format!("{METADATA_UPLOAD_PATH}?{}", request.uri().query().unwrap_or_default());
        *request.uri_mut() = uri.parse().expect("the query is that of a valid URI");
    }
}

impl Adapter {
    async fn serve_guest_request(
        self: &Arc<Self>,
        id: &SessionId,
        port: u16,
        request: Request,
    ) -> Result<Response, E2bError> {
        let scope = if port == AGENT_PORT { Scope::Agent } else { Scope::Traffic };
        let key_hash = match self.credentials.verify_token(request.headers(), id, scope) {
            Ok(key_hash) => key_hash,
            Err(_) if port != AGENT_PORT && self.has_public_ports(id).await? => None,
            Err(error) => {
                let signed = SignedRequest::parse(&request).filter(|_| port == AGENT_PORT);
                self.verify_signature(id, &signed.ok_or(error)?).await?
            }
        };
        self.select_key(key_hash).serve_authorized_request(id, port, request).await
    }

    async fn serve_authorized_request(
        self: &Arc<Self>,
        id: &SessionId,
        port: u16,
        mut request: Request,
    ) -> Result<Response, E2bError> {
        if port == AGENT_PORT && request.uri().path() == "/health" {
            return self.check_health(id).await;
        }
        let headers = request.headers_mut();
        self.credentials.remove_credentials(headers, id);
        for (from, to) in [
            (header::AUTHORIZATION, FORWARDED_AUTHORIZATION),
            (FORWARDED_HOST, CALLER_FORWARDED_HOST),
            (header::HOST, FORWARDED_HOST),
        ] {
            if let Some(value) = headers.remove(from) {
                headers.insert(to, value);
            }
        }
        if port == AGENT_PORT && request.uri().path() == INPUT_STREAM_PATH {
            request = allow_pauses(request, self.runtime.clone());
        }
        if port == AGENT_PORT {
            require_metadata_support(&mut request);
        }
        if port == AGENT_PORT && is_command_stream(&request) {
            return self.forward_command_stream(id, request).await;
        }
        let path_prefix = if port == AGENT_PORT { String::new() } else { format!("/ports/{port}") };
        self.forward_request(id, &path_prefix, request).await
    }

    async fn has_public_ports(&self, id: &SessionId) -> Result<bool, E2bError> {
        match self.find_recent_session(id).await {
            // A caller without a token does not learn which sandboxes exist.
            Err(E2bError::SandboxNotFound(_)) => Ok(false),
            result => Ok(result?.0.metadata.contains_key(PUBLIC_PORTS_KEY)),
        }
    }

    /// Answers without the guest, so that polling neither resumes a sandbox nor keeps it running.
    async fn check_health(&self, id: &SessionId) -> Result<Response, E2bError> {
        // The cache does not know of a pause, and a probe of its binding would be activity.
        let session = self.find_session(id).await?;
        match get_state(&session) {
            Some(SandboxState::Running) => {
                // The SDKs read 502 as a sandbox that is not running.
                let result = self.require_reachable_host(&session).await;
                result.map_err(|error| ErrorCode::Unavailable.with_message(error))?;
                Ok(StatusCode::NO_CONTENT.into_response())
            }
            _ if session.rollback_required => {
                Err(E2bError::GuestUnavailable(reject_rollback(&session).to_string()))
            }
            _ => Err(E2bError::NotRunning(id.clone())),
        }
    }

    /// Sends `environment` to the binding of `session`, without a resume. Returns `false` if its host refuses that.
    pub(crate) async fn set_environment(
        &self,
        id: &SessionId,
        session: &Session,
        environment: &InitRequest,
    ) -> Result<bool, E2bError> {
        if environment.env_vars.is_empty() {
            return Ok(true);
        }
        let Some(binding) = &session.binding else { return Ok(false) };
        let body = serde_json::to_vec(environment).expect("strings are valid JSON");
        let request = http::Request::post("/init").body(body.into()).expect("the URI is valid");
        let fence = create_fence(self.client.watch_rollbacks(id), session);
        let delivery = self.send_request(id, binding, fence, "", request).await?;
        let Delivery::Answered(response) = delivery else { return Ok(false) };
        if response.status().is_success() {
            return Ok(true);
        }
        let message = format!("the guest refused envVars: {}", describe_response(response).await);
        Err(ErrorCode::InvalidRequest.with_message(message).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn domain_matches_in_any_letter_case_and_the_id_keeps_its_case() {
        for (host, expected) in [
            ("80-Id.example.test", Some((Some("80"), "Id"))),
            ("80-Id.EXAMPLE.test", Some((Some("80"), "Id"))),
            ("80-Id.another.test", None),
            ("test", None),
        ] {
            let headers = HeaderMap::from_iter([(header::HOST, host.parse().unwrap())]);
            assert_eq!(find_target(&headers, "Example.test"), expected, "{host}");
        }
    }
}
