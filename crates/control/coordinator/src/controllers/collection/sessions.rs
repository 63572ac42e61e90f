//! Collecting the objects that no snapshot or VM can refer to.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use sandplane_lifecycle::{
    CatalogCommand, ClusterState, DeadReason, Retention, Session, SessionId, SessionState,
};
use sandplane_snapshot::{RestoreError, StoredObject};
use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::{CollectionError, Collector, Target};
use crate::changes::WorkSet;
use crate::tombstones::write_tombstone;

const MAX_CONCURRENT_COLLECTIONS: usize = 64;
/// Limits a queue to 640 collections a second however fast the store is, so that those of a wave
/// follow it and do not compete with its resumes.
const MIN_COLLECTION_DURATION: Duration = Duration::from_millis(100);
/// Delay between rounds. It merges the changes of one eviction, and limits the rate of retries.
const ROUND_DELAY: Duration = Duration::from_millis(500);
const MIN_SWEEP_STEP: Duration = Duration::from_millis(1);
/// The sweep's pace follows the number of sessions at least this often.
const MAX_SWEEP_STEP: Duration = Duration::from_secs(600);

impl Collector<'_> {
    /// The sweep has its own queue and concurrency limit, so that its backlog never delays a changed session.
    pub(super) async fn sweep_sessions(&self) {
        let queue = WorkSet::new();
        let collect = async {
            loop {
                self.collect_sessions(queue.take_all().await, &queue).await;
            }
        };
        futures::join!(self.queue_all_sessions(&queue), collect);
    }

    /// Runs one round, and adds its failures to `retry_queue`.
    pub(super) async fn collect_sessions(
        &self,
        ids: BTreeSet<SessionId>,
        retry_queue: &WorkSet<SessionId>,
    ) {
        let runtime = &self.node.runtime;
        let collect = async |id: SessionId| {
            // A recovery refuses the commands of a collection, but they would still fill the log.
            while self.node.read(ClusterState::recovery_phase).is_some() {
                runtime.sleep(ROUND_DELAY).await;
            }
            let (mut result, ()) =
                futures::join!(self.collect_session(&id), runtime.sleep(MIN_COLLECTION_DURATION));
            if let Err(CollectionError::ReadManifest(
                error @ (RestoreError::Corrupt(_) | RestoreError::Incompatible(_)),
            )) = &result
            {
                // A retry would fail alike. The next change or sweep examines the session again.
                tracing::info!(session = %id, %error, "collection skipped");
                result = Ok(());
            }
            if self.status.record_result(Target::Session(id.clone()), result) {
                retry_queue.insert(id);
            }
        };
        stream::iter(ids).for_each_concurrent(MAX_CONCURRENT_COLLECTIONS, collect).await;
        runtime.sleep(ROUND_DELAY).await;
    }

    /// Queues each session of this replica's share once in each `sweep_interval`, evenly paced, and
    /// delegates the others. The wall clock selects the first session, so a restarted replica continues
    /// where the leader's takeover of its share ends.
    async fn queue_all_sessions(&self, queue: &WorkSet<SessionId>) {
        let node = self.node;
        let count_sessions = || {
            node.read(|state| {
                SessionState::ALL.iter().map(|&kind| state.count_sessions(kind)).sum::<usize>()
            })
        };
        let wall_seconds = node.runtime.wall_time().as_duration().as_secs_f64();
        let fraction = (wall_seconds / node.config.sweep_interval.as_secs_f64()).fract();
        let first_index = (fraction * count_sessions() as f64) as usize;
        let mut cursor = node.read(Clone::clone).get_session_id_at(first_index).cloned();
        loop {
            let step = node.config.sweep_interval.div_f64(count_sessions() as f64 + 1.0);
            node.runtime.sleep(step.clamp(MIN_SWEEP_STEP, MAX_SWEEP_STEP)).await;
            cursor = node.read(|state| {
                state
                    .list_sessions(None, None, cursor.as_ref())
                    .next()
                    .map(|session| session.id().clone())
            });
            if let Some(id) = &cursor {
                node.changes.queue_collection(id.clone(), queue);
            }
        }
    }

    /// Lists first, then commits the decision against the state that was examined, and deletes only
    /// listed keys. An object that arrives after the listing is left for a later pass.
    async fn collect_session(&self, id: &SessionId) -> Result<(), CollectionError> {
        let (node, engine) = (self.node, self.engine);
        let mut objects = engine.list_session_objects(id).await?;
        let state = node.read(Clone::clone);
        let Some(session) = state.get_session(id) else { return Ok(()) };
        let Some(retention) = session.retention() else { return Ok(()) };
        // This includes the objects that a root wrote, because a restarted upload abandons some.
        objects.retain(|object| retention.is_collectable(object.writer));
        for root in retention.roots() {
            if !objects.is_empty() {
                let references = engine.read_references(root).await?;
                objects.retain(|object| !references.contains(&object.key));
            }
        }
        let entries = self.exclude_lent_objects(&state, &session, &mut objects).await?;
        let counter_floor = state.get_counter_floor();
        drop(state);
        if !objects.is_empty() {
            self.delete_objects(&session, &retention, objects).await?;
        } else if session.dead_reason() == Some(DeadReason::Deleted)
            && engine.has_tombstone(id).await != Ok(true)
        {
            // An expiry writes none, and a delete on a slow store is answered without one.
            write_tombstone(node, id).await?;
        }
        if !entries.is_empty() {
            record_coverage("loan_ended");
            let lender = id.clone();
            node.propose(CatalogCommand::EndLoans { lender, counter_floor, entries }).await??;
        }
        Ok(())
    }

    async fn delete_objects(
        &self,
        session: &Session,
        retention: &Retention,
        objects: Vec<StoredObject>,
    ) -> Result<(), CollectionError> {
        let (node, engine, id) = (self.node, self.engine, session.id());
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
}
