//! The leader's side of the hosts' leases. Heartbeats stay out of the log, so these timers exist
//! only in the leader's memory, and each term starts those of live leases anew. They count only the
//! time in which the leader could have granted a lease (rule R21). No term grants a lease that is
//! not live, so its count is committed periodically, and the next leader continues from there. The
//! same holds for a live lease whose host has not reached a new leader, since that term may be short.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sandplane_testpoint::is_bug_planted;

use crate::{
    ClusterState, Command, Generation, Host, HostCommand, HostId, Incarnation, Instant, Lease,
    LeaseId, LeaseState, LogIndex, Term, Timeouts,
};

/// Confirmations by a slow but working quorum are never this far apart, times its slowdown. If they
/// counted as outages, one grace period would follow another and no lease would expire.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(2);

/// A clock that advances only between quorum confirmations that are close together. It is never
/// faster than the leader's own clock, so it can delay an expiry but not hasten one.
#[derive(Debug, Default)]
struct QuorumClock {
    /// The reading of the leader's own clock at the latest confirmation.
    confirmed_at: Option<Instant>,
    now: Instant,
    /// Set while the leader cannot commit.
    is_paused: bool,
}

impl QuorumClock {
    /// Advances to a confirmation at `confirmed_at`, and returns whether that ends an outage.
    fn advance(&mut self, confirmed_at: Instant, max_step: Duration, min_outage: Duration) -> bool {
        let gap = confirmed_at - self.confirmed_at.replace(confirmed_at).unwrap_or(confirmed_at);
        if is_bug_planted("r21_counts_silence_without_quorum") {
            self.now = self.now + gap;
            return false;
        }
        let is_outage = gap > max_step.max(min_outage);
        if !is_outage && !self.is_paused {
            self.now = self.now + gap.min(max_step);
        }
        is_outage
    }
}

#[derive(Clone, Copy, Debug)]
struct Timer {
    generation: Generation,
    /// No grant of this lease, in any term, answers a heartbeat that was sent after this.
    started_at: Instant,
    /// Once set, an expiry or a record of silence can commit at any later time, until a renewal ends this generation.
    is_expiry_proposed: bool,
    /// The first heartbeat since `started_at` that was answered without a grant.
    first_denied_at: Option<Instant>,
    /// When the leader first saw that a later agent of the host has registered.
    replaced_at: Option<Instant>,
    /// The latest heartbeat whose grant waits for a renewal to commit.
    renewal_requested_at: Option<Instant>,
    /// Whether the lease was seen not to be live, so that no later term grants this generation.
    is_degraded: bool,
    /// Whether this term has granted the lease, so that its host has found the leader.
    was_heard: bool,
    /// The silence before `started_at` that the replicated state proves.
    earlier_silence: Duration,
}

impl Timer {
    fn start(lease: &Lease, now: Instant) -> Self {
        Self {
            generation: lease.generation,
            started_at: now,
            is_expiry_proposed: false,
            first_denied_at: None,
            replaced_at: None,
            renewal_requested_at: None,
            is_degraded: false,
            was_heard: false,
            earlier_silence: Duration::ZERO,
        }
    }

    fn get_silence(&self, now: Instant) -> Duration {
        self.earlier_silence + (now - self.started_at)
    }

    /// Returns when to commit the silence in a term's first grace period, which ends at `period_end`.
    fn get_early_record_time(
        &self,
        recorded_silence: Duration,
        timeouts: &Timeouts,
        period_end: Instant,
    ) -> Option<Instant> {
        let interval = timeouts.heartbeat_interval();
        if recorded_silence.is_zero() {
            // A working host reaches a new leader within about one heartbeat interval.
            let time = self.get_due_time(interval * 3 / 2);
            return (!self.was_heard && time < period_end).then_some(time);
        }
        (self.get_due_time(recorded_silence) < period_end)
            .then(|| self.get_due_time(recorded_silence + interval / 2).min(period_end))
    }

    /// Returns the time at which the counted silence reaches `silence`.
    fn get_due_time(&self, silence: Duration) -> Instant {
        self.started_at + silence.saturating_sub(self.earlier_silence)
    }
}

/// The leader's answer to a heartbeat.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "a return value, which is never stored")]
pub enum GrantDecision {
    /// The lease is extended.
    Granted,
    /// The host is or may become suspect, expired or lost. Commit this renewal and ask again.
    RenewFirst(Command),
}

/// The lease timers of one leader's term. The instants that they store are those of `clock`.
#[derive(Debug)]
pub struct LeaseTimers {
    term: Term,
    clock: QuorumClock,
    slowdown_factor: u32,
    /// Leases keep their state until this, so that hosts have time to reach the leader after an
    /// outage. A host gets one such period in all beyond each due time.
    grace_period_end: Instant,
    /// The end of the term's first grace period.
    first_grace_period_end: Instant,
    /// Whether the next confirmation ends an election, which is an outage however short it was.
    is_term_starting: bool,
    hosts: BTreeMap<HostId, HostTimers>,
    /// The `check_at` of each host that has one. A grant leaves it unchanged.
    checks: BTreeSet<(Instant, HostId)>,
    /// Every lease generation that began up to this index has been examined.
    examined_index: LogIndex,
}

