//! The record of one session. Its state is derived from facts about its VMs, so that no
//! combination of events can leave the two in disagreement.
//!
//! ```text
//!   create ──▶ resuming ──restored──▶ active ◀──resume, refusal──▶ evicting
//!                ▲  ▲                  │  ▲                          │  │
//!                │  │            lease │  │ host                     │  │ final snapshot
//!                │  │          expired ▼  │ returns                  │  │ recorded
//!                │  └───rollback──── unreachable ◀──lease expired────┘  │
//!                │                       │ VM gone or host lost         │
//!                │                       ▼                              │
//!                └───────resume──────── idle ◀──────────────────────────┘
//! ```

pub(crate) mod command;
mod departure;
pub(crate) mod drain;
pub(crate) mod expiry;
pub(crate) mod fields;
pub(crate) mod history;
pub(crate) mod migration;
pub(crate) mod network;
pub(crate) mod records;
mod repeats;
pub(crate) mod reports;
pub(crate) mod resume;
pub(crate) mod resume_plan;
pub(crate) mod resume_stage;
pub(crate) mod retention;
pub(crate) mod rollback_policy;
pub(crate) mod shared_policies;
pub(crate) mod shared_specs;
mod timeout;
pub(crate) mod tombstones;
pub(crate) mod transitions;
mod unsaved_age;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use sandplane_encoding::Numbered;
use serde::{Deserialize, Serialize};

use self::fields::{SessionExtension, VmStatus};
use super::{Integrity, Template};
use crate::{
    Assignment, Attempt, DeadReason, Epoch, HostId, Incarnation, Intent, LeaseId, LogIndex,
    Refusal, SessionId, SessionState, SnapshotId, SnapshotOrigin, SnapshotRef, VmId, VmPlatform,
    VmSize,
};

/// The parameters of a session, fixed at its creation.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct SessionSpec {
    /// The size of its VMs.
    #[tag(1, required)]
    pub size: VmSize,
    /// Its base image.
    #[tag(2)]
    pub template: Option<Arc<Template>>,
    /// The client's labels.
    #[tag(3)]
    pub metadata: crate::Labels,
}

impl SessionSpec {
    /// Limit on [`Self::count_metadata_bytes`].
    pub const MAX_METADATA_BYTES: usize = 4096;

    /// Returns the total length of the keys and values of `metadata`.
    pub fn count_metadata_bytes(metadata: &BTreeMap<String, String>) -> usize {
        metadata.iter().map(|(key, value)| key.len() + value.len()).sum()
    }

    /// Returns the platform that its template names.
    pub fn get_platform(&self) -> Option<&VmPlatform> {
        match &self.template.as_ref()?.snapshot.origin {
            SnapshotOrigin::Template { platform, .. } => platform.as_ref(),
            SnapshotOrigin::Session { .. } => None,
        }
    }
}

/// A snapshot that is stored and recorded.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct SavedSnapshot {
    /// The snapshot's id.
    #[tag(1, required)]
    pub id: SnapshotId,
    /// Where it is stored.
    #[tag(2, required)]
    pub snapshot: SnapshotRef,
    /// When it was recorded, in milliseconds since 1970.
    #[tag(3)]
    pub unix_millis: i64,
    /// It holds every write that was acknowledged before the entry at this index was proposed,
    /// except those that a rollback discarded.
    #[tag(4)]
    pub covered_index: LogIndex,
    /// What is known about its objects.
    #[tag(5)]
    pub integrity: Integrity,
}

/// The latest create or resume that no host completed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartFailure {
    /// The log index at which it was given up.
    pub index: LogIndex,
    /// The cause, for people.
    pub message: String,
}

/// Where a VM is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Placement {
    pub(crate) vm: VmId,
    pub(crate) host: HostId,
    /// The incarnation that last reported the VM. The VM follows that incarnation's lease.
    pub(crate) incarnation: Incarnation,
}

impl Placement {
    /// Compares everything but the incarnation.
    pub(crate) fn is_same_vm(&self, other: &Self) -> bool {
        self.vm == other.vm && self.host == other.host
    }

    pub(crate) fn follows(&self, lease: &LeaseId) -> bool {
        self.host == lease.host && self.incarnation == lease.incarnation
    }
}

