//! The HTTP/1.1 server.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use futures::FutureExt;
use http::HeaderName;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tower::ServiceExt;

use crate::connections::{ConnectionTable, LastUse, get_connection_limit};
use crate::socket::{SharedStream, SocketHandle};

/// A client sends this request header to say that it accepts any number of interim responses.
pub(crate) const PROGRESS_HEADER: HeaderName = HeaderName::from_static("sandplane-progress");

/// The first bytes of the requests between nodes.
const NODE_REQUEST_STARTS: [&[u8; 11]; 2] = [b"POST /node/", b"POST /raft/"];
const LISTEN_BACKLOG: u32 = 4096;
/// Closes a connection that is idle, or does not complete a request head, for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long requests in progress may continue after shutdown begins.
const SHUTDOWN_GRACE_PERIOD: Duration = Duration::from_secs(2);

/// Listens on `address` with `SO_REUSEADDR`, so that a restarted node can bind it at once.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let listen = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    listen().map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
    })
}

/// Serves `router` until `shutdown` completes, and then gives running requests 2 seconds.
///
/// Returning, or dropping the future, closes every connection.
pub async fn serve(listener: TcpListener, router: Router, shutdown: impl Future<Output = ()>) {
    serve_with_client_runtime(listener, router, None, shutdown).await;
}

/// Like [`serve`], but moves every connection that does not begin with a node's request to
/// `client_runtime`.
///
/// A runtime polls its tasks in turn, so thousands of client requests on the current one would
/// delay heartbeats and Raft messages by seconds. The kernel schedules two runtimes fairly.
pub async fn serve_with_client_runtime(
    mut listener: TcpListener,
    router: Router,
    client_runtime: Option<Handle>,
    shutdown: impl Future<Output = ()>,
) {
    let mut table = ConnectionTable::new(get_connection_limit());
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
        let (last_use, close_signal) = table.add_connection();
        let connection = Connection { router: router.clone(), last_use, close_signal };
        connections.spawn(connection.dispatch(stream, client_runtime.clone()));
    }
    drop((listener, table));
    let join_all = async { while connections.join_next().await.is_some() {} };
    if tokio::time::timeout(SHUTDOWN_GRACE_PERIOD, join_all).await.is_err() {
        tracing::debug!("closing connections that are still in use");
    }
    connections.shutdown().await;
}

struct Connection {
    router: Router,
    last_use: LastUse,
    close_signal: oneshot::Receiver<()>,
}

impl Connection {
    async fn dispatch(
        mut self,
        stream: TcpStream,
        client_runtime: Option<Handle>,
    ) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let Some(client_runtime) = client_runtime else { return self.serve_requests(stream).await };
        let mut start = [0; NODE_REQUEST_STARTS[0].len()];
        tokio::select! {
            biased;
            result = tokio::time::timeout(IDLE_TIMEOUT, stream.peek(&mut start)) => result??,
            _ = &mut self.close_signal => return Ok(()),
        };
        if NODE_REQUEST_STARTS.contains(&&start) {
            return self.serve_requests(stream).await;
        }
        let stream = stream.into_std()?;
        let serve = async { self.serve_requests(TcpStream::from_std(stream)?).await };
        // Dropping `result` cancels the task.
        let (task, result) = serve.remote_handle();
        client_runtime.spawn(task);
        result.await
    }

    async fn serve_requests(self, stream: TcpStream) -> io::Result<()> {
        let Self { router, last_use, close_signal } = self;
        let stream = SharedStream::new(stream);
        let socket = stream.create_handle();
        let service = service_fn(move |mut request: http::Request<Incoming>| {
            last_use.update();
            if request.headers().contains_key(PROGRESS_HEADER) {
                request.extensions_mut().insert(ProgressReporter(socket.clone()));
            }
            router.clone().oneshot(request)
        });
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .serve_connection(TokioIo::new(stream), service)
            .with_upgrades();
        let mut connection = pin!(connection);
        tokio::select! {
            biased;
            result = &mut connection => return result.map_err(io::Error::other),
            _ = close_signal => connection.as_mut().graceful_shutdown(),
        }
        connection.await.map_err(io::Error::other)
    }
}

/// Request extension, present if the client asked for progress reports.
///
/// A client cannot see a server consume an upload that already sits in socket buffers. The
/// reports let it tell a slow server from a stalled one.
#[derive(Clone)]
pub struct ProgressReporter(SocketHandle);

impl ProgressReporter {
    /// Sends `102 Processing`. Call it only from the request's handler, before that returns, and
    /// abandon the request after an error.
    pub fn report_progress(&self) -> io::Result<()> {
        // hyper has no API for interim responses. It writes nothing while it polls the handler.
        self.0.write_now(b"HTTP/1.1 102 Processing\r\n\r\n")
    }
}
