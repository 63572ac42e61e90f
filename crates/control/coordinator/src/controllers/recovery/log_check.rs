//! Looking for lost commands after several replicas have restarted together.
//!
//! A replica that restarts learns from its peers how far the log reaches. If two or all restart, only the
//! hosts and the object store can show that their disks were rolled back, so no VM starts before
//! both have been consulted. Nor is a starting VM replaced, because a lost command may have activated it.
//! A replica that kept running can lack the same commands, so each joint recovery begins a new check.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use parking_lot::Mutex;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::{
    ClusterState, Command, Host, HostId, LeaseState, RecoveryCommand, Refusal, SessionId,
    SessionState, SnapshotId, VmEvent, VmReport,
};
use sandplane_protocol::rpc::Rpc;
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_snapshot::{ListedSession, SnapshotEngine, StartHint};
use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::store_binding::wait_for_store_id;
use super::store_witnesses::check_replica_store;
use super::{RecoveryError, STORE_TIMEOUT, check_marker, list_session};
use crate::node::Node;
use crate::peers::{PeerQuery, query_replicas};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const SEARCH_POLL_INTERVAL: Duration = Duration::from_secs(1);
const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_LISTINGS: usize = 64;

/// What this replica or a peer has checked, in ascending order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Numbered)]
pub(crate) enum CheckStage {
    /// A host that holds a live lease may have applied a lost command.
    #[default]
    #[tag(1)]
    AwaitingHosts,
    /// The store may have objects or a hint of a VM that the log lacks.
    #[tag(2)]
    SearchingStore,
    #[tag(3)]
    Finished,
}

#[derive(Default)]
pub(crate) struct LogCheck {
    /// The replica's count of joint recoveries for which this check is valid.
    joint_recovery_count: u64,
    /// Whether this replica has finished an earlier check since its start.
    is_repeated: bool,
    stage: Mutex<CheckStage>,
    /// The hosts whose heartbeats this replica has compared with the log.
    checked_hosts: Mutex<BTreeSet<HostId>>,
    /// Whether this replica has compared the hosts' hints with the log.
    are_hints_checked: AtomicBool,
    /// Whether this replica or a peer has compared those hints, and the objects of each resuming session.
    are_restores_checked: AtomicBool,
}

impl Node {
    /// Returns the check that follows the latest joint recovery.
    pub(crate) fn get_log_check(&self) -> Arc<LogCheck> {
        let mut check = self.recovery.log_check.lock();
        let joint_recovery_count = self.replica.get_joint_recovery_count();
        if check.joint_recovery_count != joint_recovery_count {
            let is_repeated = check.is_repeated || check.is_finished();
            *check =
                Arc::new(LogCheck { joint_recovery_count, is_repeated, ..LogCheck::default() });
        }
        check.clone()
    }
}

impl LogCheck {
    fn get_stage(&self) -> CheckStage {
        *self.stage.lock()
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.get_stage() == CheckStage::Finished
    }

    fn needs_hint_check(&self) -> bool {
        !self.is_finished()
            && !self.are_hints_checked.load(Ordering::Relaxed)
            && !is_bug_planted("r14_log_check_ignores_silent_hosts")
            && !is_bug_planted("r14_resume_precedes_log_check")
    }

    fn needs_restore_check(&self) -> bool {
        !self.is_finished()
            && !self.are_restores_checked.load(Ordering::Relaxed)
            && !is_bug_planted("r14_resume_precedes_log_check")
    }

    /// Returns whether the hosts and the store have shown no lost activation of a starting VM.
    pub(crate) fn may_replace_starting_vms(&self) -> bool {
        self.get_stage() != CheckStage::AwaitingHosts && !self.needs_restore_check()
    }

    fn advance_stage(&self, stage: CheckStage) {
        let mut current = self.stage.lock();
        *current = stage.max(*current);
    }

    /// Notes that a heartbeat of `host` was compared with the log.
    pub(crate) fn record_heartbeat(&self, host: &HostId) {
        if self.get_stage() == CheckStage::AwaitingHosts {
            self.checked_hosts.lock().insert(host.clone());
        }
    }

    fn are_hosts_checked(&self, state: &ClusterState) -> bool {
        let checked_hosts = self.checked_hosts.lock();
        let is_checked = |host: &Host| {
            host.lease().state != LeaseState::Live || checked_hosts.contains(host.id())
        };
        state.hosts().all(is_checked)
    }
}

#[derive(Numbered)]
pub(crate) struct GetCheckStage;

impl Rpc for GetCheckStage {
    const PATH: &'static str = "/node/v5/log-check";
    /// The stage, and whether the restores are checked.
    type Reply = (CheckStage, bool);
}

