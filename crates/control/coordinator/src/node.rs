//! The state that a coordinator's handlers and tasks share.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use axum::extract::State;
use axum::middleware::Next;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use sandplane_consensus::{Replica, ReplicaConfig, StartError, StateMachine};
use sandplane_lifecycle::{
    ClusterId, ClusterState, Command, Effect, Epoch, HostId, Instant, LeaseTimers, LogIndex,
    Outcome, Refusal, SessionId, Term,
};
use sandplane_protocol::rpc::{RpcClient, encode_message};
use sandplane_protocol::{ApiError, ErrorCode, Token, TokenSet};
use sandplane_runtime::{Disk, Request, Response, Runtime};
use sandplane_snapshot::SnapshotEngine;
use sandplane_testpoint::publish_event;
use serde::{Deserialize, Serialize};

use crate::CoordinatorConfig;
use crate::api::admission::Admission;
use crate::changes::Changes;
use crate::hosts::HostStreams;
use crate::log_check::LogCheck;
use crate::placement::relay::RelayedStreams;
use crate::recovery::mark_backup_restored;
use crate::resume_times::ResumeTimes;

const SESSIONS_PER_SNAPSHOT_PART: usize = 1024;

/// The event that a replica publishes to the simulator before it applies a committed command.
#[derive(Debug)]
pub struct AppliedCommand {
    /// The term of the log entry.
    pub term: Term,
    /// The index of the log entry.
    pub index: LogIndex,
    /// The command.
    pub command: Command,
}

/// The event that a replica publishes to the simulator before a resume returns a binding.
pub struct ReturnedBinding(pub SessionId, pub Epoch);

/// Connects the pure state machine to the consensus library.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ReplicatedState(pub(crate) ClusterState);

impl StateMachine for ReplicatedState {
    type Command = Command;
    type Output = Outcome;
    type Effect = Effect;

    fn apply(&mut self, term: Term, index: LogIndex, command: Command) -> (Outcome, Effect) {
        publish_event(|| AppliedCommand { term, index, command: command.clone() });
        self.0.apply(term, index, command)
    }

    fn encode_in_parts(self) -> impl Iterator<Item = Vec<u8>> + Send + 'static {
        let (header, groups) = self.0.split_for_encoding(SESSIONS_PER_SNAPSHOT_PART);
        let encode_group = |group: Vec<_>| {
            let mut bytes = Vec::new();
            for record in &group {
                postcard::to_extend(record, &mut bytes)
                    .expect("records have infallible serializers");
            }
            bytes
        };
        std::iter::once_with(move || encode_message(&header)).chain(groups.map(encode_group))
    }
}

pub(crate) struct Node {
    pub(crate) config: CoordinatorConfig,
    pub(crate) runtime: Runtime,
    pub(crate) replica: Replica<ReplicatedState>,
    pub(crate) admission: Admission,
    pub(crate) changes: Arc<Changes>,
    /// Set once the cluster has an id.
    pub(crate) engine: OnceLock<SnapshotEngine>,
    /// Like `engine`, with the limits of verifications.
    pub(crate) verification_engine: OnceLock<SnapshotEngine>,
    pub(crate) host_streams: HostStreams,
    pub(crate) relayed_streams: RelayedStreams,
    /// Number of collections whose listing or delete stalled.
    pub(crate) collection_failure_count: Counter,
    /// Whether this replica has found that its store address begins no move, or has committed that move.
    pub(crate) is_store_move_checked: AtomicBool,
    /// Whether this replica's latest two checks of its object store have failed, or one gets no answer.
    pub(crate) is_store_failing: AtomicBool,
    pub(crate) host_challenges: crate::host_stores::HostChallenges,
    /// Read it with [`Self::get_log_check`].
    pub(crate) log_check: Mutex<Arc<LogCheck>>,
    pub(crate) resume_times: ResumeTimes,
    /// The timers of the latest term that this replica led. Lock order: this, then the state.
    pub(crate) lease_timers: Mutex<LeaseTimers>,
    /// When the latest batch of heartbeats starts its quorum round.
    pub(crate) heartbeat_batch_time: Mutex<Instant>,
}

