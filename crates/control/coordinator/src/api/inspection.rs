//! A session's history, and the state of the whole cluster.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use sandplane_lifecycle::{ClusterState, DeadReason, SessionId, SessionState};
use sandplane_protocol::ApiError;
use sandplane_protocol::inspection::{
    HistoryEvent, Overview, Replica, ResumePercentiles, SessionHistory,
};
use sandplane_protocol::json::Checked;

use super::conversions::{to_api_error, to_api_host};
use super::problems::{MIN_UNPLACED_AGE, list_problems};
use crate::controllers::collection::find_lag_problem;
use crate::history::{TimedEvent, is_history_truncated, merge_events};
use crate::node::Node;
use crate::peers::{GetStatus, ListEvents, query_replicas};
use crate::resume_times::{DurationCounts, RecentResumes};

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
    // The events outlast the record of a deleted session.
    let check_session = |state: &ClusterState| match state.get_record(&id) {
        Some(_) if !events.is_empty() => Ok(()),
        _ => state.require_session(&id).map(drop).map_err(to_api_error),
    };
    let dead_reason = node.read(|state| state.get_record(&id)?.dead_reason());
    let is_removable = dead_reason == Some(DeadReason::Deleted);
    if node.read(check_session).is_err() || (is_removable && node.is_ready()) {
        node.read_linearizable(check_session).await??;
    }
    let is_truncated = is_history_truncated(&events);
    Ok(Json(SessionHistory {
        events: events.into_iter().map(to_api_event).collect(),
        is_truncated,
    }))
}

fn to_api_event(TimedEvent { unix_millis, event, resume }: TimedEvent) -> HistoryEvent {
    HistoryEvent {
        time: unix_millis.and_then(|it| jiff::Timestamp::from_millisecond(it).ok()),
        log_index: event.index.0,
        cause: event.cause,
        state: event.state,
        epoch: event.epoch,
        rollback_required: event.is_rollback_required,
        host: event.host,
        rejection: event.rejection.map(String::from),
        resume_millis: resume.map(|timing| timing.total_millis),
        drain_wait_millis: resume.map_or(0, |timing| timing.drain_wait_millis),
    }
}

/// Get problems, session counts, hosts, replicas and resume percentiles. This needs no quorum.
#[utoipa::path(
    get, path = "/v1/overview",
    responses((status = 200, description = "The overview", body = Overview), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn get_overview(
    State(node): State<Arc<Node>>,
) -> Result<Json<Overview>, ApiError> {
    let _permit = node.admission.operator_requests.admit_request()?;
    let mut durations = DurationCounts::new();
    let mut complete_count = 0;
    let get_url = |id| node.config.replica.peers[&id].clone();
    let to_api_replica = |(id, reply)| match reply {
        Ok((status, resumes)) => {
            complete_count += usize::from(RecentResumes::add_to_counts(resumes, &mut durations));
            Replica { id, url: get_url(id), status: Some(status), error: None }
        }
        Err(error) => {
            Replica { id, url: get_url(id), status: None, error: Some(format!("{error}")) }
        }
    };
    let (replies, lag_problem) =
        futures::join!(query_replicas(&node, &GetStatus), find_lag_problem(&node));
    let replicas = replies.into_iter().map(to_api_replica).collect();
    let are_counts_unknown = node.check_caught_up().is_err();
    let cluster = node.read(Clone::clone);
    let now = node.runtime.now();
    let unplaced = node.changes.resume_timers.lock().count_unplaced_sessions(now, MIN_UNPLACED_AGE);
    let count_sessions = |&state| (state, cluster.count_sessions(state) as u64);
    let overview = Overview {
        problems: Vec::new(),
        is_stale: !node.can_commit(),
        are_counts_unknown,
        is_log_lost: cluster.is_log_lost(),
        is_recovering: cluster.recovery_phase().is_some(),
        deleted_count: cluster.count_deleted_sessions() as u64,
        rollback_required_count: cluster.count_rollback_required_sessions() as u64,
        are_resumes_partial: complete_count < node.config.replica.peers.len(),
        sessions: SessionState::ALL.iter().map(count_sessions).collect(),
        hosts: cluster.list_fleet_hosts().map(to_api_host).collect(),
        replicas,
        resumes: compute_percentiles(&durations),
    };
    let mut problems = list_problems(&overview, &cluster, unplaced);
    problems.extend(lag_problem);
    Ok(Json(Overview { problems, ..overview }))
}

fn compute_percentiles(durations: &DurationCounts) -> Option<ResumePercentiles> {
    let count: u64 = durations.values().sum();
    let get_seconds = |percent: u64| {
        let (rank, mut preceding_count) = ((count * percent).div_ceil(100), 0);
        durations.iter().find_map(|(duration, count)| {
            preceding_count += count;
            (preceding_count >= rank).then_some(duration.as_secs_f64())
        })
    };
    Some(ResumePercentiles {
        count,
        p50_seconds: get_seconds(50)?,
        p99_seconds: get_seconds(99)?,
        max_seconds: get_seconds(100)?,
    })
}
