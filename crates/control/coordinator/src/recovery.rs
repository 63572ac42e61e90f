//! Driving the recovery from a backup. [`sandplane_lifecycle::RecoveryPhase`] describes its steps.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use sandplane_consensus::{Backup, FormatError};
use sandplane_lifecycle::{
    ClusterState, Command, LeaseState, RecoveryPhase, RecoveryStep, Refusal, SearchResult,
    SessionId,
};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::Backoff;
use sandplane_snapshot::{
    ListedSession, RestoreError, SnapshotEngine, StallError, check_listable_name,
};
use sandplane_testpoint::is_bug_planted;

use crate::node::{Node, ReplicatedState};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// Covers the retry delay of a host that has yet to register.
const MIN_ADOPTION_PERIOD: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_SEARCHES: usize = 64;
const MAX_SESSIONS_PER_COMMAND: usize = 256;

#[derive(Debug, thiserror::Error)]
enum RecoveryError {
    #[error("the object store has no marker of this cluster; check its endpoint and bucket")]
    MarkerMissing,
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

/// Performs each step while this replica leads, until no recovery is in progress.
///
/// Every replica times the phases from when it first sees them, which is after they began. A step
/// that continues on a former leader is harmless: it is checked against the phase when applied.
pub(crate) async fn run_recovery(node: &Node, engine: &SnapshotEngine) {
    let timeouts = &node.config.timeouts;
    let get_phase = || node.read(ClusterState::recovery_phase);
    while let Some(phase) = get_phase() {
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
            RecoveryPhase::Adopting => {
                timeouts.silence_before(LeaseState::Suspect).max(MIN_ADOPTION_PERIOD)
            }
        };
        tracing::info!(?phase, ?delay, "recovering from a backup");
        let due_at = node.runtime.now() + delay;
        let mut backoff = Backoff::new(POLL_INTERVAL, MAX_RETRY_DELAY);
        while get_phase() == Some(phase) {
            let awaits_host = || {
                phase == RecoveryPhase::Adopting
                    && node.read(|state| state.find_unreported_host().is_some())
            };
            if node.runtime.now() < due_at || node.replica.leader_term().is_none() || awaits_host()
            {
                node.runtime.sleep(POLL_INTERVAL).await;
            } else if let Err(error) = finish_phase(node, engine, phase).await {
                tracing::warn!(?phase, %error, "recovery step failed; retrying");
                backoff.wait(&node.runtime).await;
            }
        }
        if get_phase().is_none() {
            tracing::info!("recovery finished; every recovered session requires a rollback");
        }
    }
}

async fn finish_phase(
    node: &Node,
    engine: &SnapshotEngine,
    phase: RecoveryPhase,
) -> Result<(), RecoveryError> {
    let step = match phase {
        RecoveryPhase::Restored => RecoveryStep::Begin {
            unix_micros: reserve_counter_floor(node, engine).await?,
            lease_duration: node.config.timeouts.lease_duration,
        },
        RecoveryPhase::Reconciling { .. } => {
            search_store(node, engine).await?;
            RecoveryStep::StartAdoption
        }
        RecoveryPhase::Adopting => RecoveryStep::Finish,
    };
    node.propose(Command::Recover(step)).await??;
    Ok(())
}

async fn check_marker(engine: &SnapshotEngine) -> Result<(), RecoveryError> {
    engine.read_cluster_marker().await?.then_some(()).ok_or(RecoveryError::MarkerMissing)
}

/// Returns a value above every counter of the cluster, once later restores can see it.
async fn reserve_counter_floor(node: &Node, engine: &SnapshotEngine) -> Result<u64, RecoveryError> {
    check_marker(engine).await?;
    let stored_floor = engine.read_counter_floor().await?;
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
    let mut groups = pin!(engine.list_stored_sessions());
    while let Some(mut group) = groups.try_next().await? {
        // A tombstone alone needs no record: it is looked up when its id is used.
        group.retain(|session| session.has_objects() || state.get_record(&session.id).is_some());
        for session in &group {
            unlisted_ids.remove(&session.id);
        }
        let searches = stream::iter(group).map(|session| search_session(engine, session));
        let results = searches.buffered(MAX_CONCURRENT_SEARCHES).try_collect().await?;
        record_results(node, results).await?;
    }
    let search_unlisted = async |id: SessionId| match check_listable_name(id.as_str()) {
        Ok(()) => Ok((id, SearchResult::NoManifest)),
        Err(_) => search_session(engine, engine.list_stored_session(id).await?).await,
    };
    let searches = stream::iter(unlisted_ids).map(search_unlisted);
    let results = searches.buffered(MAX_CONCURRENT_SEARCHES).try_collect().await?;
    check_marker(engine).await?;
    record_results(node, results).await
}

async fn search_session(
    engine: &SnapshotEngine,
    session: ListedSession,
) -> Result<(SessionId, SearchResult), RestoreError> {
    let result = engine.find_newest_snapshot(&session).await?;
    Ok((session.id, result))
}

async fn record_results(
    node: &Node,
    results: Vec<(SessionId, SearchResult)>,
) -> Result<(), RecoveryError> {
    let unix_millis = node.runtime.wall_time().as_millisecond();
    for batch in results.chunks(MAX_SESSIONS_PER_COMMAND) {
        let step = RecoveryStep::RecordSearch { unix_millis, sessions: batch.to_vec() };
        node.propose(Command::Recover(step)).await??;
    }
    Ok(())
}
