//! Binding the cluster to one object store.
//!
//! The cluster's store is the one that holds the marker of the committed id. Nodes neither upload to
//! another store nor declare its objects missing. So a wrong bucket or an unmounted volume delays
//! evictions and resumes, but kills no session.
//!
//! A copy of a bucket has its markers too. So the id is replaced whenever a second store may have
//! become involved: when a replica's address has changed, and in every restore of a backup. The new
//! marker is written only to a store that a majority of the replicas have just proved to use.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use sandplane_lifecycle::{
    BindingBasis, ClusterState, Command, SnapshotOrigin, StoreCommand, StoreId,
};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::StoreError;
use sandplane_snapshot::{SnapshotEngine, StallError};
use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::move_records::record_committed_move;
use super::store_move::{is_address_changed, may_majority_have_moved};
use super::store_witnesses::{find_replica_witnesses, is_address_recorded};
use crate::node::Node;

const MARKER_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A check that lasts this long is reported as a failure while it continues.
const SLOW_CHECK_DURATION: Duration = Duration::from_secs(15);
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
        "it lacks this cluster's {missing}, and this replica has used --accept-empty-store before; \
         check the endpoint and bucket, or if they are right and that is lost or deleted for good, \
         restart it with --accept-empty-store=N, where N is a positive integer that it has not used \
         last (used: {label})"
    )]
    AcceptanceUsed { missing: &'static str, label: String },
    #[error(
        "it has an earlier marker of this cluster, but not the current one; check the endpoint and \
         bucket, and if they are right, copy the current bucket's objects to it, or restore again \
         a backup that was restored with another bucket; --accept-empty-store gives up what it lacks"
    )]
    FormerStore,
    #[error(
        "{witness_count} of {replica_count} replicas have reached it, and binding the cluster to it \
         needs a majority; check the endpoint and bucket of each replica"
    )]
    NoMajority { witness_count: usize, replica_count: usize },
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
pub(crate) async fn maintain_store_binding(node: &Arc<Node>, engine: &SnapshotEngine) {
    let (mut has_failed, mut has_had_marker) = (false, false);
    loop {
        let mut check = Box::pin(ensure_store_binding(node, engine, &mut has_had_marker));
        let result = match node.runtime.timeout(SLOW_CHECK_DURATION, &mut check).await {
            Ok(result) => result,
            Err(_) => {
                node.recovery.is_store_failing.store(true, Ordering::Relaxed);
                has_failed = true;
                check.await
            }
        };
        let delay = match &result {
            Ok(()) => MARKER_CHECK_INTERVAL,
            Err(BindingError::State(error)) => {
                tracing::debug!(%error, "cannot check the object store's binding");
                BOUND_POLL_INTERVAL
            }
            // The other replicas of a new cluster may not know its id yet.
            Err(BindingError::NoMajority { .. }) if !has_failed => BOUND_POLL_INTERVAL,
            Err(error) => {
                tracing::warn!(%error, "cannot use the object store");
                MARKER_RETRY_DELAY
            }
        };
        let is_store_fault = result.as_ref().is_err_and(|error| {
            !matches!(error, BindingError::State(_) | BindingError::NoMajority { .. })
        });
        node.recovery.is_store_failing.store(has_failed && is_store_fault, Ordering::Relaxed);
        has_failed = result.is_err();
        node.runtime.sleep(delay).await;
    }
}

