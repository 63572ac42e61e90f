//! Forwarding the requests that name one session.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use http::{HeaderMap, StatusCode};
use sandplane_lifecycle::{CellNumber, SessionId, SnapshotName};
use sandplane_protocol::api::SessionCell;
use sandplane_protocol::guest::GUEST_AGENT_HEADER;
use sandplane_protocol::json::{Checked, parse_json};
use sandplane_protocol::proxy::GuestPath;
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::{Request, Response};
use serde::Deserialize;

use crate::cell::{Cell, Target, mark_not_forwarded};
use crate::message::{BufferedRequest, BufferedResponse};
use crate::region::Region;
use crate::snapshots::find_snapshot;

/// The fields of a create, or of a batch's item, that select its cell.
#[derive(Deserialize)]
pub(crate) struct RoutingFields {
    pub(crate) id: SessionId,
    pub(crate) snapshot: Option<SnapshotName>,
}

/// Returns whether a response with `status` can be due to a wrong guess of the cell. It has applied nothing.
pub(crate) fn may_be_misdirected(status: StatusCode) -> bool {
    matches!(status, StatusCode::NOT_FOUND | StatusCode::MISDIRECTED_REQUEST)
}

/// Returns the error for an id whose owner has changed between two steps of a request.
pub(crate) fn describe_handover(id: &SessionId) -> ApiError {
    ErrorCode::Unavailable.with_message(format_args!("a new cell is taking over session id {id}"))
}

/// Fails if snapshot `name` has a `holder`, and that is not the `owner` of session `id`.
pub(crate) fn check_snapshot_cell(
    name: &SnapshotName,
    holder: Option<CellNumber>,
    id: &SessionId,
    owner: CellNumber,
) -> Result<(), ApiError> {
    let Some(holder) = holder.filter(|holder| *holder != owner) else { return Ok(()) };
    Err(ErrorCode::Misdirected.with_message(format_args!(
        "snapshot {name} is in cell {holder}, but session id {id} belongs to cell {owner}; begin the id with {}",
        holder.format_id_prefix()
    )))
}

impl Region {
    /// Sends `request` to `cell`, and then to the cell of `id` if that is another one.
    pub(crate) async fn deliver_request(
        self: &Arc<Self>,
        id: &SessionId,
        mut cell: Arc<Cell>,
        request: &BufferedRequest,
    ) -> Result<(Arc<Cell>, BufferedResponse), ApiError> {
        for _ in 0..2 {
            let result = cell.forward(request).await;
            let response =
                result.inspect_err(|_| self.locations.set_hint(id, &request.headers, None))?;
            if !may_be_misdirected(response.get_status()) {
                return Ok((cell, response));
            }
            let actual_cell = self.locate_session(id, &request.headers).await?;
            if actual_cell.number == cell.number {
                return Ok((cell, response));
            }
            cell = actual_cell;
        }
        Err(describe_handover(id))
    }
}

pub(crate) async fn create_session(
    State(region): State<Arc<Region>>,
    request: BufferedRequest,
) -> Result<Response, ApiError> {
    let RoutingFields { id, snapshot } = parse_json(&request.body)?;
    let cell = region.guess_creating_cell(&id, &request.headers)?;
    let (cell, response) = region.deliver_request(&id, cell, &request).await?;
    match (response.get_status(), snapshot) {
        // The cell has finished its import since it refused.
        (StatusCode::MISDIRECTED_REQUEST, _) => Err(describe_handover(&id)),
        (StatusCode::NOT_FOUND, Some(name)) => {
            let holder =
                find_snapshot(&region, &name, &request.headers).await?.map(|(number, _)| number);
            check_snapshot_cell(&name, holder, &id, cell.number).map(|()| response.into())
        }
        _ => Ok(response.into()),
    }
}

pub(crate) async fn forward_request(
    State(region): State<Arc<Region>>,
    Checked(Path(parameters)): Checked<Path<BTreeMap<String, String>>>,
    request: BufferedRequest,
) -> Result<Response, ApiError> {
    let id =
        parameters["id"].parse().map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
    let cell = region.guess_cell(&id, &request.headers).await.map_err(mark_not_forwarded)?;
    Ok(region.deliver_request(&id, cell, &request).await?.1.into())
}

pub(crate) async fn forward_guest_request(
    State(region): State<Arc<Region>>,
    GuestPath { id }: GuestPath,
    headers: HeaderMap,
    request: Request,
) -> Result<Response, ApiError> {
    let cell = region.guess_cell(&id, &headers).await.map_err(mark_not_forwarded)?;
    let result = cell.stream(request, Target::Routed).await;
    let response = result.inspect_err(|_| region.locations.set_hint(&id, &headers, None))?;
    // The body is consumed, so only its sender can repeat it. A failed lookup leaves the outcome unknown.
    if may_be_misdirected(response.status())
        && !response.headers().contains_key(GUEST_AGENT_HEADER)
        && (region.locate_session(&id, &headers).await)
            .map_err(|error| ErrorCode::Unavailable.with_message(error))?
            .number
            != cell.number
    {
        return Err(ErrorCode::NotForwarded.with_message(format_args!(
            "session {id} is not in cell {}; send the request again",
            cell.number
        )));
    }
    Ok(response)
}

pub(crate) async fn locate_session(
    State(region): State<Arc<Region>>,
    Checked(Path(id)): Checked<Path<SessionId>>,
    headers: HeaderMap,
) -> Result<Json<SessionCell>, ApiError> {
    let cell = region.locate_session(&id, &headers).await?;
    Ok(Json(SessionCell { cell: Some(cell.number), is_referral: false }))
}
