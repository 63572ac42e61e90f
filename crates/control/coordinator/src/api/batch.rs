//! Creating, evicting and deleting many sessions in one request.
//!
//! Each item runs the handler of its single route, with its own permit and waiting slot. So it has that
//! route's checks, idempotency and errors, and a batch saves only connections and HTTP exchanges.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::middleware::Next;
use futures::future::{Either, select};
use futures::{FutureExt, StreamExt, stream};
use http::StatusCode;
use sandplane_lifecycle::SessionId;
use sandplane_protocol::api::{
    Batch, BatchItem, BatchResults, CreateSession, DeleteItem, DeleteSession, EvictItem,
    ExpectedEpoch, ItemResult, Session,
};
use sandplane_protocol::json::{
    Checked, DeleteQuery, JsonBody, MAX_JSON_BYTES, parse_json, read_body,
};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::{Body, Request, Response};

use super::access::Principal;
use super::admission::{release_stalled_batch, run_batch_item};
use super::replies::SessionJson;
use super::scope::{qualify_name, run_as};
use super::sessions::{create_session, delete_session, evict_session};
use crate::controllers::expiry::record_failed_request;
use crate::node::Node;

/// How long the refusal of a batch of evictions waits for its body.
const REFUSED_BODY_TIMEOUT: Duration = Duration::from_secs(1);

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

/// Middleware that restarts the timeouts of the sessions in a batch of evictions that is refused as a whole (R42).
/// Their ids are only in the body, which the refusal has not parsed.
pub(super) async fn record_refused_evictions(
    State(node): State<Arc<Node>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let authentication = request.extensions().get::<Result<Principal, ApiError>>().cloned();
    let (head, body) = request.into_parts();
    let body = read_body(body, MAX_JSON_BYTES).boxed().shared();
    let request = Request::from_parts(head, Body::from_stream(body.clone().into_stream()));
    let response = next.run(request).await;
    if let Some(Err(error)) = body.peek() {
        return Err(error.clone());
    }
    if response.extensions().get::<ErrorCode>().is_some_and(|code| code.is_transient())
        && let Some(Ok(principal)) = authentication
        && let Ok(_permit) = node.admission.refused_batch_permits.try_acquire()
        && let Ok(Ok(bytes)) = node.runtime.timeout(REFUSED_BODY_TIMEOUT, body).await
        && let Ok(batch) = parse_json::<Batch<EvictItem>>(&bytes)
        && batch.validate().is_ok()
    {
        let record_items =
            async { batch.items.iter().for_each(|item| record_failed_item(&node, &item.id)) };
        run_as(principal, record_items).await;
    }
    Ok(response)
}

fn record_failed_item(node: &Node, id: &SessionId) {
    if let Ok(id) = qualify_name(id) {
        record_failed_request(node, id);
    }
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
        async move {
            let response = response.await;
            if response.as_ref().is_err_and(|error| error.code.is_transient()) {
                record_failed_item(node, &id);
            }
            (index, ItemResult::new(id, response))
        }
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
