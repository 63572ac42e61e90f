//! The agent's HTTP routes.

use std::sync::{Arc, OnceLock};

use axum::Router;
use axum::extract::State;
use axum::middleware::from_fn_with_state;
use axum::routing::{any, get, post};
use sandplane_lifecycle::{HostFaults, Intent, VmKey};
use sandplane_protocol::activity::{GetActivity, HostActivity};
use sandplane_protocol::migration::MIGRATION_PATH;
use sandplane_protocol::node::{
    ConfirmChallengeMiss, ConfirmNetworkPolicy, FindStoreChallenge, FindStoreMarker,
    GUEST_PATH_PREFIX, GetHostEvidence, GetTrustedStoreId, HostIdentity, IdleVm, ListIdleVms,
    ListUploads, ListVms, ProbeHost, RepairObject, UploadProgress, VerifyHost,
};
use sandplane_protocol::peer::{PEER_READ_PATH, PeerRead};
use sandplane_protocol::proxy::GuestPath;
use sandplane_protocol::rpc::{Message, Rpc, decode_message};
use sandplane_protocol::server::{encode_metrics, finish_router};
use sandplane_protocol::{ApiError, ErrorCode, require_any_token, require_token};
use sandplane_runtime::{Body, Disk, Request, Response, Runtime};

use crate::coordinator::evidence::{EvidenceSources, get_host_evidence};
use crate::coordinator::log_position::TrustedId;
use crate::host::Host;
use crate::vm::network::wait_for_policy;
use crate::{HostConfig, metrics, proxy};

/// The host, once it is registered.
type Registered = Arc<OnceLock<Arc<Host>>>;

pub(crate) fn create_router(
    config: &HostConfig,
    runtime: &Runtime,
    registered: Registered,
    data_disk: Arc<dyn Disk>,
) -> Router {
    let sources =
        EvidenceSources { host_id: config.id.clone(), registered: registered.clone(), data_disk };
    let metrics_tokens = [config.metrics_tokens.clone(), config.host_tokens.clone()];
    let require_metrics_token = from_fn_with_state(metrics_tokens, require_any_token);
    let router = Router::new()
        .route(ProbeHost::PATH, post(answer_probe))
        .route(VerifyHost::PATH, post(verify_host))
        .route(FindStoreMarker::PATH, post(find_store_marker))
        .route(GetTrustedStoreId::PATH, post(get_trusted_store_id))
        .route(FindStoreChallenge::PATH, post(find_store_challenge))
        .route(ConfirmChallengeMiss::PATH, post(confirm_challenge_miss))
        .route(GetHostEvidence::PATH, post(get_host_evidence).with_state(sources))
        .route(ConfirmNetworkPolicy::PATH, post(confirm_network_policy))
        .route(RepairObject::PATH, post(repair_object))
        .route(ListVms::PATH, post(list_vms))
        .route(ListIdleVms::PATH, post(list_idle_vms))
        .route(ListUploads::PATH, post(list_uploads))
        .route(GetActivity::PATH, post(get_activity))
        .route_layer(from_fn_with_state(config.host_tokens.clone(), require_token))
        .route("/metrics", get(get_metrics).route_layer(require_metrics_token))
        .route(PEER_READ_PATH, post(serve_peer_read))
        .route(MIGRATION_PATH, post(answer_migration_request))
        .route("/readyz", get(check_ready))
        .route(&format!("{GUEST_PATH_PREFIX}/{{id}}/"), any(proxy_guest_request))
        .route(&format!("{GUEST_PATH_PREFIX}/{{id}}/{{*path}}"), any(proxy_guest_request))
        .with_state(registered);
    finish_router(router, runtime.clone())
}

fn get_host(registered: &Registered, code: ErrorCode) -> Result<&Arc<Host>, ApiError> {
    registered.get().ok_or_else(|| code.with_message("the host agent has not registered yet"))
}

fn get_recipient<'a>(
    registered: &'a Registered,
    recipient: &HostIdentity,
) -> Result<&'a Arc<Host>, ApiError> {
    let host = get_host(registered, ErrorCode::Unavailable)?;
    if *recipient != host.identity {
        return Err(
            ErrorCode::StaleEpoch.with_message("the message is for another host or incarnation")
        );
    }
    Ok(host)
}

async fn answer_probe(
    State(registered): State<Registered>,
    Message(probe): Message<ProbeHost>,
) -> Result<Message<HostFaults>, ApiError> {
    let host = get_recipient(&registered, &probe.recipient)?;
    Ok(Message(host.answer_probe(probe).await))
}

async fn verify_host(
    State(registered): State<Registered>,
    Message(request): Message<VerifyHost>,
) -> Result<Message<Result<(), String>>, ApiError> {
    let host = get_recipient(&registered, &request.recipient)?;
    if !request.checks_write_access {
        return Ok(Message(Ok(())));
    }
    Ok(Message(match host.engine.probe_write_access().await {
        Ok(true) => Ok(()),
        Ok(false) => Err("it has not found the cluster's marker".to_owned()),
        Err(error) => Err(error.to_string()),
    }))
}

async fn find_store_marker(
    State(registered): State<Registered>,
    Message(request): Message<FindStoreMarker>,
) -> Result<Message<bool>, ApiError> {
    let result =
        get_recipient(&registered, &request.recipient)?.engine.find_marker(request.id).await;
    result.map(Message).map_err(|error| ErrorCode::Unavailable.with_message(error))
}

