//! Delivers HTTP requests to the guest.

use std::convert::Infallible;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future, stream};
use http::{HeaderValue, StatusCode};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use sandplane_runtime::{Body, Response};
use tokio::net::UnixStream;

use super::VmServer;
use crate::wire::FROZEN_HEADER;

pub(super) async fn serve_connection(server: Arc<VmServer>, stream: UnixStream) {
    // Until a monitor has loaded its guest the VM cannot run, so the stand-in refuses every request.
    if let Ok(Some(guest)) = server.get_monitored_guest() {
        return guest.serve_connection(stream).await;
    }
    let service = service_fn(|request| serve_request(&server, request));
    // An error means that the agent closed the connection, which cancels the request.
    hyper::server::conn::http1::Builder::new()
        .serve_connection(TokioIo::new(stream), service)
        .await
        .ok();
}

async fn serve_request(
    server: &VmServer,
    request: http::Request<Incoming>,
) -> Result<Response, Infallible> {
    let (head, body) = request.into_parts();
    let chunks = Arc::new(Mutex::new(body.into_data_stream().fuse()));
    let read_chunks = || {
        let chunks = chunks.clone();
        stream::poll_fn(move |context| chunks.lock().poll_next_unpin(context))
    };
    let request = http::Request::from_parts(head, Body::from_stream(read_chunks()));
    let result = server.guest.serve_request(request).await;
    server.activity.notify_one();
    // Dropping an unread body would close the socket, and the agent could get a write error
    // instead of the refusal. The agent closes the connection once it has the response.
    tokio::spawn(read_chunks().try_for_each(|_| future::ok(())));
    Ok(result.unwrap_or_else(|_frozen| {
        let mut response = Response::default();
        *response.status_mut() = StatusCode::CONFLICT;
        response.headers_mut().insert(FROZEN_HEADER, HeaderValue::from(1));
        response
    }))
}
