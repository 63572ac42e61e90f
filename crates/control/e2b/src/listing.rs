//! `GET /v2/sandboxes`: a filtered scan of the sessions, in order of id.

use std::sync::Arc;

use axum::Json;
use axum::extract::{RawQuery, State};
use axum::response::IntoResponse;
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
use crate::sandbox::{SandboxState, get_start_time, get_state, get_visible_metadata, is_unlisted};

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

fn create_filter(query: &ListQuery, now: Timestamp) -> Result<impl Fn(&Session) -> bool, ApiError> {
    let decode = |text: &str| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let labels: Vec<(String, String)> = parse_query(&query.metadata)?;
    let labels: Vec<_> = labels.iter().map(|(key, value)| (decode(key), decode(value))).collect();
    let states: Vec<SandboxState> =
        serde_json::from_value(query.state.split_terminator(',').collect())
            .map_err(reject_query)?;
    Ok(move |session: &Session| {
        get_state(session).is_some_and(|state| states.is_empty() || states.contains(&state))
            && !is_unlisted(session, now)
            && (query.template.is_none() || query.template == session.template)
            && query.started_after.is_none_or(|time| get_start_time(session) >= time)
            && labels.iter().all(|(key, value)| {
                get_visible_metadata(session).get(key.as_str()) == Some(&value.as_str())
            })
    })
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
    let is_match = create_filter(&query, adapter.get_time())?;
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
    let next_token =
        (matches.len() > limit).then(|| [("x-next-token", matches[limit - 1].id.to_string())]);
    let mut sandboxes = Vec::new();
    for session in matches.iter().take(limit) {
        sandboxes.push(adapter.describe_sandbox(session).await?);
    }
    Ok((next_token, Json(sandboxes)).into_response())
}
