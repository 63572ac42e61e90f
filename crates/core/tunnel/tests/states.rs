//! The rows of `journal/tunnel-states.md`, on the relays of a proxy, a host and a guest agent.

#![allow(clippy::disallowed_methods, clippy::unwrap_used, reason = "tests on real sockets")]

use std::io::ErrorKind;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use futures::future;
use sandplane_tunnel::{
    Endpoint, Framing, RelayTimer, UpgradeSocket, Wait, count_unacknowledged_bytes, relay_endpoints,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

const TEST_TIMEOUT: Duration = Duration::from_secs(60);
/// Several of the relays' poll intervals, which [`TestTimer`] shortens.
const SETTLING_DELAY: Duration = Duration::from_millis(200);
const SOCKET_BUFFER_BYTES: u32 = 64 << 10;
/// More than a receiver's socket holds, and less than all hops do.
const DATA_BYTES: usize = 300_000;

/// Every timeout expires when the token is cancelled.
struct TestTimer(CancellationToken);

impl RelayTimer for TestTimer {
    async fn sleep(&self, duration: Duration) {
        sleep(duration / 20).await;
    }

    async fn wait_for_timeout(&self, _: Wait) {
        self.0.cancelled().await;
    }
}

/// Clears `SO_LINGER` once its stream is shut down, as the product's streams do.
struct TestSocket(std::net::TcpStream);

impl UpgradeSocket for TestSocket {
    fn require_shutdown(&self) -> std::io::Result<()> {
        self.0.require_shutdown()
    }

    fn take_error(&self) -> Option<std::io::Error> {
        UpgradeSocket::take_error(&self.0)
    }

    fn has_unacknowledged_data(&self) -> bool {
        self.0.has_unacknowledged_data()
    }
}

impl Drop for TestSocket {
    fn drop(&mut self) {
        if rustix::net::send(&self.0, &[], rustix::net::SendFlags::NOSIGNAL).is_err() {
            rustix::net::sockopt::set_socket_linger(&self.0, None).unwrap();
        }
    }
}

struct Tunnel {
    /// Those of the proxy, the host and the agent.
    relays: Vec<JoinHandle<()>>,
    /// Those of the proxy and the host.
    timeouts: CancellationToken,
    /// Whether the first stream of a check is the server.
    is_reversed: bool,
}

impl Tunnel {
    async fn wait_for_relays(self) {
        future::join_all(self.relays).await;
    }
}

async fn connect_sockets() -> (TcpStream, TcpStream) {
    let [listener, client] = [(); 2].map(|()| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES).unwrap();
        socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES).unwrap();
        socket.set_nodelay(true).unwrap();
        socket
    });
    listener.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = listener.listen(1).unwrap();
    let client = client.connect(listener.local_addr().unwrap()).await.unwrap();
    (client, listener.accept().await.unwrap().0)
}

fn create_endpoint(stream: TcpStream) -> Endpoint<TcpStream> {
    let socket = TestSocket(stream.as_fd().try_clone_to_owned().unwrap().into());
    socket.require_shutdown().unwrap();
    Endpoint { stream, socket: Some(Arc::new(socket)) }
}

/// Runs `check` with the client and the server as its streams, in both orders.
async fn check_both_sides(check: impl AsyncFn(TcpStream, TcpStream, Tunnel)) {
    for is_reversed in [false, true] {
        let (client, proxy_caller) = connect_sockets().await;
        let (proxy_next_hop, host_caller) = connect_sockets().await;
        let (host_next_hop, agent_caller) = connect_sockets().await;
        let (agent_server, server) = connect_sockets().await;
        // As on the real hops, the host's close discards data in transit, and it cannot poll for errors.
        host_next_hop.set_zero_linger().unwrap();
        let host_next_hop = Endpoint { stream: host_next_hop, socket: None };
        let timeouts = CancellationToken::new();
        let relays = [
            (proxy_caller, create_endpoint(proxy_next_hop), Framing::Plain, timeouts.clone()),
            (host_caller, host_next_hop, Framing::Host, timeouts.clone()),
            (agent_server, create_endpoint(agent_caller), Framing::Agent, CancellationToken::new()),
        ];
        let relays = relays.map(|(first, second, framing, timeouts)| {
            let endpoints = [create_endpoint(first), second];
            tokio::spawn(async move {
                relay_endpoints(endpoints, framing, &TestTimer(timeouts), || true).await.ok();
            })
        });
        let (first, second) = if is_reversed { (server, client) } else { (client, server) };
        let tunnel = Tunnel { relays: relays.into(), timeouts, is_reversed };
        let result = timeout(TEST_TIMEOUT, check(first, second, tunnel));
        assert!(result.await.is_ok(), "timeout with is_reversed = {is_reversed}");
    }
}

