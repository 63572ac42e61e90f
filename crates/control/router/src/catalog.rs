//! Tenants, keys and tags. The first cell decides a change, which is then copied to the others. The reply
//! is 2xx only once all cells have it, and a repeat completes an interrupted copy.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use futures::FutureExt;
use futures::future::{join, join_all};
use http::{HeaderMap, Method, StatusCode};
use sandplane_client::{Client, ClientError};
use sandplane_lifecycle::{
    CellNumber, KeyHash, LogIndex, Refusal, ScopedName, TemplateName, TenantName,
};
use sandplane_protocol::api::{
    DeleteTenant, KeyList, Removals, SetTenantClosed, TemplateList, Tenant, TenantList, UpdateTags,
    Usage,
};
use sandplane_protocol::json::{Checked, parse_json};
use sandplane_protocol::{ApiError, ErrorCode, get_bearer_token};
use sandplane_runtime::Response;

use crate::cell::Cell;
use crate::message::{BufferedRequest, BufferedResponse, ignore_not_found};
use crate::region::Region;
use crate::replication::{
    copy_removals, copy_template_tags, copy_tenant, fence_tenant, ignore_codes,
};

/// What a request has changed.
enum Subject {
    TenantSettings(TenantName),
    DeletedTenant(TenantName),
    AddedKey(TenantName),
    RevokedKey(TenantName, KeyHash),
    Tags(TemplateName),
}

impl Subject {
    /// Gives `target` the change, after making sure that no earlier copy in transit can undo it. A cell of the
    /// previous release gives `not_found` to those steps.
    async fn copy(&self, source: &Client, target: &Client) -> Result<(), ClientError> {
        let tenant = match self {
            Self::Tags(name) => {
                ignore_codes(target.fence_tags(name).await, &[ErrorCode::NotFound])?;
                return copy_template_tags(source, target, name).await;
            }
            Self::TenantSettings(name) | Self::AddedKey(name) => {
                fence_tenant(target, name).await.map(|()| name)?
            }
            Self::DeletedTenant(name) => copy_removals(source, target).await.map(|()| name)?,
            Self::RevokedKey(name, hash) => {
                let removals = Removals { keys: [hash.clone()].into(), ..Removals::default() };
                ignore_codes(target.record_removals(&removals).await, &[ErrorCode::NotFound])?;
                name
            }
        };
        copy_tenant(source, target, tenant).await
    }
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
    let client =
        region.client.with_member(&cell.member).map_err(|error| cell.describe_failure(error))?;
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
            subject
                .copy(source, &target)
                .boxed()
                .await
                .map_err(|error| cell.describe_failure(error))
        })
    });
    join_all(copies).await.into_iter().collect::<Result<(), _>>().map_err(|error| {
        ErrorCode::Unavailable.with_message(format_args!(
            "the change has not reached all cells, so repeat it or run `sandplane cell sync`: {error}"
        ))
    })
}

