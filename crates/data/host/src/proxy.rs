//! The guest proxy. It checks the epoch and the lease before a request reaches the VM, and again
//! before each part of the response leaves.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{self, BoxFuture, Either, OptionFuture};
use http::HeaderValue;
use http_body::{Frame, SizeHint};
use sandplane_lifecycle::{
    AdmissionError, Epoch, HostView, Intent, RequestTicket, SessionId, VmMachine,
};
use sandplane_protocol::guest::ROLLBACK_COUNT_HEADER;
use sandplane_protocol::node::GUEST_PATH_PREFIX;
use sandplane_protocol::peer::{PEER_SOURCE, RESTORE_SOURCE_HEADER, STORE_SOURCE};
use sandplane_protocol::proxy::{rewrite_request, rewrite_response};
use sandplane_protocol::response_fence::ResponseFence;
use sandplane_protocol::tunnel::{Tunnel, UpgradeRequest, offer_framing};
use sandplane_protocol::{
    ApiError, BindingClaims, ErrorCode, RequestLimit, get_bearer_token, verify_binding_token,
};
use sandplane_runtime::{Body, Request, Response};
use sandplane_testpoint::record_coverage;
use sandplane_vm::VmError;
use tokio::sync::OwnedSemaphorePermit;

use crate::event_stream::{EventStream, is_event_stream};
use crate::host::{Host, VmSlot};

/// From this number of open requests to a VM, each new one ends a half-closed tunnel. It is below
/// the 224 streams of a Linux guest, whose supervisor notices the end with a delay.
const RECLAIM_THRESHOLD: usize = 192;
/// A request waits this long for the end of a migration, and is then refused.
const HOLD_TIMEOUT: Duration = Duration::from_secs(15);

/// An admitted request. It counts as activity until it is dropped.
struct OpenRequest {
    host: Arc<Host>,
    slot: Arc<VmSlot>,
    ticket: RequestTicket,
    api_key_ids: [Option<u64>; 2],
    /// `None` for the VM of a deleted session.
    rollback_count: Option<u64>,
    _permits: [OwnedSemaphorePermit; 2],
}

impl OpenRequest {
    async fn admit(host: Arc<Host>, session: &SessionId, token: &str) -> Result<Self, ApiError> {
        let BindingClaims { epoch, api_key_ids } =
            verify_binding_token(&host.config.host_tokens, &host.identity.cluster, session, token)?;
        if is_key_revoked(&host, api_key_ids) {
            // The holder of the token may have another key, or have the token from one that does.
            return Err(ErrorCode::StaleEpoch.with_message(
                "the API key that received the binding token is revoked; call resume",
            ));
        }
        let slot = host.state.lock().find_session_vm(session).cloned();
        let slot = slot.ok_or_else(|| to_api_error(AdmissionError::NotServing))?;
        slot.request_limit.reclaim_permit(RECLAIM_THRESHOLD);
        let record_refusal = |error| {
            host.with_machine(&slot, |machine, view| machine.record_refused_request(epoch, view))
                .map_or_else(to_api_error, |()| error)
        };
        let take_permit = |limit: &RequestLimit| limit.admit_request().map_err(record_refusal);
        let _permits = [take_permit(&slot.request_limit)?, take_permit(&host.request_limit)?];
        let mut result =
            host.with_machine(&slot, |machine, view| machine.admit_request(epoch, view));
        if result == Err(AdmissionError::Migrating) {
            let admission =
                host.runtime.timeout(HOLD_TIMEOUT, wait_for_admission(&host, &slot, epoch));
            result = admission.await.unwrap_or(result);
        }
        let ticket = result.map_err(to_api_error)?;
        let assignment = slot
            .machine
            .lock()
            .assignment()
            .map(|assignment| (assignment.intent, assignment.rollback_count));
        let rollback_count =
            assignment.and_then(|(intent, count)| (intent != Intent::Retire).then_some(count));
        let request = Self { host, slot, ticket, api_key_ids, rollback_count, _permits };
        // A migration can have held it since the first check.
        if is_key_revoked(&request.host, api_key_ids) {
            Err(create_abort_error())
        } else {
            Ok(request)
        }
    }

