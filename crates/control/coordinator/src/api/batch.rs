//! Creating, evicting and deleting many sessions in one request.
//!
//! Each item runs the handler of its single route, with its own permit and waiting slot. So it has that
//! route's checks, idempotency and errors, and a batch saves only connections and HTTP exchanges.

use std::pin::pin;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use futures::future::{Either, select};
use futures::{StreamExt, stream};
use http::StatusCode;
use sandplane_protocol::ApiError;
use sandplane_protocol::api::{
    Batch, BatchItem, BatchResults, CreateSession, DeleteItem, DeleteSession, EvictItem,
    ExpectedEpoch, ItemResult, Session,
};
use sandplane_protocol::json::{Checked, DeleteQuery, JsonBody};

use super::admission::{release_stalled_batch, run_batch_item};
use super::replies::SessionJson;
use super::scope::qualify_name;
use super::sessions::{create_session, delete_session, evict_session};
use crate::node::Node;

/// Create up to 1,000 sessions and start their VMs.
#[utoipa::path(
    post, path = "/v1/batch/create-sessions", request_body = Batch<CreateSession>,
    responses((status = 200, description = "Each item's result", body = BatchResults), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn create_sessions(
    State(node): State<Arc<Node>>,
    JsonBody(batch): JsonBody<Batch<CreateSession>>,
) -> Result<SessionJson<BatchResults>, ApiError> {
    run_batch(&node, batch, |state, item| async move {
        let (status, Json(session)) = create_session(state, JsonBody(item)).await?;
        Ok((status, Some(session)))
    })
    .await
}

/// Start the forced evictions of up to 1,000 sessions.
#[utoipa::path(
    post, path = "/v1/batch/evict-sessions", request_body = Batch<EvictItem>,
    responses((status = 200, description = "Each item's result", body = BatchResults), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn evict_sessions(
    State(node): State<Arc<Node>>,
    JsonBody(batch): JsonBody<Batch<EvictItem>>,
) -> Result<SessionJson<BatchResults>, ApiError> {
    run_batch(&node, batch, |state, EvictItem { id, epoch }| async move {
        let (id, body) = (Checked(Path(qualify_name(&id)?)), JsonBody(ExpectedEpoch { epoch }));
        let (status, Json(session)) = evict_session(state, id, body).await?;
        Ok((status, Some(session)))
    })
    .await
}

/// Delete up to 1,000 sessions for good.
#[utoipa::path(
    post, path = "/v1/batch/delete-sessions", request_body = Batch<DeleteItem>,
    responses((status = 200, description = "Each item's result", body = BatchResults), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn delete_sessions(
    State(node): State<Arc<Node>>,
    JsonBody(batch): JsonBody<Batch<DeleteItem>>,
) -> Result<SessionJson<BatchResults>, ApiError> {
    run_batch(&node, batch, |state, DeleteItem { id, epoch }| async move {
        let (id, query) = (Checked(Path(qualify_name(&id)?)), DeleteSession { epoch });
        Ok((delete_session(state, id, DeleteQuery(query)).await?, None))
    })
    .await
}

/// The items share the request's task, and with it the principal.
async fn run_batch<T: BatchItem, F>(
    node: &Arc<Node>,
    batch: Batch<T>,
    handle_item: impl Fn(State<Arc<Node>>, T) -> F,
) -> Result<SessionJson<BatchResults>, ApiError>
where
    F: Future<Output = Result<(StatusCode, Option<Session>), ApiError>>,
{
    batch.validate()?;
    let run_item = |(index, item): (usize, T)| {
        let id = item.get_session_id().clone();
        let response = run_batch_item(node, handle_item(State(node.clone()), item));
        async move { (index, ItemResult::new(id, response.await)) }
    };
    let results = stream::iter(batch.items).enumerate().map(run_item);
    let results = results.buffer_unordered(node.admission.max_open_batch_items).collect::<Vec<_>>();
    let mut results = match select(results, pin!(release_stalled_batch(node))).await {
        Either::Left((results, _)) => results,
        Either::Right((never, _)) => match never {},
    };
    results.sort_unstable_by_key(|(index, _)| *index);
    Ok(SessionJson(BatchResults {
        results: results.into_iter().map(|(_, result)| result).collect(),
    }))
}
