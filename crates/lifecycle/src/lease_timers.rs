//! The leader's side of the hosts' leases. Heartbeats stay out of the log, so these timers exist
//! only in the leader's memory, and each term starts them anew.

use std::collections::BTreeMap;

use sandplane_testpoint::is_bug_planted;

use crate::{
    ClusterState, Command, Generation, Host, HostId, Incarnation, Instant, Lease, LeaseId,
    LeaseState, Term, Timeouts,
};

#[derive(Clone, Copy, Debug)]
struct Timer {
    generation: Generation,
    /// No grant of this lease, in any term, answers a heartbeat that was sent after this.
    started_at: Instant,
    /// Once set, an expiry can commit at any later time, until a renewal ends this generation.
    is_expiry_proposed: bool,
}

impl Timer {
    fn start(lease: &Lease, now: Instant) -> Self {
        Self { generation: lease.generation, started_at: now, is_expiry_proposed: false }
    }
}

/// The leader's answer to a heartbeat.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GrantDecision {
    /// The lease is extended.
    Granted,
    /// The host is or may become suspect, expired or lost. Commit this renewal and ask again.
    RenewFirst(Command),
}

/// The lease timers of one leader's term.
#[derive(Debug)]
pub struct LeaseTimers {
    term: Term,
    timers: BTreeMap<(HostId, Incarnation), Timer>,
}

impl LeaseTimers {
    /// Creates the timers of `term`. Each starts when its lease is first examined.
    pub fn new(term: Term) -> Self {
        Self { term, timers: BTreeMap::new() }
    }

    /// Returns the term of these timers.
    pub fn term(&self) -> Term {
        self.term
    }

    /// Decides on a heartbeat of `host`'s current incarnation. The caller has confirmed its
    /// leadership in this term with a quorum after the heartbeat arrived.
    pub fn request_grant(&mut self, host: &Host, now: Instant) -> GrantDecision {
        let lease = host.lease();
        let timer = self.get_timer(host, host.incarnation(), lease, now);
        let may_expire = timer.is_expiry_proposed && !is_bug_planted("r10_grant_during_expiry");
        if lease.state != LeaseState::Live || may_expire {
            let lease = LeaseId::new(host, host.incarnation(), lease);
            return GrantDecision::RenewFirst(Command::RenewLease(lease));
        }
        timer.started_at = now;
        GrantDecision::Granted
    }

    /// Returns a command for each lease that has been silent for long enough to change its state.
    pub fn collect_due_commands(
        &mut self,
        state: &ClusterState,
        timeouts: &Timeouts,
        now: Instant,
    ) -> Vec<Command> {
        let term = self.term;
        let mut commands = Vec::new();
        let mut lease_count = 0;
        for host in state.hosts() {
            for (incarnation, lease) in host.leases() {
                lease_count += 1;
                let timer = self.get_timer(host, incarnation, lease, now);
                let timeouts = timeouts.with_lease_duration(lease.duration);
                let due_state = [LeaseState::Suspect, LeaseState::Expired, LeaseState::Lost]
                    .into_iter()
                    .take_while(|&state| now - timer.started_at >= timeouts.silence_before(state))
                    .last();
                if let Some(state) = due_state.filter(|&state| state > lease.state) {
                    timer.is_expiry_proposed |= state >= LeaseState::Expired;
                    let lease = LeaseId::new(host, incarnation, lease);
                    commands.push(Command::DegradeLease { lease, term, state });
                }
            }
        }
        if self.timers.len() > lease_count {
            self.timers.retain(|(host, incarnation), _| {
                state.get_host(host).is_some_and(|host| host.get_lease(*incarnation).is_some())
            });
        }
        commands
    }

    fn get_timer(
        &mut self,
        host: &Host,
        incarnation: Incarnation,
        lease: &Lease,
        now: Instant,
    ) -> &mut Timer {
        let timer =
            self.timers.entry((host.id().clone(), incarnation)).or_insert(Timer::start(lease, now));
        if timer.generation != lease.generation {
            *timer = Timer::start(lease, now);
        }
        timer
    }
}