impl Node {
    pub(crate) async fn start(
        mut config: CoordinatorConfig,
        runtime: Runtime,
        disk: Arc<dyn Disk>,
    ) -> Result<Self, StartError> {
        let changes = Arc::new(Changes::new(&config.replica));
        let (recorder, clock) = (changes.clone(), runtime.clone());
        let on_apply = Box::new(move |applied| recorder.record(applied, &clock));
        let backup = config.replica.backup.take().map(mark_backup_restored).transpose();
        let replica_config =
            ReplicaConfig { backup: backup.map_err(StartError::Backup)?, ..config.replica.clone() };
        let resume_times = ResumeTimes::new(runtime.now());
        Ok(Self {
            replica: Replica::start(replica_config, runtime.clone(), disk, on_apply).await?,
            lease_timers: Mutex::new(LeaseTimers::new(Term::default())),
            admission: Admission::new(&config),
            heartbeat_batch_time: Mutex::default(),
            config,
            runtime,
            changes,
            engine: OnceLock::new(),
            verification_engine: OnceLock::new(),
            host_streams: HostStreams::new(),
            relayed_streams: RelayedStreams::default(),
            collection_failure_count: Counter::default(),
            is_store_move_checked: AtomicBool::new(false),
            is_store_failing: AtomicBool::new(false),
            host_challenges: Mutex::default(),
            log_check: Mutex::default(),
            resume_times,
        })
    }

    /// Returns the token of `host` that the primary node token yields.
    pub(crate) fn derive_host_token(&self, host: &HostId) -> Option<Token> {
        Some(self.config.replica.node_tokens.get_primary()?.derive_host_token(host))
    }

    /// Returns a client that authenticates with the token of `host`. No host receives a node token.
    pub(crate) fn create_host_client(&self, host: &HostId) -> RpcClient {
        RpcClient::new(self.runtime.clone(), TokenSet::from_iter(self.derive_host_token(host)))
    }

    /// Returns a client for the other replicas.
    pub(crate) fn create_replica_client(&self) -> RpcClient {
        RpcClient::new(self.runtime.clone(), self.config.replica.node_tokens.clone())
    }

    /// Reads the local state, which is committed but may be stale.
    pub(crate) fn read<T>(&self, reader: impl FnOnce(&ClusterState) -> T) -> T {
        self.replica.read(|state| reader(&state.0))
    }

    /// Reads a state that includes every command acknowledged before the call.
    pub(crate) async fn read_linearizable<T>(
        &self,
        reader: impl FnOnce(&ClusterState) -> T,
    ) -> Result<T, ApiError> {
        self.replica.read_barrier().await?;
        Ok(self.read(reader))
    }

    /// Commits `command`. After an error other than `overloaded` it may still be applied.
    pub(crate) async fn propose(&self, command: Command) -> Result<Outcome, ApiError> {
        match self.replica.propose(command).await? {
            Err(refusal @ Refusal::Recovering) => Err(ErrorCode::Unavailable.with_message(refusal)),
            outcome => Ok(outcome),
        }
    }

    /// Fails while the replica is catching up after its start. A request would wait for seconds,
    /// and another replica can serve it.
    pub(crate) fn check_caught_up(&self) -> Result<(), ApiError> {
        if self.replica.has_caught_up() {
            return Ok(());
        }
        Err(ErrorCode::Unavailable.with_message(format_args!(
            "replica {} has not caught up since its start, or has no quorum",
            self.config.replica.id
        )))
    }

    /// Returns the readiness that operators see. A stalled replica still renews leases, and a
    /// recovering one commits.
    pub(crate) fn can_commit(&self) -> bool {
        self.replica.is_ready() && !self.replica.is_stalled() && self.read(|it| it.id().is_some())
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.replica.is_ready()
            && self.read(|state| state.id().is_some() && state.recovery_phase().is_none())
    }
}

/// Middleware for [`Node::check_caught_up`].
pub(crate) async fn require_caught_up(
    State(node): State<Arc<Node>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    node.check_caught_up()?;
    Ok(next.run(request).await)
}

pub(crate) fn get_cluster_id(state: &ClusterState) -> Result<&ClusterId, ApiError> {
    state
        .id()
        .ok_or_else(|| ErrorCode::Unavailable.with_message("the cluster is not initialized yet"))
}
