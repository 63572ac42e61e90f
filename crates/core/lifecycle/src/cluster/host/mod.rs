//! The record of one host.

pub(crate) mod command;
pub(crate) mod counts;
pub(crate) mod inventory;
pub(crate) mod limits;
pub(crate) mod transitions;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use sandplane_encoding::Numbered;
use sandplane_testpoint::is_bug_planted;
use serde::{Deserialize, Serialize};

use self::counts::AssignmentCounts;
use super::placement::{self, HostLoad};
use super::{CallId, VmInventory, recovery};
use crate::{
    Assignment, AssignmentUpdate, Capacity, Generation, HostFaults, HostHealth, HostId, HostState,
    Incarnation, LogIndex, Refusal, SessionId, VmId, VmPlatform, VmSize, Zone,
};

/// How long a lease has been silent, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LeaseState {
    /// Heartbeats arrive.
    Live,
    /// Silent for `suspect_timeout`. The VMs may be running.
    Suspect,
    /// Silent for longer than the lease. The VMs are frozen.
    Expired,
    /// Silent for `host_lost_timeout`, or confirmed off.
    Lost,
}

/// The lease of one host incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// How long it has been silent.
    pub state: LeaseState,
    /// Rises with each renewal after a silence.
    pub generation: Generation,
    /// Duration of each grant. It is replicated, so that a leader with a shorter setting cannot
    /// expire a predecessor's grant early.
    pub duration: Duration,
}

/// Names one generation of a lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseId {
    /// The host.
    pub host: HostId,
    /// The incarnation that holds the lease.
    pub incarnation: Incarnation,
    /// The lease's generation.
    pub generation: Generation,
}

impl LeaseId {
    pub(crate) fn new(host: &Host, incarnation: Incarnation, lease: &Lease) -> Self {
        Self { host: host.id.clone(), incarnation, generation: lease.generation }
    }
}

/// The replicated record of one host.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Host {
    #[tag(1, required)]
    pub(crate) id: HostId,
    #[tag(2)]
    pub(crate) url: Arc<str>,
    #[tag(3, required)]
    pub(crate) capacity: Capacity,
    #[tag(4)]
    pub(crate) platform: Option<VmPlatform>,
    #[tag(5)]
    pub(crate) incarnation: Incarnation,
    #[tag(6)]
    pub(crate) start_nonce: u64,
    #[tag(7)]
    pub(crate) generation: Generation,
    #[tag(8)]
    pub(crate) is_draining: bool,
    /// The current incarnation's lease, and each earlier one that a VM still follows.
    #[tag(9)]
    pub(crate) leases: BTreeMap<Incarnation, Lease>,
    /// Each VM's assignment, with the log index of its latest change.
    #[tag(skip)]
    pub(crate) assignments: OrdMap<(SessionId, VmId), (LogIndex, Arc<Assignment>)>,
    /// The keys of `assignments`, by the log index of their latest change.
    #[tag(10)]
    pub(crate) change_order: OrdSet<(LogIndex, SessionId, VmId)>,
    #[tag(11)]
    pub(crate) assignment_index: LogIndex,
    /// Log index at which the current lease generation began.
    #[tag(12)]
    pub(crate) lease_index: LogIndex,
    #[tag(13, required)]
    pub(crate) used: VmSize,
    #[tag(skip)]
    pub(crate) counts: AssignmentCounts,
    #[tag(14)]
    pub(crate) faults: HostFaults,
    #[tag(15)]
    pub(crate) placement: placement::HostFields,
    #[tag(16)]
    pub(crate) recovery: recovery::HostFields,
    /// `None` until the current incarnation has sent one.
    #[tag(17)]
    pub(crate) inventory: Option<VmInventory>,
    /// Whether it takes no VM before its inventory, because it may have VMs without an assignment.
    #[tag(18)]
    pub(crate) awaits_inventory: bool,
    /// The generation that the latest claimed drain began, and the id of its request.
    #[tag(19)]
    pub(crate) drain_claim: Option<(Generation, CallId)>,
    /// Whether an assignment was removed that the current incarnation may still follow.
    #[tag(20)]
    pub(crate) is_fenced: bool,
    /// The last incarnation that ran an earlier release.
    #[tag(21)]
    pub(crate) upgraded_incarnation: Option<Incarnation>,
    /// Whether a VM under a lost lease takes capacity until the current incarnation reports it absent.
    #[tag(22)]
    pub(crate) counts_unreported_vms: bool,
    /// The silence that leaders have counted for a generation of each lease, which none grants any more.
    #[tag(23)]
    pub(crate) silences: BTreeMap<Incarnation, (Generation, Duration)>,
    /// See [`Self::get_leased_since`].
    #[tag(24)]
    pub(crate) leased_since: LogIndex,
    /// The number of the latest rules version that the agent supports.
    #[tag(25)]
    pub(crate) supported_rules: u32,
    #[tag(26)]
    pub(crate) zone: Option<Zone>,
    /// Whether an operator has stated that the lost host is gone for good. The record stays, so that a
    /// return repeats no incarnation and finds its VMs.
    #[tag(40)]
    pub(crate) is_removed: bool,
}