#[derive(Debug, Default)]
struct HostTimers {
    timers: BTreeMap<Incarnation, Timer>,
    /// None of the host's leases changes its state before this. `None`: all are lost.
    check_at: Option<Instant>,
}

impl HostTimers {
    fn get_timer(&mut self, incarnation: Incarnation, lease: &Lease, now: Instant) -> &mut Timer {
        let timer = self.timers.entry(incarnation).or_insert(Timer::start(lease, now));
        if timer.generation != lease.generation {
            *timer = Timer::start(lease, now);
        }
        timer
    }
}

impl LeaseTimers {
    /// Creates the timers of `term`. Each starts when its lease is first examined.
    pub fn new(term: Term) -> Self {
        let (clock, grace_period_end, hosts, checks, examined_index) = Default::default();
        Self {
            term,
            clock,
            slowdown_factor: 1,
            is_term_starting: true,
            grace_period_end,
            first_grace_period_end: grace_period_end,
            hosts,
            checks,
            examined_index,
        }
    }

    /// Moves on to a later `term` of the same replica. A lease that was not live keeps its timer.
    pub fn start_term(&mut self, term: Term) {
        let mut hosts = std::mem::take(&mut self.hosts);
        for host in hosts.values_mut() {
            host.timers.retain(|_, timer| timer.is_degraded);
            host.check_at = None;
        }
        let clock = QuorumClock { confirmed_at: None, ..self.clock };
        *self = Self { clock, hosts, ..Self::new(term) };
    }

    /// Returns the term of these timers.
    pub fn term(&self) -> Term {
        self.term
    }

    /// Sets the factor by which latency between the replicas has extended their timeouts.
    pub fn set_slowdown_factor(&mut self, factor: u32) {
        self.slowdown_factor = factor;
    }

    /// Stops or continues all timers. The leader stops them while it cannot commit, because a restarted
    /// agent needs commits to register and to adopt its VMs.
    pub fn set_paused(&mut self, is_paused: bool) {
        self.clock.is_paused = is_paused;
    }

    /// Advances the timers. A quorum has just confirmed the caller's leadership in this term.
    ///
    /// At most one heartbeat interval counts between two calls. After an outage, in which the
    /// leader had no quorum or did not run, hosts get the time that would make them suspect.
    pub fn record_quorum(&mut self, timeouts: &Timeouts, now: Instant) {
        let min_outage = MIN_OUTAGE_DURATION * self.slowdown_factor;
        let is_outage = self.clock.advance(now, timeouts.heartbeat_interval(), min_outage);
        if self.is_term_starting || is_outage {
            self.grace_period_end = self.clock.now + timeouts.silence_before(LeaseState::Suspect);
            if std::mem::take(&mut self.is_term_starting) {
                self.first_grace_period_end = self.grace_period_end;
            }
            if is_bug_planted("r21_forgets_proposed_expiry") {
                let timers = self.hosts.values_mut().flat_map(|host| host.timers.values_mut());
                timers.for_each(|timer| timer.is_expiry_proposed = false);
            }
        }
    }

    /// Decides on a heartbeat of `host`'s current incarnation. The caller has confirmed its
    /// leadership in this term with a quorum after the heartbeat arrived.
    pub fn request_grant(
        &mut self,
        host: &Host,
        timeouts: &Timeouts,
        now: Instant,
    ) -> GrantDecision {
        // Otherwise the time before this grant would later count as silence after it.
        self.record_quorum(timeouts, now);
        let now = self.clock.now;
        let lease = host.lease();
        let timers = self.hosts.entry(host.id().clone()).or_default();
        let timer = timers.get_timer(host.incarnation(), lease, now);
        let may_expire = timer.is_expiry_proposed && !is_bug_planted("r10_grant_during_expiry");
        let is_recorded = !host.get_recorded_silence(host.incarnation()).is_zero()
            && !is_bug_planted("r21_recorded_silence_outlives_renewal");
        if lease.state != LeaseState::Live || may_expire || is_recorded {
            // Commits can stall while confirmations succeed, and that time is not the host's silence.
            (timer.started_at, timer.renewal_requested_at) = (now, Some(now));
            let lease = LeaseId::new(host, host.incarnation(), lease);
            return GrantDecision::RenewFirst(Command::Host(HostCommand::RenewLease(lease)));
        }
        (timer.started_at, timer.first_denied_at, timer.was_heard) = (now, None, true);
        GrantDecision::Granted
    }

    /// Records a heartbeat that gets no grant because `host` has not been receiving replies.
    ///
    /// A host that receives this reply asks again, and its expiry waits one suspect timeout for
    /// that. Only the first such heartbeat counts, so a host that receives nothing still expires.
    pub fn deny_grant(&mut self, host: &Host, timeouts: &Timeouts, now: Instant) {
        self.record_quorum(timeouts, now);
        let (timers, now) = (self.hosts.entry(host.id().clone()).or_default(), self.clock.now);
        timers.get_timer(host.incarnation(), host.lease(), now).first_denied_at.get_or_insert(now);
    }