/// A VM that is being restored. It has never run, so it can be abandoned at any time.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub(crate) struct StartingVm {
    #[tag(1, required)]
    pub(crate) placement: Placement,
    #[tag(2)]
    pub(crate) pinned_host: Option<HostId>,
    /// This and the next field are used only before rules version 5.
    #[tag(3)]
    pub(crate) legacy_refusing_hosts: Vec<HostId>,
    #[tag(4)]
    pub(crate) legacy_placement_count: u32,
    /// The epoch at which a client accepted the rollback that this VM carries out.
    #[tag(5)]
    pub(crate) rollback_epoch: Option<Epoch>,
    /// See [`ResumeOptions::skips_peer`](crate::ResumeOptions::skips_peer).
    #[tag(6)]
    pub(crate) skips_peer: bool,
}

/// Whether the coordinator is in contact with an activated VM.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Contact {
    /// The VM may be running.
    Leased,
    /// Its lease has expired, so it is frozen.
    Expired,
    /// Its host was given up, but may return with it.
    Lost,
}

/// In ascending order of urgency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Eviction {
    Idle,
    Drain,
    Forced,
    /// The VM has exited during an upload, so nothing can cancel this.
    Exit,
}

/// The VM that holds the session's latest acknowledged writes.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub(crate) struct ActivatedVm {
    #[tag(1, required)]
    pub(crate) placement: Placement,
    /// The session's own snapshot from which it was restored.
    #[tag(2)]
    pub(crate) base: Option<SnapshotRef>,
    #[tag(3, required)]
    pub(crate) contact: Contact,
    #[tag(4)]
    pub(crate) eviction: Option<Eviction>,
    /// The latest epoch under which its host reported that it serves.
    #[tag(5)]
    pub(crate) confirmed_epoch: Epoch,
    #[tag(6)]
    pub(crate) resume_index: LogIndex,
    #[tag(7)]
    pub(crate) pending_checkpoint: Option<LogIndex>,
    #[tag(8)]
    pub(crate) rollback_epoch: Option<Epoch>,
    /// The latest eviction under capacity pressure, and the time without activity that it requires.
    #[tag(20)]
    pub(crate) early_eviction: Option<(Attempt, Duration)>,
}

/// A VM whose destruction is approved and not yet reported.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub(crate) struct RetiredVm {
    #[tag(1, required)]
    pub(crate) placement: Placement,
    /// Whether it was deleted under a lease that is still valid.
    #[tag(2)]
    pub(crate) may_answer: bool,
    /// Whether a later incarnation did not find it, so that the record ends with its lease.
    #[tag(3)]
    pub(crate) is_reported_absent: bool,
}

/// The replicated record of one session. A new field belongs in [`SessionExtension`], unless most
/// sessions use it.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Session {
    #[tag(1, required)]
    pub(crate) id: SessionId,
    #[tag(2, required)]
    pub(crate) spec: Arc<SessionSpec>,
    #[tag(3)]
    pub(crate) epoch: Epoch,
    #[tag(4)]
    pub(crate) attempt: Attempt,
    #[tag(5)]
    pub(crate) idle_timeout: Option<Duration>,
    #[tag(6)]
    pub(crate) saved: Option<Arc<SavedSnapshot>>,
    #[tag(7)]
    pub(crate) starting: Option<Box<StartingVm>>,
    #[tag(8)]
    pub(crate) activated: Option<Box<ActivatedVm>>,
    #[tag(9)]
    pub(crate) retired: Vec<RetiredVm>,
    /// The host of the latest activated VM, whose cache can hold the session's data.
    #[tag(10)]
    pub(crate) last_host: Option<HostId>,
    /// Whether any VM was activated. A failed create leaves a record only to keep its epoch.
    #[tag(11)]
    pub(crate) was_activated: bool,
    /// Whether the last activated VM exited with writes that may be unsaved.
    #[tag(12)]
    pub(crate) has_lost_vm: bool,
    /// The last epoch before the session was deleted.
    #[tag(13)]
    pub(crate) deleted_at_epoch: Option<Epoch>,
    #[tag(14)]
    pub(crate) rollback_count: u64,
    #[tag(15)]
    pub(crate) start_failure: Option<Box<StartFailure>>,
    /// The highest epoch that a host reported and the coordinator never issued.
    #[tag(16)]
    pub(crate) alarm_epoch: Option<Epoch>,
    /// Whether it was recovered from a backup, and no client has accepted its state since.
    #[tag(17)]
    pub(crate) is_unverified: bool,
    /// VMs and objects below this epoch belong to a session that had the same id before a restore.
    #[tag(18)]
    pub(crate) first_epoch: Epoch,
    #[tag(19)]
    pub(crate) extension: Option<Arc<SessionExtension>>,
}

