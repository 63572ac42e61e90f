//! The public handle of a replica.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use axum::Router;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use openraft::Instant;
use openraft::async_runtime::WatchReceiver;
use sandplane_lifecycle::{LogIndex, Term};
use sandplane_runtime::{Disk, Runtime};

use crate::applier::AppliedState;
use crate::executor::{call_in_scope, run_in_scope};
use crate::image::encode_blocks;
use crate::node::{Node, StopReason};
use crate::types::Position;
use crate::{
    Backup, CommandId, CommittedCommand, OnApply, ReplicaConfig, ReplicaError, RestartProof,
    StartError, StateMachine,
};

/// A replica that has had no contact with a quorum for this many election timeouts is not ready.
const MAX_SILENT_ELECTION_TIMEOUTS: u32 = 8;

/// One member of a replicated state machine. Clones refer to the same member, which runs until
/// [`Self::shut_down`], a failure, or the end of the process.
#[derive(Clone)]
pub struct Replica<M: StateMachine> {
    node: Arc<Node<M>>,
}

/// The progress of a replica, for monitoring.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaStatus {
    /// The highest term that the replica has seen.
    pub term: Term,
    /// The index of the last entry in its log.
    pub last_index: LogIndex,
    /// The index of the last entry that its state includes.
    pub applied_index: LogIndex,
}

impl<M: StateMachine> Replica<M> {
    /// Loads `disk`, which the replica needs for itself, and returns without waiting for a peer.
    /// The replica joins its cluster in the background once [`Self::router`] is served.
    pub async fn start(
        config: ReplicaConfig,
        runtime: Runtime,
        disk: Arc<dyn Disk>,
        on_apply: OnApply<M::Effect>,
    ) -> Result<Self, StartError> {
        Ok(Self { node: crate::supervisor::start_node(config, runtime, disk, on_apply).await? })
    }

    /// Returns the routes under `/raft/`, which require the node token.
    pub fn router(&self) -> Router {
        crate::server::create_router(self.node.clone())
    }

    /// Commits `command` through the leader, at most once, and returns once the local state includes it.
    ///
    /// After an error other than `Overloaded` and `TooLarge`, the command may have been applied or
    /// may be applied later.
    pub async fn propose(&self, command: M::Command) -> Result<M::Output, ReplicaError> {
        self.run_request(self.node.propose(command)).await
    }

    /// Waits until the local state includes every command that any replica applied before the call.
    pub async fn read_barrier(&self) -> Result<(), ReplicaError> {
        self.run_read(async {
            self.node.wait_for_read_position().await;
            Ok(())
        })
        .await
    }

    /// Like [`Self::read_barrier`], but succeeds only if a quorum confirms, after the call began,
    /// that this replica is the leader of the returned term.
    pub async fn confirm_leadership(&self) -> Result<Term, ReplicaError> {
        self.run_read(async {
            let position = self.node.confirm_read_position().await?;
            self.node.wait_until_applied(position.index).await;
            Ok(Term(position.term))
        })
        .await
    }

    /// Reads the local state, which can be stale unless a barrier or proposal precedes the call.
    /// No command is applied while `reader` runs, so clone the state for a long scan. `reader`
    /// must not call this method.
    pub fn read<T>(&self, reader: impl FnOnce(&M) -> T) -> T {
        reader(&self.node.state.read().machine)
    }

