//! The fields that format version 2 lacks. A session's are allocated and stored only if it uses one.
//!
//! The encoding is positional, so a type that a release has stored never gains a field. The fields
//! of format version 4 are in the three `Version4` types.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::recovered_spec::RecoveredPlatform;
use super::session::Placement;
use super::{CallId, Session, VmInventory};
use crate::{ExitReason, Generation, HostId, Incarnation, LogIndex, VmId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SessionExtension {
    pub(super) idle_timeout_generation: Generation,
    /// Log index of the latest request to verify the saved snapshot.
    pub(super) verification_request_index: LogIndex,
    /// The latest `verification_request_index` that is answered.
    pub(super) verified_index: LogIndex,
    /// The error of the latest verification.
    pub(super) damage: Option<Arc<str>>,
    /// Number of guest reboots in all VMs of the session.
    pub(super) reboot_count: u64,
    pub(super) last_vm: VmStatus,
    /// Encoded by [`StoredExtension::Version4`].
    #[serde(skip)]
    pub(super) version4: Version4SessionFields,
}

/// The fields of a session that format version 4 adds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Version4SessionFields {
    /// The call of the latest resume that raised the epoch, if it named one.
    pub(super) resume_request_id: Option<CallId>,
    pub(super) platform: RecoveredPlatform,
    /// The `idle_timeout_generation` of the latest update. Unlike that, a restore does not raise it.
    pub(super) idle_timeout_version: Generation,
    /// The cluster's `retention_time` when a leader first found the record removable.
    pub(super) removable_since: Option<Duration>,
    /// A capture whose manifest was in the store, but not in the log, after all replicas restarted.
    pub(super) unrecorded_capture: Option<crate::SnapshotId>,
    /// The capture whose manifest the latest recovery has read, and found complete.
    pub(super) read_capture: Option<crate::SnapshotId>,
    /// The latest VM that was adopted since the latest restore.
    pub(super) adopted_vm: Option<VmId>,
    /// The newest reported VM that cannot be adopted yet: it does not answer, or the VM of an earlier
    /// session with the same id is being saved or is kept until the store's confirmation.
    pub(super) awaited_vm: Option<Placement>,
    /// The adopted VMs that newer ones have replaced, until the store's confirmation retires them.
    pub(super) deferred_retirements: Vec<Placement>,
    /// Number of times that the open restore was moved.
    pub(super) move_count: u32,
    /// The hosts from which it was moved, the latest first.
    pub(super) left_hosts: Vec<HostId>,
    /// The latest VM that its host could not save, until that host or a client returns to it.
    pub(super) unsavable_vm: Option<VmId>,
    /// The VM's `resume_index` and the saved snapshot at the latest verification for an unsavable VM.
    pub(super) unsavable_verification: Option<(LogIndex, crate::SnapshotId)>,
    pub(super) last_rollback: Option<super::record_hint::Rollback>,
    /// Concerns the activated VM.
    pub(super) deferred_drain: Option<super::drain::DeferredDrain>,
    /// The host that completed the restore of an abandoned rollback after others had failed it, until
    /// it fails one or a VM of the session runs.
    pub(super) rollback_retry_host: Option<HostId>,
    /// The hosts that have failed an unpinned restore since a VM of the session last ran, the latest first.
    pub(super) failed_hosts: Vec<HostId>,
}

/// The fields of a host that format version 4 adds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Version4HostFields {
    /// `None` until the current incarnation has sent one.
    pub(super) inventory: Option<VmInventory>,
    /// Whether it takes no VM before its inventory, because it may have VMs without an assignment.
    pub(super) awaits_inventory: bool,
    /// The generation that the latest claimed drain began, and the id of its request.
    pub(super) drain_claim: Option<(Generation, CallId)>,
    /// Whether an assignment was removed that the current incarnation may still follow.
    pub(super) is_fenced: bool,
    /// Number of its VMs in the `deferred_retirements` of sessions.
    pub(super) deferred_retirement_count: u64,
    /// The last incarnation that ran an earlier release.
    pub(super) upgraded_incarnation: Option<Incarnation>,
    /// Whether a VM under a lost lease takes capacity until the current incarnation reports it absent.
    pub(super) counts_unreported_vms: bool,
    /// The silence that leaders have counted for a generation of each lease, which none grants any more.
    pub(super) silences: BTreeMap<Incarnation, (Generation, Duration)>,
    /// The sessions that count against its limit on added records, until the next restore.
    pub(super) reported_sessions: imbl::OrdSet<crate::SessionId>,
    /// The store or disk fault that another unhealthy `health`, such as `unresponsive`, has replaced.
    pub(super) masked_fault: Option<crate::HostHealth>,
    /// Whether `health` was observed under an earlier incarnation.
    pub(super) is_health_inherited: bool,
}

