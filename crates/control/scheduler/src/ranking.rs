//! Finding the few hosts that are worth a score, in time that does not grow with the fleet.

use std::cmp::Reverse;

use sandplane_lifecycle::{
    AttemptOutcome, Candidate, ClusterState, Command, Host, LogIndex, Session,
};

use crate::score::{Locality, Tier, compute_penalty};
use crate::turnover::Turnover;
use crate::zones::ZonePreference;

/// Number of eligible hosts in a sample.
pub(crate) const SAMPLE_LENGTH: usize = 8;
/// Number of hosts that are examined to fill a sample.
const MAX_EXAMINED_COUNT: usize = 64;
/// Number of hosts that a command names.
const MAX_CANDIDATE_COUNT: usize = 4;
/// A cache is given up, whatever the budget, if its host has this many more restores in flight than
/// the least loaded host. Otherwise sessions that return together would queue on their last host.
const MAX_EXCESS_RESTORE_COUNT: i64 = 4;
/// What each further restore costs a host. A few outweigh all free slots and a cache, which a host has after a
/// reboot: its sessions would otherwise all roll back there at once.
const EXCESS_RESTORE_COST: i64 = Host::FULL_COST / 2;
/// In the long run, one placement in this many may give up a template's cache to balance the load.
const PLACEMENTS_PER_REBALANCING: u32 = 8;
/// Number of consecutive placements that may do so.
const MAX_REBALANCING_BURST: u32 = 32;

/// Ranks hosts for the commands of one proposer.
#[derive(Clone, Debug, Default)]
pub struct Scheduler {
    /// Selects the next sample.
    seed: u64,
    /// Limits the placements that give up a template's cache to balance the load, so that hosts that
    /// join empty do not make every create cold. Each placement pays off 1.
    rebalancing_debt: u32,
    turnover: Turnover,
}

struct ScoredHost<'a> {
    host: &'a Host,
    locality: Locality,
    penalty: i64,
    load_cost: i64,
    discount: i64,
}

impl ScoredHost<'_> {
    fn get_score(&self) -> i64 {
        self.penalty + self.load_cost - self.discount
    }
}

impl Scheduler {
    /// Proposers with different values of `seed` sample different hosts.
    pub fn new(seed: u64) -> Self {
        Self { seed, ..Self::default() }
    }

    /// Adds the ranked hosts to a `command` that can start a VM. `state` and `archived_index` may be stale.
    pub fn add_candidates(
        &mut self,
        state: &ClusterState,
        archived_index: LogIndex,
        command: &mut Command,
    ) {
        state.add_candidates(command, |session| self.rank_hosts(state, archived_index, session));
    }

    fn rank_hosts(
        &mut self,
        state: &ClusterState,
        archived_index: LogIndex,
        session: &Session,
    ) -> Vec<Candidate> {
        self.seed = self.seed.wrapping_add(1);
        let least_loaded = state.find_untried_host(session);
        let is_archived = |host: &Host| host.get_leased_since() <= archived_index;
        let untried_host = least_loaded.and_then(|host| {
            if is_archived(host) {
                return Some(host);
            }
            let is_usable =
                |host: &Host| is_archived(host) && session.find_attempt_on(host.id()).is_none();
            state.find_least_loaded_host(session, true, is_usable).or(Some(host))
        });
        let zones = ZonePreference::new(state, session);
        let zone_host = zones.find_preferred_host(state, session, self.seed);
        let compute_penalty =
            |host| compute_penalty(session, host, is_archived(host)) + zones.compute_penalty(host);
        let mut hosts: Vec<ScoredHost> = Vec::new();
        for (host, locality) in list_hosts(state, session, untried_host, self.seed)
            .into_iter()
            .chain(zone_host.map(|host| (host, Locality::None)))
        {
            if hosts.iter().all(|scored| scored.host.id() != host.id()) {
                let (penalty, load_cost) = (compute_penalty(host), host.compute_load_cost());
                let discount = zones.compute_discount(host);
                hosts.push(ScoredHost { host, locality, penalty, load_cost, discount });
            }
        }
        if is_leaving_drain(state, session) {
            let counts = hosts.iter().map(|scored| self.turnover.get_count(scored.host));
            let max_count = counts.max().unwrap_or(0);
            for scored in &mut hosts {
                scored.discount += self.turnover.compute_discount(scored.host, max_count);
            }
        }
        self.set_discounts(&mut hosts);
        let min_restore_count = hosts.iter().map(|scored| count_restores(scored.host)).min();
        // A drain fills the empty hosts on purpose.
        let min_restore_count = min_restore_count.filter(|_| !is_leaving_drain(state, session));
        let compute_excess_cost = |host: &Host| {
            let limit = min_restore_count.map_or(i64::MAX, |it| it + MAX_EXCESS_RESTORE_COUNT);
            (count_restores(host) - limit).max(0) * EXCESS_RESTORE_COST
        };
        hosts.iter_mut().for_each(|scored| scored.discount -= compute_excess_cost(scored.host));
        hosts.sort_by_key(ScoredHost::get_score);
        hosts.first().inspect(|scored| self.turnover.record_restore(scored.host.id()));
        let named_hosts = hosts.iter().take(MAX_CANDIDATE_COUNT).map(|scored| Candidate {
            host: Some(scored.host.id().clone()),
            bias: scored.penalty - scored.discount,
        });
        // The commands in flight can fill the named hosts.
        // After a failure, the least loaded host at that time could be in the failed zone.
        let any_host = least_loaded.filter(|_| !zones.has_failed_zones()).map(|host| Candidate {
            host: None,
            bias: compute_penalty(host) + compute_excess_cost(host),
        });
        named_hosts.chain(any_host).collect()
    }

