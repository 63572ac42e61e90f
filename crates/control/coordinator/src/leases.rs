//! Granting and expiring leases, on the leader.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use sandplane_lifecycle::{
    ClusterState, Command, GrantDecision, LeaseState, LeaseTimers, LogIndex, Term,
};
use sandplane_protocol::host_stream::{HeartbeatReply, RequestFailure};
use sandplane_protocol::node::{Fenced, HostIdentity};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_testpoint::{buggify, is_bug_planted, record_coverage};
use serde::{Deserialize, Serialize};

use crate::hosts::{check_log_loss, find_sender, get_host_timeouts};
use crate::log_check::{has_unchecked_restore, list_blocked_hosts};
use crate::node::Node;
use crate::store_move::get_announced_store_id;
use crate::store_witnesses::is_store_trusted;

const MAX_CONCURRENT_PROPOSALS: usize = 256;
/// Limit on the quorum rounds for heartbeats in one heartbeat interval.
const MAX_BATCHES_PER_INTERVAL: u32 = 128;

/// A host's request for a lease grant.
#[derive(Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub(crate) sender: HostIdentity,
    pub(crate) applied_index: LogIndex,
    /// Time since the host last received a reply.
    pub(crate) silence: Duration,
}

/// Calls `access` with the timers of `term`, unless this replica has since led a later term.
fn with_timers<T>(
    node: &Node,
    term: Term,
    access: impl FnOnce(&mut LeaseTimers, &ClusterState) -> T,
) -> Option<T> {
    let mut timers = node.lease_timers.lock();
    if timers.term() < term {
        timers.start_term(term);
    }
    timers.set_slowdown_factor(node.replica.get_slowdown_factor());
    (timers.term() == term).then(|| node.read(|state| access(&mut timers, state)))
}

/// Makes heartbeats that arrive close together share one quorum round. A round costs each replica
/// more than a heartbeat does, and a large fleet would keep one in flight at all times.
async fn wait_for_batch(node: &Node) {
    let (now, spacing) =
        (node.runtime.now(), node.config.timeouts.heartbeat_interval() / MAX_BATCHES_PER_INTERVAL);
    let due_at = {
        let mut due_at = node.heartbeat_batch_time.lock();
        if *due_at <= now {
            *due_at = now.max(*due_at + spacing);
        }
        *due_at
    };
    if due_at > now {
        node.runtime.sleep_until(due_at).await;
    }
}

/// Answers a heartbeat. Fails unless a quorum confirms that this replica is the leader.
pub(crate) async fn grant_lease(
    node: &Node,
    heartbeat: &Heartbeat,
) -> Result<HeartbeatReply, RequestFailure> {
    wait_for_batch(node).await;
    loop {
        let log_check = node.get_log_check();
        let term = match node.replica.leader_term() {
            Some(term) if is_bug_planted("r10_grant_without_quorum") => term,
            _ => node.replica.confirm_leadership().await.map_err(ApiError::from)?,
        };
        check_log_loss(node, &heartbeat.sender, heartbeat.applied_index).await?;
        log_check.record_heartbeat(&heartbeat.sender.host);
        let decide = |timers: &mut LeaseTimers, state: &ClusterState| {
            let host = find_sender(state, &heartbeat.sender)?;
            let update = host.get_assignment_update(heartbeat.applied_index);
            if heartbeat.applied_index > update.index {
                return Err(Fenced::StateRestored);
            }
            let timeouts = get_host_timeouts(node, host);
            let is_receiving = heartbeat.silence < timeouts.silence_before(LeaseState::Suspect);
            let (cluster_timeouts, now) = (&node.config.timeouts, node.runtime.now());
            let decision = if is_receiving {
                Some(timers.request_grant(host, cluster_timeouts, now))
            } else {
                timers.deny_grant(host, cluster_timeouts, now);
                None
            };
            let is_granted = decision == Some(GrantDecision::Granted);
            Ok((
                decision,
                HeartbeatReply {
                    is_granted,
                    timeouts,
                    update,
                    store_id: get_announced_store_id(node, state),
                    is_store_trusted: is_store_trusted(state),
                },
            ))
        };
        let decided = with_timers(node, term, decide)
            .ok_or_else(|| ErrorCode::Unavailable.with_message("the leader's term changed"))?;
        match decided {
            Ok((Some(GrantDecision::RenewFirst(command)), _)) => {
                record_coverage("silent_host_renewed");
                tracing::info!(host = %heartbeat.sender.host, "host is sending heartbeats again");
                // A refusal means that another renewal or a registration came first.
                node.propose(command).await?.ok();
            }
            result => return Ok(result?.1),
        }
    }
}

/// Proposes the state changes of silent leases while this replica leads.
pub(crate) async fn expire_leases(node: Arc<Node>) {
    let interval = node.config.timeouts.heartbeat_interval() / 4;
    futures::join!(advance_timers(&node, interval), propose_due_commands(&node, interval));
}

/// Runs the timers for as long as this replica passes the check that a grant needs.
async fn advance_timers(node: &Node, interval: Duration) {
    loop {
        node.runtime.sleep(interval).await;
        // The confirmation also ensures that the timers start after every grant of earlier terms.
        if let Ok(term) = node.replica.confirm_leadership().await {
            let blocked_hosts = list_blocked_hosts(node);
            with_timers(node, term, |timers, _| {
                timers.record_quorum(&node.config.timeouts, node.runtime.now());
                blocked_hosts.iter().for_each(|host| timers.restart_timers(host));
            });
        }
    }
}

async fn propose_due_commands(node: &Node, interval: Duration) {
    loop {
        node.runtime.sleep(interval).await;
        let term = node.lease_timers.lock().term();
        if node.replica.leader_term() != Some(term) {
            continue;
        }
        let commands = with_timers(node, term, |timers, state| {
            timers.collect_due_commands(state, &node.config.timeouts)
        });
        let mut commands = commands.unwrap_or_default();
        commands.retain(|command| !is_degradation_deferred(node, command));
        stream::iter(commands)
            .for_each_concurrent(MAX_CONCURRENT_PROPOSALS, |command| propose_command(node, command))
            .await;
    }
}

/// Returns whether `command` must wait for the log check.
fn is_degradation_deferred(node: &Node, command: &Command) -> bool {
    matches!(command, Command::DegradeLease { lease, .. } if has_unchecked_restore(node, &lease.host))
}

/// A command that does not take effect is due again in the next round.
async fn propose_command(node: &Node, command: Command) {
    if matches!(command, Command::DegradeLease { .. }) {
        tracing::warn!(?command, "host is silent");
    }
    // Commits can stall while confirmations succeed, because only commits wait for disks.
    if buggify("lease_proposal_stalls") {
        node.runtime.sleep(node.config.replica.tuning.request_timeout).await;
        if matches!(command, Command::DegradeLease { state: LeaseState::Suspect, .. }) {
            return;
        }
    }
    node.propose(command).await.ok();
}
