//! Reading a named snapshot before a create from it, while it is reported as damaged. A lazy restore
//! reads only the working set, so it would start a session that can never be loaded again.

use std::collections::BTreeMap;
use std::time::Duration;

use sandplane_lifecycle::{
    ClusterState, IntegrityCommand, LogIndex, NamedSnapshot, SessionId, SnapshotName,
};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::Instant;
use sandplane_testpoint::is_bug_planted;
use tokio::sync::Mutex;

use super::repair::read_with_repairs;
use crate::api::admission::begin_store_wait;
use crate::gate::RecoveryGate;
use crate::node::Node;

/// Time for which a failed read answers the creates from its snapshot.
const FAILURE_LIFETIME: Duration = Duration::from_secs(5);

/// The latest failed read of each snapshot by its generation, with the time of its end. The lock is held
/// during a read, so that concurrent creates share one.
#[derive(Default)]
pub(super) struct FailedReads(Mutex<BTreeMap<LogIndex, (Instant, ApiError)>>);

/// Fails if the create of session `id` would start from `name`, and that is reported and not read intact.
pub(crate) async fn check_named_snapshot(
    node: &Node,
    name: &SnapshotName,
    id: &SessionId,
) -> Result<(), ApiError> {
    let find_report = || {
        node.read(|state| {
            let snapshot =
                state.require_snapshot(name).ok().filter(|_| state.get_session(id).is_none())?;
            Some((snapshot.clone(), snapshot.get_damage_report_index()?))
        })
    };
    node.read_linearizable(|_| ()).await?;
    if find_report().is_none() || is_bug_planted("r20_create_ignores_snapshot_damage") {
        return Ok(());
    }
    begin_store_wait()?;
    let mut failures = node.peer_reader.failed_reads.0.lock().await;
    let Some((snapshot, report_index)) = find_report() else { return Ok(()) };
    let entry = snapshot.get_source().entry;
    failures.retain(|_, (time, _)| node.runtime.now() - *time < FAILURE_LIFETIME);
    if let Some((_, error)) = failures.get(&entry) {
        return Err(error.clone());
    }
    if let Err(error) = read_named_snapshot(node, &snapshot).await {
        failures.insert(entry, (node.runtime.now(), error.clone()));
        return Err(error);
    }
    // After a failure the next create reads the snapshot again.
    node.propose(IntegrityCommand::ClearSnapshotDamage(entry, report_index)).await.ok();
    Ok(())
}

async fn read_named_snapshot(node: &Node, snapshot: &NamedSnapshot) -> Result<(), ApiError> {
    let to_error = |cause: &dyn std::fmt::Display| {
        let name = snapshot.get_name();
        ErrorCode::Unavailable
            .with_message(format_args!("snapshot {name} is reported as damaged: {cause}"))
    };
    let has_store = node.has_cluster_store().await;
    let engine = node.peer_reader.engine.get().filter(|_| has_store);
    let engine =
        engine.ok_or_else(|| to_error(&"this replica cannot read the cluster's object store"))?;
    let is_root = |state: &ClusterState| {
        state
            .require_snapshot(snapshot.get_name())
            .is_ok_and(|it| it.get_source() == snapshot.get_source())
    };
    let result = read_with_repairs(node, is_root, || engine.verify(snapshot.get_snapshot())).await;
    result.map_err(|error| to_error(&error))
}