    fn mark_stream(&mut self) {
        if self.slot.machine.lock().mark_stream(&mut self.ticket) {
            self.slot.task_signal.notify_one();
        }
    }

    fn check_may_respond(&self) -> Result<(), ApiError> {
        // The wall deadline is read first: a grant moves it after its assignments are applied.
        if !self.host.link.has_wall_deadline_passed() && self.is_ticket_valid() {
            return Ok(());
        }
        Err(create_abort_error())
    }

    fn is_ticket_valid(&self) -> bool {
        self.host.with_machine(&self.slot, |machine, view| machine.may_respond(&self.ticket, view))
            && !is_key_revoked(&self.host, self.api_key_ids)
    }

    /// Keeps the request open for as long as `tunnel` is, and closes `tunnel` on an abort.
    async fn relay(self, tunnel: Tunnel) {
        let limits = vec![self.slot.request_limit.clone(), self.host.request_limit.clone()];
        let relay =
            tunnel.relay(self.host.runtime.clone(), limits, || self.check_may_respond().is_ok());
        future::select(pin!(relay), pin!(self.wait_for_abort())).await;
    }

    async fn wait_for_abort(&self) -> ApiError {
        loop {
            let signal = self.slot.request_signal.notified();
            if !self.is_ticket_valid() {
                return create_abort_error();
            }
            signal.await;
        }
    }
}

fn is_key_revoked(host: &Host, api_key_ids: [Option<u64>; 2]) -> bool {
    api_key_ids.iter().flatten().any(|id| host.state.lock().revoked_key_ids.contains(id))
}

/// Completes once a key of `request` is revoked.
fn start_revocation_wait(request: &OpenRequest) -> Option<BoxFuture<'static, ()>> {
    request.api_key_ids[0]?;
    let (host, slot, ids) = (request.host.clone(), request.slot.clone(), request.api_key_ids);
    let wait = async move {
        loop {
            let signal = slot.request_signal.notified();
            if is_key_revoked(&host, ids) {
                return;
            }
            signal.await;
        }
    };
    Some(wait.fuse().boxed())
}

/// Holds a request until its VM's migration has made `epoch` stale, or was aborted and the VM runs again.
async fn wait_for_admission(
    host: &Host,
    slot: &VmSlot,
    epoch: Epoch,
) -> Result<RequestTicket, AdmissionError> {
    record_coverage("request_held_for_migration");
    let admit = |machine: &mut VmMachine, view: &HostView| {
        let is_serving =
            machine.assignment().is_some_and(|it| matches!(it.intent, Intent::Serve { .. }));
        match machine.admit_request(epoch, view) {
            Err(AdmissionError::Migrating | AdmissionError::NotServing) if is_serving => None,
            result => Some(result),
        }
    };
    slot.wait_for_value(|| host.with_machine(slot, admit)).await
}

fn create_abort_error() -> ApiError {
    ErrorCode::Unavailable
        .with_message("the VM stopped serving during the request; its outcome is unknown")
}

/// Returns a wait for the next grant, if the lease has ended on the wall clock alone.
fn start_grant_wait(host: &Arc<Host>) -> Option<BoxFuture<'static, ()>> {
    let is_in_doubt = host.link.has_wall_deadline_passed()
        && host.state.lock().lease.valid_period(host.runtime.now()).is_some();
    is_in_doubt.then(|| {
        let link = host.link.clone();
        async move { link.wait_for_wall_deadline_renewal().await }.boxed()
    })
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        self.slot.access_sampler.request_sample();
        if self.slot.machine.lock().finish_request(&self.ticket, self.host.runtime.now()) {
            self.slot.task_signal.notify_one();
        }
    }
}

fn to_api_error(error: AdmissionError) -> ApiError {
    match error {
        AdmissionError::StaleEpoch { .. } => ErrorCode::StaleEpoch.with_message(error),
        AdmissionError::NotServing | AdmissionError::Migrating => {
            ErrorCode::NotServing.with_message(error)
        }
    }
}

