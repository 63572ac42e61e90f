//! What operators and the other replicas can see of this replica's collections.

use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::Instant;
use sandplane_protocol::inspection::Problem;
use sandplane_protocol::rpc::Rpc;
use serde::{Deserialize, Serialize};

use super::queues::Queue;
use super::{CollectionError, Target};
use crate::node::Node;
use crate::peers::{PeerQuery, query_replicas};

/// A longer wait of deleted data for its collection is a problem.
const MAX_DELETION_BACKLOG_AGE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct CollectionStatus {
    /// Number of collections whose listing or delete failed.
    pub(crate) failure_count: Counter,
    /// The target of the latest such failure, until a retry of it ends otherwise.
    failed_target: Mutex<Option<Target>>,
    /// When the collection of changed sessions began.
    pub(super) started_at: Mutex<Option<Instant>>,
    /// For each [`Queue`]: each change before this time has had an attempt. `None` if no change is waiting.
    pub(super) backlog_starts: Mutex<[Option<Instant>; Queue::ALL.len()]>,
}

impl CollectionStatus {
    /// Returns whether the store does not carry out a listing or a delete.
    pub(crate) fn is_failing(&self) -> bool {
        self.failed_target.lock().is_some()
    }

    /// Records the `result` of collecting `target`, and returns whether that needs a retry.
    pub(super) fn record_result(
        &self,
        target: Target,
        result: Result<(), CollectionError>,
    ) -> bool {
        let mut failed_target = self.failed_target.lock();
        match &result {
            Ok(()) => _ = failed_target.take_if(|failed| *failed == target),
            Err(error @ (CollectionError::Store(_) | CollectionError::Delete(_))) => {
                self.failure_count.inc();
                if failed_target.is_none() {
                    tracing::warn!(?target, %error, "cannot delete unreferenced objects; retrying");
                }
                *failed_target = Some(target);
            }
            Err(error) => tracing::debug!(?target, %error, "collection failed; retrying"),
        }
        result.is_err()
    }
}

/// Asks how far a replica has collected its share.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetCollectionProgress;

#[derive(Numbered)]
pub(crate) struct CollectionProgress {
    /// For how long the replica has collected.
    #[tag(1)]
    pub(super) uptime: Duration,
    /// Each change that is older has had an attempt.
    #[tag(2)]
    pub(super) backlog_age: Duration,
    /// The same for the changes that can delete a session's data for good.
    #[tag(3)]
    deletion_backlog_age: Duration,
}

impl Rpc for GetCollectionProgress {
    const PATH: &'static str = "/node/v5/collection-progress";
    /// `None` if the replica cannot collect.
    type Reply = Option<CollectionProgress>;
}

impl PeerQuery for GetCollectionProgress {
    fn answer(&self, node: &Node) -> Self::Reply {
        let (status, now) = (&node.collection, node.runtime.now());
        if !node.can_commit() || status.is_failing() {
            return None;
        }
        let uptime = now - (*status.started_at.lock())?;
        let starts = *status.backlog_starts.lock();
        let get_age = |queue: Queue| now - starts[queue as usize].unwrap_or(now);
        let deletion_backlog_age = get_age(Queue::Deleted).max(get_age(Queue::Lenders));
        let backlog_age = deletion_backlog_age.max(get_age(Queue::Other));
        Some(CollectionProgress { uptime, backlog_age, deletion_backlog_age })
    }
}

/// Returns a warning if deleted data has waited on any replica for [`MAX_DELETION_BACKLOG_AGE`].
pub(crate) async fn find_lag_problem(node: &Node) -> Option<Problem> {
    let replies = query_replicas(node, &GetCollectionProgress).await.into_iter();
    let age = replies.filter_map(|(_, reply)| Some(reply.ok()??.deletion_backlog_age)).max()?;
    (age >= MAX_DELETION_BACKLOG_AGE).then(|| {
        let message = format!(
            "the data of deleted sessions, forks or named snapshots has waited for up to {} s for its removal from the object store",
            age.as_secs()
        );
        Problem::warning("collection_lagging", message)
    })
}
