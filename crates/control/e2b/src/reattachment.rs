//! Continuing a command's stream after its connection to the guest has ended, as in a migration.
//!
//! The agent names the position of each event, so the client gets every byte once. It keeps the
//! output that the adapter has not acknowledged.
//!
//! A pause waits for the guest's open requests, so an idle stream closes its connection during one.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use futures::stream;
use http::header;
use parking_lot::Mutex;
use sandplane_guest_agent::{
    Acknowledger, CONNECT_PATH, CommandEvents, EVENT_OFFSETS_HEADER, StreamCut,
    encode_response_frame, is_streaming_call,
};
use sandplane_lifecycle::SessionId;
use sandplane_protocol::api::Binding;
use sandplane_runtime::{Backoff, Body, ConnectionFailure, Instant, Request, Response};
use serde_json::Value;

use crate::Adapter;
use crate::confirmation::ConfirmationCancellation;
use crate::error::E2bError;
use crate::forwarding::{Delivery, create_fence};

const START_PATH: &str = "/process.Process/Start";
/// Covers the longest freeze of a migration, and a restart of the host agent.
const REATTACH_TIMEOUT: Duration = Duration::from_secs(20);
/// A command without an event for this long does not delay a pause. It equals the default grace period of an
/// eviction, so a command that races with a pause still has that long to finish.
const IDLE_STREAM_AGE: Duration = Duration::from_secs(5);
/// Exceeds the agent's keepalive interval, so only a stream that is cut off checks its session.
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_secs(40);
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The session's rollback count when its guest answered. It is an extension of the response.
#[derive(Clone, Copy)]
pub(crate) struct RollbackCount(pub(crate) u64);

struct CommandStream {
    adapter: Arc<Adapter>,
    id: SessionId,
    rollback_count: u64,
    failure: ConnectionFailure,
    events: CommandEvents,
    cancellation: Option<ConfirmationCancellation>,
    /// Of the latest event other than a keepalive.
    event_time: Instant,
}

pub(crate) fn is_command_stream(request: &Request) -> bool {
    [START_PATH, CONNECT_PATH].contains(&request.uri().path())
        && is_streaming_call(request.headers())
}

impl Adapter {
    pub(crate) async fn forward_command_stream(
        self: &Arc<Self>,
        id: &SessionId,
        mut request: Request,
    ) -> Result<Response, E2bError> {
        CommandEvents::add_request_headers(request.headers_mut(), self.runtime.random_u64());
        let failure = request.extensions().get().cloned().unwrap_or_default();
        let (mut head, body) = self.forward_request(id, "", request).await?.into_parts();
        // The agent of an earlier template names no offsets.
        let has_offsets = head.headers.contains_key(EVENT_OFFSETS_HEADER);
        let (true, Some(RollbackCount(rollback_count)), Some(binding)) =
            (has_offsets, head.extensions.remove(), head.extensions.remove())
        else {
            return Ok(Response::from_parts(head, body));
        };
        let (events, acknowledger) = CommandEvents::new(&mut head.headers, body);
        if let Some(acknowledger) = acknowledger {
            let task =
                self.clone().acknowledge_output(id.clone(), rollback_count, binding, acknowledger);
            self.runtime.spawn_detached(task);
        }
        let stream = CommandStream {
            adapter: self.clone(),
            id: id.clone(),
            rollback_count,
            failure,
            events,
            cancellation: head.extensions.remove(),
            event_time: self.runtime.now(),
        };
        let frames = stream::try_unfold(Some(stream), async |stream| {
            let Some(mut stream) = stream else { return Ok::<_, StreamCut>(None) };
            let message = stream.read_message().await?;
            let has_ended = message.get("event").is_none();

            Ok(Some((encode_response_frame(&message), (!has_ended).then_some(stream))))
        });
        Ok(Response::from_parts(head, Body::from_stream(frames)))
    }

