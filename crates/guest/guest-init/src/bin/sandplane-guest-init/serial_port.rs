//! A virtio-serial port as an asynchronous byte stream.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};

use crate::boot::wait_for_device;

/// Unlike a pipe, the port returns short reads while more data is queued, so only `EAGAIN` may
/// clear its readiness. That rules out tokio's own stream types.
#[derive(Clone)]
pub(crate) struct SerialPort(Arc<AsyncFd<File>>);

impl SerialPort {
    /// Opens the port `name`.
    pub(crate) fn open(name: &str) -> anyhow::Result<Self> {
        let file = wait_for_device(name, || {
            let entry = fs::read_dir("/sys/class/virtio-ports").ok()?.flatten().find(|entry| {
                fs::read_to_string(entry.path().join("name")).is_ok_and(|it| it.trim() == name)
            })?;
            let path = Path::new("/dev").join(entry.file_name());
            File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open(path).ok()
        })?;
        let interest = Interest::READABLE | Interest::WRITABLE;
        // SAFETY: the `AsyncFd` owns the descriptor, and nothing closes or replaces it.
        Ok(Self(Arc::new(unsafe { AsyncFd::register_with_interest(file, interest) }?)))
    }
}

impl AsyncRead for SerialPort {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            let mut guard = ready!(self.0.poll_read_ready(context))?;
            if let Ok(result) = guard.try_io(|it| it.get_ref().read(buffer.initialize_unfilled())) {
                return Poll::Ready(result.map(|byte_count| buffer.advance(byte_count)));
            }
        }
    }
}

impl AsyncWrite for SerialPort {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        loop {
            let mut guard = ready!(self.0.poll_write_ready(context))?;
            if let Ok(result) = guard.try_io(|it| it.get_ref().write(data)) {
                return Poll::Ready(result);
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
