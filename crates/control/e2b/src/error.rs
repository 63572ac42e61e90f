//! Errors, with statuses that the SDKs turn into exceptions.
//!
//! The SDKs turn some statuses into results: a 409 makes `pause` return `false`, and a 404 does the
//! same to `files.exists`. No failure may use them.

use axum::Json;
use axum::response::IntoResponse;
use http::{StatusCode, header};
use sandplane_client::{Cause, ClientError, Outcome};
use sandplane_lifecycle::SessionId;
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::Response;
use serde_json::json;

#[derive(Debug, thiserror::Error)]
pub(crate) enum E2bError {
    #[error(transparent)]
    Native(#[from] ApiError),
    #[error("Sandplane does not support {0}")]
    Unsupported(String),
    #[error("sandbox {0} is already paused")]
    AlreadyPaused(SessionId),
    /// The SDKs recognize the words "was not found".
    #[error("sandbox {0} was not found")]
    SandboxNotFound(SessionId),
    /// The words "was not found" make the SDKs report a sandbox that is not running.
    #[error(
        "a running sandbox {0} was not found: it is paused and auto_resume is off; call connect"
    )]
    Paused(SessionId),
    /// It has the same words, for the same reason.
    #[error("a running sandbox {0} was not found: it is paused or dead")]
    NotRunning(SessionId),
    #[error("signature is already expired")]
    SignatureExpired,
    #[error("{0}")]
    GuestUnavailable(String),
}

impl From<ClientError> for E2bError {
    fn from(error: ClientError) -> Self {
        let code = match &error.cause {
            // A 429 invites a repeat, and an earlier attempt may have been applied.
            Cause::Api(ApiError { code: ErrorCode::Overloaded, .. })
                if error.outcome == Outcome::Unknown =>
            {
                ErrorCode::Unavailable
            }
            Cause::Api(error) => error.code,
            _ => ErrorCode::Unavailable,
        };
        code.with_message(error).into()
    }
}

impl E2bError {
    /// Returns whether the sandbox may be running, and the status means `unavailable` in the Connect
    /// protocol.
    pub(crate) fn is_unavailable(&self) -> bool {
        match self {
            Self::Native(error) => matches!(error.code.status().as_u16(), 429 | 502..=504),
            _ => matches!(self, Self::GuestUnavailable(_)),
        }
    }

    /// Converts the error for a request to a guest, where 404 means a missing file or process.
    pub(crate) fn into_guest_error(self) -> Self {
        match self {
            Self::SandboxNotFound(_) | Self::Native(ApiError { code: ErrorCode::NotFound, .. }) => {
                Self::GuestUnavailable(self.to_string())
            }
            _ => self,
        }
    }
}

impl IntoResponse for E2bError {
    fn into_response(self) -> Response {
        let (status, error_code) = match &self {
            Self::Native(error) if error.code.status() == StatusCode::CONFLICT => {
                (StatusCode::PRECONDITION_FAILED, json!(error.code))
            }
            Self::Native(error) => (error.code.status(), json!(error.code)),
            Self::Unsupported(_) => (StatusCode::NOT_IMPLEMENTED, json!("unsupported")),
            Self::AlreadyPaused(_) => (StatusCode::CONFLICT, json!("already_paused")),
            Self::SandboxNotFound(_) => (StatusCode::NOT_FOUND, json!(ErrorCode::NotFound)),
            Self::SignatureExpired => {
                // E2B's body has only these fields.
                let body = json!({ "code": 401, "message": self.to_string() });
                return (StatusCode::UNAUTHORIZED, Json(body)).into_response();
            }
            Self::Paused(_) => (StatusCode::BAD_GATEWAY, json!("paused")),
            Self::NotRunning(_) | Self::GuestUnavailable(_) => {
                (StatusCode::BAD_GATEWAY, json!(ErrorCode::Unavailable))
            }
        };
        let body = json!({ "code": status.as_u16(), "message": self.to_string(), "error_code": error_code });
        // The adapter has already retried, and the SDK's repeat of a create could make two sandboxes.
        let no_retry = status.is_server_error().then_some([("should-retry", "false")]);
        let is_overloaded =
            matches!(self, Self::Native(ApiError { code: ErrorCode::Overloaded, .. }));
        let retry_after = is_overloaded.then_some([(header::RETRY_AFTER, "1")]);
        (status, no_retry, retry_after, Json(body)).into_response()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overload_invites_a_repeat_only_if_nothing_was_applied() {
        let create_response = |outcome| {
            let cause = Cause::Api(ErrorCode::Overloaded.with_message("the queue is full"));
            let response = E2bError::from(ClientError { cause, outcome }).into_response();
            (response.status().as_u16(), response.headers().contains_key(header::RETRY_AFTER))
        };
        assert_eq!(create_response(Outcome::NotApplied), (429, true));
        assert_eq!(create_response(Outcome::Unknown), (503, false));
    }
}
