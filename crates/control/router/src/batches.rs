//! Splitting a batch by cell. Each item's result is what its own route would give.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use http::{HeaderMap, StatusCode};
use sandplane_lifecycle::{CellNumber, SessionId, SnapshotName};
use sandplane_protocol::api::{Batch, BatchItem, CreateSession, DeleteItem, EvictItem};
use sandplane_protocol::json::{Checked, parse_json};
use sandplane_protocol::{ApiError, ErrorCode};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::cell::Cell;
use crate::message::BufferedRequest;
use crate::region::Region;
use crate::sessions::{RoutingFields, check_snapshot_cell, describe_handover, may_be_misdirected};
use crate::snapshots::find_snapshot;

const MAX_CONCURRENT_LOOKUPS: usize = 64;

#[derive(Deserialize)]
struct BatchResults {
    results: Vec<Value>,
}

struct Item {
    id: SessionId,
    snapshot: Option<SnapshotName>,
    body: Value,
    /// The cell to which it was sent last, or is to be sent.
    cell: Option<CellNumber>,
    /// `None` while it is to be sent. An error is that of a whole request.
    result: Option<Result<Value, ApiError>>,
}

impl Item {
    fn get_status(&self) -> Option<StatusCode> {
        let status = self.result.as_ref()?.as_ref().ok()?["status"].as_u64()?;
        StatusCode::from_u16(status.try_into().ok()?).ok()
    }

    fn set_cell(&mut self, cell: Result<Arc<Cell>, ApiError>) {
        match cell {
            Ok(cell) if self.cell == Some(cell.number) => {}
            Ok(cell) => (self.cell, self.result) = (Some(cell.number), None),
            Err(error) => self.result = Some(Err(error)),
        }
    }
}

/// Refuses the whole batch as a coordinator does, before any cell applies a part of it.
fn parse_items(operation: &str, body: &[u8]) -> Result<Vec<Item>, ApiError> {
    match format!("/v1/batch/{operation}").as_str() {
        CreateSession::PATH => parse_json::<Batch<CreateSession>>(body)?.validate(),
        EvictItem::PATH => parse_json::<Batch<EvictItem>>(body)?.validate(),
        DeleteItem::PATH => parse_json::<Batch<DeleteItem>>(body)?.validate(),
        _ => Err(ErrorCode::NotFound
            .with_message(format_args!("batch operation {operation:?} does not exist"))),
    }?;
    let (fields, bodies) =
        (parse_json::<Batch<RoutingFields>>(body)?.items, parse_json::<Batch<Value>>(body)?.items);
    let create_item = |(RoutingFields { id, snapshot }, body)| Item {
        id,
        snapshot,
        body,
        cell: None,
        result: None,
    };
    Ok(fields.into_iter().zip(bodies).map(create_item).collect())
}

/// Replaces the 404 of each create whose snapshot is in another cell.
async fn check_snapshot_cells(region: &Arc<Region>, headers: &HeaderMap, items: &mut [Item]) {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for item in items.iter_mut().filter(|item| item.get_status() == Some(StatusCode::NOT_FOUND)) {
        if let Some((name, owner)) = item.snapshot.clone().zip(item.cell) {
            groups.entry(name).or_default().push((item, owner));
        }
    }
    for (name, group) in groups {
        let holder = find_snapshot(region, &name, headers)
            .await
            .map(|found| found.map(|(number, _)| number));
        for (item, owner) in group {
            let result = holder
                .clone()
                .and_then(|holder| check_snapshot_cell(&name, holder, &item.id, owner));
            if let Err(error) = result {
                item.result = Some(Ok(describe_error(&item.id, &error)));
            }
        }
    }
}

fn describe_error(id: &SessionId, error: &ApiError) -> Value {
    json!({ "id": id, "status": error.code.status().as_u16(), "error": error })
}

/// Sends the items without a result, in one request for each cell.
async fn send_items(region: &Region, request: &BufferedRequest, items: &mut [Item]) {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for item in items.iter_mut().filter(|item| item.result.is_none()) {
        if let Some(number) = item.cell {
            groups.entry(number).or_default().push(item);
        }
    }
    join_all(groups.into_iter().map(|(number, group)| async move {
        let bodies = Vec::from_iter(group.iter().map(|item| &item.body));
        let request = BufferedRequest {
            body: json!({ "items": bodies }).to_string().into(),
            ..request.clone()
        };
        let exchange = async { region.get_cell(number)?.exchange(&request).await?.decode() };
        match exchange.await {
            Ok(BatchResults { results }) => {
                group
                    .into_iter()
                    .zip(results)
                    .for_each(|(item, result)| item.result = Some(Ok(result)));
            }
            Err(error) => {
                for item in group {
                    region.locations.set_hint(&item.id, &request.headers, None);
                    item.result = Some(Err(ApiError::clone(&error)));
                }
            }
        }
    }))
    .await;
}

pub(crate) async fn split_batch(
    State(region): State<Arc<Region>>,
    Checked(Path(operation)): Checked<Path<String>>,
    request: BufferedRequest,
) -> Result<Json<Value>, ApiError> {
    let (mut items, region, headers) =
        (parse_items(&operation, &request.body)?, &region, &request.headers);
    let is_create = operation == "create-sessions";
    let guess_cell = async |item: &mut Item| match is_create {
        true => item.set_cell(region.guess_creating_cell(&item.id, headers)),
        false => item.set_cell(region.guess_cell(&item.id, headers).await),
    };
    stream::iter(&mut items).for_each_concurrent(MAX_CONCURRENT_LOOKUPS, guess_cell).boxed().await;
    for _ in 0..2 {
        send_items(region, &request, &mut items).await;
        let check_cell = async |item: &mut Item| {
            if item.get_status().is_some_and(may_be_misdirected) {
                item.set_cell(region.locate_session(&item.id, headers).await);
            }
        };
        stream::iter(&mut items)
            .for_each_concurrent(MAX_CONCURRENT_LOOKUPS, check_cell)
            .boxed()
            .await;
        if items.iter().all(|item| item.result.is_some()) {
            break;
        }
    }
    if let Some(Err(error)) = &items[0].result
        && items.iter().all(|item| item.result == items[0].result)
    {
        return Err(error.clone());
    }
    for item in &mut items {
        let is_unsettled = item.get_status() == Some(StatusCode::MISDIRECTED_REQUEST);
        item.result.take_if(|_| is_unsettled);
    }
    check_snapshot_cells(region, headers, &mut items).await;
    let results = items.into_iter().map(|item| {
        let result = item.result.unwrap_or_else(|| Err(describe_handover(&item.id)));
        result.unwrap_or_else(|error| describe_error(&item.id, &error))
    });
    Ok(Json(json!({ "results": Vec::from_iter(results) })))
}
