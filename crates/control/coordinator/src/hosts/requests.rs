//! Answering the requests on a host's stream.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use futures::future::join_all;
use futures::{FutureExt, select_biased};
use sandplane_lifecycle::{ClusterState, Command, HostCommand, LogIndex, Refusal, VmReport};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::host_stream::{HeartbeatReply, HostReply, HostRequest, RequestFailure};
use sandplane_protocol::node::HostIdentity;
use sandplane_protocol::rpc::{Message, Rpc};
use serde::{Deserialize, Serialize};

use super::batches::Batch;
use super::roots::{find_deleted_sessions, find_roots};
use super::stream::OpenStream;
use super::{check_host_admission, check_log_loss, find_sender, propose_host_command};
use crate::controllers::leases::Heartbeat;
use crate::controllers::recovery::host_stores::run_host_challenge;
use crate::controllers::recovery::store_move::remove_foreign_reports;
use crate::node::Node;
use crate::tombstones::record_lookups;

/// Replica to leader: the heartbeat of a host that does not reach the leader.
#[derive(Serialize, Deserialize)]
pub(super) struct ForwardedHeartbeat(Heartbeat);

impl Rpc for ForwardedHeartbeat {
    const PATH: &'static str = "/node/v5/forwarded-heartbeat";
    type Reply = Result<HeartbeatReply, RequestFailure>;
}

pub(super) async fn answer_forwarded_heartbeats(
    State(node): State<Arc<Node>>,
    Message(Batch(heartbeats)): Message<Batch<ForwardedHeartbeat>>,
) -> Message<Vec<Result<HeartbeatReply, RequestFailure>>> {
    let leases = node.get_lease_controller();
    Message(join_all(heartbeats.iter().map(|heartbeat| leases.grant_lease(&heartbeat.0))).await)
}

/// Its future is allocated and copied for each message, so it boxes those of the rare requests.
pub(super) async fn answer_request(
    node: &Arc<Node>,
    stream: &OpenStream,
    applied_index: LogIndex,
    request: HostRequest,
) -> Result<HostReply, RequestFailure> {
    // Also for a ping: the host must not compare this cluster's terms with those of its own.
    if node.read(|state| state.id().is_some_and(|id| *id != stream.identity.cluster)) {
        node.read(check_host_admission)?;
        return Err(sandplane_protocol::node::Fenced::OtherCluster.into());
    }
    Ok(match request {
        HostRequest::Ping => HostReply::Role {
            term: node.replica.get_status().term,
            is_leader: node.replica.leader_term().is_some(),
        },
        HostRequest::Heartbeat { silence } => {
            let heartbeat = Heartbeat { sender: stream.identity.clone(), applied_index, silence };
            HostReply::Heartbeat(answer_heartbeat(node, heartbeat).await?)
        }
        HostRequest::Report(reports, Some(_)) if reports.is_empty() => {
            if !Box::pin(run_host_challenge(node, stream.identity.clone())).await? {
                tracing::error!(
                    host = %stream.identity.host,
                    "the host has missed a challenge, so it keeps its pins and hands no VM over; check its \
                     endpoint and bucket"
                );
            }
            HostReply::Committed
        }
        HostRequest::Report(mut reports, store) => {
            remove_foreign_reports(node, &stream.identity, &mut reports, store);
            stream.push_after(node, commit_reports(node, &stream.identity, reports)).await?;
            HostReply::Committed
        }
        HostRequest::Inventory(inventory) => {
            let HostIdentity { host, incarnation, .. } = stream.identity.clone();
            let command =
                Command::Host(HostCommand::ReportInventory { host, incarnation, inventory });
            commit_for_host(node, &stream.identity, command).await?;
            HostReply::Committed
        }
        HostRequest::FindRoots(writer) => HostReply::Roots(
            Box::pin(find_roots(node, (&stream.identity, applied_index), &writer)).await?,
        ),
        HostRequest::FindDeletedSessions(sessions) => HostReply::DeletedSessions(
            Box::pin(find_deleted_sessions(node, (&stream.identity, applied_index), sessions))
                .await?,
        ),
    })
}