impl Host {
    /// Returns the host's id.
    pub fn id(&self) -> &HostId {
        &self.id
    }

    /// Returns its agent's base URL.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Returns the zone with which its agent has registered.
    pub fn zone(&self) -> Option<&Zone> {
        self.zone.as_ref()
    }

    /// Returns the number of its agent's latest start.
    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// Returns the random number of its agent's latest start.
    pub fn start_nonce(&self) -> u64 {
        self.start_nonce
    }

    /// Returns whether it drains only because its machine is shutting down.
    pub fn is_shutdown_drain(&self) -> bool {
        self.is_draining() && !self.is_draining
    }

    /// Returns the version of its drain setting.
    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// Returns whether it is set to drain, or its machine is shutting down.
    pub fn is_draining(&self) -> bool {
        self.is_draining || self.get_inventory().is_some_and(|it| it.is_shutting_down)
    }

    /// Returns its faults, as last observed.
    pub fn faults(&self) -> HostFaults {
        self.faults
    }

    /// Returns the most severe of its faults, or `healthy`.
    pub fn health(&self) -> HostHealth {
        self.faults.to_health()
    }

    /// Returns the number of VMs that are neither destroyed nor lost, with or without an assignment.
    ///
    /// An assignment that is newer than the inventory may be for a VM that the inventory counts.
    pub fn vm_count(&self) -> u64 {
        let inventory = self.get_inventory().unwrap_or_default();
        let newer_vms = self.assignments.values().filter(|(index, assignment)| {
            *index > inventory.applied_index && !self.is_vm_lost(assignment)
        });
        let unassigned_count = inventory.unassigned_count as usize;
        let overlap_count = newer_vms.take(unassigned_count).count();
        (self.list_present_vms().count() + unassigned_count - overlap_count) as u64
    }

    /// Returns how many of [`Self::vm_count`] were lost under an earlier incarnation, and have yet to be
    /// reported by the current one.
    pub fn count_unconfirmed_vms(&self) -> u64 {
        let was_lost = |assignment: &&Assignment| {
            assignment.absent_in.is_some() && self.has_lost_lease(assignment)
        };
        self.list_present_vms().filter(was_lost).count() as u64
    }

    fn has_lost_lease(&self, assignment: &Assignment) -> bool {
        self.get_lease(assignment.incarnation).is_some_and(|lease| lease.state == LeaseState::Lost)
    }

    fn list_present_vms(&self) -> impl Iterator<Item = &Assignment> {
        let assignments = self.assignments.values().map(|(_, assignment)| assignment.as_ref());
        assignments.filter(|assignment| !self.is_vm_lost(assignment))
    }

    /// Returns whether the current incarnation did not find the VM of `assignment`, and the lease
    /// that the VM follows is lost. The assignment stays, in case a later incarnation finds the VM.
    pub fn is_vm_lost(&self, assignment: &Assignment) -> bool {
        if is_bug_planted("r12_lost_vm_blocks_drain") {
            return false;
        }
        let is_absent = assignment.absent_in == Some(self.incarnation)
            || is_bug_planted("r12_drained_before_search");
        is_absent && self.has_lost_lease(assignment)
    }

    /// Returns the current incarnation's lease.
    pub fn lease(&self) -> &Lease {
        &self.leases[&self.incarnation]
    }

    /// Returns the lease of `incarnation`, if it is current or a VM follows it.
    pub fn get_lease(&self, incarnation: Incarnation) -> Option<&Lease> {
        self.leases.get(&incarnation)
    }

