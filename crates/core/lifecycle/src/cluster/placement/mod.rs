//! Choosing a host for a new VM. This is part of the state machine, so concurrent resumes cannot
//! exceed a host's capacity.

mod choice;
pub(crate) mod command;
mod fields;
mod health;
mod index;
mod retry;

use sandplane_testpoint::is_bug_planted;

pub(crate) use self::choice::RebalancingBudget;
use self::choice::{HostSearch, is_compatible};
pub(crate) use self::fields::{HostFields, SessionFields};
pub(crate) use self::index::{AvailableHosts, HostLoad, HostRing, TemplateHosts};
use super::session::{Placement, StartingVm};
use super::transaction::Transaction;
use super::{Host, Refusal, Session, StartFailure};
use crate::{Epoch, HostId, VmId};

/// Number of VMs that one create or resume tries before it fails.
const MAX_PLACEMENT_COUNT: u32 = 4;

impl Transaction<'_> {
    /// Assigns a new VM to `session`, under a new epoch.
    pub(crate) fn start_vm(
        &self,
        session: &mut Session,
        pinned_host: Option<HostId>,
        rollback_epoch: Option<Epoch>,
    ) -> Result<(), Refusal> {
        if session.has_epoch_alarm() {
            return Err(Refusal::EpochAlarm);
        }
        if let Some(host) = &pinned_host {
            self.state.require_host(host)?;
        }
        let is_rollback = rollback_epoch.is_some();
        let host = self
            .choose_next_host(session, pinned_host.as_ref(), &[], is_rollback, 1)
            .ok_or_else(|| self.explain_missing_host(session))?;
        session.epoch = session.epoch.next();
        session.clear_moves();
        let placement = create_placement(session, host);
        let refusing_hosts = Vec::new();
        let vm = StartingVm {
            placement,
            pinned_host,
            refusing_hosts,
            placement_count: 1,
            rollback_epoch,
        };
        session.starting = Some(Box::new(vm));
        Ok(())
    }

    /// Retires the starting VM and assigns another. If no host is left, the session returns to its
    /// state before the create or resume. Either way the epoch rises.
    pub(crate) fn replace_starting_vm(&self, session: &mut Session, cause: &str) {
        let Some(mut vm) = self.abandon_starting_vm(session, cause) else { return };
        let (pinned, is_rollback) = (vm.pinned_host.as_ref(), vm.rollback_epoch.is_some());
        let (excluded, placement_count) = (&vm.refusing_hosts, vm.placement_count + 1);
        if placement_count <= MAX_PLACEMENT_COUNT
            && let Some(host) =
                self.choose_next_host(session, pinned, excluded, is_rollback, placement_count)
        {
            vm.placement = create_placement(session, host);
            vm.placement_count = placement_count;
            session.starting = Some(vm);
            session.start_failure = None;
        }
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
            || self.state.hosts().any(|host| is_compatible(host, session))
        {
            return Refusal::NoCapacity;
        }
        Refusal::NoCompatibleHost(session.get_platform().cloned())
    }

    fn choose_host(
        &self,
        session: &Session,
        pinned: Option<&HostId>,
        excluded: &[HostId],
    ) -> Option<&Host> {
        let seed = self.index().0;
        let search = HostSearch { state: self.state, session, excluded, seed };
        if let Some(id) = pinned {
            return search.find_eligible(id);
        }
        let mut budget = self.rebalancing_budget.get();
        let host = search.choose_host(&mut budget);
        self.rebalancing_budget.set(budget);
        host
    }
}

impl Session {
    /// Retires the starting VM and raises the epoch. The VM has never run, so no lease is awaited.
    fn retire_starting_vm(&mut self) -> Option<Box<StartingVm>> {
        let vm = self.starting.take()?;
        self.retire(vm.placement.clone(), false);
        if !is_bug_planted("r1_replacement_keeps_epoch") {
            self.epoch = self.epoch.next();
        }
        Some(vm)
    }
}

fn create_placement(session: &Session, host: &Host) -> Placement {
    Placement { vm: VmId(session.epoch.0), host: host.id.clone(), incarnation: host.incarnation }
}
