//! Assigning a session's new VM to a host, and replacing that VM until one is activated.
//!
//! The policy is in the `scheduler` crate, and reaches the log as each command's [`Candidate`]s.

mod attempts;
mod candidates;
pub(crate) mod command;
mod fields;
mod health;
mod index;
mod pressure;

use sandplane_testpoint::is_bug_planted;

pub use self::attempts::{AttemptOutcome, MAX_PLACEMENT_COUNT, RestoreAttempt};
pub use self::candidates::Candidate;
pub(crate) use self::fields::{HostFields, SessionFields};
pub(crate) use self::index::{AvailableHosts, HostLoad, HostRing, TemplateHosts};
pub use self::pressure::{FreeCapacity, VmDemand};
use super::session::{Placement, StartingVm};
use super::transaction::Transaction;
use super::{Host, Refusal, Session, StartFailure};
use crate::{Epoch, HostId, SessionId, VmId};

impl Transaction<'_> {
    /// Assigns a new VM to `session`, under a new epoch.
    pub(crate) fn start_vm(
        &self,
        session: &mut Session,
        pinned_host: Option<HostId>,
        candidates: &[Candidate],
        rollback_epoch: Option<Epoch>,
    ) -> Result<(), Refusal> {
        if session.has_epoch_alarm() {
            return Err(Refusal::EpochAlarm);
        }
        self.state.check_vm_quotas(session)?;
        if let Some(host) = &pinned_host {
            self.state.require_host(host)?;
        }
        let is_legacy = !self.state.has_version5_rules();
        let host = if is_legacy {
            self.choose_next_host(session, pinned_host.as_ref(), &[], rollback_epoch.is_some(), 1)
        } else {
            self.state.choose_host(session, pinned_host.as_ref(), candidates)
        };
        let host = host.ok_or_else(|| self.explain_missing_host(session))?;
        session.epoch = session.get_issued_epoch().next();
        session.end_previous_request();
        session.starting = Some(Box::new(StartingVm {
            pinned_host,
            rollback_epoch,
            legacy_placement_count: is_legacy.into(),
            ..StartingVm::from_required(create_placement(session, host))
        }));
        Ok(())
    }

    /// Retires the starting VM and assigns another. If no host is left, the session returns to its
    /// state before the create or resume. Either way the epoch rises.
    pub(crate) fn replace_starting_vm(
        &self,
        session: &mut Session,
        outcome: AttemptOutcome,
        cause: &str,
        candidates: &[Candidate],
    ) {
        if !self.state.has_version5_rules() {
            return self.replace_legacy_starting_vm(session, outcome, cause);
        }
        let Some(pinned_host) = session.starting.as_ref().map(|vm| vm.pinned_host.clone()) else {
            return;
        };
        session.record_attempt(outcome);
        let host = if session.has_placement_left() {
            self.state.choose_host(session, pinned_host.as_ref(), candidates)
        } else {
            None
        };
        if let Some(vm) = self.abandon_starting_vm(session, cause)
            && let Some(host) = host
        {
            session.continue_request(&vm, host);
            session.start_failure = None;
        }
    }

    /// Replaces the starting VM `vm` with one on the least loaded of `targets`. Without a target nothing
    /// changes, so a move never fails a request.
    pub(crate) fn move_restore(
        &mut self,
        id: &SessionId,
        vm: VmId,
        targets: &[HostId],
    ) -> Result<(), Refusal> {
        self.update_session(id, |transaction, session| {
            if session.get_movable_vm() != Some(vm) {
                return Err(Refusal::StaleObservation);
            }
            if !transaction.state.has_version5_rules() {
                return transaction.move_legacy_restore(session, targets);
            }
            let targets = targets.iter().filter(|&target| Some(target) != session.host());
            let candidates =
                Vec::from_iter(targets.map(|id| Candidate { host: Some(id.clone()), bias: 0 }));
            let host = transaction
                .state
                .choose_candidate(session, &candidates)
                .ok_or(Refusal::NoCapacity)?;
            session.record_attempt(AttemptOutcome::Moved);
            let vm = session.retire_starting_vm().expect("the VM is movable");
            session.continue_request(&vm, host);
            Ok(())
        })
    }

    /// Retires the starting VM, and records `cause` as the failure of its create or resume.
    pub(crate) fn abandon_starting_vm(
        &self,
        session: &mut Session,
        cause: &str,
    ) -> Option<Box<StartingVm>> {
        // The commands that activated it may be among the lost ones.
        if self.state.is_log_lost() {
            return None;
        }
        let vm = session.retire_starting_vm()?;
        let message = format!("host {}: {cause}", vm.placement.host);
        session.start_failure = Some(Box::new(StartFailure { index: self.index(), message }));
        Some(vm)
    }

    fn explain_missing_host(&self, session: &Session) -> Refusal {
        if self.state.hosts.is_empty()
            || self.state.hosts().any(|host| host.is_compatible_with(session))
        {
            return Refusal::NoCapacity;
        }
        Refusal::NoCompatibleHost(session.get_platform().cloned())
    }
}

impl Session {
    /// Returns the VM that is being restored, if no request named its host.
    pub fn get_movable_vm(&self) -> Option<VmId> {
        let vm = self.starting.as_ref().filter(|vm| vm.pinned_host.is_none())?;
        Some(vm.placement.vm)
    }

    /// Returns the host of its latest activated VM, whose cache can hold its data.
    pub fn get_last_host(&self) -> Option<&HostId> {
        self.last_host.as_ref()
    }

    /// Starts a VM on `host` for the request of the retired `previous_vm`.
    fn continue_request(&mut self, previous_vm: &StartingVm, host: &Host) {
        self.starting = Some(Box::new(StartingVm {
            pinned_host: previous_vm.pinned_host.clone(),
            rollback_epoch: previous_vm.rollback_epoch,
            skips_peer: previous_vm.skips_peer,
            ..StartingVm::from_required(create_placement(self, host))
        }));
    }

    /// Retires the starting VM and raises the epoch. The VM has never run, so no lease is awaited.
    pub(crate) fn retire_starting_vm(&mut self) -> Option<Box<StartingVm>> {
        let vm = self.starting.take()?;
        self.retire(vm.placement.clone(), false);
        if !is_bug_planted("r1_replacement_keeps_epoch") {
            self.epoch = self.epoch.next();
        }
        Some(vm)
    }
}

pub(crate) fn create_placement(session: &Session, host: &Host) -> Placement {
    Placement { vm: VmId(session.epoch.0), host: host.id.clone(), incarnation: host.incarnation }
}