impl PeerQuery for GetCheckStage {
    fn answer(&self, node: &Node) -> Self::Reply {
        // Until it has caught up, a replica can hold a stage from before a joint recovery.
        let check =
            if node.replica.has_caught_up() { node.get_log_check() } else { Arc::default() };
        (check.get_stage(), !check.needs_restore_check())
    }
}

/// Runs a check after the start, and after each joint recovery.
pub(crate) async fn run_log_check(node: &Node, engine: &SnapshotEngine) {
    loop {
        let check = node.get_log_check();
        let advance = async {
            advance_check(node, &check, engine).await;
            future::pending::<()>().await;
        };
        let recovery = node.replica.wait_for_joint_recovery(check.joint_recovery_count);
        future::select(pin!(recovery), pin!(advance)).await;
    }
}

/// Advances `check` until it is finished. If only this replica has restarted, a peer ends it at once.
async fn advance_check(node: &Node, check: &LogCheck, engine: &SnapshotEngine) {
    // Before the quorum returns, a peer may not know of the joint recovery, and no host is heard.
    while check.joint_recovery_count > 0
        && !(node.replica.has_caught_up() && node.replica.read_barrier().await.is_ok())
    {
        node.runtime.sleep(POLL_INTERVAL).await;
    }
    let follow_peers = async {
        while check.get_stage() != CheckStage::Finished {
            let replies = query_replicas(node, &GetCheckStage).await.into_iter();
            for (stage, are_restores_checked) in replies.filter_map(|(_, it)| it.ok()) {
                check.advance_stage(stage);
                check.are_restores_checked.fetch_or(are_restores_checked, Ordering::Relaxed);
            }
            let is_blocking = check.get_stage() == CheckStage::AwaitingHosts;
            let delay = if is_blocking { POLL_INTERVAL } else { SEARCH_POLL_INTERVAL };
            node.runtime.sleep(delay).await;
        }
    };
    let check_locally = async {
        let compare_hints = || compare_start_hints(node, engine);
        let check_hints = async {
            compare_while_needed(node, LogCheck::needs_hint_check, compare_hints).await;
            check.are_hints_checked.store(true, Ordering::Relaxed);
        };
        let check_restores =
            compare_while_needed(node, LogCheck::needs_restore_check, || compare_restores(node));
        let check_starts = async {
            futures::join!(check_hints, check_restores);
            check.are_restores_checked.store(true, Ordering::Relaxed);
        };
        futures::join!(wait_for_hosts(node, check), check_starts);
        while check.get_stage() != CheckStage::Finished {
            if node.replica.leader_term().is_some() {
                match search_store(node, engine).await {
                    Ok(()) => return check.advance_stage(CheckStage::Finished),
                    Err(error) => tracing::warn!(%error, "cannot compare the store with the log"),
                }
            }
            node.runtime.sleep(SEARCH_POLL_INTERVAL).await;
        }
    };
    futures::join!(follow_peers, check_locally);
}

/// Ends [`CheckStage::AwaitingHosts`], at the latest when a silent host is due to be suspect.
async fn wait_for_hosts(node: &Node, check: &LogCheck) {
    let mut deadline = None;
    while check.get_stage() == CheckStage::AwaitingHosts {
        if node.replica.is_ready() {
            let (state, now) = (node.read(Clone::clone), node.runtime.now());
            let timeout = node.config.timeouts.silence_before(LeaseState::Suspect);
            let is_cluster_new = node.replica.has_joined_new_group() && !check.is_repeated;
            // A recovery examines the hosts and the store itself, and a new cluster has lost nothing.
            if state.recovery_phase().is_some()
                || (is_cluster_new && state.get_session_id_at(0).is_none())
            {
                return check.advance_stage(CheckStage::Finished);
            }
            if check.are_hosts_checked(&state) || *deadline.get_or_insert(now + timeout) <= now {
                return check.advance_stage(CheckStage::SearchingStore);
            }
        }
        node.runtime.sleep(POLL_INTERVAL).await;
    }
}

/// Compares the VMs that the hosts started or activated last with the log.
async fn compare_start_hints(node: &Node, engine: &SnapshotEngine) -> Result<(), RecoveryError> {
    engine.set_store_id(wait_for_store_id(node).await);
    let read = async { Ok(engine.read_start_hints().await?) };
    let (hints, ()) = futures::try_join!(read, check_marker(engine))?;
    check_replica_store(node, engine).await?;
    let find_loss = |state: &ClusterState| {
        hints.iter().find_map(|StartHint { started_vms, activated_vms }| {
            let starts = started_vms.iter().map(|(id, vm)| (id, state.detect_unissued_vm(id, *vm)));
            let activations =
                activated_vms.iter().map(|(id, vm)| (id, state.detect_unactivated_vm(id, *vm)));
            starts.chain(activations).find_map(|(id, loss)| loss.map(|it| (id.clone(), it)))
        })
    };
    record_loss(node, find_loss).await?;
    Ok(())
}

