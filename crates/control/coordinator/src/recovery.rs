//! Driving the recovery from a backup. [`sandplane_lifecycle::RecoveryPhase`] describes its steps.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use sandplane_consensus::{Backup, FormatError};
use sandplane_lifecycle::{
    ClusterState, Command, FoundSnapshot, LeaseState, RecoveryPhase, RecoveryStep, Refusal,
    SessionId,
};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::{Backoff, StoreError};
use sandplane_snapshot::{ListedSession, RestoreError, SnapshotEngine, StallError};
use sandplane_testpoint::is_bug_planted;

use crate::node::{Node, ReplicatedState};
use crate::tombstones::record_lookup;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// Covers a host's retry delay and the commit of its reports.
const MIN_ADOPTION_PERIOD: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_SEARCHES: usize = 64;
const MAX_SESSIONS_PER_COMMAND: usize = 256;

#[derive(Debug, thiserror::Error)]
enum RecoveryError {
    #[error("the object store has no marker of this cluster; check its endpoint and bucket")]
    MarkerMissing,
    #[error(transparent)]
    Marker(#[from] StoreError),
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
            if node.runtime.now() < due_at || node.replica.leader_term().is_none() {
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
            unix_micros: node.runtime.wall_time().as_microsecond().try_into().unwrap_or(0),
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

/// Records the newest complete snapshot of every session in the store or in the state.
async fn search_store(node: &Node, engine: &SnapshotEngine) -> Result<(), RecoveryError> {
    let check_marker = async || match engine.has_cluster_marker().await? {
        true => Ok(()),
        false => Err(RecoveryError::MarkerMissing),
    };
    check_marker().await?;
    let state = node.read(Clone::clone);
    let mut unlisted_ids: BTreeSet<_> =
        state.list_sessions(None, None, None).map(|session| session.id().clone()).collect();
    let mut groups = pin!(engine.list_stored_sessions());
    while let Some(group) = groups.try_next().await? {
        for session in &group {
            unlisted_ids.remove(&session.id);
        }
        let searches = stream::iter(group).map(|session| search_session(engine, session));
        let results: Vec<_> = searches.buffered(MAX_CONCURRENT_SEARCHES).try_collect().await?;
        // Late PUTs can have completed a snapshot of a session whose record was removed.
        let lookups =
            stream::iter(results.clone()).map(async |(id, _)| record_lookup(node, &id).await);
        lookups.buffered(MAX_CONCURRENT_SEARCHES).try_collect::<()>().await?;
        record_results(node, results).await?;
    }
    check_marker().await?;
    record_results(node, unlisted_ids.into_iter().map(|id| (id, None)).collect()).await
}

type SearchResult = (SessionId, Option<FoundSnapshot>);

async fn search_session(
    engine: &SnapshotEngine,
    session: ListedSession,
) -> Result<SearchResult, RestoreError> {
    let found = engine.find_newest_snapshot(&session).await?;
    Ok((session.id, found))
}

async fn record_results(node: &Node, results: Vec<SearchResult>) -> Result<(), RecoveryError> {
    let unix_millis = node.runtime.wall_time().as_millisecond();
    for batch in results.chunks(MAX_SESSIONS_PER_COMMAND) {
        let step = RecoveryStep::RecordSnapshots { unix_millis, sessions: batch.to_vec() };
        node.propose(Command::Recover(step)).await??;
    }
    Ok(())
}
