//! Named snapshots. One stays in its session's cell, so its name is looked up in all cells.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::response::IntoResponse;
use futures::future::{join_all, try_join_all};
use http::{HeaderMap, Method, StatusCode};
use sandplane_lifecycle::{CellNumber, LogIndex, SessionId, SnapshotName};
use sandplane_protocol::api::{CreateSnapshot, DeleteSnapshot, NameFence, Snapshot};
use sandplane_protocol::json::{Checked, DeleteQuery, parse_json};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::Response;

use crate::cell::{Cell, Health};
use crate::message::{BufferedRequest, ignore_not_found};
use crate::region::Region;

/// The snapshot has its cell's own generation.
type LocatedSnapshot = (CellNumber, Snapshot);

/// Leaves the generations of 64 cells exact in a double.
const GENERATION_CELL_SHIFT: u32 = 46;

/// Converts a generation of `cell` to the one that routers show, or back. Two cells' logs have the same
/// indices, so a late delete could otherwise match a later snapshot in another cell.
pub(crate) fn convert_generation(cell: CellNumber, generation: LogIndex) -> LogIndex {
    LogIndex(generation.0 ^ (u64::from(cell.0 - 1) << GENERATION_CELL_SHIFT))
}

fn describe_snapshot((cell, snapshot): LocatedSnapshot) -> Json<Snapshot> {
    Json(Snapshot { generation: convert_generation(cell, snapshot.generation), ..snapshot })
}

fn create_delete_request(
    name: &SnapshotName,
    generation: Option<LogIndex>,
    headers: &HeaderMap,
) -> BufferedRequest {
    let query =
        generation.map(|generation| format!("?generation={generation}")).unwrap_or_default();
    BufferedRequest::new(Method::DELETE, format!("/v1/snapshots/{name}{query}"), headers)
}

async fn read_snapshot(
    cell: &Cell,
    name: &SnapshotName,
    headers: &HeaderMap,
) -> Result<Option<LocatedSnapshot>, ApiError> {
    let request = BufferedRequest::new(Method::GET, format!("/v1/snapshots/{name}"), headers);
    Ok(ignore_not_found(cell.exchange(&request).await?.decode())?
        .map(|snapshot| (cell.number, snapshot)))
}

/// Returns the snapshots of all cells that have `name`.
async fn list_holders(
    region: &Arc<Region>,
    name: &SnapshotName,
    headers: &HeaderMap,
) -> Result<Vec<LocatedSnapshot>, ApiError> {
    let cells = region.list_current_cells(headers).await?;
    let answers = try_join_all(cells.iter().map(|cell| read_snapshot(cell, name, headers))).await?;
    Ok(answers.into_iter().flatten().collect())
}

/// Returns the fence of `name` in `own_cell`, and the snapshots of all cells that have the name. While that
/// fence is unchanged, no other cell creates another.
///
/// Each create reads its own cell's fence, then advances the others', and then reads their snapshots. So of two
/// concurrent ones, at least one fails at its fence or finds the other's snapshot.
async fn claim_name(
    region: &Arc<Region>,
    own_cell: &Cell,
    name: &SnapshotName,
    headers: &HeaderMap,
) -> Result<(LogIndex, Vec<LocatedSnapshot>), ApiError> {
    let request =
        |method| BufferedRequest::new(method, format!("/v1/cell/snapshot-fences/{name}"), headers);
    let NameFence { fence } = own_cell.exchange(&request(Method::GET)).await?.decode()?;
    // The creates of a cell that is added later advance the fence after that read.
    let cells = region.list_current_cells(headers).await?;
    let answers = try_join_all(cells.iter().map(|cell| async {
        if cell.number != own_cell.number {
            cell.exchange(&request(Method::POST)).await?.require_success()?;
        }
        read_snapshot(cell, name, headers).await
    }));
    Ok((fence, answers.await?.into_iter().flatten().collect()))
}

/// Looks for `name` in the healthy cells. Only its absence needs the answers of all.
pub(crate) async fn find_snapshot(
    region: &Arc<Region>,
    name: &SnapshotName,
    headers: &HeaderMap,
) -> Result<Option<LocatedSnapshot>, ApiError> {
    let cells = region.list_cells()?;
    let healthy_cells = cells.iter().filter(|cell| cell.get_rank().1 == Health::Ready);
    let answers = join_all(healthy_cells.map(|cell| read_snapshot(cell, name, headers))).await;
    let mut holders = Vec::from_iter(answers.into_iter().flatten().flatten());
    if holders.is_empty() {
        holders = list_holders(region, name, headers).await?;
    }
    if let [(first, _), (second, _), ..] = &holders[..] {
        return Err(ErrorCode::InvalidState.with_message(format_args!(
            "cells {first} and {second} both have a snapshot {name}; replace it, or delete one with --cell N"
        )));
    }
    Ok(holders.pop())
}

