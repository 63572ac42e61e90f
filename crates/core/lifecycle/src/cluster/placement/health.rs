//! Host health, and moving a restore away from a host that does not carry it out.
//!
//! Health affects placement only (rule R26). Neither command reads or changes a lease or an
//! activated VM, so a wrong observation costs time and nothing else.

use sandplane_testpoint::is_bug_planted;

use super::choice::HostSearch;
use super::index::{AvailableHosts, HostLoad};
use super::{MAX_PLACEMENT_COUNT, create_placement};
use crate::cluster::session::StartingVm;
use crate::cluster::transaction::Transaction;
use crate::{
    ClusterState, Host, HostHealth, HostId, Incarnation, LeaseId, LeaseState, Refusal,
    RestoreFailureKind, RulesVersion, Session, SessionId, VmEvent, VmId,
};

/// Before version 4, a restore did not move while its session had this many VMs whose destruction
/// was not reported.
const MAX_RETIRED_VM_COUNT: usize = 16;
/// Number of hosts that a restore remembers having left.
const MAX_LEFT_HOST_COUNT: usize = 64;
/// Maximum length of a session's `failed_hosts`.
const MAX_FAILED_HOST_COUNT: usize = 64;

/// What the indexes of available hosts hold of one host.
#[derive(Clone, Copy)]
pub(crate) struct Availability {
    is_healthy: bool,
    load: Option<HostLoad>,
}

impl Host {
    pub(crate) fn get_availability(&self) -> Availability {
        Availability { is_healthy: self.health == HostHealth::Healthy, load: self.compute_load() }
    }

    /// Returns whether its health was observed under an earlier incarnation.
    pub fn is_health_inherited(&self) -> bool {
        self.placement.is_health_inherited
    }

    /// Returns the latest fault, since the host was last healthy, that can outlast its agent and that
    /// a registration does not measure.
    pub(crate) fn get_persistent_fault(&self) -> Option<HostHealth> {
        let is_persistent = self.health.is_store_fault() || self.health == HostHealth::DiskStalled;
        is_persistent.then_some(self.health).or(self.placement.masked_fault)
    }

    /// Applies the previous incarnation's `fault` to a newly registered host.
    pub(crate) fn inherit_fault(&mut self, fault: HostHealth) {
        if self.health == HostHealth::Healthy {
            (self.health, self.placement.is_health_inherited) = (fault, true);
        } else {
            self.placement.masked_fault = Some(fault);
        }
    }
}

impl Session {
    /// Returns the VM that is being restored, if no request named its host.
    pub fn get_movable_vm(&self) -> Option<VmId> {
        let vm = self.starting.as_ref().filter(|vm| vm.pinned_host.is_none())?;
        Some(vm.placement.vm)
    }

    /// Returns the number of times that its open restore was moved.
    pub fn move_count(&self) -> u32 {
        self.extension().placement.move_count
    }

    fn record_move(&mut self, left_host: HostId) {
        let fields = &mut self.extension_mut().placement;
        fields.move_count = fields.move_count.saturating_add(1);
        fields.left_hosts.insert(0, left_host);
        fields.left_hosts.truncate(MAX_LEFT_HOST_COUNT);
    }

    pub(crate) fn clear_moves(&mut self) {
        if self.move_count() > 0 {
            let fields = &mut self.extension_mut().placement;
            (fields.move_count, fields.left_hosts) = Default::default();
        }
    }

    /// Adds the host of the starting VM to `failed_hosts`, unless a request named that host.
    pub(crate) fn record_failed_host(&mut self) {
        let Some(vm) = self.starting.as_ref().filter(|vm| vm.pinned_host.is_none()) else { return };
        let host = vm.placement.host.clone();
        self.extension_mut().placement.rollback_retry_host.take_if(|id| *id == host);
        let failed_hosts = &mut self.extension_mut().placement.failed_hosts;
        failed_hosts.retain(|id| *id != host);
        failed_hosts.insert(0, host);
        failed_hosts.truncate(MAX_FAILED_HOST_COUNT);
    }

    /// Clears `failed_hosts` and `rollback_retry_host`.
    pub(crate) fn clear_failed_hosts(&mut self) {
        let fields = &self.extension().placement;
        if !fields.failed_hosts.is_empty() || fields.rollback_retry_host.is_some() {
            let fields = &mut self.extension_mut().placement;
            (fields.failed_hosts, fields.rollback_retry_host) = Default::default();
        }
    }

    /// Returns whether its open restore is a rollback on `rollback_retry_host`, and `host` has failed
    /// an attempt of it.
    pub fn has_rollback_failed_on(&self, host: &HostId) -> bool {
        let fields = &self.extension().placement;
        let vm = self.starting.as_ref().filter(|vm| vm.rollback_epoch.is_some());
        vm.is_some_and(|vm| fields.rollback_retry_host.as_ref() == Some(&vm.placement.host))
            && fields.failed_hosts.contains(host)
    }

    /// Returns whether its open restore is the last placement of a request, and `host` is in
    /// `failed_hosts`. A move to that host would keep retries from reaching the others.
    pub fn has_last_placement_skipped(&self, host: &HostId) -> bool {
        self.starting.as_ref().is_some_and(|vm| vm.placement_count >= MAX_PLACEMENT_COUNT)
            && self.extension().placement.failed_hosts.contains(host)
    }

