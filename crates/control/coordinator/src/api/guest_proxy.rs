//! Reaching a session's guest through the coordinator.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::HttpBody;
use axum::extract::State;
use futures::future::{self, Either};
use futures::stream;
use http::{StatusCode, header};
use http_body_util::BodyExt;
use sandplane_lifecycle::{Session, SessionId, SessionState};
use sandplane_protocol::api::{self, Binding};
use sandplane_protocol::guest::GUEST_AGENT_HEADER;
use sandplane_protocol::proxy::{GuestPath, buffer_short_body, rewrite_request, rewrite_response};
use sandplane_protocol::response_fence::{ResponseFence, interrupt_silent_body};
use sandplane_protocol::tunnel::UpgradeRequest;
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::{Body, Request, Response};
use sandplane_testpoint::record_coverage;

use super::admission::{attach_permit, check_key_fence, release_slots};
use super::resume::{ResumeRequest, resume, wait_for_applied_binding};
use super::wait::{HOST_TIMEOUT, TRANSFER_TIMEOUT, wait_for_session};
use crate::node::Node;

/// `/v1/sessions/{id}/guest`
const GUEST_ROUTE_SEGMENT_COUNT: usize = 4;
/// No host's refusal has a longer body.
const MAX_REFUSAL_BYTES: u64 = 4096;
/// A request with a body up to this size is sent again if a migration has held it.
const MAX_COPIED_BYTES: usize = 64 << 10;
/// A body that takes longer is forwarded as it arrives. This is half of the shortest idle timeout of a session.
const COPY_TIMEOUT: Duration = Duration::from_millis(500);

/// Resumes the session and delivers the request at most once. The resume counts as activity, so no idle
/// eviction comes between the two.
pub(super) async fn proxy_guest_request(
    State(node): State<Arc<Node>>,
    path: GuestPath,
    request: Request,
) -> Result<Response, ApiError> {
    // A refusal must not wake the session, but a resume can wait too long to hold this permit.
    drop(node.admission.guest_requests.admit_request()?);
    let active_epoch = node.read(|state| {
        let session = state.get_session(&path.id)?;
        (session.state() == SessionState::Active).then(|| session.epoch())
    });
    let (mut session, _) = resume(&node, &path.id, ResumeRequest::default()).await?;
    release_slots();
    let forward = async |session: &api::Session, request| {
        check_key_fence(super::scope::create_key_fence(&node).as_ref())?;
        let binding = session.binding.clone().expect("an active session has a binding");
        let fence = create_fence(node.clone(), path.id.clone(), session.rollback_count);
        forward_request(&node, &path.id, binding, fence, request).await
    };
    let permit = node.admission.guest_requests.admit_request();
    let (request, copy) =
        if permit.is_ok() { copy_small_request(&node, request).await } else { (request, None) };
    drop(permit);
    let mut result = forward(&session, request).await;
    if let Some(copy) = copy
        && let Ok(response) = result
    {
        result = match check_host_refusal(response).await {
            Err(error) if error.code == ErrorCode::StaleEpoch => {
                match wait_for_migration(&node, &path.id, &session).await {
                    Some(migrated) => {
                        record_coverage("guest_request_followed_migration");
                        session = migrated;
                        forward(&session, copy).await
                    }
                    None => Err(error),
                }
            }
            Err(error) if error.code == ErrorCode::NotServing => {
                match wait_for_long_migration(&node, &path.id, &session).await {
                    Some(latest) => {
                        session = latest;
                        forward(&session, copy).await
                    }
                    None => Err(error),
                }
            }
            result => result,
        };
    }
    if active_epoch == Some(session.epoch) {
        return result;
    }
    // The request may have woken the session, and a 4xx would claim that nothing was applied.
    async { check_host_refusal(result?).await }.await.map_err(|error| {
        if !error.code.status().is_client_error() {
            return error;
        }
        record_coverage("guest_request_not_forwarded");
        ErrorCode::NotForwarded.with_message(format_args!(
            "the session was resumed, but its guest did not receive the request: {error}"
        ))
    })
}

