//! The host's end of a virtio-serial port.
//!
//! QEMU copies a port's input into guest memory even while the guest is stopped. Input that arrived
//! between the saves of the device state and of the memory would make the two disagree, so a port
//! can be paused, which also takes back the input that QEMU has not read yet.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use rustix::net::{RecvFlags, recv};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{Mutex, watch};
use tokio_util::task::AbortOnDropHandle;

const BUFFER_BYTES: usize = 64 << 10;
/// Size of the socket's send buffer, which the kernel doubles.
const SOCKET_BUFFER_BYTES: usize = 128 << 10;

#[derive(Default)]
struct Input {
    bytes: Vec<u8>,
    is_paused: bool,
}

pub(crate) struct SerialPort {
    input: Arc<watch::Sender<Input>>,
    output: Mutex<OwnedReadHalf>,
    qemu_end: OwnedFd,
    _writer: AbortOnDropHandle<io::Result<()>>,
}

/// Returns a connected socket, and its other end for QEMU.
pub(crate) fn create_socket_pair() -> io::Result<(UnixStream, OwnedFd)> {
    let (stream, qemu_end) = UnixStream::pair()?;
    Ok((stream, qemu_end.into_std()?.into()))
}

impl SerialPort {
    pub(crate) fn create() -> io::Result<Self> {
        let (stream, qemu_end) = create_socket_pair()?;
        rustix::net::sockopt::set_socket_send_buffer_size(&stream, SOCKET_BUFFER_BYTES)?;
        let (output, socket) = stream.into_split();
        let input = Arc::new(watch::Sender::default());
        let _writer = AbortOnDropHandle::new(tokio::spawn(write_input(input.clone(), socket)));
        Ok(Self { input, output: Mutex::new(output), qemu_end, _writer })
    }

    pub(crate) fn get_qemu_end(&self) -> BorrowedFd<'_> {
        self.qemu_end.as_fd()
    }

    /// Queues `bytes` for the guest, and waits while the queue is full.
    pub(crate) async fn send(&self, bytes: &[u8]) {
        self.input.subscribe().wait_for(|it| it.bytes.len() < BUFFER_BYTES).await.ok();
        self.input.send_modify(|it| it.bytes.extend(bytes));
    }

    /// Queues `bytes` for the guest, unless the queue is full.
    pub(crate) fn try_send(&self, bytes: &[u8]) {
        if self.input.borrow().bytes.len() < BUFFER_BYTES {
            self.input.send_modify(|it| it.bytes.extend(bytes));
        }
    }

    /// After this and the next QMP reply, no input reaches the guest until [`Self::resume`].
    pub(crate) fn pause(&self) {
        self.input.send_modify(|input| {
            input.is_paused = true;
            // One call empties the socket, so what QEMU has read is a prefix of the input.
            let mut unread = vec![0; 4 * SOCKET_BUFFER_BYTES];
            if let Ok((byte_count, _)) = recv(&self.qemu_end, &mut unread, RecvFlags::DONTWAIT) {
                input.bytes.splice(..0, unread.drain(..byte_count));
            }
        });
    }

    pub(crate) fn resume(&self) {
        self.input.send_modify(|it| it.is_paused = false);
    }

    /// Drops the input of a paused port.
    pub(crate) fn discard_input(&self) {
        self.input.send_modify(|it| it.bytes.clear());
    }

    /// Returns the port as a byte stream, and the future that moves its bytes.
    pub(crate) fn open_stream(&self) -> (DuplexStream, impl Future<Output = io::Result<()>>) {
        let (stream, peer) = tokio::io::duplex(BUFFER_BYTES);
        let (mut reader, mut writer) = tokio::io::split(peer);
        let to_guest = async move {
            let mut buffer = Vec::with_capacity(BUFFER_BYTES);
            while reader.read_buf(&mut buffer).await? > 0 {
                self.send(&buffer).await;
                buffer.clear();
            }
            Ok(())
        };
        let from_guest = async move {
            tokio::io::copy(&mut *self.output.lock().await, &mut writer).await?;
            writer.shutdown().await
        };
        (stream, async { tokio::try_join!(to_guest, from_guest).map(drop) })
    }
}

async fn write_input(input: Arc<watch::Sender<Input>>, socket: OwnedWriteHalf) -> io::Result<()> {
    loop {
        input.subscribe().wait_for(|it| !it.is_paused && !it.bytes.is_empty()).await.ok();
        socket.writable().await?;
        let mut result = Ok(0);
        input.send_modify(|input| {
            if !input.is_paused {
                result = socket.try_write(&input.bytes);
                input.bytes.drain(..*result.as_ref().unwrap_or(&0));
            }
        });
        match result {
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn pause_takes_back_unread_input_and_keeps_its_order() {
        let port = SerialPort::create().unwrap();
        let descriptor = port.qemu_end.try_clone().unwrap();
        let mut qemu = UnixStream::from_std(descriptor.into()).unwrap();
        port.send(b"abc").await;
        assert_eq!(qemu.read_u8().await.unwrap(), b'a');
        port.pause();
        port.send(b"d").await;
        tokio::task::yield_now().await;
        assert_eq!(rustix::io::ioctl_fionread(&qemu), Ok(0));
        port.resume();
        assert_eq!(qemu.read_u8().await.unwrap(), b'b');
        port.pause();
        assert_eq!(port.input.borrow().bytes, b"cd");
        port.discard_input();
        port.resume();
        port.send(b"e").await;
        assert_eq!(qemu.read_u8().await.unwrap(), b'e');
    }
}
