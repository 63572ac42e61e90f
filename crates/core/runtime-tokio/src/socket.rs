//! A TCP stream that stays accessible while hyper owns it.

use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use hyper_util::client::legacy::connect::{Connected, Connection};
use parking_lot::Mutex;
use sandplane_runtime::UpgradeSocket;
use sandplane_tunnel::count_unacknowledged_bytes;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;

/// Exceeds the largest TLS record, so it also completes one that was partly sent.
const INVALID_TLS_BYTES: usize = 20 << 10;

struct Socket {
    stream: TcpStream,
    /// Bytes read plus bytes written.
    byte_count: u64,
    /// Bytes written since the last read. On a client, they all belong to the open request.
    unanswered_bytes: u64,
    /// See [`SocketHandle::require_shutdown`].
    is_shutdown_required: bool,
    pooling: Pooling,
}

/// The owner of a connection. Dropping it closes the socket.
pub(crate) struct SharedStream(Arc<Mutex<Socket>>);

/// Whether a client may keep a connection open after its request.
pub(crate) enum Pooling {
    /// The permit, if any, limits the number of such connections.
    Allowed {
        _permit: Option<OwnedSemaphorePermit>,
    },
    Forbidden,
}

/// Refers to a connection without keeping it open.
#[derive(Clone)]
pub(crate) struct SocketHandle(Weak<Mutex<Socket>>);

/// A value that changes whenever a connection moves data in either direction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct SocketProgress {
    byte_count: u64,
    unacknowledged_bytes: libc::c_int,
}

impl SharedStream {
    pub(crate) fn new(stream: TcpStream) -> Self {
        Self::with_pooling(stream, Pooling::Allowed { _permit: None })
    }

    pub(crate) fn with_pooling(stream: TcpStream, pooling: Pooling) -> Self {
        let socket = Socket {
            stream,
            byte_count: 0,
            unanswered_bytes: 0,
            is_shutdown_required: false,
            pooling,
        };
        Self(Arc::new(Mutex::new(socket)))
    }

    pub(crate) fn create_handle(&self) -> SocketHandle {
        SocketHandle(Arc::downgrade(&self.0))
    }

    /// Returns a future to poll after the owner's drop. If the connection would then be reset for
    /// lack of a shutdown, it sends an invalid TLS record instead: nginx takes the reset of a TLS
    /// connection for a normal close.
    pub(crate) fn prepare_tls_abort(&self) -> impl Future<Output = io::Result<()>> + use<> {
        let socket = self.0.clone();
        async move {
            let socket = Arc::into_inner(socket).map(Mutex::into_inner);
            let Some(mut socket) = socket.filter(|it| it.is_shutdown_required) else {
                return Ok(());
            };
            socket.stream.write_all(&vec![0; INVALID_TLS_BYTES]).await?;
            Ok(rustix::net::sockopt::set_socket_linger(&socket.stream, None)?)
        }
    }
}

impl SocketHandle {
    /// Returns `None` once the connection is closed.
    pub(crate) fn read_progress(&self) -> Option<SocketProgress> {
        let socket = self.0.upgrade()?;
        let socket = socket.lock();
        let unacknowledged_bytes = count_unacknowledged_bytes(&socket.stream);
        Some(SocketProgress { byte_count: socket.byte_count, unacknowledged_bytes })
    }

    /// Returns how many of the bytes written since the last read the peer has acknowledged.
    pub(crate) fn count_delivered_bytes(&self) -> Option<u64> {
        let socket = self.0.upgrade()?;
        let socket = socket.lock();
        let unacknowledged_bytes = count_unacknowledged_bytes(&socket.stream).try_into().ok()?;
        socket.unanswered_bytes.checked_sub(unacknowledged_bytes)
    }

    /// Returns whether sent data is being retransmitted. A peer that only does not read causes none.
    pub(crate) fn is_retransmitting(&self) -> bool {
        let Some(socket) = self.0.upgrade() else { return false };
        let socket = socket.lock();
        // SAFETY: `tcp_info` holds only integers, so zeros are a valid value.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        let mut length = size_of_val(&info) as libc::socklen_t;
        let (descriptor, buffer) = (socket.stream.as_raw_fd(), (&raw mut info).cast());
        // SAFETY: `socket` keeps the descriptor open, and the call writes at most `length` bytes. A
        // failure leaves the zeros.
        unsafe {
            libc::getsockopt(descriptor, libc::SOL_TCP, libc::TCP_INFO, buffer, &raw mut length)
        };
        info.tcpi_retransmits > 0
    }

    /// Makes the owner's next read or write fail, and its close discard unsent data.
    pub(crate) fn reset(&self) -> io::Result<()> {
        let Some(socket) = self.0.upgrade() else { return Ok(()) };
        let stream = &socket.lock().stream;
        stream.set_zero_linger()?;
        Ok(rustix::net::shutdown(stream, rustix::net::Shutdown::Both)?)
    }

    /// Writes all of `data` without blocking. After an error any part may have been written.
    pub(crate) fn write_now(&self, data: &[u8]) -> io::Result<()> {
        let socket = self.0.upgrade().ok_or(io::ErrorKind::NotConnected)?;
        let written = socket.lock().stream.try_write(data)?;
        if written == data.len() { Ok(()) } else { Err(io::ErrorKind::WriteZero.into()) }
    }
}

impl UpgradeSocket for SocketHandle {
    /// This also applies if the process is killed.
    fn require_shutdown(&self) -> io::Result<()> {
        let Some(socket) = self.0.upgrade() else { return Ok(()) };
        let mut socket = socket.lock();
        socket.is_shutdown_required = true;
        socket.stream.set_zero_linger()
    }

    fn take_error(&self) -> Option<io::Error> {
        self.0.upgrade()?.lock().stream.take_error().ok()?
    }

    fn has_unacknowledged_data(&self) -> bool {
        self.read_progress().is_some_and(|progress| progress.unacknowledged_bytes > 0)
    }
}

impl Connection for SharedStream {
    fn connected(&self) -> Connected {
        let connected = Connected::new().extra(self.create_handle());
        if matches!(self.0.lock().pooling, Pooling::Forbidden) {
            // hyper sends a new connection's first request without looking at this.
            connected.poison();
        }
        connected
    }
}

impl AsyncRead for SharedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut socket = self.0.lock();
        let filled_before = buffer.filled().len();
        ready!(Pin::new(&mut socket.stream).poll_read(context, buffer))?;
        socket.byte_count += (buffer.filled().len() - filled_before) as u64;
        socket.unanswered_bytes = 0;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for SharedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut socket = self.0.lock();
        let written = ready!(Pin::new(&mut socket.stream).poll_write_vectored(context, slices))?;
        socket.byte_count += written as u64;
        socket.unanswered_bytes += written as u64;
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut socket = self.0.lock();
        if std::mem::take(&mut socket.is_shutdown_required) {
            rustix::net::sockopt::set_socket_linger(&socket.stream, None)?;
        }
        Pin::new(&mut socket.stream).poll_shutdown(context)
    }
}
