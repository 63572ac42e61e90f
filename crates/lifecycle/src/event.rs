//! What a host tells the coordinator about its VMs.

use serde::{Deserialize, Serialize};

use crate::{Attempt, Epoch, LogIndex, ManifestDigest, SessionId, SnapshotId, VmId, VmSize};

/// An event of one VM. The host repeats it until the VM's assignment makes it obsolete.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VmReport {
    /// The VM's session.
    pub session: SessionId,
    /// The VM.
    pub vm: VmId,
    /// The epoch of the host's assignment, or the epoch at which an unassigned VM was created.
    pub epoch: Epoch,
    /// What the host observed.
    pub event: VmEvent,
}

/// Something that a host observed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VmEvent {
    /// The VM is restored and frozen.
    Restored,
    /// The VM could not be restored.
    RestoreFailed(RestoreFailure),
    /// The VM runs and admits requests under the reported epoch.
    Serving,
    /// The VM had no activity for the idle timeout.
    Idle {
        /// The latest resume that the host counted as activity.
        resume_index: LogIndex,
    },
    /// The VM was used after it was reported idle.
    EvictionRefused(Attempt),
    /// A snapshot is completely in the object store.
    SnapshotStored(StoredSnapshot),
    /// The reporting incarnation holds the VM, frozen.
    Present,
    /// The VM's process has verifiably ended, and no upload of it is in flight.
    Exited,
    /// The host has the VM but no assignment for it.
    Unassigned(VmContents),
    /// The retired VM is not on the host.
    Destroyed {
        /// `false`: the host saw neither its process nor its exit, so it may still run under an earlier lease.
        was_found: bool,
    },
    /// The reporting incarnation has found the VM's process, which has not confirmed a freeze. It
    /// may be stopped, or run until the deadline of its previous lease.
    Located,
}

/// What a host knows about a VM that an earlier agent created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VmContents {
    /// The VM has not answered, or is not frozen yet.
    Unknown,
    /// The VM has never run, or has exited. It holds no write that could be saved.
    Disposable,
    /// The VM has run, has this size and is frozen.
    Written(VmSize),
}

/// Why a restore failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreFailure {
    /// Whether the data was verified to be corrupt or missing, so that no other host can succeed.
    pub is_corrupt: bool,
    /// The cause, for people.
    pub message: String,
}

impl RestoreFailure {
    /// Maximum length of `message`.
    pub const MAX_MESSAGE_BYTES: usize = 2048;

    /// Creates a failure, and truncates `message` to its limit.
    pub fn new(is_corrupt: bool, mut message: String) -> Self {
        message.truncate(message.floor_char_boundary(Self::MAX_MESSAGE_BYTES));
        Self { is_corrupt, message }
    }
}

/// A snapshot that awaits its record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredSnapshot {
    /// The snapshot.
    pub id: SnapshotId,
    /// Its manifest.
    pub manifest: ManifestDigest,
    /// The saved snapshot when it was captured. It is recorded only on top of that one.
    pub parent: Option<SnapshotId>,
    /// Whether it is independent of `parent`'s objects.
    pub is_full: bool,
    /// The checkpoint request that the host had seen before the capture.
    pub checkpoint: Option<LogIndex>,
    /// Whether it is the VM's last.
    pub purpose: SnapshotPurpose,
}

/// Whether a snapshot is its VM's last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotPurpose {
    /// The VM may have run since the capture.
    Checkpoint,
    /// The VM has not run since the capture, and does not until this eviction is superseded.
    Eviction(Attempt),
    /// The VM has not run since the capture, and has exited.
    Exit,
}
