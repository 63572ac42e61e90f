//! Relaying a connection that has switched protocols, such as a WebSocket.

use std::io;
use std::pin::pin;

use futures::future;
use http::{StatusCode, header};
use hyper::upgrade::{OnUpgrade, Upgraded};
use hyper_util::rt::TokioIo;
use sandplane_runtime::{Request, Response};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};

const BUFFER_BYTES: usize = 16 << 10;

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
    /// Copies bytes in both directions until either side closes, or until `may_forward` refuses a
    /// chunk. It is called after each read and before the matching write.
    pub async fn relay(self, may_forward: impl Fn() -> bool) {
        let (caller, next_hop) = match future::try_join(self.caller, self.next_hop).await {
            Ok(connections) => connections,
            Err(error) => return tracing::debug!(%error, "connection upgrade failed"),
        };
        let (caller_reader, caller_writer) = tokio::io::split(TokioIo::new(caller));
        let (next_hop_reader, next_hop_writer) = tokio::io::split(TokioIo::new(next_hop));
        let upstream = pin!(copy_chunks(caller_reader, next_hop_writer, &may_forward));
        let downstream = pin!(copy_chunks(next_hop_reader, caller_writer, &may_forward));
        if let (Err(error), _) = future::select(upstream, downstream).await.factor_first() {
            tracing::debug!(%error, "tunnel failed");
        }
    }
}

async fn copy_chunks(
    mut reader: ReadHalf<TokioIo<Upgraded>>,
    mut writer: WriteHalf<TokioIo<Upgraded>>,
    may_forward: impl Fn() -> bool,
) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_BYTES];
    loop {
        let length = reader.read(&mut buffer).await?;
        if length == 0 || !may_forward() {
            return writer.shutdown().await;
        }
        writer.write_all(&buffer[..length]).await?;
        writer.flush().await?;
    }
}
