//! Joining a stream of the channel to a connection to the guest agent.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf, copy_bidirectional};
use tokio_util::compat::{Compat, FuturesAsyncReadCompatExt};

/// Copies both directions to their ends. Fails, without a shutdown of `agent`, if the host resets `stream`.
pub async fn relay_stream(
    stream: yamux::Stream,
    agent: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<()> {
    let mut stream = HostStream { stream: stream.compat(), is_write_closed: false };
    copy_bidirectional(&mut stream, agent).await.map(drop)
}

/// yamux reports a reset as an orderly end, but closes both directions at once.
struct HostStream {
    stream: Compat<yamux::Stream>,
    is_write_closed: bool,
}

impl AsyncRead for HostStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let is_end = buffer.filled().len() == previous_length;
        if is_end && !self.is_write_closed && self.stream.get_ref().is_closed() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for HostStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, data)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.is_write_closed = true;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "never simulated")]
mod tests {
    use std::future::poll_fn;
    use std::pin::pin;

    use futures::future::{Either, select};
    use futures::{AsyncWriteExt, StreamExt, stream};
    use tokio::io::{AsyncReadExt, duplex};

    use super::*;
    use crate::create_connection;

    #[tokio::test]
    async fn only_an_orderly_end_shuts_down_the_agent_connection() {
        for is_reset in [false, true] {
            let (host_port, guest_port) = duplex(1024);
            let mut host = create_connection(host_port, yamux::Mode::Client);
            let mut guest = create_connection(guest_port, yamux::Mode::Server);
            let mut sender = poll_fn(|it| host.poll_new_outbound(it)).await.unwrap();
            tokio::spawn(stream::poll_fn(move |it| host.poll_next_inbound(it)).count());
            sender.write_all(b"data").await.unwrap();
            let receiver = poll_fn(|it| guest.poll_next_inbound(it)).await.unwrap().unwrap();
            tokio::spawn(stream::poll_fn(move |it| guest.poll_next_inbound(it)).count());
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
}
