//! The end of a guest's console output, which explains a failed boot or a panic.

use std::io;
use std::os::fd::OwnedFd;

use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;
use tokio_util::task::AbortOnDropHandle;

use crate::serial_port::create_socket_pair;

const MAX_TAIL_BYTES: usize = 16 << 10;

pub(crate) struct Console(AbortOnDropHandle<Vec<u8>>);

impl Console {
    /// Returns the console, and its socket for QEMU.
    pub(crate) fn create() -> io::Result<(Self, OwnedFd)> {
        let (stream, qemu_end) = create_socket_pair()?;
        Ok((Self(AbortOnDropHandle::new(tokio::spawn(collect_tail(stream)))), qemu_end))
    }

    /// Waits until QEMU has exited, and returns the last output.
    pub(crate) async fn read_tail(self) -> String {
        String::from_utf8_lossy(&self.0.await.unwrap_or_default()).into_owned()
    }
}

async fn collect_tail(mut stream: UnixStream) -> Vec<u8> {
    let mut tail = Vec::with_capacity(2 * MAX_TAIL_BYTES);
    while stream.read_buf(&mut tail).await.is_ok_and(|byte_count| byte_count > 0) {
        if tail.len() >= 2 * MAX_TAIL_BYTES {
            tail.drain(..tail.len() - MAX_TAIL_BYTES);
        }
    }
    tail
}