/// Copies `subject` if the first cell has accepted the request to which it gave `response`, or if that is a conflict
/// of tags, which the repeat of an accepted request gets.
async fn finish_change(
    region: &Arc<Region>,
    subject: Subject,
    request: &BufferedRequest,
    response: BufferedResponse,
) -> Result<Response, ApiError> {
    let status = response.get_status();
    if status.is_success()
        || (status == StatusCode::CONFLICT && matches!(subject, Subject::Tags(_)))
    {
        copy_subject(region, &subject, &request.headers).await?;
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
    Checked(Path(name)): Checked<Path<TemplateName>>,
    request: BufferedRequest,
) -> Result<Response, ApiError> {
    check_builds_are_copied(&region, &name, &request).await?;
    apply_change(&region, Subject::Tags(name), &request).await
}

/// Refuses to move a tag of template `name` to a build that the first cell has, and another one is known to lack.
async fn check_builds_are_copied(
    region: &Arc<Region>,
    name: &TemplateName,
    request: &BufferedRequest,
) -> Result<(), ApiError> {
    // The first cell answers an invalid request.
    let Ok(update) = parse_json::<UpdateTags>(&request.body) else { return Ok(()) };
    let read = BufferedRequest::new(Method::GET, "/v1/templates".to_owned(), &request.headers);
    let cells = region.list_cells()?;
    let read_list = async |cell: &Arc<Cell>| cell.exchange(&read).await?.decode::<TemplateList>();
    let lists = join_all(cells.iter().map(read_list)).await;
    for upload_id in update.tags.into_values().flatten() {
        let has_build = |list: &TemplateList| {
            list.templates.iter().any(|build| {
                build.upload_id == upload_id && build.name.to_unqualified() == name.to_unqualified()
            })
        };
        let lacking_index =
            lists.iter().position(|list| list.as_ref().is_ok_and(|it| !has_build(it)));
        if let Some(index @ 1..) = lacking_index {
            return Err(ErrorCode::InvalidState.with_message(format_args!(
                "cell {} lacks the build {upload_id} of template {name}, so no tag can move to it",
                cells[index].number
            )));
        }
    }
    Ok(())
}

/// Refuses `name` for a new tenant if a later cell would refuse its copy.
async fn check_tenant_name(
    region: &Arc<Region>,
    name: &TenantName,
    headers: &HeaderMap,
) -> Result<(), ApiError> {
    let cells = region.list_current_cells(headers).await?;
    let read = BufferedRequest::new(Method::GET, format!("/v1/tenants/{name}"), headers);
    // The first cell answers a request with the wrong role.
    if cells[0].exchange(&read).await?.get_status() != StatusCode::NOT_FOUND {
        return Ok(());
    }
    let check = BufferedRequest::new(Method::GET, format!("/v1/cell/tenants/{name}"), headers);
    let check_cell = async |cell: &Arc<Cell>| {
        ignore_not_found(cell.exchange(&check).await?.require_success()).map(drop)
    };
    join_all(cells[1..].iter().map(check_cell)).await.into_iter().collect()
}

pub(crate) async fn set_tenant(
    State(region): State<Arc<Region>>,
    Checked(Path(name)): Checked<Path<TenantName>>,
    request: BufferedRequest,
) -> Result<Response, ApiError> {
    check_tenant_name(&region, &name, &request.headers).await?;
    let response = apply_change(&region, Subject::TenantSettings(name.clone()), &request).await?;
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

/// Sets `is_closed` of the tenant that the first cell has at `generation`, in all cells. Returns its new generation,
/// or `None` if the rules of the first cell are those of the previous release.
async fn set_tenant_closed(
    region: &Arc<Region>,
    name: &TenantName,
    change: SetTenantClosed,
    headers: &HeaderMap,
) -> Result<Option<LogIndex>, ApiError> {
    let mut request =
        BufferedRequest::new(Method::POST, format!("/v1/cell/tenants/{name}"), headers);
    request.body = serde_json::to_vec(&change).expect("API types serialize to JSON").into();
    let response = region.get_cell(CellNumber::FIRST)?.exchange(&request).await?;
    // If it is stale, a duplicate of this request or a concurrent delete may have closed the tenant.
    let tenant = ignore_not_found(response.decode::<Tenant>())
        .map_err(|error| ErrorCode::Unavailable.with_message(error))?;
    let Some(tenant) = tenant else { return Ok(None) };
    copy_subject(region, &Subject::TenantSettings(name.clone()), headers).await?;
    Ok(Some(tenant.generation))
}

/// Deletes a tenant in the first cell only once it is closed in all, so that none can have a session of it. A refusal
/// opens it again.
pub(crate) async fn delete_tenant(
    State(region): State<Arc<Region>>,
    Checked(Path(name)): Checked<Path<TenantName>>,
    request: BufferedRequest,
) -> Result<Response, ApiError> {
    let (path, headers) = (format!("/v1/tenants/{name}"), &request.headers);
    let read = BufferedRequest::new(Method::GET, path.clone(), headers);
    let is_in_use = |copies: &[Option<Tenant>]| {
        copies.iter().flatten().any(|copy| copy.usage != Usage::default())
    };
    let copies = read_tenant_copies(&region, &read).await?;
    let query = request.target.split_once('?').unwrap_or_default().1;
    // The repeat of a delete names the generation from before the tenant was closed.
    let is_current = |tenant: &&Tenant| {
        serde_urlencoded::from_str(query).is_ok_and(|DeleteTenant { generation }| {
            tenant.is_closed || generation.is_none_or(|it| it == tenant.generation)
        })
    };
    let Some(tenant) = copies[0].as_ref().filter(is_current).filter(|_| !name.is_default()) else {
        // The first cell refuses the request, or has no such tenant.
        let target =
            if query.is_empty() { format!("{path}?generation=0") } else { request.target.clone() };
        let request = BufferedRequest { target, ..request };
        return apply_change(&region, Subject::DeletedTenant(name), &request).await;
    };
    let set_closed = |is_closed, generation| {
        set_tenant_closed(&region, &name, SetTenantClosed { is_closed, generation }, headers)
    };
    let mut closed_generation = tenant.is_closed.then_some(tenant.generation);
    if !is_in_use(&copies) {
        closed_generation = set_closed(true, tenant.generation).await?;
    }
    let result = if is_in_use(&copies) || is_in_use(&read_tenant_copies(&region, &read).await?) {
        Err(ErrorCode::InvalidState.with_message(Refusal::TenantInUse(name.clone())))
    } else {
        let target =
            format!("{path}?generation={}", closed_generation.unwrap_or(tenant.generation));
        let request = BufferedRequest { target, ..request.clone() };
        Ok(apply_change(&region, Subject::DeletedTenant(name.clone()), &request).await?)
    };
    if let Some(generation) = closed_generation
        && result.as_ref().map_or(true, |response| response.status().is_client_error())
    {
        set_closed(false, generation).await?;
    }
    result
}

pub(crate) async fn add_key(
    State(region): State<Arc<Region>>,
    Checked(Path((name, hash))): Checked<Path<(TenantName, KeyHash)>>,
    request: BufferedRequest,
) -> Result<Response, ApiError> {
    let response = apply_change(&region, Subject::AddedKey(name.clone()), &request).await?;
    if !response.status().is_success() {
        return Ok(response);
    }
    // The copy revokes the key if a later cell has recorded its revocation.
    let read =
        BufferedRequest::new(Method::GET, format!("/v1/tenants/{name}/keys"), &request.headers);
    let list = region.get_cell(CellNumber::FIRST)?.exchange(&read).await?.decode::<KeyList>();
    let list = list.map_err(|error| ErrorCode::Unavailable.with_message(error))?;
    if list.keys.iter().any(|key| key.hash == hash) {
        return Ok(response);
    }
    Err(ErrorCode::AlreadyExists.with_message(Refusal::KeyExists(hash)))
}

/// Revokes the key in every cell that answers, also while the first one does not.
pub(crate) async fn revoke_key(
    State(region): State<Arc<Region>>,
    Checked(Path((name, hash))): Checked<Path<(TenantName, KeyHash)>>,
    request: BufferedRequest,
) -> Result<Response, ApiError> {
    let cells = region.list_cells()?;
    let others = join_all(cells[1..].iter().map(|cell| cell.exchange(&request)));
    let (response, _) = join(cells[0].exchange(&request), others).await;
    let response = response.map_err(|error| ErrorCode::Unavailable.with_message(error))?;
    finish_change(&region, Subject::RevokedKey(name, hash), &request, response).await
}
