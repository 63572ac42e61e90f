//! References to snapshots in the object store.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Incarnation, SessionId, TemplateName, VmId, VmPlatform};

/// Identifies one capture within a session. A later capture compares greater, and no two writers
/// share an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SnapshotId {
    /// The captured VM.
    pub vm: VmId,
    /// The host agent start that captured it.
    pub incarnation: Incarnation,
    /// Number of the capture within `vm` and `incarnation`.
    pub sequence: u64,
}

impl SnapshotId {
    /// Precedes the id of every capture.
    pub const OLDEST: Self = Self { vm: VmId(0), incarnation: Incarnation(0), sequence: 0 };

    /// The id, within a session, of the other session's snapshot from which it began. No VM has the
    /// id 0, so it precedes every capture.
    pub const INHERITED: Self = Self { vm: VmId(0), incarnation: Incarnation(0), sequence: 0 };

    /// Returns the id of the capture of round `round_number` in a migration of `vm`. It is never stored.
    pub fn for_migration_round(vm: VmId, round_number: u32) -> Self {
        Self { vm, incarnation: Incarnation(0), sequence: u64::MAX - u64::from(round_number) }
    }

    /// Returns the id under which the VM captures this snapshot if it is unreported. Like a round, that capture
    /// keeps the baselines of the reported ones.
    pub fn to_unreported_capture(self) -> Self {
        Self { sequence: u64::MAX - self.sequence, ..self }
    }

    /// Returns the id under which this capture is stored, unless it is a migration's round.
    pub fn to_stored_id(self) -> Self {
        let is_unreported = self.is_migration_round() && self.incarnation != Incarnation(0);
        if is_unreported { self.to_unreported_capture() } else { self }
    }

    /// Returns whether it is a result of [`Self::for_migration_round`] or [`Self::to_unreported_capture`].
    pub fn is_migration_round(self) -> bool {
        self.sequence >= u64::MAX - u64::from(u32::MAX)
    }
}

impl fmt::Display for SnapshotId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}-{}", self.vm, self.incarnation, self.sequence)
    }
}

/// The writer of a snapshot. With the cluster id it determines the keys of the written objects.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SnapshotOrigin {
    /// A capture of a session's VM.
    Session {
        /// The captured session.
        session: SessionId,
        /// The capture.
        id: SnapshotId,
    },
    /// An upload of a base image.
    Template {
        /// The template's name.
        name: TemplateName,
        /// Random number that separates concurrent uploads of one name.
        upload_id: u64,
        /// The platform of every VM that descends from it.
        platform: Option<VmPlatform>,
    },
}

impl SnapshotOrigin {
    /// Returns the captured session, or `None` for a template.
    pub fn get_session(&self) -> Option<&SessionId> {
        match self {
            Self::Session { session, .. } => Some(session),
            Self::Template { .. } => None,
        }
    }
}

/// Where the frames of one pack of a session are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackLocation {
    /// The capture that wrote the pack.
    pub writer: SnapshotId,
    /// The pack's id.
    pub id: [u8; 16],
    /// Offset of the first frame.
    pub start: u32,
    /// Offset of the end of the last frame.
    pub end: u32,
}

/// What a reader needs to fetch a manifest and verify it, and to fetch the working set meanwhile.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ManifestDigest {
    /// Length of the manifest in bytes.
    pub length: u64,
    /// BLAKE3 hash of the manifest.
    pub hash: [u8; 32],
    /// The session's own packs that hold the predicted working set. Only a hint: the manifest is authoritative.
    pub working_set: Vec<PackLocation>,
}

impl ManifestDigest {
    /// Limit on the length of `working_set`, which the coordinator keeps in memory.
    pub const MAX_WORKING_SET_PACKS: usize = 16;

    /// Describes a manifest that has not been read, by the half of its hash that is in its key.
    pub fn from_truncated_hash(length: u64, prefix: [u8; 16]) -> Self {
        Self::new(length, std::array::from_fn(|index| prefix.get(index).copied().unwrap_or(0)))
    }

    /// Returns whether only the first half of `hash` is known.
    pub fn is_truncated(&self) -> bool {
        self.hash[16..] == [0; 16]
    }

    /// Returns whether a manifest with `hash` is the described one.
    pub fn matches_hash(&self, hash: &[u8; 32]) -> bool {
        self.hash == *hash || (self.is_truncated() && self.hash[..16] == hash[..16])
    }

    /// Describes a manifest without working-set packs.
    pub const fn new(length: u64, hash: [u8; 32]) -> Self {
        Self { length, hash, working_set: Vec::new() }
    }
}

/// A snapshot that is completely stored. An empty host can restore it from this alone.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SnapshotRef {
    /// Who wrote the snapshot.
    pub origin: SnapshotOrigin,
    /// The snapshot's manifest.
    pub manifest: ManifestDigest,
}

impl SnapshotRef {
    /// Like [`Self::snapshot_id`], but [`SnapshotId::INHERITED`] unless `session` wrote the snapshot.
    pub fn get_id_in(&self, session: &SessionId) -> Option<SnapshotId> {
        let is_own = self.origin.get_session() == Some(session);
        self.snapshot_id().map(|id| if is_own { id } else { SnapshotId::INHERITED })
    }

    /// Returns the id of a session's snapshot, or `None` for a template.
    pub fn snapshot_id(&self) -> Option<SnapshotId> {
        match self.origin {
            SnapshotOrigin::Session { id, .. } => Some(id),
            SnapshotOrigin::Template { .. } => None,
        }
    }
}
