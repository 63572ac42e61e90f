//! The pooled HTTP/1.1 client. It uses no proxy and follows no redirect.

use std::error::Error;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use http::{Extensions, Uri};
use hyper::body::Incoming;
use hyper_rustls::{HttpsConnector, MaybeHttpsStream};
use hyper_util::client::legacy::connect::{
    CaptureConnection, Connect, Connected, capture_connection,
};
use hyper_util::client::legacy::{self, Builder, Client, ResponseFuture};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use rustls::{CertificateError, ClientConfig};
use sandplane_runtime::{Body, Request, Response, Transport, TransportError, UpgradeSocket};
use tower::timeout::Timeout;
use tower::util::BoxCloneSyncService;
use tower::{BoxError, ServiceExt};

use crate::connections::get_connection_limit;
use crate::connector::{Connector, UNREACHABLE_TIMEOUT};
use crate::server::is_node_path;
use crate::socket::{SharedStream, SocketHandle};
use crate::tls::{
    HTTP_PROTOCOL, NODE_PROTOCOL, TlsError, TrustRoots, create_client_config, find_tls_error,
};

/// Shorter than the idle timeouts of our servers and of common load balancers (60 s), so that a
/// server does not close a connection just as a request is sent on it.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(50);
/// Limit on name resolution and the TCP and TLS handshakes together, in connect timeouts.
const HANDSHAKE_TIMEOUT_FACTOR: u32 = 4;
const RETRANSMISSION_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const FAILURE_LOG_INTERVAL: Duration = Duration::from_secs(10);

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
            plaintext_pools: Pools::new(Connector::default(), create_limited_connector()),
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
        let is_between_nodes = is_node_path(request.uri().path());
        let result = tokio::select! {
            biased;
            result = await_response(self.start_request(request)?, &connection) => result,
            error = wait_until_unreachable(&connection), if !is_between_nodes => return Err(error),
        };
        result.map(convert_response).map_err(|error| match find_tls_error(&error) {
            _ if !error.is_connect() => TransportError::Interrupted(format_causes(&error)),
            Some(cause) => TransportError::Insecure(describe_handshake_error(cause)),
            None => TransportError::NotSent(format_causes(&error)),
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

fn convert_response(mut response: http::Response<Incoming>) -> Response {
    if response.status() == http::StatusCode::SWITCHING_PROTOCOLS
        && let Some(socket) = response.extensions_mut().remove::<SocketHandle>()
    {
        response.extensions_mut().insert::<Arc<dyn UpgradeSocket>>(Arc::new(socket));
    }
    response.map(Body::new)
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
    let create_connector = |tcp_connector, protocols: &[&[u8]]| {
        let mut config = config.clone();
        config.alpn_protocols = protocols.iter().map(|name| name.to_vec()).collect();
        add_tls(tcp_connector, config)
    };
    Ok(Pools::new(
        create_connector(Connector::default(), &[HTTP_PROTOCOL, NODE_PROTOCOL]),
        create_connector(create_limited_connector(), &[HTTP_PROTOCOL]),
    ))
}

/// A burst of requests leaves as many idle connections to its destination, and hyper limits them only
/// for each destination.
fn create_limited_connector() -> Connector {
    Connector::with_pool_limit(get_connection_limit())
}

/// The client moves a request to another connection only if none of it was written.
pub(crate) fn create_client_builder() -> Builder {
    let mut builder = Client::builder(TokioExecutor::new());
    builder.http1_max_headers(sandplane_runtime::MAX_RESPONSE_HEADER_COUNT);
    builder.pool_timer(TokioTimer::new()).pool_idle_timeout(POOL_IDLE_TIMEOUT);
    builder
}

pub(crate) fn create_tls_connector(config: ClientConfig) -> TlsConnector {
    add_tls(Connector::default(), config)
}

fn add_tls(tcp_connector: Connector, config: ClientConfig) -> TlsConnector {
    let connector = HttpsConnector::from((tcp_connector.clone(), config));
    BoxCloneSyncService::new(tower::service_fn(move |uri: Uri| {
        let timeout = tcp_connector.get_connect_timeout(&uri) * HANDSHAKE_TIMEOUT_FACTOR;
        Timeout::new(connector.clone(), timeout).oneshot(uri)
    }))
}

/// Returns `None` while the request has no connection.
pub(crate) fn get_socket(connection: &CaptureConnection) -> Option<SocketHandle> {
    let mut extras = Extensions::new();
    connection.connection_metadata().as_ref()?.get_extras(&mut extras);
    extras.remove()
}

/// Completes once the peer has acknowledged none of the data in flight for `UNREACHABLE_TIMEOUT`.
///
/// Keepalive probes cover only an idle connection, and TCP's backoff would let a request outlast a
/// partition by as long again. `TCP_USER_TIMEOUT` would also cut a peer that does not read.
async fn wait_until_unreachable(connection: &CaptureConnection) -> TransportError {
    let (mut last_progress, mut silent_time) = (None, Duration::ZERO);
    while silent_time < UNREACHABLE_TIMEOUT {
        tokio::time::sleep(RETRANSMISSION_CHECK_INTERVAL).await;
        let socket = get_socket(connection).filter(SocketHandle::is_retransmitting);
        let progress = socket.and_then(|socket| socket.read_progress());
        let is_silent = progress.is_some() && progress == last_progress;
        silent_time =
            if is_silent { silent_time + RETRANSMISSION_CHECK_INTERVAL } else { Duration::ZERO };
        last_progress = progress;
    }
    TransportError::Interrupted(format!("the peer has acknowledged no data for {silent_time:?}"))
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
