//! Sealing and opening timelines.
//!
//! A copy of a bucket is a prefix of its archived log, and a conditional PUT fences only one bucket. So
//! a move first ends the timeline with a seal, which no recovery continues. The next timeline is then
//! opened in exactly one bucket: the one that a majority of the replicas prove to use.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use sandplane_archive::ArchiveEnd;
use sandplane_lifecycle::{BindingBasis, ClusterState, SnapshotOrigin, StoreCommand, TimelineId};
use sandplane_protocol::ErrorCode;
use sandplane_snapshot::{RemovalRecord, StallError};
use sandplane_testpoint::record_coverage;

use super::store_binding::{BindingError, generate_timeline, get_archived_log};
use super::store_witnesses::{check_replica_store, find_replica_witnesses};
use super::wait_for_engine;
use crate::node::Node;

/// Number of the newest snapshots that a copy must have. An interrupted last pass lacks some of those.
const CHECKED_SNAPSHOT_COUNT: usize = 256;
const MAX_CONCURRENT_LOOKUPS: usize = 64;
const MAX_CONCURRENT_WRITES: usize = 64;

/// A reason for which the store of a majority of the replicas cannot continue the timeline.
#[derive(Debug, thiserror::Error)]
pub(crate) enum MoveError {
    #[error(
        "its address is new, but timeline {0} is not sealed; restart the replicas with the former address \
         and run `fleet store seal`, or give up what this bucket lacks with --abandon-timeline {0}"
    )]
    Unsealed(TimelineId),
    #[error("it lacks the seal of timeline {0}; copy the sealed bucket to it")]
    SealMissing(TimelineId),
    #[error(
        "it lacks the saved snapshot of {0}; finish the copy of the sealed bucket, or, if that \
         lacks it too, run `fleet store open --abandon-timeline {1}`"
    )]
    SnapshotMissing(String, TimelineId),
    #[error(
        "its archived log continues in timeline {0}, so another cluster has used it; check the endpoint \
         and bucket, or give that cluster up with --abandon-timeline {0}"
    )]
    LaterTimeline(TimelineId),
}

/// Returns once the archived log ends with the seal of `timeline`.
pub(crate) async fn seal_timeline(node: &Node, timeline: TimelineId) -> Result<(), BindingError> {
    let state = node.read_linearizable(Clone::clone).await?;
    check_current_timeline(&state, timeline)?;
    if state.get_seal_index().is_none() {
        check_replica_store(node, wait_for_engine(node).await).await?;
        let outcome = node.propose(StoreCommand::SealTimeline(timeline)).await?;
        outcome.map_err(|refusal| ErrorCode::InvalidState.with_message(refusal))?;
    }
    let has_ended = |end: &ArchiveEnd| (end.position.timeline, end.is_sealed()) >= (timeline, true);
    node.archive.wait_for_end(has_ended).await;
    node.read(|state| check_current_timeline(state, timeline))
}

/// Opens the successor of the sealed `timeline`, if this replica's store is a complete copy.
pub(crate) async fn continue_sealed_timeline(
    node: &Node,
    state: &ClusterState,
    timeline: TimelineId,
) -> Result<(), BindingError> {
    if state.is_timeline_replaced(timeline) {
        return Ok(());
    }
    check_current_timeline(state, timeline)?;
    if state.get_seal_index().is_none() {
        let message = format!(
            "timeline {timeline} is not sealed; run `fleet store seal` while the replicas use its bucket"
        );
        return Err(ErrorCode::InvalidState.with_message(message).into());
    }
    let addresses = find_replica_witnesses(node, wait_for_engine(node).await).await?;
    // On a store that ignores `If-None-Match`, a late PUT can replace the seal, also during the first search.
    let has_seal = async || {
        get_archived_log(node).await.restore_hidden_commands().await?;
        let end = find_end_within(node, timeline).await?;
        Ok::<_, BindingError>(
            end.is_some_and(|end| end.is_sealed() && end.position.timeline == timeline),
        )
    };
    if !has_seal().await? && !has_seal().await? {
        return Err(MoveError::SealMissing(timeline).into());
    }
    check_newest_snapshots(node, state, timeline).await?;
    record_coverage("store_moved");
    commit_timeline(
        node,
        state,
        generate_timeline(node, Some(timeline)),
        addresses,
        BindingBasis::Marker,
    )
    .await
}

