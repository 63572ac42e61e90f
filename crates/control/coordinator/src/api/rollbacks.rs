//! Consent to rollbacks in advance, and the confirmation that ends the wait for a zone.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use futures::{StreamExt, stream};
use sandplane_lifecycle::{
    ClusterState, Host, HostCommand, HostId, LeaseState, Refusal, Session, SessionCommand,
    SessionId, Zone,
};
use sandplane_protocol::json::{Checked, JsonBody};
use sandplane_protocol::rollback::{ConfirmZoneLost, SetRollbackPolicy};
use sandplane_protocol::{ApiError, ErrorCode, api};

use super::commit;
use super::conversions::{to_api_error, to_api_host};
use super::sessions::update_setting;
use crate::node::Node;
use crate::unreported::record_first_checkpoints;

const MAX_CONCURRENT_CONFIRMATIONS: usize = 256;
const MAX_CONCURRENT_HOST_LOOKUPS: usize = 16;

/// Set whether a resume accepts the loss of the session's VM without `allow_rollback`. Does not resume it.
#[utoipa::path(
    post, path = "/v1/sessions/{id}/rollback-policy", params(("id" = String, Path)), request_body = SetRollbackPolicy,
    responses((status = 200, description = "The session", body = api::Session), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn set_rollback_policy(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<SessionId>>,
    JsonBody(request): JsonBody<SetRollbackPolicy>,
) -> Result<Json<api::Session>, ApiError> {
    let policy = request.policy;
    let create_command = |generation| SessionCommand::UpdateRollbackPolicy {
        session: id.clone(),
        generation,
        policy,
    };
    let get_generation = Session::rollback_policy_generation;
    update_setting(&node, &id, request.generation, get_generation, create_command).await.map(Json)
}

/// Attest that the machines of all of a zone's hosts are off. Refused while any of them sends heartbeats.
#[utoipa::path(
    post, path = "/v1/zones/{zone}/confirm-lost", params(("zone" = String, Path)), request_body = ConfirmZoneLost,
    responses((status = 200, description = "The zone's hosts", body = api::HostList), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn confirm_zone_lost(
    State(node): State<Arc<Node>>,
    Checked(Path(zone)): Checked<Path<Zone>>,
    JsonBody(request): JsonBody<ConfirmZoneLost>,
) -> Result<Json<api::HostList>, ApiError> {
    let state = node.read_linearizable(Clone::clone).await?;
    let commands = create_confirmations(&state, &zone, &request)?;
    let results = stream::iter(commands).map(|command| commit(&node, command));
    let results: Vec<_> = results.buffer_unordered(MAX_CONCURRENT_CONFIRMATIONS).collect().await;
    if let Some(error) = results.into_iter().find_map(Result::err) {
        // A 4xx would claim that nothing was applied.
        return Err(ErrorCode::Unavailable.with_message(format_args!(
            "not every host of zone {zone} is confirmed as lost: {error}"
        )));
    }
    let hosts: Vec<_> = node.read(|state| list_zone_hosts(state, &zone).map(to_api_host).collect());
    // The leader repeats a lookup that fails.
    let look_up = async |id: HostId| _ = record_first_checkpoints(&node, &id).await;
    let ids = Vec::from_iter(hosts.iter().map(|host| host.id.clone()));
    stream::iter(ids).for_each_concurrent(MAX_CONCURRENT_HOST_LOOKUPS, look_up).await;
    Ok(Json(api::HostList { hosts }))
}

fn list_zone_hosts<'a>(state: &'a ClusterState, zone: &'a Zone) -> impl Iterator<Item = &'a Host> {
    state.hosts().filter(move |host| host.zone() == Some(zone))
}

/// Returns a command for each host in `zone`, unless the state contradicts `request`.
fn create_confirmations(
    state: &ClusterState,
    zone: &Zone,
    request: &ConfirmZoneLost,
) -> Result<Vec<HostCommand>, ApiError> {
    let hosts = Vec::from_iter(list_zone_hosts(state, zone));
    if hosts.is_empty() {
        return Err(ErrorCode::NotFound.with_message(format_args!("no host is in zone {zone}")));
    }
    let current =
        BTreeMap::from_iter(hosts.iter().map(|host| (host.id().clone(), host.incarnation())));
    if request.incarnations.as_ref().is_some_and(|expected| *expected != current) {
        return Err(ErrorCode::StaleEpoch.with_message(format_args!(
            "incarnations does not list exactly the current incarnation of each host in zone {zone}"
        )));
    }
    // A recovery's leases are those of the archive, and only an answer shows that a host is alive.
    let is_alive = |host: &&&Host| match state.is_refusing_hosts() {
        true => state.has_evidence_of(host.id()),
        false => host.lease().state == LeaseState::Live,
    };
    if let Some(host) = hosts.iter().find(is_alive) {
        return Err(to_api_error(Refusal::HostAlive(host.id().clone())));
    }
    Ok(current
        .into_iter()
        .map(|(id, incarnation)| HostCommand::ConfirmLost(id, incarnation))
        .collect())
}