    /// Returns the silence that leaders have committed since the last grant to `incarnation`.
    pub fn get_recorded_silence(&self, incarnation: Incarnation) -> Duration {
        match (self.silences.get(&incarnation), self.get_lease(incarnation)) {
            (Some(&(generation, silence)), Some(lease))
                if generation == lease.generation
                    || is_bug_planted("r21_recorded_silence_outlives_renewal") =>
            {
                silence
            }
            _ => Duration::ZERO,
        }
    }

    /// Returns whether `incarnation` ran an earlier release, whose agents were stopped for the upgrade.
    pub fn is_before_upgrade(&self, incarnation: Incarnation) -> bool {
        // Such an agent cannot connect to this release, so every upgrade from its release has stopped it.
        self.supported_rules < crate::RulesVersion::BASELINE.to_number()
            || self.upgraded_incarnation.is_some_and(|last| incarnation <= last)
    }

    /// Returns all of its leases.
    pub fn leases(&self) -> impl Iterator<Item = (Incarnation, &Lease)> {
        self.leases.iter().map(|(incarnation, lease)| (*incarnation, lease))
    }

    /// Returns whether it drains and has no VM left. Its disk is needed until it is `drained`.
    pub fn is_safe_to_reboot(&self) -> bool {
        self.lease().state == LeaseState::Live
            && self.is_draining()
            && self.has_only_assigned_vms()
            && self.list_present_vms().next().is_none()
            && self.recovery.deferred_retirement_count == 0
    }

    /// Returns its state.
    pub fn state(&self) -> HostState {
        match self.lease().state {
            LeaseState::Live if !self.is_draining() => HostState::Ready,
            LeaseState::Live if self.is_safe_to_reboot() && !self.may_have_pins() => {
                HostState::Drained
            }
            LeaseState::Live => HostState::Draining,
            LeaseState::Suspect => HostState::Suspect,
            LeaseState::Expired => HostState::Expired,
            LeaseState::Lost => HostState::Lost,
        }
    }

    /// Returns the log index of its latest assignment change.
    pub fn assignment_index(&self) -> LogIndex {
        self.assignment_index
    }

    /// Returns the assignments that changed after `since_index`, in the order of their changes.
    pub fn get_assignment_update(&self, since_index: LogIndex) -> AssignmentUpdate {
        let mut assignments = Vec::new();
        if since_index < self.assignment_index {
            let changes = self.change_order.iter().rev();
            for (_, session, vm) in changes.take_while(|(index, ..)| *index > since_index) {
                assignments.push(self.assignments[&(session.clone(), *vm)].1.clone());
            }
            assignments.reverse();
        }
        AssignmentUpdate {
            since_index,
            index: self.assignment_index,
            assignments,
            log: Default::default(),
            rules_number: 0,
            revoked_key_ids: Vec::new(),
        }
    }

    /// Returns whether a VM waits for an entry after `previous_index`, up to `archived_index`.
    pub fn has_vm_released_between(
        &self,
        previous_index: LogIndex,
        archived_index: LogIndex,
    ) -> bool {
        // An assignment names no index above that of its latest change.
        let mut changes =
            self.change_order.iter().rev().take_while(|(index, ..)| *index > previous_index);
        previous_index < archived_index
            && changes.any(|(_, session, vm)| {
                let (_, assignment) = &self.assignments[&(session.clone(), *vm)];
                assignment.is_released_between(previous_index, archived_index)
            })
    }

    /// Fails unless `expected` is the current incarnation.
    pub fn check_incarnation(&self, expected: Incarnation) -> Result<(), Refusal> {
        if expected == self.incarnation {
            return Ok(());
        }
        Err(Refusal::StaleIncarnation { expected, current: self.incarnation })
    }

    /// Returns the sessions after `cursor` that have a VM here, in ascending order.
    pub(crate) fn list_session_ids(&self, cursor: Option<&SessionId>) -> Vec<SessionId> {
        let start =
            cursor.map_or(Bound::Unbounded, |id| Bound::Excluded((id.clone(), VmId(u64::MAX))));
        let keys = self.assignments.range((start, Bound::Unbounded));
        let mut ids: Vec<_> = keys.map(|((id, _), _)| id.clone()).collect();
        ids.dedup();
        ids
    }

