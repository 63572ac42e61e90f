//! The cluster's part in a region (R40).

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use http::HeaderMap;
use sandplane_lifecycle::{
    CellCommand, CellMember, CellNumber, ClusterState, SessionId, SessionLocation, SessionState,
    SnapshotName,
};
use sandplane_protocol::api::{CLUSTER_HEADER, CellStep};
use sandplane_protocol::json::{Checked, JsonBody};
use sandplane_protocol::{ApiError, ErrorCode, api};
use sandplane_runtime::CpuWork;

use super::commit;
use super::conversions::to_api_error;
use super::scope::qualify_name;
use crate::controllers::recovery::read_recovered_state;
use crate::controllers::recovery::store_witnesses::check_host_witnesses;
use crate::handle::{ARCHIVE_TIMEOUT, get_cluster_id};
use crate::node::Node;
use crate::tombstones::{check_store_with_timeout, list_tombstones};

/// The usual length of a session id.
const ID_BYTES: u64 = 34;

/// Refuses a request for another cluster. Replicas that have lost their data form a new one at the same
/// URLs, which would own every id.
pub(super) fn check_cluster_header(node: &Node, headers: &HeaderMap) -> Result<(), ApiError> {
    let Some(expected) = headers.get(CLUSTER_HEADER) else { return Ok(()) };
    match node.read(|state| state.id().cloned()) {
        Some(id) if id.as_str() != expected => Err(ErrorCode::Unavailable.with_message(
            format_args!("the request is for cluster {expected:?}, but this is {id}"),
        )),
        _ => Ok(()),
    }
}

fn describe_cell(state: &ClusterState) -> Result<api::Cell, ApiError> {
    Ok(api::Cell {
        cluster: get_cluster_id(state)?.clone(),
        number: state.get_cell_number(),
        region: state.get_region().clone().into(),
        pending_imports: state.list_pending_imports(),
        is_open: state.is_open_cell(),
        may_hold_foreign_ids: state.may_hold_foreign_ids(),
        counter_floor: state.get_counter_floor(),
        is_store_unconfirmed: state.get_unconfirmed_store_id().is_some(),
    })
}

/// Reads the state once its members are archived, so that no recovery takes back what was shown of them.
async fn read_archived_region(node: &Node) -> Result<ClusterState, ApiError> {
    let state = read_recovered_state(node).await?;
    node.wait_for_archive(state.get_region_index(), ARCHIVE_TIMEOUT).await?;
    Ok(state)
}

/// Writes the region of `state` to the store, where the import of an earlier backup finds it.
async fn record_region(node: &Node, state: &ClusterState) -> Result<(), ApiError> {
    let to_error = |cause: &dyn std::fmt::Display| {
        ErrorCode::Unavailable
            .with_message(format_args!("cannot record the region in the object store: {cause}"))
    };
    let Some(id) = state.get_region_id() else { return Ok(()) };
    let engine = node.engine.get().ok_or_else(|| to_error(&"the replica is starting"))?;
    check_store_with_timeout(node, engine).await.map_err(|error| to_error(&error))?;
    engine.write_region_record(id, state.get_region()).await.map_err(|error| to_error(&error))
}

async fn confirm_store(node: &Node) -> Result<api::Cell, ApiError> {
    let cluster_id = get_cluster_id(&read_recovered_state(node).await?)?.clone();
    Box::pin(check_host_witnesses(node)).await.map_err(|error| {
        ErrorCode::Unavailable.with_message(format_args!(
            "cannot copy the API keys of cluster {cluster_id} after its restore: {error}"
        ))
    })?;
    describe_cell(&read_recovered_state(node).await?)
}

