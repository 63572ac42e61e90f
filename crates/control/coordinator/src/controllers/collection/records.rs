//! Replacing the records of deleted sessions with their tombstones.

use std::pin::pin;
use std::time::Duration;

use futures::{StreamExt, stream};
use rand::RngExt;
use sandplane_lifecycle::{ClusterState, SessionCommand, SessionId};
use sandplane_snapshot::SnapshotEngine;
use sandplane_testpoint::record_coverage;

use crate::node::Node;
use crate::tombstones::{record_lookup, write_tombstone};

/// Each removal voids the lookups in flight, so removals are large and rare.
const MAX_SESSIONS_PER_REMOVAL: usize = 4096;
const MAX_REMOVAL_POLL_INTERVAL: Duration = Duration::from_secs(60);
const MAX_CONCURRENT_REQUESTS: usize = 16;

/// As the leader, removes the records that have been removable for `deleted_retention`. Leaders count
/// that time on a replicated clock, so no restart resets it, and no wall clock affects it.
pub(crate) async fn remove_deleted_records(node: &Node, engine: &SnapshotEngine) {
    let retention = node.config.deleted_retention;
    let poll_interval = (retention / 8).min(MAX_REMOVAL_POLL_INTERVAL);
    let mut previous_time = None;
    loop {
        node.runtime.sleep(poll_interval).await;
        let state = node.read(Clone::clone);
        let mut time = state.get_retention_time();
        // Otherwise another leader has counted a part of this interval.
        if previous_time.replace(time).is_none_or(|previous| previous == time) {
            time += poll_interval;
        }
        if node.replica.leader_term().is_none() || !node.is_ready() {
            continue;
        }
        let (mut new_ids, mut expired_ids, mut max_age) = (Vec::new(), Vec::new(), Duration::ZERO);
        let has_records = state.list_removable_records().next().is_some();
        for session in state.list_removable_records() {
            match session.get_removable_since().map(|it| time.saturating_sub(it)) {
                None => new_ids.push(session.id().clone()),
                Some(age) if age >= retention => {
                    expired_ids.push(session.id().clone());
                    max_age = max_age.max(age);
                }
                Some(_) => {}
            }
        }
        drop(state);
        let mut batches = new_ids.chunks(MAX_SESSIONS_PER_REMOVAL);
        let first_batch = has_records.then(|| batches.next().unwrap_or_default());
        for batch in first_batch.into_iter().chain(batches) {
            // After a failure the records are new again in the next round.
            if node.propose(SessionCommand::ScheduleRemovals(batch.to_vec(), time)).await.is_ok() {
                previous_time = Some(time);
            }
        }
        if max_age >= retention + retention / 2 {
            remove_records(node, engine, &expired_ids).await;
        }
    }
}

async fn remove_records(node: &Node, engine: &SnapshotEngine, ids: &[SessionId]) {
    for batch in ids.chunks(MAX_SESSIONS_PER_REMOVAL) {
        if node.replica.leader_term().is_none() {
            break;
        }
        let results = stream::iter(batch.to_vec()).map(|id| store_tombstone(node, engine, id));
        let results: Vec<_> = results.buffered(MAX_CONCURRENT_REQUESTS).collect().await;
        let ids: Vec<_> = results.into_iter().flatten().collect();
        // A session without objects has had no collection, and a late PUT can follow one.
        if let Err(error) = engine.delete_hints(&ids).await {
            tracing::warn!(%error, "cannot delete the hints about deleted sessions");
        }
        // A store that is not this cluster's lists no objects either.
        if !ids.is_empty() && engine.has_cluster_marker().await == Ok(true) {
            record_coverage("deleted_records_removed");
            if let Err(error) = node.propose(SessionCommand::RemoveRecords(ids)).await {
                tracing::debug!(%error, "cannot remove the records of deleted sessions");
            }
        }
    }
}

/// Returns `id` once its tombstone is stored, or if its create failed. A session that still has objects
/// keeps its record.
async fn store_tombstone(node: &Node, engine: &SnapshotEngine, id: SessionId) -> Option<SessionId> {
    let session =
        node.read(|state| state.get_record(&id).filter(|it| state.is_record_removable(it)))?;
    if session.exists() {
        if !engine.list_session_objects(&id).await.ok()?.is_empty() {
            node.changes.collectable_sessions.insert(id);
            return None;
        }
        write_tombstone(node, &id).await.ok()?;
    }
    Some(id)
}

/// As the leader, looks once in each `sweep_interval` for objects that arrived after their session's
/// record was removed. Each such session gets its deleted record back, and is collected.
pub(crate) async fn sweep_removed_sessions(node: &Node, engine: &SnapshotEngine) {
    let interval = node.config.sweep_interval;
    // A replica that restarts more often than that still sweeps now and then.
    let mut delay = interval.mul_f64(node.runtime.create_rng().random());
    loop {
        node.runtime.sleep(std::mem::replace(&mut delay, interval)).await;
        if node.replica.leader_term().is_none()
            || !node.is_ready()
            || !node.read(ClusterState::has_removed_records)
        {
            continue;
        }
        let mut groups = pin!(engine.list_stored_sessions());
        // After a failure the next sweep finds the rest.
        while let Some(Ok(group)) = groups.next().await {
            for session in
                group.into_iter().filter(|it| it.has_objects() && it.get_delete_floor().is_some())
            {
                if node.read(|state| state.get_record(&session.id)).is_none()
                    && record_lookup(node, &session.id).await.is_ok()
                {
                    record_coverage("objects_of_removed_session_found");
                    node.changes.collectable_sessions.insert(session.id);
                }
            }
        }
    }
}
