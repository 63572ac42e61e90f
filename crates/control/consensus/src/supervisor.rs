//! The life of a replica: loading its disk, joining the cluster, and stopping.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use openraft::async_runtime::WatchReceiver;
use sandplane_protocol::rpc::RpcClient;
use sandplane_runtime::{CpuWork, Disk, HedgeConfig, HedgePolicy, Runtime};
use sandplane_testpoint::{is_bug_planted, record_coverage};
use tokio::sync::mpsc;

use crate::applier::{AppliedState, Applier};
use crate::executor::{Watched, run_in_scope};
use crate::forwarding::Submission;
use crate::image::Snapshot;
use crate::log::{Log, LogStorage, Writer};
use crate::network::Network;
use crate::node::{Node, Raft, StopReason};
use crate::proposals::Proposals;
use crate::reads::Reads;
use crate::restart_proof::check_restart_proof;
use crate::slowdown::Slowdown;
use crate::snapshots::{self, SnapshotStore, remove_partial_snapshot};
use crate::state_lock::StateLock;
use crate::types::Position;
use crate::{Applied, Backup, FormatError, OnApply, ReplicaConfig, StartError, StateMachine};

/// What the stored snapshot says about itself.
#[derive(Clone, Copy)]
struct StoredHeader {
    position: Position,
    group_id: Option<u64>,
    /// Whether the configuration adds members to those of the snapshot.
    has_new_members: bool,
}

/// Loads the disk and spawns the replica's tasks. Needs no peer.
pub(crate) async fn start_node<M: StateMachine>(
    mut config: ReplicaConfig,
    runtime: Runtime,
    disk: Arc<dyn Disk>,
    on_apply: OnApply<M::Effect>,
) -> Result<Arc<Node<M>>, StartError> {
    let raft_config = config.to_raft_config()?;
    let peer_ids = config.peers.keys().copied().filter(|&id| id != config.id);
    let slowdown = Slowdown::new(runtime, config.tuning.election_timeout, peer_ids);
    let runtime = slowdown.create_runtime();
    let (initial_state, backup_hash) = load_initial_state(&mut config, &runtime).await?;
    remove_partial_snapshot(&*disk).await?;
    // The log is decoded while a compute thread decodes the snapshot.
    let (store_result, log_result) = futures::join!(
        SnapshotStore::open(runtime.clone(), disk.clone()),
        Log::open(runtime.clone(), disk, config.id, config.tuning.segment_bytes),
    );
    let ((log, writer), (snapshots, snapshot)) = (log_result?, store_result?);
    check_snapshot(&config, &log, snapshot.as_ref())?;
    let has_valid_proof = check_restart_proof(&config, &log);

    let stored = snapshot.as_ref().map(|snapshot| StoredHeader {
        position: snapshot.position,
        group_id: snapshot.group_id,
        has_new_members: snapshot.members != config.get_member_ids(),
    });
    let state = snapshot.map_or_else(AppliedState::default, |snapshot| AppliedState {
        position: Some(snapshot.position),
        machine: snapshot.state,
        install_count: 0,
    });
    let capacity = config.tuning.max_pending_operations;
    let (proposals, submissions) = Proposals::new(runtime.random_u64(), capacity);
    let node = Arc::new(Node {
        rpc: RpcClient::new(runtime.clone(), config.node_tokens.clone()),
        hedge_policy: HedgePolicy::new(HedgeConfig {
            max_open_attempts: 2,
            replaces_attempts: false,
            max_backoff: config.tuning.election_timeout,
            ..HedgeConfig::default()
        }),
        bulk_timeouts: config.peers.keys().map(|&id| (id, Default::default())).collect(),
        config,
        backup_hash,
        runtime: runtime.clone(),
        slowdown,
        log,
        snapshots,
        compaction: Default::default(),
        applied_position: Watched::new(state.position),
        state: StateLock::new(state),
        on_apply,
        raft: Default::default(),
        log_floor: Default::default(),
        has_reached_floor: has_valid_proof.into(),
        is_recovered: Default::default(),
        joint_recovery_count: Watched::new(0),
        is_group_new: Default::default(),
        proposals,
        seen_batches: Default::default(),
        closed_stream_signal: Default::default(),
        reads: Reads::new(capacity),
        transfers: Default::default(),
        stop_reason: Default::default(),
        is_closed: Default::default(),
    });
    let task = supervise(node.clone(), writer, submissions, raft_config, initial_state, stored);
    runtime.spawn_detached(run_in_scope(runtime.clone(), Box::pin(task)));
    Ok(node)
}

/// Returns the state from which a new cluster starts, and the hash of the configured backup.
async fn load_initial_state<M: StateMachine>(
    config: &mut ReplicaConfig,
    runtime: &Runtime,
) -> Result<(Snapshot<M>, Option<[u8; 32]>), StartError> {
    let (position, state, hash) = match config.backup.take() {
        None => (Position::default(), M::default(), None),
        Some(bytes) => {
            let work = CpuWork::Serialize(bytes.len() as u64);
            let decode = move || {
                let backup = Backup::<M>::decode(&bytes)?;
                Ok((
                    backup.get_restore_position()?,
                    backup.state,
                    Some(blake3::hash(&bytes).into()),
                ))
            };
            runtime.compute(work, decode).await.map_err(StartError::Backup)?
        }
    };
    Ok((Snapshot { position, members: config.get_member_ids(), group_id: None, state }, hash))
}

