//! What the coordinator tells a host about its VMs.

use std::sync::Arc;
use std::time::Duration;

use sandplane_encoding::Numbered;
use sandplane_testpoint::is_bug_planted;

use crate::{
    Attempt, Epoch, Generation, Incarnation, LogIndex, LogStatus, PeerGrant, RecordHint, SessionId,
    SessionLineage, SessionNetwork, SnapshotId, SnapshotRef, VmId, VmPlatform, VmSize,
};

/// The state toward which a host drives a VM.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Numbered)]
pub enum Intent {
    /// Create the VM from the saved snapshot or the template, and keep it frozen.
    #[tag(1)]
    Restore,
    /// Run the VM and admit guest requests.
    #[tag(2)]
    Serve {
        /// Whether the coordinator has recorded that the host serves this epoch.
        #[tag(1)]
        is_confirmed: bool,
    },
    /// Freeze the VM and upload its final snapshot.
    #[tag(3)]
    Evict {
        /// The eviction that a completion or refusal must name.
        #[tag(1)]
        attempt: Attempt,
        /// `false`: the host refuses if the VM was used within the idle timeout.
        #[tag(2)]
        is_forced: bool,
    },
    /// Keep the VM frozen, and report that it exists.
    #[tag(4)]
    Hold,
    /// Stop any upload and destroy the VM. This never changes back.
    #[tag(5)]
    Retire,
}

/// The two VMs of a migration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Numbered)]
pub struct MigrationVms {
    /// The activated VM.
    #[tag(1)]
    pub source: VmId,
    /// The VM that receives its state.
    #[tag(2)]
    pub destination: VmId,
}

/// The committed state of one VM. A VM without an assignment is frozen and kept.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Assignment {
    /// The VM's session.
    #[tag(1, required)]
    pub session: SessionId,
    /// The VM.
    #[tag(2)]
    pub vm: VmId,
    /// The session's epoch, or the VM's id if that is higher.
    #[tag(3)]
    pub epoch: Epoch,
    /// The host incarnation under whose lease the VM may run.
    #[tag(4)]
    pub incarnation: Incarnation,
    /// What the host must do.
    #[tag(5, required)]
    pub intent: Intent,
    /// Whether the VM is being drained, and no client waits for that. The VM may then serve while most
    /// of its data is uploaded and read back.
    #[tag(6)]
    pub is_drain: bool,
    /// The epoch of a drain's eviction that a return has interrupted. Its work continues.
    #[tag(7)]
    pub deferred_drain_epoch: Option<Epoch>,
    /// Whether that drain waits for [`VmEvent::DrainReady`](crate::VmEvent::DrainReady).
    #[tag(8)]
    pub awaits_drain_readiness: bool,
    /// The eviction that was in progress when the VM's lease expired, if the intent is `Hold`.
    #[tag(9)]
    pub suspended_eviction: Option<Attempt>,
    /// The VM's size.
    #[tag(10, required)]
    pub size: VmSize,
    /// The session's saved snapshot. Until a fork has saved its own, that is another session's.
    #[tag(11)]
    pub saved: Option<SnapshotRef>,
    /// The session's base image.
    #[tag(12)]
    pub template: Option<SnapshotRef>,
    /// The platform of the session's VMs, or `None` for stand-in VMs.
    #[tag(13)]
    pub platform: Option<VmPlatform>,
    /// See [`SessionLineage::first_epoch`].
    #[tag(14)]
    pub first_epoch: Epoch,
    /// The client's labels. Empty for a retired VM.
    #[tag(15)]
    pub metadata: crate::Labels,
    /// Whether `saved` may be damaged, so that the next snapshot must write every page that the VM
    /// holds.
    #[tag(16)]
    pub is_rewrite_required: bool,
    /// Whether the restore must first read all of `saved` from the store, because its activation gives
    /// up a VM that can hold the only intact copy of a page.
    #[tag(27)]
    pub is_verification_required: bool,
    /// Log index of the latest checkpoint request that no saved snapshot covers.
    #[tag(17)]
    pub pending_checkpoint: Option<LogIndex>,
    /// Replaces the cluster's idle timeout.
    #[tag(18)]
    pub idle_timeout: Option<Duration>,
    /// Whether the idle timeout ends in a delete. The host then counts it only while it is in contact
    /// with the coordinators.
    #[tag(46)]
    pub deletes_on_timeout: bool,
    /// Replaces the idle timeout for an eviction under capacity pressure.
    #[tag(45)]
    pub early_idle_time: Option<Duration>,
    /// See [`SessionLineage::idle_timeout_version`].
    #[tag(19)]
    pub idle_timeout_version: Generation,
    /// Log index of the latest resume, which counts as activity.
    #[tag(20)]
    pub resume_index: LogIndex,
    /// The latest incarnation that reported the VM as absent.
    #[tag(21)]
    pub absent_in: Option<Incarnation>,
    /// The recorded number of guest reboots in this VM.
    #[tag(22)]
    pub vm_reboot_count: u64,
    /// The host neither runs nor destroys the VM until the log is archived up to this index (R29).
    #[tag(25)]
    pub required_index: LogIndex,
    /// What each manifest must say if the session's latest rollback continued on this VM.
    #[tag(60)]
    pub rollback_hint: Option<Box<RecordHint>>,
    /// The session's number of completed rollbacks, or 0 unless the VM is the activated one.
    #[tag(61)]
    pub rollback_count: u64,
    /// Whether the entry that recorded `saved` is not known to be archived.
    #[tag(26)]
    pub is_save_unarchived: bool,
    /// Replaces the host's `max_unsaved_age`. Zero means no bound.
    #[tag(28)]
    pub max_unsaved_age: Option<Duration>,
    /// What the guest may reach.
    #[tag(32)]
    pub network: SessionNetwork,
    /// A host that may have `saved`. A replica adds it to a `Restore` that it sends; no state has it.
    #[tag(40)]
    pub peer: Option<PeerGrant>,
    /// The migration of which the VM is the source or the destination.
    #[tag(50)]
    pub migration: Option<MigrationVms>,
    /// Opens the source to the destination. A replica adds it, like `peer`.
    #[tag(51)]
    pub migration_grant: Option<PeerGrant>,
    /// Whether the host drains, and must report [`VmEvent::Departing`](crate::VmEvent::Departing).
    #[tag(52)]
    pub is_departure_requested: bool,
}

