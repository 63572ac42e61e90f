//! Choosing among the hosts that a command's proposer has ranked.
//!
//! The proposer's state lacks the commands in flight. So it leaves the capacity and the load to this
//! step, and a burst of resumes neither overfills a host nor queues on one.

use sandplane_encoding::Numbered;
use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::index::{AvailableHosts, HostLoad};
use crate::{
    ClusterState, Command, Host, HostCommand, HostId, Session, SessionCommand, SessionState,
    VmEvent,
};

/// A host that a command offers for a new VM.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Candidate {
    /// `None` stands for the result of [`ClusterState::find_untried_host`] when the command is applied.
    #[tag(1)]
    pub host: Option<HostId>,
    /// Is added to [`Host::compute_load_cost`]. The lowest sum wins, and the first of equal ones.
    #[tag(2)]
    pub bias: i64,
}

impl Host {
    /// The load cost of a host whose slots are all in use.
    pub const FULL_COST: i64 = HostLoad::ALL_SLOTS as i64;
    /// What a restore in flight adds to the load cost: restores share the host's link and cores.
    pub const RESTORE_COST: i64 = Self::FULL_COST / 32;

    /// Returns the cost of its slots in use and its restores in flight.
    pub fn compute_load_cost(&self) -> i64 {
        self.compute_slot_cost() + self.counts.restore_count as i64 * Self::RESTORE_COST
    }

    /// Returns the cost of its slots in use, if it accepts a VM.
    pub fn compute_slot_cost(&self) -> i64 {
        self.compute_load().map_or(0, |load| load.slot_share as i64)
    }

    /// Returns whether it has the capacity and the platform for a VM of `session`, whatever its health.
    pub fn can_start(&self, session: &Session) -> bool {
        self.is_compatible_with(session) && self.has_capacity_for(session.spec.size)
    }

    pub(super) fn is_compatible_with(&self, session: &Session) -> bool {
        match (&self.platform, session.get_platform()) {
            _ if session.is_platform_unknown() => true,
            (Some(platform), Some(required)) => platform.can_run(required),
            (platform, required) => platform.is_none() && required.is_none(),
        }
    }
}

impl ClusterState {
    /// Gives `command` the result of `rank_hosts` for each session whose VM it would place in this state.
    pub fn add_candidates(
        &self,
        command: &mut Command,
        mut rank_hosts: impl FnMut(&Session) -> Vec<Candidate>,
    ) {
        match command {
            Command::Session(SessionCommand::Create(request, _)) => {
                let Ok(spec) = self.resolve_spec(request.clone()) else { return };
                let session = match self.copy_record(&request.id) {
                    Some(existing) if existing.exists() => return,
                    Some(failed) => Session { spec: spec.into(), ..failed },
                    None => Session::new(request.id.clone(), spec, 0),
                };
                request.candidates = rank_hosts(&session);
            }
            Command::Session(SessionCommand::Resume(id, options, _)) if options.host.is_none() => {
                // An eviction can end before the command is applied.
                if let Some(session) = self.get_session(id)
                    && !matches!(session.state(), SessionState::Active | SessionState::Resuming)
                {
                    options.candidates = rank_hosts(&session);
                }
            }
            Command::Placement(crate::PlacementCommand::Migrate {
                session,
                host: None,
                candidates,
                ..
            }) => {
                *candidates = self
                    .get_session(session)
                    .map(|session| rank_hosts(&session))
                    .unwrap_or_default();
            }
            Command::Host(HostCommand::Report { reports, candidates, .. }) => {
                for report in reports {
                    if let VmEvent::RestoreFailed(failure) = &report.event
                        && let Some(mut session) = self.copy_record(&report.session)
                        && session.get_movable_vm() == Some(report.vm)
                    {
                        session.record_attempt(failure.kind.into());
                        candidates.insert(report.session.clone(), rank_hosts(&session));
                    } else if matches!(report.event, VmEvent::Departing { is_busy: true, .. })
                        && let Some(session) = self.get_session(&report.session)
                    {
                        candidates.insert(report.session.clone(), rank_hosts(&session));
                    }
                }
            }
            _ => {}
        }
    }

