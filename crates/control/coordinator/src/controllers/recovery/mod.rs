//! Driving the recovery from a backup. [`sandplane_lifecycle::RecoveryPhase`] describes its steps.

mod gate;
pub(crate) mod host_stores;
pub(crate) mod log_check;
pub(crate) mod record_hints;
pub(crate) mod restart;
pub(crate) mod store_binding;
pub(crate) mod store_move;
pub(crate) mod store_records;
pub(crate) mod store_witnesses;
pub(crate) mod timelines;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use sandplane_consensus::{Backup, FormatError};
use sandplane_lifecycle::{
    ClusterState, HostId, LeaseState, RecoveryCommand, RecoveryPhase, RecoveryStep, Refusal,
    ResumeOptions, SearchResult, Session, SessionId, StoreId, TemplateName,
};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::Backoff;
use sandplane_snapshot::{
    ListedSession, RestoreError, SnapshotEngine, StallError, check_listable_name,
};
use sandplane_testpoint::is_bug_planted;

use self::host_stores::HostChallenges;
use self::log_check::LogCheck;
use self::restart::restart_outdated_recovery;
use self::store_binding::{BindingError, wait_for_store_id};
use self::store_witnesses::{check_host_witnesses, check_replica_store};
pub(crate) use crate::STORE_TIMEOUT;
use crate::node::Node;
use crate::state_machine::ReplicatedState;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// Covers the retry delay of a host that has yet to register.
const MIN_ADOPTION_PERIOD: Duration = Duration::from_secs(2);
/// Time for which only the leader performs a step.
const FOLLOWER_DELAY: Duration = Duration::from_secs(30);
const MAX_CONCURRENT_SEARCHES: usize = 64;
const MAX_SESSIONS_PER_COMMAND: usize = 256;

/// What this replica has found out about its log and its object store.
#[derive(Default)]
pub(crate) struct RecoveryState {
    /// Whether this replica has found that its store address begins no move, or has committed that move.
    is_store_move_checked: AtomicBool,
    /// Whether this replica's latest two checks of its object store have failed, or one gets no answer.
    pub(crate) is_store_failing: AtomicBool,
    host_challenges: HostChallenges,
    /// Read it with [`Node::get_log_check`].
    log_check: Mutex<Arc<LogCheck>>,
}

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

/// Verifies and decodes the response of `GET /v1/backup`.
pub fn decode_backup(bytes: &[u8]) -> Result<ClusterState, FormatError> {
    Ok(Backup::<ReplicatedState>::decode(bytes)?.state.0)
}

/// Returns a backup whose state refuses everything until it is recovered.
pub(crate) fn mark_backup_restored(bytes: Bytes) -> Result<Bytes, FormatError> {
    let mut backup = Backup::<ReplicatedState>::decode(&bytes)?;
    let describe = |cause| FormatError::Malformed(format!("its state is inconsistent: {cause}"));
    backup.state.0.check_backup().map_err(describe)?;
    backup.state.0.mark_restored();
    Ok(backup.encode())
}

/// Returns a linearizable state whose sessions clients may see.
pub(crate) async fn read_recovered_state(node: &Node) -> Result<ClusterState, ApiError> {
    let state = node.read_linearizable(Clone::clone).await?;
    match state.recovery_phase() {
        None => Ok(state),
        Some(_) => Err(ErrorCode::Unavailable.with_message(Refusal::Recovering)),
    }
}

/// Performs each step until no recovery is in progress. A follower joins in once the step is overdue,
/// because the leader may be cut off from the store.
///
/// Every replica times the phases from when it first sees them, which is after they began. A step
/// that several replicas perform is harmless: it is checked against the phase when applied.
pub(crate) async fn run_recovery(node: &Node, engine: &SnapshotEngine) {
    let timeouts = &node.config.timeouts;
    let adoption_period = timeouts.silence_before(LeaseState::Suspect).max(MIN_ADOPTION_PERIOD);
    let get_phase = || node.read(ClusterState::recovery_phase);
    while let Some(phase) = get_phase() {
        // A repeated recovery can reach the same phase between two polls.
        let floor = node.read(ClusterState::get_counter_floor);
        let is_phase_current =
            || Some(phase) == get_phase() && node.read(ClusterState::get_counter_floor) == floor;
        let delay = match phase {
            RecoveryPhase::Restored => Duration::ZERO,
            RecoveryPhase::Reconciling { .. }
                if is_bug_planted("r14_restore_ignores_old_leases") =>
            {
                Duration::ZERO
            }
            RecoveryPhase::Reconciling { lease_duration } => {
                timeouts.with_lease_duration(lease_duration).silence_before(LeaseState::Expired)
            }
            RecoveryPhase::Adopting => adoption_period,
        };
        tracing::info!(?phase, ?delay, "recovering from a backup");
        let due_at = node.runtime.now() + delay;
        let mut backoff = Backoff::new(POLL_INTERVAL, MAX_RETRY_DELAY);
        while is_phase_current() {
            let awaits_host = || {
                phase == RecoveryPhase::Adopting
                    && node.read(|state| state.find_unreported_host().is_some())
            };
            let start_at =
                due_at + node.replica.leader_term().map_or(FOLLOWER_DELAY, |_| Duration::ZERO);
            if node.runtime.now() < start_at || awaits_host() {
                node.runtime.sleep(POLL_INTERVAL).await;
                continue;
            }
            let wait_for_next_phase = async {
                while is_phase_current() {
                    node.runtime.sleep(POLL_INTERVAL).await;
                }
            };
            let step = pin!(finish_phase(node, engine, phase));
            if let Either::Left((Err(error), _)) = select(step, pin!(wait_for_next_phase)).await
                && is_phase_current()
            {
                tracing::warn!(?phase, %error, "recovery step failed; retrying");
                backoff.wait(&node.runtime).await;
            }
        }
        if get_phase().is_none() {
            tracing::info!("recovery finished; every recovered session requires a rollback");
        }
    }
    confirm_store_for_adopted_vms(node, adoption_period).await;
}

