//! The policy that chooses a host: health first, then caches, within limits on the imbalance.
//!
//! It runs during replay, so a released version of it never changes (rule R24).

use crate::cluster::placement::HostLoad;
use crate::{ClusterState, Host, HostId, RulesVersion, Session};

/// A session returns to its last host unless that host's cost exceeds the lowest by more than this.
const MAX_LAST_HOST_IMBALANCE: u64 = HostLoad::ALL_SLOTS / 4;
/// A host with the session's template may exceed the lowest cost by that cost divided by this. The
/// limit is relative, so that an almost empty cluster spreads its VMs evenly.
const TEMPLATE_IMBALANCE_DIVISOR: u64 = 4;
/// What a restore in flight adds to its host's cost: restores share the host's link and cores.
const RESTORE_COST: u64 = HostLoad::ALL_SLOTS / 32;
/// A cache is given up, whatever the budget, if its host has this many more restores in flight than
/// the cheapest host. Otherwise sessions that return together would queue on their last host.
const MAX_EXCESS_RESTORE_COUNT: u64 = 4;
/// Number of eligible hosts in a sample.
const SAMPLE_LENGTH: usize = 8;
/// Number of hosts that are examined to fill a sample.
const MAX_EXAMINED_COUNT: usize = 64;
/// In the long run, one placement in this many may give up a cache to balance the load.
const PLACEMENTS_PER_REBALANCING: u32 = 8;
/// Number of consecutive placements that may do so.
const MAX_REBALANCING_BURST: u32 = 32;

/// Limits the placements that give up a cache to balance the load, so that hosts that join empty do
/// not make every resume cold. Its clock is the number of placements.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct RebalancingBudget {
    debt: u32,
}

impl RebalancingBudget {
    fn record_placement(&mut self) {
        self.debt = self.debt.saturating_sub(1);
    }

    fn try_spend(&mut self) -> bool {
        let is_available = self.debt < MAX_REBALANCING_BURST * PLACEMENTS_PER_REBALANCING;
        self.debt += if is_available { PLACEMENTS_PER_REBALANCING } else { 0 };
        is_available
    }
}

/// The search for a host for one VM.
pub(super) struct HostSearch<'a, 'b> {
    pub(super) state: &'a ClusterState,
    pub(super) session: &'b Session,
    pub(super) excluded: &'b [HostId],
    /// Selects the samples.
    pub(super) seed: u64,
}

impl<'a> HostSearch<'a, '_> {
    /// Returns the host `id` if it can take the VM, whatever its health.
    pub(super) fn find_eligible(&self, id: &HostId) -> Option<&'a Host> {
        self.state
            .get_host(id)
            .filter(|host| host.can_start(self.session) && !self.excluded.contains(id))
    }

    fn find_in_class(&self, id: &HostId, is_healthy: bool) -> Option<&'a Host> {
        self.find_eligible(id).filter(|host| host.faults.is_empty() == is_healthy)
    }

    /// Chooses a healthy host, or another if no healthy one can take the VM (rule R26).
    pub(super) fn choose_host(&self, budget: &mut RebalancingBudget) -> Option<&'a Host> {
        if self.state.rules_version() < RulesVersion::Version3 {
            return self.choose_host_version2();
        }
        self.choose_in_class(true, budget).or_else(|| self.choose_in_class(false, budget))
    }

    fn choose_in_class(
        &self,
        is_healthy: bool,
        budget: &mut RebalancingBudget,
    ) -> Option<&'a Host> {
        let cheapest = self.find_cheapest(is_healthy)?;
        let lowest_cost = compute_cost(cheapest);
        budget.record_placement();
        let last_host = self.session.last_host.as_ref();
        let last_host = last_host.and_then(|id| self.find_in_class(id, is_healthy));
        if last_host.is_some_and(|it| compute_cost(it) <= lowest_cost + MAX_LAST_HOST_IMBALANCE) {
            return last_host;
        }
        let template_hosts = self.state.list_template_hosts(self.session, self.seed).map(Host::id);
        let template_host =
            self.take_sample(template_hosts, is_healthy).min_by_key(|host| compute_cost(host));
        let max_cost = lowest_cost + lowest_cost / TEMPLATE_IMBALANCE_DIVISOR;
        let balanced = template_host.filter(|it| compute_cost(it) <= max_cost).unwrap_or(cheapest);
        let max_restore_count = cheapest.counts.restore_count + MAX_EXCESS_RESTORE_COUNT;
        let mut cached = last_host.into_iter().chain(template_host);
        let cached =
            cached.find(|it| it.counts.restore_count < max_restore_count).unwrap_or(balanced);
        Some(if cached.id == balanced.id || budget.try_spend() { balanced } else { cached })
    }

    pub(super) fn find_cheapest(&self, is_healthy: bool) -> Option<&'a Host> {
        self.state.find_least_loaded_host(self.session, is_healthy, |host| {
            !self.excluded.contains(&host.id)
        })
    }

    fn take_sample(
        &self,
        ids: impl Iterator<Item = &'a HostId>,
        is_healthy: bool,
    ) -> impl Iterator<Item = &'a Host> {
        let ids = ids.take(MAX_EXAMINED_COUNT);
        ids.filter_map(move |id| self.find_in_class(id, is_healthy)).take(SAMPLE_LENGTH)
    }

    /// Returns the eligible host in `ids` with the lowest cost.
    pub(super) fn choose_among(&self, ids: &[HostId]) -> Option<&'a Host> {
        ids.iter().filter_map(|id| self.find_eligible(id)).min_by_key(|host| compute_cost(host))
    }

    fn choose_host_version2(&self) -> Option<&'a Host> {
        let hosts = self.state.get_available_hosts(true);
        let least_loaded = hosts.list_least_loaded().map(|(_, id)| id);
        let least_loaded = least_loaded
            .chain(hosts.list_most_free(self.session.spec.size.memory_bytes))
            .find_map(|id| self.find_eligible(id))?;
        let max_share = compute_slot_share(least_loaded) + MAX_LAST_HOST_IMBALANCE;
        let last_host = self.session.last_host.as_ref().and_then(|id| self.find_eligible(id));
        last_host.filter(|host| compute_slot_share(host) <= max_share).or(Some(least_loaded))
    }
}

fn compute_slot_share(host: &Host) -> u64 {
    host.compute_load().map_or(0, |load| load.slot_share)
}

fn compute_cost(host: &Host) -> u64 {
    compute_slot_share(host) + host.counts.restore_count * RESTORE_COST
}