fn create_data(byte_count: usize) -> Vec<u8> {
    (0..byte_count).map(|index| (index % 251) as u8).collect()
}

/// Returns the data, and the error that ended it.
async fn read_to_end(stream: &mut TcpStream) -> (Vec<u8>, Option<ErrorKind>) {
    let mut data = Vec::new();
    let error = stream.read_to_end(&mut data).await.err();
    (data, error.map(|error| error.kind()))
}

/// Lets the relays finish one after the other, while later hops still hold data.
async fn read_slowly(stream: &mut (impl AsyncRead + Unpin)) -> Vec<u8> {
    let mut data = Vec::new();
    while stream.take(16 << 10).read_to_end(&mut data).await.unwrap() > 0 {
        sleep(SETTLING_DELAY / 8).await;
    }
    data
}

async fn expect_complete_data(stream: &mut TcpStream, expected: &[u8]) {
    let (data, error) = read_to_end(stream).await;
    assert_eq!((data.len(), error), (expected.len(), None));
    assert!(data == expected, "the data has changed");
}

/// Returns the number of bytes written.
async fn write_until_blocked(stream: &mut TcpStream) -> usize {
    let mut byte_count = 0;
    while let Ok(result) = timeout(SETTLING_DELAY, stream.write(&[0; 1 << 16])).await {
        byte_count += result.unwrap();
    }
    byte_count
}

async fn close_after_acknowledgement(mut stream: TcpStream, data: &[u8]) {
    stream.write_all(data).await.unwrap();
    stream.shutdown().await.unwrap();
    while count_unacknowledged_bytes(&stream) > 0 {
        sleep(Duration::from_millis(5)).await;
    }
}

fn reset_connection(stream: TcpStream) {
    stream.set_zero_linger().unwrap();
}

#[tokio::test]
async fn blocked_tunnel_stays_open() {
    check_both_sides(async |mut sender, mut receiver, tunnel| {
        tunnel.timeouts.cancel();
        let mut data = vec![0; write_until_blocked(&mut sender).await];
        receiver.read_exact(&mut data).await.unwrap();
        assert!(!tunnel.relays.iter().any(JoinHandle::is_finished));
    })
    .await;
}

#[tokio::test]
async fn reply_follows_the_end_of_the_request() {
    check_both_sides(async |mut sender, mut receiver, tunnel| {
        sender.write_all(b"request").await.unwrap();
        sender.shutdown().await.unwrap();
        expect_complete_data(&mut receiver, b"request").await;
        sleep(SETTLING_DELAY).await;
        receiver.write_all(b"reply").await.unwrap();
        drop(receiver);
        expect_complete_data(&mut sender, b"reply").await;
        tunnel.wait_for_relays().await;
    })
    .await;
}

#[tokio::test]
async fn timeout_of_a_half_closed_tunnel_ends_every_relay() {
    check_both_sides(async |mut sender, mut receiver, tunnel| {
        sender.shutdown().await.unwrap();
        expect_complete_data(&mut receiver, b"").await;
        tunnel.timeouts.cancel();
        assert_eq!(read_to_end(&mut sender).await.1, Some(ErrorKind::ConnectionReset));
        tunnel.wait_for_relays().await;
    })
    .await;
}

#[tokio::test]
async fn complete_data_waits_for_a_blocked_receiver() {
    check_both_sides(async |mut receiver, mut sender, tunnel| {
        receiver.shutdown().await.unwrap();
        expect_complete_data(&mut sender, b"").await;
        let expected_count = write_until_blocked(&mut sender).await;
        drop(sender);
        assert_eq!(read_slowly(&mut receiver).await.len(), expected_count);
        tunnel.wait_for_relays().await;
    })
    .await;
}

