//! The replica's side of the hosts' streams.
//!
//! Every host keeps a stream open to every replica, so a new leader reaches all of them without a
//! connection. The leader pushes assignments. Another replica does so only for a host that does not
//! reach the leader.

pub(crate) mod batches;
pub(crate) mod bindings;
pub(crate) mod push;
mod registration;
mod requests;
mod stream;
mod table;

use std::sync::Arc;

use axum::Router;
use axum::middleware::from_fn_with_state;
use axum::routing::post;
use sandplane_lifecycle::{ClusterState, Command, Host, Timeouts};
use sandplane_protocol::host_stream::HostStream;
use sandplane_protocol::node::{Fenced, HostIdentity, Register};
use sandplane_protocol::rpc::Rpc;
use sandplane_protocol::stream::StreamProtocol;
use sandplane_protocol::{ApiError, ErrorCode, require_host_token, require_token};

pub(crate) use self::table::{HostContact, HostStreams};
use crate::node::{Node, get_cluster_id};

pub(crate) fn create_router(node: &Arc<Node>) -> Router {
    let tokens = &node.config.replica.node_tokens;
    let replica_routes = Router::new()
        .route(requests::ForwardedHeartbeat::PATH, post(requests::answer_forwarded_heartbeats))
        .route(push::RelayAssignments::PATH, post(push::relay_assignments))
        .route_layer(from_fn_with_state(tokens.clone(), require_token));
    Router::new()
        .route(Register::PATH, post(registration::register_host))
        .route(HostStream::PATH, post(stream::accept_host_stream))
        .route_layer(from_fn_with_state(tokens.clone(), require_host_token))
        .merge(replica_routes)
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