/// Passes the heartbeat on to the leader, and waits for as long as that leads and a grant could
/// extend the host's lease.
async fn answer_heartbeat(
    node: &Node,
    heartbeat: Heartbeat,
) -> Result<HeartbeatReply, RequestFailure> {
    let replica = &node.config.replica;
    let other_leader = node.replica.leader().filter(|&leader| leader != replica.id);
    let Some((&leader_id, url)) = other_leader.and_then(|id| replica.peers.get_key_value(&id))
    else {
        return node.get_lease_controller().grant_lease(&heartbeat).await;
    };
    let lease_duration: Option<Duration> =
        node.read(|state| Some(state.get_host(&heartbeat.sender.host)?.lease().duration));
    let timeout = lease_duration.unwrap_or(node.config.timeouts.lease_duration);
    let (calls, request) = (&node.host_streams.forwarded_heartbeats, ForwardedHeartbeat(heartbeat));
    let cause = select_biased! {
        reply = calls.call(node, url, request, timeout).fuse() => match reply {
            Ok(reply) => return reply,
            Err(error) => format!("cannot reach the leader: {error}"),
        },
        () = node.replica.wait_for_leader_other_than(leader_id).fuse() => {
            "the leader changed".to_owned()
        }
    };
    Err(ErrorCode::Unavailable.with_message(cause).into())
}

/// Commits a host's events. An idle VM's event starts its eviction, so every replica evicts.
async fn commit_reports(
    node: &Node,
    sender: &HostIdentity,
    mut reports: Vec<VmReport>,
) -> Result<(), RequestFailure> {
    match node.read(ClusterState::recovery_phase) {
        // The host takes the commit to mean that its VMs are decided, which ends the recovery.
        Some(phase) if phase.admits_reports() => {
            Box::pin(record_lookups(node, &sender.host, &reports)).await?
        }
        // Hosts repeat their reports, which would fill the log while none can be applied.
        Some(_) => return Err(ErrorCode::Unavailable.with_message(Refusal::Recovering).into()),
        None if reports.iter().any(|report| report.event.is_departing()) => {
            Box::pin(remove_waiting_departures(node, sender, &mut reports)).await?;
            if reports.is_empty() {
                return Ok(());
            }
        }
        None => {}
    }
    let (host, incarnation) = (sender.host.clone(), sender.incarnation);
    let unix_millis = node.runtime.wall_time().as_millisecond();
    commit_for_host(
        node,
        sender,
        Command::Host(HostCommand::Report {
            host,
            incarnation,
            unix_millis,
            reports,
            candidates: Default::default(),
        }),
    )
    .await
}

/// Removes the reports of the VMs that keep waiting for their turn in a drain.
async fn remove_waiting_departures(
    node: &Node,
    sender: &HostIdentity,
    reports: &mut Vec<VmReport>,
) -> Result<(), RequestFailure> {
    // Without a commit, only this shows the host that the replica has a quorum.
    let state = match reports.iter().all(|report| report.event.is_departing()) {
        true => node.read_linearizable(Clone::clone).await?,
        false => node.read(Clone::clone),
    };
    if find_sender(&state, sender).is_ok() {
        let demands = state.remove_waiting_departures(&sender.host, reports);
        node.capacity_queue.drain_demands.set_demands(&sender.host, demands);
    }
    Ok(())
}

async fn commit_for_host(
    node: &Node,
    sender: &HostIdentity,
    command: Command,
) -> Result<(), RequestFailure> {
    if node.read(|state| state.id() == Some(&sender.cluster)) {
        // The only refusal is of the sender, which the state below shows as well.
        propose_host_command(node, command).await?;
    } else if node.read_linearizable(|state| state.id() == Some(&sender.cluster)).await? {
        return Err(ErrorCode::Unavailable.with_message("the replica was catching up").into());
    }
    check_log_loss(node, sender, LogIndex::default()).await?;
    node.read(|state| find_sender(state, sender).map(drop))
}
