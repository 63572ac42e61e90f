//! The HTTP server.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use futures::FutureExt;
use http::{HeaderName, StatusCode, Version, header};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use rustix::net::sockopt;
use sandplane_runtime::{BodyPausePermit, ConnectionFailure, TlsConnection, UpgradeSocket};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tower::ServiceExt;

use crate::connections::{
    ConnectionTable, LastUse, get_connection_limit, get_first_reserved_descriptor,
};
use crate::http2::{self, Http2Options};
use crate::request_body::TimedBody;
use crate::socket::{SharedStream, SocketHandle};
use crate::tls::{HTTP2_PROTOCOL, ServerCertificate, is_node_client_hello};
use crate::transport::list_causes;

/// A client sends this request header to say that it accepts any number of interim responses.
pub(crate) const PROGRESS_HEADER: HeaderName = HeaderName::from_static("sandplane-progress");

/// Default of [`ServerOptions::client_timeout`].
pub const DEFAULT_CLIENT_TIMEOUT: Duration = Duration::from_secs(120);

const NODE_PATH_PREFIXES: [&str; 2] = ["/node/", "/raft/"];
const LISTEN_BACKLOG: u32 = 4096;
/// Holds a node's ClientHello.
const PEEK_BYTES: usize = 1024;
/// The content type of the TLS record with which a client begins.
const TLS_HANDSHAKE_RECORD: u8 = 0x16;
const TLS_REQUIRED_BODY: &str =
    r#"{"code":"invalid_request","message":"this port requires TLS; use an https:// URL"}"#;
/// How long requests in progress may continue after shutdown begins.
const SHUTDOWN_GRACE_PERIOD: Duration = Duration::from_secs(2);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(30);

/// Listens on `address` with `SO_REUSEADDR`, so that a restarted node can bind it at once.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    start_listening(bind_socket(address)?)
}

/// Binds `address` with `SO_REUSEADDR`. Connections are refused until [`start_listening`].
pub fn bind_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address).map(|()| socket)
    };
    bind().map_err(|error| describe_listen_error(address, error))
}

/// Accepts connections on a bound `socket`.
pub fn start_listening(socket: TcpSocket) -> io::Result<TcpListener> {
    let address = socket.local_addr()?;
    socket.listen(LISTEN_BACKLOG).map_err(|error| describe_listen_error(address, error))
}

fn describe_listen_error(address: SocketAddr, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
}

/// How a server treats its connections.
#[derive(Clone)]
pub struct ServerOptions {
    /// With a certificate, the server accepts only TLS.
    pub certificate: Option<ServerCertificate>,
    /// With these, a TLS client may choose HTTP/2. Nodes do not offer it, because they limit their
    /// requests by their connections.
    pub http2: Option<Http2Options>,
    /// Limit on the TLS handshake, on an idle connection together with its next request head, on
    /// each gap in a request body, and on response data that the client does not read.
    pub client_timeout: Duration,
    /// Runs every connection that does not begin as a node's.
    ///
    /// A runtime polls its tasks in turn, so thousands of client requests on the current one would
    /// delay heartbeats and Raft messages by seconds. The kernel schedules two runtimes fairly.
    pub client_runtime: Option<Handle>,
}

impl Default for ServerOptions {
    fn default() -> Self {
        Self {
            certificate: None,
            http2: None,
            client_timeout: DEFAULT_CLIENT_TIMEOUT,
            client_runtime: None,
        }
    }
}

/// Serves `router` until `shutdown` completes, and then gives running requests 2 seconds.
///
/// Returning, or dropping the future, closes every connection.
pub async fn serve(listener: TcpListener, router: Router, shutdown: impl Future<Output = ()>) {
    serve_with_options(listener, router, ServerOptions::default(), shutdown).await;
}

/// Like [`serve`], with options that are not the default.
pub async fn serve_with_options(
    mut listener: TcpListener,
    router: Router,
    options: ServerOptions,
    shutdown: impl Future<Output = ()>,
) {
    let options = Arc::new(options);
    let mut table = ConnectionTable::new(get_connection_limit());
    let first_reserved_descriptor = get_first_reserved_descriptor();
    let mut connections = JoinSet::new();
    let mut shutdown = pin!(shutdown);
    // Builds the route table once instead of for each request.
    let router: Router = router.with_state(());
    loop {
        let (stream, _) = tokio::select! {
            // Retries after errors such as descriptor exhaustion.
            accepted = Listener::accept(&mut listener) => accepted,
            Some(_) = connections.join_next() => continue,
            () = &mut shutdown => break,
        };
        if stream.as_raw_fd() as u64 >= first_reserved_descriptor {
            tracing::debug!("closing a new connection at the limit on open files");
            continue;
        }
        let (last_use, close_signal) = table.add_connection();
        let connection =
            Connection { router: router.clone(), options: options.clone(), last_use, close_signal };
        connections.spawn(connection.dispatch(stream));
    }
    drop((listener, table));
    let join_all = async { while connections.join_next().await.is_some() {} };
    if tokio::time::timeout(SHUTDOWN_GRACE_PERIOD, join_all).await.is_err() {
        tracing::debug!("closing connections that are still in use");
    }
    connections.shutdown().await;
}

