//! What every controller and handler needs of its replica.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future;
use parking_lot::Mutex;
use sandplane_consensus::{Replica, ReplicaConfig, StartError};
use sandplane_lifecycle::{
    ClusterId, ClusterState, Command, HostId, LogIndex, LogStatus, Outcome, PriorityClass, Refusal,
    SessionCommand, SessionId, Term,
};
use sandplane_protocol::rpc::RpcClient;
use sandplane_protocol::{ApiError, ErrorCode, Token, TokenSet};
use sandplane_runtime::{Disk, Runtime};
use sandplane_scheduler::Scheduler;
use sandplane_testpoint::is_bug_planted;

use crate::api::admission::{begin_store_wait, reacquire_permit};
use crate::archive_progress::ArchiveProgress;
use crate::backlog::{CommandKind, CommitBacklog, OpenCommand};
use crate::changes::{Changes, WorkSet};
use crate::log_comparison::LogComparison;
use crate::state_machine::ReplicatedState;
use crate::{CoordinatorConfig, STORE_TIMEOUT};

/// A request's wait for the archived log fails after this long without a new segment. A segment
/// takes two store requests in sequence: its PUT, and the GET that shows it to be retained.
pub(crate) const ARCHIVE_TIMEOUT: Duration = STORE_TIMEOUT.saturating_mul(2);
/// The same for work that must complete on a slow store too. Its repeat would wait for a new entry.
const SLOW_ARCHIVE_TIMEOUT: Duration = Duration::from_secs(60);

/// Reads the replicated state, commits commands to it, and follows its changes.
pub(crate) struct ClusterHandle {
    pub(crate) config: CoordinatorConfig,
    pub(crate) runtime: Runtime,
    pub(crate) replica: Replica<ReplicatedState>,
    pub(crate) changes: Arc<Changes>,
    /// Lock order: the state, then this.
    scheduler: Mutex<Scheduler>,
    pub(crate) backlog: CommitBacklog,
    pub(crate) archive: ArchiveProgress,
    /// The commands that this replica has reported as archived, until the state records that.
    pub(crate) confirmed_indexes: WorkSet<LogIndex>,
    pub(crate) log_comparison: LogComparison,
}

impl ClusterHandle {
    pub(crate) async fn start(
        mut config: CoordinatorConfig,
        runtime: Runtime,
        disk: Arc<dyn Disk>,
        backlog: CommitBacklog,
    ) -> Result<Self, StartError> {
        let changes = Arc::new(Changes::new(&config.replica));
        let (recorder, clock) = (changes.clone(), runtime.clone());
        let on_apply = Box::new(move |applied| recorder.record(applied, &clock));
        let replica_config =
            ReplicaConfig { backup: config.replica.backup.take(), ..config.replica.clone() };
        let replica = Replica::start(replica_config, runtime.clone(), disk, on_apply).await?;
        let scheduler = Mutex::new(Scheduler::new(runtime.random_u64()));
        Ok(Self {
            scheduler,
            backlog,
            config,
            runtime,
            replica,
            changes,
            archive: ArchiveProgress::default(),
            confirmed_indexes: WorkSet::new(),
            log_comparison: LogComparison::default(),
        })
    }

    /// Returns whether this replica believes that it leads.
    pub(crate) fn is_leader(&self) -> bool {
        self.replica.leader_term().is_some()
    }

