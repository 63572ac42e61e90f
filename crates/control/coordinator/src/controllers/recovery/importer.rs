//! The recovery of a cluster whose bucket has no usable archive, from a backup and the store's listings.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use sandplane_lifecycle::{
    ClusterState, HostId, Instant, LeaseState, RecoveryCommand, RecoveryPhase, RecoveryStep,
    Refusal, ResumeOptions, SearchResult, Session, SessionId, SnapshotRef, StoreId, TemplateName,
};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::Backoff;
use sandplane_snapshot::{
    ListedSession, RemovalRecord, RestoreError, SnapshotEngine, StallError, check_listable_name,
};
use sandplane_testpoint::is_bug_planted;

use super::store_binding::{BindingError, wait_for_store_id};
use super::store_witnesses::{check_host_witnesses, check_replica_store};
use super::{
    MAX_RETRY_DELAY, POLL_INTERVAL, STORE_TIMEOUT, choose_counter_floor, get_adoption_period,
    read_recovered_state, wait_for_engine,
};
use crate::api::admission::begin_store_wait;
use crate::catalog_records::recover_catalog;
use crate::node::Node;

const MAX_CONCURRENT_SEARCHES: usize = 64;
const MAX_SESSIONS_PER_COMMAND: usize = 256;
const MAX_REMOVALS_PER_COMMAND: usize = 1024;

