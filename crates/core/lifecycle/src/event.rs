//! What a host tells the coordinator about its VMs.

use sandplane_encoding::Numbered;
use serde::{Deserialize, Serialize};

use crate::{
    Attempt, Epoch, Handover, LogIndex, ManifestDigest, SessionId, SnapshotId, VmId, VmOrigin,
    VmSize,
};

/// An event of one VM. The host repeats it until the VM's assignment makes it obsolete.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct VmReport {
    /// The VM's session.
    #[tag(1, required)]
    pub session: SessionId,
    /// The VM.
    #[tag(2)]
    pub vm: VmId,
    /// The epoch of the host's assignment, or the epoch at which an unassigned VM was created.
    #[tag(3)]
    pub epoch: Epoch,
    /// What the host observed.
    #[tag(4, required)]
    pub event: VmEvent,
}

/// Something that a host observed.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum VmEvent {
    /// The VM is restored and frozen.
    #[tag(1)]
    Restored,
    /// The VM could not be restored.
    #[tag(2)]
    RestoreFailed(RestoreFailure),
    /// The VM runs and admits requests under the reported epoch.
    #[tag(3)]
    Serving,
    /// The VM had no activity for the idle timeout.
    #[tag(4)]
    Idle {
        /// The latest resume that the host counted as activity.
        #[tag(1)]
        resume_index: LogIndex,
    },
    /// The VM was used after it was reported idle.
    #[tag(5)]
    EvictionRefused(Attempt),
    /// A snapshot is completely in the object store.
    #[tag(6)]
    SnapshotStored(StoredSnapshot),
    /// The reporting incarnation holds the VM, frozen.
    #[tag(7)]
    Present,
    /// The VM's process has verifiably ended, and no upload of it is in flight.
    #[tag(8)]
    Exited,
    /// The host has the VM but no assignment for it.
    #[tag(9)]
    Unassigned(VmContents),
    /// The retired VM is not on the host.
    #[tag(10)]
    Destroyed {
        /// `false`: the host saw neither its process nor its exit, so it may still run under an earlier lease.
        #[tag(1)]
        was_found: bool,
    },
    /// The reporting incarnation has found the VM's process, which has not confirmed a freeze. It
    /// may be stopped, or run until the deadline of its previous lease.
    #[tag(11)]
    Located,
    /// The host could not verify stored data of the VM's session.
    #[tag(12)]
    DamageFound,
    /// The reporting incarnation searched for the VM and did not find it. The VM may still run under
    /// an earlier lease.
    #[tag(13)]
    Absent,
    /// The guest booted again from its disk.
    #[tag(14)]
    Rebooted {
        /// Number of reboots since the VM was created.
        #[tag(1)]
        count: u64,
    },
    /// Like [`Self::Exited`], with the cause that the driver reported.
    #[tag(15)]
    ExitedWithReason(ExitReason),
    /// The VM's process has ended, and an upload that outlives it delays [`Self::Exited`].
    #[tag(16)]
    Exiting,
    /// Most data of a VM whose drain is deferred has been uploaded and read back.
    #[tag(17)]
    DrainReady,
    /// The VM is frozen for its eviction, and the pages of several captures in a row were unreadable.
    #[tag(18)]
    Unsavable,
    /// The answer to [`Assignment::is_departure_requested`](crate::Assignment::is_departure_requested).
    #[tag(50)]
    Departing {
        /// Whether the VM is in use or has unsaved requests, so that it should migrate.
        #[tag(1)]
        is_busy: bool,
        /// Whether the host's recent uploads were recorded within seconds, so that evictions free slots
        /// quickly. It is `false` before [`RulesVersion::Version6`](crate::RulesVersion::Version6).
        #[tag(2)]
        has_fast_uploads: bool,
        /// Whether the drain is so recent that the VM should wait for a destination, if uploads are fast.
        #[tag(3)]
        may_wait: bool,
    },
    /// The migration to this destination VM has passed its deadline, or its source has exited.
    #[tag(51)]
    MigrationStalled(VmId),
    /// Checkpoints have restarted the migration to this destination VM too often. Requires version 6 of the rules.
    #[tag(52)]
    MigrationTooSlow(VmId),
}

