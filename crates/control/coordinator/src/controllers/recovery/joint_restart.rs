//! Comparing the log with the hosts and the archive, after several replicas have restarted together.
//!
//! A replica that restarts learns from its peers how far the log reaches. If two or all restart, only the
//! hosts and the archive can show that their disks were rolled back, which starts a recovery. A replica
//! that kept running can lack the same commands, so each joint restart begins a new comparison.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, maybe_done, select};
use sandplane_archive::ArchiveEnd;
use sandplane_lifecycle::{ClusterState, Host, LeaseState, LogIndex, RecoveryCommand, Refusal};
use sandplane_protocol::node::LogPosition;
use sandplane_protocol::rpc::Rpc;
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_testpoint::{is_bug_planted, record_coverage};
use serde::{Deserialize, Serialize};

use super::evidence::collect_evidence;
use super::store_binding::get_archived_log;
use super::store_move::is_address_changed;
use super::store_witnesses::is_address_recorded;
use super::unarchived_starts::list_unarchived_starts;
use crate::archive_progress::ArchiveCondition;
use crate::gate::RecoveryGate;
use crate::log_comparison::ComparisonStage;
use crate::node::Node;
use crate::peers::PeerQuery;

const HOST_POLL_INTERVAL: Duration = Duration::from_millis(50);
const ARCHIVE_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The time for which commands wait for the archive's end, once the hosts are compared.
const DEFERRAL_DELAY: Duration = Duration::from_millis(500);

/// Asks how far a replica or its peers have compared the log.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetComparisonStage;

impl Rpc for GetComparisonStage {
    const PATH: &'static str = "/node/v5/comparison-stage";
    type Reply = ComparisonStage;
}

impl PeerQuery for GetComparisonStage {
    fn answer(&self, node: &Node) -> ComparisonStage {
        // Until it has caught up, a replica can hold a stage from before a joint restart.
        if node.replica.has_caught_up() {
            node.get_comparison_stage()
        } else {
            ComparisonStage::Hosts
        }
    }
}

/// Runs a comparison after the start, after each joint restart, while one is deferred, and whenever the
/// archiver finds a difference. It never returns.
pub(crate) async fn run_log_comparisons(node: &Node) {
    loop {
        let restart_count = node.replica.get_joint_recovery_count();
        let compare = async {
            finish_comparison(node, restart_count).await;
            loop {
                if node.archive.get_condition() == ArchiveCondition::Diverged
                    || node.read(ClusterState::get_deferred_comparison).is_some()
                {
                    compare_with_archive(node).await.ok();
                }
                node.runtime.sleep(ARCHIVE_POLL_INTERVAL).await;
            }
        };
        select(pin!(node.replica.wait_for_joint_recovery(restart_count)), pin!(compare)).await;
    }
}

/// If only this replica has restarted, a peer ends the comparison at once.
async fn finish_comparison(node: &Node, restart_count: u64) {
    // Before the quorum returns, a peer may not know of the joint restart.
    while restart_count > 0
        && !(node.replica.has_caught_up() && node.replica.read_barrier().await.is_ok())
    {
        node.runtime.sleep(HOST_POLL_INTERVAL).await;
    }
    let advance = |stage| node.log_comparison.advance(restart_count, stage);
    let follow_peer = async |url: &String| {
        let client = node.create_replica_client();
        loop {
            if let Ok(stage) =
                client.call(url, &GetComparisonStage, node.config.timeouts.lease_duration).await
            {
                advance(stage);
            }
            node.runtime.sleep(HOST_POLL_INTERVAL).await;
        }
    };
    let config = &node.config.replica;
    let peer_urls = config.peers.iter().filter(|(id, _)| **id != config.id).map(|(_, url)| url);
    let follow_peers = futures::future::join_all(Vec::from_iter(peer_urls.map(follow_peer)));
    let mut compare_archive = pin!(maybe_done(async {
        // A peer that has kept running usually ends the comparison within this delay.
        node.runtime.sleep(HOST_POLL_INTERVAL).await;
        while let Err(error) = compare_with_archive(node).await {
            tracing::warn!(%error, "cannot compare the log with the archive");
            node.runtime.sleep(ARCHIVE_POLL_INTERVAL).await;
        }
    }));
    let compare = async {
        while node.get_comparison_stage() == ComparisonStage::Hosts {
            let mut compare_hosts = pin!(compare_with_hosts(node));
            if let Either::Right(_) = select(&mut compare_hosts, &mut compare_archive).await {
                compare_hosts.await;
            }
            let comparison = node.runtime.timeout(DEFERRAL_DELAY, &mut compare_archive);
            if comparison.await.is_ok() || defer_comparison(node).await.is_ok() {
                advance(ComparisonStage::Archive);
            }
        }
        compare_archive.await;
        advance(ComparisonStage::Finished);
    };
    let work = async { futures::join!(follow_peers, compare) };
    select(pin!(node.wait_for_comparison_stage(ComparisonStage::Finished)), pin!(work)).await;
}

