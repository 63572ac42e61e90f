//! TCP connects whose timeout follows the round trip to their destination.
//!
//! A short timeout reports an unreachable machine early, but alone it would make a slow link
//! unusable. So a connect that outlasts it starts a measurement without that limit, and later
//! connects to the same destination get the time that they need.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, FutureExt, select_ok};
use http::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use sandplane_runtime::CONNECT_TIMEOUT;
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::Semaphore;
use tower::{BoxError, Service, ServiceExt};

use crate::socket::{Pooling, SharedStream};

/// A destination whose TCP handshake takes longer than this counts as unreachable.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(60);
/// A silent connection is probed at this interval, and closed after `KEEPALIVE_PROBE_COUNT` probes
/// without a reply. A request on a connection to a dead machine would have an unknown outcome.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const KEEPALIVE_PROBE_COUNT: u32 = 3;
/// A peer that has acknowledged no probe or retransmission for this long counts as unreachable.
pub(crate) const UNREACHABLE_TIMEOUT: Duration =
    KEEPALIVE_INTERVAL.saturating_mul(KEEPALIVE_PROBE_COUNT);

/// A host name and a port.
type Destination = (String, u16);

/// Cheaply cloned handle to the connect timeouts of all destinations.
#[derive(Clone, Default)]
pub(crate) struct Connector {
    slow_links: Arc<Mutex<BTreeMap<Destination, SlowLink>>>,
    /// One permit for each connection that may be kept in a pool. `None` sets no limit.
    pool_slots: Option<Arc<Semaphore>>,
}

/// A destination that is being measured, or was found slow.
struct SlowLink {
    connect_timeout: Duration,
    is_being_measured: bool,
}

fn get_destination(uri: &Uri) -> Destination {
    let default_port = if uri.scheme_str() == Some("https") { 443 } else { 80 };
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    (host.to_owned(), uri.port_u16().unwrap_or(default_port))
}

/// Returns a timeout with which a connect to `destination` succeeds, or `None` if it is unreachable.
async fn measure_connect_timeout(destination: &Destination) -> Option<Duration> {
    let addresses: Vec<_> = lookup_host(destination).await.ok()?.collect();
    addresses.first()?;
    let started_at = Instant::now();
    let connects = select_ok(addresses.iter().map(|it| TcpStream::connect(it).boxed()));
    tokio::time::timeout(MAX_ROUND_TRIP, connects).await.ok()?.ok()?;
    Some(started_at.elapsed() * 2 * addresses.len() as u32)
}

impl Connector {
    /// Lets at most `max_count` connections, to all destinations together, outlive their request.
    pub(crate) fn with_pool_limit(max_count: usize) -> Self {
        Self { pool_slots: Some(Arc::new(Semaphore::new(max_count))), ..Self::default() }
    }

    /// Returns the present limit on a TCP handshake with the server of `uri`.
    pub(crate) fn get_connect_timeout(&self, uri: &Uri) -> Duration {
        self.slow_links
            .lock()
            .get(&get_destination(uri))
            .map_or(CONNECT_TIMEOUT, |it| it.connect_timeout)
    }

    /// Records a connect, successful or not, that took `duration`.
    fn record_connect(&self, destination: Destination, duration: Duration) {
        let mut links = self.slow_links.lock();
        if links.get(&destination).is_some_and(|link| link.is_being_measured) {
            return;
        }
        if duration < CONNECT_TIMEOUT / 2 {
            links.remove(&destination);
        } else if duration >= CONNECT_TIMEOUT {
            let link = SlowLink { connect_timeout: CONNECT_TIMEOUT, is_being_measured: false };
            links.entry(destination.clone()).or_insert(link).is_being_measured = true;
            tokio::spawn(self.clone().measure_link(destination));
        }
    }

    async fn measure_link(self, destination: Destination) {
        let timeout = measure_connect_timeout(&destination).await;
        let mut links = self.slow_links.lock();
        // A partition does not show that a slow link has become fast.
        let timeout = timeout.or_else(|| Some(links.get(&destination)?.connect_timeout));
        match timeout.filter(|timeout| *timeout > CONNECT_TIMEOUT) {
            Some(connect_timeout) => {
                links.insert(destination, SlowLink { connect_timeout, is_being_measured: false })
            }
            None => links.remove(&destination),
        };
    }
}

