//! The replica's side of the hosts' streams.
//!
//! Every host keeps a stream open to every replica, so a new leader reaches all of them without a
//! connection. The leader pushes assignments. Another replica does so only for a host that does not
//! reach the leader.

pub(crate) mod batches;
pub(crate) mod bindings;
mod peers;
pub(crate) mod push;
mod registration;
mod requests;
mod roots;
mod stream;
mod table;
pub(crate) mod url_probe;
pub(crate) mod verification;

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::middleware::from_fn_with_state;
use axum::routing::post;
use sandplane_lifecycle::{ClusterState, Command, Host, LogIndex, Refusal, Timeouts};
use sandplane_protocol::host_stream::{HostStream, RequestFailure};
use sandplane_protocol::node::{Fenced, HostIdentity, ListNodeUrls, Register};
use sandplane_protocol::rpc::{Message, Rpc};
use sandplane_protocol::stream::StreamProtocol;
use sandplane_protocol::{ApiError, ErrorCode, require_host_token, require_token};

pub(crate) use self::table::HostStreams;
use crate::handle::{ClusterHandle, get_cluster_id};
use crate::node::Node;

pub(crate) fn create_router(node: &Arc<Node>) -> Router {
    let tokens = &node.config.replica.node_tokens;
    let replica_routes = Router::new()
        .route(requests::ForwardedHeartbeat::PATH, post(requests::answer_forwarded_heartbeats))
        .route(push::RelayAssignments::PATH, post(push::relay_assignments))
        .route_layer(from_fn_with_state(tokens.clone(), require_token));
    Router::new()
        .route(Register::PATH, post(registration::register_host))
        .route(ListNodeUrls::PATH, post(list_node_urls))
        .route(HostStream::PATH, post(stream::accept_host_stream))
        .route_layer(from_fn_with_state(tokens.clone(), require_host_token))
        .merge(replica_routes)
        .with_state(node.clone())
}

async fn list_node_urls(State(node): State<Arc<Node>>) -> Message<Vec<String>> {
    let replica_urls = node.config.replica.peers.values().cloned();
    Message(node.read(|state| {
        replica_urls.chain(state.hosts().map(|host| host.url().to_owned())).collect()
    }))
}

/// Returns the host that `sender` names. `state` must be linearizable, since a host that is fenced
/// stops for good.
pub(crate) fn find_sender<'a>(
    state: &'a ClusterState,
    sender: &HostIdentity,
) -> Result<&'a Host, RequestFailure> {
    // A recovery with a mistyped cluster id must not end the agents, which are the next one's witnesses.
    check_host_admission(state)?;
    if state.id() != Some(&sender.cluster) {
        return Err(Fenced::OtherCluster.into());
    }
    if state.is_incarnation_before_restore(sender.incarnation) {
        return Err(Fenced::StateRestored.into());
    }
    match state.get_host(&sender.host).filter(|host| host.incarnation() >= sender.incarnation) {
        Some(host) if host.incarnation() > sender.incarnation => {
            Err(Fenced::OtherIncarnation.into())
        }
        Some(host) if state.check_agent_support(host.id(), host.supported_rules()).is_err() => {
            Err(Fenced::UnsupportedRules.into())
        }
        Some(host) if host.is_fenced() => Err(Fenced::MissedRemoval.into()),
        Some(host) => Ok(host),
        None => Err(Fenced::StateRestored.into()),
    }
}

/// Fails while a recovery needs the agents to keep running.
fn check_host_admission(state: &ClusterState) -> Result<(), ApiError> {
    if state.is_refusing_hosts() || state.is_log_lost() {
        return Err(ErrorCode::Unavailable.with_message(Refusal::Recovering));
    }
    Ok(())
}

/// Commits the loss of the log if `sender` shows one. The local state must be linearizable. The agent
/// is fenced only afterwards, because its successor may know nothing of the lost commands.
pub(crate) async fn check_log_loss(
    node: &Node,
    sender: &HostIdentity,
    applied_index: LogIndex,
) -> Result<(), ApiError> {
    let command = node.read(|state| {
        let command = state.detect_lost_log(&sender.host, sender.incarnation, applied_index);
        command.filter(|_| state.id() == Some(&sender.cluster))
    });
    let Some(command) = command else { return Ok(()) };
    tracing::error!(host = %sender.host, "the host has applied entries that the log has lost; {}", Refusal::LogLost);
    Box::pin(node.propose(command)).await.map(drop)
}

/// Returns the timeouts that apply to `host`'s current incarnation.
pub(crate) fn get_host_timeouts(cluster: &ClusterHandle, host: &Host) -> Timeouts {
    cluster.config.timeouts.with_lease_duration(host.lease().duration)
}

pub(crate) fn get_identity(state: &ClusterState, host: &Host) -> Result<HostIdentity, ApiError> {
    Ok(HostIdentity {
        cluster: get_cluster_id(state)?.clone(),
        host: host.id().clone(),
        incarnation: host.incarnation(),
    })
}

/// Commits `command` unless it is invalid. Any other refusal shows in the state.
async fn propose_host_command(node: &Node, command: impl Into<Command>) -> Result<(), ApiError> {
    let mut command = command.into();
    node.remove_waiting_restores(&mut command);
    node.read(check_host_admission)?;
    command.validate().map_err(|refusal| ErrorCode::InvalidRequest.with_message(refusal))?;
    node.propose(command).await.map(drop)
}