    /// Discounts each cache. One with the session's data also wins against emptier hosts, and so does one with
    /// the template while there is no budget for rebalancing.
    fn set_discounts(&mut self, hosts: &mut [ScoredHost]) {
        let Some(cheapest) = hosts.iter().min_by_key(|scored| scored.get_score()) else { return };
        let (penalty, lowest_cost) = (cheapest.penalty, cheapest.load_cost);
        let lowest_slot_cost = cheapest.host.compute_slot_cost();
        for scored in hosts.iter_mut() {
            scored.discount += scored.locality.compute_discount(lowest_cost);
        }
        let best_score = hosts.iter().map(ScoredHost::get_score).min();
        let compute_max_discount = |host: &Host| {
            host.compute_slot_cost() - lowest_slot_cost
                + MAX_EXCESS_RESTORE_COUNT * Host::RESTORE_COST
        };
        let best_cache = (hosts.iter_mut())
            .filter(|scored| scored.penalty == penalty && scored.locality != Locality::None)
            .filter(|scored| scored.load_cost - compute_max_discount(scored.host) < lowest_cost)
            .min_by_key(|scored| (Reverse(scored.locality), scored.load_cost));
        self.rebalancing_debt = self.rebalancing_debt.saturating_sub(1);
        let Some(cache) = best_cache else { return };
        let max_discount =
            Locality::Template.compute_discount(lowest_cost) + compute_max_discount(cache.host);
        if cache.locality == Locality::Session {
            cache.discount = cache.discount.max(max_discount);
        } else if Some(cache.get_score()) > best_score {
            if self.rebalancing_debt < MAX_REBALANCING_BURST * PLACEMENTS_PER_REBALANCING {
                self.rebalancing_debt += PLACEMENTS_PER_REBALANCING;
            } else {
                cache.discount = max_discount;
            }
        }
    }
}

fn count_restores(host: &Host) -> i64 {
    (host.compute_load_cost() - host.compute_slot_cost()) / Host::RESTORE_COST
}

fn is_leaving_drain(state: &ClusterState, session: &Session) -> bool {
    session.get_last_host().and_then(|id| state.get_host(id)).is_some_and(Host::is_draining)
}

/// Returns the first [`SAMPLE_LENGTH`] of `hosts` that pass `filter`, or fewer if most do not.
pub(crate) fn take_sample<'a>(
    hosts: impl Iterator<Item = &'a Host>,
    filter: impl Fn(&Host) -> bool,
) -> impl Iterator<Item = &'a Host> {
    hosts.take(MAX_EXAMINED_COUNT).filter(move |host| filter(host)).take(SAMPLE_LENGTH)
}

/// Returns eligible hosts in descending order of locality, some more than once. One of them is in the best tier.
fn list_hosts<'a>(
    state: &'a ClusterState,
    session: &Session,
    untried_host: Option<&'a Host>,
    seed: u64,
) -> Vec<(&'a Host, Locality)> {
    // A host without space says nothing about the others, whose faults may have ended meanwhile.
    let was_refused = session
        .list_request_attempts()
        .last()
        .is_some_and(|attempt| attempt.outcome == AttemptOutcome::Refused);
    let is_eligible = |host: &Host| {
        let is_excluded = session.list_request_attempts().any(|attempt| {
            attempt.host == *host.id()
                && (attempt.outcome == AttemptOutcome::Refused
                    || (attempt.outcome == AttemptOutcome::Failed && !was_refused))
        });
        host.can_start(session)
            && !is_excluded
            && (host.faults().is_empty() || untried_host.is_none())
    };
    let find_eligible = |id| state.get_host(id).filter(|host| is_eligible(host));
    let last_host = session.get_last_host().and_then(find_eligible);
    let mut hosts = Vec::from_iter(last_host.map(|host| (host, Locality::Session)));
    let template_hosts = take_sample(state.list_template_hosts(session, seed), is_eligible);
    hosts.extend(template_hosts.map(|host| (host, Locality::Template)));
    let mut other_hosts = Vec::from_iter(untried_host);
    if untried_host.is_none() {
        other_hosts.extend(
            session
                .get_restore_attempts()
                .iter()
                .filter_map(|attempt| find_eligible(&attempt.host)),
        );
        other_hosts.extend([Tier::Unhealthy, Tier::CannotSave].into_iter().find_map(|tier| {
            state.find_least_loaded_host(session, false, |host| {
                is_eligible(host) && Tier::new(session, host) == tier
            })
        }));
    }
    // Spreads the commands in flight while all hosts are unhealthy, and finds a host with few restores or a cache
    // with little turnover.
    let has_many_restores = |host| count_restores(host) > MAX_EXCESS_RESTORE_COUNT;
    if untried_host.is_none_or(has_many_restores) || is_leaving_drain(state, session) {
        other_hosts.extend(take_sample(state.list_shuffled_hosts(seed), is_eligible));
    }
    hosts.extend(other_hosts.into_iter().map(|host| (host, Locality::None)));
    hosts
}
