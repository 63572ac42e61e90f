//! Keeping a [`CatalogRecord`] of each named snapshot and fork in the object store, so that an import finds them.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use rand::RngExt;
use sandplane_lifecycle::{
    CatalogRecord, ClusterState, DeadReason, RecoveryCommand, RecoveryStep, Refusal, SessionId,
    SnapshotName,
};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_snapshot::{CatalogRecordKey, SnapshotEngine, StallError};
use sandplane_testpoint::is_bug_planted;

use crate::STORE_TIMEOUT;
use crate::controllers::archive::wait_for_archived_state;
use crate::controllers::recovery::importer::RecoveryError;
use crate::controllers::recovery::wait_for_engine;
use crate::node::Node;
use crate::tombstones::check_store_with_timeout;

const MAX_CONCURRENT_RECORDS: usize = 16;
const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_LOOKUPS: usize = 16;

/// The change of a name that a request may commit. Unless [`Self::store_record`] succeeds, the replica stores the
/// record in the background: the collector does not wait for it, and the client may not repeat its request.
pub(crate) struct NameChange<'a> {
    node: &'a Node,
    name: &'a SnapshotName,
    is_unrecorded: bool,
}

impl<'a> NameChange<'a> {
    /// Begins a change of `name`. A name without a snapshot loses no data by it.
    pub(crate) fn new(node: &'a Node, name: &'a SnapshotName) -> Self {
        Self { node, name, is_unrecorded: node.read(|state| state.require_snapshot(name).is_ok()) }
    }

    /// Records the snapshot with the name, or its absence. It precedes the reply to each create or delete of a name.
    pub(crate) async fn store_record(mut self) -> Result<(), ApiError> {
        store_name_record(self.node, self.name).await.inspect(|()| self.is_unrecorded = false)
    }

    /// Like [`Self::store_record`] if an earlier delete has failed to store its own. Any other 404 stores nothing.
    pub(crate) async fn complete_earlier_delete(self) -> Result<(), ApiError> {
        let lookup =
            async { wait_for_engine(self.node).await.has_snapshot_record(self.name).await };
        let result = self.node.runtime.timeout(STORE_TIMEOUT, lookup).await;
        let result = result.map_err(|error| ErrorCode::Unavailable.with_message(error))?;
        match result.map_err(|error| ErrorCode::Unavailable.with_message(error))? {
            true => self.store_record().await,
            false => Ok(()),
        }
    }
}

impl Drop for NameChange<'_> {
    fn drop(&mut self) {
        if self.is_unrecorded {
            self.node.unrecorded_names.insert(self.name.clone());
        }
    }
}

/// Stores the records that requests have failed to. It never returns.
pub(crate) async fn retry_name_records(node: &Node) {
    loop {
        let names = node.unrecorded_names.take_all().await;
        node.runtime.sleep(RETRY_DELAY).await;
        let store = async |name: SnapshotName| {
            if node.replica.read_barrier().await.is_err()
                || store_name_record(node, &name).await.is_err()
            {
                node.unrecorded_names.insert(name);
            }
        };
        stream::iter(names).for_each_concurrent(MAX_CONCURRENT_RECORDS, store).await;
    }
}

async fn store_name_record(node: &Node, name: &SnapshotName) -> Result<(), ApiError> {
    // A recovery's state can lack the name, and is not archived.
    if node.read(|state| state.recovery_phase().is_some() || state.is_log_lost()) {
        return Err(ErrorCode::Unavailable.with_message(Refusal::Recovering));
    }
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
    // The replica that owed a name's later record may have restarted. An import can have lost an earlier floor's name.
    for key in listing.names.iter().filter(|key| !key.is_deletion) {
        if node.read(|state| {
            key.counter_floor == state.get_counter_floor() && !state.has_named_entry(key.index)
        }) && let Some(name) =
            engine.read_catalog_record(key).await?.and_then(|record| record.name)
        {
            node.unrecorded_names.insert(name);
        }
    }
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