async fn get_trusted_store_id(
    State(registered): State<Registered>,
    Message(request): Message<GetTrustedStoreId>,
) -> Result<Message<Option<TrustedId>>, ApiError> {
    let host = get_recipient(&registered, &request.recipient)?;
    let state = host.state.lock();
    if state.is_position_unread && state.trusted_store_id.is_none() {
        return Err(ErrorCode::Unavailable.with_message("the file log-position has not been read"));
    }
    Ok(Message(state.trusted_store_id))
}

async fn find_store_challenge(
    State(registered): State<Registered>,
    Message(request): Message<FindStoreChallenge>,
) -> Result<Message<bool>, ApiError> {
    let result =
        get_recipient(&registered, &request.recipient)?.find_challenge(request.nonce).await;
    result.map(Message).map_err(|error| ErrorCode::Unavailable.with_message(error))
}

async fn confirm_challenge_miss(
    State(registered): State<Registered>,
    Message(request): Message<ConfirmChallengeMiss>,
) -> Result<Message<()>, ApiError> {
    get_recipient(&registered, &request.recipient)?.record_challenge_miss(request.store_id);
    Ok(Message(()))
}

async fn confirm_network_policy(
    State(registered): State<Registered>,
    Message(request): Message<ConfirmNetworkPolicy>,
) -> Result<Message<()>, ApiError> {
    let host = get_recipient(&registered, &request.recipient)?;
    let slot = host.state.lock().vms.get(&(request.session, request.vm)).cloned();
    match slot {
        Some(slot) if wait_for_policy(host, &slot, request.generation).await => Ok(Message(())),
        _ => Err(ErrorCode::Unavailable.with_message("the VM has not received the policy yet")),
    }
}

async fn repair_object(
    State(registered): State<Registered>,
    Message(RepairObject { recipient, key }): Message<RepairObject>,
) -> Result<Message<bool>, ApiError> {
    let host = get_recipient(&registered, &recipient)?;
    let result = host.engine.repair_object(&key).await;
    host.scrub_signal.notify_one();
    Ok(Message(result.inspect_err(|error| tracing::debug!(key, %error, "no repair")).is_ok()))
}

async fn list_vms(
    State(registered): State<Registered>,
    Message(request): Message<ListVms>,
) -> Result<Message<Vec<VmKey>>, ApiError> {
    let vms = get_recipient(&registered, &request.recipient)?.driver.list_vms().await;
    vms.map(Message).map_err(|error| ErrorCode::Unavailable.with_message(error))
}

async fn list_idle_vms(
    State(registered): State<Registered>,
    Message(request): Message<ListIdleVms>,
) -> Result<Message<Vec<IdleVm>>, ApiError> {
    let host = get_recipient(&registered, &request.recipient)?;
    let (state, now) = (host.state.lock(), host.runtime.now());
    let vms = state.vms.values().filter_map(|slot| {
        let machine = slot.machine.lock();
        let (assignment, idle_time) = (machine.assignment()?, machine.get_idle_time(now)?);
        (matches!(assignment.intent, Intent::Serve { .. }) && idle_time >= request.min_idle_time)
            .then(|| IdleVm {
                session: slot.key.session.clone(),
                epoch: assignment.epoch,
                idle_time,
            })
    });
    Ok(Message(vms.collect()))
}

async fn get_activity(
    State(registered): State<Registered>,
    Message(request): Message<GetActivity>,
) -> Result<Message<HostActivity>, ApiError> {
    let host = get_recipient(&registered, &request.recipient)?;
    Ok(Message(metrics::activity::describe_activity(host)))
}

async fn list_uploads(
    State(registered): State<Registered>,
    Message(request): Message<ListUploads>,
) -> Result<Message<Vec<UploadProgress>>, ApiError> {
    Ok(Message(metrics::uploads::list_uploads(get_recipient(&registered, &request.recipient)?)))
}

/// The token is in the body, so its length has a low limit.
async fn read_peer_request<T: serde::de::DeserializeOwned>(body: Body) -> Result<T, ApiError> {
    const MAX_REQUEST_BYTES: usize = 32 << 10;
    let body = axum::body::to_bytes(body, MAX_REQUEST_BYTES).await;
    decode_message(&body.map_err(|error| ErrorCode::InvalidRequest.with_message(error))?)
}

async fn answer_migration_request(
    State(registered): State<Registered>,
    body: Body,
) -> Result<Response, ApiError> {
    let request = read_peer_request(body).await?;
    crate::vm::migration::source::answer_request(
        get_host(&registered, ErrorCode::Unavailable)?,
        request,
    )
    .await
}

async fn serve_peer_read(
    State(registered): State<Registered>,
    body: Body,
) -> Result<Response, ApiError> {
    let read: PeerRead = read_peer_request(body).await?;
    let data = get_host(&registered, ErrorCode::Unavailable)?.serve_peer_read(read).await?;
    Ok(Response::new(data.into()))
}

async fn get_metrics(State(registered): State<Registered>) -> Result<Response, ApiError> {
    encode_metrics(&metrics::collect_metrics(get_host(&registered, ErrorCode::Unavailable)?))
}

async fn check_ready(State(registered): State<Registered>) -> Result<&'static str, ApiError> {
    let host = get_host(&registered, ErrorCode::Unavailable)?;
    if let Some(error) = host.health_monitor.write_access.get_denial() {
        return Err(ErrorCode::Unavailable.with_message(error));
    }
    let period = host.state.lock().lease.valid_period(host.runtime.now());
    period
        .map(|_| "ok\n")
        .ok_or_else(|| ErrorCode::Unavailable.with_message("the host has no valid lease"))
}

async fn proxy_guest_request(
    State(registered): State<Registered>,
    path: GuestPath,
    request: Request,
) -> Result<Response, ApiError> {
    let host = get_host(&registered, ErrorCode::NotServing)?;
    proxy::proxy_request(host.clone(), &path.id, request).await
}
