//! The pooled HTTP/1.1 client. It uses no proxy and follows no redirect.

use std::error::Error;
use std::net::IpAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use http::{Extensions, Uri};
use hyper::body::Incoming;
use hyper_rustls::{HttpsConnector, MaybeHttpsStream};
use hyper_util::client::legacy::connect::{
    CaptureConnection, Connect, Connected, HttpConnector, capture_connection,
};
use hyper_util::client::legacy::{self, Builder, Client, ResponseFuture};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use rustls::{CertificateError, ClientConfig};
use sandplane_runtime::{Body, CONNECT_TIMEOUT, Request, Response, Transport, TransportError};
use tokio::net::TcpStream;
use tower::timeout::Timeout;
use tower::util::{BoxCloneSyncService, MapResponse};
use tower::{BoxError, ServiceExt};

use crate::server::is_node_path;
use crate::socket::{SharedStream, SocketHandle};
use crate::tls::{
    HTTP_PROTOCOL, NODE_PROTOCOL, TlsError, TrustRoots, create_client_config, find_tls_error,
};

/// Shorter than the idle timeouts of our servers and of common load balancers (60 s), so that a
/// server does not close a connection just as a request is sent on it.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(50);
/// Limit on name resolution and the TCP and TLS handshakes together.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A silent connection is probed at this interval, and closed after `KEEPALIVE_PROBE_COUNT` probes
/// without a reply. A request on a connection to a dead machine would have an unknown outcome.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const KEEPALIVE_PROBE_COUNT: u32 = 3;
const FAILURE_LOG_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) type Connector =
    MapResponse<HttpConnector, fn(TokioIo<TcpStream>) -> TokioIo<SharedStream>>;

/// Uses TLS for `https` URLs.
pub(crate) type TlsConnector = BoxCloneSyncService<Uri, ClientStream, BoxError>;
pub(crate) type ClientStream = MaybeHttpsStream<TokioIo<SharedStream>>;

/// How an [`HttpTransport`] secures its connections.
#[derive(Clone, Debug, Default)]
pub struct TransportConfig {
    /// PEM file with the CA certificates that verify servers; `None` uses the system's.
    pub ca_file: Option<PathBuf>,
    /// Permits `http://` URLs of hosts other than loopback.
    pub allows_plaintext: bool,
}

/// Two connection pools, for requests between nodes and for all others. A server schedules a
/// connection by how it begins, so a heartbeat must not reuse the connection of a guest request.
struct Pools<C> {
    node: Client<C, Body>,
    other: Client<C, Body>,
}

impl<C: Connect + Clone + Send + Sync + 'static> Pools<C> {
    fn new(node: C, other: C) -> Self {
        let builder = create_client_builder();
        Self { node: builder.build(node), other: builder.build(other) }
    }

    fn start_request(&self, request: Request) -> ResponseFuture {
        let pool = if is_node_path(request.uri().path()) { &self.node } else { &self.other };
        pool.request(request)
    }
}

/// The HTTP and HTTPS client of a runtime. The default trusts the system's CA certificates, and
/// uses plaintext only on loopback.
pub struct HttpTransport {
    config: TransportConfig,
    plaintext_pools: Pools<Connector>,
    /// `None` until the system's CA certificates are needed.
    tls_pools: Mutex<Option<Pools<TlsConnector>>>,
    last_logged_failure: Mutex<Option<Instant>>,
}

impl Default for HttpTransport {
    fn default() -> Self {
        Self {
            config: TransportConfig::default(),
            plaintext_pools: Pools::new(create_connector(), create_connector()),
            tls_pools: Mutex::default(),
            last_logged_failure: Mutex::default(),
        }
    }
}

impl HttpTransport {
    /// Creates a client, and reads `config.ca_file`.
    pub fn new(config: TransportConfig) -> Result<Self, TlsError> {
        let transport = Self { config, ..Self::default() };
        transport.reload_roots().map(|()| transport)
    }

    /// Reads the CA certificates again for later requests. After an error nothing has changed.
    pub fn reload_roots(&self) -> Result<(), TlsError> {
        let roots = self.config.ca_file.as_deref().map(TrustRoots::File);
        *self.tls_pools.lock() = roots.map(create_tls_pools).transpose()?;
        Ok(())
    }

    fn start_request(&self, request: Request) -> Result<ResponseFuture, TransportError> {
        let uri = request.uri();
        match uri.scheme_str() {
            Some("https") => match &mut *self.tls_pools.lock() {
                Some(pools) => Ok(pools.start_request(request)),
                pools @ None => {
                    let system_pools = create_tls_pools(TrustRoots::System)
                        .map_err(|error| TransportError::Insecure(error.to_string()))?;
                    Ok(pools.insert(system_pools).start_request(request))
                }
            },
            Some("http") if self.config.allows_plaintext || !is_plaintext_off_loopback(uri) => {
                Ok(self.plaintext_pools.start_request(request))
            }
            Some("http") => Err(TransportError::Insecure(
                "plaintext HTTP to a host other than loopback needs --allow-plaintext".to_owned(),
            )),
            _ => Err(TransportError::NotSent(format!("URL {uri} is not an absolute HTTP URL"))),
        }
    }

