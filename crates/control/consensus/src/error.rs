//! Errors of the public interface.

use std::io;
use std::time::Duration;

use sandplane_protocol::{ApiError, ErrorCode};

use crate::MAX_COMMAND_BYTES;

/// An operation on a replica failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplicaError {
    /// Too many operations are pending. A proposal that gets this error was not submitted.
    #[error("the replica has reached its limit of {0} pending operations")]
    Overloaded(usize),
    /// The encoded command is too long, and was not submitted.
    #[error("the command has {0} bytes, and the limit is {MAX_COMMAND_BYTES}")]
    TooLarge(usize),
    /// This replica is not the leader, or no quorum confirmed that it is.
    #[error("the replica is not a leader with a quorum")]
    NotLeader,
    /// The operation did not finish in time. The outcome of a proposal is unknown.
    #[error("no quorum of replicas answered within {0:?}")]
    Timeout(Duration),
    /// The replica caught up through a snapshot, so the outcome of the proposal is unknown.
    #[error("the replica installed a snapshot before it learned the command's outcome")]
    OutcomeLost,
    /// The replica was shut down or has failed. The outcome of a proposal is unknown.
    #[error("the replica has stopped: {0}")]
    Stopped(String),
}

impl From<ReplicaError> for ApiError {
    fn from(error: ReplicaError) -> Self {
        let code = match error {
            ReplicaError::Overloaded(_) => ErrorCode::Overloaded,
            ReplicaError::TooLarge(_) => ErrorCode::TooLarge,
            ReplicaError::NotLeader
            | ReplicaError::OutcomeLost
            | ReplicaError::Timeout(_)
            | ReplicaError::Stopped(_) => ErrorCode::Unavailable,
        };
        code.with_message(error)
    }
}

/// Stored bytes cannot be decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    /// The data does not start with the magic number of its format.
    #[error("the magic number is missing or belongs to another format")]
    WrongMagic,
    /// The data was written in a format version that this build does not read.
    #[error("format version {0} is not supported")]
    UnsupportedVersion(u32),
    /// The data is truncated or has changed.
    #[error("the checksum does not match")]
    ChecksumMismatch,
    /// The contents are not valid.
    #[error("{0}")]
    Malformed(String),
}

/// A replica cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The configuration is invalid, or does not match the data directory.
    #[error("invalid replica configuration: {0}")]
    Config(String),
    /// `ReplicaConfig::backup` cannot be decoded.
    #[error("invalid backup: {0}")]
    Backup(FormatError),
    /// A file in the data directory cannot be decoded.
    #[error(
        "cannot load {file}: {cause}; if the other replicas are healthy, start this one with an \
         empty data directory"
    )]
    Corrupt {
        /// The name of the file.
        file: String,
        /// The defect.
        cause: FormatError,
    },
    /// A disk operation failed.
    #[error("cannot access the replica's data directory: {0}")]
    Disk(#[from] io::Error),
}