/// Returns `request`, and a copy of it if its body is short and arrives soon and without an error.
async fn copy_small_request(node: &Node, request: Request) -> (Request, Option<Request>) {
    if request.body().size_hint().upper().is_none_or(|length| length > MAX_COPIED_BYTES as u64) {
        return (request, None);
    }
    let (head, body) = request.into_parts();
    let body = match buffer_short_body(&node.runtime, body, MAX_COPIED_BYTES, COPY_TIMEOUT).await {
        Ok(body) if body.size_hint().exact().is_none() => {
            return (Request::from_parts(head, body), None);
        }
        Ok(body) => axum::body::to_bytes(body, MAX_COPIED_BYTES).await,
        Err(error) => Err(error),
    };
    match body {
        Ok(data) => (
            Request::from_parts(head.clone(), data.clone().into()),
            Some(Request::from_parts(head, data.into())),
        ),
        Err(error) => (
            Request::from_parts(head, Body::from_stream(stream::iter([Err::<Vec<u8>, _>(error)]))),
            None,
        ),
    }
}

/// Returns the session once its new host serves it, if a migration has replaced the binding of `previous`.
/// `id` is the stored name. `previous.id` lacks the tenant, so it would name a session of the default one.
async fn wait_for_migration(
    node: &Node,
    id: &SessionId,
    previous: &api::Session,
) -> Option<api::Session> {
    let epoch = previous.epoch;
    let has_migrated = |_: &_, session: &Session| {
        (session.epoch() > epoch).then(|| Ok(session.has_migrated_from(epoch)))
    };
    if !wait_for_session(node, id, (HOST_TIMEOUT, "the new epoch"), has_migrated).await.ok()? {
        return None;
    }
    let (session, _) = wait_for_applied_binding(node, id).await.ok()?;
    (session.binding.is_some() && session.rollback_count == previous.rollback_count)
        .then_some(session)
}

/// Like [`wait_for_migration`], for a migration that has outlasted its source's hold of a request. Returns
/// `previous` if it is aborted.
async fn wait_for_long_migration(
    node: &Node,
    id: &SessionId,
    previous: &api::Session,
) -> Option<api::Session> {
    let epoch = previous.epoch;
    let is_migrating =
        |session: &Session| session.epoch() == epoch && session.get_migration_vms().is_some();
    let session = node.read(|state| state.get_session(id))?;
    if !is_migrating(&session) && !session.has_migrated_from(epoch) {
        return None;
    }
    // The request's copy stays in memory meanwhile.
    let _permit = node.admission.guest_requests.admit_request().ok()?;
    let is_aborted = |_: &_, it: &Session| (!is_migrating(it)).then(|| Ok(it.epoch() == epoch));
    match wait_for_session(node, id, (TRANSFER_TIMEOUT, "the migration"), is_aborted).await.ok()? {
        true => Some(previous.clone()),
        false => wait_for_migration(node, id, previous).await,
    }
}

/// Returns a fence that closes once this replica has applied a rollback beyond `rollback_count`, or the
/// revocation of the request's key.
fn create_fence(node: Arc<Node>, id: SessionId, rollback_count: u64) -> ResponseFence {
    let key_fence = super::scope::create_key_fence(&node);
    ResponseFence::new(move || {
        let session = node.read(|state| state.get_session(&id));
        session.is_some_and(|session| session.rollback_count() > rollback_count)
            || key_fence.as_ref().is_some_and(|fence| !fence.is_open())
    })
}

