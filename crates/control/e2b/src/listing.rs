//! `GET /v2/sandboxes`: a filtered scan of the sessions, in order of id.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::{RawQuery, State};
use axum::response::IntoResponse;
use futures::future::join_all;
use jiff::Timestamp;
use percent_encoding::percent_decode_str;
use sandplane_lifecycle::{HostId, SessionId, TemplateName};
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

/// Sorts sessions into those that are running or paused, and those for which a get fails.
#[derive(Default)]
struct Matches {
    available: Vec<Session>,
    /// The error of a get of the first other session.
    first_error: Option<E2bError>,
    /// Whether each probed host has answered.
    host_answers: BTreeMap<Option<HostId>, bool>,
}

impl Matches {
    async fn add_sessions(&mut self, adapter: &Adapter, sessions: &[Session]) {
        let bound_sessions = sessions.iter().filter(|it| it.binding.is_some());
        let unprobed = bound_sessions.filter(|it| !self.host_answers.contains_key(&it.host));
        let unprobed = BTreeMap::from_iter(unprobed.map(|it| (it.host.clone(), it)));
        let probes = unprobed
            .into_iter()
            .map(async |(host, session)| (host, adapter.require_reachable_host(session).await));
        for (host, result) in join_all(probes).await {
            self.host_answers.insert(host, result.is_ok());
            self.first_error = self.first_error.take().or(result.err());
        }
        for session in sessions {
            if session.rollback_required {
                self.first_error.get_or_insert_with(|| reject_rollback(session));
            } else if session.binding.is_none() || self.host_answers[&session.host] {
                self.available.push(session.clone());
            }
        }
    }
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
    let mut matches = Matches::default();
    loop {
        let page = adapter.client.list_sessions(&scan).await?;
        for sessions in
            Vec::from_iter(page.sessions.into_iter().filter(&is_match)).chunks(limit + 1)
        {
            if matches.available.len() <= limit {
                matches.add_sessions(&adapter, sessions).await;
            }
        }
        scan.cursor = page.next_cursor;
        if matches.available.len() > limit || scan.cursor.is_none() {
            break;
        }
    }
    let Matches { available: matches, first_error, .. } = matches;
    // An empty answer for all states would make a caller replace a sandbox that can still return.
    if let Some(error) = first_error
        && matches.is_empty()
        && ALL_STATES.iter().all(|state| states.contains(state))
    {
        return Err(error);
    }
    let next_token =
        (matches.len() > limit).then(|| [("x-next-token", matches[limit - 1].id.to_string())]);
    let mut sandboxes = Vec::new();
    for session in matches.iter().take(limit) {
        sandboxes.push(adapter.describe_sandbox(session).await?);
    }
    Ok((next_token, Json(sandboxes)).into_response())
}
