//! Why an operation on a VM failed.

use std::fmt::Display;
use std::io;

use sandplane_lifecycle::VmSize;
use serde::{Deserialize, Serialize};

use crate::Device;

/// An operation on a VM failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VmError {
    /// The VM's process has verifiably ended, and the operation can never succeed.
    #[error("the VM has exited")]
    Exited,
    /// The VM is frozen or its lease has expired. A guest request was not applied.
    #[error("the VM is frozen")]
    Frozen,
    /// A capture needs pages that the VM has yet to load.
    #[error("a full capture needs {page_count} missing pages")]
    MissingPages {
        /// The number of missing pages.
        page_count: u64,
    },
    /// Any other failure, such as a full disk. The VM may be alive, and a retry may succeed.
    #[error(transparent)]
    Failed(#[from] VmFailure),
}

/// The cause of a [`VmError::Failed`]. VM processes of other releases send it, so variants are only
/// appended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and its fields")]
pub enum VmFailure {
    /// The message of a VM whose cause this release cannot decode.
    #[error("{0}")]
    Unrecognized(String),
    #[error("cannot {action}: {cause}")]
    Io { action: String, cause: String },
    #[error("cannot reach VM {vm}: {cause}")]
    Unreachable { vm: String, cause: String },
    #[error("the VM's reply is not {expected}")]
    UnexpectedReply { expected: String },
    #[error("the VM has {limit} queued commands")]
    QueueFull { limit: usize },
    #[error("the operation on the VM has timed out")]
    TimedOut,
    #[error("a later driver instance controls the VM")]
    ReplacedDriver,
    #[error("the VM already exists with {0:?}")]
    ExistsWithSize(VmSize),
    #[error("the VM already exists and has run")]
    AlreadyRun,
    #[error("the VM's restore has not finished")]
    RestoreUnfinished,
    #[error("the capture has ended")]
    CaptureEnded,
    #[error("page {page} is not in the capture")]
    PageNotCaptured { page: u32 },
    #[error("page {page} is outside the device's {page_count} pages")]
    PageOutOfRange { page: u32, page_count: u64 },
    #[error("data has {actual_bytes} bytes, expected {expected_bytes}")]
    DataLength { actual_bytes: u64, expected_bytes: u64 },
    #[error(
        "invalid {device:?} size {device_bytes}: expected fewer than 2^32 whole pages of \
         {page_bytes} bytes"
    )]
    InvalidSize { device: Device, device_bytes: u64, page_bytes: u32 },
    /// A setting or a device state that the VM's backend cannot use.
    #[error("{0}")]
    InvalidInput(String),
    #[error("the guest has overwritten page {page} of the capture")]
    PageOverwritten { page: u32 },
}

impl VmError {
    /// Returns the failure of a system call or a program that attempted `action`.
    pub fn from_io(action: impl Display, cause: impl Display) -> Self {
        VmFailure::Io { action: action.to_string(), cause: cause.to_string() }.into()
    }
}

/// Returns [`VmError::from_io`] for `action` as an argument of `map_err`.
pub fn describe_failure(action: impl Display) -> impl FnOnce(io::Error) -> VmError {
    move |cause| VmError::from_io(action, cause)
}
