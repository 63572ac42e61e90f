//! Placement and health under rules versions 2 to 4, which chose each host during replay.

mod choice;
mod retry;

use sandplane_encoding::Numbered;

use self::choice::HostSearch;
pub(crate) use self::choice::RebalancingBudget;
use crate::cluster::placement::create_placement;
use crate::cluster::transaction::Transaction;
use crate::{
    AttemptOutcome, Host, HostFaults, HostHealth, HostId, Refusal, RulesVersion, Session, VmEvent,
};

const MAX_PLACEMENT_COUNT: u32 = 4;
/// Before version 4, a restore did not move while its session had this many VMs whose destruction
/// was not reported.
const MAX_RETIRED_VM_COUNT: usize = 16;
const MAX_FAILED_HOST_COUNT: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct SessionFields {
    /// The host that completed the restore of an abandoned rollback after others had failed it, until
    /// it fails one or a VM of the session runs.
    #[tag(1)]
    pub(crate) rollback_retry_host: Option<HostId>,
    /// The hosts that have failed an unpinned restore since a VM of the session last ran, the latest first.
    #[tag(2)]
    pub(super) failed_hosts: Vec<HostId>,
}

impl Host {
    fn get_persistent_fault(&self) -> Option<HostHealth> {
        (self.faults & HostFaults::PERSISTENT).iter().next().or(self.placement.legacy_masked_fault)
    }
}

impl Session {
    /// Adds the host of the starting VM to `failed_hosts`, unless a request named that host.
    fn record_failed_host(&mut self) {
        let Some(vm) = self.starting.as_ref().filter(|vm| vm.pinned_host.is_none()) else { return };
        let host = vm.placement.host.clone();
        let fields = &mut self.extension_mut().placement.legacy;
        fields.rollback_retry_host.take_if(|id| *id == host);
        fields.failed_hosts.retain(|id| *id != host);
        fields.failed_hosts.insert(0, host);
        fields.failed_hosts.truncate(MAX_FAILED_HOST_COUNT);
    }

    /// Returns the hosts to which its restore must not move.
    fn list_excluded_hosts(&self) -> Vec<HostId> {
        let vm = self.starting.iter();
        vm.flat_map(|vm| vm.legacy_refusing_hosts.iter().chain([&vm.placement.host]))
            .cloned()
            .collect()
    }
}

impl Transaction<'_> {
    pub(crate) fn record_legacy_health(&mut self, id: &HostId, health: HostHealth) {
        if self.state.rules_version() >= RulesVersion::Version3 {
            let keeps_fault = self.has_version4_rules() && health != HostHealth::Healthy;
            self.update_host(id, |host| {
                host.placement.legacy_masked_fault =
                    if keeps_fault { host.get_persistent_fault() } else { None };
                host.faults = health.into();
            });
        }
    }

    pub(crate) fn inherit_legacy_fault(&self, host: &mut Host, previous: &Host) {
        if self.has_version4_rules()
            && let Some(fault) = previous.get_persistent_fault()
        {
            if host.faults.is_empty() {
                host.faults = fault.into();
            } else {
                host.placement.legacy_masked_fault = Some(fault);
            }
        }
    }

    pub(crate) fn record_legacy_restore_failures(&mut self, session: &Session, event: &VmEvent) {
        let Some(vm) = &session.starting else { return };
        let hosts = match (event, self.has_version4_rules()) {
            (VmEvent::Restored, true) => vm.legacy_refusing_hosts.clone(),
            (VmEvent::RestoreFailed(failure), true)
                if vm.legacy_placement_count >= MAX_PLACEMENT_COUNT =>
            {
                let hosts = session.list_excluded_hosts();
                if !self.state.are_hosts_at_fault(session, failure.kind, &hosts) {
                    return;
                }
                hosts
            }
            (VmEvent::RestoreFailed(_), false) => vec![vm.placement.host.clone()],
            _ => return,
        };
        hosts.iter().for_each(|host| self.record_legacy_health(host, HostHealth::RestoreFailed));
    }

    pub(crate) fn replace_legacy_starting_vm(
        &self,
        session: &mut Session,
        outcome: AttemptOutcome,
        cause: &str,
    ) {
        if outcome == AttemptOutcome::Failed {
            if self.has_version4_rules() {
                session.record_failed_host();
            }
            if let Some(vm) = &mut session.starting {
                vm.legacy_refusing_hosts.push(vm.placement.host.clone());
            }
        }
        let Some(mut vm) = self.abandon_starting_vm(session, cause) else { return };
        let (pinned, is_rollback) = (vm.pinned_host.as_ref(), vm.rollback_epoch.is_some());
        let (excluded, placement_count) =
            (&vm.legacy_refusing_hosts, vm.legacy_placement_count + 1);
        if placement_count <= MAX_PLACEMENT_COUNT
            && let Some(host) =
                self.choose_next_host(session, pinned, excluded, is_rollback, placement_count)
        {
            vm.placement = create_placement(session, host);
            vm.legacy_placement_count = placement_count;
            session.starting = Some(vm);
            session.start_failure = None;
        }
    }

    pub(crate) fn move_legacy_restore(
        &self,
        session: &mut Session,
        targets: &[HostId],
    ) -> Result<(), Refusal> {
        if !self.has_version4_rules() && session.retired.len() >= MAX_RETIRED_VM_COUNT {
            return Err(Refusal::StaleObservation);
        }
        let excluded = &session.list_excluded_hosts();
        let search = HostSearch { state: self.state, session, excluded, seed: 0 };
        let host = search.choose_among(targets).ok_or(Refusal::NoCapacity)?;
        if self.has_version4_rules() {
            let is_last = session
                .starting
                .as_ref()
                .is_some_and(|vm| vm.legacy_placement_count >= MAX_PLACEMENT_COUNT);
            // Every move allocates the extension, as that of the release did.
            if session.extension_mut().placement.legacy.failed_hosts.contains(&host.id) && is_last {
                session.record_failed_host();
            }
        }
        let mut vm = session.retire_starting_vm().expect("the VM is movable");
        vm.placement = create_placement(session, host);
        session.starting = Some(vm);
        Ok(())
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
