//! Binding the cluster to one object store.
//!
//! The cluster's store is the one that holds the marker of the committed id. Nodes neither upload to
//! another store nor declare its objects missing. So a wrong bucket or an unmounted volume delays
//! evictions and resumes, but kills no session.
//!
//! A copy of a bucket has its markers too. So a replica's new address counts only once a replica with a
//! recorded one has proved to use the same store. Any other change is a move; see [`super::timelines`].

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use sandplane_archive::{Archive, ArchiveError};
use sandplane_lifecycle::{
    BindingBasis, ClusterState, SnapshotOrigin, StoreCommand, StoreId, TimelineId,
};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::StoreError;
use sandplane_snapshot::{SnapshotEngine, StallError};
use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::store_move::{is_address_changed, may_majority_have_moved};
use super::store_witnesses::{
    find_bound_witnesses, find_replica_witnesses, is_address_recorded, is_store_trusted,
};
use super::timelines::{MoveError, abandon_timeline, commit_timeline};
use super::unarchived_starts::check_unarchived_starts;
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
         is lost or deleted for good, give it up with --abandon-timeline {id}", id = format_timeline(*.1)
    )]
    Missing(&'static str, Option<TimelineId>),
    #[error(
        "it has an earlier marker of this cluster, but not the current one; check the endpoint and \
         bucket, or return to it and give up what it lacks with --abandon-timeline {0}"
    )]
    FormerStore(TimelineId),
    #[error("its timeline is sealed for a move; finish that with `fleet store open`")]
    Sealed,
    #[error(transparent)]
    Move(#[from] MoveError),
    #[error(
        "{witness_count} of {replica_count} replicas have reached it, and binding the cluster to it \
         needs a majority; check the endpoint and bucket of each replica"
    )]
    NoMajority { witness_count: usize, replica_count: usize },
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Read(#[from] StoreError),
    #[error(transparent)]
    Stalled(#[from] StallError),
    #[error(transparent)]
    State(#[from] ApiError),
}

fn format_timeline(timeline: Option<TimelineId>) -> String {
    timeline.map_or_else(|| "none".to_owned(), |timeline| timeline.to_string())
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

/// Returns whether this replica has a new store address that it has not tried to record yet. Only a peer
/// with a recorded address can confirm it, so a rolling restart must not continue.
pub(crate) fn has_unchecked_address(node: &Node) -> bool {
    let (id, address) = (node.config.replica.id, &node.config.store_address);
    !node.recovery.has_checked_store.load(Ordering::Relaxed)
        && node.read(|state| is_address_changed(state, id, address))
}

/// Checks this replica's store periodically, and binds the cluster to it when that is allowed.
pub(crate) async fn maintain_store_binding(node: &Arc<Node>, engine: &SnapshotEngine) {
    let mut has_failed = false;
    loop {
        let mut check = Box::pin(ensure_store_binding(node, engine));
        let result = match node.runtime.timeout(SLOW_CHECK_DURATION, &mut check).await {
            Ok(result) => result,
            Err(_) => {
                node.recovery.is_store_failing.store(true, Ordering::Relaxed);
                node.recovery.has_checked_store.store(true, Ordering::Relaxed);
                has_failed = true;
                check.await
            }
        };
        let has_verdict = !matches!(result, Err(BindingError::State(_)));
        node.recovery.has_checked_store.fetch_or(has_verdict, Ordering::Relaxed);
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
            !matches!(
                error,
                BindingError::State(_) | BindingError::NoMajority { .. } | BindingError::Sealed
            )
        });
        node.recovery.is_store_failing.store(has_failed && is_store_fault, Ordering::Relaxed);
        has_failed = result.is_err();
        // A new timeline has the addresses of only a majority.
        let (timeline, deadline) = (node.read(ClusterState::store_id), node.runtime.now() + delay);
        while node.runtime.now() < deadline && node.read(ClusterState::store_id) == timeline {
            node.runtime.sleep(BOUND_POLL_INTERVAL).await;
        }
    }
}

async fn ensure_store_binding(node: &Node, engine: &SnapshotEngine) -> Result<(), BindingError> {
    let is_bound = |state: &ClusterState| {
        is_address_recorded(node, state)
            && !state.is_store_id_from_backup()
            && get_pending_abandonment(node, state).is_none()
    };
    let has_marker = async |id: Option<StoreId>| {
        id.inspect(|&id| engine.set_store_id(id));
        engine.has_cluster_marker().await
    };
    let end_move_check = || node.recovery.is_store_move_checked.store(true, Ordering::Relaxed);
    // A replica that has not caught up can show an earlier binding.
    if node.replica.has_caught_up() && node.read(is_bound) {
        end_move_check();
        if has_marker(node.read(ClusterState::store_id)).await? {
            return Ok(());
        }
    }
    let mut state = node.read_linearizable(Clone::clone).await?;
    if !may_majority_have_moved(node, &state).await {
        end_move_check();
    }
    if let Some(timeline) = get_pending_abandonment(node, &state) {
        if is_store_trusted(&state) {
            return abandon_timeline(node, &state, timeline).await;
        }
        node.propose(StoreCommand::AbandonTimeline(timeline)).await?.ok();
        state = node.read(Clone::clone);
    }
    if state.is_replaying() && state.is_refusing_hosts() && state.get_archived_timeline().is_none()
    {
        return Err(ErrorCode::Unavailable.with_message("the recovery opens the timeline").into());
    }
    let mut basis = BindingBasis::Marker;
    if !has_marker(state.store_id()).await? {
        end_move_check();
        if let Some(id) = state.store_id().filter(|_| is_bug_planted("r15_replica_marks_its_store"))
        {
            return Ok(engine.write_cluster_marker(id).await?);
        }
        let is_abandoned = match state.get_source_store_id() {
            Some(timeline) => state.is_timeline_abandoned(timeline),
            None => node.config.abandoned_timeline.is_some(),
        };
        basis = match check_store_contents(&state, engine).await {
            Err(BindingError::Missing(..) | BindingError::FormerStore(_)) if is_abandoned => {
                BindingBasis::Acceptance
            }
            result => result.map(|()| BindingBasis::Contents)?,
        };
    }
    // Hosts that know the abandoned timeline refuse an earlier one.
    let is_outdated = state.store_id().is_some_and(|current| state.is_timeline_abandoned(current));
    if basis == BindingBasis::Marker && !state.is_store_id_from_backup() && !is_outdated {
        match record_address(node, engine, &state).await {
            // An import starts again in each store that it is given.
            Err(BindingError::Move(_)) if state.is_importing() => {}
            result => return result,
        }
    }
    check_unarchived_starts(node, engine, &state).await?;
    // One replica with a wrong setting must not choose the store.
    let addresses = find_replica_witnesses(node, engine).await?;
    let end = get_archived_log(node).await.find_end_past_damage().await?;
    // The hosts refuse an earlier timeline than theirs, which a lost archive no longer shows.
    let marked_timeline = match state.recovery_phase() {
        Some(_) => engine.find_latest_marker().await?,
        None => None,
    };
    let archived_timeline = end.map(|end| end.position.timeline);
    let known_timelines =
        [state.store_id(), state.get_abandoned_timeline(), archived_timeline, marked_timeline];
    let timeline = generate_timeline(node, known_timelines.into_iter().flatten().max());
    record_coverage("store_bound");
    commit_timeline(node, &state, timeline, addresses, basis).await
}

/// Returns this replica's `abandoned_timeline`, unless it has taken effect.
fn get_pending_abandonment(node: &Node, state: &ClusterState) -> Option<TimelineId> {
    node.config.abandoned_timeline.filter(|&abandoned| {
        state.store_id().is_some_and(|current| current <= abandoned)
            || (!is_store_trusted(state) && !state.is_timeline_abandoned(abandoned))
    })
}

/// Commits that this replica's store, which has the marker of `state`, is the cluster's and no copy.
async fn record_address(
    node: &Node,
    engine: &SnapshotEngine,
    state: &ClusterState,
) -> Result<(), BindingError> {
    if let Some(timeline) = state.store_id()
        && !is_address_recorded(node, state)
    {
        let addresses = find_bound_witnesses(node, engine, state).await?;
        let outcome = node.propose(StoreCommand::RecordAddresses(timeline, addresses)).await?;
        outcome.map_err(|refusal| ErrorCode::Unavailable.with_message(refusal))?;
    }
    Ok(())
}

/// Returns a random timeline that is later than `predecessor`.
pub(crate) fn generate_timeline(node: &Node, predecessor: Option<TimelineId>) -> TimelineId {
    // 53 bits are exact in every JSON parser.
    TimelineId::replace(predecessor, node.runtime.random_u64() >> 11)
}

/// Returns the archived log in this replica's store, once the cluster has an id.
pub(crate) async fn get_archived_log(node: &Node) -> &Archive {
    super::wait_for_engine(node).await;
    node.archived_log.get().expect("it is set before the engine")
}

/// Fails unless a store that lacks the marker of the id of `state` holds what `state` records.
///
/// The marker of a release without store ids is not enough, because any replica may have written it.
async fn check_store_contents(
    state: &ClusterState,
    engine: &SnapshotEngine,
) -> Result<(), BindingError> {
    if let Some(id) = state.get_source_store_id() {
        return match state.is_importing() && engine.has_marker(id).await? {
            true => Ok(()),
            false if engine.has_store_id_marker().await? => Err(BindingError::FormerStore(id)),
            false => Err(BindingError::Missing("marker", Some(id))),
        };
    }
    if !state.may_have_stored_data() {
        return Ok(());
    }
    if !engine.has_any_marker().await? {
        return Err(BindingError::Missing("marker", None));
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
    Err(BindingError::Missing("recorded snapshots", None))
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
            Err(BindingError::Missing(..)) => false,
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
