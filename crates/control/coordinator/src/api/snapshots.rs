//! Creating, reading and deleting named snapshots.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, RawQuery, State};
use http::StatusCode;
use sandplane_lifecycle::{
    CallId, CatalogCommand, LogIndex, NamedSnapshot, Refusal, ScopedName, SessionId, SnapshotName,
    TenantName,
};
use sandplane_protocol::json::{Checked, DeleteQuery, JsonBody};
use sandplane_protocol::{ApiError, ErrorCode, api};

use super::checkpoint::{save_for_entry, to_entry_error};
use super::commit;
use super::conversions::to_api_error;
use super::listing::{parse_list_query, resolve_page_size};
use super::scope::{get_tenant, qualify_name, to_visible_name};
use crate::catalog_records::NameChange;
use crate::controllers::recovery::read_recovered_state;
use crate::handle::ARCHIVE_TIMEOUT;
use crate::node::Node;

/// Save a session under a name. The snapshot has every write that was acknowledged before this call.
#[utoipa::path(
    post, path = "/v1/sessions/{id}/snapshots", params(("id" = String, Path)), request_body = api::CreateSnapshot,
    responses(
        (status = 201, description = "The new snapshot", body = api::Snapshot),
        (status = 200, description = "An earlier attempt of the call has created it", body = api::Snapshot),
        (status = "default", description = "Error", body = ApiError),
    )
)]
pub(super) async fn create_snapshot(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<SessionId>>,
    JsonBody(request): JsonBody<api::CreateSnapshot>,
) -> Result<(StatusCode, Json<api::Snapshot>), ApiError> {
    let api::CreateSnapshot { name, replace, request_id, epoch, name_fence } = request;
    let name = qualify_name(&name)?;
    let request_id = request_id.unwrap_or_else(|| CallId(node.runtime.random_u64()));
    let request_id = qualify_request_id(request_id, &id.get_tenant());
    let is_repeat =
        read_recovered_state(&node).await?.is_repeated_snapshot(&name, request_id, replace);
    let (is_repeat, mut is_new) = (is_repeat.map_err(to_api_error)?, false);
    let change = NameChange::new(&node, &name);
    if !is_repeat {
        let point = save_for_entry(&node, &id, epoch).await?;
        let command = CatalogCommand::CreateSnapshot {
            point,
            name: name.clone(),
            request_id,
            replace,
            name_fence,
        }
        .into();
        let outcome = node.propose_with_timeout(command, ARCHIVE_TIMEOUT).await?;
        is_new = outcome.map_err(to_entry_error)?.is_new;
    }
    let snapshot = node.read(|state| {
        let is_own = state.is_repeated_snapshot(&name, request_id, false) == Ok(true);
        state.require_snapshot(&name).ok().filter(|_| is_own).map(|own| to_api_snapshot(own))
    });
    // A 4xx would claim that nothing was applied.
    let snapshot = snapshot.ok_or_else(|| {
        ErrorCode::Unavailable.with_message(format_args!(
            "snapshot {name} was deleted or replaced during the request"
        ))
    })?;
    if snapshot.session != to_visible_name(&id) {
        return Err(to_api_error(Refusal::SnapshotExists(name.clone())));
    }
    node.wait_for_archive(snapshot.generation, ARCHIVE_TIMEOUT).await?;
    change.store_record().await?;
    Ok((if is_new { StatusCode::CREATED } else { StatusCode::OK }, Json(snapshot)))
}

/// Keeps the calls of two tenants apart, which share the list of deleted snapshots' calls.
fn qualify_request_id(request_id: CallId, tenant: &TenantName) -> CallId {
    let hash = blake3::hash(format!("{tenant}/{}", request_id.0).as_bytes());
    CallId(u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index])))
}

