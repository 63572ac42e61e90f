//! Checks that a lease expires only if its host could not obtain a grant while a leader could have
//! given one (rule R21).
//!
//! The monitor keeps the periods in which something stood between hosts and a grant. At an expiry
//! they must account for the whole silence that the new state of the lease requires.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use sandplane_lifecycle::{Incarnation, LeaseState, Timeouts};

use super::{Finding, require};
use crate::{ClusterConfig, Node};

/// A heartbeat travels to a follower and on to the leader, which confirms its quorum. After a
/// silence the leader also commits a renewal and confirms again.
const ROUND_TRIPS_PER_GRANT: u32 = 5;
/// The first heartbeat that is answered after a silence gets no grant.
const HEARTBEATS_PER_GRANT: u32 = 2;
/// An agent without local faults sends its registration within this time.
const AGENT_START_TIME: Duration = Duration::from_millis(500);

/// A condition of the simulated world that can delay or prevent a grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Obstacle {
    /// The heartbeats of this host, or their replies, may not arrive.
    HostCutOff(usize),
    /// The same for every host.
    AllHostsCutOff,
    /// Each round trip of this host takes this much longer.
    SlowHost(usize, Duration),
    /// Each round trip to a replica may take this much longer.
    SlowReplicas(Duration),
    /// This replica may not answer, or may not reach its peers.
    ReplicaFault(Node),
    /// No replica reaches a majority.
    NoQuorum,
    /// This replica stores no entry, but still confirms a leader.
    StalledDisk(Node),
    /// A starting agent of this host may wait for its disk or its VMs.
    SlowAgentStart(usize),
    /// Registrations may not arrive.
    DelayedRegistration,
}

/// The periods of true time in which obstacles existed.
#[derive(Default)]
pub(crate) struct ObstacleLog {
    start_times: BTreeMap<Obstacle, Duration>,
    ended: Vec<(Obstacle, Range<Duration>)>,
}

impl ObstacleLog {
    /// Replaces the obstacles that exist `now`.
    pub(crate) fn set_obstacles(&mut self, obstacles: BTreeSet<Obstacle>, now: Duration) {
        let ended = self.start_times.extract_if(.., |obstacle, _| !obstacles.contains(obstacle));
        self.ended.extend(ended.map(|(obstacle, start)| (obstacle, start..now)));
        for obstacle in obstacles {
            self.start_times.entry(obstacle).or_insert(now);
        }
    }

    pub(crate) fn set_obstacle(&mut self, obstacle: Obstacle, exists: bool, now: Duration) {
        if exists {
            self.start_times.entry(obstacle).or_insert(now);
        } else if let Some(start) = self.start_times.remove(&obstacle) {
            self.ended.push((obstacle, start..now));
        }
    }

    fn list_periods(&self, now: Duration) -> impl Iterator<Item = (Obstacle, Range<Duration>)> {
        let present =
            self.start_times.iter().map(move |(&obstacle, &start)| (obstacle, start..now));
        self.ended.iter().cloned().chain(present)
    }
}

struct LeaseTruth {
    /// True time of the registration, or before the sending of the latest granted heartbeat.
    renewed_at: Duration,
    /// True time since which the agent may be dead. A dead agent's registration can be committed.
    agent_ended_at: Option<Duration>,
}

pub(crate) struct LeaseMonitor {
    pub(crate) network: ObstacleLog,
    pub(crate) replicas: ObstacleLog,
    pub(crate) agents: ObstacleLog,
    leases: BTreeMap<usize, BTreeMap<Incarnation, LeaseTruth>>,
    /// True time at which the running agent of each host was started.
    agent_start_times: BTreeMap<usize, Duration>,
    timeouts: Timeouts,
    replica_count: u32,
    /// The longest round trip without faults.
    round_trip_time: Duration,
    /// The rates of the slowest and of the fastest clock.
    clock_rates: (f64, f64),
}

impl LeaseMonitor {
    pub(super) fn new(config: &ClusterConfig) -> Self {
        let (network, replicas, agents, leases, agent_start_times) = Default::default();
        Self {
            network,
            replicas,
            agents,
            leases,
            agent_start_times,
            timeouts: config.timeouts,
            replica_count: config.replica_count as u32,
            round_trip_time: 2 * (config.network.max_latency + config.max_task_delay),
            clock_rates: config.get_clock_rate_range(),
        }
    }

