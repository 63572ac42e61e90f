//! Telling a guest agent that a command's stream ended with its client's disconnect.
//!
//! The agent cannot distinguish that from a broken hop, after which the command's next stream must
//! repeat the output.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{BodyDataStream, Bytes};
use futures::{Stream, StreamExt};
use http::header;
use sandplane_guest_agent::CONFIRMATION_HEADER;
use sandplane_protocol::api::Binding;
use sandplane_runtime::{Body, ConnectionFailure, Request, Response, Runtime};

/// How long a stream stays open, and so keeps its sandbox running, after its client has left.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns `response` unchanged unless the agent asks for a confirmation.
pub(crate) fn confirm_after_disconnect(
    mut response: Response,
    runtime: &Runtime,
    binding: &Binding,
    failure: ConnectionFailure,
) -> Response {
    let request = response.headers_mut().remove(CONFIRMATION_HEADER).and_then(|path| {
        let path = path.to_str().ok()?.strip_prefix('/')?;
        http::Request::post(format!("{}/{path}", binding.url))
            .header(header::AUTHORIZATION, binding.token.to_header_value())
            .body(Body::empty())
            .ok()
    });
    let Some(request) = request else { return response };
    response.map(|body| {
        Body::from_stream(ConfirmedStream {
            upstream: Some((body.into_data_stream(), request)),
            is_waiting: false,
            runtime: runtime.clone(),
            failure,
        })
    })
}

struct ConfirmedStream {
    /// The chunks, and the request that confirms them.
    upstream: Option<(BodyDataStream, Request)>,
    /// False after the end or an error of the chunks, and while the client is behind.
    is_waiting: bool,
    runtime: Runtime,
    failure: ConnectionFailure,
}

impl Stream for ConfirmedStream {
    type Item = Result<Bytes, axum::Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let (chunks, _) = self.upstream.as_mut().expect("only the destructor takes it");
        let result = chunks.poll_next_unpin(context);
        self.is_waiting = result.is_pending();
        result
    }
}

impl Drop for ConfirmedStream {
    fn drop(&mut self) {
        let is_disconnect = self.is_waiting && !self.failure.has_occurred();
        let Some((chunks, request)) = self.upstream.take().filter(|_| is_disconnect) else {
            return;
        };
        let runtime = self.runtime.clone();
        self.runtime.spawn_detached(async move {
            // After a failure, the next stream repeats output.
            runtime.timeout(CONFIRMATION_TIMEOUT, runtime.send(request)).await.ok();
            // The agent confirms only a stream that is still open.
            drop(chunks);
        });
    }
}
