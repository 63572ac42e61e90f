//! Leadership confirmations and read barriers. Concurrent calls share one quorum round.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use openraft::ReadPolicy;
use openraft::raft::linearizable_read::LinearizerOption;
use parking_lot::Mutex;
use sandplane_runtime::Instant;
use sandplane_testpoint::is_bug_planted;
use tokio::sync::{Notify, Semaphore};

use crate::executor::Watched;
use crate::messages::QueryReadPosition;
use crate::node::Node;
use crate::types::{Leader, Position};
use crate::{ReplicaError, StateMachine};

/// Runs a query on demand, one round at a time. A caller gets the result of a round that began
/// after its call.
#[derive(Default)]
struct Rounds<T> {
    started_count: AtomicU64,
    demand: Notify,
    /// The number and result of the last finished round.
    finished: Watched<(u64, T)>,
}

impl<T: Clone> Rounds<T> {
    async fn join(&self) -> T {
        let is_stale_allowed = is_bug_planted("r10_joins_started_round");
        let next = self.started_count.load(Ordering::SeqCst) + u64::from(!is_stale_allowed);
        self.demand.notify_one();
        self.finished.wait_for(|(round, result)| (*round >= next).then(|| result.clone())).await
    }

    async fn serve<F: Future<Output = T>>(&self, query: impl Fn() -> F) {
        loop {
            self.demand.notified().await;
            let round = self.started_count.fetch_add(1, Ordering::SeqCst) + 1;
            self.finished.set((round, query().await));
        }
    }
}

pub(crate) struct Reads {
    /// Bounds the number of callers.
    pub(crate) permits: Semaphore,
    /// This replica's own quorum rounds. The result is `None` unless it is the leader.
    confirmations: Rounds<Option<Position>>,
    /// Queries to the leader, wherever it is. A round retries until it succeeds.
    barriers: Rounds<Position>,
    /// When the latest of `barriers` ended.
    barrier_time: Mutex<Option<Instant>>,
}

impl Reads {
    pub(crate) fn new(capacity: usize) -> Self {
        let (confirmations, barriers, barrier_time) = Default::default();
        Self { permits: Semaphore::new(capacity), confirmations, barriers, barrier_time }
    }
}

impl<M: StateMachine> Node<M> {
    /// Confirms with a quorum that this replica leads. The result has the leader's term, and an
    /// index that covers every command acknowledged before the call.
    pub(crate) async fn confirm_read_position(&self) -> Result<Position, ReplicaError> {
        if self.get_leader_term().is_none() {
            return Err(ReplicaError::NotLeader);
        }
        self.reads.confirmations.join().await.ok_or(ReplicaError::NotLeader)
    }

    /// Waits until the local state includes every command acknowledged before the call.
    pub(crate) async fn wait_for_read_position(&self) {
        self.wait_until_applied(self.reads.barriers.join().await.index).await;
    }

    pub(crate) fn get_leader_term(&self) -> Option<u64> {
        let leader = self.log.leader.get().filter(|leader| leader.id == self.config.id);
        leader.map(|leader| leader.term)
    }

    pub(crate) async fn serve_reads(&self) {
        let confirmations = self.reads.confirmations.serve(|| self.run_quorum_round());
        let barriers = self.reads.barriers.serve(|| self.fetch_read_position());
        futures::join!(confirmations, barriers, self.probe_quorum());
    }

    /// Returns whether a follower and its leader are a quorum.
    fn is_pair_a_quorum(&self) -> bool {
        self.config.peers.len() <= 3
    }

    /// Returns whether a follower that hears its leader has also had evidence of a quorum within `max_age`.
    pub(crate) fn is_quorum_confirmed(&self, max_age: Duration) -> bool {
        self.is_pair_a_quorum()
            || self
                .reads
                .barrier_time
                .lock()
                .is_some_and(|time| self.runtime.now() - time < max_age)
    }

    /// Keeps `barrier_time` recent, because a leader without a quorum still sends heartbeats.
    async fn probe_quorum(&self) {
        while !self.is_pair_a_quorum() {
            self.runtime.sleep(self.config.tuning.election_timeout).await;
            self.reads.barriers.join().await;
        }
    }

    async fn run_quorum_round(&self) -> Option<Position> {
        let raft = self.get_raft().ok()?;
        // The library's default is one election timeout. A round can take two round trips, because
        // its heartbeat follows the one in flight.
        let option = LinearizerOption::from(ReadPolicy::ReadIndex)
            .with_wait_timeout(self.config.tuning.election_timeout * 2);
        let (read_log_id, _) = raft.get_read_log_id(option).await.ok()?;
        Some((*read_log_id.log_id()).into())
    }

    async fn fetch_read_position(&self) -> Position {
        let query = |leader: Leader| async move {
            if leader.id == self.config.id {
                return self.confirm_read_position().await.ok();
            }
            Some(self.call_leader(leader.id, &QueryReadPosition).await.0)
        };
        let mut backoff = self.create_backoff();
        loop {
            let leader = self.log.leader.wait_for(|leader| *leader).await;
            if let Some(Some(position)) = self.run_while_leading(leader, query(leader)).await {
                *self.reads.barrier_time.lock() = Some(self.runtime.now());
                return position;
            }
            self.wait_before_retry(&mut backoff).await;
        }
    }
}
