//! Commands on hosts: registration, drains and leases.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use sandplane_testpoint::is_bug_planted;

use crate::cluster::session::Contact;
use crate::cluster::transaction::Transaction;
use crate::{
    AttemptOutcome, Generation, Host, HostHealth, HostId, Incarnation, Lease, LeaseId, LeaseState,
    Refusal, Registration, Session, VmSize,
};

impl crate::ClusterState {
    /// Returns the hosts that operators see: all but the removed ones.
    pub fn list_fleet_hosts(&self) -> impl Iterator<Item = &Host> {
        self.hosts().filter(|host| !host.is_removed)
    }
}

impl Transaction<'_> {
    /// Commits a new incarnation. Activated VMs stay under the previous incarnation's lease until
    /// the new one reports them.
    pub(crate) fn register_host(&mut self, registration: Registration) -> Result<(), Refusal> {
        let Registration {
            host: id,
            previous_incarnation,
            start_nonce,
            url,
            capacity,
            platform,
            lease_duration,
            has_unassigned_vms,
            is_disk_full,
            supported_rules,
            zone,
        } = registration;
        self.state.check_agent_support(&id, supported_rules)?;
        let previous = self.state.get_host(&id);
        if previous.is_some_and(|host| host.start_nonce == start_nonce) {
            return Ok(());
        }
        let current = previous.map(Host::incarnation).unwrap_or_default();
        if previous_incarnation != current && !is_bug_planted("r7_late_registration_applies") {
            return Err(Refusal::StaleIncarnation { expected: previous_incarnation, current });
        }
        let incarnation = current.max(Incarnation(self.state.counter_floor)).next();
        let lease = Lease {
            state: LeaseState::Live,
            generation: Generation::default(),
            duration: lease_duration,
        };
        let mut host = Host {
            url: url.into(),
            supported_rules,
            zone,
            platform,
            incarnation,
            start_nonce,
            generation: Generation(self.state.counter_floor),
            leases: BTreeMap::from([(incarnation, lease)]),
            assignment_index: self.index(),
            lease_index: self.index(),
            leased_since: self.compute_leased_since(previous),
            counts_unreported_vms: self.has_version4_rules(),
            // A recovery forgets every assignment, and the hosts that joined after the backup.
            awaits_inventory: has_unassigned_vms
                || self.has_version4_rules()
                    && previous.map_or(self.state.counter_floor > 0, |host| {
                        host.expects_unassigned_vms()
                            || self.state.is_incarnation_before_restore(host.incarnation)
                    }),
            faults: is_disk_full.then_some(HostHealth::DiskFull).into_iter().collect(),
            ..Host::from_required(id.clone(), capacity, VmSize { memory_bytes: 0, disk_bytes: 0 })
        };
        let Some(previous) = previous else {
            self.state.index_host(&id, None, host.get_availability());
            self.state.lease_order.insert((host.lease_index, id.clone()));
            self.state.hosts.insert(id, Arc::new(host));
            return Ok(());
        };
        host.leases.extend(&previous.leases);
        host.counts = previous.counts;
        self.inherit_faults(&mut host, previous);
        host.upgraded_incarnation = previous.upgraded_incarnation;
        host.drain_claim = previous.drain_claim;
        host.silences = previous.silences.clone();
        host.recovery.reported_sessions = previous.recovery.reported_sessions.clone();
        let Host { generation, is_draining, used, assignments, change_order, .. } =
            previous.clone();
        self.update_host(&id, |stored| {
            *stored = Host { generation, is_draining, used, assignments, change_order, ..host }
        });
        self.update_sessions_on_host(&id, |transaction, session| {
            transaction.move_starting_vm(session, &id, "the host agent restarted");
        });
        self.effect.outdated_hosts.retain(|host| *host != id);
        Ok(())
    }

    pub(crate) fn set_draining(
        &mut self,
        id: &HostId,
        expected: Generation,
        is_draining: bool,
    ) -> Result<(), Refusal> {
        let host = self.state.require_host(id)?;
        let current = host.generation;
        let is_repeat = current.follows(expected) && host.is_draining == is_draining;
        if is_repeat && !is_bug_planted("r7_repeated_drain_refused") {
            return Ok(());
        }
        if expected != current {
            return Err(Refusal::StaleGeneration { expected, current });
        }
        self.update_host(id, |host| {
            host.generation = current.next();
            host.is_draining = is_draining;
        });
        if is_draining {
            self.evict_host_vms(id);
        } else {
            self.cancel_deferred_drains(id);
        }
        Ok(())
    }

    /// Begins the drain of a host that accepts no more VMs.
    pub(crate) fn evict_host_vms(&mut self, id: &HostId) {
        self.update_sessions_on_host(id, |transaction, session| {
            transaction.move_starting_vm(session, id, "the host is draining");
            if session.activated.as_ref().is_some_and(|vm| vm.placement.host == *id) {
                transaction.request_departure(session);
            }
        });
    }

    pub(crate) fn claim_drain(
        &mut self,
        id: &HostId,
        expected: Generation,
        request_id: crate::CallId,
    ) -> Result<(), Refusal> {
        let host = self.state.require_host(id)?;
        let current = host.generation;
        if current.follows(expected) && host.drain_claim == Some((current, request_id)) {
            return Ok(());
        }
        if expected != current {
            return Err(Refusal::StaleGeneration { expected, current });
        }
        self.set_draining(id, expected, true)?;
        self.update_host(id, |host| host.drain_claim = Some((host.generation, request_id)));
        Ok(())
    }

    /// Switches the hosts to version 4, and notes the agents of an earlier release, which send no
    /// inventory.
    pub(crate) fn mark_upgraded_hosts(&mut self) {
        for id in self.state.hosts.clone().keys() {
            self.update_host(id, |host| {
                host.counts_unreported_vms = true;
                if host.get_inventory().is_none() {
                    host.upgraded_incarnation = Some(host.incarnation);
                }
            });
        }
    }

    pub(crate) fn confirm_lost(
        &mut self,
        id: &HostId,
        incarnation: Incarnation,
    ) -> Result<(), Refusal> {
        if self.state.recovery_phase.is_some_and(crate::RecoveryPhase::awaits_evidence) {
            return self.give_up_evidence(id, incarnation);
        }
        let lease = self.require_lease(id, incarnation)?;
        if lease.state == LeaseState::Live {
            return Err(Refusal::HostAlive(id.clone()));
        }
        let lease = LeaseId { host: id.clone(), incarnation, generation: lease.generation };
        self.record_confirmed_loss(&lease);
        self.degrade_lease(&lease, LeaseState::Lost)
    }

    pub(crate) fn remove_host(
        &mut self,
        id: &HostId,
        incarnation: Incarnation,
    ) -> Result<(), Refusal> {
        let host = self.state.require_host(id)?;
        host.check_incarnation(incarnation)?;
        if host.lease().state != LeaseState::Lost {
            return Err(Refusal::HostNotLost(id.clone()));
        }
        self.update_host(id, |host| host.is_removed = true);
        Ok(())
    }

    /// Silence retires no activated VM: it only changes what the coordinator knows about it.
    pub(crate) fn degrade_lease(&mut self, id: &LeaseId, state: LeaseState) -> Result<(), Refusal> {
        let lease = self.require_lease_generation(id)?;
        let state = state.max(lease.state);
        self.update_host(&id.host, |host| {
            host.leases.insert(id.incarnation, Lease { state, ..lease })
        });
        let is_current = self.state.hosts[&id.host].incarnation == id.incarnation;
        let contact = match state {
            LeaseState::Suspect if is_bug_planted("r9_suspect_host_is_unreachable") => {
                Contact::Expired
            }
            LeaseState::Live | LeaseState::Suspect => Contact::Leased,
            LeaseState::Expired => Contact::Expired,
            LeaseState::Lost => Contact::Lost,
        };
        self.update_sessions_on_host(&id.host, |transaction, session| {
            if is_current {
                transaction.move_starting_vm(
                    session,
                    &id.host,
                    "the host stopped sending heartbeats",
                );
            }
            if let Some(vm) = session.activated.as_mut().filter(|vm| vm.placement.follows(id)) {
                vm.contact = vm.contact.max(contact);
                if contact == Contact::Lost && is_bug_planted("r4_silence_retires_vm") {
                    session.retire_activated_vm();
                    session.has_lost_vm = true;
                }
            }
            if contact != Contact::Leased {
                // Any other retirement stays until it is reported: the host may not have received
                // it, and would follow the VM's previous assignment for ever.
                session.retired.retain(|vm| !vm.is_reported_absent || !vm.placement.follows(id));
                for vm in session.retired.iter_mut().filter(|vm| vm.placement.follows(id)) {
                    vm.may_answer = false;
                }
            }
        });
        Ok(())
    }

    /// The host's unreachable VMs stay frozen until it reports each as present.
    pub(crate) fn renew_lease(&mut self, id: &LeaseId) -> Result<(), Refusal> {
        let supported_rules = self.state.require_host(&id.host)?.supported_rules;
        self.state.check_agent_support(&id.host, supported_rules)?;
        self.state.require_host(&id.host)?.check_incarnation(id.incarnation)?;
        let lease = self.require_lease_generation(id)?;
        let lease = Lease { state: LeaseState::Live, generation: lease.generation.next(), ..lease };
        let leased_since = self.compute_leased_since(self.state.get_host(&id.host));
        self.update_host(&id.host, |host| {
            host.leases.insert(id.incarnation, lease);
            host.leased_since = leased_since;
            host.is_removed = false;
        });
        Ok(())
    }

    pub(crate) fn record_silence(
        &mut self,
        id: &LeaseId,
        silence: Duration,
    ) -> Result<(), Refusal> {
        self.require_lease_generation(id)?;
        self.update_host(&id.host, |host| {
            let silence = silence.max(host.get_recorded_silence(id.incarnation));
            host.silences.retain(|incarnation, _| host.leases.contains_key(incarnation));
            host.silences.insert(id.incarnation, (id.generation, silence));
        });
        Ok(())
    }

    fn require_lease(&self, id: &HostId, expected: Incarnation) -> Result<Lease, Refusal> {
        let host = self.state.require_host(id)?;
        host.get_lease(expected)
            .copied()
            .ok_or(Refusal::StaleIncarnation { expected, current: host.incarnation })
    }

    fn require_lease_generation(&self, id: &LeaseId) -> Result<Lease, Refusal> {
        let lease = self.require_lease(&id.host, id.incarnation)?;
        if lease.generation != id.generation {
            return Err(Refusal::StaleGeneration {
                expected: id.generation,
                current: lease.generation,
            });
        }
        Ok(lease)
    }

    fn move_starting_vm(&self, session: &mut Session, host: &HostId, cause: &str) {
        if session.starting.as_ref().is_some_and(|vm| vm.placement.host == *host) {
            self.replace_starting_vm(session, AttemptOutcome::Interrupted, cause, &[]);
        }
    }
}