/// Compares the objects of each session that has a starting VM with the log.
async fn compare_restores(node: &Node) -> Result<(), RecoveryError> {
    let ids: Vec<_> = node.read(|state| {
        let sessions = state.list_sessions(Some(SessionState::Resuming), None, None);
        sessions.map(|session| session.id().clone()).collect()
    });
    let compare = async |id: SessionId| {
        let session = list_session(node, &id).await?;
        Ok(compare_with_log(node, &[session]).await?)
    };
    stream::iter(ids).map(Ok).try_for_each_concurrent(MAX_CONCURRENT_LISTINGS, compare).await
}

/// Returns once `compare` has succeeded on a replica that is ready, or `is_needed` is false.
async fn compare_while_needed<F: Future<Output = Result<(), RecoveryError>>>(
    node: &Node,
    is_needed: fn(&LogCheck) -> bool,
    compare: impl Fn() -> F,
) {
    let check_locally = async {
        // A peer that has kept running usually ends the check within this delay.
        node.runtime.sleep(POLL_INTERVAL).await;
        while !node.replica.is_ready() {
            node.runtime.sleep(POLL_INTERVAL).await;
        }
        while let Err(error) = compare().await {
            tracing::warn!(%error, "cannot compare the latest VM starts with the log");
            node.runtime.sleep(SEARCH_POLL_INTERVAL).await;
        }
    };
    future::select(pin!(wait_while_needed(node, is_needed)), pin!(check_locally)).await;
}

async fn wait_while_needed(node: &Node, is_needed: fn(&LogCheck) -> bool) {
    while is_needed(&node.get_log_check()) {
        node.runtime.sleep(POLL_INTERVAL).await;
    }
}

/// Commits the command that `find_loss` returns for a session, and returns whether there is one.
async fn record_loss(
    node: &Node,
    find_loss: impl Fn(&ClusterState) -> Option<(SessionId, Command)>,
) -> Result<bool, ApiError> {
    // The local state can lack a command that was committed just before the store was read.
    if find_loss(&node.read(Clone::clone)).is_some()
        && let Some((id, command)) = find_loss(&node.read_linearizable(Clone::clone).await?)
    {
        tracing::error!(session = %id, "the store shows a VM or a delete that the log lacks; {}", Refusal::LogLost);
        return node.propose(command).await.map(|_| true);
    }
    Ok(false)
}

async fn search_store(node: &Node, engine: &SnapshotEngine) -> Result<(), RecoveryError> {
    check_marker(engine).await?;
    check_replica_store(node, engine).await?;
    let mut groups = pin!(engine.list_stored_sessions());
    while let Some(group) = groups.try_next().await? {
        compare_with_log(node, &group).await?;
    }
    record_coverage("store_compared_with_log");
    check_marker(engine).await
}

/// Commits the loss of the log if one of `sessions` has an object of a VM that was never activated, or a
/// tombstone that no delete explains. Otherwise notes the manifests that the log lacks.
async fn compare_with_log(node: &Node, sessions: &[ListedSession]) -> Result<(), ApiError> {
    let find_loss = |state: &ClusterState| {
        sessions.iter().find_map(|session| {
            let id = &session.id;
            let lost_vm =
                session.get_newest_writer().and_then(|it| state.detect_unactivated_vm(id, it.vm));
            Some((
                id.clone(),
                lost_vm.or_else(|| state.detect_lost_delete(id, session.get_delete_floor()?))?,
            ))
        })
    };
    if record_loss(node, find_loss).await? {
        return Ok(());
    }
    let state = node.read(Clone::clone);
    for session in
        sessions.iter().filter(|_| !is_bug_planted("r14_rollback_skips_unrecorded_capture"))
    {
        let is_unrecorded = |&capture: &SnapshotId| {
            state.get_session(&session.id).is_some_and(|it| it.is_capture_unrecorded(capture))
        };
        if let Some(capture) = session.get_newest_capture().filter(is_unrecorded) {
            node.propose(RecoveryCommand::NoteUnrecordedCapture(session.id.clone(), capture))
                .await?
                .ok();
        }
    }
    Ok(())
}

