//! Telling a guest agent that a command's stream ended with its client's disconnect.
//!
//! The agent cannot distinguish that from a broken hop, after which the command's next stream must
//! repeat the output.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{BodyDataStream, Bytes};
use futures::future::{BoxFuture, WeakShared, join_all};
use futures::{FutureExt, Stream, StreamExt};
use http::header;
use parking_lot::Mutex;
use sandplane_guest_agent::{CONFIRMATION_HEADER, FrameCounter};
use sandplane_protocol::api::Binding;
use sandplane_runtime::{Body, ConnectionFailure, Response, Runtime};

/// How long a stream stays open, and so keeps its sandbox running, after its client has left.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

/// The URL of a binding, and a confirmation that is being sent to it.
type PendingConfirmation = (String, WeakShared<BoxFuture<'static, ()>>);

#[derive(Clone, Default)]
pub(crate) struct PendingConfirmations(Arc<Mutex<Vec<PendingConfirmation>>>);

impl PendingConfirmations {
    /// Precedes a `Connect`, which would otherwise start after all that the agent has sent on the
    /// stream that is being confirmed.
    pub(crate) async fn wait_for_binding(&self, binding: &Binding) {
        let tasks = Vec::from_iter(
            self.0
                .lock()
                .iter()
                .filter(|(url, _)| *url == binding.url)
                .flat_map(|it| it.1.upgrade()),
        );
        join_all(tasks).await;
    }
}

/// Prevents the confirmation of a stream that the adapter closes itself. It is an extension of the response.
#[derive(Clone, Default)]
pub(crate) struct ConfirmationCancellation(Arc<AtomicBool>);

impl ConfirmationCancellation {
    pub(crate) fn cancel_confirmation(&self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Returns `response` unchanged unless the agent asks for a confirmation.
pub(crate) fn confirm_after_disconnect(
    mut response: Response,
    runtime: &Runtime,
    confirmations: &PendingConfirmations,
    binding: &Binding,
    failure: ConnectionFailure,
) -> Response {
    let path = response.headers_mut().remove(CONFIRMATION_HEADER);
    let Some(path) = path.as_ref().and_then(|it| it.to_str().ok()?.strip_prefix('/')) else {
        return response;
    };
    let cancellation = ConfirmationCancellation::default();
    response.extensions_mut().insert(cancellation.clone());
    response.map(|body| {
        Body::from_stream(ConfirmedStream {
            chunks: Some(body.into_data_stream()),
            counter: FrameCounter::default(),
            binding: binding.clone(),
            path: path.to_owned(),
            is_waiting: false,
            runtime: runtime.clone(),
            confirmations: confirmations.clone(),
            failure,
            cancellation,
        })
    })
}

struct ConfirmedStream {
    chunks: Option<BodyDataStream>,
    /// Counts the events that were passed on.
    counter: FrameCounter,
    binding: Binding,
    /// The path of the confirmation, relative to the URL of `binding`.
    path: String,
    /// False after the end or an error of the chunks, and while the client is behind.
    is_waiting: bool,
    runtime: Runtime,
    confirmations: PendingConfirmations,
    failure: ConnectionFailure,
    cancellation: ConfirmationCancellation,
}

impl Stream for ConfirmedStream {
    type Item = Result<Bytes, axum::Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let chunks = self.chunks.as_mut().expect("only the destructor takes it");
        let result = chunks.poll_next_unpin(context);
        if let Poll::Ready(Some(Ok(chunk))) = &result {
            self.counter.count_frames(chunk);
        }
        self.is_waiting = result.is_pending();
        result
    }
}

impl Drop for ConfirmedStream {
    fn drop(&mut self) {
        let is_disconnect = self.is_waiting
            && !self.failure.has_occurred()
            && !self.cancellation.0.load(Ordering::Relaxed);
        let Some(chunks) = self.chunks.take().filter(|_| is_disconnect) else { return };
        let Self { binding, path, counter, .. } = &*self;
        let uri = format!("{}/{path}?event_count={}", binding.url, counter.frame_count);
        let request =
            http::Request::post(uri).header(header::AUTHORIZATION, binding.token.to_header_value());
        let Ok(request) = request.body(Body::empty()) else { return };
        let runtime = self.runtime.clone();
        let task = async move {
            // After a failure, the next stream repeats output.
            runtime.timeout(CONFIRMATION_TIMEOUT, runtime.send(request)).await.ok();
            // The agent confirms only a stream that is still open.
            drop(chunks);
        };
        let task = task.boxed().shared();
        {
            let mut confirmations = self.confirmations.0.lock();
            confirmations.retain(|(_, task)| task.upgrade().is_some());
            confirmations.extend(task.downgrade().map(|task| (binding.url.clone(), task)));
        }
        self.runtime.spawn_detached(task);
    }
}
