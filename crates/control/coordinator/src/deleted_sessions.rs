//! Telling hosts which sessions to remove from their caches.

use std::sync::Arc;

use axum::extract::State;
use axum::middleware::from_fn_with_state;
use axum::routing::post;
use axum::{Extension, Router};
use sandplane_lifecycle::{DeadReason, SessionId};
use sandplane_protocol::node::FindDeletedSessions;
use sandplane_protocol::rpc::{Message, Rpc};
use sandplane_protocol::{ApiError, AuthenticatedHost, ErrorCode, require_host_token};

use crate::node::Node;

pub(crate) fn create_router(node: &Arc<Node>) -> Router {
    let tokens = node.config.replica.node_tokens.clone();
    Router::new()
        .route(FindDeletedSessions::PATH, post(find_deleted_sessions))
        .route_layer(from_fn_with_state(tokens, require_host_token))
        .with_state(node.clone())
}

async fn find_deleted_sessions(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<AuthenticatedHost>,
    Message(request): Message<FindDeletedSessions>,
) -> Result<Message<Vec<SessionId>>, ApiError> {
    let FindDeletedSessions { host, mut sessions } = request;
    caller.check_host(&host)?;
    if sessions.len() > FindDeletedSessions::MAX_SESSIONS {
        return Err(ErrorCode::TooLarge.with_message(format_args!(
            "sessions has {} items, and the limit is {}",
            sessions.len(),
            FindDeletedSessions::MAX_SESSIONS
        )));
    }
    // A replica that is cut off from the leader could hide a delete for as long as that lasts.
    if !node.is_ready() {
        return Err(ErrorCode::Unavailable.with_message("the replica is not ready"));
    }
    let state = node.read(Clone::clone);
    sessions.retain(|id| {
        state.get_session(id).is_none_or(|it| it.dead_reason() == Some(DeadReason::Deleted))
    });
    Ok(Message(sessions))
}