#[tokio::test]
async fn closed_sender_loses_no_data_and_fails_later_writes() {
    check_both_sides(async |sender, mut receiver, tunnel| {
        let data = create_data(DATA_BYTES);
        close_after_acknowledgement(sender, &data).await;
        let (mut reader, mut writer) = receiver.split();
        let write_until_error = async {
            while writer.write_u8(0).await.is_ok() {
                sleep(Duration::from_millis(5)).await;
            }
        };
        let (received, ()) = future::join(read_slowly(&mut reader), write_until_error).await;
        assert_eq!(received.len(), DATA_BYTES);
        assert!(received == data, "the data has changed");
        tunnel.wait_for_relays().await;
    })
    .await;
}

#[tokio::test]
async fn timeout_ends_the_wait_for_a_blocked_receiver() {
    check_both_sides(async |sender, mut receiver, mut tunnel| {
        close_after_acknowledgement(sender, &create_data(DATA_BYTES)).await;
        tunnel.timeouts.cancel();
        // The agent has no such timeout, and holds no request of the host.
        tunnel.relays.pop();
        // The writes replace the keepalive probes that reveal a closed socket.
        let mut error = None;
        while !tunnel.relays.iter().all(JoinHandle::is_finished) {
            error = error.or(receiver.write_u8(0).await.err().map(|error| error.kind()));
            sleep(Duration::from_millis(5)).await;
        }
        let (data, read_error) = read_to_end(&mut receiver).await;
        let is_reset = [error, read_error].contains(&Some(ErrorKind::ConnectionReset));
        assert!(is_reset || data.len() == DATA_BYTES, "EOF after {} bytes", data.len());
    })
    .await;
}

#[tokio::test]
async fn reset_follows_the_data() {
    check_both_sides(async |mut sender, mut receiver, tunnel| {
        sender.write_all(b"data").await.unwrap();
        reset_connection(sender);
        let expected = (b"data".to_vec(), Some(ErrorKind::ConnectionReset));
        assert_eq!(read_to_end(&mut receiver).await, expected);
        tunnel.wait_for_relays().await;
    })
    .await;
}

#[tokio::test]
async fn reset_reaches_a_half_closed_receiver() {
    check_both_sides(async |mut sender, mut receiver, tunnel| {
        receiver.shutdown().await.unwrap();
        expect_complete_data(&mut sender, b"").await;
        sender.write_all(b"data").await.unwrap();
        reset_connection(sender);
        assert_eq!(read_to_end(&mut receiver).await.1, Some(ErrorKind::ConnectionReset));
        tunnel.wait_for_relays().await;
    })
    .await;
}

#[tokio::test]
async fn reset_passes_blocked_data() {
    check_both_sides(async |mut sender, mut receiver, mut tunnel| {
        write_until_blocked(&mut sender).await;
        reset_connection(sender);
        // The reset of a server waits behind its data, which a proxy holds for `--client-timeout`.
        if !tunnel.is_reversed {
            future::join_all(tunnel.relays.drain(..)).await;
        }
        assert_eq!(read_to_end(&mut receiver).await.1, Some(ErrorKind::ConnectionReset));
        tunnel.wait_for_relays().await;
    })
    .await;
}

#[tokio::test]
async fn lost_relay_resets_both_sides() {
    for index in 0..3 {
        for is_half_closed in [false, true] {
            check_both_sides(async |mut first, mut second, tunnel| {
                if is_half_closed {
                    first.shutdown().await.unwrap();
                    expect_complete_data(&mut second, b"").await;
                }
                tunnel.relays[index].abort();
                assert_eq!(read_to_end(&mut first).await.1, Some(ErrorKind::ConnectionReset));
                if !is_half_closed {
                    assert_eq!(read_to_end(&mut second).await.1, Some(ErrorKind::ConnectionReset));
                }
                // The close of a connection that was shut down sends nothing.
                tunnel.timeouts.cancel();
                tunnel.wait_for_relays().await;
            })
            .await;
        }
    }
}