/// Repeats a confirmation that the recovery has deferred, while the snapshot of an adopted VM waits for it.
///
/// An `Expired` host delays it by at most `host_timeout` from the first VM. That host may be about to start,
/// and be the only one that knows of a move, but an unrecorded snapshot is lost with its host.
async fn confirm_store_for_adopted_vms(node: &Node, host_timeout: Duration) {
    let mut deadline = None;
    let mut is_due = |state: &ClusterState| {
        let now = node.runtime.now();
        state.hosts().any(|host| host.vm_count() > 0)
            && (now >= *deadline.get_or_insert(now + host_timeout)
                || state.hosts().all(|host| host.lease().state != LeaseState::Expired))
    };
    let mut backoff = Backoff::new(POLL_INTERVAL, MAX_RETRY_DELAY);
    while node.read(ClusterState::get_unconfirmed_store_id).is_some() {
        if node.read(&mut is_due)
            && let Err(error) = check_host_witnesses(node).await
        {
            tracing::warn!(%error, "the object store is unconfirmed, so adopted VMs are kept; retrying");
            backoff.wait(&node.runtime).await;
        }
        node.runtime.sleep(POLL_INTERVAL).await;
    }
}

async fn finish_phase(
    node: &Node,
    engine: &SnapshotEngine,
    phase: RecoveryPhase,
) -> Result<(), RecoveryError> {
    if phase != RecoveryPhase::Restored && restart_outdated_recovery(node, engine).await? {
        return Ok(());
    }
    let step = match phase {
        RecoveryPhase::Restored => {
            while node.read(ClusterState::is_store_id_from_backup) {
                node.runtime.sleep(POLL_INTERVAL).await;
            }
            engine.set_store_id(wait_for_store_id(node).await);
            RecoveryStep::Begin {
                unix_micros: reserve_counter_floor(node, engine).await?,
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
            RecoveryStep::StartAdoption
        }
        RecoveryPhase::Adopting => RecoveryStep::Finish,
    };
    node.propose(RecoveryCommand::Recover(step)).await??;
    Ok(())
}

pub(crate) async fn check_marker(engine: &SnapshotEngine) -> Result<(), RecoveryError> {
    engine.read_cluster_marker().await?.then_some(()).ok_or(RecoveryError::MarkerMissing)
}

/// Returns a value above every counter of the cluster, once later restores can see it.
async fn reserve_counter_floor(node: &Node, engine: &SnapshotEngine) -> Result<u64, RecoveryError> {
    check_marker(engine).await?;
    let stored_floor = engine.list_counter_floors().await?.pop_last().unwrap_or(0);
    let unix_micros = node.runtime.wall_time().as_microsecond().try_into().unwrap_or(0);
    let floor = node.read(Clone::clone).choose_counter_floor(unix_micros, stored_floor);
    engine.write_counter_floor(floor).await?;
    Ok(floor)
}

/// Records what the store has of every session that is in it or in the state.
async fn search_store(node: &Node, engine: &SnapshotEngine) -> Result<(), RecoveryError> {
    check_marker(engine).await?;
    let state = node.read(Clone::clone);
    let mut unlisted_ids: BTreeSet<_> =
        state.list_sessions(None, None, None).map(|session| session.id().clone()).collect();
    let is_missing = |name: &TemplateName| state.templates().all(|it| it.name != *name);
    for template in engine.read_template_records(is_missing).await? {
        node.propose(RecoveryCommand::Recover(RecoveryStep::RecordTemplate(template.into())))
            .await??;
    }
    let floors = &engine.list_counter_floors().await?;
    let hints = engine.read_record_hints().await?.into_iter();
    let hints: BTreeMap<_, _> = hints.map(|hint| (hint.session.clone(), hint)).collect();
    let search_session = async |mut listed: ListedSession| {
        let (record, hint) = (state.get_session(&listed.id), hints.get(&listed.id));
        listed.retain_manifests(|id| {
            let is_discarded = record.as_ref().is_some_and(|it| it.is_capture_discarded(id))
                || hint.is_some_and(|it| it.is_capture_discarded(id));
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
    for batch in Vec::from_iter(hints.into_values()).chunks(MAX_SESSIONS_PER_COMMAND) {
        node.propose(RecoveryCommand::Recover(RecoveryStep::ApplyHints(batch.to_vec()))).await??;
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

pub(crate) async fn wait_for_engine(node: &Node) -> &SnapshotEngine {
    loop {
        if let Some(engine) = node.engine.get() {
            return engine;
        }
        node.runtime.sleep(POLL_INTERVAL).await;
    }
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

/// Lists a recovered session, or one with an unrecorded capture, again if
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
    let session = session.filter(|it| it.is_unverified() || it.get_unrecorded_capture().is_some());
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
    prepare.await.map_err(|error| {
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