impl Session {
    pub(crate) fn new(id: SessionId, spec: SessionSpec, counter_floor: u64) -> Self {
        Self {
            id,
            spec: Arc::new(spec),
            epoch: Epoch(counter_floor),
            attempt: Attempt::default(),
            idle_timeout: None,
            saved: None,
            starting: None,
            activated: None,
            retired: Vec::new(),
            last_host: None,
            was_activated: false,
            has_lost_vm: false,
            deleted_at_epoch: None,
            rollback_count: 0,
            start_failure: None,
            alarm_epoch: None,
            is_unverified: false,
            first_epoch: Epoch(counter_floor),
            extension: None,
        }
    }

    /// Returns the session's id.
    pub fn id(&self) -> &SessionId {
        &self.id
    }

    /// Returns the parameters of its creation.
    pub fn spec(&self) -> &SessionSpec {
        &self.spec
    }

    /// Returns the idle timeout that replaces the cluster's.
    pub fn idle_timeout(&self) -> Option<Duration> {
        self.idle_timeout
    }

    /// Returns the version of its binding.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns its newest saved snapshot.
    pub fn saved(&self) -> Option<&SavedSnapshot> {
        self.saved.as_deref()
    }

    /// Returns the id of its newest saved snapshot.
    pub fn saved_id(&self) -> Option<SnapshotId> {
        self.saved().map(|saved| saved.id)
    }

    /// Returns the number of completed rollbacks.
    pub fn rollback_count(&self) -> u64 {
        self.rollback_count
    }

    /// Returns the latest failed create or resume, until a later one succeeds.
    pub fn start_failure(&self) -> Option<&StartFailure> {
        self.start_failure.as_deref()
    }

    /// Returns whether a host reported an epoch that the coordinator never issued.
    pub fn has_epoch_alarm(&self) -> bool {
        self.alarm_epoch.is_some()
    }

    /// Returns whether clients can see the session: `false` after a failed create.
    pub fn exists(&self) -> bool {
        self.was_activated || self.starting.is_some() || self.deleted_at_epoch.is_some()
    }

    /// Returns whether its first VM is being started.
    pub fn is_being_created(&self) -> bool {
        !self.was_activated && self.starting.is_some()
    }

    /// Returns its state.
    pub fn state(&self) -> SessionState {
        if self.dead_reason().is_some() {
            return SessionState::Dead;
        }
        if self.starting.is_some() {
            return SessionState::Resuming;
        }
        match self.activated.as_ref().map(|vm| (vm.contact, vm.eviction)) {
            Some((Contact::Leased, None)) => SessionState::Active,
            Some((Contact::Leased, Some(_))) => SessionState::Evicting,
            Some((Contact::Expired, _)) => SessionState::Unreachable,
            Some((Contact::Lost, _)) | None => SessionState::Idle,
        }
    }

    /// Returns why it is dead. A session without a reachable VM is idle only if it has an intact
    /// saved snapshot.
    pub fn dead_reason(&self) -> Option<DeadReason> {
        if self.deleted_at_epoch.is_some() {
            return Some(DeadReason::Deleted);
        }
        if self.starting.is_some() || self.saved().is_some_and(|saved| !saved.is_corrupt()) {
            return None;
        }
        match self.activated.as_ref().map(|vm| vm.contact) {
            Some(Contact::Leased | Contact::Expired) => None,
            Some(Contact::Lost) if self.is_vm_unsavable() => Some(DeadReason::VmUnsavable),
            Some(Contact::Lost) => Some(DeadReason::HostLost),
            None if self.is_unverified => Some(DeadReason::HostLost),
            None if self.saved.is_some() => Some(DeadReason::SnapshotCorrupt),
            None => Some(DeadReason::VmExited),
        }
    }

