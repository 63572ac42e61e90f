//! The faults of hosts.
//!
//! They affect placement only (rule R26). No transition here reads or changes a lease or an activated
//! VM, so a wrong observation costs time and nothing else.

use sandplane_testpoint::is_bug_planted;

use super::index::{AvailableHosts, HostLoad};
use super::{AttemptOutcome, MAX_PLACEMENT_COUNT};
use crate::cluster::transaction::Transaction;
use crate::{
    ClusterState, Host, HostFaults, HostHealth, HostId, Incarnation, LeaseId, LeaseState, Refusal,
    RestoreFailureKind, Session, VmEvent, VmSize,
};

/// A host that has no room for a VM of this size has none for any other.
const MIN_VM_SIZE: VmSize = VmSize { memory_bytes: 1, disk_bytes: 1 };

/// What the indexes of available hosts hold of one host.
#[derive(Clone, Copy)]
pub(crate) struct Availability {
    is_healthy: bool,
    load: Option<HostLoad>,
    /// The `load` of a healthy host that has not entered its reserve for resumes.
    pub(crate) load_beyond_reserve: Option<HostLoad>,
}

impl Host {
    pub(crate) fn get_availability(&self) -> Availability {
        let (is_healthy, load) = (self.faults.is_empty(), self.compute_load());
        let load_beyond_reserve =
            load.filter(|_| is_healthy && self.has_capacity_beyond_reserve(MIN_VM_SIZE, false));
        Availability { is_healthy, load, load_beyond_reserve }
    }
}

impl ClusterState {
    pub(crate) fn get_available_hosts(&self, is_healthy: bool) -> &AvailableHosts {
        if is_healthy { &self.available_hosts } else { &self.unhealthy_hosts }
    }

    /// Returns whether a request that has failed on all of `hosts`, last with `kind`, counts against them.
    pub(crate) fn are_hosts_at_fault(
        &self,
        session: &Session,
        kind: RestoreFailureKind,
        hosts: &[HostId],
    ) -> bool {
        let is_template_at_fault =
            kind == RestoreFailureKind::DamagedRead && self.has_damaged_template(session);
        !is_template_at_fault
            && self
                .find_least_loaded_host(session, true, |host| !hosts.contains(&host.id))
                .is_some()
    }

    /// Updates the indexes for a host that changed from `old`, which is `None` if it is new.
    pub(crate) fn index_host(&mut self, id: &HostId, old: Option<Availability>, new: Availability) {
        if old.is_none() {
            self.host_ring.insert(id);
        }
        let old_load = old.and_then(|old| old.load_beyond_reserve);
        self.drain_destinations.update(id, old_load, new.load_beyond_reserve);
        let indexes = [(true, &mut self.available_hosts), (false, &mut self.unhealthy_hosts)];
        for (is_healthy, hosts) in indexes {
            let get_load =
                |host: Availability| if host.is_healthy == is_healthy { host.load } else { None };
            hosts.update(id, old.and_then(get_load), get_load(new));
        }
    }
}

impl Transaction<'_> {
    pub(crate) fn set_host_health(
        &mut self,
        id: &HostId,
        incarnation: Incarnation,
        faults: HostFaults,
    ) -> Result<(), Refusal> {
        let host = self.state.require_host(id)?;
        host.check_incarnation(incarnation)?;
        let is_reachable_again = host.faults.contains(HostHealth::Unresponsive)
            && !faults.contains(HostHealth::Unresponsive);
        if !faults.is_empty() && is_bug_planted("r26_unhealthy_host_loses_lease") {
            let lease = LeaseId::new(host, incarnation, host.lease());
            self.degrade_lease(&lease, LeaseState::Expired)?;
        }
        if self.state.has_version5_rules() {
            self.update_host(id, |host| {
                (host.faults, host.placement.legacy_masked_fault) = (faults, None)
            });
        } else {
            self.record_legacy_health(id, faults.to_health());
        }
        if is_reachable_again {
            self.restart_host_timeouts(id);
        }
        Ok(())
    }

    /// Gives a newly registered `host` the faults that can have outlasted its `previous` agent.
    pub(crate) fn inherit_faults(&self, host: &mut Host, previous: &Host) {
        if !self.state.has_version5_rules() {
            return self.inherit_legacy_fault(host, previous);
        }
        let faults =
            previous.faults | previous.placement.legacy_masked_fault.unwrap_or_default().into();
        host.faults = host.faults | (faults & HostFaults::PERSISTENT);
    }

    /// Marks the hosts that `event` from the host of a starting VM shows to fail restores. A failure
    /// alone does not: a damaged snapshot or template fails on every host.
    ///
    /// When the placements run out before the healthy hosts do, the marks lead other sessions to the
    /// untried ones. One of those always stays healthy, as a target for moves.
    pub(crate) fn record_restore_failures(&mut self, session: &Session, event: &VmEvent) {
        if !self.state.has_version5_rules() {
            return self.record_legacy_restore_failures(session, event);
        }
        let failures = session
            .list_request_attempts()
            .filter(|attempt| attempt.outcome == AttemptOutcome::Failed);
        let mut hosts: Vec<_> = failures.map(|attempt| attempt.host.clone()).collect();
        match event {
            VmEvent::Restored => {}
            VmEvent::RestoreFailed(failure)
                if session.get_placement_number() >= MAX_PLACEMENT_COUNT
                    && failure.kind != RestoreFailureKind::NoSpace =>
            {
                hosts.extend(session.host().cloned());
                if !self.state.are_hosts_at_fault(session, failure.kind, &hosts) {
                    return;
                }
            }
            _ => return,
        }
        for id in &hosts {
            self.update_host(id, |host| {
                host.faults = host.faults | HostHealth::RestoreFailed.into()
            });
        }
    }
}
