//! Asking hosts for the progress of their uploads.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use futures::future::join_all;
use sandplane_lifecycle::{ClusterState, Host, SessionState};
use sandplane_protocol::ApiError;
use sandplane_protocol::inspection::{Upload, UploadList, UploadQuery};
use sandplane_protocol::json::Checked;
use sandplane_protocol::node::{ListUploads, UploadProgress};

use super::conversions::to_api_error;
use crate::hosts::get_identity;
use crate::node::Node;
use crate::peers::QUERY_TIMEOUT;

/// Number of hosts that one request asks.
const MAX_HOST_COUNT: usize = 64;
/// Number of evicting sessions among whose hosts it chooses.
const MAX_EXAMINED_SESSIONS: usize = 4096;

/// List the uploads in flight on one host, or on up to 64 hosts.
#[utoipa::path(
    get, path = "/v1/uploads", params(UploadQuery),
    responses((status = 200, description = "The uploads", body = UploadList), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn list_uploads(
    State(node): State<Arc<Node>>,
    Checked(Query(query)): Checked<Query<UploadQuery>>,
) -> Result<Json<UploadList>, ApiError> {
    let state = node.read(Clone::clone);
    let hosts = match &query.host {
        Some(id) => vec![state.require_host(id).map_err(to_api_error)?],
        None => choose_hosts(&state),
    };
    let replies = join_all(hosts.iter().map(|host| query_host(&node, &state, host))).await;
    let is_partial = query.host.is_none() && state.hosts().nth(MAX_HOST_COUNT).is_some();
    let mut list = UploadList { uploads: Vec::new(), silent_hosts: Vec::new(), is_partial };
    for (host, reply) in hosts.into_iter().zip(replies) {
        let Some(uploads) = reply else {
            list.silent_hosts.push(host.id().clone());
            continue;
        };
        list.uploads.extend(uploads.into_iter().map(|upload| Upload {
            session: upload.session,
            host: host.id().clone(),
            total_bytes: upload.total_bytes,
            done_bytes: upload.done_bytes,
            age_seconds: upload.age.as_secs_f64(),
        }));
    }
    list.uploads.sort_by(|left, right| right.age_seconds.total_cmp(&left.age_seconds));
    Ok(Json(list))
}

/// Prefers the hosts that are evicting.
fn choose_hosts(state: &ClusterState) -> Vec<&Host> {
    let evicting = state.list_sessions(Some(SessionState::Evicting), None, None);
    let evicting_hosts =
        evicting.take(MAX_EXAMINED_SESSIONS).filter_map(|session| state.get_host(session.host()?));
    let mut chosen_ids = BTreeSet::new();
    evicting_hosts
        .chain(state.hosts().filter(|host| host.vm_count() > 0))
        .filter(|host| chosen_ids.insert(host.id()))
        .take(MAX_HOST_COUNT)
        .collect()
}

async fn query_host(node: &Node, state: &ClusterState, host: &Host) -> Option<Vec<UploadProgress>> {
    let request = ListUploads { recipient: get_identity(state, host).ok()? };
    node.create_host_client(host.id()).call(host.url(), &request, QUERY_TIMEOUT).await.ok()
}
