//! A session's history, and the state of the whole cluster.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use sandplane_lifecycle::{SessionId, SessionState};
use sandplane_protocol::ApiError;
use sandplane_protocol::inspection::{
    HistoryEvent, Overview, Replica, ResumePercentiles, SessionHistory,
};
use sandplane_protocol::json::Checked;

use super::conversions::{to_api_error, to_api_host};
use crate::history::{TimedEvent, merge_events};
use crate::node::Node;
use crate::peers::{GetStatus, ListEvents, query_replicas};

/// List a session's recent transitions and rejected actions.
#[utoipa::path(
    get, path = "/v1/sessions/{id}/history", params(("id" = String, Path)),
    responses((status = 200, description = "The events", body = SessionHistory), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn get_session_history(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<SessionId>>,
) -> Result<Json<SessionHistory>, ApiError> {
    let replies = query_replicas(&node, &ListEvents(id.clone())).await;
    let events = merge_events(replies.into_iter().filter_map(|(_, reply)| reply.ok()));
    if events.is_empty() {
        let result = node.read_linearizable(|state| state.require_session(&id).map(drop)).await?;
        result.map_err(to_api_error)?;
    }
    Ok(Json(SessionHistory { events: events.into_iter().map(to_api_event).collect() }))
}

fn to_api_event(TimedEvent { unix_millis, event }: TimedEvent) -> HistoryEvent {
    HistoryEvent {
        time: jiff::Timestamp::from_millisecond(unix_millis).unwrap_or_default(),
        log_index: event.index.0,
        cause: event.cause,
        state: event.state,
        epoch: event.epoch,
        rollback_required: event.is_rollback_required,
        host: event.host,
        rejection: event.rejection.map(String::from),
    }
}

/// Get session counts, hosts, replicas and resume percentiles. This needs no quorum.
#[utoipa::path(
    get, path = "/v1/overview",
    responses((status = 200, description = "The overview", body = Overview), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn get_overview(State(node): State<Arc<Node>>) -> Json<Overview> {
    let mut durations = Vec::new();
    let to_api_replica = |(id, reply)| match reply {
        Ok((status, recent_durations)) => {
            durations.extend(recent_durations);
            Replica { id, status: Some(status), error: None }
        }
        Err(error) => Replica { id, status: None, error: Some(format!("{error}")) },
    };
    let replicas =
        query_replicas(&node, &GetStatus).await.into_iter().map(to_api_replica).collect();
    let cluster = node.read(Clone::clone);
    let count_sessions = |&state| (state, cluster.count_sessions(state) as u64);
    Json(Overview {
        sessions: SessionState::ALL.iter().map(count_sessions).collect(),
        hosts: cluster.hosts().map(to_api_host).collect(),
        replicas,
        resumes: compute_percentiles(durations),
    })
}

fn compute_percentiles(mut durations: Vec<Duration>) -> Option<ResumePercentiles> {
    durations.sort_unstable();
    let get_seconds = |percent: usize| {
        let index = (durations.len() * percent).div_ceil(100).checked_sub(1)?;
        Some(durations[index].as_secs_f64())
    };
    Some(ResumePercentiles {
        count: durations.len() as u64,
        p50_seconds: get_seconds(50)?,
        p99_seconds: get_seconds(99)?,
        max_seconds: get_seconds(100)?,
    })
}
