//! `GET /v2/sandboxes`: a filtered scan of the sessions, in order of id.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::{RawQuery, State};
use axum::response::IntoResponse;
use futures::future::try_join_all;
use jiff::Timestamp;
use percent_encoding::percent_decode_str;
use sandplane_lifecycle::{SessionId, TemplateName};
use sandplane_protocol::api::{ListSessions, Session};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::Response;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::Adapter;
use crate::error::E2bError;
use crate::sandbox::{SandboxState, get_start_time, get_state, is_incomplete, reject_rollback};

const ALL_STATES: [SandboxState; 2] = [SandboxState::Running, SandboxState::Paused];
const MAX_PAGE_SIZE: usize = 100;
const SCAN_PAGE_SIZE: u32 = 1000;

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct ListQuery {
    /// A query string whose keys and values are percent-encoded once more.
    metadata: String,
    /// Comma-separated.
    state: String,
    template: Option<TemplateName>,
    started_after: Option<Timestamp>,
    order: Option<String>,
    limit: Option<usize>,
    next_token: Option<SessionId>,
}

fn reject_query(error: impl std::fmt::Display) -> ApiError {
    ErrorCode::InvalidRequest.with_message(format_args!("invalid query: {error}"))
}

fn parse_query<T: DeserializeOwned>(text: &str) -> Result<T, ApiError> {
    serde_urlencoded::from_str(text).map_err(reject_query)
}

fn parse_states(query: &ListQuery) -> Result<Vec<SandboxState>, ApiError> {
    match query.state.as_str() {
        "" => Ok(ALL_STATES.into()),
        text => serde_json::from_value(text.split_terminator(',').collect()).map_err(reject_query),
    }
}

fn create_filter(
    query: &ListQuery,
    states: &[SandboxState],
) -> Result<impl Fn(&Session) -> bool, ApiError> {
    let decode = |text: &str| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let labels: Vec<(String, String)> = parse_query(&query.metadata)?;
    let labels: Vec<_> = labels.iter().map(|(key, value)| (decode(key), decode(value))).collect();
    Ok(move |session: &Session| {
        get_state(session).is_some_and(|state| states.contains(&state))
            && !is_incomplete(session)
            && (query.template.is_none() || query.template == session.template)
            && query.started_after.is_none_or(|time| get_start_time(session) >= time)
            && labels.iter().all(|(key, value)| session.metadata.get(key) == Some(value))
    })
}

/// Fails if a get of one of `sessions` would. Neither of E2B's states describes such a sandbox, and
/// omitting it would make a caller replace one that can still return.
async fn require_available(adapter: &Adapter, sessions: &[Session]) -> Result<(), E2bError> {
    if let Some(session) = sessions.iter().find(|it| it.rollback_required) {
        return Err(reject_rollback(session));
    }
    let bound_sessions = sessions.iter().filter(|it| it.binding.is_some());
    let probed = BTreeMap::from_iter(bound_sessions.map(|it| (&it.host, it)));
    try_join_all(probed.into_values().map(|it| adapter.require_reachable_host(it))).await.map(drop)
}

pub(crate) async fn list_sandboxes(
    State(adapter): State<Arc<Adapter>>,
    RawQuery(query): RawQuery,
) -> Result<Response, E2bError> {
    let query: ListQuery = parse_query(&query.unwrap_or_default())?;
    if query.order.is_some() {
        return Err(E2bError::Unsupported("the option order; sandboxes are listed by id".into()));
    }
    let limit = query.limit.unwrap_or(MAX_PAGE_SIZE).clamp(1, MAX_PAGE_SIZE);
    let states = parse_states(&query)?;
    let is_match = create_filter(&query, &states)?;
    let mut scan = ListSessions {
        limit: Some(SCAN_PAGE_SIZE),
        cursor: query.next_token.clone(),
        ..Default::default()
    };
    let mut matches = Vec::new();
    loop {
        let page = adapter.client.list_sessions(&scan).await?;
        matches.extend(page.sessions.into_iter().filter(&is_match));
        scan.cursor = page.next_cursor;
        if matches.len() > limit || scan.cursor.is_none() {
            break;
        }
    }
    require_available(&adapter, &matches[..limit.min(matches.len())]).await?;
    let next_token =
        (matches.len() > limit).then(|| [("x-next-token", matches[limit - 1].id.to_string())]);
    let mut sandboxes = Vec::new();
    for session in matches.iter().take(limit) {
        sandboxes.push(adapter.describe_sandbox(session).await?);
    }
    Ok((next_token, Json(sandboxes)).into_response())
}