/// Returns the error in `response` if that shows that the guest did not receive the request.
async fn check_host_refusal(response: Response) -> Result<Response, ApiError> {
    let length = response.headers().get(header::CONTENT_LENGTH);
    let length = length.and_then(|value| value.to_str().ok()?.parse::<u64>().ok());
    let is_candidate = matches!(
        response.status(),
        StatusCode::UNAUTHORIZED | StatusCode::CONFLICT | StatusCode::TOO_MANY_REQUESTS
    ) && !response.headers().contains_key(GUEST_AGENT_HEADER)
        && length.is_some_and(|length| length <= MAX_REFUSAL_BYTES);
    if !is_candidate {
        return Ok(response);
    }
    let (head, body) = response.into_parts();
    let body = body.collect().await.map_err(|error| ErrorCode::Unavailable.with_message(error))?;
    let body = body.to_bytes();
    match Json::<ApiError>::from_bytes(&body) {
        Ok(Json(error)) if error.code.status() == head.status => Err(error),
        _ => Ok(Response::from_parts(head, Body::from(body))),
    }
}

async fn forward_request(
    node: &Arc<Node>,
    id: &SessionId,
    binding: Binding,
    fence: ResponseFence,
    request: Request,
) -> Result<Response, ApiError> {
    let permit = node.admission.guest_requests.admit_request()?;
    let upgrade = UpgradeRequest::from_request(&request);
    let mut request = rewrite_request(request, GUEST_ROUTE_SEGMENT_COUNT, &binding.url)?;
    request.headers_mut().insert(header::AUTHORIZATION, binding.token.to_header_value());
    let cause = match future::select(
        pin!(node.runtime.send(request)),
        pin!(wait_for_end_of_service(node, id)),
    )
    .await
    {
        Either::Left((Ok(response), _)) => {
            let mut response = fence.guard_response(response)?;
            let loss = wait_for_vm_loss(node.clone(), id.clone(), fence.clone());
            if let Some(tunnel) = upgrade.and_then(|upgrade| upgrade.into_tunnel(&mut response)) {
                let limits = vec![node.admission.guest_requests.limit.clone()];
                let relay = tunnel.relay(node.runtime.clone(), limits, move || fence.is_open());
                node.runtime.spawn_detached(async move {
                    future::select(pin!(relay), pin!(loss)).await;
                    drop(permit);
                });
                return Ok(rewrite_response(response));
            }
            let guard_body = |body| attach_permit(interrupt_silent_body(body, loss), permit);
            return Ok(rewrite_response(response).map(guard_body));
        }
        Either::Left((Err(error), _)) => error.to_string(),
        Either::Right(((), _)) => "the VM stopped serving".to_owned(),
    };
    Err(ErrorCode::Unavailable
        .with_message(format_args!("host {} did not answer: {cause}", binding.host)))
}

/// Completes a while after the session's VM has lost its lease or was retired, which bounds a
/// request to a host that is cut off. A guest request has no timeout of its own.
async fn wait_for_end_of_service(node: &Node, id: &SessionId) {
    let is_serving = |session: &Session| {
        matches!(session.state(), SessionState::Active | SessionState::Evicting)
    };
    let watch = node.changes.watch_session(id);
    loop {
        let change = watch.wait_for_change();
        if !node.read(|state| state.get_session(id).is_some_and(|it| is_serving(&it))) {
            return node.runtime.sleep(HOST_TIMEOUT).await;
        }
        change.await;
    }
}

/// Completes a while after the VM of a response was replaced or deleted, or has lost its lease. A host whose agent is
/// stopped closes no connection.
async fn wait_for_vm_loss(node: Arc<Node>, id: SessionId, fence: ResponseFence) -> ApiError {
    let watch = node.changes.watch_session(&id);
    loop {
        let change = watch.wait_for_change();
        let state = node.read(|state| Some(state.get_session(&id)?.state()));
        if matches!(state, None | Some(SessionState::Unreachable | SessionState::Dead))
            || !fence.is_open()
        {
            node.runtime.sleep(HOST_TIMEOUT).await;
            return ErrorCode::Unavailable
                .with_message("the VM stopped serving during the response");
        }
        change.await;
    }
}