/// Forwards a request under [`GUEST_PATH_PREFIX`] to `session`'s VM.
pub(crate) async fn proxy_request(
    host: Arc<Host>,
    session: &SessionId,
    request: Request,
) -> Result<Response, ApiError> {
    host.link.sample_hardware_clock().await;
    OptionFuture::from(start_grant_wait(&host)).await;
    let token = get_bearer_token(request.headers())?;
    let mut open_request = OpenRequest::admit(host, session, token).await?;
    let vm = open_request.slot.vm.lock().clone().expect("a running VM has a handle");
    let upgrade = UpgradeRequest::from_request(&request);
    let mut request = rewrite_request(request, GUEST_PATH_PREFIX.matches('/').count() + 1, "")?;
    offer_framing(&mut request);
    // The body can continue after the response has begun.
    if let (host, ids @ [Some(_), _]) = (open_request.host.clone(), open_request.api_key_ids) {
        let fence = ResponseFence::new(move || is_key_revoked(&host, ids));
        request = request.map(|body| fence.guard_body(body));
    }
    let exchange = vm.send_request(request);
    // A valid ticket shows that the request belongs to the run in which it was admitted.
    open_request.check_may_respond().map_err(|_| to_api_error(AdmissionError::NotServing))?;
    let mut response = match future::select(exchange, pin!(open_request.wait_for_abort())).await {
        Either::Left((Ok(response), _)) => response,
        Either::Left((Err(VmError::Frozen), _)) => {
            return Err(to_api_error(AdmissionError::NotServing));
        }
        Either::Left((Err(error), _)) => {
            return Err(ErrorCode::Unavailable
                .with_message(format_args!("the guest did not answer: {error}")));
        }
        Either::Right((aborted, _)) => return Err(aborted),
    };
    OptionFuture::from(start_grant_wait(&open_request.host)).await;
    open_request.check_may_respond()?;
    // A guest cannot forge the header.
    match open_request.rollback_count {
        Some(count) => response.headers_mut().insert(ROLLBACK_COUNT_HEADER, count.into()),
        None => response.headers_mut().remove(ROLLBACK_COUNT_HEADER),
    };
    if let Some(tunnel) = upgrade.and_then(|upgrade| upgrade.into_tunnel(&mut response)) {
        open_request.mark_stream();
        open_request.host.runtime.clone().spawn_detached(open_request.relay(tunnel));
        return Ok(rewrite_response(response));
    }
    response.headers_mut().remove(RESTORE_SOURCE_HEADER);
    if open_request.slot.peer.lock().as_ref().is_some_and(|peer| peer.has_served_all_urgent_reads())
    {
        response.headers_mut().insert(RESTORE_SOURCE_HEADER, HeaderValue::from_static(PEER_SOURCE));
    } else if open_request.slot.has_store_fault.load(Ordering::Relaxed) {
        response
            .headers_mut()
            .insert(RESTORE_SOURCE_HEADER, HeaderValue::from_static(STORE_SOURCE));
    }
    let is_stream = is_event_stream(&response);
    let guard_body = |body| {
        let revocation_wait = start_revocation_wait(&open_request);
        let body = GuardedBody { body, open_request, grant_wait: None, revocation_wait };
        if is_stream {
            Body::new(EventStream::new(body, |body| body.open_request.mark_stream()))
        } else {
            Body::new(body)
        }
    };
    Ok(rewrite_response(response).map(guard_body))
}

/// A response body that fails once its VM may no longer answer.
struct GuardedBody {
    body: Body,
    open_request: OpenRequest,
    /// Holds back the next frame.
    grant_wait: Option<BoxFuture<'static, ()>>,
    /// Ends a silent body. Every other cause of an abort also closes the VM's connection.
    revocation_wait: Option<BoxFuture<'static, ()>>,
}

impl http_body::Body for GuardedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if self.revocation_wait.as_mut().is_some_and(|wait| wait.poll_unpin(context).is_ready()) {
            return Poll::Ready(Some(Err(axum::Error::new(create_abort_error()))));
        }
        self.grant_wait =
            self.grant_wait.take().or_else(|| start_grant_wait(&self.open_request.host));
        if let Some(wait) = &mut self.grant_wait {
            ready!(wait.poll_unpin(context));
            self.grant_wait = None;
        }
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        Poll::Ready(frame.map(|frame| {
            self.open_request.check_may_respond().map_err(axum::Error::new).and(frame)
        }))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