    /// Calls `start_task` for each term that this replica leads, and drops the task when that term
    /// ends. It never returns.
    pub(crate) async fn run_while_leader<F: Future<Output = ()>>(
        &self,
        start_task: impl Fn(Term) -> F,
    ) {
        let mut term = Term::default();
        loop {
            term = self.replica.wait_for_leadership_after(term).await;
            let deposition = pin!(self.replica.wait_for_leader_other_than(self.config.replica.id));
            let reelection = pin!(self.replica.wait_for_leadership_after(term));
            future::select(future::select(deposition, reelection), pin!(start_task(term))).await;
        }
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

    /// Commits `command`, and waits until it is archived unless [`Command::get_archive_wait`] exempts
    /// it (R29). After an error other than `overloaded` it may still be applied.
    pub(crate) async fn propose(&self, command: impl Into<Command>) -> Result<Outcome, ApiError> {
        self.propose_with_timeout(command.into(), SLOW_ARCHIVE_TIMEOUT).await
    }

    /// Like [`Self::propose`], with `archive_timeout` for [`Self::wait_for_archive`].
    pub(crate) async fn propose_with_timeout(
        &self,
        mut command: Command,
        archive_timeout: Duration,
    ) -> Result<Outcome, ApiError> {
        self.wait_for_comparison(&command).await?;
        reacquire_permit(&self.runtime).await?;
        let open_command = self.admit_command(&command)?;
        let archived_index = self.archive.get_index();
        self.read(|state| {
            self.scheduler.lock().add_candidates(state, archived_index, &mut command)
        });
        let delays_reply = command.get_archive_wait().delays_reply;
        let timeout_session = command.get_timeout_session().cloned();
        let is_eviction = matches!(command, Command::Session(SessionCommand::Evict(..)));
        // A recovery archives its result before the cluster serves.
        let is_archiving =
            |state: &ClusterState| state.has_version5_rules() && state.recovery_phase().is_none();
        let outcome = self.replica.propose(command).await?;
        if let Some(open_command) = open_command {
            open_command.record_commit(self.runtime.now());
        }
        let timeout_session = timeout_session.filter(|id| self.may_delete_on_timeout(id));
        let delays_reply = delays_reply
            || timeout_session.is_some_and(|id| is_eviction || !self.is_timeout_archived(&id));
        match outcome {
            Err(refusal @ Refusal::Recovering) => Err(ErrorCode::Unavailable.with_message(refusal)),
            Ok(accepted) if delays_reply && self.read(is_archiving) => {
                self.wait_for_archive(accepted.index, archive_timeout).await?;
                self.confirmed_indexes.insert(accepted.index);
                Ok(Ok(accepted))
            }
            outcome => Ok(outcome),
        }
    }

    fn may_delete_on_timeout(&self, id: &SessionId) -> bool {
        let (session, index) = (self.read(|state| state.get_session(id)), self.archive.get_index());
        session.is_some_and(|session| session.may_delete_on_timeout(index))
            && !is_bug_planted("r42_extension_precedes_archive")
    }

    fn is_timeout_archived(&self, id: &SessionId) -> bool {
        let session =
            self.read(|state| state.get_session(id).filter(|_| state.has_version6_rules()));
        session.is_some_and(|session| session.get_timeout_index() <= self.archive.get_index())
    }

    /// Adds a client's command to the backlog, or gives `overloaded`.
    fn admit_command(&self, command: &Command) -> Result<Option<OpenCommand<'_>>, ApiError> {
        let Some(kind) = CommandKind::from_command(command) else { return Ok(None) };
        let start_priority = match command {
            Command::Session(SessionCommand::Create(request, _)) => Some(request.priority),
            Command::Session(SessionCommand::Resume(id, ..)) => {
                self.read(|state| Some(state.get_session(id)?.get_priority()))
            }
            _ => None,
        };
        let is_batch_start = start_priority == Some(PriorityClass::Batch);
        self.backlog.admit_command(kind, is_batch_start, self.runtime.now()).map(Some)
    }

    /// Waits until the command at `index` is archived. Fails after `timeout` without a new segment.
    pub(crate) async fn wait_for_archive(
        &self,
        index: LogIndex,
        timeout: Duration,
    ) -> Result<(), ApiError> {
        loop {
            let archived_index = self.archive.get_index();
            if archived_index >= index {
                return Ok(());
            }
            begin_store_wait()?;
            let progress = self.archive.wait_until_archived(archived_index.next());
            self.runtime.timeout(timeout, progress).await.map_err(|_| {
                ErrorCode::Unavailable.with_message(format_args!(
                    "the request is committed at index {index}, but the archived log in the object store has \
                     stayed at index {archived_index} for {timeout:?}; repeat the request"
                ))
            })?;
        }
    }

    /// Returns what an assignment update tells its host about the log.
    pub(crate) fn get_log_status(&self) -> LogStatus {
        // Hosts must register to confirm or reject the store of an imported backup.
        let get_timeline = |state: &ClusterState| match state.get_unconfirmed_store_id() {
            Some(_) => None,
            None => state.get_archived_timeline(),
        };
        LogStatus {
            timeline: self.read(get_timeline),
            archived: self.archive.get_position(),
            commit_index: self.replica.get_status().applied_index,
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
        self.replica.is_ready()
            && !self.replica.is_stalled()
            && self.read(|state| state.id().is_some())
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.replica.is_ready()
            && self.read(|state| state.id().is_some() && state.recovery_phase().is_none())
    }
}

pub(crate) fn get_cluster_id(state: &ClusterState) -> Result<&ClusterId, ApiError> {
    state
        .id()
        .ok_or_else(|| ErrorCode::Unavailable.with_message("the cluster is not initialized yet"))
}
