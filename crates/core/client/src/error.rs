//! Why a call failed, and whether it may have been applied.

use std::fmt;
use std::time::Duration;

use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::TransportError;

/// What a failed call did to the system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    /// No attempt was applied, and none will be.
    NotApplied,
    /// An attempt may have been applied, or may still be.
    Unknown,
}

/// The reason for a failure.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Cause {
    /// The server answered with an error.
    #[error(transparent)]
    Api(#[from] ApiError),
    /// See [`TransportError`].
    #[error(transparent)]
    Transport(#[from] TransportError),
    /// The call did not finish in time.
    #[error("timed out after {0:?}")]
    Timeout(Duration),
    /// The response does not follow the API.
    #[error("invalid response: {0}")]
    InvalidResponse(String),
}

impl Cause {
    /// Returns the outcome of one attempt that failed with this cause.
    pub(crate) fn get_outcome(&self) -> Outcome {
        match self {
            Self::Api(error) if error.code.status().is_client_error() => Outcome::NotApplied,
            // The outcome of a guest request does not cover its resume.
            Self::Api(error) if error.code == ErrorCode::NotForwarded => Outcome::NotApplied,
            Self::Transport(TransportError::NotSent(_) | TransportError::Insecure(_)) => {
                Outcome::NotApplied
            }
            _ => Outcome::Unknown,
        }
    }
}

/// A call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct ClientError {
    /// The last failure.
    pub cause: Cause,
    /// Covers all attempts, so it can be `Unknown` even when `cause` is a 4xx response: a repeat
    /// can be refused because the first attempt was applied.
    pub outcome: Outcome,
}

impl ClientError {
    /// Returns the code of the server's error response, if there was one.
    pub fn code(&self) -> Option<ErrorCode> {
        match &self.cause {
            Cause::Api(error) => Some(error.code),
            _ => None,
        }
    }

    /// Returns whether the same call may succeed later.
    pub fn is_transient(&self) -> bool {
        !self.is_insecure() && self.code().is_none_or(ErrorCode::is_transient)
    }

    pub(crate) fn is_insecure(&self) -> bool {
        matches!(self.cause, Cause::Transport(TransportError::Insecure(_)))
    }

    pub(crate) fn is_not_sent(&self) -> bool {
        matches!(
            self.cause,
            Cause::Transport(TransportError::NotSent(_) | TransportError::Insecure(_))
        )
    }

    pub(crate) fn with_outcome(self, outcome: Outcome) -> Self {
        Self { outcome, ..self }
    }
}

impl From<Cause> for ClientError {
    /// Creates the error of a call with a single attempt.
    fn from(cause: Cause) -> Self {
        Self { outcome: cause.get_outcome(), cause }
    }
}

impl fmt::Display for ClientError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.outcome {
            Outcome::NotApplied => self.cause.fmt(formatter),
            Outcome::Unknown => write!(formatter, "{} (the outcome is unknown)", self.cause),
        }
    }
}