impl Service<Uri> for Connector {
    type Response = TokioIo<SharedStream>;
    type Error = BoxError;
    type Future = BoxFuture<'static, Result<Self::Response, BoxError>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let connector = configure_connector(HttpConnector::new(), self.get_connect_timeout(&uri));
        let (this, destination) = (self.clone(), get_destination(&uri));
        Box::pin(async move {
            let started_at = Instant::now();
            let result = connector.oneshot(uri).await;
            this.record_connect(destination, started_at.elapsed());
            let permit = this.pool_slots.map(Semaphore::try_acquire_owned).transpose();
            let pooling = permit.map_or(Pooling::Forbidden, |_permit| Pooling::Allowed { _permit });
            Ok(TokioIo::new(SharedStream::with_pooling(result?.into_inner(), pooling)))
        })
    }
}

fn configure_connector<R>(mut connector: HttpConnector<R>, timeout: Duration) -> HttpConnector<R> {
    connector.set_nodelay(true);
    // hyper divides this among the addresses of a name, and tries them in sequence.
    connector.set_connect_timeout(Some(timeout));
    connector.set_keepalive(Some(KEEPALIVE_INTERVAL));
    connector.set_keepalive_interval(Some(KEEPALIVE_INTERVAL));
    connector.set_keepalive_retries(Some(KEEPALIVE_PROBE_COUNT));
    connector.enforce_http(false);
    connector
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::net::SocketAddr;

    use sandplane_runtime::Body;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;
    use crate::transport::create_client_builder;

    #[tokio::test]
    async fn connections_beyond_the_pool_limit_are_closed_after_their_request() {
        let client = create_client_builder().build::<_, Body>(Connector::with_pool_limit(1));
        let mut servers = Vec::new();
        for is_pooled in [true, false, false] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let uri: Uri = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
            let serve = async {
                let (mut stream, _) = listener.accept().await.unwrap();
                let mut head = Vec::new();
                while !head.ends_with(b"\r\n\r\n") {
                    head.push(stream.read_u8().await.unwrap());
                }
                stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await.unwrap();
                stream
            };
            let (response, mut stream) = tokio::join!(client.get(uri), serve);
            response.unwrap();
            if !is_pooled {
                // The pool would keep the connection for longer than this timeout.
                let end = tokio::time::timeout(Duration::from_secs(30), stream.read_u8()).await;
                end.expect("the connection stays open").unwrap_err();
            }
            servers.push(stream);
        }
    }

    /// Returns a listener and the connection that fills its accept queue. The kernel drops each
    /// further SYN.
    async fn create_silent_listener() -> (TcpListener, TcpStream) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
        let listener = socket.listen(0).unwrap();
        let queued = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        (listener, queued)
    }

    #[tokio::test]
    async fn next_address_is_tried_when_the_first_drops_connection_attempts() {
        let (silent, _queued) = create_silent_listener().await;
        let healthy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [&silent, &healthy].map(|listener| listener.local_addr().unwrap());
        let resolver = tower::service_fn(move |_| {
            std::future::ready(Ok::<_, Infallible>(addresses.into_iter()))
        });
        let connector = HttpConnector::new_with_resolver(resolver);
        let connect = configure_connector(connector, CONNECT_TIMEOUT)
            .oneshot(Uri::from_static("http://store.invalid"));
        let stream = tokio::time::timeout(MAX_ROUND_TRIP, connect).await.unwrap().unwrap();
        assert_eq!(stream.inner().peer_addr().unwrap(), addresses[1]);
    }

    #[tokio::test]
    async fn handshake_that_outlasts_the_timeout_succeeds_at_the_next_connect() {
        let (listener, _queued) = create_silent_listener().await;
        let uri: Uri = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        let connector = Connector::default();
        // Each accepted connection refills the queue, and the next retransmitted SYN is answered.
        let accept_slowly = async || {
            tokio::time::sleep(CONNECT_TIMEOUT * 3 / 2).await;
            listener.accept().await.unwrap();
        };
        assert!(connector.clone().oneshot(uri.clone()).await.is_err());
        accept_slowly().await;
        while connector.slow_links.lock().values().any(|link| link.is_being_measured) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let (result, ()) = tokio::join!(connector.clone().oneshot(uri), accept_slowly());
        result.unwrap();
    }

    #[tokio::test]
    async fn failed_measurement_keeps_the_timeout_of_a_slow_link() {
        // The socket is bound and does not listen, so it refuses connections.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
        let uri: Uri = format!("http://{}", socket.local_addr().unwrap()).parse().unwrap();
        let (connector, connect_timeout) = (Connector::default(), 3 * CONNECT_TIMEOUT);
        let link = SlowLink { connect_timeout, is_being_measured: true };
        connector.slow_links.lock().insert(get_destination(&uri), link);
        connector.clone().measure_link(get_destination(&uri)).await;
        assert_eq!(connector.get_connect_timeout(&uri), connect_timeout);
    }
}
