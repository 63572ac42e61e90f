//! Relaying a connection that has switched protocols, such as a WebSocket.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{self, Either};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use http::{StatusCode, header};
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use sandplane_runtime::{Request, Response, Runtime, UpgradeSocket};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio_util::sync::CancellationToken;

use crate::RequestLimit;

const BUFFER_BYTES: usize = 16 << 10;
/// How long the caller, and how long the next hop, may be silent after the other's direction has
/// ended. A server replies only once it has read the input, of which socket buffers hold megabytes.
const HALF_CLOSED_TIMEOUTS: [Duration; 2] = [Duration::from_secs(60), Duration::from_secs(900)];
const SOCKET_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The connection of a caller that has asked to switch protocols.
pub struct UpgradeRequest(OnUpgrade, Option<Arc<dyn UpgradeSocket>>);

impl UpgradeRequest {
    /// Returns `None` if `request` has no `Upgrade` header, or its connection cannot be upgraded.
    pub fn from_request(request: &Request) -> Option<Self> {
        request.headers().get(header::UPGRADE)?;
        request
            .extensions()
            .get()
            .cloned()
            .map(|upgrade| Self(upgrade, request.extensions().get().cloned()))
    }

    /// Returns a tunnel if the next hop's `response` accepts the upgrade.
    pub fn into_tunnel(self, response: &mut Response) -> Option<Tunnel> {
        (response.status() == StatusCode::SWITCHING_PROTOCOLS).then(|| Tunnel {
            caller: self.0,
            sockets: [self.1, response.extensions_mut().remove()],
            next_hop: hyper::upgrade::on(response),
        })
    }
}

/// Two connections that switch protocols once the caller has received the response.
pub struct Tunnel {
    caller: OnUpgrade,
    next_hop: OnUpgrade,
    /// Those of `caller` and `next_hop`, if they are TCP connections.
    sockets: [Option<Arc<dyn UpgradeSocket>>; 2],
}

impl Tunnel {
    /// Copies bytes until both sides have closed their sending direction, until either connection is
    /// lost, or until `may_forward` refuses a chunk. It is called after each read and before the
    /// matching write.
    ///
    /// A half-closed tunnel also ends if one of `limits` needs its permit. A receiver whose direction
    /// has not ended gets a reset.
    pub async fn relay(
        self,
        runtime: Runtime,
        limits: Vec<RequestLimit>,
        may_forward: impl Fn() -> bool,
    ) {
        if let Err(error) = self.sockets.iter().flatten().try_for_each(|it| it.require_shutdown()) {
            tracing::warn!(%error, "cannot set SO_LINGER");
        }
        let (caller, next_hop) = match future::try_join(self.caller, self.next_hop).await {
            Ok(connections) => connections,
            Err(error) => return tracing::debug!(%error, "connection upgrade failed"),
        };
        let streams = [caller, next_hop].map(TokioIo::new);
        let start_timer = |sender: usize| {
            let receiver = self.sockets[1 - sender].as_deref();
            wait_while_half_closed(&runtime, &limits, receiver, HALF_CLOSED_TIMEOUTS[sender])
        };
        if let Err(error) = relay_streams(streams, may_forward, start_timer).await {
            tracing::debug!(%error, "tunnel failed");
        }
    }
}

/// A `receiver` that has closed its whole connection looks half-closed until a keepalive probe fails.
async fn wait_while_half_closed(
    runtime: &Runtime,
    limits: &[RequestLimit],
    receiver: Option<&dyn UpgradeSocket>,
    timeout: Duration,
) {
    let wait_for_error = async {
        while receiver.and_then(UpgradeSocket::take_error).is_none() {
            runtime.sleep(SOCKET_POLL_INTERVAL).await;
        }
    };
    let mut events =
        FuturesUnordered::from_iter(limits.iter().map(|it| it.wait_for_reclaim().boxed()));
    events.push(wait_for_error.boxed());
    runtime.timeout(timeout, events.next()).await.ok();
}

