//! Routes and behavior that the coordinator's and the host's HTTP servers share.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::Router;
use axum::middleware::{Next, from_fn};
use axum::response::IntoResponse;
use axum::routing::get;
use bytes::Bytes;
use http::{Method, Uri, header};
use http_body::{Body as _, Frame, SizeHint};
use http_body_util::{BodyExt, Limited};
use prometheus_client::registry::Registry;
use sandplane_runtime::{Body, Request, Response, Runtime};

use crate::rpc::RELEASE_MISMATCH_HINT;
use crate::{ApiError, ErrorCode};

/// The largest `Retry-After` of a 429. Clients that were refused together return at different times.
const MAX_RETRY_AFTER_SECONDS: u64 = 3;
const MAX_DISCARDED_BYTES: usize = 128 << 20;
const DISCARD_TIMEOUT: Duration = Duration::from_secs(10);

/// Adds `/healthz`, JSON errors for unknown routes and methods, a random `Retry-After` for
/// `overloaded`, and [`DiscardOnDrop`] bodies.
pub fn finish_router(router: Router, runtime: Runtime) -> Router {
    let router = router
        .route("/healthz", get(async || "ok\n"))
        .fallback(async |uri: Uri| {
            let hint = if uri.path().starts_with("/node/") { RELEASE_MISMATCH_HINT } else { "" };
            ErrorCode::NotFound.with_message(format_args!("no route {}{hint}", uri.path()))
        })
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            ErrorCode::MethodNotAllowed
                .with_message(format_args!("{} does not support {method}", uri.path()))
        });
    // One layer does both, because each layer clones those below it for every request.
    router.layer(from_fn(move |request: Request, next: Next| {
        let runtime = runtime.clone();
        async move {
            let mut response = next.run(discard_on_drop(request, runtime.clone())).await;
            // A guest's own 429 has no `ErrorCode`, and passes unchanged.
            if response.extensions().get() == Some(&ErrorCode::Overloaded) {
                let seconds = 1 + runtime.random_u64() % MAX_RETRY_AFTER_SECONDS;
                response.headers_mut().insert(header::RETRY_AFTER, seconds.into());
            }
            response
        }
    }))
}

fn discard_on_drop(request: Request, runtime: Runtime) -> Request {
    request.map(|body| Body::new(DiscardOnDrop { body, runtime }))
}

/// Makes every request body a [`DiscardOnDrop`].
pub fn discard_unread_bodies(router: Router, runtime: Runtime) -> Router {
    router.layer(axum::middleware::map_request(move |request: Request| {
        std::future::ready(discard_on_drop(request, runtime.clone()))
    }))
}

/// Returns the response of `/metrics`.
pub fn encode_metrics(registry: &Registry) -> Result<Response, ApiError> {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, registry)
        .map_err(|error| ErrorCode::Unavailable.with_message(error))?;
    let content_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    Ok(([(header::CONTENT_TYPE, content_type)], text).into_response())
}

/// A request body whose unread remainder is read and discarded.
///
/// Closing the connection instead would reset a client that is still sending, which then cannot
/// tell a refusal from an unknown outcome.
struct DiscardOnDrop {
    body: Body,
    runtime: Runtime,
}

impl http_body::Body for DiscardOnDrop {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        if !matches!(frame, Some(Ok(_))) {
            self.body = Body::empty();
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for DiscardOnDrop {
    fn drop(&mut self) {
        if self.body.is_end_stream() {
            return;
        }
        let mut body = Limited::new(std::mem::take(&mut self.body), MAX_DISCARDED_BYTES);
        let runtime = self.runtime.clone();
        self.runtime.spawn_detached(async move {
            let discard = async { while let Some(Ok(_)) = body.frame().await {} };
            // After the timeout the connection closes, as it does past the length limit.
            runtime.timeout(DISCARD_TIMEOUT, discard).await.ok();
        });
    }
}
