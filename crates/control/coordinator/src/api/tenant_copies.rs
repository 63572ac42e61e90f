//! The routes with which the cells of a region come to agree on tenants, keys and tags (R41).

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use http::StatusCode;
use sandplane_lifecycle::{CatalogCommand, TemplateName, TenantCommand, TenantName};
use sandplane_protocol::json::{Checked, JsonBody};
use sandplane_protocol::{ApiError, ErrorCode, api};

use super::commit;
use super::conversions::to_api_error;
use super::scope::qualify_name;
use super::tenants::{describe_key, describe_tenant};
use crate::controllers::recovery::read_recovered_state;
use crate::node::Node;

async fn require_version6_rules(node: &Node) -> Result<(), ApiError> {
    if read_recovered_state(node).await?.has_version6_rules() {
        return Ok(());
    }
    // The previous release, which lacks the route, gives the same code.
    Err(ErrorCode::NotFound.with_message("this route needs rules version 6"))
}

/// Make the tag requests for a template void that are in transit. A router does so before it copies tags.
#[utoipa::path(
    post, path = "/v1/cell/template-fences/{name}", params(("name" = String, Path)),
    responses((status = 204, description = "The generation has risen"), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn fence_tags(
    State(node): State<Arc<Node>>,
    Checked(Path(name)): Checked<Path<TemplateName>>,
) -> Result<StatusCode, ApiError> {
    require_version6_rules(&node).await?;
    commit(&node, CatalogCommand::FenceTags(qualify_name(&name)?)).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Get all tenants and keys, with the deleted and the revoked ones.
#[utoipa::path(
    get, path = "/v1/cell/tenants",
    responses((status = 200, description = "The catalog", body = api::TenantCatalog), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn get_tenant_catalog(
    State(node): State<Arc<Node>>,
) -> Result<Json<api::TenantCatalog>, ApiError> {
    let state = read_recovered_state(&node).await?;
    let tenants = state.list_tenants().map(|name| describe_tenant(&state, name));
    Ok(Json(api::TenantCatalog {
        tenants: tenants.collect::<Result<_, _>>()?,
        keys: state.list_keys().map(|(hash, key)| describe_key(hash, key)).collect(),
        removals: api::Removals {
            tenants: state.list_deleted_tenants().cloned().collect(),
            keys: state.list_revoked_keys().cloned().collect(),
        },
        records_removals: state.has_version6_rules(),
    }))
}

/// Close a tenant for new sessions, or open it. A router does so around a delete.
#[utoipa::path(
    post, path = "/v1/cell/tenants/{name}", params(("name" = String, Path)), request_body = api::SetTenantClosed,
    responses((status = 200, description = "The tenant", body = api::Tenant), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn set_tenant_closed(
    State(node): State<Arc<Node>>,
    Checked(Path(name)): Checked<Path<TenantName>>,
    JsonBody(request): JsonBody<api::SetTenantClosed>,
) -> Result<Json<api::Tenant>, ApiError> {
    require_version6_rules(&node).await?;
    let command = TenantCommand::SetClosed(name.clone(), request.generation, request.is_closed);
    let generation = commit(&node, command).await?.index;
    // A 4xx would claim that nothing was applied.
    let tenant = (node.read(|state| describe_tenant(state, name)))
        .map_err(|error| ErrorCode::Unavailable.with_message(error))?;
    Ok(Json(api::Tenant { generation, is_closed: request.is_closed, ..tenant }))
}

/// Check that the cluster has no record of a former tenant with this name. A router asks all cells before a create.
#[utoipa::path(
    get, path = "/v1/cell/tenants/{name}", params(("name" = String, Path)),
    responses((status = 204, description = "It has none"), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn check_tenant_name(
    State(node): State<Arc<Node>>,
    Checked(Path(name)): Checked<Path<TenantName>>,
) -> Result<StatusCode, ApiError> {
    read_recovered_state(&node).await?.check_tenant_remains(&name).map_err(to_api_error)?;
    Ok(StatusCode::NO_CONTENT)
}

/// Remove a tenant or keys that the first cell lacks. They can be added again.
#[utoipa::path(
    post, path = "/v1/cell/withdrawals/{name}", params(("name" = String, Path)), request_body = api::Withdrawal,
    responses((status = 204, description = "They are removed"), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn apply_withdrawal(
    State(node): State<Arc<Node>>,
    Checked(Path(name)): Checked<Path<TenantName>>,
    JsonBody(api::Withdrawal { keys, generation }): JsonBody<api::Withdrawal>,
) -> Result<StatusCode, ApiError> {
    require_version6_rules(&node).await?;
    let command = match keys {
        Some(hashes) => TenantCommand::WithdrawKeys(name, generation, hashes),
        None => TenantCommand::WithdrawTenant(name, generation),
    };
    // Callers take `not_found` for a cell that cannot withdraw.
    commit(&node, command).await.map_err(|error| match error.code {
        ErrorCode::NotFound => ErrorCode::StaleEpoch.with_message(error),
        _ => error,
    })?;
    Ok(StatusCode::NO_CONTENT)
}

/// Record the tenants that another cell has deleted, and the keys that it has revoked. Before rules version 6, it
/// only revokes those of the keys that the cluster has.
#[utoipa::path(
    post, path = "/v1/cell/removals", request_body = api::Removals,
    responses((status = 204, description = "They are recorded"), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn record_removals(
    State(node): State<Arc<Node>>,
    JsonBody(api::Removals { tenants, keys }): JsonBody<api::Removals>,
) -> Result<StatusCode, ApiError> {
    if read_recovered_state(&node).await?.has_version6_rules() {
        let command = TenantCommand::RecordRemovals(Vec::from_iter(tenants), Vec::from_iter(keys));
        commit(&node, command).await?;
    } else {
        for hash in keys {
            if let Some(key) = node.read(|state| state.get_key(&hash).cloned()) {
                commit(&node, TenantCommand::RevokeKey(key.tenant.clone(), hash)).await?;
            }
        }
    }
    Ok(StatusCode::NO_CONTENT)
}
