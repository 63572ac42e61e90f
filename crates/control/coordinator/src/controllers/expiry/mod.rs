//! As the leader, starts the retention of idle sessions and deletes those that have expired.
//!
//! A deletion needs evidence that clients could have used the session (R42): [`availability`] has that of
//! the cluster, and [`host_urls`] that of the session's host.

pub(crate) mod availability;
pub(crate) mod host_urls;
mod legacy_marks;
mod postponement;

use std::time::Duration;

use futures::{StreamExt, stream};
use sandplane_encoding::Numbered;
use sandplane_lifecycle::{ClusterState, ExpiryClock, Instant, SessionCommand};
use sandplane_protocol::rpc::Rpc;

pub(crate) use self::legacy_marks::outlast_legacy_timeout;
pub(crate) use self::postponement::{
    FailedRequests, postpone_expiry, postpone_expiry_after, postpone_expiry_during,
    record_failed_request,
};
use crate::gate::RecoveryGate;
use crate::log_comparison::ComparisonStage;
use crate::node::Node;
use crate::peers::{PeerQuery, query_replicas};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MIN_CLOCK_STEP: Duration = Duration::from_millis(500);
/// A round that is longer would use an outdated time.
const MAX_ROUND_COMMAND_COUNT: usize = 256;

/// Asks for a replica's wall clock, in milliseconds since 1970.
#[derive(Numbered)]
pub(crate) struct GetWallTime;

impl Rpc for GetWallTime {
    const PATH: &'static str = "/node/v5/wall-time";
    type Reply = i64;
}

impl PeerQuery for GetWallTime {
    fn answer(&self, node: &Node) -> i64 {
        node.runtime.wall_time().as_millisecond()
    }
}

/// A majority of the replicas' clocks shows at least `earliest`, and a majority at most `latest`. So a
/// minority of wrong clocks can neither start a retention in the past nor end one early.
#[derive(Debug, PartialEq)]
struct TimeBounds {
    earliest: i64,
    latest: i64,
}

fn compute_bounds(mut times: Vec<i64>, replica_count: usize) -> Option<TimeBounds> {
    times.sort_unstable();
    let latest = *times.get(replica_count / 2)?;
    Some(TimeBounds { earliest: times[times.len() - 1 - replica_count / 2], latest })
}

/// Detects forward steps of this replica's wall clock, which all replicas can take at once.
#[derive(Default)]
struct ClockSteps {
    last_reading: Option<(Instant, i64)>,
    last_step: Option<Instant>,
}

impl ClockSteps {
    /// Returns the time since the latest step.
    fn record_reading(&mut self, now: Instant, unix_millis: i64) -> Duration {
        if let Some((time, millis)) = self.last_reading.replace((now, unix_millis))
            && i128::from(unix_millis - millis) > (now - time + MIN_CLOCK_STEP).as_millis() as i128
        {
            self.last_step = Some(now);
        }
        self.last_step.map_or(Duration::MAX, |time| now - time)
    }
}

pub(crate) async fn expire_sessions(node: &Node) {
    futures::join!(
        propose_expiries(node),
        node.host_urls.watch_hosts(node),
        node.host_urls.announce_interruptions(node),
        postponement::postpone_failed_requests(node)
    );
}

async fn propose_expiries(node: &Node) {
    let (mut has_backlog, mut steps) = (false, ClockSteps::default());
    loop {
        if !std::mem::take(&mut has_backlog) {
            node.runtime.sleep(POLL_INTERVAL).await;
        }
        let (now, local_time) = (node.runtime.now(), GetWallTime.answer(node));
        let steady_duration = steps.record_reading(now, local_time);
        let is_due = node.read(|state| {
            state.get_next_expiry_time().is_some_and(|time| time <= local_time)
                && node.is_store_trusted(state)
        });
        // The comparison's stage is read first, because it finishes only after a loss is committed.
        if !is_due
            || !node.is_leader()
            || node.get_comparison_stage() != ComparisonStage::Finished
            || !node.read(ClusterState::allows_expiry)
        {
            continue;
        }
        // The clocks are read after the state, so no retention starts before its session was idle.
        let state = node.read(Clone::clone);
        let times = query_replicas(node, &GetWallTime).await.into_iter().flat_map(|(_, time)| time);
        let Some(bounds) = compute_bounds(times.collect(), node.config.replica.peers.len()) else {
            continue;
        };
        let clock = ExpiryClock {
            earliest_unix_millis: bounds.earliest.min(local_time),
            latest_unix_millis: bounds.latest,
            available_duration: node.availability.get_duration(node.runtime.now()),
            steady_duration,
            default_idle_timeout: node.config.timeouts.idle_timeout,
        };
        let is_steady = node.availability.is_steady(node.runtime.now());
        let commands = (state.list_expiry_commands(clock))
            .filter(|command| is_steady || !matches!(command, SessionCommand::Expire(_)))
            .filter(|command| !node.host_urls.is_deletion_delayed(node, &state, command));
        let commands = commands.take(MAX_ROUND_COMMAND_COUNT).collect();
        let commands = node.host_urls.confirm_deletions(node, &state, commands).await;
        let proposals = Vec::from_iter(commands.into_iter().map(|command| node.propose(command)));
        drop(state);
        let results = stream::iter(proposals).buffer_unordered(MAX_ROUND_COMMAND_COUNT);
        let applied = results.filter(|result| std::future::ready(matches!(result, Ok(Ok(_)))));
        has_backlog = applied.count().await == MAX_ROUND_COMMAND_COUNT;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_clock_of_three_only_delays_an_expiry() {
        for (times, expected) in [
            (vec![900, 10, 11], Some((11, 11))),
            (vec![10, -900, 11], Some((10, 10))),
            (vec![900, 10], Some((10, 900))),
            (vec![10], None),
        ] {
            assert_eq!(
                compute_bounds(times, 3),
                expected.map(|(earliest, latest)| TimeBounds { earliest, latest })
            );
        }
    }
}