    /// Returns whether a resume from the saved snapshot could lose acknowledged writes.
    pub fn is_rollback_required(&self) -> bool {
        match self.state() {
            SessionState::Idle | SessionState::Unreachable => {
                self.activated.is_some() || self.has_lost_vm || self.is_unverified
            }
            SessionState::Evicting => self.is_unverified,
            SessionState::Dead => self.is_unverified && self.is_vm_unsavable(),
            _ => false,
        }
    }

    /// Returns whether it is active and the log shows that its host has applied the current epoch.
    /// The host tells the replicas earlier, outside the log.
    pub fn is_binding_confirmed(&self) -> bool {
        self.state() == SessionState::Active
            && self.activated.as_ref().is_some_and(|vm| vm.confirmed_epoch == self.epoch)
    }

    /// Returns whether its VM has exited, and the host still uploads a snapshot of it.
    pub fn is_vm_exiting(&self) -> bool {
        self.activated.as_ref().is_some_and(|vm| vm.eviction == Some(Eviction::Exit))
    }

    /// Returns whether a deleted VM of the session may still answer guest requests.
    pub fn has_answering_retired_vm(&self) -> bool {
        self.retired.iter().any(|vm| vm.may_answer)
    }

    /// Returns the host that restores or holds its VM.
    pub fn host(&self) -> Option<&HostId> {
        self.unretired_placements().next().map(|placement| &placement.host)
    }

    pub(crate) fn unretired_placements(&self) -> impl Iterator<Item = &Placement> {
        let starting = self.starting.iter().map(|vm| &vm.placement);
        let destination = self.get_migration().map(|migration| &migration.destination);
        starting.chain(self.activated.iter().map(|vm| &vm.placement)).chain(destination)
    }

    pub(crate) fn placements(&self) -> impl Iterator<Item = &Placement> {
        self.unretired_placements().chain(self.retired.iter().map(|vm| &vm.placement))
    }

    /// Returns the assignment of each of its VMs, with the VM's host.
    pub fn assignments(&self) -> impl Iterator<Item = (&HostId, Assignment)> {
        self.placements().map(|placement| {
            let activated = self.activated.as_deref().filter(|vm| vm.placement == *placement);
            let is_starting = self.starting.as_ref().is_some_and(|vm| vm.placement == *placement);
            let is_destination = self.is_migration_destination(placement);
            let intent = match activated {
                Some(vm) if vm.contact != Contact::Leased => Intent::Hold,
                Some(_) if self.get_unconfirmed_destination().is_some() => Intent::Hold,
                Some(ActivatedVm { eviction: Some(eviction), .. }) => {
                    Intent::Evict { attempt: self.attempt, is_forced: *eviction != Eviction::Idle }
                }
                Some(vm) => Intent::Serve { is_confirmed: vm.confirmed_epoch == self.epoch },
                None if is_starting || is_destination => Intent::Restore,
                None => Intent::Retire,
            };
            let status = activated.map(|_| &self.extension().last_vm);
            let deferred_drain = self.extension().deferred_drain;
            let deferred_drain = activated.filter(|_| intent != Intent::Hold).and(deferred_drain);
            let assignment = Assignment {
                session: self.id.clone(),
                vm: placement.vm,
                // Only the id of a migration's destination can exceed the epoch.
                epoch: self.epoch.max(Epoch(placement.vm.0)),
                incarnation: placement.incarnation,
                intent,
                is_drain: intent != Intent::Hold
                    && activated.is_some_and(|vm| match vm.eviction {
                        Some(eviction) => eviction == Eviction::Drain,
                        None => deferred_drain.is_some(),
                    }),
                deferred_drain_epoch: deferred_drain.map(|it| it.epoch),
                awaits_drain_readiness: deferred_drain.is_some_and(|it| !it.is_ready),
                suspended_eviction: activated
                    .filter(|vm| intent == Intent::Hold && vm.eviction.is_some())
                    .map(|_| self.attempt),
                size: self.spec.size,
                saved: self.saved().map(|saved| saved.snapshot.clone()),
                template: self.spec.template.as_ref().map(|template| template.snapshot.clone()),
                platform: self.get_platform().cloned(),
                first_epoch: self.first_epoch,
                metadata: match intent {
                    Intent::Retire => Default::default(),
                    _ => self.spec.metadata.clone(),
                },
                is_rewrite_required: self.is_rewrite_required(),
                is_verification_required: is_starting && self.is_verified_rollback(),
                pending_checkpoint: activated.and_then(|vm| vm.pending_checkpoint),
                network: self.network().clone(),
                idle_timeout: self.idle_timeout,
                deletes_on_timeout: activated.is_some() && self.has_deleting_timeout(),
                early_idle_time: activated.and_then(|_| self.get_early_idle_time()),
                max_unsaved_age: self.max_unsaved_age(),
                idle_timeout_version: self.extension().idle_timeout_version,
                resume_index: activated.map(|vm| vm.resume_index).unwrap_or_default(),
                absent_in: status.and_then(|status| status.absent_in),
                vm_reboot_count: status.map_or(0, |status| status.reboot_count),
                rollback_hint: activated.and_then(|_| self.get_rollback_hint()),
                rollback_count: activated.map_or(0, |_| self.rollback_count),
                required_index: match intent {
                    Intent::Retire => self.extension().archive.destroy_index,
                    _ if is_destination => {
                        self.get_migration().map(|it| it.index).unwrap_or_default()
                    }
                    _ => self.get_run_index(),
                },
                is_save_unarchived: self.is_save_unarchived(),
                peer: None,
                migration: self.get_migration_vms().filter(|_| intent != Intent::Retire),
                migration_grant: None,
                is_departure_requested: activated.is_some()
                    && self.extension().migration.is_departure_requested,
            };
            (&placement.host, assignment)
        })
    }