fn check_snapshot<M>(
    config: &ReplicaConfig,
    log: &Log,
    snapshot: Option<&Snapshot<M>>,
) -> Result<(), StartError> {
    if let Some(purged) = log.get_metadata().purged
        && snapshot.is_none_or(|snapshot| snapshot.position < purged)
    {
        let message = format!("the file is missing or ends before index {}", purged.index);
        let (file, cause) = (snapshots::FILE_NAME.to_owned(), FormatError::Malformed(message));
        return Err(StartError::Corrupt { file, cause });
    }
    let members = config.get_member_ids();
    match snapshot {
        Some(snapshot) if !snapshot.members.is_subset(&members) => {
            Err(StartError::Config(format!(
                "peers has the ids {members:?}, but the data directory belongs to a cluster of {:?}",
                snapshot.members
            )))
        }
        // A skipped member could still belong to a majority of the former group.
        Some(snapshot) if snapshot.members != members && !config.lost_peers.is_empty() => {
            Err(StartError::Config(format!(
                "lost_peers must be empty while the cluster grows from {:?} to {members:?}",
                snapshot.members
            )))
        }
        _ => Ok(()),
    }
}

async fn supervise<M: StateMachine>(
    node: Arc<Node<M>>,
    writer: Writer,
    submissions: mpsc::Receiver<Submission>,
    raft_config: openraft::Config,
    initial_state: Snapshot<M>,
    stored: Option<StoredHeader>,
) {
    let writer_task = node.runtime.spawn({
        let node = node.clone();
        async move {
            if let Err(error) = writer.run(node.wait_until_stopped()).await {
                node.stop(StopReason::Failed(format!("cannot write the Raft log: {error}")));
            }
        }
    });
    let latency_task = node.runtime.spawn({
        let node = node.clone();
        async move { node.adapt_to_latency().await }
    });
    let run = async {
        let raft = join_cluster(&node, raft_config, initial_state, stored).await?;
        let services = async {
            futures::join!(
                finish_recovery(&node, &raft),
                node.serve_reads(),
                node.compact_log(&raft),
                node.replace_exited_leaders(),
                node.forward_submissions(submissions)
            );
            Ok(())
        };
        futures::try_join!(services, watch_raft(&raft))
    };
    if let Ok(Err(error)) = node.run_until_stopped(run).await {
        node.stop(StopReason::Failed(error.to_string()));
    }

    drop(latency_task);
    writer_task.await;
    node.snapshots.close().await;
    // This also ends the reference cycle between the node and the library's tasks.
    let raft = node.raft.write().take();
    if let Some(raft) = raft
        && let Err(error) = raft.shutdown().await
    {
        tracing::error!(replica_id = node.config.id, %error, "the Raft task has panicked");
    }
    node.is_closed.set(true);
}

type Failure = Box<dyn Error + Send + Sync>;

async fn join_cluster<M: StateMachine>(
    node: &Arc<Node<M>>,
    raft_config: openraft::Config,
    initial_state: Snapshot<M>,
    stored: Option<StoredHeader>,
) -> Result<Raft<M>, Failure> {
    if let Some(StoredHeader { position, group_id, .. }) = stored {
        node.log.align_with_snapshot(position).await?;
        node.log.adopt_group_id(group_id).await?;
    }
    if node.has_reached_floor.load(Ordering::SeqCst) {
        record_coverage("raft_floor_skipped");
        tracing::info!(replica_id = node.config.id, "the shutdown was clean; skipping the floor");
    } else {
        node.learn_floor(initial_state).await?;
    }
    // Every member has answered under the new ids, so the former group has ended. A return to it would
    // lose what this one commits.
    if stored.is_some_and(|stored| stored.has_new_members) {
        node.store_members().await?;
    }
    let (network, storage) = (Network(node.clone()), LogStorage(node.log.clone()));
    let raft =
        Raft::new(node.config.id, raft_config.into(), network, storage, Applier(node.clone()))
            .await?;
    *node.raft.write() = Some(raft.clone());
    Ok(raft)
}

async fn finish_recovery<M: StateMachine>(node: &Node<M>, raft: &Raft<M>) {
    if !is_bug_planted("r13_campaigns_below_floor") {
        node.reach_floor().await;
    }
    node.has_reached_floor.store(true, Ordering::SeqCst);
    raft.runtime_config().elect(true);
    node.establish_group_id().await;
    (node.on_apply)(Applied::CaughtUp);
    node.is_recovered.store(true, Ordering::SeqCst);
    tracing::info!(replica_id = node.config.id, "the replica has caught up");
}

/// Returns the error with which the library's main task ends.
async fn watch_raft<M: StateMachine>(raft: &Raft<M>) -> Result<(), Failure> {
    let mut metrics = raft.server_metrics();
    // The channel closes once the task has published its final state, or has panicked.
    while metrics.changed().await.is_ok() {}
    let metrics = raft.metrics().borrow_watched().clone();
    metrics.running_state?;
    Err("the Raft task has panicked".into())
}