impl Assignment {
    /// Returns the id of the saved snapshot.
    pub fn saved_id(&self) -> Option<SnapshotId> {
        self.saved.as_ref()?.get_id_in(&self.session)
    }

    /// Returns whether the VM waits for an entry after `previous_index`, up to `archived_index`.
    pub fn is_released_between(&self, previous_index: LogIndex, archived_index: LogIndex) -> bool {
        previous_index < self.required_index && self.required_index <= archived_index
    }

    /// Returns the VM to which this one migrates.
    pub fn get_migration_destination(&self) -> Option<VmId> {
        self.migration.filter(|vms| vms.source == self.vm).map(|vms| vms.destination)
    }

    /// Returns the epoch at which the VM's present eviction or deferred drain began.
    pub fn get_eviction_epoch(&self) -> Option<Epoch> {
        let is_evicting = matches!(self.intent, Intent::Evict { .. });
        self.deferred_drain_epoch.or(is_evicting.then_some(self.epoch))
    }

    /// Returns what the VM and its manifests keep about the session.
    pub fn to_lineage(&self) -> SessionLineage {
        let (template, platform) = (self.template.clone(), self.platform.clone());
        SessionLineage {
            vm_reboot_count: self.vm_reboot_count,
            template,
            platform,
            first_epoch: self.first_epoch,
            metadata: self.metadata.to_map(),
            idle_timeout: self.idle_timeout,
            idle_timeout_version: self.idle_timeout_version,
        }
    }

    /// Returns what a restore reads and what the next snapshot builds on.
    pub fn parent(&self) -> Option<&SnapshotRef> {
        self.saved.as_ref().or(self.template.as_ref())
    }
}

/// The assignments of one host that changed after `since_index`, as of `index`.
///
/// The absence of a VM means nothing. A host applies updates only in ascending order of `index`,
/// so a delayed `Restore` cannot follow that VM's retirement and no tombstone is needed.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct AssignmentUpdate {
    /// The index that the host must have applied.
    #[tag(1)]
    pub since_index: LogIndex,
    /// Log index of the host's latest assignment change.
    #[tag(2)]
    pub index: LogIndex,
    /// The changed assignments.
    #[tag(3)]
    pub assignments: Vec<Arc<Assignment>>,
    /// It counts even if the update is outdated or empty.
    #[tag(4)]
    pub log: LogStatus,
    /// The number of the cluster's [`crate::RulesVersion`], or 0 from a replica of release 0cb8704b.
    /// It counts even if the update is outdated or empty.
    #[tag(5, hint)]
    pub rules_number: u32,
    /// The API keys whose binding tokens have become invalid, by [`crate::KeyHash::to_key_id`].
    #[tag(6)]
    pub revoked_key_ids: Vec<u64>,
}

impl AssignmentUpdate {
    /// Returns whether a host that has applied `applied_index` must apply this update.
    pub fn follows(&self, applied_index: LogIndex) -> bool {
        let is_newer = applied_index < self.index || is_bug_planted("r6_applies_outdated_update");
        is_newer && self.since_index <= applied_index
    }
}