/// Returns once the leader has compared the position of each `Live` host with the log, or a silent one
/// is due to be suspect. No command is committed meanwhile, so a lost index is not issued again.
async fn compare_with_hosts(node: &Node) {
    let (mut compared_hosts, mut deadline) = (BTreeSet::new(), None);
    while node.get_comparison_stage() == ComparisonStage::Hosts {
        if node.is_leader()
            && let Ok(state) = node.read_linearizable(Clone::clone).await
        {
            let timeout = node.config.timeouts.silence_before(LeaseState::Suspect);
            let is_overdue =
                *deadline.get_or_insert(node.runtime.now() + timeout) <= node.runtime.now();
            let is_awaited = |host: &Host| {
                host.lease().state == LeaseState::Live && !compared_hosts.contains(host.id())
            };
            // A recovery asks the hosts itself.
            if state.is_refusing_hosts() || is_overdue || !state.hosts().any(is_awaited) {
                return;
            }
            let answers = collect_evidence(node, &state, is_awaited, None, 1).await;
            let positions =
                Vec::from_iter(answers.values().filter_map(|evidence| evidence.position.as_ref()));
            let is_behind = |state: &ClusterState| {
                positions.iter().any(|position| is_position_lost(node, state, position))
            };
            if !answers.is_empty() && record_loss(node, "a host", is_behind).await.is_ok() {
                compared_hosts.extend(answers.into_keys());
                continue;
            }
        }
        node.runtime.sleep(HOST_POLL_INTERVAL).await;
    }
}

fn is_position_lost(node: &Node, state: &ClusterState, position: &LogPosition) -> bool {
    let LogPosition { identity, applied_index, log } = position;
    let has_later_commit = log.timeline.is_some()
        && log.timeline == state.store_id()
        && log.commit_index > node.replica.get_status().applied_index;
    has_later_commit
        || state.detect_lost_log(&identity.host, identity.incarnation, *applied_index).is_some()
}

/// Commits where the log ends, so that other commands need not wait for the store.
async fn defer_comparison(node: &Node) -> Result<(), ApiError> {
    let state = node.read_linearizable(Clone::clone).await?;
    if node.get_comparison_stage() > ComparisonStage::Hosts
        || state.get_archived_timeline().is_none()
        || state.recovery_phase().is_some()
        || is_bug_planted("r14_compaction_hides_lost_log")
    {
        return Ok(());
    }
    let applied_index = node.replica.get_status().applied_index;
    let last_id = node.replica.find_last_command_id(applied_index);
    let indexes = (0..=applied_index.0).rev().map(LogIndex);
    let has_last_id = |&index: &LogIndex| {
        last_id.is_some() && node.replica.find_last_command_id(index) == last_id
    };
    let last_command_index = indexes.take_while(has_last_id).last().unwrap_or(applied_index);
    node.propose(RecoveryCommand::DeferComparison { applied_index, last_command_index })
        .await
        .map(drop)
}