    /// Returns whether the next snapshot of its VM must inherit no page.
    fn is_rewrite_required(&self) -> bool {
        // A session that was recovered from its VM alone may have an unknown template.
        self.has_suspect_parent()
            || (self.saved.is_none() && (self.is_unverified || self.has_adopted_vm()))
    }

    pub(crate) fn check_epoch(&self, expected: Epoch) -> Result<(), Refusal> {
        if expected == self.epoch {
            return Ok(());
        }
        Err(Refusal::StaleEpoch { expected, current: self.epoch })
    }

    pub(crate) fn check_not_dead(&self) -> Result<(), Refusal> {
        self.dead_reason().map_or(Ok(()), |reason| Err(Refusal::Dead(reason)))
    }

    /// Starts a new eviction attempt of the activated VM, unless one as urgent is running.
    pub(crate) fn start_eviction(&mut self, eviction: Eviction) {
        if let Some(vm) = &mut self.activated
            && vm.eviction < Some(eviction)
        {
            vm.eviction = Some(eviction);
            self.attempt = self.attempt.next();
        }
    }

    /// Makes the VM at `placement`, which continues from the saved snapshot, the activated one.
    pub(crate) fn set_activated_vm(
        &mut self,
        placement: Placement,
        index: LogIndex,
        rollback_epoch: Option<Epoch>,
    ) {
        self.last_host = Some(placement.host.clone());
        self.clear_deferred_drain();
        if let Some(extension) = &mut self.extension {
            Arc::make_mut(extension).last_vm = VmStatus::default();
        }
        self.activated = Some(Box::new(ActivatedVm {
            placement,
            base: self.saved().map(|saved| saved.snapshot.clone()),
            contact: Contact::Leased,
            eviction: None,
            confirmed_epoch: Epoch::default(),
            resume_index: index,
            pending_checkpoint: None,
            early_eviction: None,
            rollback_epoch,
        }));
    }

    /// Approves the destruction of the activated VM, which has stopped answering for good.
    pub(crate) fn retire_activated_vm(&mut self) {
        if let Some(vm) = self.activated.take() {
            self.retire(vm.placement, false);
            self.clear_deferred_drain();
        }
    }

    pub(crate) fn retire(&mut self, placement: Placement, may_answer: bool) {
        self.retired.push(RetiredVm { placement, may_answer, is_reported_absent: false });
    }
}
