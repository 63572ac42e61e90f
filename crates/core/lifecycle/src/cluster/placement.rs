//! Choosing a host for a new VM. This is part of the state machine, so concurrent resumes cannot
//! exceed a host's capacity.

use imbl::OrdSet;
use sandplane_testpoint::is_bug_planted;
use serde::{Deserialize, Serialize};

use super::session::{Placement, StartingVm};
use super::transaction::Transaction;
use super::{Host, Refusal, Session, StartFailure};
use crate::{Epoch, HostId, VmId};

/// Number of VMs that one create or resume tries before it fails.
const MAX_PLACEMENT_COUNT: u32 = 4;
/// A session returns to its last host unless that host's share of slots in use exceeds that of the
/// least loaded candidate by more than this.
const MAX_AFFINITY_IMBALANCE: u64 = HostLoad::ALL_SLOTS / 4;
/// Number of least loaded hosts that are tried before those with the most free memory.
const LEAST_LOADED_CANDIDATE_COUNT: usize = 16;

/// The load of a host that accepts VMs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct HostLoad {
    /// The share of its VM slots in use, in units of which [`Self::ALL_SLOTS`] make a whole.
    pub(super) slot_share: u64,
    pub(super) free_memory_bytes: u64,
}

impl HostLoad {
    pub(super) const ALL_SLOTS: u64 = 1 << 32;
}

/// The hosts that accept VMs, indexed by each field of [`HostLoad`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct AvailableHosts {
    by_slot_share: OrdSet<(u64, HostId)>,
    by_free_memory: OrdSet<(u64, HostId)>,
}

impl AvailableHosts {
    pub(super) fn update(&mut self, id: &HostId, old: Option<HostLoad>, new: Option<HostLoad>) {
        if old == new {
            return;
        }
        if let Some(load) = old {
            self.by_slot_share.remove(&(load.slot_share, id.clone()));
            self.by_free_memory.remove(&(load.free_memory_bytes, id.clone()));
        }
        if let Some(load) = new {
            self.by_slot_share.insert((load.slot_share, id.clone()));
            self.by_free_memory.insert((load.free_memory_bytes, id.clone()));
        }
    }

    /// Returns every host with `memory_bytes` free in order of preference, and a few without.
    fn list_candidates(&self, memory_bytes: u64) -> impl Iterator<Item = &HostId> {
        let least_loaded = self.by_slot_share.iter().take(LEAST_LOADED_CANDIDATE_COUNT);
        let most_free = self.by_free_memory.iter().rev();
        let most_free = most_free.take_while(move |(free_bytes, _)| *free_bytes >= memory_bytes);
        least_loaded.chain(most_free).map(|(_, id)| id)
    }
}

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
        let host = self
            .choose_host(session, pinned_host.as_ref(), &[])
            .ok_or_else(|| self.explain_missing_host(session))?;
        session.epoch = session.epoch.next();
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
        if vm.placement_count < MAX_PLACEMENT_COUNT
            && let Some(host) =
                self.choose_host(session, vm.pinned_host.as_ref(), &vm.refusing_hosts)
        {
            vm.placement = create_placement(session, host);
            vm.placement_count += 1;
            session.starting = Some(vm);
            session.start_failure = None;
        }
    }

    /// Retires the starting VM and raises the epoch. The VM has never run, so no lease is awaited.
    pub(super) fn abandon_starting_vm(
        &self,
        session: &mut Session,
        cause: &str,
    ) -> Option<Box<StartingVm>> {
        let vm = session.starting.take()?;
        session.retire(vm.placement.clone(), false);
        if !is_bug_planted("r1_replacement_keeps_epoch") {
            session.epoch = session.epoch.next();
        }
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
        Refusal::NoCompatibleHost(session.spec.get_platform().cloned())
    }

    fn choose_host(
        &self,
        session: &Session,
        pinned: Option<&HostId>,
        excluded: &[HostId],
    ) -> Option<&Host> {
        let find_eligible = |id: &HostId| {
            self.state
                .get_host(id)
                .filter(|host| is_compatible(host, session))
                .filter(|host| host.has_capacity_for(session.spec.size) && !excluded.contains(id))
        };
        if let Some(id) = pinned {
            return find_eligible(id);
        }
        let memory_bytes = session.spec.size.memory_bytes;
        let least_loaded =
            self.state.available_hosts.list_candidates(memory_bytes).find_map(find_eligible)?;
        let get_share = |host: &Host| host.compute_load().map_or(0, |load| load.slot_share);
        let last_host = session.last_host.as_ref().and_then(find_eligible);
        last_host
            .filter(|host| get_share(host) <= get_share(least_loaded) + MAX_AFFINITY_IMBALANCE)
            .or(Some(least_loaded))
    }
}

fn is_compatible(host: &Host, session: &Session) -> bool {
    match (&host.platform, session.spec.get_platform()) {
        (Some(platform), Some(required)) => platform.can_run(required),
        (platform, required) => platform.is_none() && required.is_none(),
    }
}

fn create_placement(session: &Session, host: &Host) -> Placement {
    Placement { vm: VmId(session.epoch.0), host: host.id.clone(), incarnation: host.incarnation }
}
