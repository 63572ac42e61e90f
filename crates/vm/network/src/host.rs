//! What a gateway needs from its machine.

use std::io;
use std::net::SocketAddrV4;

use sandplane_lifecycle::Instant;

/// The protocol of a [`HostSocket`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    /// A byte stream.
    Tcp,
    /// Datagrams.
    Udp,
}

/// The clock and the sockets of a host.
pub trait HostNetwork {
    /// The result of [`Self::connect`].
    type Socket: HostSocket;

    /// Reads the clock of lease deadlines.
    fn now(&self) -> Instant;
    /// Starts to connect to `address`, without waiting.
    fn connect(&mut self, transport: Transport, address: SocketAddrV4) -> io::Result<Self::Socket>;
}

/// A socket that fails with [`io::ErrorKind::WouldBlock`] instead of waiting. Dropping it resets its
/// connection, and discards what it has not sent.
pub trait HostSocket {
    /// Succeeds once the TCP connection is established.
    fn finish_connect(&mut self) -> io::Result<()>;
    /// Sends one datagram or a prefix of `data`, and returns its length.
    fn send(&mut self, data: &[u8]) -> io::Result<usize>;
    /// Receives one datagram, or bytes of a stream. Returns 0 at the end of a stream.
    fn receive(&mut self, buffer: &mut [u8]) -> io::Result<usize>;
    /// Ends the outgoing stream.
    fn shut_down(&mut self) -> io::Result<()>;
    /// Returns whether the peer has acknowledged the whole outgoing stream.
    fn is_flushed(&mut self) -> io::Result<bool>;
}

/// Maps [`io::ErrorKind::WouldBlock`] to `None`.
pub(crate) fn ignore_would_block<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}
