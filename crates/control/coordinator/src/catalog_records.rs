//! Keeping a [`CatalogRecord`] of each named snapshot and fork in the object store, so that an import finds them.

use std::collections::BTreeSet;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use rand::RngExt;
use sandplane_lifecycle::{
    CatalogRecord, ClusterState, DeadReason, RecoveryCommand, RecoveryStep, SessionId, SnapshotName,
};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_snapshot::{CatalogRecordKey, SnapshotEngine, StallError};
use sandplane_testpoint::is_bug_planted;

use crate::controllers::archive::wait_for_archived_state;
use crate::controllers::recovery::importer::RecoveryError;
use crate::node::Node;
use crate::tombstones::check_store_with_timeout;

const MAX_CONCURRENT_RECORDS: usize = 16;
const MAX_CONCURRENT_LOOKUPS: usize = 16;

/// Records the snapshot `name`, or its absence. It precedes the reply to each create or delete of a name.
pub(crate) async fn store_name_record(node: &Node, name: &SnapshotName) -> Result<(), ApiError> {
    let applied = node.replica.clone_state();
    let record = applied.state.0.create_name_record(name, applied.index);
    drop(applied);
    store_record(node, record).await
}

/// Records the fork that has created `ids`. It precedes the reply to each fork.
pub(crate) async fn store_fork_record(node: &Node, ids: &[SessionId]) -> Result<(), ApiError> {
    match node.read(|state| state.create_fork_record(ids)) {
        Some(record) => store_record(node, record).await,
        None => Ok(()),
    }
}

async fn store_record(node: &Node, record: CatalogRecord) -> Result<(), ApiError> {
    if !node.read(ClusterState::has_version6_rules) || is_bug_planted("r36_catalog_is_only_in_log")
    {
        return Ok(());
    }
    let to_error = |cause: &dyn std::fmt::Display| {
        ErrorCode::Unavailable.with_message(format_args!(
            "the request is committed, but the object store has not recorded it yet: {cause}; repeat the request"
        ))
    };
    let engine = node.engine.get().ok_or_else(|| to_error(&"the replica is starting"))?;
    wait_for_archived_state(node, record.index).await?;
    check_store_with_timeout(node, engine).await.map_err(|error| to_error(&error))?;
    engine.write_catalog_record(&record).await.map_err(|error| to_error(&error))
}

/// Returns those of `ids` that have a tombstone.
async fn find_deleted_ids(
    engine: &SnapshotEngine,
    ids: Vec<SessionId>,
) -> Result<BTreeSet<SessionId>, StallError> {
    let look_up = async |id: SessionId| Ok(engine.find_tombstone(&id).await?.then_some(id));
    let lookups = stream::iter(ids).map(look_up).buffer_unordered(MAX_CONCURRENT_LOOKUPS);
    Ok(lookups.try_collect::<Vec<_>>().boxed().await?.into_iter().flatten().collect())
}

/// Adds the names and forks that the imported backup lacks, and removes the names that were deleted since.
pub(crate) async fn recover_catalog(
    node: &Node,
    engine: &SnapshotEngine,
) -> Result<(), RecoveryError> {
    if !node.read(ClusterState::has_version6_rules) {
        return Ok(());
    }
    let recover_record = async |key: CatalogRecordKey| {
        let Some(mut record) = engine.read_catalog_record(&key).await? else { return Ok(()) };
        let unknown_ids = node.read(|state| {
            record.list_children().filter(|id| state.get_session(id).is_none()).cloned().collect()
        });
        let deleted_ids = find_deleted_ids(engine, unknown_ids).await?;
        record.retain_children(|id| !deleted_ids.contains(id));
        if node.read(|state| state.is_record_missing(&record)) {
            let step = RecoveryStep::RecordCatalogEntry(record.into());
            node.propose(RecoveryCommand::Recover(step)).await??;
        }
        Ok(())
    };
    let listing = engine.list_catalog_records().await?;
    let keys =
        stream::iter(listing.names.into_iter().chain(listing.forks).map(Ok).collect::<Vec<_>>());
    keys.try_for_each_concurrent(MAX_CONCURRENT_RECORDS, recover_record).boxed().await
}

/// As the leader, deletes the records that no import needs, once in each `sweep_interval`. The evidence is in the same
/// bucket: a later record of the name, or a tombstone of each child.
pub(crate) async fn sweep_catalog_records(node: &Node, engine: &SnapshotEngine) {
    let interval = node.config.sweep_interval;
    // A replica that restarts more often than that still sweeps now and then.
    let mut delay = interval.mul_f64(node.runtime.create_rng().random());
    loop {
        node.runtime.sleep(std::mem::replace(&mut delay, interval)).await;
        if node.is_leader()
            && node.is_ready()
            && node.read(ClusterState::has_version6_rules)
            && let Err(error) = delete_obsolete_records(node, engine).await
        {
            tracing::debug!(%error, "cannot sweep the records of named snapshots and forks");
        }
    }
}

async fn delete_obsolete_records(node: &Node, engine: &SnapshotEngine) -> Result<(), StallError> {
    let listing = engine.list_catalog_records().await?;
    engine.delete_catalog_records(listing.superseded).await?;
    let is_live = |id: &SessionId| {
        let session = node.read(|state| state.get_session(id));
        session.is_some_and(|session| session.dead_reason() != Some(DeadReason::Deleted))
    };
    let sweep_record = async |key: CatalogRecordKey| {
        let has_entry = node.read(|state| {
            key.counter_floor == state.get_counter_floor() && state.has_catalog_entry(key.index)
        });
        if has_entry {
            return Ok(());
        }
        let Some(record) = engine.read_catalog_record(&key).await? else { return Ok(()) };
        let ids = Vec::from_iter(record.list_children().cloned());
        if !ids.iter().any(is_live)
            && ids.len() == find_deleted_ids(engine, ids.clone()).await?.len()
        {
            engine.delete_catalog_records(vec![key]).await?;
        }
        Ok(())
    };
    let keys = stream::iter(listing.forks).map(Ok);
    keys.try_for_each_concurrent(MAX_CONCURRENT_RECORDS, sweep_record).boxed().await
}