pub(crate) fn is_node_path(path: &str) -> bool {
    NODE_PATH_PREFIXES.iter().any(|prefix| path.starts_with(prefix))
}

/// Returns whether the first bytes of a connection are a node's request or ClientHello.
fn is_node_connection(start: &[u8]) -> bool {
    match start.strip_prefix(b"POST ") {
        Some(path) => is_node_path(&String::from_utf8_lossy(path)),
        None => start.first() == Some(&TLS_HANDSHAKE_RECORD) && is_node_client_hello(start),
    }
}

fn get_probe_interval(client_timeout: Duration) -> Duration {
    (client_timeout / 4).clamp(Duration::from_secs(1), MAX_PROBE_INTERVAL)
}

/// hyper does not read a socket, and so misses its error, while a handler leaves a body unread.
async fn wait_for_socket_error(socket: &SocketHandle, interval: Duration) -> io::Error {
    loop {
        tokio::time::sleep(interval).await;
        if let Some(error) = socket.take_error() {
            return error;
        }
    }
}

/// Returns whether `error` is the timeout of a connection whose peer does not answer or read.
fn is_connection_lost(error: &io::Error) -> bool {
    use io::ErrorKind::{HostUnreachable, NetworkUnreachable, TimedOut};
    list_causes(error)
        .filter_map(|cause| cause.downcast_ref::<io::Error>())
        .any(|cause| matches!(cause.kind(), TimedOut | HostUnreachable | NetworkUnreachable))
}

/// Answers each plaintext request on a TLS port with an error that names the cause.
fn create_tls_required_router() -> Router {
    let headers = [(header::CONTENT_TYPE, "application/json"), (header::CONNECTION, "close")];
    Router::new().fallback((StatusCode::BAD_REQUEST, headers, TLS_REQUIRED_BODY))
}

enum Protocol {
    /// With a reporter if the connection is plaintext.
    Http1(Option<ProgressReporter>),
    Http2(Http2Options),
}

struct Connection {
    router: Router,
    options: Arc<ServerOptions>,
    last_use: LastUse,
    close_signal: oneshot::Receiver<()>,
}

