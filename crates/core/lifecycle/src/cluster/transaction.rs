//! The application of one command. Every write goes through here, which keeps the hosts'
//! assignments and the indexes consistent with the session records.

use std::cell::Cell;
use std::sync::Arc;

use super::{Accepted, ClusterState, Effect, Host, Refusal, ResumeStage, Session};
use crate::legacy::placement::RebalancingBudget;
use crate::{EventCause, HostId, LogIndex, SessionId, SessionState};

pub(crate) struct Transaction<'a> {
    pub(crate) state: &'a mut ClusterState,
    pub(crate) accepted: Accepted,
    pub(crate) effect: Effect,
    /// The cause of the transitions that are stored from now on.
    pub(crate) cause: EventCause,
    /// Whether the VMs of the sessions that are stored from now on wait until this entry is archived.
    pub(crate) delays_vms: bool,
    /// Before rules version 5, the budget after the placements so far. It is stored with their sessions.
    pub(crate) rebalancing_budget: Cell<RebalancingBudget>,
}

impl<'a> Transaction<'a> {
    pub(crate) fn new(state: &'a mut ClusterState, index: LogIndex, cause: EventCause) -> Self {
        Self {
            rebalancing_budget: Cell::new(state.rebalancing_budget),
            state,
            accepted: Accepted { index, is_new: true, rollback_count: 0 },
            effect: Effect::default(),
            cause,
            delays_vms: true,
        }
    }

    pub(crate) fn index(&self) -> LogIndex {
        self.accepted.index
    }

    /// Runs `change` on a copy of a visible session, and stores the copy unless `change` refuses.
    pub(crate) fn update_session(
        &mut self,
        id: &SessionId,
        change: impl FnOnce(&Self, &mut Session) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let mut session = Arc::unwrap_or_clone(self.state.require_session(id)?);
        change(self, &mut session)?;
        self.accepted.rollback_count = session.rollback_count;
        self.store_session(session);
        Ok(())
    }

    /// Runs `change` on each session that has a VM on `host`.
    pub(crate) fn update_sessions_on_host(
        &mut self,
        host: &HostId,
        change: impl Fn(&Self, &mut Session),
    ) {
        for id in self.state.hosts[host].list_session_ids(None) {
            let mut session = self.state.copy_record(&id).expect("each assignment has a record");
            change(self, &mut session);
            self.store_session(session);
        }
    }

    pub(crate) fn store_session(&mut self, mut session: Session) {
        self.state.erase_obsolete_metadata(&mut session);
        session.release_unused_source();
        self.state.apply_record_hint(&mut session);
        self.reconcile_migration(&mut session);
        let previous = self.state.get_record(&session.id);
        if previous.as_deref() == Some(&session) {
            return;
        }
        if let Some(previous) = &previous {
            self.fence_earlier_resumes(previous, &mut session);
            self.reconcile_expiry(previous, &mut session);
        }
        self.add_archive_waits(previous.as_deref(), &mut session);
        self.state.update_indexes(previous.as_deref(), &session);
        self.update_children(previous.as_deref(), &session);
        self.record_transition(previous.as_deref(), &session);
        self.state.rebalancing_budget = self.rebalancing_budget.get();
        let movable_vm = session.get_movable_vm();
        if movable_vm != previous.as_deref().and_then(Session::get_movable_vm) {
            self.effect.movable_restores.extend(movable_vm.map(|vm| (session.id.clone(), vm)));
        }
        let index = self.index();
        for (host, assignment) in session.assignments() {
            if self.update_host(host, |host| host.set_assignment(assignment, index))
                && !self.effect.outdated_hosts.contains(host)
            {
                self.effect.outdated_hosts.push(host.clone());
            }
        }
        if let Some(previous) = previous {
            for placement in previous.placements() {
                if !session.placements().any(|kept| kept.is_same_vm(placement)) {
                    self.update_host(&placement.host, |host| {
                        host.remove_assignment(&session.id, placement.vm)
                    });
                }
            }
            let stage = ResumeStage::from_change(&previous, &session);
            self.effect.resume_stages.extend(stage.map(|stage| (session.id.clone(), stage)));
            let was_vm_removed = session.retired.len() < previous.retired.len();
            if was_vm_removed || previous.saved_id() != session.saved_id() {
                self.effect.collectable_sessions.push(session.id.clone());
            }
        }
        self.effect.sessions.push(session.id.clone());
        self.state.sessions.insert(session);
    }