#[derive(Debug, thiserror::Error)]
pub(crate) enum RecoveryError {
    #[error("the object store has no marker of this cluster; check its endpoint and bucket")]
    MarkerMissing,
    #[error("this replica's object store may be a copy of the cluster's: {0}")]
    PossibleCopy(#[from] BindingError),
    #[error(
        "{denial_count} of {host_count} hosts use another object store than the replicas; check the \
         endpoint and bucket of each, since the cluster may have moved after the backup"
    )]
    HostsUseOtherStore { denial_count: usize, host_count: usize },
    #[error(
        "only {witness_count} of {host_count} hosts have confirmed that they use the replicas' object \
         store; the others or their stores have not answered, so repair or stop those hosts"
    )]
    HostsUnconfirmed { witness_count: usize, host_count: usize },
    #[error(
        "no host holds a lease, so none can confirm the replicas' object store; start the hosts"
    )]
    NoHostWitness,
    #[error("host {0} holds a lease, but has not reported its VMs; repair or stop its agent")]
    HostUnreported(HostId),
    #[error(
        "host {host} knows the cluster's store {id}, whose marker the replicas' object store lacks; \
         check the endpoint and bucket of each node, since the cluster may have moved after the backup"
    )]
    TrustedMarkerMissing { host: HostId, id: StoreId },
    #[error(
        "host {host} holds a lease, but has not reported which store id it knows; make it reachable \
         from the replicas, repair its disk, or stop it"
    )]
    TrustedIdUnknown { host: HostId },
    #[error(
        "the replicas' object store records that the cluster has moved to store {id}, whose marker it \
         lacks; give each node the endpoint and bucket from after that move, or, if the cluster has \
         given up that move and returned to this bucket, pass --abandon-timeline {id}"
    )]
    StoreMoved { id: StoreId },
    #[error("the object store has not answered within {STORE_TIMEOUT:?}")]
    Timeout,
    #[error(transparent)]
    List(#[from] StallError),
    #[error(transparent)]
    ReadManifest(#[from] RestoreError),
    #[error(transparent)]
    Commit(#[from] ApiError),
    #[error(transparent)]
    Refused(#[from] Refusal),
}

/// Repeats a confirmation that the recovery has deferred, while the snapshot of an adopted VM waits for it.
///
/// An `Expired` host delays it by at most the adoption period from the first VM. That host may be about to start,
/// and be the only one that knows of a move, but an unrecorded snapshot is lost with its host.
pub(super) async fn confirm_store_for_adopted_vms(node: &Node) {
    let (mut deadline, host_timeout) = (None, get_adoption_period(node));
    let mut is_due = |state: &ClusterState| {
        let now = node.runtime.now();
        state.hosts().any(|host| host.vm_count() > 0)
            && (now >= *deadline.get_or_insert(now + host_timeout)
                || state.hosts().all(|host| host.lease().state != LeaseState::Expired))
    };
    let mut backoff = Backoff::new(POLL_INTERVAL, MAX_RETRY_DELAY);
    while node.read(|state| state.get_unconfirmed_store_id().is_some() && !state.is_replaying()) {
        if node.read(&mut is_due)
            && let Err(error) = check_host_witnesses(node).await
        {
            tracing::warn!(%error, "the object store is unconfirmed, so adopted VMs are kept; retrying");
            backoff.wait(&node.runtime).await;
        }
        node.runtime.sleep(POLL_INTERVAL).await;
    }
}

/// Performs the step that ends `phase`, which this replica first saw at `start_time`.
pub(super) async fn finish_phase(
    node: &Node,
    engine: &SnapshotEngine,
    phase: RecoveryPhase,
    start_time: Instant,
) -> Result<(), RecoveryError> {
    let step = match phase {
        RecoveryPhase::Restored => {
            while node.read(ClusterState::is_store_id_from_backup) {
                node.runtime.sleep(POLL_INTERVAL).await;
            }
            engine.set_store_id(wait_for_store_id(node).await);
            check_marker(engine).await?;
            let stored_floor = engine.list_counter_floors().await?.pop_last().unwrap_or(0);
            let floor = choose_counter_floor(node, stored_floor);
            // The search orders tombstones and manifests by these floors.
            engine.write_counter_floor(floor).await?;
            RecoveryStep::Begin {
                unix_micros: floor,
                lease_duration: node.config.timeouts.lease_duration,
            }
        }
        RecoveryPhase::Reconciling { .. } => {
            match check_host_witnesses(node).await {
                // The first create, delete, rollback or adopted VM repeats the check.
                Err(RecoveryError::NoHostWitness) => {}
                result => result?,
            }
            search_store(node, engine).await?;
            record_missing_builds(node, engine).await?;
            RecoveryStep::StartAdoption
        }
        _ => {
            node.runtime.sleep_until(start_time + get_adoption_period(node)).await;
            if let Some(host) = node.read(|state| Some(state.find_unreported_host()?.id().clone()))
            {
                return Err(RecoveryError::HostUnreported(host));
            }
            RecoveryStep::Finish
        }
    };
    node.propose(RecoveryCommand::Recover(step)).await??;
    Ok(())
}

pub(crate) async fn check_marker(engine: &SnapshotEngine) -> Result<(), RecoveryError> {
    engine.read_cluster_marker().await?.then_some(()).ok_or(RecoveryError::MarkerMissing)
}

/// Records what the store has of every session that is in it or in the state.
async fn search_store(node: &Node, engine: &SnapshotEngine) -> Result<(), RecoveryError> {
    check_marker(engine).await?;
    recover_catalog(node, engine).await?;
    let state = node.read(Clone::clone);
    let mut unlisted_ids: BTreeSet<_> =
        state.list_sessions(None, None, None).map(|session| session.id().clone()).collect();
    let is_missing = |name: &TemplateName| state.templates().all(|it| it.name != *name);
    for template in engine.read_template_records(is_missing).await? {
        // The record outlives its build.
        let (name, upload_id) = template.get_upload();
        if state.is_upload_abandoned(name, upload_id) {
            continue;
        }
        node.propose(RecoveryCommand::Recover(RecoveryStep::RecordTemplate(template.into())))
            .await??;
    }
    let (floors, region_key) = &engine.list_restore_records().await?;
    if let Some(key) = region_key {
        let (id, region) = engine.read_region_record(key).await?;
        node.propose(RecoveryCommand::Recover(RecoveryStep::RecordRegion(id, region))).await??;
    }
    import_removals(node, engine).await?;
    let hints = engine.read_record_hints().await?.into_iter();
    let hints: BTreeMap<_, _> = hints.map(|hint| (hint.session.clone(), hint)).collect();
    let hints = Mutex::new(hints);
    let search_session = async |mut listed: ListedSession| {
        for hint in engine.read_rollback_hints(&mut listed).await? {
            let mut hints = hints.lock();
            let entry = hints.entry(listed.id.clone());
            entry.and_modify(|merged| merged.merge_or_replace_hint(&hint)).or_insert(hint);
        }
        let (record, hint) = (state.get_session(&listed.id), hints.lock().get(&listed.id).cloned());
        listed.retain_manifests(|id| {
            let is_discarded = record.as_ref().is_some_and(|it| it.is_capture_discarded(id))
                || hint.as_ref().is_some_and(|it| it.is_capture_discarded(id));
            !is_discarded || record.as_ref().is_some_and(|it| it.saved_id() == Some(id))
        });
        let result = engine.find_newest_snapshot(&listed, floors).await?;
        Ok::<_, RestoreError>((listed.id, result))
    };
    let mut groups = pin!(engine.list_stored_sessions());
    while let Some(mut group) = groups.try_next().await? {
        // A tombstone alone needs no record: it is looked up when its id is used.
        group.retain(|session| session.has_objects() || state.get_record(&session.id).is_some());
        for session in &group {
            unlisted_ids.remove(&session.id);
        }
        let searches = stream::iter(group).map(&search_session);
        let results = searches.buffered(MAX_CONCURRENT_SEARCHES).try_collect().await?;
        record_results(node, results).await?;
    }
    let search_unlisted = async |id: SessionId| match check_listable_name(id.as_str()) {
        Ok(()) => Ok((id, SearchResult::NoManifest)),
        Err(_) => search_session(engine.list_stored_session(id).await?).await,
    };
    let searches = stream::iter(unlisted_ids).map(search_unlisted);
    let results = searches.buffered(MAX_CONCURRENT_SEARCHES).try_collect().await?;
    check_marker(engine).await?;
    record_results(node, results).await?;
    for batch in Vec::from_iter(hints.into_inner().into_values()).chunks(MAX_SESSIONS_PER_COMMAND) {
        node.propose(RecoveryCommand::Recover(RecoveryStep::ApplyHints(batch.to_vec()))).await??;
    }
    Ok(())
}

/// Unregisters the builds that were collected after the backup. The bucket has no record of that.
async fn record_missing_builds(node: &Node, engine: &SnapshotEngine) -> Result<(), RecoveryError> {
    if !node.read(ClusterState::has_version6_rules) {
        return Ok(());
    }
    let builds: Vec<_> = node
        .read(|state| state.templates().map(|it| (it.name.clone(), it.snapshot.clone())).collect());
    let look_up = async |(name, snapshot): (TemplateName, SnapshotRef)| {
        Ok::<_, StallError>((!engine.has_template_manifest(&snapshot).await?).then_some(name))
    };
    let lookups = stream::iter(builds).map(look_up).buffered(MAX_CONCURRENT_SEARCHES);
    let names = Vec::from_iter(lookups.try_collect::<Vec<_>>().await?.into_iter().flatten());
    for batch in names.chunks(MAX_REMOVALS_PER_COMMAND) {
        check_marker(engine).await?;
        let step = RecoveryStep::RecordMissingBuilds(batch.to_vec());
        node.propose(RecoveryCommand::Recover(step)).await??;
    }
    Ok(())
}

async fn import_removals(node: &Node, engine: &SnapshotEngine) -> Result<(), RecoveryError> {
    for batch in engine.list_removal_records().await?.chunks(MAX_REMOVALS_PER_COMMAND) {
        let (mut tenants, mut keys) = (Vec::new(), Vec::new());
        for record in batch.iter().cloned() {
            match record {
                RemovalRecord::Key(hash) => keys.push(hash),
                RemovalRecord::Tenant(name) => tenants.push(name),
            }
        }
        node.propose(RecoveryCommand::Recover(RecoveryStep::RecordRemovals(tenants, keys)))
            .await??;
    }
    Ok(())
}

async fn record_results(
    node: &Node,
    results: Vec<(SessionId, SearchResult)>,
) -> Result<(), RecoveryError> {
    let unix_millis = node.runtime.wall_time().as_millisecond();
    for batch in results.chunks(MAX_SESSIONS_PER_COMMAND) {
        let step = RecoveryStep::RecordSearch { unix_millis, sessions: batch.to_vec() };
        node.propose(RecoveryCommand::Recover(step)).await??;
    }
    Ok(())
}

/// Lists the objects of `id` in the cluster's store. Fails after a `STORE_TIMEOUT` without a new page.
pub(crate) async fn list_session(
    node: &Node,
    id: &SessionId,
) -> Result<ListedSession, RecoveryError> {
    let has_new_page = AtomicBool::new(false);
    let report_page = || has_new_page.store(true, Ordering::Relaxed);
    let mut list = pin!(async {
        let engine = wait_for_engine(node).await;
        // The first start after an upgrade binds the store.
        engine.set_store_id(wait_for_store_id(node).await);
        let listing =
            async { Ok(engine.list_stored_session_with_progress(id.clone(), report_page).await?) };
        Ok::<_, RecoveryError>(futures::try_join!(listing, check_marker(engine))?.0)
    });
    let listed = loop {
        match node.runtime.timeout(STORE_TIMEOUT, &mut list).await {
            Ok(result) => break result?,
            Err(_) if has_new_page.swap(false, Ordering::Relaxed) => {}
            Err(_) => return Err(RecoveryError::Timeout),
        }
    };
    check_replica_store(node, wait_for_engine(node).await).await?;
    Ok(listed)
}

/// Lists a session whose saves the recovery may lack, or one with an unrecorded capture, again if
/// a resume with `options` would accept its state or find it dead.
/// A manifest that the recovery's listing omitted would otherwise be collected after the rollback.
/// Before an acceptance it also voids the tombstones that may still arrive from the lost cluster.
pub(crate) async fn prepare_recovered_session(
    node: &Node,
    id: &SessionId,
    options: &ResumeOptions,
) -> Result<(), ApiError> {
    let session = match options.allow_rollback {
        true => read_recovered_state(node).await?.get_session(id),
        false => node.read(|state| state.get_session(id)),
    };
    let session = session
        .filter(|session| session.needs_search() || session.get_unrecorded_capture().is_some());
    let Some(session) = session else { return Ok(()) };
    let is_accepted = options.allow_rollback && options.epoch == Some(session.epoch());
    let prepare = async {
        if (is_accepted || session.dead_reason().is_some())
            && !is_bug_planted("r14_rollback_trusts_first_listing")
        {
            search_recovered_session(node, &session).await?;
        }
        if is_accepted && session.is_unverified() {
            check_host_witnesses(node).await?;
            let (engine, floor) =
                (wait_for_engine(node).await, node.read(ClusterState::get_counter_floor));
            engine.write_live_note(id, floor).await?;
        }
        Ok::<_, RecoveryError>(())
    };
    if is_accepted || session.dead_reason().is_some() {
        begin_store_wait()?;
    }
    // The box keeps the future of an ordinary resume small.
    Box::pin(prepare).await.map_err(|error| {
        ErrorCode::Unavailable
            .with_message(format_args!("cannot continue the recovered session {id}: {error}"))
    })
}

async fn search_recovered_session(node: &Node, session: &Session) -> Result<(), RecoveryError> {
    let mut listed = list_session(node, session.id()).await?;
    let (engine, state) = (wait_for_engine(node).await, node.read(Clone::clone));
    if !is_bug_planted("r14_rollback_trusts_listings") {
        let lookup =
            node.runtime.timeout(STORE_TIMEOUT, engine.add_unlisted_manifests(&mut listed));
        lookup.await.map_err(|_| RecoveryError::Timeout)??;
    }
    listed.retain_manifests(|id| match session.is_unverified() {
        true => state.is_capture_recoverable(session, id),
        false => Some(id) == session.get_unrecorded_capture(),
    });
    let result = engine.find_newest_manifest(&listed).await?;
    if result != SearchResult::NoManifest {
        // As with a host's report, the manifest may be in a former bucket, and its record can retire a VM.
        check_host_witnesses(node).await?;
        let (session, unix_millis) = (listed.id, node.runtime.wall_time().as_millisecond());
        node.propose(RecoveryCommand::RecordLateSearch { session, unix_millis, result }).await??;
    }
    Ok(())
}

/// Stores that a rollback has continued on the VM that now serves `id`. Until that VM's next manifest says
/// so, an import without this hint would replace it with a discarded VM that has a higher id. So the rollback
/// is not confirmed without it.
pub(crate) async fn store_rollback_hint(node: &Node, id: &SessionId) -> Result<(), ApiError> {
    let Some(hint) = node.read(|state| state.get_session(id)?.get_rollback_hint()) else {
        return Ok(());
    };
    begin_store_wait()?;
    let write = async { wait_for_engine(node).await.write_record_hint(&hint).await };
    let error = match node.runtime.timeout(STORE_TIMEOUT, write).await {
        Ok(Ok(())) => return Ok(()),
        _ if is_bug_planted("r14_rollback_precedes_hint") => return Ok(()),
        Ok(Err(error)) => error.into(),
        Err(_) => RecoveryError::Timeout,
    };
    Err(ErrorCode::Unavailable.with_message(format_args!(
        "cannot store the rollback of session {id}: {error}; repeat the resume with allow_rollback"
    )))
}
