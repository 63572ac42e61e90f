//! Telling a host which of its cached objects may be needed.
//!
//! A cache can hold the only intact copy of a pack, and the host removes what these answers omit. So they
//! rest on what permits the collector to delete an object: a record or a tombstone in archived, current state.

use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use sandplane_lifecycle::{
    ClusterState, DeadReason, Loan, LogIndex, Refusal, Session, SessionId, SessionState,
    SnapshotId, SnapshotOrigin,
};
use sandplane_protocol::host_stream::{DeletedSessions, MAX_QUERIED_SESSIONS};
use sandplane_protocol::node::HostIdentity;
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_snapshot::ObjectRoots;
use sandplane_testpoint::is_bug_planted;

use crate::controllers::archive::wait_for_archived_state;
use crate::controllers::recovery::store_witnesses::is_store_trusted;
use crate::controllers::recovery::wait_for_engine;
use crate::log_comparison::ComparisonStage;
use crate::node::Node;
use crate::tombstones::check_store_with_timeout;

/// The reply omits the sessions whose lookups in the store have not ended by then. The host asks again.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_CONCURRENT_LOOKUPS: usize = 64;

/// Answers [`HostRequest::FindRoots`](sandplane_protocol::host_stream::HostRequest::FindRoots).
pub(super) async fn find_roots(
    node: &Node,
    (sender, applied_index): (&HostIdentity, LogIndex),
    writer: &SnapshotOrigin,
) -> Result<ObjectRoots, ApiError> {
    let state = read_archived_state(node, sender, applied_index).await?;
    // The host would repair the pack in a bucket that may have been copied already, and release its pin.
    if state.get_seal_index().is_some() && !is_bug_planted("r30_repair_in_sealed_bucket") {
        return Err(create_error("the timeline is sealed"));
    }
    match writer {
        SnapshotOrigin::Session { session, id } => list_roots(node, &state, session, *id).await,
        // A build needs all of its objects until its collection is approved.
        SnapshotOrigin::Template { name, upload_id, .. } => {
            Ok(state.is_upload_abandoned(name, *upload_id).then(Vec::new))
        }
    }
}

/// Answers [`HostRequest::FindDeletedSessions`](sandplane_protocol::host_stream::HostRequest::FindDeletedSessions).
pub(super) async fn find_deleted_sessions(
    node: &Node,
    (sender, applied_index): (&HostIdentity, LogIndex),
    sessions: Vec<SessionId>,
) -> Result<DeletedSessions, ApiError> {
    if sessions.len() > MAX_QUERIED_SESSIONS {
        return Err(ErrorCode::TooLarge.with_message(format_args!(
            "sessions has {} items, and the limit is {MAX_QUERIED_SESSIONS}",
            sessions.len(),
        )));
    }
    // A replica that is cut off from the leader could hide a delete for as long as that lasts.
    if !node.is_ready() {
        return Err(create_error("the replica is not ready"));
    }
    let state = node.read(Clone::clone);
    let mut reply = DeletedSessions { is_archived: true, ..DeletedSessions::default() };
    let mut candidates = Vec::new();
    for id in sessions {
        match state.get_session(&id).filter(|session| !is_deleted(session)) {
            None => candidates.push(id),
            // A running VM may still read from this host, and a fork may run here.
            Some(session)
                if session.state() == SessionState::Idle
                    && session.get_last_host().is_some_and(|host| *host != sender.host)
                    && !state.is_lender(&id) =>
            {
                reply.superseded.push(id);
            }
            Some(_) => {}
        }
    }
    if is_bug_planted("r30_purge_trusts_local_state") {
        (reply.lenders, reply.unneeded) =
            candidates.into_iter().partition(|id| state.is_lender(id));
        return Ok(reply);
    }
    drop(state);
    if candidates.is_empty() {
        return Ok(reply);
    }
    // Sessions without a tombstone stay in the query, and must not take every round's time.
    let start_index = node.runtime.random_u64() as usize % candidates.len();
    candidates.rotate_left(start_index);
    let state = &read_archived_state(node, sender, applied_index).await?;
    let look_up = |id: SessionId| async move {
        if !has_delete_evidence(node, state, &id).await.ok()? {
            return None;
        }
        let is_unneeded = !state.is_lender(&id)
            && list_roots(node, state, &id, SnapshotId::OLDEST).await.ok()? == Some(Vec::new());
        Some((id, is_unneeded))
    };
    let lookups = stream::iter(candidates).map(look_up).buffer_unordered(MAX_CONCURRENT_LOOKUPS);
    let lookups = lookups.take_until(node.runtime.sleep(LOOKUP_TIMEOUT));
    for (id, is_unneeded) in lookups.collect::<Vec<_>>().boxed().await.into_iter().flatten() {
        if is_unneeded { reply.unneeded.push(id) } else { reply.lenders.push(id) }
    }
    Ok(reply)
}

