//! Tenants, keys and tags. The first cell decides a change, which is then copied to the others. The reply
//! is 2xx only once all cells have it, and a repeat completes an interrupted copy.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use futures::FutureExt;
use futures::future::{join, join_all};
use http::{HeaderMap, Method};
use sandplane_client::Client;
use sandplane_lifecycle::{CellNumber, KeyHash, TenantName};
use sandplane_protocol::api::{Tenant, TenantList, Usage};
use sandplane_protocol::json::Checked;
use sandplane_protocol::{ApiError, ErrorCode, get_bearer_token};
use sandplane_runtime::Response;

use crate::cell::Cell;
use crate::message::{BufferedRequest, BufferedResponse, ignore_not_found};
use crate::region::Region;
use crate::replication::{copy_tags, copy_tenant};

/// What a request has changed.
enum Subject {
    Tenant(TenantName),
    Tags,
}

fn add_usage(total: &mut Usage, part: Usage) {
    let Usage { sessions, running_sessions, memory_bytes, snapshots } = part;
    total.sessions += sessions;
    total.running_sessions += running_sessions;
    total.memory_bytes += memory_bytes;
    total.snapshots += snapshots;
}

/// Returns each cell's answer to a request for one tenant, the first cell's first.
async fn read_tenant_copies(
    region: &Arc<Region>,
    request: &BufferedRequest,
) -> Result<Vec<Option<Tenant>>, ApiError> {
    let cells = region.list_current_cells(&request.headers).await?;
    let reads =
        cells.iter().map(|cell| async { ignore_not_found(cell.exchange(request).await?.decode()) });
    futures::future::try_join_all(reads).await
}

/// Returns the first cell's settings, with the usage of all cells.
pub(crate) async fn get_tenant(
    State(region): State<Arc<Region>>,
    request: BufferedRequest,
) -> Result<Json<Tenant>, ApiError> {
    let mut copies = read_tenant_copies(&region, &request).await?.into_iter();
    let mut tenant = copies.next().flatten().ok_or_else(|| {
        let name = request.target.rsplit('/').next().unwrap_or_default();
        ErrorCode::NotFound.with_message(format_args!("tenant {name} does not exist"))
    })?;
    copies.flatten().for_each(|copy| add_usage(&mut tenant.usage, copy.usage));
    Ok(Json(tenant))
}

pub(crate) async fn list_tenants(
    State(region): State<Arc<Region>>,
    request: BufferedRequest,
) -> Result<Json<TenantList>, ApiError> {
    let mut lists: Vec<TenantList> = region.read_all_cells(&request).await?;
    let mut merged = lists.remove(0);
    for copy in lists.into_iter().flat_map(|list| list.tenants) {
        if let Some(tenant) = merged.tenants.iter_mut().find(|tenant| tenant.name == copy.name) {
            add_usage(&mut tenant.usage, copy.usage);
        }
    }
    Ok(Json(merged))
}

fn connect_as_caller(
    region: &Region,
    cell: &Cell,
    headers: &HeaderMap,
) -> Result<Client, ApiError> {
    let token = get_bearer_token(headers)?
        .parse()
        .map_err(|error| ErrorCode::Unauthenticated.with_message(error))?;
    let client = region
        .client
        .with_urls(cell.member.urls.clone())
        .map_err(|error| cell.describe_failure(error))?;
    Ok(client.with_token(token, TenantName::default()))
}

async fn copy_subject(
    region: &Arc<Region>,
    subject: &Subject,
    headers: &HeaderMap,
) -> Result<(), ApiError> {
    // A cell that is added after this read copies the change by itself.
    let cells = region.list_current_cells(headers).await?;
    let source = &connect_as_caller(region, &cells[0], headers)?;
    let copies = cells[1..].iter().map(|cell| {
        cell.run_admitted(async move {
            let target = connect_as_caller(region, cell, headers)?;
            let result = match subject {
                Subject::Tenant(name) => copy_tenant(source, &target, name).boxed().await,
                Subject::Tags => copy_tags(source, &target).boxed().await,
            };
            result.map_err(|error| cell.describe_failure(error))
        })
    });
    join_all(copies).await.into_iter().collect()
}

/// Copies `subject` if the first cell has accepted the request to which it gave `response`.
async fn finish_change(
    region: &Arc<Region>,
    subject: Subject,
    request: &BufferedRequest,
    response: BufferedResponse,
) -> Result<Response, ApiError> {
    if response.get_status().is_success() {
        copy_subject(region, &subject, &request.headers).await.map_err(|error| {
            ErrorCode::Unavailable.with_message(format_args!(
                "the change has not reached all cells, so repeat it or run `sandplane cell sync`: {error}"
            ))
        })?;
    }
    Ok(response.into())
}

async fn apply_change(
    region: &Arc<Region>,
    subject: Subject,
    request: &BufferedRequest,
) -> Result<Response, ApiError> {
    let response = region.get_cell(CellNumber::FIRST)?.exchange(request).await?;
    finish_change(region, subject, request, response).await
}

pub(crate) async fn update_tags(
    State(region): State<Arc<Region>>,
    request: BufferedRequest,
) -> Result<Response, ApiError> {
    apply_change(&region, Subject::Tags, &request).await
}

pub(crate) async fn set_tenant(
    State(region): State<Arc<Region>>,
    Checked(Path(name)): Checked<Path<TenantName>>,
    request: BufferedRequest,
) -> Result<Response, ApiError> {
    let response = apply_change(&region, Subject::Tenant(name.clone()), &request).await?;
    if !response.status().is_success() {
        return Ok(response);
    }
    let read = BufferedRequest::new(Method::GET, format!("/v1/tenants/{name}"), &request.headers);
    // A 4xx would claim that nothing was applied.
    let tenant = get_tenant(State(region), read)
        .await
        .map_err(|error| ErrorCode::Unavailable.with_message(error))?;
    Ok(axum::response::IntoResponse::into_response((response.status(), tenant)))
}

pub(crate) async fn delete_tenant(
    State(region): State<Arc<Region>>,
    Checked(Path(name)): Checked<Path<TenantName>>,
    request: BufferedRequest,
) -> Result<Response, ApiError> {
    let read = BufferedRequest::new(Method::GET, format!("/v1/tenants/{name}"), &request.headers);
    let copies = read_tenant_copies(&region, &read).await?;
    if !name.is_default() && copies.iter().flatten().any(|copy| copy.usage != Usage::default()) {
        return Err(
            ErrorCode::InvalidState.with_message(sandplane_lifecycle::Refusal::TenantInUse(name))
        );
    }
    apply_change(&region, Subject::Tenant(name), &request).await
}

pub(crate) async fn add_key(
    State(region): State<Arc<Region>>,
    Checked(Path((name, _))): Checked<Path<(TenantName, KeyHash)>>,
    request: BufferedRequest,
) -> Result<Response, ApiError> {
    apply_change(&region, Subject::Tenant(name), &request).await
}

/// Revokes the key in every cell that answers, also while the first one does not.
pub(crate) async fn revoke_key(
    State(region): State<Arc<Region>>,
    Checked(Path((name, _))): Checked<Path<(TenantName, KeyHash)>>,
    request: BufferedRequest,
) -> Result<Response, ApiError> {
    let cells = region.list_cells()?;
    let others = join_all(cells[1..].iter().map(|cell| cell.exchange(&request)));
    let (response, _) = join(cells[0].exchange(&request), others).await;
    let response = response.map_err(|error| ErrorCode::Unavailable.with_message(error))?;
    finish_change(&region, Subject::Tenant(name), &request, response).await
}