/// Get the cluster's number in its region, and the region's cells.
#[utoipa::path(
    get, path = "/v1/cell",
    responses((status = 200, description = "The cell", body = api::Cell), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn get_cell(State(node): State<Arc<Node>>) -> Result<Json<api::Cell>, ApiError> {
    describe_cell(&read_recovered_state(&node).await?).map(Json)
}

/// Carry out one step of a cell's addition. `sandplane cell add` sends them in their order.
#[utoipa::path(
    post, path = "/v1/cell", request_body = CellStep,
    responses((status = 200, description = "The cell", body = api::Cell), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn apply_step(
    State(node): State<Arc<Node>>,
    JsonBody(step): JsonBody<CellStep>,
) -> Result<Json<api::Cell>, ApiError> {
    let is_import = matches!(step, CellStep::ImportIds { .. } | CellStep::FinishImport(_));
    let command = match step {
        CellStep::Reserve(region_id) => CellCommand::Reserve(region_id),
        CellStep::AddMember(api::CellMember { cluster, urls }) => {
            CellCommand::AddMember(CellMember { cluster, urls })
        }
        CellStep::SetRegion(region) => CellCommand::SetRegion(region.into()),
        CellStep::ImportIds { holder, ids } => CellCommand::ImportIds(holder, ids),
        CellStep::FinishImport(source) => CellCommand::FinishImport(source),
        CellStep::ConfirmStore => return confirm_store(&node).await.map(Json),
    };
    commit(&node, command).await?;
    let state = read_archived_region(&node).await?;
    // No later step depends on this one before the reply.
    if !is_import {
        record_region(&node, &state).await?;
    }
    describe_cell(&state).map(Json)
}

/// List the used session ids that a later cell takes from this one, deleted ones included, or those that this one has left to an earlier cell.
#[utoipa::path(
    get, path = "/v1/cell/exports/{number}", params(("number" = u8, Path)),
    responses((status = 200, description = "The ids", body = api::ExportedIds), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn export_ids(
    State(node): State<Arc<Node>>,
    Checked(Path(target)): Checked<Path<CellNumber>>,
) -> Result<Json<api::ExportedIds>, ApiError> {
    let state = read_archived_region(&node).await?;
    let own_number =
        state.get_cell_number().filter(|own| *own < target && state.has_removed_records());
    let work = CpuWork::Serialize(ID_BYTES * state.count_sessions(SessionState::Idle) as u64);
    let export = node.runtime.compute(work, move || state.export_ids(target));
    let mut ids = export.await.map_err(to_api_error)?;
    // A record is removed only after its tombstone is written, so this order misses no id.
    if let Some(own_number) = own_number {
        let is_taken = |id: &SessionId| id.compute_owner(target) == target;
        ids.entry(own_number).or_default().extend(list_tombstones(&node, is_taken).await?);
    }
    Ok(Json(api::ExportedIds { ids }))
}

/// Get the cell that has a session, or that would create it.
#[utoipa::path(
    get, path = "/v1/cell/sessions/{id}", params(("id" = String, Path)),
    responses((status = 200, description = "The cell", body = api::SessionCell), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn locate_session(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<SessionId>>,
) -> Result<Json<api::SessionCell>, ApiError> {
    let id = qualify_name(&id)?;
    let (cell, is_referral) = match read_recovered_state(&node).await?.locate_session(&id) {
        Some(SessionLocation::Cell(cell)) => (Some(cell), false),
        Some(SessionLocation::Referral(cell)) => (Some(cell), true),
        None => (None, false),
    };
    Ok(Json(api::SessionCell { cell, is_referral }))
}

/// Get the `name_fence` with which a router creates a snapshot in this cell.
#[utoipa::path(
    get, path = "/v1/cell/snapshot-fences/{name}", params(("name" = String, Path)),
    responses((status = 200, description = "The fence", body = api::NameFence), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn get_name_fence(
    State(node): State<Arc<Node>>,
    Checked(Path(name)): Checked<Path<SnapshotName>>,
) -> Result<Json<api::NameFence>, ApiError> {
    let name = qualify_name(&name)?;
    Ok(Json(api::NameFence { fence: read_recovered_state(&node).await?.get_name_fence(&name) }))
}

/// Advance the fence of a name, before a router creates a snapshot with it in another cell.
#[utoipa::path(
    post, path = "/v1/cell/snapshot-fences/{name}", params(("name" = String, Path)),
    responses((status = 200, description = "The new fence", body = api::NameFence), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn advance_name_fence(
    State(node): State<Arc<Node>>,
    Checked(Path(name)): Checked<Path<SnapshotName>>,
) -> Result<Json<api::NameFence>, ApiError> {
    let accepted = commit(&node, CellCommand::FenceSnapshotName(qualify_name(&name)?)).await?;
    Ok(Json(api::NameFence { fence: accepted.index }))
}