    /// Returns the hosts to which its restore must not move.
    fn list_excluded_hosts(&self) -> Vec<HostId> {
        let vm = self.starting.iter();
        vm.flat_map(|vm| vm.refusing_hosts.iter().chain([&vm.placement.host])).cloned().collect()
    }
}

impl ClusterState {
    /// Returns a few healthy hosts to which the restore of `session` could move. `seed` selects
    /// them. Hosts that the restore has left count if `may_return`, or if there is no other.
    pub fn list_move_targets(&self, session: &Session, seed: u64, may_return: bool) -> Vec<&Host> {
        let mut excluded = session.list_excluded_hosts();
        let left_hosts =
            if may_return { &[][..] } else { &session.extension().placement.left_hosts };
        excluded.extend_from_slice(left_hosts);
        let hosts =
            HostSearch { state: self, session, excluded: &excluded, seed }.list_alternatives();
        if hosts.is_empty() && !left_hosts.is_empty() {
            return self.list_move_targets(session, seed, true);
        }
        hosts
    }

    /// Returns whether a healthy host that has not failed the restore of `session` could take it.
    fn has_untried_host(&self, session: &Session) -> bool {
        !self.list_move_targets(session, 0, true).is_empty()
    }

    pub(super) fn get_available_hosts(&self, is_healthy: bool) -> &AvailableHosts {
        if is_healthy { &self.available_hosts } else { &self.unhealthy_hosts }
    }

    /// Updates the indexes for a host that changed from `old`, which is `None` if it is new.
    pub(crate) fn index_host(&mut self, id: &HostId, old: Option<Availability>, new: Availability) {
        if old.is_none() {
            self.host_ring.insert(id);
        }
        let indexes = [(true, &mut self.available_hosts), (false, &mut self.unhealthy_hosts)];
        for (is_healthy, hosts) in indexes {
            let get_load = |it: Availability| it.load.filter(|_| it.is_healthy == is_healthy);
            hosts.update(id, old.and_then(get_load), get_load(new));
        }
    }
}

impl Transaction<'_> {
    pub(crate) fn set_host_health(
        &mut self,
        id: &HostId,
        incarnation: Incarnation,
        health: HostHealth,
    ) -> Result<(), Refusal> {
        let host = self.state.require_host(id)?;
        host.check_incarnation(incarnation)?;
        if health != HostHealth::Healthy && is_bug_planted("r26_unhealthy_host_loses_lease") {
            let lease = LeaseId::new(host, incarnation, host.lease());
            self.degrade_lease(&lease, LeaseState::Expired)?;
        }
        self.record_health(id, health);
        Ok(())
    }

    pub(crate) fn record_health(&mut self, id: &HostId, health: HostHealth) {
        if self.state.rules_version >= RulesVersion::Version3 {
            let keeps_fault = self.has_version4_rules() && health != HostHealth::Healthy;
            self.update_host(id, |host| {
                host.placement.masked_fault = host.get_persistent_fault().filter(|_| keeps_fault);
                host.placement.is_health_inherited = false;
                host.health = health;
            });
        }
    }

    /// Marks the hosts that `event` from the host of a starting VM shows to fail restores. A failure
    /// alone does not: a damaged snapshot or template fails on every host.
    ///
    /// When the placements run out before the healthy hosts do, the marks lead the next request to
    /// the untried ones. One of those always stays healthy, as a target for moves.
    pub(crate) fn record_restore_failures(
        &mut self,
        session: &Session,
        vm: &StartingVm,
        event: &VmEvent,
    ) {
        let hosts = match (event, self.has_version4_rules()) {
            (VmEvent::Restored, true) => vm.refusing_hosts.clone(),
            (VmEvent::RestoreFailed(failure), true)
                if vm.placement_count >= MAX_PLACEMENT_COUNT =>
            {
                let is_template_at_fault = failure.kind == RestoreFailureKind::DamagedRead
                    && self.state.has_damaged_template(session);
                if is_template_at_fault || !self.state.has_untried_host(session) {
                    return;
                }
                session.list_excluded_hosts()
            }
            (VmEvent::RestoreFailed(_), false) => vec![vm.placement.host.clone()],
            _ => return,
        };
        hosts.iter().for_each(|host| self.record_health(host, HostHealth::RestoreFailed));
    }

    /// Replaces the starting VM `vm` with one on the best of `targets`. The move does not count
    /// toward the placements after which a resume fails, and without a target nothing changes.
    pub(crate) fn move_restore(
        &mut self,
        id: &SessionId,
        vm: VmId,
        targets: &[HostId],
    ) -> Result<(), Refusal> {
        self.update_session(id, |transaction, session| {
            let is_version4 = transaction.has_version4_rules();
            if session.get_movable_vm() != Some(vm)
                || (!is_version4 && session.retired.len() >= MAX_RETIRED_VM_COUNT)
            {
                return Err(Refusal::StaleObservation);
            }
            let excluded = &session.list_excluded_hosts();
            let search = HostSearch { state: transaction.state, session, excluded, seed: 0 };
            let host = search.choose_among(targets).ok_or(Refusal::NoCapacity)?;
            // Otherwise a host that hangs would take the last placement of every retry.
            if is_version4 && session.has_last_placement_skipped(&host.id) {
                session.record_failed_host();
            }
            let mut vm = session.retire_starting_vm().expect("the VM is movable");
            let left_host = vm.placement.host.clone();
            vm.placement = create_placement(session, host);
            session.starting = Some(vm);
            if is_version4 {
                session.record_move(left_host);
            }
            Ok(())
        })
    }
}