    async fn send_request(&self, mut request: Request) -> Result<Response, TransportError> {
        let connection = capture_connection(&mut request);
        let result = await_response(self.start_request(request)?, &connection).await;
        result.map(|response| response.map(Body::new)).map_err(|error| {
            match find_tls_error(&error) {
                _ if !error.is_connect() => TransportError::Interrupted(format_causes(&error)),
                Some(cause) => TransportError::Insecure(describe_handshake_error(cause)),
                None => TransportError::NotSent(format_causes(&error)),
            }
        })
    }

    /// Nodes retry for ever, so the cause would otherwise appear in no log.
    fn log_insecure_peer(&self, uri: &Uri, cause: &str) {
        let mut last_logged = self.last_logged_failure.lock();
        if last_logged.is_none_or(|time| time.elapsed() >= FAILURE_LOG_INTERVAL) {
            *last_logged = Some(Instant::now());
            tracing::error!(url = %uri, cause, "no secure connection to a node");
        }
    }
}

#[async_trait]
impl Transport for HttpTransport {
    async fn send(&self, request: Request) -> Result<Response, TransportError> {
        let node_uri = is_node_path(request.uri().path()).then(|| request.uri().clone());
        let result = self.send_request(request).await;
        if let (Some(uri), Err(TransportError::Insecure(cause))) = (node_uri, &result) {
            self.log_insecure_peer(&uri, cause);
        }
        result
    }
}

/// Returns whether `uri` is `http://` with a host other than `localhost` or a loopback address.
pub fn is_plaintext_off_loopback(uri: &Uri) -> bool {
    let host = uri.host().unwrap_or_default();
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    let is_loopback = host.eq_ignore_ascii_case("localhost")
        || address.is_ok_and(|address| address.to_canonical().is_loopback());
    uri.scheme_str() == Some("http") && !is_loopback
}

fn describe_handshake_error(error: &rustls::Error) -> String {
    let hint = match error {
        rustls::Error::InvalidCertificate(CertificateError::UnknownIssuer) => {
            "; --tls-ca-file must hold the CA that issued it"
        }
        rustls::Error::InvalidMessage(_) => "; the server may not use TLS on this port",
        _ => "",
    };
    format!("the TLS handshake failed: {error}{hint}")
}

fn create_tls_pools(roots: TrustRoots<'_>) -> Result<Pools<TlsConnector>, TlsError> {
    let config = create_client_config(roots)?;
    let create_connector = |protocols: &[&[u8]]| {
        let mut config = config.clone();
        config.alpn_protocols = protocols.iter().map(|name| name.to_vec()).collect();
        create_tls_connector(config)
    };
    Ok(Pools::new(
        create_connector(&[HTTP_PROTOCOL, NODE_PROTOCOL]),
        create_connector(&[HTTP_PROTOCOL]),
    ))
}

/// The client moves a request to another connection only if none of it was written.
pub(crate) fn create_client_builder() -> Builder {
    let mut builder = Client::builder(TokioExecutor::new());
    builder.pool_timer(TokioTimer::new()).pool_idle_timeout(POOL_IDLE_TIMEOUT);
    builder
}

pub(crate) fn create_tls_connector(config: ClientConfig) -> TlsConnector {
    let connector = HttpsConnector::from((create_connector(), config));
    BoxCloneSyncService::new(Timeout::new(connector, HANDSHAKE_TIMEOUT))
}

fn create_connector() -> Connector {
    configure_connector(HttpConnector::new())
        .map_response(|stream| TokioIo::new(SharedStream::new(stream.into_inner())))
}

fn configure_connector<R>(mut connector: HttpConnector<R>) -> HttpConnector<R> {
    connector.set_nodelay(true);
    // hyper divides this among the addresses of a name, and tries them in sequence.
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    connector.set_keepalive(Some(KEEPALIVE_INTERVAL));
    connector.set_keepalive_interval(Some(KEEPALIVE_INTERVAL));
    connector.set_keepalive_retries(Some(KEEPALIVE_PROBE_COUNT));
    connector.enforce_http(false);
    connector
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

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::net::SocketAddr;

    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn next_address_is_tried_when_the_first_drops_connection_attempts() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
        let silent = socket.listen(0).unwrap();
        // One connection fills the accept queue, so the kernel drops each further SYN.
        let _queued = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        let healthy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [&silent, &healthy].map(|listener| listener.local_addr().unwrap());
        let resolver = tower::service_fn(move |_| {
            std::future::ready(Ok::<_, Infallible>(addresses.into_iter()))
        });
        let connector = configure_connector(HttpConnector::new_with_resolver(resolver));
        let connect = connector.oneshot(Uri::from_static("http://store.invalid"));
        let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, connect).await.unwrap().unwrap();
        assert_eq!(stream.inner().peer_addr().unwrap(), addresses[1]);
    }
}
