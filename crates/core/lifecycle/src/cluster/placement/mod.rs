//! Choosing a host for a new VM. This is part of the state machine, so concurrent resumes cannot
//! exceed a host's capacity.

mod choice;
mod health;
mod index;

use sandplane_testpoint::is_bug_planted;

pub(super) use self::choice::RebalancingBudget;
use self::choice::{HostSearch, is_compatible};
pub(super) use self::index::{AvailableHosts, HostLoad, HostRing, TemplateHosts};
use super::session::{Placement, StartingVm};
use super::transaction::Transaction;
use super::{Host, Refusal, Session, StartFailure};
use crate::{Epoch, HostHealth, HostId, VmId};

/// Number of VMs that one create or resume tries before it fails.
const MAX_PLACEMENT_COUNT: u32 = 4;

impl Transaction<'_> {
    /// Assigns a new VM to `session`, under a new epoch.
    pub(super) fn start_vm(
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
            .find_rollback_retry_host(session)
            .filter(|_| pinned_host.is_none() && is_rollback)
            .or_else(|| self.choose_next_host(session, pinned_host.as_ref(), &[], is_rollback))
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
    pub(super) fn replace_starting_vm(&self, session: &mut Session, cause: &str) {
        let Some(mut vm) = self.abandon_starting_vm(session, cause) else { return };
        let (pinned, is_rollback) = (vm.pinned_host.as_ref(), vm.rollback_epoch.is_some());
        if vm.placement_count < MAX_PLACEMENT_COUNT
            && let Some(host) =
                self.choose_next_host(session, pinned, &vm.refusing_hosts, is_rollback)
        {
            vm.placement = create_placement(session, host);
            vm.placement_count += 1;
            session.starting = Some(vm);
            session.start_failure = None;
        }
    }

    /// Retires the starting VM, and records `cause` as the failure of its create or resume.
    pub(super) fn abandon_starting_vm(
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

    /// Returns the session's `rollback_retry_host` if it can take the VM and is healthy. If it is
    /// `disk_full` or `write_denied`, it precedes only the healthy hosts in `failed_hosts`.
    fn find_rollback_retry_host(&self, session: &Session) -> Option<&Host> {
        let fields = &session.extension().version4;
        let id = fields.rollback_retry_host.as_ref()?;
        self.choose_host(session, Some(id), &[]).filter(|host| match host.health {
            HostHealth::DiskFull | HostHealth::WriteDenied => {
                !self.has_healthy_host(session, &fields.failed_hosts)
            }
            health => health == HostHealth::Healthy,
        })
    }

    /// Returns whether a healthy host outside `excluded` can take a VM of `session`.
    fn has_healthy_host(&self, session: &Session, excluded: &[HostId]) -> bool {
        !HostSearch { state: self.state, session, excluded, seed: 0 }.list_alternatives().is_empty()
    }

    fn explain_missing_host(&self, session: &Session) -> Refusal {
        if self.state.hosts.is_empty()
            || self.state.hosts().any(|host| is_compatible(host, session))
        {
            return Refusal::NoCapacity;
        }
        Refusal::NoCompatibleHost(session.get_platform().cloned())
    }

    /// Chooses a host outside `excluded`, and if possible outside the session's `failed_hosts`. If there
    /// is none, the failures of earlier requests are discarded, so that retries cycle through the hosts.
    /// A healthy host precedes an unhealthy one even if it has failed, because the cause may have ended.
    fn choose_next_host(
        &self,
        session: &mut Session,
        pinned: Option<&HostId>,
        excluded: &[HostId],
        is_rollback: bool,
    ) -> Option<&Host> {
        let failed_hosts = &session.extension().version4.failed_hosts;
        if pinned.is_none() && failed_hosts.iter().any(|id| !excluded.contains(id)) {
            // A host that cannot save is preferred only for a rollback, which one damaged read abandons.
            let host = self
                .choose_host(session, None, &[failed_hosts, excluded].concat())
                .filter(|host| is_rollback || !host.health.is_store_fault())
                .filter(|host| {
                    host.health == HostHealth::Healthy || !self.has_healthy_host(session, excluded)
                });
            if host.is_some() {
                return host;
            }
            session.extension_mut().version4.failed_hosts.retain(|id| excluded.contains(id));
        }
        self.choose_host(session, pinned, excluded)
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
