//! Joining a stream of the channel to a connection to the guest agent.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf, copy_bidirectional_with_sizes};
use tokio_util::compat::{Compat, FuturesAsyncReadCompatExt};

use crate::FRAME_BODY_BYTES;

const RESET_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Copies both directions to their ends. Fails, without a shutdown of `agent`, if the host resets `stream`.
#[allow(clippy::disallowed_methods, reason = "never simulated")]
pub async fn relay_stream(
    stream: yamux::Stream,
    agent: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<()> {
    let state = Mutex::new(StreamState { stream: stream.compat(), is_write_closed: false });
    let mut stream = HostStream(&state);
    let mut copy =
        pin!(copy_bidirectional_with_sizes(&mut stream, agent, FRAME_BODY_BYTES, FRAME_BODY_BYTES));
    // No read sees the reset while `agent` does not read.
    while !state.lock().is_reset() {
        if let Ok(result) = tokio::time::timeout(RESET_POLL_INTERVAL, &mut copy).await {
            return result.map(drop);
        }
    }
    Err(io::ErrorKind::ConnectionReset.into())
}

struct StreamState {
    stream: Compat<yamux::Stream>,
    is_write_closed: bool,
}

impl StreamState {
    /// yamux reports a reset as an orderly end, but closes both directions at once.
    fn is_reset(&self) -> bool {
        !self.is_write_closed && self.stream.get_ref().is_closed()
    }
}

struct HostStream<'a>(&'a Mutex<StreamState>);

impl AsyncRead for HostStream<'_> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (mut state, previous_length) = (self.0.lock(), buffer.filled().len());
        ready!(Pin::new(&mut state.stream).poll_read(context, buffer))?;
        if buffer.filled().len() == previous_length && state.is_reset() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for HostStream<'_> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0.lock().stream).poll_write(context, data)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        state.is_write_closed = true;
        Pin::new(&mut state.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "never simulated")]
mod tests {
    use std::future::poll_fn;

    use futures::future::{Either, select};
    use futures::{AsyncWriteExt, StreamExt, stream};
    use tokio::io::{AsyncReadExt, duplex};

    use super::*;
    use crate::create_connection;

    /// Returns the host's and the guest's end of a stream that holds four bytes.
    async fn open_stream() -> (yamux::Stream, yamux::Stream) {
        let (host_port, guest_port) = duplex(1024);
        let mut host = create_connection(host_port, yamux::Mode::Client);
        let mut guest = create_connection(guest_port, yamux::Mode::Server);
        let mut sender = poll_fn(|it| host.poll_new_outbound(it)).await.unwrap();
        tokio::spawn(stream::poll_fn(move |it| host.poll_next_inbound(it)).count());
        sender.write_all(b"data").await.unwrap();
        let receiver = poll_fn(|it| guest.poll_next_inbound(it)).await.unwrap().unwrap();
        tokio::spawn(stream::poll_fn(move |it| guest.poll_next_inbound(it)).count());
        (sender, receiver)
    }

    #[tokio::test]
    async fn only_an_orderly_end_shuts_down_the_agent_connection() {
        for is_reset in [false, true] {
            let (mut sender, receiver) = open_stream().await;
            if !is_reset {
                sender.close().await.unwrap();
            }
            drop(sender);

            let (mut connection, mut agent) = duplex(1024);
            let mut data = Vec::new();
            let read = pin!(agent.read_to_end(&mut data));
            let relay = pin!(relay_stream(receiver, &mut connection));
            let is_shut_down = matches!(select(read, relay).await, Either::Left((Ok(_), _)));
            assert_eq!(is_shut_down, !is_reset);
        }
    }

    #[tokio::test]
    async fn reset_ends_a_relay_whose_agent_does_not_read() {
        let (mut sender, receiver) = open_stream().await;
        // More than the relay reads ahead.
        sender.write_all(&[0; 64 << 10]).await.unwrap();
        drop(sender);
        let (mut connection, _agent) = duplex(1);
        let relay = relay_stream(receiver, &mut connection);
        let result = tokio::time::timeout(30 * RESET_POLL_INTERVAL, relay).await.unwrap();
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    }
}