fn describe_absence(name: &SnapshotName) -> ApiError {
    ErrorCode::NotFound.with_message(format_args!("snapshot {name} does not exist"))
}

async fn delete_in_cell(
    region: &Region,
    (number, snapshot): &LocatedSnapshot,
    headers: &HeaderMap,
) -> Result<(), ApiError> {
    let request = create_delete_request(&snapshot.name, Some(snapshot.generation), headers);
    match region.get_cell(*number)?.exchange(&request).await?.require_success() {
        // A later snapshot has the name.
        Err(error) if error.code == ErrorCode::StaleEpoch => Ok(()),
        result => result.map(drop),
    }
}

pub(crate) async fn get_snapshot(
    State(region): State<Arc<Region>>,
    Checked(Path(name)): Checked<Path<SnapshotName>>,
    headers: HeaderMap,
) -> Result<Json<Snapshot>, ApiError> {
    let holder = find_snapshot(&region, &name, &headers).await?;
    holder.map(describe_snapshot).ok_or_else(|| describe_absence(&name))
}

pub(crate) async fn create_snapshot(
    State(region): State<Arc<Region>>,
    Checked(Path(id)): Checked<Path<SessionId>>,
    request: BufferedRequest,
) -> Result<Response, ApiError> {
    let (options, headers): (CreateSnapshot, _) = (parse_json(&request.body)?, &request.headers);
    let (name, replace) = (options.name.clone(), options.replace);
    let cell = region.locate_session(&id, headers).await?;
    let (fence, mut holders) = claim_name(&region, &cell, &name, headers).await?;
    let is_in_own_cell = holders.iter().any(|(number, _)| *number == cell.number);
    holders.retain(|(number, _)| *number != cell.number);
    if !replace && !is_in_own_cell && !holders.is_empty() {
        return Err(ErrorCode::AlreadyExists.with_message(format_args!(
            "snapshot {name} already exists; delete it or choose another name"
        )));
    }
    let body = serde_json::json!(CreateSnapshot { name_fence: Some(fence), ..options }).to_string();
    let response = cell.exchange(&BufferedRequest { body: body.into(), ..request.clone() }).await?;
    // A repeat deletes nothing: the other snapshot may be the later one, whose request deletes this one.
    if replace && response.get_status() == StatusCode::CREATED {
        let deletes = holders.iter().map(|holder| delete_in_cell(&region, holder, headers));
        try_join_all(deletes).await.map_err(|error| ErrorCode::Unavailable.with_message(error))?;
    } else if let Some((number, _)) = holders.first().filter(|_| response.get_status().is_success())
    {
        return Err(ErrorCode::InvalidState.with_message(format_args!(
            "an earlier attempt has created snapshot {name} in cell {}, but cell {number} has one too; replace it again",
            cell.number
        )));
    }
    if !response.get_status().is_success() {
        return Ok(response.into());
    }
    Ok((response.get_status(), describe_snapshot((cell.number, response.decode()?)))
        .into_response())
}

pub(crate) async fn delete_snapshot(
    State(region): State<Arc<Region>>,
    Checked(Path(name)): Checked<Path<SnapshotName>>,
    headers: HeaderMap,
    DeleteQuery(query): DeleteQuery<DeleteSnapshot>,
) -> Result<Response, ApiError> {
    let create_request = |number| {
        let generation = query.generation.map(|generation| convert_generation(number, generation));
        create_delete_request(&name, generation, &headers)
    };
    if let Some((number, _)) = find_snapshot(&region, &name, &headers).await? {
        return Ok(region.get_cell(number)?.exchange(&create_request(number)).await?.into());
    }
    query.generation.ok_or_else(|| describe_absence(&name))?;
    // An earlier attempt may not be archived yet, and its cell is unknown.
    let cells = region.list_cells()?;
    try_join_all(cells.iter().map(|cell| async {
        cell.exchange(&create_request(cell.number)).await?.require_success()
    }))
    .await?;
    Ok(StatusCode::NO_CONTENT.into_response())
}
