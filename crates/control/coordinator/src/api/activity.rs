//! Adding up what the hosts have done recently. They are asked on demand, so heartbeats carry none of it.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use futures::StreamExt;
use sandplane_lifecycle::{ClusterState, HostId, HostState, LeaseState};
use sandplane_protocol::ApiError;
use sandplane_protocol::activity::{Activity, GetActivity, HostActivity};
use sandplane_protocol::inspection::Problem;

use super::problems::describe_host_ids;
use crate::hosts::get_identity;
use crate::node::Node;
use crate::peers::QUERY_TIMEOUT;

const MAX_CONCURRENT_QUERIES: usize = 256;

/// Get the sources of recent resumes, migrations and unsaved work, from all hosts. This needs no quorum.
#[utoipa::path(
    get, path = "/v1/activity",
    responses((status = 200, description = "The figures", body = Activity), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn get_activity(State(node): State<Arc<Node>>) -> Json<Activity> {
    let state = node.read(Clone::clone);
    let hosts = state.list_fleet_hosts().filter(|host| host.state() != HostState::Lost);
    let ids = Vec::from_iter(hosts.map(|host| host.id().clone()));
    let queries = futures::stream::iter(ids).map(|id| query_host(&node, &state, id));
    let mut replies: Vec<_> = queries.buffer_unordered(MAX_CONCURRENT_QUERIES).collect().await;
    replies.sort_by(|left, right| left.0.cmp(&right.0));
    Json(sum_replies(&replies))
}

async fn query_host(
    node: &Node,
    state: &ClusterState,
    id: HostId,
) -> (HostId, Option<HostActivity>) {
    let reply = async {
        let host = state.get_host(&id).filter(|host| host.lease().state == LeaseState::Live)?;
        let request = GetActivity { recipient: get_identity(state, host).ok()? };
        node.create_host_client(&id).call(host.url(), &request, QUERY_TIMEOUT).await.ok()
    };
    let reply = reply.await;
    (id, reply)
}

fn sum_replies(replies: &[(HostId, Option<HostActivity>)]) -> Activity {
    let mut activity = Activity::default();
    let mut overdue_hosts = Vec::new();
    for (id, reply) in replies {
        let Some(reply) = reply else {
            activity.omitted_host_count += 1;
            continue;
        };
        activity.recent = activity.recent.combine(reply.recent, u64::saturating_add);
        activity.migrating_count += reply.migrating_count;
        activity.overdue_count += reply.overdue_count;
        if reply.overdue_count > 0 {
            overdue_hosts.push(id.as_str());
        }
        if reply.unsaved_age.as_secs_f64() > activity.unsaved_age_seconds {
            activity.unsaved_age_seconds = reply.unsaved_age.as_secs_f64();
            activity.unsaved_age_host = Some(id.clone());
        }
    }
    if let Some(names) = describe_host_ids(overdue_hosts) {
        let message = format!(
            "VMs on {names} have writes that are unsaved for longer than max_unsaved_age: {}; do not \
             reboot there, and see `fleet uploads`",
            activity.overdue_count
        );
        activity.problems.push(Problem::warning("saves_overdue", message));
    }
    activity
}
