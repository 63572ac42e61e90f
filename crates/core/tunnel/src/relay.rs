//! Copying both directions of a tunnel, and forwarding how each ends.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{self, Either};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::sync::CancellationToken;

use crate::UpgradeSocket;
use crate::framing::{Chunk, ChunkReader, ChunkWriter, Framing, split_stream};

/// Also how long the data that preceded a reset may take to reach its receiver.
const ERROR_POLL_INTERVAL: Duration = Duration::from_secs(1);
const ACKNOWLEDGEMENT_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// One of the two connections of a relay.
pub struct Endpoint<S> {
    /// The connection.
    pub stream: S,
    /// The socket of `stream`, if that is a TCP connection.
    pub socket: Option<Arc<dyn UpgradeSocket>>,
}

/// What a relay waits for after an endpoint has ended its direction or was lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// Data from the endpoint with this index.
    Read(usize),
    /// An endpoint that does not read.
    Write,
    /// The delivery of the data in transit, after both directions have ended.
    Close,
}

/// The clock and the timeouts of a relay.
pub trait RelayTimer: Sync {
    /// Completes after `duration`.
    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send;

    /// Completes when `wait` has lasted too long, which aborts the tunnel.
    fn wait_for_timeout(&self, wait: Wait) -> impl Future<Output = ()> + Send;
}

struct Peer {
    socket: Option<Arc<dyn UpgradeSocket>>,
    /// Whether its orderly end was read.
    has_ended: AtomicBool,
    /// A write or a poll can consume the error of a reset, after which a read reports an orderly end.
    was_reset: AtomicBool,
    /// Cancelled once it receives nothing more.
    loss: CancellationToken,
}

struct Relay<'a, T, F> {
    peers: [Peer; 2],
    half_close: CancellationToken,
    timer: &'a T,
    may_forward: F,
}

/// Copies bytes until both directions have ended and their data is delivered, until an endpoint is
/// reset, or until `may_forward` refuses a chunk. It is called after each read and before the
/// matching write.
///
/// `framing` applies to the second endpoint. After an error, a receiver whose input has not ended
/// gets no shutdown: see [`UpgradeSocket::require_shutdown`].
pub async fn relay_endpoints<S: AsyncRead + AsyncWrite>(
    endpoints: [Endpoint<S>; 2],
    framing: Framing,
    timer: &impl RelayTimer,
    may_forward: impl Fn() -> bool,
) -> io::Result<()> {
    let peers = endpoints.each_ref().map(|endpoint| Peer {
        socket: endpoint.socket.clone(),
        has_ended: AtomicBool::new(false),
        was_reset: AtomicBool::new(false),
        loss: CancellationToken::new(),
    });
    let [first_stream, second_stream] = endpoints.map(|endpoint| endpoint.stream);
    let (mut first_reader, mut first_writer) = split_stream(first_stream, Framing::Plain);
    let (mut reader, mut writer) = split_stream(second_stream, framing);
    let relay = Relay { peers, half_close: CancellationToken::new(), timer, may_forward };
    let transfer = async {
        let ends = [(); 2].map(|()| CancellationToken::new());
        let directions = future::try_join(
            relay.copy_direction(0, &mut first_reader, &mut writer, &ends),
            relay.copy_direction(1, &mut reader, &mut first_writer, &ends),
        );
        directions.await?;
        relay.linger(0, &mut first_reader).await?;
        if framing == Framing::Plain { relay.linger(1, &mut reader).await } else { Ok(()) }
    };
    let result = select_first(transfer, relay.wait_for_reset().map(Err)).await;
    drop((first_reader, first_writer, relay));
    // The agent's shutdown follows its data, which a reset of its connection would discard.
    if framing == Framing::Agent || (framing == Framing::Host && result.is_ok()) {
        let announcement = writer.announce_close().then(|_| future::pending());
        let close = select_first(reader.discard_input(), announcement);
        select_first(close, timer.wait_for_timeout(Wait::Close)).await;
    }
    result
}

async fn select_first<T>(first: impl Future<Output = T>, second: impl Future<Output = T>) -> T {
    match future::select(pin!(first), pin!(second)).await {
        Either::Left((output, _)) | Either::Right((output, _)) => output,
    }
}

