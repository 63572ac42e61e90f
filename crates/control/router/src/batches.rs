//! Splitting a batch by cell. Each item's result is what its own route would give.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use http::StatusCode;
use sandplane_lifecycle::{CellNumber, SessionId};
use sandplane_protocol::api::MAX_BATCH_LENGTH;
use sandplane_protocol::json::{Checked, parse_json};
use sandplane_protocol::{ApiError, ErrorCode};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::cell::Cell;
use crate::message::BufferedRequest;
use crate::region::Region;
use crate::sessions::{RoutingFields, describe_handover, may_be_misdirected};

const MAX_CONCURRENT_LOOKUPS: usize = 64;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Batch<T> {
    items: Vec<T>,
}

#[derive(Deserialize)]
struct BatchResults {
    results: Vec<Value>,
}

struct Item {
    id: SessionId,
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

fn parse_items(body: &[u8]) -> Result<Vec<Item>, ApiError> {
    let (fields, bodies) =
        (parse_json::<Batch<RoutingFields>>(body)?.items, parse_json::<Batch<Value>>(body)?.items);
    let distinct_count = BTreeSet::from_iter(fields.iter().map(|fields| &fields.id)).len();
    if distinct_count != fields.len() || !(1..=MAX_BATCH_LENGTH).contains(&fields.len()) {
        return Err(ErrorCode::InvalidRequest.with_message(format_args!(
            "items has {} entries with {distinct_count} distinct ids; expected 1 to {MAX_BATCH_LENGTH} distinct ids",
            fields.len()
        )));
    }
    let create_item =
        |(fields, body): (RoutingFields, _)| Item { id: fields.id, body, cell: None, result: None };
    Ok(fields.into_iter().zip(bodies).map(create_item).collect())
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
    let (mut items, region, headers) = (parse_items(&request.body)?, &region, &request.headers);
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
    let results = items.into_iter().map(|item| {
        let is_unsettled = item.get_status() == Some(StatusCode::MISDIRECTED_REQUEST);
        let result = item.result.filter(|_| !is_unsettled).unwrap_or_else(|| Err(describe_handover(&item.id)));
        result.unwrap_or_else(|error| json!({ "id": item.id, "status": error.code.status().as_u16(), "error": error }))
    });
    Ok(Json(json!({ "results": Vec::from_iter(results) })))
}