async fn compare_with_archive(node: &Node) -> Result<(), ApiError> {
    let state = node.read_linearizable(Clone::clone).await?;
    let is_cluster_new = node.replica.has_joined_new_group()
        && !node.log_comparison.has_finished_before()
        && state.get_session_id_at(0).is_none();
    if is_cluster_new || state.recovery_phase().is_some() {
        return Ok(());
    }
    let to_error = |cause: &dyn std::fmt::Display| ErrorCode::Unavailable.with_message(cause);
    let end = get_archived_log(node).await.find_end_past_damage().await;
    let end = end.map_err(|error| to_error(&error))?;
    if let Some(end) = end.filter(|_| !is_bug_planted("r14_log_check_ignores_archive")) {
        let position = end.position;
        let is_base_index = end.get_newest_base().is_some_and(|base| base.index == position.index);
        let is_behind = |state: &ClusterState| {
            let logged_id = node.replica.find_last_command_id(position.index);
            let has_other_command = match logged_id.zip(end.get_last_command_id()) {
                Some((logged_id, archived_id)) => logged_id != archived_id,
                None => state.get_deferred_comparison().is_some_and(|comparison| {
                    comparison.detect_loss(position.index, is_base_index)
                }),
            };
            state.store_id() == Some(position.timeline)
                && !end.is_opening()
                && (has_other_command || position.index > node.replica.get_status().applied_index)
        };
        if record_loss(node, "the archive", is_behind).await?.store_id() < Some(position.timeline) {
            return Err(to_error(&format_args!(
                "it continues in the later timeline {}",
                position.timeline
            )));
        }
    }
    if !list_unarchived_starts(&state).is_empty() {
        return Err(to_error(&"the cluster has no timeline yet"));
    }
    // It precedes the check below, which fails for a seal that the deferral keeps from being archived.
    if let Some(comparison) = node.read(ClusterState::get_deferred_comparison)
        && node.read(|current| {
            current.store_id() == state.store_id() && is_address_recorded(node, current)
        })
    {
        node.propose(RecoveryCommand::FinishComparison(comparison.index)).await?.ok();
    }
    if let Some(end) = end
        && is_move_current(node, &end).await
    {
        // No replica writes the archive before the opening, and a restarted agent needs its index.
        node.archive.record_end(end);
    } else if !node.has_cluster_store().await {
        return Err(to_error(&"this replica's object store may be a copy of the cluster's"));
    }
    record_coverage("archive_compared_with_log");
    Ok(())
}

/// Returns whether the log ends in a bucket move that no lost command has finished: this replica has a new
/// bucket whose archive has the seal as its `end`, and every `Live` host knows nothing that the log lacks.
/// The former bucket would have that end after the move too.
async fn is_move_current(node: &Node, end: &ArchiveEnd) -> bool {
    let state = node.read(Clone::clone);
    if node.get_comparison_stage() == ComparisonStage::Finished
        || state.get_seal_index().is_none()
        || !is_address_changed(&state, node.config.replica.id, &node.config.store_address)
        || !end.is_sealed()
        || Some(end.position.timeline) != state.store_id()
    {
        return false;
    }
    let is_live = |host: &Host| host.lease().state == LeaseState::Live;
    let answers = collect_evidence(node, &state, is_live, None, 1).await;
    let Ok(state) = node.read_linearizable(Clone::clone).await else { return false };
    let is_current = |host: &Host| {
        let position = answers.get(host.id()).and_then(|evidence| evidence.position.as_ref());
        position.is_some_and(|it| {
            it.log.timeline == state.store_id() && !is_position_lost(node, &state, it)
        })
    };
    state.hosts().any(is_live) && state.hosts().filter(|host| is_live(host)).all(is_current)
}

/// Starts a recovery if a linearizable state `is_behind` what was read before the call. Returns that state.
async fn record_loss(
    node: &Node,
    source_name: &str,
    is_behind: impl Fn(&ClusterState) -> bool,
) -> Result<ClusterState, ApiError> {
    let state = node.read_linearizable(Clone::clone).await?;
    if !state.is_refusing_hosts() && is_behind(&state) {
        tracing::error!("{source_name} knows commands that the log lacks; {}", Refusal::LogLost);
        node.propose(RecoveryCommand::RecordLostLog(state.get_counter_floor())).await?.ok();
    }
    Ok(state)
}
