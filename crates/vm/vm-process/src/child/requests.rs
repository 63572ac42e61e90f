//! Serves a connection that carries one guest request.

use std::convert::Infallible;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future, stream};
use http::{HeaderValue, StatusCode};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use sandplane_runtime::{Body, Request, Response};
use tokio::net::UnixStream;

use crate::wire::FROZEN_HEADER;

/// Answers with the response of `serve`, or with [`FROZEN_HEADER`] if there is none.
pub(super) async fn serve_connection<F: Future<Output = Option<Response>>>(
    stream: UnixStream,
    serve: impl Fn(Request) -> F,
) {
    let service = service_fn(|request| serve_request(request, &serve));
    // An error means that the agent closed the connection, which cancels the request.
    hyper::server::conn::http1::Builder::new()
        .serve_connection(TokioIo::new(stream), service)
        .await
        .ok();
}

async fn serve_request<F: Future<Output = Option<Response>>>(
    request: http::Request<Incoming>,
    serve: impl Fn(Request) -> F,
) -> Result<Response, Infallible> {
    let (head, body) = request.into_parts();
    let chunks = Arc::new(Mutex::new(body.into_data_stream().fuse()));
    let read_chunks = || {
        let chunks = chunks.clone();
        stream::poll_fn(move |context| chunks.lock().poll_next_unpin(context))
    };
    let request = http::Request::from_parts(head, Body::from_stream(read_chunks()));
    let response = serve(request).await;
    // Dropping an unread body would close the socket, and the agent could get a write error
    // instead of the refusal. The agent closes the connection once it has the response.
    tokio::spawn(read_chunks().try_for_each(|_| future::ok(())));
    Ok(response.unwrap_or_else(|| {
        let mut response = Response::default();
        *response.status_mut() = StatusCode::CONFLICT;
        response.headers_mut().insert(FROZEN_HEADER, HeaderValue::from(1));
        response
    }))
}
