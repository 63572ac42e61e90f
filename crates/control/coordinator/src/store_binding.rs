//! Binding the cluster to one object store.
//!
//! Nodes neither upload to a store without the committed marker nor declare its objects missing. So
//! a wrong bucket or an unmounted volume delays evictions and resumes, but kills no session.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use sandplane_lifecycle::{ClusterState, Command, SnapshotOrigin, StoreId};
use sandplane_protocol::ApiError;
use sandplane_runtime::StoreError;
use sandplane_snapshot::{SnapshotEngine, StallError};
use sandplane_testpoint::{is_bug_planted, record_coverage};

use crate::node::Node;

const MARKER_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const MARKER_RETRY_DELAY: Duration = Duration::from_secs(1);
const UNBOUND_POLL_INTERVAL: Duration = Duration::from_millis(20);
const BOUND_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Number of sessions and templates whose objects are looked for before a store is adopted.
const SAMPLE_LENGTH: usize = 64;
const MAX_CONCURRENT_LISTINGS: usize = 16;

#[derive(Debug, thiserror::Error)]
pub(crate) enum BindingError {
    #[error(
        "it lacks this cluster's {0}; check the endpoint and bucket, or if they are right and that \
         is lost or deleted for good, restart one coordinator with --accept-empty-store"
    )]
    Missing(&'static str),
    #[error(
        "{claim_count} of {replica_count} replicas have reached it, and binding the cluster to it \
         needs a majority; check the endpoint and bucket of each replica"
    )]
    NoMajority { claim_count: usize, replica_count: usize },
    #[error(transparent)]
    Read(#[from] StoreError),
    #[error(transparent)]
    Stalled(#[from] StallError),
    #[error(transparent)]
    State(#[from] ApiError),
}

/// Returns the committed id of the cluster's store, once there is one.
pub(crate) async fn wait_for_store_id(node: &Node) -> StoreId {
    loop {
        if let Some(id) = node.read(ClusterState::store_id) {
            return id;
        }
        node.runtime.sleep(UNBOUND_POLL_INTERVAL).await;
    }
}

/// Gives `engines` each committed id.
pub(crate) async fn follow_store_id(node: &Node, engines: &[&SnapshotEngine]) {
    loop {
        let id = wait_for_store_id(node).await;
        engines.iter().for_each(|engine| engine.set_store_id(id));
        node.runtime.sleep(BOUND_POLL_INTERVAL).await;
    }
}

/// Checks this replica's store periodically, and binds the cluster to it when that is allowed.
pub(crate) async fn maintain_store_binding(node: &Node, engine: &SnapshotEngine) {
    let mut has_failed = false;
    loop {
        let result = ensure_store_binding(node, engine).await;
        match &result {
            // The first replica of a new cluster is always alone.
            Err(BindingError::NoMajority { .. }) if !has_failed => {}
            Err(error) => tracing::warn!(%error, "cannot use the object store"),
            Ok(()) => {}
        }
        has_failed = result.is_err();
        let delay = if has_failed { MARKER_RETRY_DELAY } else { MARKER_CHECK_INTERVAL };
        node.runtime.sleep(delay).await;
    }
}

async fn ensure_store_binding(node: &Node, engine: &SnapshotEngine) -> Result<(), BindingError> {
    let current_id = node.read(ClusterState::store_id);
    current_id.inspect(|&id| engine.set_store_id(id));
    if engine.has_cluster_marker().await? {
        return Ok(());
    }
    if let Some(id) = current_id.filter(|_| is_bug_planted("r15_replica_marks_its_store")) {
        return Ok(engine.write_cluster_marker(id).await?);
    }
    // One replica with a wrong setting must not move the cluster, even with `accept_empty_store`.
    let claim_count = engine.claim_store(node.config.replica.id).await?;
    let state = node.read_linearizable(Clone::clone).await?;
    if state.store_id() != current_id {
        return Ok(());
    }
    if !node.config.accept_empty_store {
        check_store_contents(&state, engine).await?;
    }
    let replica_count = node.config.replica.peers.len();
    if claim_count <= replica_count / 2 {
        return Err(BindingError::NoMajority { claim_count, replica_count });
    }
    let id = create_store_id(node, current_id);
    engine.write_cluster_marker(id).await?;
    // A refusal means that another replica was first.
    if node.propose(Command::BindStore(id)).await?.is_ok() {
        record_coverage("store_bound");
        tracing::info!(store = %id, "the cluster is bound to the object store");
    }
    Ok(())
}

/// Returns a random id that can replace `current_id`.
pub(crate) fn create_store_id(node: &Node, current_id: Option<StoreId>) -> StoreId {
    // 53 bits are exact in every JSON parser.
    StoreId::replace(current_id, node.runtime.random_u64() >> 11)
}

/// Fails unless `state` has no store id, and the store holds what `state` records.
///
/// The marker of a release without store ids is not enough, because any replica may have written it.
async fn check_store_contents(
    state: &ClusterState,
    engine: &SnapshotEngine,
) -> Result<(), BindingError> {
    if state.store_id().is_none() && !state.may_have_stored_data() {
        return Ok(());
    }
    if state.store_id().is_some() || !engine.has_any_marker().await? {
        return Err(BindingError::Missing("marker"));
    }
    let sample = sample_owners(state);
    let lookups = stream::iter(sample.clone()).map(async |origin| match &origin {
        SnapshotOrigin::Session { session, .. } if engine.has_tombstone(session).await? => Ok(true),
        _ => Ok::<_, BindingError>(engine.has_owner_objects(&origin).await?),
    });
    let results: Vec<_> = lookups.buffered(MAX_CONCURRENT_LISTINGS).try_collect().await?;
    let found_count = results.iter().filter(|&&is_found| is_found).count();
    if found_count >= (sample.len() / 2 + 1).min(sample.len()) {
        return Ok(());
    }
    // Every session of a backup may have been deleted since, but no template. An object of some session
    // is no evidence, because those releases saved to any store that a replica had marked.
    let is_template = |origin: &SnapshotOrigin| matches!(origin, SnapshotOrigin::Template { .. });
    let has_template = sample.iter().zip(results).any(|(it, is_found)| is_found && is_template(it));
    if state.recovery_phase().is_some() && (has_template || engine.has_store_id_marker().await?) {
        return Ok(());
    }
    Err(BindingError::Missing("recorded snapshots"))
}

/// Returns evenly spaced writers of the recorded templates and snapshots that are not damaged.
fn sample_owners(state: &ClusterState) -> Vec<SnapshotOrigin> {
    let templates = state.templates().filter(|it| !state.is_template_damaged(&it.name));
    let sessions = state.list_sessions(None, None, None).filter_map(|session| {
        Some(session.saved().filter(|saved| !saved.is_corrupt())?.snapshot.origin.clone())
    });
    let origins: Vec<_> = templates.map(|it| it.snapshot.origin.clone()).chain(sessions).collect();
    let step = origins.len().div_ceil(SAMPLE_LENGTH).max(1);
    origins.into_iter().step_by(step).collect()
}

#[cfg(test)]
mod tests {
    use sandplane_lifecycle::*;
    use sandplane_runtime_sim::{MachineConfig, SimStore, Simulation, StoreConfig};
    use sandplane_snapshot::{EngineConfig, format_session_prefix};

    use super::*;

    /// Returns a restored backup without a store id, whose only saved session is `early`.
    fn create_restored_state(has_template: bool) -> ClusterState {
        let (size, manifest) = (VmSize::DEFAULT, ManifestDigest::new(1, [1; 32]));
        let session: SessionId = "early".parse().unwrap();
        let id = SnapshotId { vm: VmId(1), incarnation: Incarnation(1), sequence: 1 };
        let origin = SnapshotOrigin::Session { session: session.clone(), id };
        let name = "base".parse().unwrap();
        let template = has_template.then(|| SnapshotRef {
            origin: SnapshotOrigin::Template { name, upload_id: 1, platform: None },
            manifest: manifest.clone(),
        });
        let found = FoundSnapshot { snapshot: SnapshotRef { origin, manifest }, size, template };
        let mut state = ClusterState::default();
        state.mark_restored();
        let steps = [
            RecoveryStep::Begin { unix_micros: 0, lease_duration: Duration::ZERO },
            RecoveryStep::RecordSnapshots {
                unix_millis: 0,
                sessions: vec![(session, Some(found))],
            },
        ];
        for (index, step) in (1..).zip(steps) {
            state.apply(Term(1), LogIndex(index), Command::Recover(step)).0.unwrap();
        }
        state.mark_restored();
        state
    }

    #[test]
    fn backup_whose_sessions_were_deleted_accepts_only_a_store_that_was_bound_since() {
        let simulation = Simulation::new(0);
        let store = SimStore::new(&simulation, StoreConfig::default()).unwrap();
        let client = store.connect(&simulation.add_machine("replica", MachineConfig::default()));
        let runtime = simulation.start_process("replica").runtime();
        let cluster: ClusterId = "blue".parse().unwrap();
        let engine = SnapshotEngine::new(runtime, client, cluster.clone(), EngineConfig::default());
        let is_accepted = async |has_template| match check_store_contents(
            &create_restored_state(has_template),
            &engine,
        )
        .await
        {
            Ok(()) => true,
            Err(BindingError::Missing(_)) => false,
            Err(error) => panic!("{error}"),
        };
        let insert_manifest = |id: &str| {
            let prefix = format_session_prefix(&cluster, &id.parse().unwrap());
            let key = format!("{prefix}1-1-1/{}.manifest", "0".repeat(32));
            store.insert_object(&key, "manifest".into());
        };
        simulation.block_on(async {
            assert!(!is_accepted(false).await, "an empty store");
            engine.write_cluster_marker(StoreId::FIRST).await.unwrap();
            assert!(is_accepted(false).await, "the marker of a store id");
            let [key] = store.list_keys().try_into().unwrap();
            store.remove_object(&key);
            let root = key.split_once("/stores/").unwrap().0;
            store.insert_object(&format!("{root}/cluster-marker"), "sandplane cluster blue".into());
            insert_manifest("late");
            assert!(!is_accepted(false).await, "a released marker and another session");
            insert_manifest("early");
            assert!(is_accepted(false).await, "the recorded session");
            assert!(!is_accepted(true).await, "the recorded template is missing");
        });
    }
}
