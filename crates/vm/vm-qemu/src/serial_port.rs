//! The host's end of a virtio-serial port.
//!
//! QEMU advances a port's rings in guest memory even while the guest is stopped. Bytes that moved
//! between the saves of the device state and of the memory would make the two disagree. A port can
//! therefore be paused, which also takes back the input that QEMU has not read yet, and its output
//! can be drained into a buffer until the ring is empty.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::net::{RecvFlags, recv};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{Notify, watch};
use tokio_util::task::AbortOnDropHandle;

const BUFFER_BYTES: usize = 64 << 10;
/// Size of the socket's send buffer, which the kernel doubles.
const SOCKET_BUFFER_BYTES: usize = 128 << 10;
/// Linux queues at most 4 MiB in a ring. A guest that exceeds this loses its channel.
const MAX_DRAINED_BYTES: usize = 32 << 20;

#[derive(Default)]
struct Output {
    /// Precedes the bytes in the socket.
    drained_bytes: Vec<u8>,
    has_overflowed: bool,
    /// Number of bytes that were ever read from the socket.
    total_bytes: u64,
}

#[derive(Default)]
struct Input {
    bytes: Vec<u8>,
    is_paused: bool,
}

pub(crate) struct SerialPort {
    input: Arc<watch::Sender<Input>>,
    output: Mutex<Output>,
    output_socket: OwnedReadHalf,
    output_drained: Notify,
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
        let (output_socket, socket) = stream.into_split();
        let input = Arc::new(watch::Sender::default());
        let _writer = AbortOnDropHandle::new(tokio::spawn(write_input(input.clone(), socket)));
        let (output, output_drained) = Default::default();
        Ok(Self { input, output, output_socket, output_drained, qemu_end, _writer })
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

    /// Drops the input and the drained output of a paused port.
    pub(crate) fn discard_bytes(&self) {
        self.input.send_modify(|it| it.bytes.clear());
        let mut output = self.output.lock();
        *output = Output { total_bytes: output.total_bytes, ..Output::default() };
    }

    /// Empties the socket of a stopped guest, whether or not a stream reads it. Returns the number
    /// of bytes that QEMU has ever written to it.
    pub(crate) fn drain_output(&self) -> u64 {
        let (mut output, mut buffer) = (self.output.lock(), vec![0; BUFFER_BYTES]);
        // `try_read` would trust the readiness that the runtime has last seen.
        while let Ok((byte_count @ 1.., _)) =
            recv(self.output_socket.as_ref(), &mut buffer, RecvFlags::DONTWAIT)
        {
            output.total_bytes += byte_count as u64;
            output.has_overflowed |= output.drained_bytes.len() >= MAX_DRAINED_BYTES;
            if !output.has_overflowed {
                output.drained_bytes.extend(&buffer[..byte_count]);
            }
            self.output_drained.notify_one();
        }
        output.total_bytes
    }

    /// Replaces the contents of `buffer` by the next output, without waiting.
    fn take_output(&self, buffer: &mut Vec<u8>) -> io::Result<()> {
        let mut output = self.output.lock();
        buffer.clear();
        if output.has_overflowed {
            return Err(io::Error::other("the guest's output exceeds MAX_DRAINED_BYTES"));
        }
        if !output.drained_bytes.is_empty() {
            *buffer = std::mem::take(&mut output.drained_bytes);
            return Ok(());
        }
        buffer.shrink_to(BUFFER_BYTES);
        buffer.reserve(BUFFER_BYTES);
        match self.output_socket.try_read_buf(buffer) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(byte_count) => output.total_bytes += byte_count as u64,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    async fn copy_output(&self, mut writer: impl AsyncWrite + Unpin) -> io::Result<()> {
        let mut buffer = Vec::new();
        loop {
            self.take_output(&mut buffer)?;
            writer.write_all(&buffer).await?;
            tokio::select! {
                result = self.output_socket.readable() => result?,
                () = self.output_drained.notified() => {}
            }
        }
    }

    /// Returns the port as a byte stream, and the future that moves its bytes. Only one of these
    /// futures may be polled.
    pub(crate) fn open_stream(&self) -> (DuplexStream, impl Future<Output = io::Result<()>>) {
        let (stream, peer) = tokio::io::duplex(BUFFER_BYTES);
        let (mut reader, writer) = tokio::io::split(peer);
        let to_guest = async move {
            let mut buffer = Vec::with_capacity(BUFFER_BYTES);
            while reader.read_buf(&mut buffer).await? > 0 {
                self.send(&buffer).await;
                buffer.clear();
            }
            Ok(())
        };
        let from_guest = self.copy_output(writer);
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
        port.discard_bytes();
        port.resume();
        port.send(b"e").await;
        assert_eq!(qemu.read_u8().await.unwrap(), b'e');
    }

    #[tokio::test]
    async fn drained_output_reaches_a_blocked_stream_in_order() {
        let port = SerialPort::create().unwrap();
        let (mut stream, transfer) = port.open_stream();
        let expected = Vec::from_iter((0..1u32 << 20).map(|index| (index % 251) as u8));
        let write_and_read = async {
            for (index, chunk) in (1..).zip(expected.chunks(4096)) {
                assert_eq!(rustix::io::write(&port.qemu_end, chunk), Ok(chunk.len()));
                tokio::task::yield_now().await;
                if index % 8 == 0 {
                    assert_eq!(port.drain_output(), index * 4096);
                }
            }
            let mut received = vec![0; expected.len()];
            stream.read_exact(&mut received).await.map(|_| received)
        };
        tokio::select! {
            result = transfer => panic!("the transfer has ended with {result:?}"),
            received = write_and_read => assert!(received.unwrap() == expected),
        }
    }
}
