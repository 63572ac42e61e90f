//! Connections whose unread requests end with their run.
//!
//! The guest's init resets all connections of a run before it admits a request of the next one.
//! Linux still delivers the bytes that preceded a reset, so a busy agent would apply a request that
//! a freeze has cut, after the writes of a later run.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll};

use axum::serve::Listener;
use tokio::io::{AsyncRead, Join, ReadBuf};
use tokio::net::TcpListener;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

/// Accepts connections from which nothing can be read after a reset.
pub struct AgentListener(pub TcpListener);

/// The reading half of an [`AgentListener`]'s connection.
pub struct RequestReader(OwnedReadHalf);

impl Listener for AgentListener {
    type Io = Join<RequestReader, OwnedWriteHalf>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        let (stream, address) = Listener::accept(&mut self.0).await;
        // Without the option a response is only slower.
        stream.set_nodelay(true).ok();
        let (reader, writer) = stream.into_split();
        (tokio::io::join(RequestReader(reader), writer), address)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

impl AsyncRead for RequestReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // The error ends the connection, which also cancels a request in progress.
        if let Some(error) = self.0.as_ref().take_error()? {
            return Poll::Ready(Err(error));
        }
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}