    pub(crate) fn has_capacity_for(&self, size: VmSize) -> bool {
        let (vm_count, used) = self.compute_usage();
        let required = used.saturating_add(size);
        self.state() == HostState::Ready
            && !self.awaits_inventory
            && vm_count < u64::from(self.capacity.max_vms)
            && required.memory_bytes <= self.capacity.memory_bytes
            && required.disk_bytes <= self.capacity.disk_bytes
    }

    /// Returns the number and total size of the VMs that occupy the host.
    ///
    /// A [lost](Self::is_vm_lost) VM keeps its assignment, in case it is found. It takes no capacity,
    /// or a host that returns with an empty disk could stay full for ever. A VM that has received its
    /// assignment since the inventory counts twice, until the next inventory.
    pub(crate) fn compute_usage(&self) -> (u64, VmSize) {
        let (mut vm_count, mut used) = (self.assignments.len() as u64, self.used);
        for (incarnation, _) in self.leases().filter(|(_, lease)| lease.state == LeaseState::Lost) {
            let assignments = self.assignments.values().map(|(_, assignment)| assignment);
            let is_lost = |it: &Assignment| {
                it.incarnation == incarnation
                    && (!self.counts_unreported_vms || self.is_vm_lost(it))
            };
            for lost in assignments.filter(|assignment| is_lost(assignment)) {
                vm_count -= 1;
                used.memory_bytes -= lost.size.memory_bytes;
                used.disk_bytes -= lost.size.disk_bytes;
            }
        }
        let inventory = self.get_inventory().unwrap_or_default();
        let used = inventory.unassigned_size.map_or(used, |size| used.saturating_add(size));
        (vm_count + u64::from(inventory.unassigned_count), used)
    }

    /// Returns whether it has a current lease, and `used` covers its assignments.
    pub(crate) fn is_usage_computable(&self) -> bool {
        let covers = |get_bytes: fn(VmSize) -> u64| {
            let mut sizes = self.assignments.values().map(|(_, it)| get_bytes(it.size));
            sizes.try_fold(get_bytes(self.used), u64::checked_sub).is_some()
        };
        self.get_lease(self.incarnation).is_some()
            && covers(|size| size.memory_bytes)
            && covers(|size| size.disk_bytes)
    }

    /// Returns what it has in use and free, or `None` if it accepts no VM.
    pub(crate) fn compute_load(&self) -> Option<HostLoad> {
        self.has_capacity_for(VmSize { memory_bytes: 1, disk_bytes: 1 }).then(|| {
            let (vm_count, used) = self.compute_usage();
            HostLoad {
                slot_share: vm_count * HostLoad::ALL_SLOTS / u64::from(self.capacity.max_vms),
                free_memory_bytes: self.capacity.memory_bytes - used.memory_bytes,
            }
        })
    }

    /// Inserts or replaces an assignment. Returns whether it changed.
    pub(crate) fn set_assignment(&mut self, assignment: Assignment, index: LogIndex) -> bool {
        let (session, vm) = (assignment.session.clone(), assignment.vm);
        let key = (session.clone(), vm);
        if self.assignments.get(&key).is_some_and(|(_, previous)| **previous == assignment) {
            return false;
        }
        self.used.memory_bytes += assignment.size.memory_bytes;
        self.used.disk_bytes += assignment.size.disk_bytes;
        self.counts.add_assignment(&assignment);
        // The size can change: a failed create may be repeated with another.
        if let Some(previous) = self.assignments.insert(key, (index, Arc::new(assignment))) {
            self.release_assignment(previous);
        }
        self.change_order.insert((index, session, vm));
        self.assignment_index = index;
        true
    }

    pub(crate) fn remove_assignment(&mut self, session: &SessionId, vm: VmId) {
        if let Some(removed) = self.assignments.remove(&(session.clone(), vm)) {
            self.release_assignment(removed);
        }
    }

    fn release_assignment(&mut self, (index, assignment): (LogIndex, Arc<Assignment>)) {
        self.change_order.remove(&(index, assignment.session.clone(), assignment.vm));
        self.used.memory_bytes -= assignment.size.memory_bytes;
        self.used.disk_bytes -= assignment.size.disk_bytes;
        self.counts.remove_assignment(&assignment);
    }

    pub(crate) fn remove_unused_leases(&mut self) {
        self.leases.retain(|&incarnation, _| {
            incarnation == self.incarnation
                || self
                    .assignments
                    .values()
                    .any(|(_, assignment)| assignment.incarnation == incarnation)
        });
    }
}