    /// Runs `change` on a host that exists. Hosts are never removed.
    pub(crate) fn update_host<T>(&mut self, id: &HostId, change: impl FnOnce(&mut Host) -> T) -> T {
        let index = self.index();
        let host = Arc::make_mut(self.state.hosts.get_mut(id).expect("the host is registered"));
        let get_lease_version = |host: &Host| (host.incarnation, host.lease().generation);
        let (availability, lease_version, lease_index) =
            (host.get_availability(), get_lease_version(host), host.lease_index);
        let was_draining = host.is_draining();
        let output = change(host);
        if was_draining && !host.is_draining() {
            self.effect.undrained_sessions.extend(host.list_session_ids(None));
        }
        if host.leases.len() > 1 {
            host.remove_unused_leases();
        }
        let new_availability = host.get_availability();
        if get_lease_version(host) != lease_version {
            host.lease_index = index;
            self.state.lease_order.remove(&(lease_index, id.clone()));
            self.state.lease_order.insert((index, id.clone()));
        }
        self.state.index_host(id, Some(availability), new_availability);
        output
    }
}

impl Session {
    pub(crate) fn counts_as_deleted(&self) -> bool {
        self.deleted_at_epoch.is_some() && self.exists()
    }

    /// Returns whether [`ClusterState::update_indexes`] only counts it as idle.
    pub(crate) fn is_unindexed(&self) -> bool {
        self.exists()
            && self.state() == SessionState::Idle
            && self.placements().next().is_none()
            && self.get_verification_key().is_none()
            && !self.has_epoch_alarm()
            && !self.is_rollback_required()
            && !self.extension().expiry.has_policy()
    }
}

impl ClusterState {
    /// Returns a copy of a record, for a change.
    pub(crate) fn copy_record(&self, id: &SessionId) -> Option<Session> {
        self.get_record(id).map(Arc::unwrap_or_clone)
    }

    pub(crate) fn update_indexes(&mut self, previous: Option<&Session>, session: &Session) {
        let get_state = |session: &Session| session.exists().then(|| session.state());
        let (previous_state, state) = (previous.and_then(get_state), get_state(session));
        if previous_state != state {
            match previous_state {
                Some(SessionState::Idle) => self.idle_count -= 1,
                Some(state) => _ = self.sessions_by_state[state as usize].remove(&session.id),
                None => {}
            }
            match state {
                Some(SessionState::Idle) => self.idle_count += 1,
                Some(state) => {
                    _ = self.sessions_by_state[state as usize].insert(session.id.clone())
                }
                None => {}
            }
        }
        if state.is_none() {
            self.hidden_sessions.insert(session.id.clone());
        } else if previous.is_some() && previous_state.is_none() {
            self.hidden_sessions.remove(&session.id);
        }
        self.deleted_count += usize::from(session.counts_as_deleted());
        self.deleted_count -= usize::from(previous.is_some_and(Session::counts_as_deleted));
        self.rollback_required_count += usize::from(session.is_rollback_required());
        self.rollback_required_count -=
            usize::from(previous.is_some_and(Session::is_rollback_required));
        self.template_hosts.update(previous, session);
        self.usage.update_session(previous, session);
        if let Some(key) = previous.and_then(Session::get_verification_key) {
            self.pending_verifications.remove(&key);
        }
        self.pending_verifications.extend(session.get_verification_key());
        if let Some(key) = previous.and_then(Session::get_expiry_key) {
            self.expiring_sessions.remove(&key);
        }
        self.expiring_sessions.extend(session.get_expiry_key());
        self.epoch_alarm_count += u64::from(session.has_epoch_alarm());
        self.epoch_alarm_count -= u64::from(previous.is_some_and(Session::has_epoch_alarm));
    }
}