impl<T: RelayTimer, F: Fn() -> bool> Relay<'_, T, F> {
    /// The loss of the receiver ends only this direction, because the other can still hold what that
    /// endpoint sent before it closed. Completes after both `ends` are cancelled.
    async fn copy_direction<S: AsyncRead + AsyncWrite>(
        &self,
        sender: usize,
        reader: &mut ChunkReader<S>,
        writer: &mut ChunkWriter<S>,
        ends: &[CancellationToken; 2],
    ) -> io::Result<()> {
        let receiver_loss = self.peers[1 - sender].loss.cancelled().map(Ok);
        select_first(receiver_loss, self.copy_chunks(sender, reader, writer)).await?;
        self.half_close.cancel();
        ends[sender].cancel();
        let watch_sender = async {
            if self.peers[sender].has_ended.load(Ordering::Relaxed) {
                reader.wait_for_close().await;
                self.peers[sender].loss.cancel();
            }
            future::pending().await
        };
        select_first(ends[1 - sender].cancelled(), watch_sender).await;
        Ok(())
    }

    async fn copy_chunks<S: AsyncRead + AsyncWrite>(
        &self,
        sender: usize,
        reader: &mut ChunkReader<S>,
        writer: &mut ChunkWriter<S>,
    ) -> io::Result<()> {
        let (peer, mut chunk) = (&self.peers[sender], Chunk::new());
        while !peer.has_ended.load(Ordering::Relaxed) {
            let result = self.limit_wait(Wait::Read(sender), reader.read_chunk(&mut chunk)).await?;
            if !(self.may_forward)() {
                return Err(io::Error::other("the VM has stopped serving"));
            }
            if result.is_err() || (chunk.is_empty() && peer.was_reset.load(Ordering::Relaxed)) {
                peer.was_reset.store(true, Ordering::Relaxed);
                self.wait_for_acknowledgement(1 - sender).await;
                return result.and(Err(io::ErrorKind::ConnectionReset.into()));
            }
            peer.has_ended.store(chunk.is_empty(), Ordering::Relaxed);
            if chunk.is_empty() {
                // The write of the end can block too.
                self.half_close.cancel();
            }
            if let Err(error) = self.limit_wait(Wait::Write, writer.write_chunk(&mut chunk)).await?
            {
                self.record_error(1 - sender, &error);
                break;
            }
        }
        Ok(())
    }

    async fn limit_wait<O>(&self, wait: Wait, operation: impl Future<Output = O>) -> io::Result<O> {
        let timeout = self.half_close.cancelled().then(|()| self.timer.wait_for_timeout(wait));
        select_first(operation.map(Ok), timeout.map(|()| Err(io::ErrorKind::TimedOut.into()))).await
    }

    fn record_error(&self, index: usize, error: &io::Error) {
        let peer = &self.peers[index];
        // A failed shutdown consumes no error, so the cause of `NotConnected` is still to be seen.
        // A reset that follows an orderly end gives `BrokenPipe`, also before that end is read.
        let is_reset =
            !matches!(error.kind(), io::ErrorKind::BrokenPipe | io::ErrorKind::NotConnected);
        if is_reset && !peer.has_ended.load(Ordering::Relaxed) {
            peer.was_reset.store(true, Ordering::Relaxed);
        }
        peer.loss.cancel();
        self.half_close.cancel();
    }

    /// Nothing else notices the loss of an endpoint while its direction is blocked or has ended.
    async fn wait_for_reset(&self) -> io::Error {
        loop {
            let was_reset = self.peers.iter().any(|it| it.was_reset.load(Ordering::Relaxed));
            self.timer.sleep(ERROR_POLL_INTERVAL).await;
            if was_reset {
                return io::ErrorKind::ConnectionReset.into();
            }
            for (index, peer) in self.peers.iter().enumerate() {
                if let Some(error) = peer.socket.as_ref().and_then(|it| it.take_error()) {
                    self.record_error(index, &error);
                }
            }
        }
    }

    async fn wait_for_acknowledgement(&self, index: usize) {
        let Peer { socket, loss, .. } = &self.peers[index];
        while !loss.is_cancelled() && socket.as_ref().is_some_and(|it| it.has_unacknowledged_data())
        {
            self.timer.sleep(ACKNOWLEDGEMENT_POLL_INTERVAL).await;
        }
    }

    /// Delays the close of an endpoint that can still send, because its data would cause a reset.
    async fn linger(
        &self,
        index: usize,
        reader: &mut ChunkReader<impl AsyncRead>,
    ) -> io::Result<()> {
        if self.peers[index].has_ended.load(Ordering::Relaxed) {
            return Ok(());
        }
        // After the end of the input the kernel delivers the remaining data by itself.
        let wait = select_first(self.wait_for_acknowledgement(index), reader.discard_input());
        self.limit_wait(Wait::Close, wait).await
    }
}
