//! Named snapshots. One stays in its session's cell, so its name is looked up in all cells.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use futures::future::{join_all, try_join_all};
use http::{HeaderMap, Method, StatusCode};
use sandplane_lifecycle::{CellNumber, SessionId, SnapshotName};
use sandplane_protocol::api::{CreateSnapshot, DeleteSnapshot, Snapshot};
use sandplane_protocol::json::{Checked, parse_json};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::Response;

use crate::cell::{Cell, Health};
use crate::message::{BufferedRequest, ignore_not_found};
use crate::region::Region;

type LocatedSnapshot = (CellNumber, Snapshot);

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
    let target = format!("/v1/snapshots/{}?generation={}", snapshot.name, snapshot.generation);
    let request = BufferedRequest::new(Method::DELETE, target, headers);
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
    holder.map(|(_, snapshot)| Json(snapshot)).ok_or_else(|| describe_absence(&name))
}

pub(crate) async fn create_snapshot(
    State(region): State<Arc<Region>>,
    Checked(Path(id)): Checked<Path<SessionId>>,
    request: BufferedRequest,
) -> Result<Response, ApiError> {
    let (CreateSnapshot { name, replace, .. }, headers) =
        (parse_json(&request.body)?, &request.headers);
    let cell = region.locate_session(&id, headers).await?;
    let mut holders = list_holders(&region, &name, headers).await?;
    let is_in_own_cell = holders.iter().any(|(number, _)| *number == cell.number);
    holders.retain(|(number, _)| *number != cell.number);
    if !replace && !is_in_own_cell && !holders.is_empty() {
        return Err(ErrorCode::AlreadyExists.with_message(format_args!(
            "snapshot {name} already exists; delete it or choose another name"
        )));
    }
    let response = cell.exchange(&request).await?;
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
    Ok(response.into())
}

pub(crate) async fn delete_snapshot(
    State(region): State<Arc<Region>>,
    Checked(Path(name)): Checked<Path<SnapshotName>>,
    Checked(Query(query)): Checked<Query<DeleteSnapshot>>,
    request: BufferedRequest,
) -> Result<Response, ApiError> {
    if let Some((number, _)) = find_snapshot(&region, &name, &request.headers).await? {
        return Ok(region.get_cell(number)?.exchange(&request).await?.into());
    }
    query.generation.ok_or_else(|| describe_absence(&name))?;
    // An earlier attempt may not be archived yet, and its cell is unknown.
    let cells = region.list_cells()?;
    try_join_all(
        cells.iter().map(|cell| async { cell.exchange(&request).await?.require_success() }),
    )
    .await?;
    Ok(axum::response::IntoResponse::into_response(StatusCode::NO_CONTENT))
}
