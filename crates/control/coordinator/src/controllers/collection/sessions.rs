//! Deleting objects that no snapshot or VM can refer to.

use std::time::Duration;

use futures::{StreamExt, stream};
use rand::RngExt;
use sandplane_lifecycle::{DeadReason, Refusal, SessionId, SessionState};
use sandplane_protocol::ApiError;
use sandplane_snapshot::{DeleteError, RestoreError, SnapshotEngine, StallError};
use sandplane_testpoint::{is_bug_planted, record_coverage};

use crate::changes::WorkSet;
use crate::node::Node;
use crate::tombstones::write_tombstone;

const MAX_CONCURRENT_COLLECTIONS: usize = 16;
/// Limits a queue to 640 collections a second however fast the store is, so that those of a wave
/// follow it and do not compete with its resumes.
const MIN_COLLECTION_DURATION: Duration = Duration::from_millis(25);
/// Delay between rounds. It merges the changes of one eviction, and limits the rate of retries.
const ROUND_DELAY: Duration = Duration::from_millis(500);
/// Time that another replica gets for the collection of a deleted session.
const TAKEOVER_DELAY: Duration = Duration::from_secs(5);
const MIN_SWEEP_STEP: Duration = Duration::from_millis(1);
/// The sweep's pace follows the number of sessions at least this often.
const MAX_SWEEP_STEP: Duration = Duration::from_secs(600);

#[derive(Debug, thiserror::Error)]
enum CollectionError {
    #[error(transparent)]
    List(#[from] StallError),
    #[error(transparent)]
    ReadManifest(#[from] RestoreError),
    #[error(transparent)]
    Commit(#[from] ApiError),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Delete(#[from] DeleteError),
}

/// Collects this replica's share of the changed sessions, and sweeps all sessions. The sweep has its
/// own queue and concurrency limit, so that its backlog never delays a changed session.
pub(crate) async fn run_collector(node: &Node, engine: &SnapshotEngine) {
    let swept_sessions = WorkSet::new();
    futures::join!(
        collect_queued_sessions(node, engine, &node.changes.collectable_sessions),
        collect_queued_sessions(node, engine, &swept_sessions),
        sweep_sessions(node, &swept_sessions),
        queue_delegated_deletes(node),
    );
}

/// As the leader, also collects the deleted sessions of other replicas' shares, in case one is down.
async fn queue_delegated_deletes(node: &Node) {
    loop {
        let ids = node.changes.delegated_sessions.take_all().await;
        node.runtime.sleep(TAKEOVER_DELAY).await;
        if node.replica.leader_term().is_some() {
            let state = node.read(Clone::clone);
            let is_deleted = |id: &SessionId| {
                state
                    .get_session(id)
                    .is_some_and(|it| it.dead_reason() == Some(DeadReason::Deleted))
            };
            ids.into_iter()
                .filter(is_deleted)
                .for_each(|id| node.changes.collectable_sessions.insert(id));
        }
    }
}

async fn collect_queued_sessions(node: &Node, engine: &SnapshotEngine, queue: &WorkSet<SessionId>) {
    let collect = async |id: SessionId| match collect_session(node, engine, &id).await {
        Ok(()) => {}
        // A retry would fail alike. The next change or sweep examines the session again.
        Err(CollectionError::ReadManifest(
            error @ (RestoreError::Corrupt(_) | RestoreError::Incompatible(_)),
        )) => {
            tracing::info!(session = %id, %error, "collection skipped");
        }
        Err(error) => {
            if matches!(error, CollectionError::List(_) | CollectionError::Delete(_)) {
                node.collection.failure_count.inc();
            }
            tracing::debug!(session = %id, %error, "collection failed; retrying");
            queue.insert(id);
        }
    };
    let collect_slowly = async |id| {
        futures::join!(collect(id), node.runtime.sleep(MIN_COLLECTION_DURATION));
    };
    loop {
        stream::iter(queue.take_all().await)
            .for_each_concurrent(MAX_CONCURRENT_COLLECTIONS, collect_slowly)
            .await;
        node.runtime.sleep(ROUND_DELAY).await;
    }
}

/// Queues every session once in each `sweep_interval`, evenly paced. It starts at a random
/// session, so that a replica that restarts often still reaches all of them.
async fn sweep_sessions(node: &Node, queue: &WorkSet<SessionId>) {
    let count_sessions = || {
        node.read(|state| {
            SessionState::ALL.iter().map(|&it| state.count_sessions(it)).sum::<usize>()
        })
    };
    let first_index = node.runtime.create_rng().random_range(0..=count_sessions());
    let mut cursor = node.read(Clone::clone).get_session_id_at(first_index).cloned();
    loop {
        let step = node.config.sweep_interval.div_f64(count_sessions() as f64 + 1.0);
        node.runtime.sleep(step.clamp(MIN_SWEEP_STEP, MAX_SWEEP_STEP)).await;
        cursor = node.read(|state| {
            state.list_sessions(None, None, cursor.as_ref()).next().map(|it| it.id().clone())
        });
        if let Some(id) = &cursor {
            queue.insert(id.clone());
        }
    }
}

/// Lists first, then commits the decision against the state that was examined, and deletes only
/// listed keys. An object that arrives after the listing is left for a later pass.
async fn collect_session(
    node: &Node,
    engine: &SnapshotEngine,
    id: &SessionId,
) -> Result<(), CollectionError> {
    let mut objects = engine.list_session_objects(id).await?;
    let Some(session) = node.read(|state| state.get_session(id)) else { return Ok(()) };
    let Some(retention) = session.retention() else { return Ok(()) };
    // This includes the objects that a root wrote, because a restarted upload abandons some.
    objects.retain(|object| retention.is_collectable(object.writer));
    for root in retention.roots() {
        if !objects.is_empty() {
            let references = engine.read_references(root).await?;
            objects.retain(|object| !references.contains(&object.key));
        }
    }
    if objects.is_empty() {
        return Ok(());
    }
    if !is_bug_planted("r16_collects_from_stale_state") {
        node.propose(retention.to_approval())
            .await?
            .inspect_err(|_| record_coverage("stale_collection_rejected"))?;
    }
    // The request that committed the delete may have failed before it wrote the tombstone.
    if session.dead_reason() == Some(DeadReason::Deleted) {
        write_tombstone(node, id).await?;
        engine.delete_hints(std::slice::from_ref(id)).await?;
    }
    let keys: Vec<_> = objects.into_iter().map(|object| object.key).collect();
    engine.delete_objects(&keys).await?;
    record_coverage("objects_collected");
    tracing::debug!(session = %id, object_count = keys.len(), "objects collected");
    Ok(())
}
