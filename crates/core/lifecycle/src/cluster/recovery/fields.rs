//! The replicated fields of recovery.

use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use sandplane_encoding::Numbered;

use super::record_hint::Rollback;
use super::recovered_spec::RecoveredPlatform;
use super::replay::ReplayProgress;
use crate::cluster::session::Placement;
use crate::{Handover, LogIndex, RecordHint, SessionId, SnapshotId, VmId};

/// Part of each session's record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct SessionFields {
    #[tag(1)]
    pub(crate) platform: RecoveredPlatform,
    /// A capture whose manifest was in the store, but not in the log, after all replicas restarted.
    #[tag(2)]
    pub(crate) unrecorded_capture: Option<SnapshotId>,
    /// The capture whose manifest the latest recovery has read, and found complete.
    #[tag(3)]
    pub(crate) read_capture: Option<SnapshotId>,
    /// The latest VM that was adopted since the latest restore.
    #[tag(4)]
    pub(crate) adopted_vm: Option<VmId>,
    /// The newest reported VM that cannot be adopted yet: it does not answer, or the VM of an earlier
    /// session with the same id is being saved or is kept until the store's confirmation.
    #[tag(5)]
    pub(crate) awaited_vm: Option<Placement>,
    /// The adopted VMs that newer ones have replaced, until the store's confirmation retires them.
    #[tag(6)]
    pub(crate) deferred_retirements: Vec<Placement>,
    #[tag(7)]
    pub(crate) last_rollback: Option<Rollback>,
    /// Whether only replays of a whole archive have made it unverified.
    #[tag(8)]
    pub(crate) has_all_saves: bool,
    /// An adopted destination whose source may still exist. It counts only while that VM is the activated one.
    #[tag(9)]
    pub(crate) unconfirmed_destination: Option<Box<(VmId, Handover)>>,
}

/// Part of each host's record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct HostFields {
    /// Number of its VMs in the `deferred_retirements` of sessions.
    #[tag(1)]
    pub(crate) deferred_retirement_count: u64,
    /// The sessions that count against its limit on added records, until the next restore.
    #[tag(2)]
    pub(crate) reported_sessions: OrdSet<SessionId>,
}

/// Part of the cluster's state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct ClusterFields {
    /// The log index at which a loss of committed commands was recorded, until the next restore.
    #[tag(1)]
    pub(crate) lost_log_index: Option<LogIndex>,
    /// The hints that the latest restore has read, and whose sessions no manifest or VM has shown yet.
    #[tag(2)]
    pub(crate) unapplied_hints: OrdMap<SessionId, RecordHint>,
    #[tag(3)]
    pub(crate) replay: ReplayProgress,
    /// Keeps the indexes of a new Raft group above those of the replayed log.
    #[tag(4)]
    pub(crate) index_offset: u64,
    /// Set from the conclusion of a replay until the former cluster's leases have expired.
    #[tag(5)]
    pub(crate) former_lease_duration: Option<Duration>,
    /// The latest counter floor up to which each recovery has replayed a whole archive.
    #[tag(6)]
    pub(crate) whole_history_floor: u64,
    #[tag(7)]
    pub(crate) deferred_comparison: Option<super::lost_log::DeferredComparison>,
    /// Whether the latest recovery had no archive to replay.
    #[tag(8)]
    pub(crate) is_imported: bool,
    /// From rules version 6 on, the counter floor that the latest recovery has replaced.
    #[tag(20)]
    pub(crate) backup_counter_floor: u64,
    /// Whether the store can lack records of revocations that the current recovery needs: its backup precedes rules
    /// version 6, or it has abandoned a timeline. No log of an earlier release sets it, so those replay unchanged.
    #[tag(21)]
    pub(crate) may_lack_revocations: bool,
}
