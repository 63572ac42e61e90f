//! The part of a host's score that depends on its zone.

use sandplane_lifecycle::{AttemptOutcome, ClusterState, Host, LeaseState, Session, Zone};

use crate::ranking::take_sample;

/// What it is worth that reads from the last host's cache stay in one zone: a 16th of a host's slots.
const PEER_ZONE_DISCOUNT: i64 = Host::FULL_COST / 16;
/// Exceeds every difference of load costs and discounts, and no other penalty.
const FAILED_ZONE_PENALTY: i64 = Host::FULL_COST << 4;

/// The zones that one placement prefers and avoids.
pub(crate) struct ZonePreference<'a> {
    /// The zone of the session's last host, while that can serve its cache.
    peer_zone: Option<&'a Zone>,
    /// The zones in which the open request has failed. Their other hosts may share the cause.
    failed_zones: Vec<&'a Zone>,
}

impl<'a> ZonePreference<'a> {
    pub(crate) fn new(state: &'a ClusterState, session: &Session) -> Self {
        let last_host = session.get_last_host().and_then(|id| state.get_host(id));
        let failures = session
            .list_request_attempts()
            .filter(|attempt| attempt.outcome != AttemptOutcome::Refused);
        Self {
            peer_zone: last_host
                .filter(|host| host.lease().state == LeaseState::Live)
                .and_then(Host::zone),
            failed_zones: failures
                .filter_map(|attempt| state.get_host(&attempt.host)?.zone())
                .collect(),
        }
    }

    pub(crate) fn compute_discount(&self, host: &Host) -> i64 {
        if host.zone().is_some() && host.zone() == self.peer_zone { PEER_ZONE_DISCOUNT } else { 0 }
    }

    pub(crate) fn compute_penalty(&self, host: &Host) -> i64 {
        let has_failed = host.zone().is_some_and(|zone| self.failed_zones.contains(&zone));
        if has_failed { FAILED_ZONE_PENALTY } else { 0 }
    }

    pub(crate) fn has_failed_zones(&self) -> bool {
        !self.failed_zones.is_empty()
    }

    /// Returns an untried healthy host: the least loaded one outside the failed zones if there are any, and
    /// otherwise that of a sample of the peer's zone.
    pub(crate) fn find_preferred_host(
        &self,
        state: &'a ClusterState,
        session: &Session,
        seed: u64,
    ) -> Option<&'a Host> {
        let is_untried = |host: &Host| session.find_attempt_on(host.id()).is_none();
        if self.has_failed_zones() {
            let is_elsewhere = |host: &Host| self.compute_penalty(host) == 0 && is_untried(host);
            return state.find_least_loaded_host(session, true, is_elsewhere);
        }
        let zone = self.peer_zone?;
        let is_eligible = |host: &Host| {
            host.zone() == Some(zone)
                && host.faults().is_empty()
                && host.can_start(session)
                && is_untried(host)
        };
        take_sample(state.list_shuffled_hosts(seed), is_eligible)
            .min_by_key(|host| host.compute_load_cost())
    }
}
