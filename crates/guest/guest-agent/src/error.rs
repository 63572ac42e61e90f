//! Errors in the form of the Connect protocol, which the SDKs also accept on the plain HTTP routes.

use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::path::Path;

use axum::Json;
use axum::response::{IntoResponse, Response};
use http::StatusCode;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Code {
    InvalidArgument,
    FailedPrecondition,
    PermissionDenied,
    NotFound,
    AlreadyExists,
    DeadlineExceeded,
    /// The guest's disk is full.
    ResourceExhausted,
    Unimplemented,
    Unavailable,
    Internal,
}

impl Code {
    pub(crate) fn with_message(self, message: impl Display) -> AgentError {
        AgentError { code: self, message: message.to_string() }
    }

    fn get_status(self) -> StatusCode {
        match self {
            Self::InvalidArgument | Self::FailedPrecondition => StatusCode::BAD_REQUEST,
            Self::PermissionDenied => StatusCode::FORBIDDEN,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::AlreadyExists => StatusCode::CONFLICT,
            Self::DeadlineExceeded => StatusCode::GATEWAY_TIMEOUT,
            Self::ResourceExhausted => StatusCode::INSUFFICIENT_STORAGE,
            Self::Unimplemented => StatusCode::NOT_IMPLEMENTED,
            Self::Unavailable => StatusCode::BAD_GATEWAY,
            Self::Internal => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub(crate) struct AgentError {
    code: Code,
    message: String,
}

impl IntoResponse for AgentError {
    fn into_response(self) -> Response {
        (self.code.get_status(), Json(self)).into_response()
    }
}

/// Converts an I/O error to an [`AgentError`] that names the operation and its path.
pub(crate) trait IoContext<T> {
    fn with_path(self, operation: &str, path: &Path) -> Result<T, AgentError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn with_path(self, operation: &str, path: &Path) -> Result<T, AgentError> {
        self.map_err(|error| {
            let code = match error.kind() {
                ErrorKind::NotFound | ErrorKind::NotADirectory => Code::NotFound,
                ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem => {
                    Code::PermissionDenied
                }
                ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Code::ResourceExhausted,
                ErrorKind::IsADirectory
                | ErrorKind::DirectoryNotEmpty
                | ErrorKind::InvalidFilename
                | ErrorKind::InvalidInput => Code::InvalidArgument,
                _ => Code::Internal,
            };
            code.with_message(format_args!("cannot {operation} {}: {error}", path.display()))
        })
    }
}

/// Creates an `invalid_argument` error.
pub(crate) fn reject_argument(message: impl Display) -> AgentError {
    Code::InvalidArgument.with_message(message)
}
