//! Replacing a session's network policy.

use std::pin::pin;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use futures::future::select;
use sandplane_lifecycle::{ClusterState, Session, SessionCommand, SessionId};
use sandplane_protocol::json::{Checked, JsonBody};
use sandplane_protocol::node::ConfirmNetworkPolicy;
use sandplane_protocol::{ApiError, ErrorCode, api};

use super::admission::reserve_wait;
use super::conversions::to_api_error;
use super::sessions::read_after_commit;
use super::settings::commit_setting;
use super::wait::{HOST_TIMEOUT, describe_removal, wait_for_session};
use super::waiters::Priority;
use crate::hosts::get_identity;
use crate::node::Node;

/// Replace what a session's guest may reach. Returns once the policy is in force. Does not resume it.
#[utoipa::path(
    put, path = "/v1/sessions/{id}/network", params(("id" = String, Path)), request_body = api::SetNetworkPolicy,
    responses((status = 200, description = "The session", body = api::Session), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn set_network_policy(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<SessionId>>,
    JsonBody(request): JsonBody<api::SetNetworkPolicy>,
) -> Result<Json<api::Session>, ApiError> {
    reserve_wait(&node, &id, Priority::Restore)?;
    let create_command = |generation| {
        let (session, policy) = (id.clone(), request.network.clone());
        SessionCommand::UpdateNetworkPolicy { session, generation, policy }
    };
    let get_generation = |session: &Session| session.network().generation;
    commit_setting(&node, &id, request.generation, get_generation, create_command).await?;
    wait_until_in_force(&node, &id).await?;
    read_after_commit(&node, &id).map(Json)
}

/// Waits until the VM that may run has the current policy, or can no longer run.
async fn wait_until_in_force(node: &Node, id: &SessionId) -> Result<(), ApiError> {
    let state = node.read(ClusterState::clone);
    let session = state.get_record(id).ok_or_else(|| describe_removal(id))?;
    let Some((host_id, vm)) = session.get_leased_vm() else { return Ok(()) };
    let host = state.require_host(host_id).map_err(to_api_error)?;
    let (recipient, generation) = (get_identity(&state, host)?, session.network().generation);
    let request = ConfirmNetworkPolicy { recipient, session: id.clone(), vm, generation };
    let confirmation = async {
        let result =
            node.create_host_client(host_id).call(host.url(), &request, HOST_TIMEOUT).await;
        result.map_err(|error| {
            ErrorCode::Unavailable.with_message(format_args!(
                "the network policy is recorded, but host {host_id} has not confirmed it: {error}"
            ))
        })
    };
    let end_of_lease = wait_for_session(
        node,
        id,
        (HOST_TIMEOUT, "the host to apply the network policy"),
        |_, current| (current.get_leased_vm() != Some((host_id, vm))).then_some(Ok(())),
    );
    select(pin!(end_of_lease), pin!(confirmation)).await.factor_first().0
}
