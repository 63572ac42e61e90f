//! Connections whose unread requests end with their run.
//!
//! The guest's init resets all connections of a run before it admits a request of the next one.
//! Linux still delivers the bytes that preceded a reset, so a busy agent would apply a request that
//! a freeze has cut, after the writes of a later run.

use std::io;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};

use axum::Router;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncReadExt, Join, ReadBuf};
use tokio::net::TcpListener;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

/// Bounds a request's head, and the response data that each connection queues.
const MAX_BUFFER_BYTES: usize = 128 << 10;
/// Bounds each chunk of a request body, of which an upload holds several copies.
const MAX_READ_BYTES: usize = 32 << 10;

/// Accepts connections from which nothing can be read after a reset.
pub struct AgentListener(pub TcpListener);

impl AgentListener {
    /// Serves `router` with small buffers, because all connections share the guest's memory.
    pub async fn serve_router(mut self, router: Router) -> ! {
        let mut builder = http1::Builder::new();
        builder.max_buf_size(MAX_BUFFER_BYTES);
        loop {
            let stream = TokioIo::new(self.accept().await.0);
            let service = TowerToHyperService::new(router.clone());
            tokio::spawn(builder.serve_connection(stream, service).with_upgrades());
        }
    }
}

/// The reading half of an [`AgentListener`]'s connection.
pub struct RequestReader(OwnedReadHalf);

pub(crate) type AgentStream = Join<RequestReader, OwnedWriteHalf>;

impl Listener for AgentListener {
    type Io = AgentStream;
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
        pin!((&mut self.0).take(MAX_READ_BYTES as u64)).poll_read(context, buffer)
    }
}
