//! The pooled HTTP/1.1 client. It uses no proxy and follows no redirect.

use std::error::Error;
use std::time::Duration;

use async_trait::async_trait;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::{Builder, Client};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use sandplane_runtime::{Body, Request, Response, Transport, TransportError};

/// Shorter than the idle timeouts of our servers and of Amazon S3 (about 20 s), so that a server
/// does not close a connection just as a request is sent on it.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) struct HttpTransport(Client<HttpConnector, Body>);

impl HttpTransport {
    pub(crate) fn new() -> Self {
        Self(create_client_builder().build(create_connector()))
    }
}

#[async_trait]
impl Transport for HttpTransport {
    async fn send(&self, request: Request) -> Result<Response, TransportError> {
        if request.uri().authority().is_none() {
            return Err(TransportError::NotSent(format!("URL {} is not absolute", request.uri())));
        }
        match self.0.request(request).await {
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

pub(crate) fn create_connector() -> HttpConnector {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    connector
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
