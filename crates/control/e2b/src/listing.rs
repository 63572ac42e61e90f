//! `GET /v2/sandboxes`: a filtered scan of the sessions, in order of their creation.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Extension;
use axum::Json;
use axum::extract::RawQuery;
use axum::response::IntoResponse;
use jiff::Timestamp;
use percent_encoding::percent_decode_str;
use sandplane_lifecycle::{SessionId, TaggedName, TemplateTag};
use sandplane_protocol::api::{ListSessions, Session};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::Response;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::Adapter;
use crate::error::E2bError;
use crate::sandbox::{
    SandboxState, get_start_time, get_state, get_template_id, get_visible_metadata, is_unlisted,
};

const MAX_PAGE_SIZE: usize = 100;
const SCAN_PAGE_SIZE: u32 = 1000;

#[derive(Default, PartialEq, Deserialize)]
enum Order {
    #[serde(rename = "asc")]
    Ascending,
    #[default]
    #[serde(rename = "desc")]
    Descending,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct ListQuery {
    /// A query string whose keys and values are percent-encoded once more.
    metadata: String,
    /// Comma-separated.
    state: String,
    /// A `templateID`, or a `snapshotID`, which ends in the default tag.
    template: Option<String>,
    started_after: Option<Timestamp>,
    order: Order,
    limit: Option<usize>,
    next_token: Option<String>,
}

fn reject_query(error: impl std::fmt::Display) -> ApiError {
    ErrorCode::InvalidRequest.with_message(format_args!("invalid query: {error}"))
}

pub(crate) fn parse_query<T: DeserializeOwned>(text: &str) -> Result<T, ApiError> {
    serde_urlencoded::from_str(text).map_err(reject_query)
}

fn create_filter(query: &ListQuery, now: Timestamp) -> Result<impl Fn(&Session) -> bool, ApiError> {
    let decode = |text: &str| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let labels: Vec<(String, String)> = parse_query(&query.metadata)?;
    let labels: Vec<_> = labels.iter().map(|(key, value)| (decode(key), decode(value))).collect();
    let states: Vec<SandboxState> =
        serde_json::from_value(query.state.split_terminator(',').collect())
            .map_err(reject_query)?;
    let source = query
        .template
        .as_deref()
        .map(str::parse::<TaggedName>)
        .transpose()
        .map_err(reject_query)?;
    Ok(move |session: &Session| {
        get_state(session).is_some_and(|state| states.is_empty() || states.contains(&state))
            && !is_unlisted(session, now)
            && source.as_ref().is_none_or(|source| source.name.as_str() == get_template_id(session))
            && query.started_after.is_none_or(|time| get_start_time(session) >= time)
            && labels.iter().all(|(key, value)| {
                get_visible_metadata(session).get(key.as_str()) == Some(&value.as_str())
            })
    })
}

pub(crate) async fn list_sandboxes(
    Extension(adapter): Extension<Arc<Adapter>>,
    RawQuery(query): RawQuery,
) -> Result<Response, E2bError> {
    let query: ListQuery = parse_query(&query.unwrap_or_default())?;
    let limit = query.limit.unwrap_or(MAX_PAGE_SIZE).clamp(1, MAX_PAGE_SIZE);
    let is_match = create_filter(&query, adapter.get_time())?;
    // A session does not report its tag, and a filter without it would select the sandboxes of other tags.
    if let Some((name, tag)) = query.template.as_deref().and_then(|text| text.split_once(':'))
        && (tag != TemplateTag::default().as_str()
            || adapter
                .client
                .list_templates()
                .await?
                .iter()
                .any(|build| build.name.as_str() == name))
    {
        return Err(reject_query(format_args!(
            "template has the tag {tag:?}; list by {name:?} alone"
        ))
        .into());
    }
    let previous_key = query.next_token.as_deref().map(parse_token).transpose()?;
    let mut page = BTreeMap::new();
    adapter
        .scan_sessions(|session| {
            let time = get_start_time(&session).as_nanosecond();
            let key =
                (if query.order == Order::Ascending { time } else { -time }, session.id.clone());
            if is_match(&session) && previous_key.as_ref().is_none_or(|previous| key > *previous) {
                page.insert(key, session);
            }
            // One more than `limit` shows that there is a next page.
            if page.len() > limit + 1 {
                page.pop_last();
            }
            true
        })
        .await?;
    let last_key = page.keys().nth(limit - 1).filter(|_| page.len() > limit);
    let next_token = last_key.map(|(time, id)| [("x-next-token", format!("{time}_{id}"))]);
    let sandboxes: Vec<_> =
        page.values().take(limit).map(|session| adapter.describe_sandbox(session)).collect();
    Ok((next_token, Json(sandboxes)).into_response())
}

/// Returns the sort key of the previous page's last sandbox.
fn parse_token(text: &str) -> Result<(i128, SessionId), ApiError> {
    let key = text.split_once('_').and_then(|(time, id)| time.parse().ok().zip(id.parse().ok()));
    key.ok_or_else(|| reject_query(format_args!("nextToken {text:?} is not from a listing")))
}

impl Adapter {
    /// Passes each session to `visit_session`, in order of id, until that returns false.
    pub(crate) async fn scan_sessions(
        &self,
        mut visit_session: impl FnMut(Session) -> bool,
    ) -> Result<(), E2bError> {
        let mut scan = ListSessions { limit: Some(SCAN_PAGE_SIZE), ..Default::default() };
        loop {
            let page = self.client.list_sessions(&scan).await?;
            scan.cursor = page.next_cursor;
            if !page.sessions.into_iter().all(&mut visit_session) || scan.cursor.is_none() {
                return Ok(());
            }
        }
    }
}
