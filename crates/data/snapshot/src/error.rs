//! Errors of the engine's operations.

use std::time::Duration;

use sandplane_lifecycle::SnapshotOrigin;
use sandplane_vm::VmError;

/// An upload ended without a snapshot. Object store failures never end an upload.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UploadError {
    /// The capture is incremental and its parent is unusable. Upload a rewrite instead.
    #[error("the parent snapshot is unusable: {0}")]
    ParentCorrupt(String),
    /// The VM cannot be captured or has exited, or a template's image cannot be read.
    #[error("cannot read the capture: {0}")]
    Capture(VmError),
    /// The request is inconsistent, or exceeds a limit of the format.
    #[error("invalid upload: {0}")]
    Invalid(String),
}

/// Reading a snapshot failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RestoreError {
    /// This node repeatedly read an object of this cluster's store as missing or damaged.
    /// Other nodes may read it intact.
    #[error(transparent)]
    Corrupt(Box<CorruptObject>),
    /// The store is unavailable. This says nothing about the snapshot.
    #[error(transparent)]
    Stalled(#[from] StallError),
    /// The store is not the cluster's. This says nothing about the snapshot.
    #[error("{}", crate::marker::MISSING_MARKER)]
    MarkerMissing,
    /// The snapshot is intact, but has another format version or geometry.
    #[error("incompatible snapshot: {0}")]
    Incompatible(String),
    /// The destination refused a write.
    #[error("cannot write restored pages: {0}")]
    Writer(VmError),
}

impl RestoreError {
    pub(crate) fn from_corruption(origin: &SnapshotOrigin, key: &str, cause: &str) -> Self {
        let (writer, key, cause) = (origin.clone(), key.to_owned(), cause.to_owned());
        Self::Corrupt(Box::new(CorruptObject { writer, key, cause }))
    }
}

/// An object of the store that is missing or damaged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{} is corrupt: object {key}: {cause}", describe_owner(writer))]
pub struct CorruptObject {
    /// The capture or template upload that wrote it.
    pub writer: SnapshotOrigin,
    /// Its key.
    pub key: String,
    /// The defect that its reads showed.
    pub cause: String,
}

fn describe_owner(writer: &SnapshotOrigin) -> String {
    match writer {
        SnapshotOrigin::Session { session, .. } => format!("data of session {session}"),
        SnapshotOrigin::Template { name, .. } => format!("template {name}"),
    }
}

/// Requests failed for `stall_timeout`, and none succeeded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("no object store request succeeded for {timeout:?}; the last was for {key}: {cause}")]
pub struct StallError {
    /// The configured `stall_timeout`, or the operation's own timeout.
    pub timeout: Duration,
    /// The key or prefix of the last failed request.
    pub key: String,
    /// Why that request failed.
    pub cause: String,
}

/// Deleting objects failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeleteError {
    /// Nothing was deleted.
    #[error("refusing to delete {0}: it is not a session object of this cluster")]
    ForeignKey(String),
    /// Any subset of the objects may have been deleted.
    #[error(transparent)]
    Stalled(#[from] StallError),
}