impl Connection {
    async fn dispatch(mut self, stream: TcpStream) -> io::Result<()> {
        let client_timeout = self.options.client_timeout;
        stream.set_nodelay(true)?;
        // The kernel closes the connection when sent data stays unread or unacknowledged.
        let timeout_millis = client_timeout.as_millis().clamp(1, i32::MAX as u128) as u32;
        sockopt::set_tcp_user_timeout(&stream, timeout_millis)?;
        // The same timeout applies to probes, which detect a vanished peer of a silent connection.
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, get_probe_interval(client_timeout))?;
        sockopt::set_tcp_keepintvl(&stream, get_probe_interval(client_timeout))?;
        let (is_node, is_tls) = {
            let mut buffer = vec![0; PEEK_BYTES];
            let length = tokio::select! {
                biased;
                result = tokio::time::timeout(client_timeout, stream.peek(&mut buffer)) => result??,
                _ = &mut self.close_signal => return Ok(()),
            };
            (is_node_connection(&buffer[..length]), buffer[0] == TLS_HANDSHAKE_RECORD)
        };
        let Some(client_runtime) = self.options.client_runtime.clone().filter(|_| !is_node) else {
            return self.serve_stream(stream, is_tls).await;
        };
        let stream = stream.into_std()?;
        let serve = async move { self.serve_stream(TcpStream::from_std(stream)?, is_tls).await };
        // Dropping `result` cancels the task.
        let (task, result) = serve.remote_handle();
        client_runtime.spawn(task);
        result.await
    }

    async fn serve_stream(mut self, stream: TcpStream, is_tls: bool) -> io::Result<()> {
        let stream = SharedStream::new(stream);
        let socket = stream.create_handle();
        let Some(certificate) = &self.options.certificate else {
            let reporter = ProgressReporter(socket.clone());
            return self.serve_requests(stream, socket, Protocol::Http1(Some(reporter))).await;
        };
        if !is_tls {
            self.router = create_tls_required_router();
            return self.serve_requests(stream, socket, Protocol::Http1(None)).await;
        }
        let abort = stream.prepare_tls_abort();
        let handshake = certificate.create_acceptor(self.options.http2.is_some()).accept(stream);
        let stream = tokio::select! {
            biased;
            result = tokio::time::timeout(self.options.client_timeout, handshake) => result??,
            _ = &mut self.close_signal => return Ok(()),
        };
        let protocol = match stream.get_ref().1.alpn_protocol().zip(self.options.http2) {
            Some((HTTP2_PROTOCOL, options)) => Protocol::Http2(options),
            _ => Protocol::Http1(None),
        };
        let result = Box::pin(self.serve_requests(stream, socket, protocol)).await;
        // TCP's user timeout bounds this write.
        result.and(abort.await)
    }

    async fn serve_requests(
        self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        socket: SocketHandle,
        protocol: Protocol,
    ) -> io::Result<()> {
        let Self { router, options, last_use, close_signal } = self;
        let client_timeout = options.client_timeout;
        // No plaintext request reaches the router of a server with a certificate.
        let is_tls = options.certificate.is_some();
        let failure = ConnectionFailure::default();
        let (service_socket, service_failure) = (socket.clone(), failure.clone());
        let (reporter, http2_options) = match protocol {
            Protocol::Http1(reporter) => (reporter, None),
            Protocol::Http2(options) => (None, Some(options)),
        };
        let handle_request = move |mut request: http::Request<Incoming>| {
            last_use.update();
            // The close of the connection can delimit an HTTP/1.0 response, so a cut one would look complete.
            if request.version() < Version::HTTP_11
                && let Err(error) = service_socket.require_shutdown()
            {
                tracing::warn!(%error, "cannot set SO_LINGER");
            }
            request.extensions_mut().insert(service_failure.clone());
            if is_tls {
                request.extensions_mut().insert(TlsConnection);
            }
            if request.headers().contains_key(header::UPGRADE) {
                request
                    .extensions_mut()
                    .insert::<Arc<dyn UpgradeSocket>>(Arc::new(service_socket.clone()));
            }
            if let Some(reporter) = &reporter
                && request.headers().contains_key(PROGRESS_HEADER)
            {
                request.extensions_mut().insert(reporter.clone());
            }
            let permit = BodyPausePermit::default();
            request.extensions_mut().insert(permit.clone());
            router.clone().oneshot(request.map(|body| TimedBody::new(body, client_timeout, permit)))
        };
        let record_error = |error: &io::Error| {
            if is_connection_lost(error) {
                failure.record_failure();
            }
        };
        if let Some(options) = http2_options {
            return Box::pin(http2::serve_connection(
                stream,
                handle_request,
                options,
                client_timeout,
                close_signal,
                record_error,
            ))
            .await;
        }
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(client_timeout)
            .serve_connection(TokioIo::new(stream), service_fn(handle_request))
            .with_upgrades();
        let mut connection = pin!(connection);
        let serve = async {
            tokio::select! {
                biased;
                result = &mut connection => return result,
                _ = close_signal => connection.as_mut().graceful_shutdown(),
            }
            connection.as_mut().await
        };
        let result = tokio::select! {
            biased;
            result = serve => result.map_err(io::Error::other),
            error = wait_for_socket_error(&socket, get_probe_interval(client_timeout)) => Err(error),
        };
        result.inspect_err(record_error)
    }
}

/// Request extension, present if the client asked for progress reports on a plaintext connection.
///
/// A client cannot see a server consume an upload that already sits in socket buffers. The
/// reports let it tell a slow server from a stalled one.
#[derive(Clone)]
pub struct ProgressReporter(SocketHandle);

impl ProgressReporter {
    /// Sends `102 Processing` with the body's `consumed_bytes`. Call it only from the request's
    /// handler, before that returns, and abandon the request after an error.
    pub fn report_progress(&self, consumed_bytes: u64) -> io::Result<()> {
        // hyper has no API for interim responses. It writes nothing while it polls the handler.
        let head =
            format!("HTTP/1.1 102 Processing\r\n{PROGRESS_HEADER}: {consumed_bytes}\r\n\r\n");
        self.0.write_now(head.as_bytes())
    }
}