    /// Returns the healthy or unhealthy host with about the lowest load cost, among those that can start
    /// `session` and pass `filter`. It finds one if there is any.
    pub fn find_least_loaded_host(
        &self,
        session: &Session,
        is_healthy: bool,
        filter: impl Fn(&Host) -> bool,
    ) -> Option<&Host> {
        let hosts = self.get_available_hosts(is_healthy);
        let other_hosts = hosts.list_most_free(session.spec.size.memory_bytes);
        self.find_least_loaded_or_first(session, hosts, other_hosts, filter)
    }

    /// Returns the cheapest eligible one of the least loaded `hosts`, or else the first eligible one of
    /// `other_hosts`. A host is eligible if it can start `session` and passes `filter`.
    pub(crate) fn find_least_loaded_or_first<'a>(
        &'a self,
        session: &Session,
        hosts: &'a AvailableHosts,
        mut other_hosts: impl Iterator<Item = &'a HostId>,
        filter: impl Fn(&Host) -> bool,
    ) -> Option<&'a Host> {
        let find_eligible = |id| {
            record_coverage("placement_host_examined");
            self.get_host(id).filter(|host| host.can_start(session) && filter(host))
        };
        let mut cheapest: Option<(i64, &Host)> = None;
        for (slot_share, id) in hosts.list_least_loaded() {
            if cheapest.is_some_and(|(cost, _)| cost <= *slot_share as i64) {
                break;
            }
            let candidate = find_eligible(id).map(|host| (host.compute_load_cost(), host));
            cheapest = cheapest.into_iter().chain(candidate).min_by_key(|(cost, _)| *cost);
        }
        cheapest.map(|(_, host)| host).or_else(|| other_hosts.find_map(find_eligible))
    }

    /// Returns the least loaded healthy host on which `session` has no attempt.
    pub fn find_untried_host(&self, session: &Session) -> Option<&Host> {
        self.find_least_loaded_host(session, true, |host| {
            session.find_attempt_on(&host.id).is_none()
        })
    }

    /// Returns the hosts that restore or run a VM of `session`'s template, in an order that `seed` selects.
    pub fn list_template_hosts(
        &self,
        session: &Session,
        seed: u64,
    ) -> impl Iterator<Item = &Host> + use<'_> {
        self.template_hosts.list_from(session, seed).filter_map(|id| self.get_host(id))
    }

    /// Returns all hosts, in an order that `seed` selects.
    pub fn list_shuffled_hosts(&self, seed: u64) -> impl Iterator<Item = &Host> {
        self.host_ring.list_from(seed).filter_map(|id| self.get_host(id))
    }

    /// Returns the best of `candidates` that can start `session`.
    pub(crate) fn choose_candidate(
        &self,
        session: &Session,
        candidates: &[Candidate],
    ) -> Option<&Host> {
        let scores = candidates.iter().filter_map(|candidate| {
            let host = match &candidate.host {
                Some(id) => self.get_host(id).filter(|host| host.can_start(session)),
                None => self.find_untried_host(session),
            }?;
            Some((host.compute_load_cost().saturating_add(candidate.bias), host))
        });
        scores.min_by_key(|(score, _)| *score).map(|(_, host)| host)
    }

    /// Returns `pinned_host`, or else the best candidate, or else any host with room (rule R26). So an
    /// outdated or empty list of `candidates` fails no request.
    pub(super) fn choose_host(
        &self,
        session: &Session,
        pinned_host: Option<&HostId>,
        candidates: &[Candidate],
    ) -> Option<&Host> {
        let has_not_failed = |host: &Host| !session.has_request_failed_on(&host.id);
        if let Some(id) = pinned_host {
            return self
                .get_host(id)
                .filter(|host| host.can_start(session) && has_not_failed(host));
        }
        self.choose_candidate(session, candidates)
            .or_else(|| self.find_untried_host(session))
            .or_else(|| self.find_least_loaded_host(session, true, has_not_failed))
            .or_else(|| self.find_least_loaded_host(session, false, has_not_failed))
            .filter(|host| {
                host.faults.is_empty() || !is_bug_planted("r26_unhealthy_host_is_ineligible")
            })
    }
}
