//! A connection to a server in the guest, which may answer and close before it has read the request.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::watch;

/// hyper gives up at a failed write, although Linux still delivers the response that preceded it.
pub(crate) struct ServerStream {
    stream: TcpStream,
    /// Whether writes succeed after the server has closed the connection.
    discards_failed_writes: bool,
    /// A reset that a write has consumed. It can have cut a response that ends with the connection.
    reset_error: Option<io::Error>,
    /// Delays the end of a response, at which hyper stops sending its request.
    upload_end: Option<BoxFuture<'static, ()>>,
    has_response: bool,
    /// False from a write until the next flush, which hyper calls only with an empty buffer.
    is_flushed: watch::Sender<bool>,
}

impl ServerStream {
    /// `upload_end` is `None` for a request without a body.
    pub(crate) fn new(
        stream: TcpStream,
        upload_end: Option<BoxFuture<'static, ()>>,
        is_flushed: watch::Sender<bool>,
    ) -> Self {
        let discards_failed_writes = upload_end.is_some();
        Self {
            stream,
            discards_failed_writes,
            reset_error: None,
            upload_end,
            has_response: false,
            is_flushed,
        }
    }

    fn set_flushed(&self, is_flushed: bool) {
        self.is_flushed.send_if_modified(|it| std::mem::replace(it, is_flushed) != is_flushed);
    }
}

impl AsyncRead for ServerStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let is_end = buffer.filled().len() == previous_length;
        self.has_response |= !is_end;
        if is_end
            && self.has_response
            && let Some(upload_end) = &mut self.upload_end
        {
            ready!(upload_end.as_mut().poll(context));
            self.upload_end = None;
        }
        Poll::Ready(self.reset_error.take_if(|_| is_end).map_or(Ok(()), Err))
    }
}

impl AsyncWrite for ServerStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.set_flushed(false);
        match ready!(Pin::new(&mut self.stream).poll_write(context, data)) {
            Err(error) if self.discards_failed_writes => {
                // The server reads no more, so the next read must show hyper the end.
                if self.upload_end.take().is_some() {
                    context.waker().wake_by_ref();
                }
                // A reset that follows the server's orderly close gives `BrokenPipe`.
                if error.kind() != ErrorKind::BrokenPipe {
                    self.reset_error = Some(error);
                }
                Poll::Ready(Ok(data.len()))
            }
            result => Poll::Ready(result),
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.set_flushed(true);
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        // A reset after a shutdown would discard the end of complete data.
        rustix::net::sockopt::set_socket_linger(&self.stream, None)?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
