//! The score of one host for one restore. The lowest wins.

use sandplane_lifecycle::{AttemptOutcome, Host, HostHealth, MAX_PLACEMENT_COUNT, Session};

/// What a cache with the session's own data is worth: a quarter of a host's slots.
const SESSION_CACHE_DISCOUNT: i64 = Host::FULL_COST / 4;
/// A cache with the template is worth the lowest load cost divided by this. That is relative, so that an
/// almost empty cluster spreads its VMs evenly.
const TEMPLATE_DISCOUNT_DIVISOR: i64 = 4;
/// A VM runs only once its host's lease is archived. Exceeds every difference of load costs and discounts.
const UNARCHIVED_LEASE_COST: i64 = Host::FULL_COST << 8;
const RECENCY_COST: i64 = UNARCHIVED_LEASE_COST * 2;
/// Exceeds every multiple of [`RECENCY_COST`].
const TIER_COST: i64 = RECENCY_COST << 8;

/// How likely a host is to complete the restore and save the session, the best first.
///
/// Nothing shows whether the cause of a failure has ended. So each request tries healthy hosts again, and its
/// last placement cycles through all hosts, so that retries reach each one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Tier {
    Healthy,
    /// Healthy, but it has an attempt.
    Retried,
    /// It has an attempt, and its only fault is the record of that.
    RetriedWithMark,
    Unhealthy,
    /// It has an attempt, and is unhealthy or the request has only one placement left.
    Exhausted,
    CannotSave,
}

impl Tier {
    pub(crate) fn new(session: &Session, host: &Host) -> Self {
        let faults = host.faults();
        let is_tried = session.find_attempt_on(host.id()).is_some();
        let may_retry = !is_last_placement(session);
        // In a store outage, a first attempt can still succeed from a host's cache.
        if faults.iter().any(HostHealth::is_store_fault)
            && !session.get_restore_attempts().is_empty()
        {
            return Self::CannotSave;
        }
        match (is_tried, faults.to_health()) {
            (false, HostHealth::Healthy) => Self::Healthy,
            (false, _) => Self::Unhealthy,
            (true, HostHealth::Healthy) if may_retry => Self::Retried,
            (true, HostHealth::RestoreFailed) if may_retry => Self::RetriedWithMark,
            (true, _) => Self::Exhausted,
        }
    }
}

/// Returns whether the open request of `session` is at the placement that cycles through all hosts. A host
/// that has refused it ends that cycle.
pub(crate) fn is_last_placement(session: &Session) -> bool {
    session.get_placement_number() >= MAX_PLACEMENT_COUNT
        && session.count_attempts(AttemptOutcome::Refused) == 0
}

/// What a host is expected to have without a request to the store, in ascending order. Each includes the
/// previous one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Locality {
    None,
    Template,
    Session,
}

impl Locality {
    /// `lowest_cost` is the load cost of the least loaded comparable host.
    pub(crate) fn compute_discount(self, lowest_cost: i64) -> i64 {
        match self {
            Self::None => 0,
            Self::Template => lowest_cost / TEMPLATE_DISCOUNT_DIVISOR,
            Self::Session => Self::Template.compute_discount(lowest_cost) + SESSION_CACHE_DISCOUNT,
        }
    }
}

/// Returns the part of the score that outweighs any cache or load: the tier, then the recency of the
/// host's attempt, and then the state of its lease.
pub(crate) fn compute_penalty(session: &Session, host: &Host, is_lease_archived: bool) -> i64 {
    let tier = Tier::new(session, host);
    // Caches and load decide again, or sessions that failed together would share one host.
    let ignores_recency = tier == Tier::Retried && session.get_placement_number() == 1;
    let recency = if ignores_recency { 0 } else { session.find_attempt_on(host.id()).unwrap_or(0) };
    let lease_cost = if is_lease_archived { 0 } else { UNARCHIVED_LEASE_COST };
    tier as i64 * TIER_COST + recency as i64 * RECENCY_COST + lease_cost
}