    /// Completes once the session has no running guest, or another one. A host that is stopped or cut
    /// off closes no connection.
    async fn wait_for_replacement(&self, id: &SessionId, rollback_count: u64) {
        loop {
            self.runtime.sleep(SILENCE_CHECK_INTERVAL).await;
            match self.find_session(id).await {
                Ok(session)
                    if session.binding.is_none() || session.rollback_count != rollback_count =>
                {
                    return;
                }
                Err(E2bError::SandboxNotFound(_)) => return,
                _ => {}
            }
        }
    }

    /// Asks the coordinators only once `binding` has failed, and resumes no sandbox.
    async fn acknowledge_output(
        self: Arc<Self>,
        id: SessionId,
        rollback_count: u64,
        binding: Binding,
        acknowledger: Acknowledger,
    ) {
        let (adapter, id, binding) = (&self, &id, &Mutex::new(binding));
        let post_path = move |path: String| async move {
            let Binding { url, token, .. } = binding.lock().clone();
            let request = http::Request::post(url + &path)
                .header(header::AUTHORIZATION, token.to_header_value());
            let Ok(request) = request.body(Body::empty()) else { return false };
            adapter.runtime.send(request).await.is_ok_and(|it| it.status().is_success())
        };
        let send_request = move |request: Request| async move {
            let path = request.uri().to_string();
            if post_path(path.clone()).await {
                return true;
            }
            let session = adapter.find_session(id).await.ok();
            let session = session.filter(|it| it.rollback_count == rollback_count);
            let Some(latest) = session.and_then(|it| it.binding) else { return false };
            *binding.lock() = latest;
            post_path(path).await
        };
        acknowledger.send_acknowledgements(send_request).await;
    }
}

impl CommandStream {
    async fn read_message(&mut self) -> Result<Value, StreamCut> {
        let runtime = self.adapter.runtime.clone();
        loop {
            match self.read_until_pause().await {
                Err(_)
                    if runtime.timeout(REATTACH_TIMEOUT, self.reattach()).await == Ok(Some(())) => {
                }
                result => return result,
            }
        }
    }

    /// Reads from the current connection. If a pause finds it idle, reports a cut after that pause.
    /// It also reports one if the connection is silent and its guest has been replaced.
    async fn read_until_pause(&mut self) -> Result<Value, StreamCut> {
        let Adapter { runtime, pauses, tenant, .. } = &*self.adapter;
        let (id, idle_time) = (&self.id, self.event_time + IDLE_STREAM_AGE);
        let pause = async {
            runtime.sleep_until(idle_time).await;
            pauses.wait_for_state(tenant, id, true).await;
        };
        let replacement = self.adapter.wait_for_replacement(id, self.rollback_count);
        let interruption = async { _ = select(pin!(pause), pin!(replacement)).await };
        if let Either::Left((result, _)) =
            select(pin!(self.events.read_message()), pin!(interruption)).await
        {
            if result.as_ref().is_ok_and(|message| message["event"].get("keepalive").is_none()) {
                self.event_time = runtime.now();
            }
            return result;
        }
        if let Some(cancellation) = &self.cancellation {
            cancellation.cancel_confirmation();
        }
        self.events.close_connection();
        pauses.wait_for_state(tenant, id, false).await;
        self.events.read_message().await
    }

    /// Continues the stream, unless the guest or its agent has stopped. It resumes no sandbox.
    async fn reattach(&mut self) -> Option<()> {
        let (adapter, id) = (&self.adapter, &self.id);
        let mut backoff = Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY);
        loop {
            let mut request = self.events.create_continuation_request()?;
            request.extensions_mut().insert(self.failure.clone());
            let rollbacks = adapter.client.watch_rollbacks(id);
            let session = adapter.find_session(id).await.ok()?;
            let binding = session
                .binding
                .as_ref()
                .filter(|_| session.rollback_count == self.rollback_count)?;
            match adapter
                .send_request(id, binding, create_fence(rollbacks, &session), "", request)
                .await
            {
                Ok(Delivery::Answered(mut response)) => {
                    self.cancellation = response.extensions_mut().remove();
                    return self.events.continue_with(response).then_some(());
                }
                Ok(Delivery::Refused(_)) | Err(_) => backoff.wait(&adapter.runtime).await,
            }
        }
    }
}