    /// Returns the encoded [`Backup`] of a state that includes every acknowledged command.
    pub async fn export_backup(&self) -> Result<BoxStream<'static, Bytes>, ReplicaError> {
        self.read_barrier().await?;
        Ok(self.encode_backup(self.clone_state()))
    }

    /// Returns the local state with its position. It can be stale, as for [`Self::read`].
    pub fn clone_state(&self) -> Backup<M> {
        let AppliedState { position, machine, .. } = self.node.state.read().clone();
        let Position { term, index } = position.unwrap_or_default();
        Backup {
            term: Term(term),
            index: LogIndex(index + machine.get_index_offset()),
            state: machine,
        }
    }

    /// Returns the encoding of `backup` in blocks, so that it is never in memory as a whole.
    pub fn encode_backup(&self, backup: Backup<M>) -> BoxStream<'static, Bytes> {
        backup.encode_in_blocks(
            self.node.runtime.clone(),
            self.node.snapshots.estimate_encoded_length(),
        )
    }

    /// Like [`Self::encode_backup`], for the bare encoding of `state`.
    pub fn encode_state(&self, state: impl StateMachine) -> BoxStream<'static, Bytes> {
        let (runtime, length) =
            (self.node.runtime.clone(), self.node.snapshots.estimate_encoded_length());
        encode_blocks(runtime, Box::new(state.encode_in_parts()), length)
            .map(|block| block.data)
            .boxed()
    }

    /// Returns the applied commands after `index`, up to the one with which they reach `max_bytes`.
    /// Returns `None` if a snapshot has replaced an entry after `index`.
    pub fn read_commands_after(
        &self,
        index: LogIndex,
        max_bytes: usize,
    ) -> Option<Vec<CommittedCommand>> {
        let applied = self.node.applied_position.get().unwrap_or_default();
        let offset = self.read(M::get_index_offset);
        let mut commands =
            self.node.log.read_commands(index.0.checked_sub(offset)?, applied, max_bytes)?;
        commands.iter_mut().for_each(|command| command.index.0 += offset);
        Some(commands)
    }

    /// Returns the id of the last command up to the applied `index`, if the log retains that command.
    pub fn find_last_command_id(&self, index: LogIndex) -> Option<CommandId> {
        let index = index.0.checked_sub(self.read(M::get_index_offset))?;
        self.node.log.find_last_command_id(index, self.node.applied_position.get()?)
    }

    /// Waits until the local state includes the entry at `index`.
    pub async fn wait_until_applied(&self, index: LogIndex) {
        self.node.wait_until_applied(index.0.saturating_sub(self.read(M::get_index_offset))).await;
    }

    /// Stops the replica, so that [`Self::wait_for_failure`] reports `cause`.
    pub fn stop_with_failure(&self, cause: String) {
        self.node.stop(StopReason::Failed(cause));
    }

    /// Returns the id of the last leader that this replica has heard of, unless it has seen a
    /// later election begin.
    pub fn leader(&self) -> Option<u64> {
        self.node.log.leader.get().map(|leader| leader.id)
    }

    /// Returns the term in which this replica believes that it leads. An isolated leader keeps
    /// that belief; only [`Self::confirm_leadership`] or a committed command proves it.
    pub fn leader_term(&self) -> Option<Term> {
        self.node.get_leader_term().filter(|_| self.node.stop_reason.get().is_none()).map(Term)
    }

    /// Waits until this replica believes that it leads in a term above `term`, and returns that.
    pub async fn wait_for_leadership_after(&self, term: Term) -> Term {
        let id = self.node.config.id;
        let leader =
            self.node.log.leader.wait_for(|it| it.filter(|it| it.id == id && it.term > term.0));
        Term(leader.await.term)
    }

    /// Waits until this replica has heard of a leader whose id is not `id`.
    pub async fn wait_for_leader_other_than(&self, id: u64) {
        self.node.log.leader.wait_until(|leader| leader.is_some_and(|it| it.id != id)).await;
    }

    /// Returns the factor by which slow peers currently extend every duration of the tuning.
    pub fn get_slowdown_factor(&self) -> u32 {
        self.node.slowdown.get_factor()
    }

    /// Returns the replica's term and log indexes.
    pub fn get_status(&self) -> ReplicaStatus {
        let (node, offset) = (&self.node, self.read(M::get_index_offset));
        ReplicaStatus {
            term: Term(node.log.get_term()),
            last_index: LogIndex(node.log.get_last_position().unwrap_or_default().index + offset),
            applied_index: LogIndex(node.applied_position.get().unwrap_or_default().index + offset),
        }
    }

    /// Returns whether the replica has caught up since it started.
    pub fn has_caught_up(&self) -> bool {
        self.node.is_recovered.load(Ordering::SeqCst)
    }

    /// Returns a counter that rises when two members turn out to recover at the same time. If both have
    /// lost data, the log can lack committed commands. It rises before the replica serves such a log.
    pub fn get_joint_recovery_count(&self) -> u64 {
        self.node.joint_recovery_count.get()
    }

    /// Waits until [`Self::get_joint_recovery_count`] exceeds `count`.
    pub async fn wait_for_joint_recovery(&self, count: u64) {
        self.node.joint_recovery_count.wait_until(|current| *current > count).await;
    }

    /// Returns whether the replica started before any member had a group id.
    pub fn has_joined_new_group(&self) -> bool {
        self.node.is_group_new.load(Ordering::SeqCst)
    }

    /// Returns whether the replica has caught up since it started, and has recently heard from a
    /// quorum, or from a leader that has one.
    pub fn is_ready(&self) -> bool {
        let node = &self.node;
        let Ok(raft) = node.get_raft() else { return false };
        let metrics = raft.metrics();
        let metrics = metrics.borrow_watched();
        let max_silence = node.config.tuning.election_timeout * MAX_SILENT_ELECTION_TIMEOUTS;
        let leader_contact =
            metrics.last_leader_contact.filter(|_| node.is_quorum_confirmed(max_silence));
        let contact = metrics.last_quorum_acked.or(leader_contact);
        let has_contact = node.config.peers.len() == 1
            || contact
                .is_some_and(|it| call_in_scope(&node.runtime, || it.elapsed()) < max_silence);
        has_contact && self.has_caught_up() && node.stop_reason.get().is_none()
    }

    /// Returns whether a write to the replica's disk, or the commit of its next entry, has been
    /// pending for longer than `request_timeout`.
    pub fn is_stalled(&self) -> bool {
        self.get_stall_duration() > self.node.config.tuning.request_timeout
    }

    /// Returns the time for which a write to the replica's disk, or the commit of its next entry, has
    /// been pending.
    pub fn get_stall_duration(&self) -> std::time::Duration {
        self.node.log.progress.get_stall_duration()
    }

    /// Completes when the replica has stopped because of an error, such as a failed disk write.
    /// It acknowledges nothing afterwards, and the process should exit.
    pub async fn wait_for_failure(&self) -> ReplicaError {
        let failure = self.node.stop_reason.wait_for(|reason| match reason {
            Some(StopReason::Failed(cause)) => Some(cause.clone()),
            _ => None,
        });
        ReplicaError::Stopped(failure.await)
    }

    /// Hands the leadership to a peer, stops the replica and waits until it has released its disk.
    /// The router must be served until this returns. The result lets the next start skip its floor.
    pub async fn shut_down(&self) -> Option<RestartProof> {
        let node = &self.node;
        let hand_over = run_in_scope(node.runtime.clone(), self.hand_over_leadership());
        let hand_over = node.run_until_stopped(hand_over);
        if node.runtime.timeout(node.config.tuning.rpc_timeout, hand_over).await.is_err() {
            tracing::warn!(replica_id = node.config.id, "no peer has taken over the leadership");
        }
        node.stop(StopReason::ShutDown);
        node.is_closed.wait_until(|is_closed| *is_closed).await;
        node.create_restart_proof()
    }

    async fn hand_over_leadership(&self) -> Option<()> {
        let id = self.node.config.id;
        let raft = self.node.get_raft().ok()?;
        // A quorum round leaves the newest acknowledgement with a peer that is reachable.
        self.node.confirm_read_position().await.ok()?;
        let metrics = raft.metrics().borrow_watched().clone();
        let acknowledgements = metrics.heartbeat?;
        let peers = metrics.replication?.into_iter().filter(|(peer_id, _)| *peer_id != id);
        let (target, _) = peers.max_by_key(|(peer_id, matched)| {
            (
                *matched,
                acknowledgements.get(peer_id).and_then(|time| time.map(|it| it.into_inner())),
            )
        })?;
        raft.trigger().transfer_leader(target).await.ok()?;
        self.wait_for_leader_other_than(id).await;
        Some(())
    }

    async fn run_read<T>(
        &self,
        read: impl Future<Output = Result<T, ReplicaError>>,
    ) -> Result<T, ReplicaError> {
        let limit = self.node.config.tuning.max_pending_operations;
        let _permit =
            self.node.reads.permits.try_acquire().map_err(|_| ReplicaError::Overloaded(limit))?;
        self.run_request(read).await
    }

    async fn run_request<T>(
        &self,
        request: impl Future<Output = Result<T, ReplicaError>>,
    ) -> Result<T, ReplicaError> {
        let timeout = self.node.config.tuning.request_timeout;
        let result = self.node.runtime.timeout(timeout, self.node.run_until_stopped(request)).await;
        result.map_err(|_| ReplicaError::Timeout(timeout))??
    }
}
