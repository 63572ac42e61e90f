//! Managing tenants and their keys.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use http::StatusCode;
use sandplane_lifecycle::{ApiKey, ClusterState, KeyHash, TenantCommand, TenantName};
use sandplane_protocol::json::{Checked, DeleteQuery, JsonBody};
use sandplane_protocol::{ApiError, ErrorCode, api};
use sandplane_snapshot::RemovalRecord;

use super::conversions::to_api_error;
use super::{commit, scope};
use crate::controllers::recovery::read_recovered_state;
use crate::node::Node;
use crate::tombstones::check_store_with_timeout;

pub(super) fn describe_tenant(
    state: &ClusterState,
    name: TenantName,
) -> Result<api::Tenant, ApiError> {
    let tenant = state.require_tenant(&name).map_err(to_api_error)?;
    let (quotas, usage) = (tenant.quotas.into(), state.get_usage(&name).into());
    Ok(api::Tenant {
        name,
        generation: tenant.generation,
        quotas,
        usage,
        is_closed: tenant.is_closed,
    })
}

pub(super) fn describe_key(hash: &KeyHash, key: &ApiKey) -> api::ApiKey {
    let ApiKey { tenant, description, is_gateway, priority, rollback_policy } = key.clone();
    let settings = api::KeySettings { description, is_gateway, priority, rollback_policy };
    api::ApiKey { hash: hash.clone(), tenant, settings }
}

