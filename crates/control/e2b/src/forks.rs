//! `POST /sandboxes/{id}/fork`.

use std::sync::Arc;

use axum::Extension;
use axum::Json;
use axum::extract::Path;
use futures::future::join_all;
use http::StatusCode;
use sandplane_lifecycle::ForkRequest;
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{ForkSession, Forks, Session};
use sandplane_runtime::Body;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::Adapter;
use crate::error::E2bError;
use crate::lifecycle::read_options;
use crate::options::Timeout;
use crate::sandbox::{OPTIONS_HASH_KEY, STAGED_CREATE_KEY, STARTED_AT_KEY, require_complete};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ForkOptions {
    count: Option<usize>,
    timeout: Option<Timeout>,
}

/// Returns a sandbox or an error for each fork. One that cannot start is deleted, because E2B's error has
/// no id by which the caller could reach it.
pub(crate) async fn fork_sandbox(
    Extension(adapter): Extension<Arc<Adapter>>,
    Path(id): Path<String>,
    body: Body,
) -> Result<(StatusCode, Json<Vec<Value>>), E2bError> {
    let (id, options): (_, ForkOptions) =
        (adapter.parse_sandbox_id(&id)?, read_options(body).await?);
    let count = options.count.unwrap_or(1);
    if !(1..=ForkRequest::MAX_CHILD_COUNT).contains(&count) {
        let message =
            format!("count is {count}, but must be from 1 to {}", ForkRequest::MAX_CHILD_COUNT);
        return Err(ErrorCode::InvalidRequest.with_message(message).into());
    }
    let mut metadata = require_complete(adapter.find_live_session(&id).await?)?.metadata;
    metadata.retain(|key, _| ![OPTIONS_HASH_KEY, STAGED_CREATE_KEY].contains(&key.as_str()));
    metadata.insert(STARTED_AT_KEY.into(), adapter.get_time().to_string());
    let cell = adapter.client.find_session_cell(&id).await?;
    let request = ForkSession {
        ids: (0..count).map(|_| adapter.client.generate_session_id_in(cell)).collect(),
        metadata: Some(metadata),
        idle_timeout_seconds: options.timeout.map(|Timeout(seconds)| seconds),
        ..ForkSession::default()
    };
    let Forks { sessions, start_errors } = match adapter.client.fork_session(&id, &request).await {
        Ok(forks) => forks,
        Err(error) => return Err(adapter.explain_failure(&id, error).await),
    };
    let describe_fork = async |session: &Session| {
        let Some(error) = start_errors.get(&session.id) else {
            return json!({ "sandbox": adapter.describe_connection(session) });
        };
        let mut message = error.message.clone();
        if adapter.client.delete_session(&session.id, None).await.is_err() {
            message = format!("{message}; the paused fork {} may remain", session.id);
        }
        json!({ "error": { "code": error.code.status().as_u16(), "message": message, "error_code": error.code } })
    };
    Ok((StatusCode::CREATED, Json(join_all(sessions.iter().map(describe_fork)).await)))
}
