//! The endpoints that host agents call.

use std::sync::Arc;

use axum::extract::State;
use axum::middleware::from_fn_with_state;
use axum::routing::post;
use axum::{Extension, Router};
use futures::{FutureExt, select_biased};
use sandplane_lifecycle::{
    ClusterState, Command, Host, LogIndex, RecoveryPhase, Refusal, Registration, Timeouts,
};
use sandplane_protocol::node::{Fenced, Heartbeat, HostIdentity, Register, RegisterReply, Report};
use sandplane_protocol::rpc::{Message, Rpc};
use sandplane_protocol::{ApiError, AuthenticatedHost, ErrorCode, require_host_token};

use crate::leases::grant_lease;
use crate::node::{Node, get_cluster_id};

type Reply<M> = Result<Message<<M as Rpc>::Reply>, ApiError>;

pub(crate) fn create_router(node: &Arc<Node>) -> Router {
    Router::new()
        .route(Register::PATH, post(register_host))
        .route(Heartbeat::PATH, post(handle_heartbeat))
        .route(Report::PATH, post(commit_report))
        .route_layer(from_fn_with_state(
            node.config.replica.node_tokens.clone(),
            require_host_token,
        ))
        .with_state(node.clone())
}

/// Returns the host that `sender` names. `state` must be linearizable, since a host that is fenced
/// stops for good.
pub(crate) fn find_sender<'a>(
    state: &'a ClusterState,
    sender: &HostIdentity,
) -> Result<&'a Host, Fenced> {
    if state.id() != Some(&sender.cluster) {
        return Err(Fenced::OtherCluster);
    }
    if state.is_incarnation_before_restore(sender.incarnation) {
        return Err(Fenced::StateRestored);
    }
    let host = state.get_host(&sender.host).filter(|host| host.incarnation() == sender.incarnation);
    host.ok_or(Fenced::OtherIncarnation)
}

/// Returns the timeouts that apply to `host`'s current incarnation.
pub(crate) fn get_host_timeouts(node: &Node, host: &Host) -> Timeouts {
    node.config.timeouts.with_lease_duration(host.lease().duration)
}

pub(crate) fn get_identity(state: &ClusterState, host: &Host) -> Result<HostIdentity, ApiError> {
    Ok(HostIdentity {
        cluster: get_cluster_id(state)?.clone(),
        host: host.id().clone(),
        incarnation: host.incarnation(),
    })
}

/// Commits `command` unless it is invalid. Any other refusal shows in the state.
async fn propose_host_command(node: &Node, command: Command) -> Result<(), ApiError> {
    command.validate().map_err(|refusal| ErrorCode::InvalidRequest.with_message(refusal))?;
    node.propose(command).await.map(drop)
}

async fn register_host(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<AuthenticatedHost>,
    Message(request): Message<Register>,
) -> Reply<Register> {
    caller.check_host(&request.host)?;
    node.read(|state| get_cluster_id(state).map(drop))?;
    let Register { host: id, previous_incarnation, start_nonce, url, capacity, platform } = request;
    let lease_duration = node.config.timeouts.lease_duration;
    let registration = Registration {
        host: id.clone(),
        previous_incarnation,
        start_nonce,
        url,
        capacity,
        platform,
        lease_duration,
    };
    // The state below shows the outcome, also of an earlier copy of this request.
    propose_host_command(&node, Command::RegisterHost(registration)).await?;
    node.read(|state| {
        Ok(Message(match state.get_host(&id) {
            Some(host) if host.start_nonce() == start_nonce => RegisterReply::Registered {
                identity: get_identity(state, host)?,
                timeouts: get_host_timeouts(&node, host),
                update: host.get_assignment_update(LogIndex::default()),
            },
            host => {
                RegisterReply::WrongIncarnation(host.map(Host::incarnation).unwrap_or_default())
            }
        }))
    })
}

async fn handle_heartbeat(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<AuthenticatedHost>,
    Message(heartbeat): Message<Heartbeat>,
) -> Reply<Heartbeat> {
    caller.check_host(&heartbeat.sender.host)?;
    let replica = &node.config.replica;
    let other_leader =
        node.replica.leader().filter(|&leader| leader != replica.id && !heartbeat.is_forwarded);
    match other_leader.and_then(|leader| replica.peers.get_key_value(&leader)) {
        Some((&leader_id, url)) => forward_heartbeat(&node, leader_id, url, heartbeat).await,
        None => grant_lease(&node, &heartbeat).await.map(Message),
    }
}

/// Waits for the reply for as long as `leader_id` leads and a grant could extend the host's lease.
async fn forward_heartbeat(
    node: &Node,
    leader_id: u64,
    leader_url: &str,
    heartbeat: Heartbeat,
) -> Reply<Heartbeat> {
    let heartbeat = Heartbeat { is_forwarded: true, ..heartbeat };
    let host = &heartbeat.sender.host;
    let lease_duration = node.read(|state| state.get_host(host).map(|host| host.lease().duration));
    let timeout = lease_duration.unwrap_or(node.config.timeouts.lease_duration);
    let client = node.create_host_client(host);
    select_biased! {
        reply = client.call(leader_url, &heartbeat, timeout).fuse() => {
            reply.map(Message).map_err(|error| {
                let message = format!("cannot reach the leader: {error}");
                ErrorCode::Unavailable.with_message(message)
            })
        }
        () = node.replica.wait_for_leader_other_than(leader_id).fuse() => {
            Err(ErrorCode::Unavailable.with_message("the leader changed"))
        }
    }
}

/// Commits a host's events. An idle VM's event starts its eviction, so every replica evicts.
async fn commit_report(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<AuthenticatedHost>,
    Message(report): Message<Report>,
) -> Reply<Report> {
    caller.check_host(&report.sender.host)?;
    let Report { sender, applied_index, reports } = report;
    // Hosts repeat their reports, which would fill the log while none can be applied.
    if let Some(RecoveryPhase::Reconciling { .. }) = node.read(ClusterState::recovery_phase) {
        return Err(ErrorCode::Unavailable.with_message(Refusal::Recovering));
    }
    if node.read(|state| state.id() == Some(&sender.cluster)) {
        let (host, incarnation) = (sender.host.clone(), sender.incarnation);
        let unix_millis = node.runtime.wall_time().as_millisecond();
        // The only refusal is of the sender, which the state below shows as well.
        propose_host_command(&node, Command::Report { host, incarnation, unix_millis, reports })
            .await?;
    } else if node.read_linearizable(|state| state.id() == Some(&sender.cluster)).await? {
        return Err(ErrorCode::Unavailable.with_message("the replica was catching up"));
    }
    Ok(Message(node.read(|state| {
        find_sender(state, &sender).map(|host| host.get_assignment_update(applied_index))
    })))
}