/// `has_had_marker` says whether this process has seen its store with the committed marker.
async fn ensure_store_binding(
    node: &Arc<Node>,
    engine: &SnapshotEngine,
    has_had_marker: &mut bool,
) -> Result<(), BindingError> {
    let (config, replica_id) = (&node.config, node.config.replica.id);
    let is_bound =
        |state: &ClusterState| is_address_recorded(node, state) && !state.is_store_id_from_backup();
    let is_acceptance_recorded = |state: &ClusterState| {
        state.get_used_store_acceptance(replica_id) == config.accept_empty_store.as_deref()
    };
    let has_marker = async |id: Option<StoreId>| {
        id.inspect(|&id| engine.set_store_id(id));
        engine.has_cluster_marker().await
    };
    // A replica that has not caught up can show an earlier binding.
    if node.replica.has_caught_up() && node.read(|it| is_bound(it) && is_acceptance_recorded(it)) {
        node.recovery.is_store_move_checked.store(true, Ordering::Relaxed);
        if has_marker(node.read(ClusterState::store_id)).await? {
            return Ok(());
        }
    }
    let state = node.read_linearizable(Clone::clone).await?;
    let end_move_check = || node.recovery.is_store_move_checked.store(true, Ordering::Relaxed);
    let record_acceptance = async || {
        let command = Command::Store(StoreCommand::RecordStoreAcceptance(
            replica_id,
            config.accept_empty_store.clone(),
        ));
        node.propose(command).await.map(drop)
    };
    if config.accept_empty_store.is_none() && !is_acceptance_recorded(&state) {
        record_acceptance().await?;
    }
    if !may_majority_have_moved(node, &state).await {
        end_move_check();
    }
    let has_marker = has_marker(state.store_id()).await?;
    *has_had_marker |= has_marker;
    let mut basis = BindingBasis::Marker;
    if !has_marker {
        end_move_check();
        if let Some(id) = state.store_id().filter(|_| is_bug_planted("r15_replica_marks_its_store"))
        {
            return Ok(engine.write_cluster_marker(id).await?);
        }
        let is_used = *has_had_marker || is_acceptance_recorded(&state);
        basis =
            match (check_store_contents(&state, engine).await, config.accept_empty_store.clone()) {
                (Err(BindingError::Missing(_) | BindingError::FormerStore), Some(_))
                    if !is_used =>
                {
                    BindingBasis::Acceptance
                }
                (Err(BindingError::Missing(missing)), Some(label)) => {
                    return Err(BindingError::AcceptanceUsed { missing, label });
                }
                (result, _) => result.map(|()| BindingBasis::Contents)?,
            };
    }
    if !has_marker || !is_bound(&state) {
        bind_store(node, engine, &state, basis).await?;
        *has_had_marker = true;
    }
    end_move_check();
    if config.accept_empty_store.is_some() && !is_acceptance_recorded(&state) {
        record_acceptance().await?;
    }
    Ok(())
}

/// Commits that this replica's store is the cluster's. It keeps the id of `state` only if the store
/// has the marker of that, and no other store can have it.
async fn bind_store(
    node: &Arc<Node>,
    engine: &SnapshotEngine,
    state: &ClusterState,
    basis: BindingBasis,
) -> Result<(), BindingError> {
    // One replica with a wrong setting must not move the cluster, even with `accept_empty_store`.
    let addresses = find_replica_witnesses(node, engine).await?;
    let is_move = addresses.iter().any(|(&id, address)| is_address_changed(state, id, address))
        && !is_bug_planted("r15_move_keeps_store_id");
    let is_unique = basis == BindingBasis::Marker && !is_move && !state.is_store_id_from_backup();
    let id = match state.store_id().filter(|_| is_unique) {
        Some(id) => id,
        None => {
            let id = generate_store_id(node, state);
            // The marker of `id` lets a repeated binding pass `check_store_contents` without an acceptance.
            if basis == BindingBasis::Acceptance
                && state.recovery_phase().is_some()
                && !state.has_backup_store_id()
            {
                engine.write_acceptance_marker().await?;
            }
            engine.write_cluster_marker(id).await?;
            id
        }
    };
    // A backup's addresses may be those of the right bucket, or of a cluster that still runs.
    if let Some(former_id) =
        state.store_id().filter(|_| is_move && state.recovery_phase().is_none())
    {
        let former_addresses: BTreeSet<_> = (addresses.iter())
            .filter_map(|(&id, address)| state.get_store_address(id).filter(|it| it != address))
            .map(str::to_owned)
            .collect();
        node.runtime.spawn_detached(record_committed_move(
            node.clone(),
            former_addresses,
            former_id,
            id,
        ));
    }
    node.propose(StoreCommand::BindStore(id, addresses, basis)).await?.map_err(|_| {
        ErrorCode::Unavailable.with_message("another replica has replaced the store id first")
    })?;
    if !is_unique {
        record_coverage(if is_move { "store_moved" } else { "store_bound" });
        let address = &node.config.store_address;
        tracing::info!(store = %id, address, "the cluster is bound to the object store");
    }
    Ok(())
}

/// Returns a random id that can replace that of `state`.
pub(crate) fn generate_store_id(node: &Node, state: &ClusterState) -> StoreId {
    // 53 bits are exact in every JSON parser.
    StoreId::replace(state.store_id(), node.runtime.random_u64() >> 11)
}

/// Fails unless a store that lacks the marker of the id of `state` holds what `state` records.
///
/// The marker of a release without store ids is not enough, because any replica may have written it.
async fn check_store_contents(
    state: &ClusterState,
    engine: &SnapshotEngine,
) -> Result<(), BindingError> {
    if let Some(id) = state.get_source_store_id() {
        return match state.recovery_phase().is_some() && engine.has_marker(id).await? {
            true => Ok(()),
            false if engine.has_store_id_marker().await? => Err(BindingError::FormerStore),
            false => Err(BindingError::Missing("marker")),
        };
    }
    if !state.may_have_stored_data() {
        return Ok(());
    }
    if !engine.has_any_marker().await? {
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
            state
                .apply(Term(1), LogIndex(index), Command::Recovery(RecoveryCommand::Recover(step)))
                .0
                .unwrap();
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
