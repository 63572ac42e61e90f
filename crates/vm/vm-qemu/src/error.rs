//! The crate's error type.

use std::fmt::Display;
use std::io;

use sandplane_vm::{VmError, VmFailure};

/// An operation on QEMU or on its inputs failed.
#[derive(Debug, thiserror::Error)]
pub enum QemuError {
    /// A setting, an input file or a device state is unusable.
    #[error("{0}")]
    InvalidInput(String),
    /// A system call or a program failed.
    #[error("cannot {action}: {cause}")]
    Failed {
        /// What was attempted.
        action: String,
        /// The failure.
        cause: io::Error,
    },
}

impl From<QemuError> for VmError {
    fn from(error: QemuError) -> Self {
        match error {
            QemuError::InvalidInput(message) => VmFailure::InvalidInput(message).into(),
            QemuError::Failed { action, cause } => Self::from_io(action, cause),
        }
    }
}

pub(crate) fn describe_failure(action: impl Display) -> impl FnOnce(io::Error) -> QemuError {
    move |cause| QemuError::Failed { action: action.to_string(), cause }
}
