//! Failures of the launcher.

use std::fmt::Display;
use std::io;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::time::Duration;

/// A local cluster cannot be started, read or changed.
#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    /// An option, or the content of a file, is not valid.
    #[error("{0}")]
    Invalid(String),
    /// A system call failed. The message names the operation.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The cluster has no node with this id.
    #[error("the cluster has no node {0:?}")]
    UnknownNode(String),
    /// A node exited while it was expected to become ready.
    #[error(
        "node {id} exited during startup ({status}); its log {log_file} ends with:\n{log_tail}"
    )]
    NodeExited {
        /// The node.
        id: String,
        /// How it exited.
        status: ExitStatus,
        /// Its standard error.
        log_file: PathBuf,
        /// The last lines of `log_file`.
        log_tail: String,
    },
    /// A node did not become ready in time.
    #[error("node {id} is not ready after {timeout:?}; see {log_file}")]
    NotReady {
        /// The node.
        id: String,
        /// How long the launcher waited.
        timeout: Duration,
        /// The node's standard error.
        log_file: PathBuf,
    },
}

/// Returns a function that prefixes an I/O error with the failed operation and its subject.
pub(crate) fn describe_io_error(
    operation: &str,
    subject: impl Display,
) -> impl FnOnce(io::Error) -> ClusterError {
    move |error| {
        io::Error::new(error.kind(), format!("cannot {operation} {subject}: {error}")).into()
    }
}
