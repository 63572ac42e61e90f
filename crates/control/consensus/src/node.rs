//! The state that the tasks and handlers of one replica share.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use futures::future::{self, Either};
use parking_lot::{Mutex, RwLock};
use sandplane_protocol::rpc::{Rpc, RpcClient, RpcError};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::{Backoff, HedgePolicy, HedgedCall, Runtime};
use tokio::sync::Notify;

use crate::applier::{AppliedState, Applier};
use crate::bulk_timeout::BulkTimeout;
use crate::compaction::Compaction;
use crate::executor::Watched;
use crate::log::Log;
use crate::messages::Envelope;
use crate::proposals::Proposals;
use crate::reads::Reads;
use crate::seen::SeenMessages;
use crate::slowdown::Slowdown;
use crate::snapshots::SnapshotStore;
use crate::state_lock::StateLock;
use crate::transfer::Transfers;
use crate::types::{Leader, Position, Types};
use crate::{OnApply, ReplicaConfig, ReplicaError, StateMachine};

pub(crate) type Raft<M> = openraft::Raft<Types, Applier<M>>;

/// Why a replica has stopped.
#[derive(Clone, Debug)]
pub(crate) enum StopReason {
    ShutDown,
    Failed(String),
}

pub(crate) struct Node<M: StateMachine> {
    pub(crate) config: ReplicaConfig,
    pub(crate) backup_hash: Option<[u8; 32]>,
    /// Has the clock of `slowdown`.
    pub(crate) runtime: Runtime,
    pub(crate) slowdown: Slowdown,
    /// Has an entry for each member.
    pub(crate) bulk_timeouts: BTreeMap<u64, BulkTimeout>,
    pub(crate) rpc: RpcClient,
    /// Of [`Self::call_leader`].
    pub(crate) hedge_policy: HedgePolicy,
    pub(crate) log: Arc<Log>,
    pub(crate) snapshots: SnapshotStore,
    pub(crate) compaction: Compaction,
    pub(crate) state: StateLock<AppliedState<M>>,
    /// Follows `state`, after `on_apply` has been called.
    pub(crate) applied_position: Watched<Option<Position>>,
    pub(crate) on_apply: OnApply<M::Effect>,
    /// Set from the time when the floor is known until the replica stops.
    pub(crate) raft: RwLock<Option<Raft<M>>>,
    /// The log floor, until the durable log reaches it.
    pub(crate) log_floor: Mutex<Option<Position>>,
    /// Whether the durable log has reached the floor, or a restart proof has replaced that.
    pub(crate) has_reached_floor: AtomicBool,
    /// Whether the log has reached the floor and the state has been current since the start.
    pub(crate) is_recovered: AtomicBool,
    /// The number of floor queries since the start that have announced a joint recovery.
    pub(crate) joint_recovery_count: Watched<u64>,
    /// Whether no member had a group id when this replica learned its floor.
    pub(crate) is_group_new: AtomicBool,
    pub(crate) proposals: Proposals<M::Output>,
    pub(crate) seen_batches: Mutex<SeenMessages>,
    /// Signals that a stream of appends to this replica has ended.
    pub(crate) closed_stream_signal: Notify,
    pub(crate) reads: Reads,
    pub(crate) transfers: Transfers,
    pub(crate) stop_reason: Watched<Option<StopReason>>,
    /// Set once the replica no longer uses its disk.
    pub(crate) is_closed: Watched<bool>,
}

/// Awaits `future`, unless `interrupt` completes first.
pub(crate) async fn run_until<F: Future>(interrupt: impl Future, future: F) -> Option<F::Output> {
    match future::select(pin!(interrupt), pin!(future)).await {
        Either::Left(_) => None,
        Either::Right((output, _)) => Some(output),
    }
}

pub(crate) fn to_unavailable(error: impl Display) -> ApiError {
    ErrorCode::Unavailable.with_message(error)
}

impl<M: StateMachine> Node<M> {
    pub(crate) fn get_raft(&self) -> Result<Raft<M>, ApiError> {
        self.raft.read().clone().ok_or_else(|| {
            to_unavailable(format_args!("replica {} is waiting for its floor", self.config.id))
        })
    }

