//! Listing, draining and giving up hosts.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use http::{HeaderMap, StatusCode};
use sandplane_lifecycle::{Command, HostCommand, HostId, RecoveryPhase, Refusal};
use sandplane_protocol::json::{Checked, JsonBody};
use sandplane_protocol::resume_fence::parse_request_id;
use sandplane_protocol::{ApiError, api};

use super::commit;
use super::conversions::{to_api_error, to_api_host};
use crate::node::Node;
use crate::unreported::record_first_checkpoints;

type HostResponse = Result<(StatusCode, Json<api::Host>), ApiError>;

/// List all hosts.
#[utoipa::path(
    get, path = "/v1/hosts",
    responses((status = 200, description = "The hosts", body = api::HostList), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn list_hosts(
    State(node): State<Arc<Node>>,
) -> Result<Json<api::HostList>, ApiError> {
    let state = node.read_linearizable(Clone::clone).await?;
    // In later phases the operator needs the list, to see which hosts the recovery waits for.
    if matches!(state.recovery_phase(), Some(RecoveryPhase::Loading)) {
        return Err(to_api_error(Refusal::Recovering));
    }
    Ok(Json(api::HostList { hosts: state.list_fleet_hosts().map(to_api_host).collect() }))
}

/// Evict every VM of a host, and place no more on it.
#[utoipa::path(
    post, path = "/v1/hosts/{id}/drain", params(("id" = String, Path)), request_body = api::ExpectedGeneration,
    responses((status = 202, description = "The host", body = api::Host), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn drain_host(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<HostId>>,
    headers: HeaderMap,
    JsonBody(api::ExpectedGeneration { generation }): JsonBody<api::ExpectedGeneration>,
) -> HostResponse {
    let command = match parse_request_id(&headers)? {
        Some(request_id) => {
            Command::Host(HostCommand::ClaimDrain(id.clone(), generation, request_id))
        }
        None => Command::Host(HostCommand::SetDraining {
            host: id.clone(),
            generation,
            is_draining: true,
        }),
    };
    update_host(&node, &id, command, StatusCode::ACCEPTED).await
}

/// Let a host accept VMs again.
#[utoipa::path(
    post, path = "/v1/hosts/{id}/undrain", params(("id" = String, Path)), request_body = api::ExpectedGeneration,
    responses((status = 202, description = "The host", body = api::Host), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn undrain_host(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<HostId>>,
    JsonBody(request): JsonBody<api::ExpectedGeneration>,
) -> HostResponse {
    let command = Command::Host(HostCommand::SetDraining {
        host: id.clone(),
        generation: request.generation,
        is_draining: false,
    });
    update_host(&node, &id, command, StatusCode::ACCEPTED).await
}

/// Attest that a silent host's machine is off, so that its sessions settle at once.
#[utoipa::path(
    post, path = "/v1/hosts/{id}/confirm-lost", params(("id" = String, Path)), request_body = api::ExpectedIncarnation,
    responses((status = 200, description = "The host", body = api::Host), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn confirm_host_lost(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<HostId>>,
    JsonBody(request): JsonBody<api::ExpectedIncarnation>,
) -> HostResponse {
    let command = Command::Host(HostCommand::ConfirmLost(id.clone(), request.incarnation));
    let response = update_host(&node, &id, command, StatusCode::OK).await?;
    // The leader repeats a lookup that fails.
    record_first_checkpoints(&node, &id).await;
    Ok(response)
}

/// Take a lost host off the lists of the fleet, until it is heard again.
#[utoipa::path(
    post, path = "/v1/hosts/{id}/remove", params(("id" = String, Path)), request_body = api::ExpectedIncarnation,
    responses((status = 200, description = "The host", body = api::Host), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn remove_host(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<HostId>>,
    JsonBody(request): JsonBody<api::ExpectedIncarnation>,
) -> HostResponse {
    let command = Command::Host(HostCommand::Remove(id.clone(), request.incarnation));
    update_host(&node, &id, command, StatusCode::OK).await
}

async fn update_host(
    node: &Node,
    id: &HostId,
    command: Command,
    status: StatusCode,
) -> HostResponse {
    commit(node, command).await?;
    let host = node.read(|state| state.require_host(id).map(to_api_host)).map_err(to_api_error)?;
    Ok((status, Json(host)))
}