/// Opens a timeline after `abandoned` in this replica's store, whatever that store lacks.
pub(crate) async fn abandon_timeline(
    node: &Node,
    state: &ClusterState,
    abandoned: TimelineId,
) -> Result<(), BindingError> {
    if state.is_timeline_replaced(abandoned) {
        return Ok(());
    }
    let addresses = find_replica_witnesses(node, wait_for_engine(node).await).await?;
    let stored_timeline = find_end_within(node, abandoned).await?.map(|end| end.position.timeline);
    if stored_timeline.max(state.store_id()) != Some(abandoned) {
        return check_current_timeline(state, abandoned);
    }
    record_coverage("timeline_abandoned");
    write_missing_removals(node, state).await?;
    commit_timeline(
        node,
        state,
        generate_timeline(node, Some(abandoned)),
        addresses,
        BindingBasis::Acceptance,
    )
    .await
}

/// Gives this replica's store the records of the revoked keys and deleted tenants of `state`. Only an abandoned bucket
/// may have them, and the import of an earlier backup needs them.
async fn write_missing_removals(node: &Node, state: &ClusterState) -> Result<(), StallError> {
    let keys = state.list_revoked_keys().cloned().map(RemovalRecord::Key);
    let mut records = BTreeSet::from_iter(keys);
    records.extend(state.list_deleted_tenants().cloned().map(RemovalRecord::Tenant));
    if records.is_empty() || !state.has_version6_rules() {
        return Ok(());
    }
    let engine = wait_for_engine(node).await;
    for record in engine.list_removal_records().await? {
        records.remove(&record);
    }
    let writes = Vec::from_iter(records.iter().map(|record| engine.copy_removal_record(record)));
    stream::iter(writes).buffer_unordered(MAX_CONCURRENT_WRITES).try_collect().await
}

/// Makes the store at `addresses`, which is this replica's, that of the new `timeline`. The archiver then
/// continues the log there.
pub(super) async fn commit_timeline(
    node: &Node,
    state: &ClusterState,
    timeline: TimelineId,
    addresses: BTreeMap<u64, String>,
    basis: BindingBasis,
) -> Result<(), BindingError> {
    wait_for_engine(node).await.write_cluster_marker(timeline).await?;
    let command =
        StoreCommand::OpenTimeline { former: state.store_id(), timeline, addresses, basis };
    node.propose(command).await?.map_err(|_| {
        ErrorCode::Unavailable.with_message("another replica has opened a timeline first")
    })?;
    let address = &node.config.store_address;
    tracing::info!(store = %timeline, address, "the cluster is bound to the object store");
    Ok(())
}

fn check_current_timeline(state: &ClusterState, timeline: TimelineId) -> Result<(), BindingError> {
    let message = match state.store_id() {
        Some(current) if current == timeline => return Ok(()),
        Some(current) => format!("the current timeline is {current}, not {timeline}"),
        None => "the cluster has no timeline yet".to_owned(),
    };
    Err(ErrorCode::StaleEpoch.with_message(message).into())
}

/// Returns the end of the archived log in this replica's store, unless it is later than `timeline`.
async fn find_end_within(
    node: &Node,
    timeline: TimelineId,
) -> Result<Option<ArchiveEnd>, BindingError> {
    match get_archived_log(node).await.find_end().await? {
        Some(end) if end.position.timeline > timeline => {
            if node.read_linearizable(|state| state.is_timeline_replaced(timeline)).await? {
                let message = "another request has opened a timeline first";
                return Err(ErrorCode::Unavailable.with_message(message).into());
            }
            Err(MoveError::LaterTimeline(end.position.timeline).into())
        }
        end => Ok(end),
    }
}

async fn check_newest_snapshots(
    node: &Node,
    state: &ClusterState,
    timeline: TimelineId,
) -> Result<(), BindingError> {
    let engine = wait_for_engine(node).await;
    if !engine.read_cluster_marker().await? {
        return Err(BindingError::Missing("marker", state.store_id()));
    }
    let mut snapshots =
        Vec::from_iter(state.list_sessions(None, None, None).filter_map(|session| {
            let saved = session.saved().filter(|saved| !saved.is_corrupt())?;
            Some((Reverse(saved.unix_millis), saved.snapshot.clone()))
        }));
    snapshots.sort_by_key(|(age, _)| *age);
    snapshots.truncate(CHECKED_SNAPSHOT_COUNT);
    let lookups = stream::iter(snapshots).map(|(_, snapshot)| async move {
        (engine.wait_for_manifest_lookup(&snapshot).await, snapshot.origin)
    });
    let mut results = lookups.buffer_unordered(MAX_CONCURRENT_LOOKUPS);
    while let Some((is_present, origin)) = results.next().await {
        if !is_present {
            let owner = match origin {
                SnapshotOrigin::Session { session, .. } => format!("session {session}"),
                SnapshotOrigin::Template { name, .. } => format!("template {name}"),
            };
            return Err(MoveError::SnapshotMissing(owner, timeline).into());
        }
    }
    Ok(())
}