/// Returns once a create or resume of `id` cannot start a VM from a state that the check could show as
/// stale.
pub(crate) async fn check_before_start(node: &Node, id: &SessionId) -> Result<(), ApiError> {
    let has_serving_vm = || {
        let state = node.read(|state| state.get_session(id)).map(|session| session.state());
        matches!(state, Some(SessionState::Active | SessionState::Evicting))
    };
    if node.get_log_check().is_finished()
        || has_serving_vm()
        || is_bug_planted("r14_resume_precedes_log_check")
    {
        return Ok(());
    }
    let to_error = |cause: &dyn std::fmt::Display| {
        ErrorCode::Unavailable.with_message(format_args!(
            "several replicas have restarted, and session {id} cannot be checked for lost commands: {cause}"
        ))
    };
    let wait = wait_while_needed(node, |check| check.get_stage() == CheckStage::AwaitingHosts);
    let timeout = 2 * node.config.timeouts.silence_before(LeaseState::Suspect);
    node.runtime.timeout(timeout, wait).await.map_err(|error| to_error(&error))?;
    if node.get_log_check().is_finished() {
        return Ok(());
    }
    let session = list_session(node, id).await.map_err(|error| to_error(&error))?;
    let wait =
        node.runtime.timeout(STORE_TIMEOUT, wait_while_needed(node, LogCheck::needs_hint_check));
    wait.await.map_err(|_| to_error(&RecoveryError::Timeout))?;
    compare_with_log(node, &[session]).await
}

/// Returns whether a command that replaces the starting VMs of `host` must wait for the check.
pub(crate) fn has_unchecked_restore(node: &Node, host: &HostId) -> bool {
    !node.get_log_check().may_replace_starting_vms() && has_starting_vm(node, host)
}

fn has_starting_vm(node: &Node, host: &HostId) -> bool {
    node.read(|it| {
        it.list_sessions(Some(SessionState::Resuming), Some(host), None).next().is_some()
    })
}

/// Returns once a drain of `host` cannot replace a VM that the check could show to have run.
pub(crate) async fn check_before_drain(node: &Node, host: &HostId) -> Result<(), ApiError> {
    // The local state can lack the starting VMs of `host`.
    if !node.replica.has_caught_up() {
        node.replica.read_barrier().await.map_err(ApiError::from)?;
    }
    check_host_restores(node, host, |check| !check.may_replace_starting_vms(), STORE_TIMEOUT).await
}

/// Like [`check_before_drain`], for a new agent. It sends no heartbeat before its registration, so only
/// the store is awaited.
pub(crate) async fn check_before_registration(node: &Node, host: &HostId) -> Result<(), ApiError> {
    check_host_restores(node, host, LogCheck::needs_restore_check, REGISTRATION_TIMEOUT).await
}

/// Returns the hosts whose next agent [`check_before_registration`] refuses.
pub(crate) fn list_blocked_hosts(node: &Node) -> BTreeSet<HostId> {
    if !node.get_log_check().needs_restore_check() {
        return BTreeSet::new();
    }
    node.read(|state| {
        let sessions = state.list_sessions(Some(SessionState::Resuming), None, None);
        sessions.filter_map(|session| session.host().cloned()).collect()
    })
}

/// Returns once `reports` cannot activate a VM that has the id of a lost one. A replica that kept running
/// can commit a start that it proposed before the loss, and only a starting VM reveals that.
pub(crate) async fn check_before_reports(
    node: &Node,
    reports: &[VmReport],
) -> Result<(), ApiError> {
    if !node.get_log_check().needs_restore_check()
        || !reports.iter().any(|report| report.event == VmEvent::Restored)
    {
        return Ok(());
    }
    let wait = wait_while_needed(node, LogCheck::needs_restore_check);
    node.runtime.timeout(REGISTRATION_TIMEOUT, wait).await.map_err(|_| {
        ErrorCode::Unavailable.with_message(format_args!(
            "several replicas have restarted, and the restored VMs have not been checked for lost \
             commands within {REGISTRATION_TIMEOUT:?}"
        ))
    })
}

async fn check_host_restores(
    node: &Node,
    host: &HostId,
    is_needed: fn(&LogCheck) -> bool,
    timeout: Duration,
) -> Result<(), ApiError> {
    if !is_needed(&node.get_log_check()) || !has_starting_vm(node, host) {
        return Ok(());
    }
    node.runtime.timeout(timeout, wait_while_needed(node, is_needed)).await.map_err(|_| {
        ErrorCode::Unavailable.with_message(format_args!(
            "several replicas have restarted, and the starting VMs of host {host} have not been checked \
             for lost commands within {timeout:?}"
        ))
    })
}
