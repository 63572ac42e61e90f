//! The tombstones of deleted sessions in the object store. A delete writes one, so that no restore
//! of a backup undoes it, and it replaces the session's record later.

use std::pin::pin;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rand::RngExt;
use sandplane_lifecycle::{
    ClusterState, Command, DeadReason, HostId, NewSession, Outcome, Refusal, SessionId, VmEvent,
    VmReport,
};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_snapshot::SnapshotEngine;
use sandplane_testpoint::{is_bug_planted, record_coverage};

use crate::log_check::check_before_start;
use crate::node::Node;
use crate::recovery::STORE_TIMEOUT;
use crate::store_witnesses::{check_replica_store, check_restored_store};

/// Each removal voids the lookups in flight, so removals are large and rare.
const MAX_SESSIONS_PER_REMOVAL: usize = 4096;
const MAX_REMOVAL_POLL_INTERVAL: Duration = Duration::from_secs(60);
const MAX_CONCURRENT_REQUESTS: usize = 16;
const MAX_LOOKUP_COUNT: usize = 3;
/// Covers the PUT of a challenge, and then a peer's GET.
const CHALLENGE_TIMEOUT: Duration = STORE_TIMEOUT.saturating_mul(2);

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
            if node.propose(Command::ScheduleRemovals(batch.to_vec(), time)).await.is_ok() {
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
            if let Err(error) = node.propose(Command::RemoveRecords(ids)).await {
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

/// Writes the tombstone of `id`, whose delete is committed.
pub(crate) async fn write_tombstone(node: &Node, id: &SessionId) -> Result<(), ApiError> {
    let to_error = |cause: &dyn std::fmt::Display| {
        ErrorCode::Unavailable.with_message(format_args!(
            "session {id} is deleted, but the object store has not recorded that yet: {cause}"
        ))
    };
    let engine = node.engine.get().ok_or_else(|| to_error(&"the replica is starting"))?;
    check_store_with_timeout(node, engine).await.map_err(|it| to_error(&it))?;
    let floor = node.read(ClusterState::get_counter_floor);
    engine.write_tombstone(id, floor).await.map_err(|it| to_error(&it))
}

async fn check_store_with_timeout(node: &Node, engine: &SnapshotEngine) -> Result<(), ApiError> {
    let check = node.runtime.timeout(CHALLENGE_TIMEOUT, check_replica_store(node, engine));
    let result = check.await.map_err(|it| ErrorCode::Unavailable.with_message(it))?;
    result.map_err(|it| ErrorCode::Unavailable.with_message(it))
}

/// Commits the creation of a session, unless its id belonged to one whose record was removed.
pub(crate) async fn propose_creation(
    node: &Node,
    request: NewSession,
) -> Result<Outcome, ApiError> {
    check_before_start(node, &request.id).await?;
    check_restored_store(node, &request.id).await?;
    for _ in 0..MAX_LOOKUP_COUNT {
        let id = &request.id;
        let (is_lookup_needed, removal_index) =
            node.read(|state| (state.may_have_tombstone(id), state.get_required_lookup(id)));
        if is_lookup_needed && has_tombstone(node, id).await? {
            return Ok(Err(Refusal::Dead(DeadReason::Deleted)));
        }
        let command = match removal_index {
            None => Command::CreateSession(request.clone()),
            Some(index) => Command::CreateUnusedSession(request.clone(), index),
        };
        match node.propose(command).await? {
            Err(Refusal::StaleObservation) => {}
            outcome => return Ok(outcome),
        }
    }
    Err(ErrorCode::Unavailable.with_message("records were removed during each check of the id"))
}

/// As the leader, looks up the sessions without a record whose VMs hosts report. A host repeats its
/// report, so a failure needs no retry.
pub(crate) async fn look_up_reported_sessions(node: &Node) {
    loop {
        let ids = node.changes.unknown_sessions.take_all().await;
        let look_up = async |id: SessionId| {
            if let Err(error) = record_lookup(node, &id).await {
                tracing::debug!(session = %id, %error, "cannot look up a reported session");
            }
        };
        if node.replica.leader_term().is_some() {
            stream::iter(ids).for_each_concurrent(MAX_CONCURRENT_REQUESTS, look_up).await;
        }
    }
}

/// Looks up the sessions of the VMs in `reports` that have no assignment, while `host` may add records.
pub(crate) async fn record_lookups(
    node: &Node,
    host: &HostId,
    reports: &[VmReport],
) -> Result<(), ApiError> {
    let can_add_record =
        |id| node.read(|state| state.get_host(host).is_some_and(|it| it.can_add_record(id)));
    let reports = reports
        .iter()
        .filter(|it| matches!(it.event, VmEvent::Unassigned(_)) && can_add_record(&it.session));
    let ids: Vec<_> = reports.map(|report| Ok(report.session.clone())).collect();
    let look_up = async |id: SessionId| record_lookup(node, &id).await;
    stream::iter(ids).try_for_each_concurrent(MAX_CONCURRENT_REQUESTS, look_up).await
}

/// Gives `id` a record that says whether it was deleted, if it may be that of a removed record.
async fn record_lookup(node: &Node, id: &SessionId) -> Result<(), ApiError> {
    let Some(removal_index) = node.read(|state| state.get_required_lookup(id)) else {
        return Ok(());
    };
    let has_tombstone = has_tombstone(node, id).await?;
    let command = Command::RecordLookup { session: id.clone(), removal_index, has_tombstone };
    node.propose(command).await?.map_err(|refusal| ErrorCode::Unavailable.with_message(refusal))?;
    Ok(())
}

pub(crate) async fn has_tombstone(node: &Node, id: &SessionId) -> Result<bool, ApiError> {
    let to_error = |cause: &dyn std::fmt::Display| {
        ErrorCode::Unavailable.with_message(format_args!(
            "cannot check in the object store whether session {id} was deleted: {cause}"
        ))
    };
    let engine = node.engine.get().ok_or_else(|| to_error(&"the replica is starting"))?;
    let reads = futures::future::try_join(engine.has_tombstone(id), engine.has_cluster_marker());
    let result = node.runtime.timeout(STORE_TIMEOUT, reads).await.map_err(|it| to_error(&it))?;
    let (is_found, has_marker) = result.map_err(|it| to_error(&it))?;
    if !has_marker {
        return Err(to_error(&"it lacks this cluster's marker"));
    }
    check_store_with_timeout(node, engine).await.map_err(|it| to_error(&it))?;
    Ok(is_found && !is_bug_planted("r7_ignores_tombstone"))
}
