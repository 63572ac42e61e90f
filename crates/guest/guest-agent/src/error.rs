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
    /// The SDKs read the code `resource_exhausted` as a rate limit, and retry.
    #[serde(rename = "out_of_range", alias = "resource_exhausted")]
    StorageFull,
    Unimplemented,
    Unavailable,
    DataLoss,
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
            Self::StorageFull => StatusCode::INSUFFICIENT_STORAGE,
            Self::Unimplemented => StatusCode::NOT_IMPLEMENTED,
            Self::Unavailable => StatusCode::BAD_GATEWAY,
            Self::DataLoss | Self::Internal => StatusCode::INTERNAL_SERVER_ERROR,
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
                ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Code::StorageFull,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_disk_has_no_code_of_a_rate_limit() {
        let result = io::Result::<()>::Err(ErrorKind::StorageFull.into());
        let error = result.with_path("create", Path::new("a")).unwrap_err();
        assert_eq!(serde_json::json!(error)["code"], "out_of_range");
        assert_eq!(error.into_response().status(), StatusCode::INSUFFICIENT_STORAGE);
    }
}
