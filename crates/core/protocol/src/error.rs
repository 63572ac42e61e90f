//! The error body of every HTTP interface.

use std::fmt::Display;

use axum::response::{IntoResponse, Response};
use http::{HeaderValue, StatusCode, header};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Machine-readable cause of an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The request is malformed.
    InvalidRequest,
    /// The token is missing or wrong.
    Unauthenticated,
    /// The token is valid, but not for this route or host.
    PermissionDenied,
    /// The session, host, template or route does not exist.
    NotFound,
    /// The route does not support the method.
    MethodNotAllowed,
    /// The request exceeds a size limit.
    TooLarge,
    /// The epoch, generation or incarnation is not the current one.
    StaleEpoch,
    /// The VM is frozen or gone; call resume.
    NotServing,
    /// A resume could lose acknowledged writes.
    RollbackRequired,
    /// The name is taken by something with different parameters.
    AlreadyExists,
    /// The operation is not possible in the current state.
    InvalidState,
    /// The session is dead.
    SessionDead,
    /// The session id or the route belongs to another cell.
    Misdirected,
    /// A queue is full.
    Overloaded,
    /// The request would take the tenant above a quota.
    QuotaExceeded,
    /// No host has capacity.
    NoCapacity,
    /// A node did not answer in time. The outcome is unknown.
    Unavailable,
    /// The guest, or behind a router the cell, did not receive the request; send it again.
    NotForwarded,
    /// The session was created, but was evicted or lost before its binding was returned.
    CreateInterrupted,
}

impl ErrorCode {
    /// Returns the HTTP status of this code.
    pub fn status(self) -> StatusCode {
        match self {
            Self::InvalidRequest => StatusCode::BAD_REQUEST,
            Self::Unauthenticated => StatusCode::UNAUTHORIZED,
            Self::PermissionDenied => StatusCode::FORBIDDEN,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::StaleEpoch
            | Self::NotServing
            | Self::RollbackRequired
            | Self::AlreadyExists
            | Self::InvalidState => StatusCode::CONFLICT,
            Self::SessionDead => StatusCode::GONE,
            Self::Misdirected => StatusCode::MISDIRECTED_REQUEST,
            Self::Overloaded | Self::QuotaExceeded => StatusCode::TOO_MANY_REQUESTS,
            Self::NoCapacity | Self::Unavailable | Self::NotForwarded | Self::CreateInterrupted => {
                StatusCode::SERVICE_UNAVAILABLE
            }
        }
    }

    /// Returns whether the same request may succeed later.
    pub fn is_transient(self) -> bool {
        self == Self::Overloaded || self.status() == StatusCode::SERVICE_UNAVAILABLE
    }

    /// Creates an error with this code.
    pub fn with_message(self, message: impl Display) -> ApiError {
        ApiError { code: self, message: message.to_string() }
    }
}

/// An error response. With a 4xx status nothing was applied; with a 5xx the outcome is unknown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    /// Machine-readable cause.
    pub code: ErrorCode,
    /// Human-readable cause.
    pub message: String,
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.code.status(), axum::Json(&self)).into_response();
        response.extensions_mut().insert(self.code);
        if self.code.is_transient() {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from(1));
        }
        if self.code == ErrorCode::Unauthenticated {
            response
                .headers_mut()
                .insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
