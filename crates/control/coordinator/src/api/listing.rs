//! The pages of lists. Each is bounded in items and in bytes, and no scan for one delays another kind of request.

use std::sync::Arc;

use axum::extract::{RawQuery, State};
use sandplane_lifecycle::{
    ClusterState, Session, SessionId, SessionSpec, SessionState, TenantName,
};
use sandplane_protocol::{ApiError, ErrorCode, api};
use sandplane_runtime::CpuWork;
use sandplane_testpoint::is_bug_planted;
use serde::de::DeserializeOwned;

use super::conversions::{describe_session, is_idle_before_archive};
use super::replies::SessionJson;
use super::scope::{get_tenant, qualify_name};
use crate::controllers::recovery::read_recovered_state;
use crate::node::Node;

const DEFAULT_PAGE_SIZE: u32 = 100;
const MAX_PAGE_SIZE: u32 = 1000;
/// A page ends with the session with which its network policies reach this size.
const MAX_PAGE_POLICY_BYTES: usize = 2 * MAX_PAGE_SIZE as usize * SessionSpec::MAX_METADATA_BYTES;

/// List sessions in ascending order of id.
#[utoipa::path(
    get, path = "/v1/sessions", params(api::ListSessions),
    responses((status = 200, description = "One page", body = api::SessionList), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn list_sessions(
    State(node): State<Arc<Node>>,
    RawQuery(query): RawQuery,
) -> Result<SessionJson<api::SessionList>, ApiError> {
    let query: api::ListSessions = parse_list_query(&query.unwrap_or_default())?;
    let limit = resolve_page_size(query.limit)?;
    let cursor = query.cursor.as_ref().map(qualify_name).transpose()?;
    let (tenant, is_scan) =
        (get_tenant(), query.state == Some(SessionState::Idle) && query.host.is_none());
    let state = read_recovered_state(&node).await?;
    let (state, (records, has_more)) = if is_scan {
        // Idle sessions have no index, so any number of other records can precede the page. A waiting request
        // holds no clone of the state, which would keep every value that is replaced meanwhile.
        drop(state);
        let permit = node.admission.scan_permits.clone().acquire_owned().await;
        let state = node.read(Clone::clone);
        let scan = move || {
            let page = find_page(&state, tenant, &query, cursor, limit);
            drop(permit);
            (state, page)
        };
        node.runtime.compute(CpuWork::Serialize(0), scan).await
    } else {
        let page = find_page(&state, tenant, &query, cursor, limit);
        (state, page)
    };
    let sessions = records.iter().map(|session| describe_session(&node, &state, session));
    let sessions: Vec<_> = sessions.collect::<Result<_, _>>()?;
    let next_cursor = sessions.last().filter(|_| has_more).map(|session| session.id.clone());
    Ok(SessionJson(api::SessionList { sessions, next_cursor }))
}

/// Returns the sessions of one page, and whether another follows.
fn find_page(
    state: &ClusterState,
    tenant: Option<TenantName>,
    query: &api::ListSessions,
    cursor: Option<SessionId>,
    limit: usize,
) -> (Vec<Arc<Session>>, bool) {
    // No reply has reported the fork of such a child yet (R29).
    let is_unarchived_fork = |session: &Session| {
        session.is_new_fork()
            && is_idle_before_archive(session)
            && !is_bug_planted("r29_unarchived_fork_fails_list")
    };
    let (mut page, mut policy_bytes) = (Vec::new(), 0);
    let matches = state.list_tenant_sessions(tenant, query.state, query.host.as_ref(), cursor);
    for session in matches.filter(|session| !is_unarchived_fork(session)) {
        if page.len() == limit || policy_bytes >= MAX_PAGE_POLICY_BYTES {
            return (page, true);
        }
        policy_bytes += session.network().get_policy().count_bytes();
        page.push(session);
    }
    (page, false)
}

pub(super) fn resolve_page_size(limit: Option<u32>) -> Result<usize, ApiError> {
    let limit = limit.unwrap_or(DEFAULT_PAGE_SIZE);
    if !(1..=MAX_PAGE_SIZE).contains(&limit) {
        return Err(ErrorCode::InvalidRequest.with_message(format_args!(
            "limit is {limit}, but must be between 1 and {MAX_PAGE_SIZE}"
        )));
    }
    Ok(limit as usize)
}

/// Parses the query of a listing, in which an empty value is the same as an absent one.
pub(super) fn parse_list_query<T: DeserializeOwned>(query: &str) -> Result<T, ApiError> {
    let pairs: Vec<_> = query.split('&').filter(|pair| !pair.ends_with('=')).collect();
    serde_urlencoded::from_str(&pairs.join("&")).map_err(|error| {
        ErrorCode::InvalidRequest.with_message(format_args!("invalid query {query:?}: {error}"))
    })
}
