//! Relaying a connection that has switched protocols, such as a WebSocket.

use std::io;
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{self, Either};
use http::{StatusCode, header};
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use sandplane_runtime::{Request, Response, Runtime};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio_util::sync::CancellationToken;

const BUFFER_BYTES: usize = 16 << 10;
/// Once one direction has ended, the other ends if it copies nothing for this long. A caller that has
/// closed its whole connection looks the same, and must not keep a VM running.
const HALF_CLOSED_TIMEOUT: Duration = Duration::from_secs(60);

/// The connection of a caller that has asked to switch protocols.
pub struct UpgradeRequest(OnUpgrade);

impl UpgradeRequest {
    /// Returns `None` if `request` has no `Upgrade` header, or its connection cannot be upgraded.
    pub fn from_request(request: &Request) -> Option<Self> {
        request.headers().get(header::UPGRADE)?;
        request.extensions().get().cloned().map(Self)
    }

    /// Returns a tunnel if the next hop's `response` accepts the upgrade.
    pub fn into_tunnel(self, response: &mut Response) -> Option<Tunnel> {
        (response.status() == StatusCode::SWITCHING_PROTOCOLS)
            .then(|| Tunnel { caller: self.0, next_hop: hyper::upgrade::on(response) })
    }
}

/// Two connections that switch protocols once the caller has received the response.
pub struct Tunnel {
    caller: OnUpgrade,
    next_hop: OnUpgrade,
}

impl Tunnel {
    /// Copies bytes until both sides have closed their sending direction, until either connection is
    /// lost, or until `may_forward` refuses a chunk. It is called after each read and before the
    /// matching write.
    pub async fn relay(self, runtime: Runtime, may_forward: impl Fn() -> bool) {
        let (caller, next_hop) = match future::try_join(self.caller, self.next_hop).await {
            Ok(connections) => connections,
            Err(error) => return tracing::debug!(%error, "connection upgrade failed"),
        };
        let streams = [caller, next_hop].map(TokioIo::new);
        let start_timer = || runtime.sleep(HALF_CLOSED_TIMEOUT);
        if let Err(error) = relay_streams(streams, may_forward, start_timer).await {
            tracing::debug!(%error, "tunnel failed");
        }
    }
}

async fn relay_streams<T: Future<Output = ()>>(
    streams: [impl AsyncRead + AsyncWrite; 2],
    may_forward: impl Fn() -> bool,
    start_timer: impl Fn() -> T,
) -> io::Result<()> {
    let [(first_reader, first_writer), (second_reader, second_writer)] =
        streams.map(tokio::io::split);
    let half_close = CancellationToken::new();
    let copy_direction = async |mut reader, mut writer| {
        let mut buffer = vec![0; BUFFER_BYTES];
        loop {
            let copy = pin!(copy_chunk(&mut reader, &mut writer, &mut buffer, &may_forward));
            let timer = pin!(half_close.cancelled().then(|()| start_timer()));
            let Either::Left((is_open, _)) = future::select(copy, timer).await else {
                return Err(io::ErrorKind::TimedOut.into());
            };
            if !is_open? {
                half_close.cancel();
                return Ok(());
            }
        }
    };
    let upstream = copy_direction(first_reader, second_writer);
    future::try_join(upstream, copy_direction(second_reader, first_writer)).await.map(drop)
}

/// Returns whether the direction is still open. A failed write ends only this direction, because
/// the other can still hold what its sender wrote before it closed.
async fn copy_chunk<S: AsyncRead + AsyncWrite>(
    reader: &mut ReadHalf<S>,
    writer: &mut WriteHalf<S>,
    buffer: &mut [u8],
    may_forward: impl Fn() -> bool,
) -> io::Result<bool> {
    let length = reader.read(buffer).await?;
    if !may_forward() {
        return Err(io::Error::other("the VM has stopped serving"));
    }
    if length == 0 {
        writer.shutdown().await.ok();
        return Ok(false);
    }
    Ok(writer.write_all(&buffer[..length]).await.is_ok() && writer.flush().await.is_ok())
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
        ([first, second], relay_streams([first_hop, second_hop], || true, start_timer))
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
