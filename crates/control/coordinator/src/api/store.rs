//! Moving the cluster to another bucket.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use sandplane_lifecycle::{ClusterState, TimelineId};
use sandplane_protocol::json::JsonBody;
use sandplane_protocol::store::{ExpectedTimeline, StoreStatus};
use sandplane_protocol::{ApiError, ErrorCode};

use crate::STORE_TIMEOUT;
use crate::controllers::recovery::store_binding::BindingError;
use crate::controllers::recovery::store_move::is_address_changed;
use crate::controllers::recovery::{read_recovered_state, timelines, wait_for_engine};
use crate::node::Node;
use crate::peers::QUERY_TIMEOUT;

/// Get the cluster's timeline, and what the answering replica finds in its object store.
#[utoipa::path(
    get, path = "/v1/store",
    responses((status = 200, description = "The status", body = StoreStatus), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn get_store_status(
    State(node): State<Arc<Node>>,
) -> Result<Json<StoreStatus>, ApiError> {
    let (state, address) =
        (node.read_linearizable(Clone::clone).await?, &node.config.store_address);
    let find_marker = async {
        match state.store_id() {
            Some(timeline) => wait_for_engine(&node).await.has_marker(timeline).await.ok(),
            None => Some(false),
        }
    };
    Ok(Json(StoreStatus {
        timeline: state.store_id().map(|timeline| timeline.to_string()),
        is_sealed: state.get_seal_index().is_some(),
        address: address.clone(),
        is_address_changed: is_address_changed(&state, node.config.replica.id, address),
        has_marker: node.runtime.timeout(QUERY_TIMEOUT, find_marker).await.ok().flatten(),
    }))
}

/// Seal the timeline, so that a later copy of its bucket is complete. Nothing is saved until the next is opened.
#[utoipa::path(
    post, path = "/v1/store/seal", request_body = ExpectedTimeline,
    responses((status = 200, description = "The seal is in the bucket", body = StoreStatus), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn seal_timeline(
    State(node): State<Arc<Node>>,
    JsonBody(request): JsonBody<ExpectedTimeline>,
) -> Result<Json<StoreStatus>, ApiError> {
    let timeline = parse_timeline(&request)?;
    finish_change(&node, timelines::seal_timeline(&node, timeline)).await
}

/// Continue a sealed timeline with a new one, in the bucket that most replicas use.
#[utoipa::path(
    post, path = "/v1/store/open", request_body = ExpectedTimeline,
    responses((status = 200, description = "The new timeline", body = StoreStatus), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn open_timeline(
    State(node): State<Arc<Node>>,
    JsonBody(request): JsonBody<ExpectedTimeline>,
) -> Result<Json<StoreStatus>, ApiError> {
    let (timeline, state) = (parse_timeline(&request)?, read_recovered_state(&node).await?);
    let open = timelines::continue_sealed_timeline(&node, &state, timeline);
    finish_change(&node, wait_for_successor(&node, timeline, open)).await
}

/// Open a new timeline in the bucket that most replicas use, and give up what it lacks of the named one.
#[utoipa::path(
    post, path = "/v1/store/abandon", request_body = ExpectedTimeline,
    responses((status = 200, description = "The new timeline", body = StoreStatus), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn abandon_timeline(
    State(node): State<Arc<Node>>,
    JsonBody(request): JsonBody<ExpectedTimeline>,
) -> Result<Json<StoreStatus>, ApiError> {
    let (timeline, state) = (parse_timeline(&request)?, read_recovered_state(&node).await?);
    let open = timelines::abandon_timeline(&node, &state, timeline);
    finish_change(&node, wait_for_successor(&node, timeline, open)).await
}

/// Runs `open`, and waits until the bucket has a timeline after `former`, which a recovery needs.
async fn wait_for_successor(
    node: &Node,
    former: TimelineId,
    open: impl Future<Output = Result<(), BindingError>>,
) -> Result<(), BindingError> {
    // A duplicate can find the bucket changed by the timeline that another request has opened meanwhile.
    if let Err(error) = open.await
        && !node.read(|state| state.is_timeline_replaced(former))
    {
        return Err(error);
    }
    if node.read(ClusterState::get_archived_timeline).is_some() {
        node.archive.wait_for_end(|end| end.position.timeline > former).await;
    }
    Ok(())
}

fn parse_timeline(request: &ExpectedTimeline) -> Result<TimelineId, ApiError> {
    request.timeline.parse().map_err(|error| ErrorCode::InvalidRequest.with_message(error))
}

async fn finish_change(
    node: &Arc<Node>,
    change: impl Future<Output = Result<(), BindingError>>,
) -> Result<Json<StoreStatus>, ApiError> {
    match node.runtime.timeout(2 * STORE_TIMEOUT, change).await {
        Ok(Ok(())) => get_store_status(State(node.clone())).await,
        Ok(Err(BindingError::State(error))) => Err(error),
        // Another replica can have another store.
        Ok(Err(error)) => {
            let code = if matches!(error, BindingError::Move(_)) {
                ErrorCode::InvalidState
            } else {
                ErrorCode::Unavailable
            };
            Err(code.with_message(format_args!(
                "cannot use the object store {}: {error}",
                node.config.store_address
            )))
        }
        Err(error) => {
            Err(ErrorCode::Unavailable.with_message(format_args!("the object store has {error}")))
        }
    }
}