/// Get a named snapshot.
#[utoipa::path(
    get, path = "/v1/snapshots/{name}", params(("name" = String, Path)),
    responses((status = 200, description = "The snapshot", body = api::Snapshot), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn get_snapshot(
    State(node): State<Arc<Node>>,
    Checked(Path(name)): Checked<Path<SnapshotName>>,
) -> Result<Json<api::Snapshot>, ApiError> {
    let state = read_recovered_state(&node).await?;
    let snapshot = to_api_snapshot(state.require_snapshot(&name).map_err(to_api_error)?);
    node.wait_for_archive(snapshot.generation, ARCHIVE_TIMEOUT).await?;
    Ok(Json(snapshot))
}

/// List named snapshots in ascending order of name.
#[utoipa::path(
    get, path = "/v1/snapshots", params(api::ListSnapshots),
    responses((status = 200, description = "One page", body = api::SnapshotList), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn list_snapshots(
    State(node): State<Arc<Node>>,
    RawQuery(query): RawQuery,
) -> Result<Json<api::SnapshotList>, ApiError> {
    let api::ListSnapshots { session, limit, cursor } =
        parse_list_query(&query.unwrap_or_default())?;
    let limit = resolve_page_size(limit)?;
    let session = session.as_ref().map(qualify_name).transpose()?;
    let cursor = cursor.as_ref().map(qualify_name).transpose()?;
    let state = read_recovered_state(&node).await?;
    let is_match = |snapshot: &&NamedSnapshot| {
        session.as_ref().is_none_or(|id| snapshot.get_source().parent == *id)
    };
    let matches = state.list_tenant_snapshots(get_tenant(), cursor).filter(is_match);
    let mut snapshots: Vec<_> = matches.take(limit + 1).map(to_api_snapshot).collect();
    let has_more = snapshots.len() > limit;
    snapshots.truncate(limit);
    let next_cursor = snapshots.last().filter(|_| has_more).map(|last| last.name.clone());
    let newest_generation = snapshots.iter().map(|snapshot| snapshot.generation).max();
    node.wait_for_archive(newest_generation.unwrap_or_default(), ARCHIVE_TIMEOUT).await?;
    Ok(Json(api::SnapshotList { snapshots, next_cursor }))
}

/// Delete a named snapshot. The sessions that began from it keep their data.
#[utoipa::path(
    delete, path = "/v1/snapshots/{name}", params(("name" = String, Path), api::DeleteSnapshot),
    responses((status = 204, description = "The snapshot is deleted"), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn delete_snapshot(
    State(node): State<Arc<Node>>,
    Checked(Path(name)): Checked<Path<SnapshotName>>,
    DeleteQuery(query): DeleteQuery<api::DeleteSnapshot>,
) -> Result<StatusCode, ApiError> {
    let current = (read_recovered_state(&node).await?)
        .require_snapshot(&name)
        .map(|snapshot| snapshot.get_source().entry);
    // An earlier delete may not be archived yet, so this one is committed even if it changes nothing.
    let generation = query.generation.or(current.clone().ok()).unwrap_or(LogIndex(0));
    let change = NameChange::new(&node, &name);
    commit(&node, CatalogCommand::DeleteSnapshot(name.clone(), generation)).await?;
    match current {
        Ok(current) if current != generation => {
            Err(ErrorCode::StaleEpoch.with_message(format_args!(
                "generation {generation} is not the current generation {current} of snapshot {name}"
            )))
        }
        Err(refusal) if query.generation.is_none() => {
            change.complete_earlier_delete().await.and(Err(to_api_error(refusal)))
        }
        _ => change.store_record().await.map(|()| StatusCode::NO_CONTENT),
    }
}

fn to_api_snapshot(snapshot: &NamedSnapshot) -> api::Snapshot {
    let (source, spec) = (snapshot.get_source(), snapshot.get_spec());
    api::Snapshot {
        name: to_visible_name(snapshot.get_name()),
        generation: source.entry,
        session: to_visible_name(&source.parent),
        template: spec.template.as_ref().map(|build| to_visible_name(build.get_upload().0)),
        platform: spec.get_platform().cloned(),
        memory_bytes: spec.size.memory_bytes,
        disk_bytes: spec.size.disk_bytes,
        saved_at: jiff::Timestamp::from_millisecond(snapshot.get_unix_millis()).unwrap_or_default(),
    }
}