/// The fields of the cluster that format version 4 adds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Version4ClusterFields {
    pub(super) store_id: Option<super::StoreId>,
    /// The earlier values of `store_id`. Each move, restore and accepted store adds one.
    pub(super) replaced_store_ids: imbl::OrdSet<super::StoreId>,
    /// The address at which each replica has reached the store of `store_id`.
    pub(super) store_addresses: imbl::OrdMap<u64, String>,
    /// The `store_id` of the backup that was restored last.
    pub(super) backup_store_id: Option<super::StoreId>,
    /// Whether a recovery has bound the store, and the hosts have not confirmed it since.
    pub(super) is_store_unconfirmed: bool,
    /// Whether the store, or one that it is a copy of, needed an acceptance since the latest restore.
    pub(super) is_store_accepted: bool,
    /// The `counter_floor` of the latest restored backup in this state's history that had `is_store_accepted`.
    pub(super) acceptance_counter_floor: u64,
    /// The label of the acceptance of an empty store that each replica has used.
    pub(super) used_store_acceptances: imbl::OrdMap<u64, String>,
    /// The log index at which a loss of committed commands was recorded, until the next restore.
    pub(super) lost_log_index: Option<LogIndex>,
    /// The name and the id of each template upload that must not be registered.
    pub(super) abandoned_uploads: imbl::OrdSet<(crate::TemplateName, u64)>,
    /// The hints that the latest restore has read, and whose sessions no manifest or VM has shown yet.
    pub(super) unapplied_hints: imbl::OrdMap<crate::SessionId, super::RecordHint>,
    /// The time that leaders have counted while any record was removable.
    pub(super) retention_time: Duration,
}

/// The encoding of a session's extension. Format version 3 has an `Option` in its place, which has
/// the encoding of the first two variants.
#[derive(Serialize, Deserialize)]
pub(super) enum StoredExtension {
    None,
    Version3(Arc<SessionExtension>),
    Version4(Arc<SessionExtension>, Box<Version4SessionFields>),
}

impl From<Option<Arc<SessionExtension>>> for StoredExtension {
    fn from(extension: Option<Arc<SessionExtension>>) -> Self {
        match extension {
            None => Self::None,
            Some(it) if it.version4 == Version4SessionFields::default() => Self::Version3(it),
            Some(it) => {
                let version4 = Box::new(it.version4.clone());
                Self::Version4(it, version4)
            }
        }
    }
}

impl From<StoredExtension> for Option<Arc<SessionExtension>> {
    fn from(stored: StoredExtension) -> Self {
        match stored {
            StoredExtension::None => None,
            StoredExtension::Version3(extension) => Some(extension),
            StoredExtension::Version4(mut extension, version4) => {
                Arc::make_mut(&mut extension).version4 = *version4;
                Some(extension)
            }
        }
    }
}

/// What hosts reported about the latest activated VM.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct VmStatus {
    pub(super) reboot_count: u64,
    /// The latest incarnation that searched for the VM and did not find it.
    pub(super) absent_in: Option<Incarnation>,
    /// Whether the VM must rewrite its pages because the template may be damaged.
    pub(super) is_template_suspect: bool,
    pub(super) exit_reason: Option<ExitReason>,
}

impl Session {
    pub(super) fn extension(&self) -> &SessionExtension {
        static DEFAULT: LazyLock<SessionExtension> = LazyLock::new(SessionExtension::default);
        self.extension.as_deref().unwrap_or(&DEFAULT)
    }

    pub(super) fn extension_mut(&mut self) -> &mut SessionExtension {
        Arc::make_mut(self.extension.get_or_insert_default())
    }

    /// Returns the version of its idle timeout.
    pub fn idle_timeout_generation(&self) -> Generation {
        self.extension().idle_timeout_generation
    }

    /// Returns the generation of the latest update of its idle timeout, which a restore does not raise.
    pub fn idle_timeout_version(&self) -> Generation {
        self.extension().version4.idle_timeout_version
    }

    /// Returns the number of times that its guest booted again from its disk.
    pub fn reboot_count(&self) -> u64 {
        self.extension().reboot_count
    }

    /// Returns why its latest activated VM exited, if the driver reported a cause.
    pub fn exit_reason(&self) -> Option<&str> {
        self.extension().last_vm.exit_reason.as_ref().map(ExitReason::as_str)
    }
}