    pub(super) fn observe_registration(
        &mut self,
        host: usize,
        incarnation: Incarnation,
        now: Duration,
    ) {
        let lease = LeaseTruth { renewed_at: now, agent_ended_at: Some(now) };
        self.leases.entry(host).or_default().entry(incarnation).or_insert(lease);
    }

    /// Notes a grant that has `remaining_time` left on the clock of `host`.
    pub(super) fn observe_grant(&mut self, host: usize, remaining_time: Duration, now: Duration) {
        let age = self.timeouts.lease_duration.saturating_sub(remaining_time);
        let renewed_at = now.saturating_sub(age.div_f64(self.clock_rates.0));
        if let Some(lease) = self.get_current_lease(host) {
            *lease = LeaseTruth { renewed_at, agent_ended_at: None };
        }
    }

    pub(crate) fn observe_agent_start(&mut self, host: usize, now: Duration) {
        self.agent_start_times.insert(host, now);
    }

    pub(crate) fn observe_agent_end(&mut self, host: usize, now: Duration) {
        self.agent_start_times.remove(&host);
        if let Some(lease) = self.get_current_lease(host) {
            lease.agent_ended_at.get_or_insert(now);
        }
    }

    fn get_current_lease(&mut self, host: usize) -> Option<&mut LeaseTruth> {
        self.leases.get_mut(&host)?.values_mut().next_back()
    }

    /// Checks the commit, at `now`, that moves a lease to `state`. `count_late_streams` returns the
    /// number of replicas whose streams with `host` had a late packet in flight after a given time.
    pub(super) fn check_expiry(
        &self,
        (host, incarnation): (usize, Incarnation),
        state: LeaseState,
        count_late_streams: impl FnOnce(Duration) -> u32,
        now: Duration,
    ) -> Result<(), Finding> {
        let lease = self.leases.get(&host).and_then(|leases| leases.get(&incarnation));
        // The lease of a preloaded state has no agent.
        let Some(lease) = lease else { return Ok(()) };
        let late_stream_count = count_late_streams(lease.renewed_at);
        let explained_time = self.compute_explained_silence(host, lease, late_stream_count, now);
        let required_time = self.timeouts.silence_before(state).div_f64(self.clock_rates.1);
        require!(
            explained_time >= required_time,
            P4,
            "unexplained_expiry",
            "the lease of host-{host}/{incarnation} became {state:?}, which needs {required_time:?} \
             of silence while a leader can grant, but faults explain only {explained_time:?} since \
             the grant at {:?}",
            lease.renewed_at
        );
        Ok(())
    }

    /// Returns an upper bound of the time since the last grant in which a quorum existed and `host`
    /// was unable to obtain a grant.
    fn compute_explained_silence(
        &self,
        host: usize,
        lease: &LeaseTruth,
        late_stream_count: u32,
        now: Duration,
    ) -> Duration {
        // A host sends a heartbeat in each interval, to the next replica if the last has no reply.
        let interval = self.timeouts.heartbeat_interval().div_f64(self.clock_rates.0);
        let lease_duration = self.timeouts.lease_duration.div_f64(self.clock_rates.1);
        let logs = [&self.network, &self.replicas, &self.agents];
        let periods: Vec<_> = (logs.iter().flat_map(|log| log.list_periods(now)))
            .filter(|(obstacle, period)| {
                period.end >= lease.renewed_at
                    && !matches!(obstacle, Obstacle::HostCutOff(other) | Obstacle::SlowHost(other, _) if *other != host)
            })
            .collect();

        // The time from one grant, or from the end of an obstacle, to the next grant.
        let mut reply_time = ROUND_TRIPS_PER_GRANT * self.round_trip_time;
        // A late packet outlasts its fault, and can block one heartbeat to its replica.
        let mut attempt_count = (1 + late_stream_count).min(self.replica_count);
        // A partition or a restart also costs the handshake of a new connection.
        let mut connect_time = Duration::ZERO;
        for (obstacle, _) in &periods {
            match *obstacle {
                Obstacle::SlowHost(_, delay) => {
                    reply_time += delay;
                    connect_time += delay;
                }
                Obstacle::SlowReplicas(delay) => {
                    reply_time += ROUND_TRIPS_PER_GRANT * delay;
                    attempt_count = self.replica_count;
                }
                Obstacle::ReplicaFault(_) => attempt_count = self.replica_count,
                _ => {}
            }
        }
        let renewal_time = attempt_count * interval + HEARTBEATS_PER_GRANT * reply_time;

        let recovery_time = connect_time + renewal_time;
        let mut explained = Vec::new();
        if let Some(end_time) = lease.agent_ended_at {
            // The leader may count two intervals before it sees that the registration is not committed.
            let delay = AGENT_START_TIME + reply_time + 2 * interval;
            match self.find_registration_wait(host, delay, now) {
                Some(wait) => explained.extend([end_time..wait.start, wait.end.max(end_time)..now]),
                None => explained.push(end_time..now),
            }
        }
        let mut uncountable = Vec::new();
        for (obstacle, Range { start, end }) in periods {
            match obstacle {
                Obstacle::SlowHost(..) | Obstacle::SlowReplicas(_)
                    if renewal_time < lease_duration => {}
                Obstacle::StalledDisk(_)
                | Obstacle::SlowAgentStart(_)
                | Obstacle::DelayedRegistration => {}
                Obstacle::ReplicaFault(_) => {
                    explained.extend([start, end].map(|time| time..time + recovery_time));
                }
                // The leader may count one interval of an outage.
                Obstacle::NoQuorum => {
                    explained.push(start..end + recovery_time);
                    uncountable.push(start + interval..end);
                }
                _ => explained.push(start..end + recovery_time),
            }
        }
        uncountable.extend([Duration::ZERO..lease.renewed_at, now..Duration::MAX]);
        renewal_time + measure_difference(&explained, &uncountable)
    }

