//! The interfaces of a guest's process 1: the [`Supervisor`] of the guest agent, and the channel
//! to the host.
//!
//! The channel uses two virtio-serial ports. The control port carries [`HostMessage`]s. The data
//! port carries one `yamux` connection, each stream of which is a TCP connection to the guest agent.
//!
//! A snapshot can cut the data port in the middle of a frame, so every run starts with a handshake:
//!
//! 1. The host sends a [`Handshake`] on the control port.
//! 2. The guest drops its connection, resets those to the agent, reseeds its random generator,
//!    moves its next process id and writes the nonce to the data port. The host discards everything before that nonce.
//! 3. The host writes the nonce to the data port. The guest discards everything before it.

mod command_store;
mod supervisor;

mod relay;

use std::io;
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufRead, AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::TcpSocket;
use tokio_util::compat::{Compat, TokioAsyncReadCompatExt};

pub use crate::relay::relay_stream;

pub use crate::command_store::{CommandStore, StoredCommand};
pub use crate::supervisor::{RESTORE_SIGNAL, Supervisor};

/// Name of the virtio-serial port that carries [`HostMessage`]s.
pub const CONTROL_PORT_NAME: &str = "sandplane.control";
/// Name of the virtio-serial port that carries streams.
pub const DATA_PORT_NAME: &str = "sandplane.data";
/// Path of the guest agent in the initramfs.
pub const AGENT_PATH: &str = "agent";
/// Directory of the initramfs whose kernel modules are loaded in the order of their names.
pub const MODULE_DIRECTORY: &str = "modules";
/// The file with a template's environment variables, as a JSON object. Process 1 copies it from the
/// initramfs to `/run`.
pub const TEMPLATE_ENVIRONMENT_NAME: &str = "sandplane-environment.json";
/// The host name of every guest.
pub const HOST_NAME: &str = "sandbox";
/// One more stream ends the whole connection, so a host admits far fewer. The guest also counts
/// streams that the host has closed, until the agent has read them.
const MAX_STREAM_COUNT: usize = 4096;
/// Each stream has the default window, and all together can add 16 times that.
const RECEIVE_WINDOW_BYTES: usize = (MAX_STREAM_COUNT + 16) * yamux::DEFAULT_CREDIT as usize;
/// Linux doubles it. Its default lets each socket grow to megabytes of the guest's memory.
const SOCKET_BUFFER_BYTES: u32 = 32 << 10;
/// A buffer must hold several segments, or each one waits for a delayed acknowledgement.
const MAX_SEGMENT_BYTES: libc::c_int = 8 << 10;

/// The most that the guest's virtio-serial driver sends in one `write`.
pub const PORT_WRITE_BYTES: usize = 32 << 10;
const FRAME_HEADER_BYTES: usize = 12;
/// A full `yamux` frame takes one `write`, and so one notification of QEMU and one interrupt.
const FRAME_BODY_BYTES: usize = PORT_WRITE_BYTES - FRAME_HEADER_BYTES;

/// Marks the start of a connection on the data port.
pub type Nonce = [u8; 16];

/// Starts a new connection on the data port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handshake {
    /// A random value.
    pub nonce: Nonce,
    /// A seed for the kernel's random generator.
    pub entropy: [u8; 32],
    /// The guest continues from a snapshot, and not after a migration or a freeze.
    #[serde(default)]
    pub is_restored: bool,
}

/// The settings of a guest's network card.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkConfig {
    /// The guest's address.
    pub address: Ipv4Addr,
    /// The mask of its subnet.
    pub netmask: Ipv4Addr,
    /// Its router and DNS server.
    pub gateway: Ipv4Addr,
    /// The largest IP packet.
    pub mtu: u16,
}

/// One line of JSON on the control port. A session keeps its template's init, which ignores unknown
/// fields, so each new field is optional. The init applies all others before it answers `handshake`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostMessage {
    /// The host's wall clock, as the time since 1970.
    pub wall_time: Duration,
    /// Absent in a message that only sets the clock.
    pub handshake: Option<Handshake>,
    /// Announces a new gateway. The guest ends the connections that it has made through earlier ones.
    pub network: Option<NetworkConfig>,
}

impl HostMessage {
    /// Returns the message's line. The leading newline ends a line that a snapshot cut.
    pub fn encode(&self) -> Vec<u8> {
        let json = serde_json::to_string(self).expect("the serializer is infallible");
        format!("\n{json}\n").into_bytes()
    }
}

/// Discards everything up to and including `nonce`.
pub async fn skip_past_nonce(
    reader: &mut (impl AsyncBufRead + Unpin),
    nonce: Nonce,
) -> io::Result<()> {
    let mut window = Nonce::default();
    reader.read_exact(&mut window).await?;
    while window != nonce {
        window.rotate_left(1);
        window[nonce.len() - 1] = reader.read_u8().await?;
    }
    Ok(())
}

/// Returns a socket for either end of a connection between process 1 and the agent.
pub fn create_agent_socket() -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    let (value, length) = (
        std::ptr::from_ref(&MAX_SEGMENT_BYTES).cast(),
        size_of::<libc::c_int>() as libc::socklen_t,
    );
    // SAFETY: the descriptor is open, and the call reads `length` bytes of a constant.
    match unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_TCP, libc::TCP_MAXSEG, value, length)
    } {
        0 => Ok(socket),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Starts multiplexing streams over a data port whose handshake is complete.
pub fn create_connection<T: AsyncRead + AsyncWrite + Unpin>(
    port: T,
    mode: yamux::Mode,
) -> yamux::Connection<Compat<T>> {
    let mut config = yamux::Config::default();
    config.set_max_connection_receive_window(None).set_max_num_streams(MAX_STREAM_COUNT);
    config.set_max_connection_receive_window(Some(RECEIVE_WINDOW_BYTES));
    config.set_split_send_size(FRAME_BODY_BYTES);
    yamux::Connection::new(port.compat(), config, mode)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn nonce_is_found_after_any_prefix_of_itself() {
        let nonce: Nonce = *b"aaaabaaaabaaaaac";
        for prefix_length in 0..nonce.len() {
            let input = [&nonce[..prefix_length], &nonce, b"rest"].concat();
            let mut reader = &input[..];
            skip_past_nonce(&mut reader, nonce).await.unwrap();
            assert_eq!(reader, b"rest");
            assert!(skip_past_nonce(&mut &input[..prefix_length], nonce).await.is_err());
        }
    }
}