    /// Sends `request` once to the member `peer_id`.
    pub(crate) async fn call<R: Rpc>(
        &self,
        peer_id: u64,
        request: R,
        timeout: Duration,
    ) -> Result<R::Reply, RpcError> {
        let _timer = self.slowdown.start_call(peer_id);
        let stretched_timeout = self.slowdown.stretch_timeout(peer_id, timeout);
        let (url, envelope) = (self.get_peer_url(peer_id)?, self.create_envelope(peer_id, request));
        let call = self.rpc.call(url, &envelope, stretched_timeout);
        if stretched_timeout == timeout {
            return call.await;
        }
        let expiry = self.slowdown.wait_for_timeout(peer_id, timeout);
        match future::select(pin!(call), pin!(expiry)).await {
            Either::Left((result, _)) => result,
            Either::Right((elapsed, _)) => Err(RpcError::Timeout(elapsed)),
        }
    }

    pub(crate) fn get_peer_url(&self, peer_id: u64) -> Result<&str, ApiError> {
        self.config.peers.get(&peer_id).map(String::as_str).ok_or_else(|| {
            to_unavailable(format_args!("replica {peer_id} is not one of the configured peers"))
        })
    }

    pub(crate) fn create_envelope<R>(&self, receiver_id: u64, request: R) -> Envelope<R> {
        let (group_id, members) = (self.log.get_metadata().group_id, self.config.get_member_ids());
        Envelope { receiver_id, group_id, members, request }
    }

    /// Sends `request` to the member `leader_id`, with retries and hedges, until it gets a reply.
    /// Returns that, and the call with its other open attempts.
    pub(crate) async fn call_leader<'a, R: Rpc + Clone + 'a>(
        &'a self,
        leader_id: u64,
        request: &R,
    ) -> (R::Reply, HedgedCall<'a, R::Reply, RpcError>) {
        let mut call = HedgedCall::new(&self.runtime, &self.hedge_policy, 1);
        let send = |_| self.call(leader_id, request.clone(), self.config.tuning.rpc_timeout);
        loop {
            if let (_, Ok(reply)) = call.wait_for_result(send).await {
                return (reply, call);
            }
        }
    }

    /// Awaits `future`, unless this replica stops regarding `leader` as the leader first.
    pub(crate) async fn run_while_leading<F: Future>(
        &self,
        leader: Leader,
        future: F,
    ) -> Option<F::Output> {
        run_until(self.log.leader.wait_until(|current| *current != Some(leader)), future).await
    }

    /// Waits for the next delay of `backoff`, or until the leader changes.
    pub(crate) async fn wait_before_retry(&self, backoff: &mut Backoff) {
        let leader = self.log.leader.get();
        let replaced = self.log.leader.wait_until(|current| *current != leader);
        run_until(replaced, backoff.wait(&self.runtime)).await;
    }

    pub(crate) fn create_backoff(&self) -> Backoff {
        Backoff::new(Duration::from_millis(2), self.config.tuning.election_timeout)
    }

    pub(crate) async fn wait_until_applied(&self, index: u64) {
        self.applied_position.wait_until(|it| it.is_some_and(|it| it.index >= index)).await;
    }

    /// Stops the replica. The first reason is kept.
    pub(crate) fn stop(&self, reason: StopReason) {
        self.stop_reason.modify(|current| {
            let is_first = current.is_none();
            if is_first && let StopReason::Failed(cause) = &reason {
                tracing::error!(replica_id = self.config.id, cause, "the replica has failed");
            }
            current.get_or_insert(reason);
            is_first
        });
    }

    pub(crate) async fn wait_until_stopped(&self) {
        self.stop_reason.wait_until(Option::is_some).await;
    }

    /// Awaits `future`, unless the replica has stopped or stops first.
    pub(crate) async fn run_until_stopped<F: Future>(
        &self,
        future: F,
    ) -> Result<F::Output, ReplicaError> {
        run_until(self.wait_until_stopped(), future).await.ok_or_else(|| {
            ReplicaError::Stopped(match self.stop_reason.get() {
                Some(StopReason::Failed(cause)) => cause,
                _ => "it was shut down".to_owned(),
            })
        })
    }
}