/// `start_timer` gets the index of the stream whose direction is still open.
async fn relay_streams<T: Future<Output = ()>>(
    streams: [impl AsyncRead + AsyncWrite; 2],
    may_forward: impl Fn() -> bool,
    start_timer: impl Fn(usize) -> T,
) -> io::Result<()> {
    let [(first_reader, first_writer), (second_reader, second_writer)] =
        streams.map(tokio::io::split);
    let half_close = CancellationToken::new();
    // A write can consume the error of a reset, after which a read reports an orderly end.
    let was_reset = [false; 2].map(AtomicBool::new);
    let copy_direction = async |sender: usize, mut reader, mut writer| {
        let mut buffer = vec![0; BUFFER_BYTES];
        let resets = [&was_reset[sender], &was_reset[1 - sender]];
        loop {
            let copy =
                pin!(copy_chunk(&mut reader, &mut writer, &mut buffer, &may_forward, resets));
            let timer = pin!(half_close.cancelled().then(|()| start_timer(sender)));
            let Either::Left((is_open, _)) = future::select(copy, timer).await else {
                return Err(io::ErrorKind::TimedOut.into());
            };
            if !is_open? {
                half_close.cancel();
                return Ok(());
            }
        }
    };
    let upstream = copy_direction(0, first_reader, second_writer);
    future::try_join(upstream, copy_direction(1, second_reader, first_writer)).await.map(drop)
}

/// Returns whether the direction is still open. A failed write ends only this direction, because
/// the other can still hold what its sender wrote before it closed.
async fn copy_chunk<S: AsyncRead + AsyncWrite>(
    reader: &mut ReadHalf<S>,
    writer: &mut WriteHalf<S>,
    buffer: &mut [u8],
    may_forward: impl Fn() -> bool,
    [was_reader_reset, was_writer_reset]: [&AtomicBool; 2],
) -> io::Result<bool> {
    let length = reader.read(buffer).await?;
    if !may_forward() {
        return Err(io::Error::other("the VM has stopped serving"));
    }
    if length == 0 {
        if was_reader_reset.load(Ordering::Relaxed) {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        writer.shutdown().await.ok();
        return Ok(false);
    }
    let write = async {
        writer.write_all(&buffer[..length]).await?;
        writer.flush().await
    };
    let Err(error) = write.await else { return Ok(true) };
    // A reset that follows an orderly end gives `BrokenPipe`.
    was_writer_reset.store(error.kind() != io::ErrorKind::BrokenPipe, Ordering::Relaxed);
    Ok(false)
}

#[cfg(test)]
mod tests {
    use tokio::io::{DuplexStream, duplex};

    use super::*;

    const DATA_BYTES: usize = 8 * BUFFER_BYTES;

    /// Returns the ends of a tunnel, and its relay.
    fn create_tunnel<T: Future<Output = ()>>(
        start_timer: impl Fn() -> T,
    ) -> ([DuplexStream; 2], impl Future<Output = io::Result<()>>) {
        let [(first, first_hop), (second, second_hop)] = [(); 2].map(|()| duplex(DATA_BYTES));
        ([first, second], relay_streams([first_hop, second_hop], || true, move |_| start_timer()))
    }

    #[test]
    fn reply_follows_the_end_of_the_request() {
        let ([mut client, mut server], relay) = create_tunnel(future::pending);
        let exchange = async {
            client.write_all(b"request").await?;
            client.shutdown().await?;
            let mut text = String::new();
            server.read_to_string(&mut text).await?;
            server.write_all(b", reply").await?;
            drop(server);
            client.read_to_string(&mut text).await.map(|_| text)
        };
        let (text, ()) = futures::executor::block_on(future::try_join(exchange, relay)).unwrap();
        assert_eq!(text, "request, reply");
    }

    #[test]
    fn failed_write_discards_no_data_of_the_other_direction() {
        let ([mut client, mut server], relay) = create_tunnel(future::pending);
        let exchange = async {
            client.write_all(b"progress").await?;
            server.write_all(&[0; DATA_BYTES]).await?;
            drop(server);
            client.read_to_end(&mut Vec::new()).await
        };
        let (length, ()) = futures::executor::block_on(future::try_join(exchange, relay)).unwrap();
        assert_eq!(length, DATA_BYTES);
    }

    #[test]
    fn only_a_half_closed_tunnel_times_out() {
        let ([mut client, _server], relay) = create_tunnel(|| future::ready(()));
        let mut relay = pin!(relay);
        assert!(relay.as_mut().now_or_never().is_none());
        client.shutdown().now_or_never().unwrap().unwrap();
        let error = futures::executor::block_on(relay).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
    }
}