/// Maximum length of an error message in the log.
pub const MAX_MESSAGE_BYTES: usize = 2048;

/// Returns at most [`MAX_MESSAGE_BYTES`] of `message`.
pub fn truncate_message(mut message: String) -> String {
    message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
    message
}

/// Human-readable cause of a VM's exit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExitReason(Box<str>);

impl ExitReason {
    /// Creates a reason, and truncates `message` to its limit.
    pub fn new(message: String) -> Self {
        Self(truncate_message(message).into())
    }

    /// Returns the message.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

/// What a host knows about a VM that an earlier agent created.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VmContents {
    /// The VM was not found, or its host has no lease.
    Unknown,
    /// The VM has exited, or has neither run nor received a migration. It holds no write that could be saved.
    Disposable,
    /// [`Self::Traced`] without an origin. Only logs before format version 4 have it.
    Written(VmSize),
    /// The VM has run, has this size and origin, and is frozen.
    Traced(VmSize, Box<VmOrigin>),
    /// The VM's process may exist, and has not answered or is not frozen yet.
    Unresponsive,
    /// Like [`Self::Traced`], for a VM that has never run, but has received the last round of a migration.
    /// It needs [`RulesVersion::Version6`](crate::RulesVersion::Version6).
    Received(VmSize, Box<VmOrigin>, Handover),
}

impl VmContents {
    /// Returns the VM's size if it may hold writes.
    pub(crate) fn get_written_size(&self) -> Option<VmSize> {
        match self {
            Self::Unknown | Self::Disposable | Self::Unresponsive => None,
            Self::Written(size) | Self::Traced(size, _) | Self::Received(size, ..) => Some(*size),
        }
    }

    pub(crate) fn get_origin(&self) -> Option<&VmOrigin> {
        match self {
            Self::Traced(_, origin) | Self::Received(_, origin, _) => Some(origin),
            _ => None,
        }
    }

    pub(crate) fn get_handover(&self) -> Option<&Handover> {
        match self {
            Self::Received(_, _, handover) => Some(handover),
            _ => None,
        }
    }
}

/// Why a restore failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreFailure {
    /// The class of the error.
    pub kind: RestoreFailureKind,
    /// Human-readable error message.
    pub message: String,
}

impl RestoreFailure {
    /// Creates a failure, and truncates `message` to its limit.
    pub fn new(kind: RestoreFailureKind, message: String) -> Self {
        Self { kind, message: truncate_message(message) }
    }
}

/// The class of a [`RestoreFailure`]. Format version 2 stores the first two variants as a `bool`,
/// which has the same encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreFailureKind {
    /// The error says nothing about the stored data.
    Other,
    /// Marks the snapshot as corrupt without a verification. Only logs of format version 2 have it.
    Version2Corrupt,
    /// The host repeatedly found an object missing or damaged.
    DamagedRead,
    /// The host's disk has no room for the snapshot's pages.
    NoSpace,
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
    /// How it depends on `parent`'s objects.
    pub basis: SnapshotBasis,
    /// The checkpoint request that the host had seen before the capture.
    pub checkpoint: Option<LogIndex>,
    /// Whether it is the VM's last.
    pub purpose: SnapshotPurpose,
}

/// How a snapshot depends on its parent's objects. Format version 2 stores the first two variants
/// as a `bool`, which has the same encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotBasis {
    /// It inherits every unchanged page.
    Incremental,
    /// It inherits nothing.
    Full,
    /// It inherits only the pages that the VM could not load.
    Partial,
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
    /// A checkpoint of a migration's source, whose record restarts the migration. It needs
    /// [`RulesVersion::Version6`](crate::RulesVersion::Version6).
    MigrationBase,
}

impl VmEvent {
    /// Returns whether it is [`Self::Departing`].
    pub fn is_departing(&self) -> bool {
        matches!(self, Self::Departing { .. })
    }
}
