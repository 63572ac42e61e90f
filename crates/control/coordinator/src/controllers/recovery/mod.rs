//! Driving a recovery. [`RecoveryPhase`] describes its steps.

mod evidence;
mod gate;
pub(crate) mod host_stores;
mod image_upload;
pub(crate) mod importer;
pub(crate) mod joint_restart;
mod replay;
pub(crate) mod store_binding;
pub(crate) mod store_move;
pub(crate) mod store_witnesses;
pub(crate) mod timelines;
mod unarchived_starts;

use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use futures::future::select;
use sandplane_consensus::{Backup, FormatError};
use sandplane_lifecycle::{
    ClusterId, ClusterState, LeaseState, RecoveryCommand, RecoveryPhase, Refusal, ReplayStep,
};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::Backoff;
use sandplane_snapshot::SnapshotEngine;
use sandplane_testpoint::is_bug_planted;

use self::host_stores::HostChallenges;
pub(crate) use self::importer::{RecoveryError, prepare_recovered_session, store_rollback_hint};
use self::replay::{ReplayError, Replayer};
pub(crate) use crate::STORE_TIMEOUT;
use crate::node::Node;
use crate::state_machine::ReplicatedState;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// Covers the retry delay of a host that has yet to register.
const MIN_ADOPTION_PERIOD: Duration = Duration::from_secs(2);
/// Time for which only the leader performs a step.
const FOLLOWER_DELAY: Duration = Duration::from_secs(30);

/// What an operator can state about a recovery. Each is off by default, because a wrong statement can
/// lose data; see `journal/archive-recovery.md`.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecoveryOptions {
    /// Rebuilds the sessions of a backup from the store's listings if the bucket has no usable archive.
    /// Turn it on for a cluster that never ran this release, or whose archive is damaged.
    pub allows_import: bool,
    /// Recovers without a fence. Turn it on if the store ignores `If-None-Match`.
    pub are_former_replicas_stopped: bool,
}

/// What this replica has found out about its log and its object store.
#[derive(Default)]
pub(crate) struct RecoveryState {
    /// Whether this replica has found that its store address begins no move, or has committed that move.
    is_store_move_checked: AtomicBool,
    /// Whether a check of this replica's store has ended or is overdue since its start.
    has_checked_store: AtomicBool,
    /// Whether this replica's latest two checks of its object store have failed, or one gets no answer.
    pub(crate) is_store_failing: AtomicBool,
    host_challenges: HostChallenges,
}

/// Verifies and decodes the response of `GET /v1/backup`.
pub fn decode_backup(bytes: &[u8]) -> Result<ClusterState, FormatError> {
    Ok(Backup::<ReplicatedState>::decode(bytes)?.state.0)
}

/// Returns a backup that has only the id of `cluster`, which is all that a replay needs.
pub fn create_empty_backup(cluster: ClusterId) -> Bytes {
    let state: ReplicatedState = ReplicatedState(ClusterState::with_id(cluster));
    Backup { term: Default::default(), index: Default::default(), state }.encode()
}

/// Returns a backup whose state refuses everything until it is recovered.
pub(crate) fn mark_backup_for_recovery(bytes: Bytes) -> Result<Bytes, FormatError> {
    let mut backup = Backup::<ReplicatedState>::decode(&bytes)?;
    let describe = |cause| FormatError::Malformed(format!("its state is inconsistent: {cause}"));
    backup.state.0.check_backup().map_err(describe)?;
    backup.state.0.mark_for_recovery();
    Ok(backup.encode())
}

/// Returns a linearizable state whose sessions clients may see.
pub(crate) async fn read_recovered_state(node: &Node) -> Result<ClusterState, ApiError> {
    node.wait_for_host_comparison().await?;
    let state = node.read_linearizable(Clone::clone).await?;
    match state.recovery_phase() {
        None => Ok(state),
        Some(_) => Err(ErrorCode::Unavailable.with_message(Refusal::Recovering)),
    }
}

pub(crate) async fn wait_for_engine(node: &Node) -> &SnapshotEngine {
    loop {
        if let Some(engine) = node.engine.get() {
            return engine;
        }
        node.runtime.sleep(POLL_INTERVAL).await;
    }
}