    /// Discards the uncommitted silence of each lease of `host`. The caller refuses that host's
    /// registrations, so a running agent could not have got a grant.
    pub fn restart_timers(&mut self, host: &HostId) {
        for timer in self.hosts.get_mut(host).into_iter().flat_map(|it| it.timers.values_mut()) {
            (timer.started_at, timer.first_denied_at) = (self.clock.now, None);
        }
    }

    /// Returns a command for each lease that has been silent for long enough to change its state.
    /// It examines only the hosts with a new lease generation or a due check.
    pub fn collect_due_commands(
        &mut self,
        state: &ClusterState,
        timeouts: &Timeouts,
    ) -> Vec<Command> {
        let now = self.clock.now;
        let mut ids = BTreeSet::new();
        for (index, id) in state.list_lease_starts(self.examined_index) {
            self.examined_index = self.examined_index.max(*index);
            ids.insert(id.clone());
        }
        let due_checks = self.checks.iter().take_while(|(time, _)| *time <= now);
        ids.extend(due_checks.map(|(_, id)| id.clone()));
        let mut commands = Vec::new();
        for host in ids.iter().filter_map(|id| state.get_host(id)) {
            self.examine_host(host, timeouts, now, &mut commands);
        }
        commands
    }

    /// Appends `host`'s due commands, and schedules its next check. That check stays due until the
    /// commands have taken effect.
    fn examine_host(
        &mut self,
        host: &Host,
        timeouts: &Timeouts,
        now: Instant,
        commands: &mut Vec<Command>,
    ) {
        let timers = self.hosts.entry(host.id().clone()).or_default();
        timers.timers.retain(|incarnation, _| host.get_lease(*incarnation).is_some());
        if let Some(time) = timers.check_at.take() {
            self.checks.remove(&(time, host.id().clone()));
        }
        for (incarnation, lease) in host.leases() {
            let timer = timers.get_timer(incarnation, lease, now);
            let timeouts = timeouts.with_lease_duration(lease.duration);
            timer.is_degraded = lease.state != LeaseState::Live;
            // Only the first later agent delays the expiry, so that a crash loop still ends the lease.
            if incarnation != host.incarnation() {
                timer.replaced_at.get_or_insert(now);
            }
            // A suspect lease may have been granted after the proposal that made it so.
            let proven_state = if lease.state >= LeaseState::Expired {
                LeaseState::Expired
            } else {
                LeaseState::Live
            };
            let recorded_silence =
                host.get_recorded_silence(incarnation).max(timeouts.silence_before(proven_state));
            if recorded_silence > timer.get_silence(now) {
                (timer.started_at, timer.earlier_silence) = (now, recorded_silence);
            }
            let (counted, grace_period) = (*timer, timeouts.silence_before(LeaseState::Suspect));
            let get_due_time = |state| {
                // An upgrade explains the silence, so no rollback is offered while the agent may start.
                let is_deferred =
                    state == LeaseState::Expired && host.is_before_upgrade(incarnation);
                let state = if is_deferred { LeaseState::Lost } else { state };
                // A running agent gets one suspect timeout to ask again, or to adopt the lease's VMs.
                let retry_deadline = (counted.first_denied_at.max(counted.replaced_at))
                    .filter(|_| state >= LeaseState::Expired)
                    .map(|time| time + timeouts.silence_before(LeaseState::Suspect));
                let silence = timeouts.silence_before(state);
                let renewal_deadline = counted.renewal_requested_at.map(|time| time + silence);
                counted
                    .get_due_time(silence)
                    .max(self.grace_period_end.min(counted.get_due_time(silence + grace_period)))
                    .max(retry_deadline.max(renewal_deadline).unwrap_or_default())
            };
            let mut transitions = [LeaseState::Suspect, LeaseState::Expired, LeaseState::Lost]
                .into_iter()
                .filter(|&state| state > lease.state)
                .map(|state| (state, get_due_time(state)));
            let next_time = transitions.clone().map(|(_, time)| time).min();
            let early_time = counted.get_early_record_time(
                recorded_silence,
                &timeouts,
                self.first_grace_period_end,
            );
            let periodic_time =
                counted.is_degraded.then(|| counted.get_due_time(recorded_silence + grace_period));
            let record_time = next_time.and(early_time.or(periodic_time));
            let id = LeaseId::new(host, incarnation, lease);
            if let Some((state, _)) = transitions.rfind(|&(_, time)| time <= now) {
                timer.is_expiry_proposed |= state >= LeaseState::Expired;
                commands.push(Command::Host(HostCommand::DegradeLease {
                    lease: id,
                    term: self.term,
                    state,
                }));
            } else if record_time.is_some_and(|time| time <= now) {
                timer.is_expiry_proposed = true;
                let silence = counted.get_silence(now);
                commands.push(Command::Host(HostCommand::RecordSilence {
                    lease: id,
                    term: self.term,
                    silence,
                }));
            }
            timers.check_at = timers.check_at.into_iter().chain(next_time).chain(record_time).min();
        }
        self.checks.extend(timers.check_at.map(|time| (time, host.id().clone())));
    }
}