/// Returns a linearizable state of the cluster of `sender` that no recovery from the archive can take back.
async fn read_archived_state(
    node: &Node,
    sender: &HostIdentity,
    host_index: LogIndex,
) -> Result<ClusterState, ApiError> {
    // The stage is read first, because a comparison finishes only after a loss of the log is committed.
    if node.get_comparison_stage() != ComparisonStage::Finished {
        return Err(create_error("the log has not been checked for lost commands yet"));
    }
    node.replica.read_barrier().await?;
    let backup = node.replica.clone_state();
    let (index, state) = (backup.index, backup.state.0);
    if !is_store_trusted(&state) || state.is_log_lost() {
        return Err(create_error(Refusal::Recovering));
    }
    if state.id() != Some(&sender.cluster) || index < host_index {
        return Err(create_error("the host has followed another log than this replica's"));
    }
    node.replica.wait_until_applied(index).await;
    if !is_bug_planted("r30_purge_precedes_archive") {
        wait_for_archived_state(node, index).await?;
    }
    Ok(state)
}

/// Returns the snapshots that may refer to the objects of the capture `writer` of `session`.
async fn list_roots(
    node: &Node,
    state: &ClusterState,
    session: &SessionId,
    writer: SnapshotId,
) -> Result<ObjectRoots, ApiError> {
    let mut roots = Vec::new();
    let mut may_precede_restore = state.is_incarnation_before_restore(writer.incarnation);
    if let Some(record) = state.get_session(session) {
        let retention = record.retention();
        let Some(retention) =
            retention.filter(|it| is_deleted(&record) || it.is_collectable(writer))
        else {
            return Ok(None);
        };
        roots.extend_from_slice(retention.roots());
        may_precede_restore &= retention.get_first_epoch().0 < state.get_counter_floor();
    } else if !has_delete_evidence(node, state, session).await? {
        return Ok(None);
    }
    // As for the collector, a loan claims no object of a later capture.
    let is_claimant = |loan: &Loan| {
        writer <= loan.newest_writer || is_bug_planted("r35_loan_claims_later_captures")
    };
    for loan in state.list_loans(session).filter(is_claimant) {
        let Some(loan_roots) = loan.roots else { return Ok(None) };
        roots.extend(loan_roots);
    }
    // A recovery without the whole log may have lost the record of any fork.
    let may_have_lost_loans = may_precede_restore
        && !state.has_whole_history()
        && !is_bug_planted("r30_purge_ignores_lender_mark");
    if may_have_lost_loans && is_marked_as_lender(node, session).await? {
        return Ok(None);
    }
    Ok(Some(roots))
}

/// Returns whether the record of `id`, or else a tombstone, shows its delete.
async fn has_delete_evidence(
    node: &Node,
    state: &ClusterState,
    id: &SessionId,
) -> Result<bool, ApiError> {
    match state.get_session(id) {
        Some(session) => Ok(is_deleted(&session)),
        // A wrong store can only hide a tombstone.
        None => wait_for_engine(node).await.has_tombstone(id).await.map_err(create_error),
    }
}

/// A store that may not be the cluster's gives an error.
async fn is_marked_as_lender(node: &Node, id: &SessionId) -> Result<bool, ApiError> {
    let engine = wait_for_engine(node).await;
    let is_marked = engine.is_marked_as_lender(id).await.map_err(create_error)?;
    if !is_marked {
        check_store_with_timeout(node, engine).await?;
        if !engine.has_cluster_marker().await.map_err(create_error)? {
            return Err(create_error("the replica's object store lacks the cluster marker"));
        }
    }
    Ok(is_marked)
}

fn is_deleted(session: &Session) -> bool {
    session.dead_reason() == Some(DeadReason::Deleted)
}

fn create_error(cause: impl std::fmt::Display) -> ApiError {
    ErrorCode::Unavailable.with_message(cause)
}