/// Performs the steps of every recovery. It never returns.
///
/// Every replica times a phase from when it first sees it, which is after it began. A step that several
/// replicas perform is harmless: it is checked against the phase when applied.
pub(crate) async fn run_recovery(node: &Node, engine: &SnapshotEngine) {
    // A repeated recovery can reach the same phase between two polls.
    let get_stage = || {
        node.read(|state| {
            (state.recovery_phase(), state.get_counter_floor(), state.get_former_lease_duration())
        })
    };
    let mut replayer = Replayer::new(node);
    loop {
        let stage @ (phase, floor, former_lease_duration) = get_stage();
        // Only the fence continues the replay of the previous phase.
        if phase != Some(RecoveryPhase::Fencing) {
            replayer.clear_cache();
        }
        if phase.is_none() && former_lease_duration.is_none() {
            // Release e5be025f only recorded the loss.
            if node.read(|state| state.is_log_lost() && state.has_version5_rules()) {
                node.propose(RecoveryCommand::RecordLostLog(floor)).await.ok();
            }
            importer::confirm_store_for_adopted_vms(node).await;
            node.runtime.sleep(IDLE_POLL_INTERVAL).await;
            continue;
        }
        let wait_for_next_stage = async {
            while get_stage() == stage {
                node.runtime.sleep(POLL_INTERVAL).await;
            }
        };
        let lease_duration = match phase {
            Some(RecoveryPhase::Reconciling { lease_duration }) => Some(lease_duration),
            Some(_) => None,
            None => former_lease_duration,
        };
        let finish_stage = async {
            match phase {
                Some(phase) => tracing::info!(?phase, "recovering"),
                None => tracing::info!(
                    "recovery finished; rollbacks wait until the former leases expire"
                ),
            }
            wait_for_lease_expiry(node, lease_duration).await;
            finish_phase(node, engine, &mut replayer, phase, floor).await;
        };
        select(pin!(finish_stage), pin!(wait_for_next_stage)).await;
    }
}

async fn wait_for_lease_expiry(node: &Node, lease_duration: Option<Duration>) {
    if let Some(duration) = lease_duration
        && !is_bug_planted("r14_restore_ignores_old_leases")
    {
        let timeouts = node.config.timeouts.with_lease_duration(duration);
        node.runtime.sleep(timeouts.silence_before(LeaseState::Expired)).await;
    }
}

/// Repeats the step that ends `phase` until it succeeds. A follower joins in once the step is overdue,
/// because the leader may be cut off from the store or from a host.
async fn finish_phase(
    node: &Node,
    engine: &SnapshotEngine,
    replayer: &mut Replayer<'_>,
    phase: Option<RecoveryPhase>,
    floor: u64,
) {
    let start_time = node.runtime.now();
    let mut backoff = Backoff::new(POLL_INTERVAL, MAX_RETRY_DELAY);
    loop {
        while !node.is_leader() && node.runtime.now() < start_time + FOLLOWER_DELAY {
            node.runtime.sleep(POLL_INTERVAL).await;
        }
        let result = match phase {
            Some(RecoveryPhase::Loading) => replayer.load_archive().await,
            Some(RecoveryPhase::Fencing) => replayer.fence_former_cluster().await,
            Some(RecoveryPhase::Surveying) => replayer.survey_hosts().await,
            Some(RecoveryPhase::Archiving) => replayer.admit_hosts(floor).await,
            Some(RecoveryPhase::Reconnecting) => {
                replayer.admit_clients(start_time + get_adoption_period(node)).await
            }
            Some(phase) => {
                importer::finish_phase(node, engine, phase, start_time).await.map_err(Into::into)
            }
            None => commit_step(node, ReplayStep::AllowRollbacks(floor)).await,
        };
        let Err(error) = result else { return };
        backoff.wait(&node.runtime).await;
        let cause = error.to_string();
        tracing::warn!(?phase, error = cause, "recovery step failed; retrying");
        if node.is_leader() && node.read(|state| state.get_recovery_wait_cause() != Some(&cause)) {
            commit_step(node, ReplayStep::RecordWaitCause(cause)).await.ok();
        }
    }
}

/// Returns the time in which a host with a running agent registers and reports its VMs.
fn get_adoption_period(node: &Node) -> Duration {
    node.config.timeouts.silence_before(LeaseState::Suspect).max(MIN_ADOPTION_PERIOD)
}

async fn commit_step(node: &Node, step: ReplayStep) -> Result<(), ReplayError> {
    node.propose(RecoveryCommand::Replay(step)).await??;
    Ok(())
}

/// Returns a lower bound of the recovered counters, above `stored_floor`.
fn choose_counter_floor(node: &Node, stored_floor: u64) -> u64 {
    let unix_micros = node.runtime.wall_time().as_microsecond().try_into().unwrap_or(0);
    node.read(Clone::clone).choose_counter_floor(unix_micros, stored_floor)
}