    /// Returns the longest period, without its first `delay`, in which the running agent of `host` could
    /// not register only because the disks of a majority of the replicas were stalled.
    fn find_registration_wait(
        &self,
        host: usize,
        delay: Duration,
        now: Duration,
    ) -> Option<Range<Duration>> {
        let start_time = *self.agent_start_times.get(&host)?;
        let mut stalls = Vec::new();
        for (obstacle, period) in self.network.list_periods(now) {
            match obstacle {
                _ if period.end < start_time => {}
                Obstacle::StalledDisk(_) => stalls.push(period),
                Obstacle::SlowAgentStart(other) if other != host => {}
                Obstacle::SlowAgentStart(_) | Obstacle::DelayedRegistration => return None,
                _ => {}
            }
        }
        // The periods of one replica do not overlap.
        let periods = stalls.iter().filter_map(|stall| {
            let present = stalls.iter().filter(|other| other.contains(&stall.start));
            let mut end_times: Vec<_> = present.map(|other| other.end).collect();
            end_times.sort();
            let end_time = *end_times.iter().rev().nth(self.replica_count as usize / 2)?;
            Some(stall.start.max(start_time) + delay..end_time)
        });
        periods.filter(|it| !it.is_empty()).max_by_key(|it| it.end - it.start)
    }
}

/// Returns the total length of the instants that are in some of `included` and none of `excluded`.
fn measure_difference(included: &[Range<Duration>], excluded: &[Range<Duration>]) -> Duration {
    let bounds = included.iter().chain(excluded).flat_map(|period| [period.start, period.end]);
    let bounds = Vec::from_iter(bounds.collect::<BTreeSet<_>>());
    let contains = |periods: &[Range<Duration>], time| periods.iter().any(|it| it.contains(time));
    (bounds.windows(2))
        .filter(|pair| contains(included, &pair[0]) && !contains(excluded, &pair[0]))
        .map(|pair| pair[1] - pair[0])
        .sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_late_stream_explains_one_heartbeat_and_no_expiry_at_equal_clock_rates() {
        let config = ClusterConfig::default();
        let mut monitor = LeaseMonitor::new(&config);
        monitor.observe_registration(1, Incarnation(1), Duration::ZERO);
        monitor.observe_grant(1, config.timeouts.lease_duration, Duration::ZERO);
        let now = 2 * config.timeouts.lease_duration;
        monitor.clock_rates = (1.0, 1.0);
        let lease = &monitor.leases[&1][&Incarnation(1)];
        let explain = |count| monitor.compute_explained_silence(1, lease, count, now);
        for (late_stream_count, interval_count) in [(1, 1), (2, 2), (3, 2)] {
            let expected = config.timeouts.heartbeat_interval() * interval_count;
            assert_eq!(explain(late_stream_count) - explain(0), expected);
        }
        let result = monitor.check_expiry((1, Incarnation(1)), LeaseState::Expired, |_| 3, now);
        assert!(result.is_err());
    }
}
