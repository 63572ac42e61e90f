//! The pooled HTTP/1.1 client. It uses no proxy and follows no redirect.

use std::error::Error;
use std::time::Duration;

use async_trait::async_trait;
use http::Extensions;
use hyper::body::Incoming;
use hyper_util::client::legacy::connect::{
    CaptureConnection, Connected, HttpConnector, capture_connection,
};
use hyper_util::client::legacy::{self, Builder, Client, ResponseFuture};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use sandplane_runtime::{Body, Request, Response, Transport, TransportError};
use tokio::net::TcpStream;
use tower::ServiceExt;
use tower::util::MapResponse;

use crate::socket::{SharedStream, SocketHandle};

/// Shorter than the idle timeouts of our servers and of Amazon S3 (about 20 s), so that a server
/// does not close a connection just as a request is sent on it.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) type Connector =
    MapResponse<HttpConnector, fn(TokioIo<TcpStream>) -> TokioIo<SharedStream>>;

pub(crate) struct HttpTransport(Client<Connector, Body>);

impl HttpTransport {
    pub(crate) fn new() -> Self {
        Self(create_client_builder().build(create_connector(false)))
    }
}

#[async_trait]
impl Transport for HttpTransport {
    async fn send(&self, mut request: Request) -> Result<Response, TransportError> {
        if request.uri().authority().is_none() {
            return Err(TransportError::NotSent(format!("URL {} is not absolute", request.uri())));
        }
        let connection = capture_connection(&mut request);
        match await_response(self.0.request(request), &connection).await {
            Ok(response) => Ok(response.map(Body::new)),
            Err(error) if error.is_connect() => Err(TransportError::NotSent(format_causes(&error))),
            Err(error) => Err(TransportError::Interrupted(format_causes(&error))),
        }
    }
}

/// The client moves a request to another connection only if none of it was written.
pub(crate) fn create_client_builder() -> Builder {
    let mut builder = Client::builder(TokioExecutor::new());
    builder.pool_timer(TokioTimer::new()).pool_idle_timeout(POOL_IDLE_TIMEOUT);
    builder
}

pub(crate) fn create_connector(allows_https: bool) -> Connector {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    connector.enforce_http(!allows_https);
    connector.map_response(|stream| TokioIo::new(SharedStream::new(stream.into_inner())))
}

/// Returns `None` while the request has no connection.
pub(crate) fn get_socket(connection: &CaptureConnection) -> Option<SocketHandle> {
    let mut extras = Extensions::new();
    connection.connection_metadata().as_ref()?.get_extras(&mut extras);
    extras.remove()
}

/// Awaits `response`, and resets `connection` if it is cancelled first. hyper alone would go on
/// sending the body, and hold it and the socket for as long as the peer does not read.
pub(crate) async fn await_response(
    mut response: ResponseFuture,
    connection: &CaptureConnection,
) -> Result<http::Response<Incoming>, legacy::Error> {
    // Dropped before `response`, which can return the connection to the pool.
    let mut guard = ResetGuard(Some(connection));
    let result = (&mut response).await;
    guard.0 = None;
    result
}

struct ResetGuard<'a>(Option<&'a CaptureConnection>);

impl Drop for ResetGuard<'_> {
    fn drop(&mut self) {
        let Some(connection) = self.0 else { return };
        connection.connection_metadata().iter().for_each(Connected::poison);
        if let Some(Err(error)) = get_socket(connection).map(|socket| socket.reset()) {
            tracing::debug!(%error, "cannot reset the connection of a cancelled request");
        }
    }
}

/// Iterates over `error` and its sources.
pub(crate) fn list_causes<'a>(
    error: &'a (dyn Error + 'static),
) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&error| error.source())
}

pub(crate) fn format_causes(error: &(dyn Error + 'static)) -> String {
    list_causes(error).map(ToString::to_string).collect::<Vec<_>>().join(": ")
}
