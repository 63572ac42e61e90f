//! The socket pair between a guest's network card and its gateway. Each datagram is one frame, so a new
//! gateway can take over at any moment.
//!
//! If the link is full when the guest stops, QEMU keeps a pending frame, which its device state omits.
//! Once the link has room it transmits the rest of the ring, and advances that ring in guest memory.

use std::io;
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::net::sockopt::set_socket_send_buffer_size;
use rustix::net::{AddressFamily, RecvFlags, SocketFlags, SocketType, recv, socketpair};
use sandplane_guest_init::NetworkConfig;
use sandplane_network::{GATEWAY_ADDRESS, GUEST_ADDRESS, MTU};
use socket2::{SockFilter, SockRef};
use tokio::io::Interest;
use tokio::net::UnixDatagram;

pub(crate) const NETWORK_CONFIG: NetworkConfig = NetworkConfig {
    address: GUEST_ADDRESS,
    netmask: Ipv4Addr::new(255, 255, 255, 252),
    gateway: GATEWAY_ADDRESS,
    mtu: MTU as u16,
};
const SOCKET_BUFFER_BYTES: usize = 256 << 10;
/// A BPF program that accepts 0 bytes of each frame.
const DISCARD_FILTER: [SockFilter; 1] =
    [SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0)];

pub(crate) struct NetworkLink {
    pub(crate) qemu_end: OwnedFd,
    gateway_end: OwnedFd,
}

impl NetworkLink {
    pub(crate) fn create() -> io::Result<Self> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let (qemu_end, gateway_end) =
            socketpair(AddressFamily::UNIX, SocketType::DGRAM, flags, None)?;
        set_socket_send_buffer_size(&qemu_end, SOCKET_BUFFER_BYTES)?;
        set_socket_send_buffer_size(&gateway_end, SOCKET_BUFFER_BYTES)?;
        Ok(Self { qemu_end, gateway_end })
    }

    pub(crate) fn clone_gateway_end(&self) -> io::Result<OwnedFd> {
        self.gateway_end.try_clone()
    }

    /// While this is set the kernel discards QEMU's frames, so QEMU cannot fill the link, whatever a
    /// gateway reads.
    pub(crate) fn set_discarding(&self, is_discarding: bool) -> io::Result<()> {
        let socket = SockRef::from(&self.gateway_end);
        if is_discarding { socket.attach_filter(&DISCARD_FILTER) } else { socket.detach_filter() }
    }

    /// Discards queued frames until QEMU's end is writable. Returns whether it already was.
    pub(crate) fn discard_backlog(&self) -> io::Result<bool> {
        let mut descriptors = [PollFd::new(&self.qemu_end, PollFlags::OUT)];
        let mut was_writable = true;
        while retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default())))? == 0 {
            was_writable = false;
            if recv(&self.gateway_end, &mut [0], RecvFlags::DONTWAIT).is_err() {
                break;
            }
        }
        Ok(was_writable)
    }

    /// Completes once a frame of the guest is queued, and leaves it there.
    pub(crate) async fn wait_for_frame(&self) -> io::Result<()> {
        // A lasting registration would wake this process for each frame that a gateway reads.
        let socket = UnixDatagram::from_std(self.clone_gateway_end()?.into())?;
        let peek_frame = || Ok(recv(socket.as_fd(), &mut [0], RecvFlags::PEEK)?);
        socket.async_io(Interest::READABLE, peek_frame).await.map(drop)
    }
}
