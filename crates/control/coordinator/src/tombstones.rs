//! The tombstones of deleted sessions in the object store. A delete writes one, so that no restore
//! of a backup undoes it, and it replaces the session's record later.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use sandplane_lifecycle::{
    ClusterState, Command, HostId, SessionCommand, SessionId, VmEvent, VmReport,
};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_snapshot::SnapshotEngine;
use sandplane_testpoint::is_bug_planted;

use crate::STORE_TIMEOUT;
use crate::api::admission::begin_store_wait;
use crate::controllers::recovery::store_witnesses::check_replica_store;
use crate::handle::ARCHIVE_TIMEOUT;
use crate::node::Node;

const MAX_CONCURRENT_REQUESTS: usize = 16;
const MAX_REPLY_DELAY: Duration = Duration::from_secs(5);
/// Covers the PUT of a challenge, and then a peer's GET.
const CHALLENGE_TIMEOUT: Duration = STORE_TIMEOUT.saturating_mul(2);

/// Writes the tombstone for the reply to a delete, which is archived if the cluster has an archive.
///
/// Only a recovery without the archive needs the tombstone, and the collector writes it for each deleted
/// session. So a slow store does not add its three requests to the archive's.
pub(crate) async fn write_tombstone_for_reply(node: &Node, id: &SessionId) -> Result<(), ApiError> {
    let write = write_tombstone(node, id);
    if node.read(ClusterState::get_archived_timeline).is_none() {
        return write.await;
    }
    node.runtime.timeout(MAX_REPLY_DELAY, write).await.unwrap_or(Ok(()))
}

/// Writes the tombstone of `id`, whose delete is committed, once that is archived (R29).
pub(crate) async fn write_tombstone(node: &Node, id: &SessionId) -> Result<(), ApiError> {
    let to_error = |cause: &dyn std::fmt::Display| {
        ErrorCode::Unavailable.with_message(format_args!(
            "session {id} is deleted, but the object store has not recorded that yet: {cause}"
        ))
    };
    let engine = node.engine.get().ok_or_else(|| to_error(&"the replica is starting"))?;
    let delete_index = node.read(|state| Some(state.get_record(id)?.get_run_index()));
    node.wait_for_archive(delete_index.unwrap_or_default(), ARCHIVE_TIMEOUT).await?;
    check_store_with_timeout(node, engine).await.map_err(|it| to_error(&it))?;
    let floor = node.read(ClusterState::get_counter_floor);
    engine.write_tombstone(id, floor).await.map_err(|it| to_error(&it))
}

/// Marks `id` in the store as a session whose objects an entry of the catalog may need.
pub(crate) async fn mark_lender(node: &Node, id: &SessionId) -> Result<(), ApiError> {
    let to_error = |cause: &dyn std::fmt::Display| {
        ErrorCode::Unavailable.with_message(format_args!(
            "cannot record in the object store that session {id} shares its data: {cause}"
        ))
    };
    if node.read(|state| state.is_lender(id)) {
        return Ok(());
    }
    let engine = node.engine.get().ok_or_else(|| to_error(&"the replica is starting"))?;
    check_store_with_timeout(node, engine).await.map_err(|error| to_error(&error))?;
    engine.mark_lender(id).await.map_err(|error| to_error(&error))
}

pub(crate) async fn check_store_with_timeout(
    node: &Node,
    engine: &SnapshotEngine,
) -> Result<(), ApiError> {
    begin_store_wait()?;
    let check = node.runtime.timeout(CHALLENGE_TIMEOUT, check_replica_store(node, engine));
    let result = check.await.map_err(|it| ErrorCode::Unavailable.with_message(it))?;
    result.map_err(|it| ErrorCode::Unavailable.with_message(it))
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
pub(crate) async fn record_lookup(node: &Node, id: &SessionId) -> Result<(), ApiError> {
    let Some(removal_index) = node.read(|state| state.get_required_lookup(id)) else {
        return Ok(());
    };
    let has_tombstone = has_tombstone(node, id).await?;
    let command = Command::Session(SessionCommand::RecordLookup {
        session: id.clone(),
        removal_index,
        has_tombstone,
    });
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
    begin_store_wait()?;
    let reads = futures::future::try_join(engine.has_tombstone(id), engine.has_cluster_marker());
    let result = node.runtime.timeout(STORE_TIMEOUT, reads).await.map_err(|it| to_error(&it))?;
    let (is_found, has_marker) = result.map_err(|it| to_error(&it))?;
    if !has_marker {
        return Err(to_error(&"it lacks this cluster's marker"));
    }
    check_store_with_timeout(node, engine).await.map_err(|it| to_error(&it))?;
    Ok(is_found && !is_bug_planted("r7_ignores_tombstone"))
}

/// Returns the ids that have a tombstone and for which `is_selected` holds.
pub(crate) async fn list_tombstones(
    node: &Node,
    is_selected: impl Fn(&SessionId) -> bool + Sync,
) -> Result<Vec<SessionId>, ApiError> {
    let to_error = |cause: &dyn std::fmt::Display| {
        ErrorCode::Unavailable
            .with_message(format_args!("cannot list the tombstones in the object store: {cause}"))
    };
    let engine = node.engine.get().ok_or_else(|| to_error(&"the replica is starting"))?;
    begin_store_wait()?;
    let ids = engine.list_tombstones(is_selected).await.map_err(|error| to_error(&error))?;
    if !engine.read_cluster_marker().await.map_err(|error| to_error(&error))? {
        return Err(to_error(&"it lacks this cluster's marker"));
    }
    check_store_with_timeout(node, engine).await.map_err(|error| to_error(&error))?;
    Ok(ids)
}
