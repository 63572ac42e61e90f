//! As the leader, starts the retention of idle sessions and deletes those that have expired.

use std::time::Duration;

use futures::{StreamExt, stream};
use sandplane_encoding::Numbered;
use sandplane_protocol::rpc::Rpc;

use crate::gate::RecoveryGate;
use crate::node::Node;
use crate::peers::{PeerQuery, query_replicas};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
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

pub(crate) async fn expire_sessions(node: &Node) {
    let mut has_backlog = false;
    loop {
        if !std::mem::take(&mut has_backlog) {
            node.runtime.sleep(POLL_INTERVAL).await;
        }
        let is_due = node.read(|state| {
            let local_time = GetWallTime.answer(node);
            state.get_next_expiry_time().is_some_and(|time| time <= local_time)
                && node.is_store_trusted(state)
        });
        if !is_due || !node.is_leader() || !node.has_whole_log() {
            continue;
        }
        // The clocks are read after the state, so no retention starts before its session was idle.
        let state = node.read(Clone::clone);
        let times = query_replicas(node, &GetWallTime).await.into_iter().flat_map(|(_, time)| time);
        let Some(bounds) = compute_bounds(times.collect(), node.config.replica.peers.len()) else {
            continue;
        };
        let commands = state.list_expiry_commands(bounds.earliest).take(MAX_ROUND_COMMAND_COUNT);
        let proposals = Vec::from_iter(commands.map(|mut command| {
            if let sandplane_lifecycle::SessionCommand::StartRetention(observation) = &mut command {
                observation.unix_millis = bounds.latest;
            }
            node.propose(command)
        }));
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