/// Get the caller's tenant, with its quotas and usage.
#[utoipa::path(
    get, path = "/v1/tenant",
    responses((status = 200, description = "The tenant", body = api::Tenant), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn get_own_tenant(
    State(node): State<Arc<Node>>,
) -> Result<Json<api::Tenant>, ApiError> {
    let state = read_recovered_state(&node).await?;
    describe_tenant(&state, scope::get_tenant().unwrap_or_default()).map(Json)
}

/// List the hashes of the keys of the caller's tenant. The E2B adapter finds the signer of a URL among them.
#[utoipa::path(
    get, path = "/v1/tenant/key-hashes",
    responses((status = 200, description = "The hashes", body = api::KeyHashList), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn list_own_key_hashes(
    State(node): State<Arc<Node>>,
) -> Result<Json<api::KeyHashList>, ApiError> {
    let (state, name) =
        (read_recovered_state(&node).await?, scope::get_tenant().unwrap_or_default());
    let keys = state.list_keys().filter(|(_, key)| key.tenant == name);
    Ok(Json(api::KeyHashList { hashes: keys.map(|(hash, _)| hash.clone()).collect() }))
}

/// List all tenants.
#[utoipa::path(
    get, path = "/v1/tenants",
    responses((status = 200, description = "The tenants", body = api::TenantList), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn list_tenants(
    State(node): State<Arc<Node>>,
) -> Result<Json<api::TenantList>, ApiError> {
    let state = read_recovered_state(&node).await?;
    let tenants = state.list_tenants().map(|name| describe_tenant(&state, name));
    Ok(Json(api::TenantList { tenants: tenants.collect::<Result<_, _>>()? }))
}

/// Get a tenant.
#[utoipa::path(
    get, path = "/v1/tenants/{name}", params(("name" = String, Path)),
    responses((status = 200, description = "The tenant", body = api::Tenant), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn get_tenant(
    State(node): State<Arc<Node>>,
    Checked(Path(name)): Checked<Path<TenantName>>,
) -> Result<Json<api::Tenant>, ApiError> {
    describe_tenant(&read_recovered_state(&node).await?, name).map(Json)
}

/// Create a tenant, or replace its quotas. What is above a lowered quota stays.
#[utoipa::path(
    put, path = "/v1/tenants/{name}", params(("name" = String, Path)), request_body = api::SetTenant,
    responses(
        (status = 201, description = "The new tenant", body = api::Tenant),
        (status = 200, description = "The tenant", body = api::Tenant),
        (status = "default", description = "Error", body = ApiError),
    )
)]
pub(super) async fn set_tenant(
    State(node): State<Arc<Node>>,
    Checked(Path(name)): Checked<Path<TenantName>>,
    JsonBody(request): JsonBody<api::SetTenant>,
) -> Result<(StatusCode, Json<api::Tenant>), ApiError> {
    let state = read_recovered_state(&node).await?;
    state.check_tenant_remains(&name).map_err(to_api_error)?;
    let current = state.require_tenant(&name).unwrap_or_default();
    drop(state);
    let generation = request.generation.unwrap_or(current.generation);
    let command = TenantCommand::Set(name.clone(), generation, request.quotas.into());
    let is_new = commit(&node, command).await?.is_new;
    // A 4xx would claim that nothing was applied.
    let tenant = (node.read(|state| describe_tenant(state, name)))
        .map_err(|error| ErrorCode::Unavailable.with_message(error))?;
    Ok((if is_new { StatusCode::CREATED } else { StatusCode::OK }, Json(tenant)))
}

/// Delete a tenant that has no session, snapshot or template, and revoke its keys. Its name is not used again.
#[utoipa::path(
    delete, path = "/v1/tenants/{name}", params(("name" = String, Path), api::DeleteTenant),
    responses((status = 204, description = "The tenant does not exist"), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn delete_tenant(
    State(node): State<Arc<Node>>,
    Checked(Path(name)): Checked<Path<TenantName>>,
    DeleteQuery(query): DeleteQuery<api::DeleteTenant>,
) -> Result<StatusCode, ApiError> {
    let current = read_recovered_state(&node).await?.require_tenant(&name).unwrap_or_default();
    let generation = query.generation.unwrap_or(current.generation);
    commit(&node, TenantCommand::Delete(name.clone(), generation)).await?;
    // The delete of a name that no tenant has had succeeds too.
    if node.read(|state| state.is_tenant_deleted(&name)) {
        store_removal(&node, RemovalRecord::Tenant(name)).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// List a tenant's keys.
#[utoipa::path(
    get, path = "/v1/tenants/{name}/keys", params(("name" = String, Path)),
    responses((status = 200, description = "The keys", body = api::KeyList), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn list_keys(
    State(node): State<Arc<Node>>,
    Checked(Path(name)): Checked<Path<TenantName>>,
) -> Result<Json<api::KeyList>, ApiError> {
    let state = read_recovered_state(&node).await?;
    state.require_tenant(&name).map_err(to_api_error)?;
    let describe_own_key =
        |(hash, key): (_, &ApiKey)| (key.tenant == name).then(|| describe_key(hash, key));
    Ok(Json(api::KeyList {
        keys: state.list_keys().filter_map(describe_own_key).collect(),
        suspended_keys: state.list_suspended_keys().filter_map(describe_own_key).collect(),
    }))
}

/// Add a key: 40 random lowercase hexadecimal digits, of which the path has the SHA-256 hash.
#[utoipa::path(
    put, path = "/v1/tenants/{name}/keys/{hash}", params(("name" = String, Path), ("hash" = String, Path)), request_body = api::KeySettings,
    responses(
        (status = 201, description = "The new key", body = api::ApiKey),
        (status = 200, description = "The same key exists", body = api::ApiKey),
        (status = "default", description = "Error", body = ApiError),
    )
)]
pub(super) async fn add_key(
    State(node): State<Arc<Node>>,
    Checked(Path((tenant, hash))): Checked<Path<(TenantName, KeyHash)>>,
    JsonBody(request): JsonBody<api::KeySettings>,
) -> Result<(StatusCode, Json<api::ApiKey>), ApiError> {
    let api::KeySettings { description, is_gateway, priority, rollback_policy } = request;
    let key = ApiKey { tenant, description, is_gateway, priority, rollback_policy };
    let response = describe_key(&hash, &key);
    let is_new = commit(&node, TenantCommand::AddKey(hash, key)).await?.is_new;
    Ok((if is_new { StatusCode::CREATED } else { StatusCode::OK }, Json(response)))
}

/// Revoke a key for good. No request that is sent after the reply succeeds with it.
#[utoipa::path(
    delete, path = "/v1/tenants/{name}/keys/{hash}", params(("name" = String, Path), ("hash" = String, Path)),
    responses((status = 204, description = "The key is revoked"), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn revoke_key(
    State(node): State<Arc<Node>>,
    Checked(Path((tenant, hash))): Checked<Path<(TenantName, KeyHash)>>,
) -> Result<StatusCode, ApiError> {
    commit(&node, TenantCommand::RevokeKey(tenant, hash.clone())).await?;
    if node.read(ClusterState::has_version6_rules) {
        store_removal(&node, RemovalRecord::Key(hash)).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Writes `record` to the store, where the import of an earlier backup finds it.
async fn store_removal(node: &Node, record: RemovalRecord) -> Result<(), ApiError> {
    let to_error = |cause: &dyn std::fmt::Display| {
        ErrorCode::Unavailable.with_message(format_args!(
            "the removal applies, but the object store has not recorded it, so repeat it: {cause}"
        ))
    };
    let engine = node.engine.get().ok_or_else(|| to_error(&"the replica is starting"))?;
    check_store_with_timeout(node, engine).await.map_err(|error| to_error(&error))?;
    engine.write_removal_record(&record).await.map_err(|error| to_error(&error))
}
