//! Matching requests with free capacity, and with the VMs whose eviction would free it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::{
    ClusterState, FreeCapacity, Host, HostId, Session, SessionState, VmDemand,
};
use sandplane_protocol::node::IdleVm;

/// An active session that can be evicted early.
pub(super) struct Victim {
    pub(super) session: Arc<Session>,
    host: HostId,
    idle_time: Duration,
}

impl Victim {
    /// Returns the session of a VM that `host` has listed, if `state` has the same binding.
    pub(super) fn find(state: &ClusterState, host: &HostId, vm: &IdleVm) -> Option<Self> {
        let session = state.get_session(&vm.session).filter(|session| {
            (session.state(), session.epoch(), session.host())
                == (SessionState::Active, vm.epoch, Some(host))
        })?;
        Some(Self { session, host: host.clone(), idle_time: vm.idle_time })
    }

    /// The lowest is evicted first.
    fn get_rank(&self) -> impl Ord + use<> {
        (self.session.get_priority(), Reverse(self.idle_time))
    }
}

/// The capacity of each host that accepts VMs, less what is reserved.
pub(super) struct CapacityPlan<'a> {
    hosts: BTreeMap<HostId, (&'a Host, FreeCapacity)>,
    /// The latest demand that found no room, and after which nothing was released.
    unmet_demand: Option<VmDemand>,
}

impl<'a> CapacityPlan<'a> {
    pub(super) fn new(
        state: &'a ClusterState,
        compute_capacity: impl Fn(&Host) -> Option<FreeCapacity>,
    ) -> Self {
        let hosts = state
            .hosts()
            .filter_map(|host| Some((host.id().clone(), (host, compute_capacity(host)?))));
        Self { hosts: hosts.collect(), unmet_demand: None }
    }

    /// Reserves capacity for `demand`, and returns whether a host has it.
    pub(super) fn reserve_vm(&mut self, demand: &VmDemand) -> bool {
        // On a full fleet, each demand would otherwise examine all hosts.
        if self.unmet_demand.as_ref().is_some_and(|unmet| unmet.needs_same_capacity(demand)) {
            return false;
        }
        let is_reserved = self.hosts.values_mut().any(|(host, free)| {
            let rest = free.reserve_vm(demand.get_size()).filter(|_| demand.accepts_host(host));
            rest.map(|rest| *free = rest).is_some()
        });
        if !is_reserved {
            self.unmet_demand = Some(demand.clone());
        }
        is_reserved
    }

    /// Returns the `candidates` that make room for `demands`. A VM is chosen only if a demand then fits
    /// its host, so a request that is too large evicts nothing.
    pub(super) fn choose_victims<'b>(
        &mut self,
        demands: impl Iterator<Item = &'b VmDemand>,
        mut candidates: Vec<Victim>,
    ) -> Vec<Victim> {
        candidates.sort_by_key(Victim::get_rank);
        let mut victims = Vec::new();
        for demand in demands {
            // The eviction of a large VM can make room for several.
            if !self.reserve_vm(demand) {
                let indexes = self.free_first_host(demand, &candidates).unwrap_or_default();
                self.unmet_demand.take_if(|_| !indexes.is_empty());
                victims.extend(indexes.into_iter().rev().map(|index| candidates.remove(index)));
            }
        }
        victims
    }

    /// Releases `candidates` in order until `demand` fits one host, and reserves it there. Returns the
    /// ascending indexes of that host's candidates; the others stay.
    fn free_first_host(&mut self, demand: &VmDemand, candidates: &[Victim]) -> Option<Vec<usize>> {
        let mut releases = BTreeMap::new();
        candidates.iter().enumerate().find_map(|(index, victim)| {
            let entry = self.hosts.get_mut(&victim.host);
            let (_, planned) = entry.filter(|(host, _)| demand.accepts_host(host))?;
            let (free, indexes) = releases.entry(&victim.host).or_insert((*planned, Vec::new()));
            *free = free.release_vm(victim.session.spec().size);
            indexes.push(index);
            *planned = free.reserve_vm(demand.get_size())?;
            Some(std::mem::take(indexes))
        })
    }
}
