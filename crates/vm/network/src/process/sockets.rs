//! The sockets of a real host.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsRawFd, OwnedFd};
use std::rc::Rc;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::io::Errno;
use rustix::net::{
    self, AddressFamily, RecvFlags, SendFlags, Shutdown, SocketFlags, SocketType, sockopt,
};
use sandplane_lifecycle::Instant;

use crate::{HostNetwork, HostSocket, Transport};

/// Linux doubles it. By default each buffer of each socket could grow to several megabytes.
const KERNEL_BUFFER_BYTES: usize = 256 << 10;

pub(super) struct SystemNetwork {
    registry: Registry,
    read_clock: fn() -> Instant,
    /// The sockets that have had an event since they were last read to the end.
    pub(super) ready_tokens: Rc<RefCell<BTreeSet<Token>>>,
}

impl SystemNetwork {
    pub(super) fn new(registry: Registry, read_clock: fn() -> Instant) -> Self {
        Self { registry, read_clock, ready_tokens: Rc::default() }
    }
}

impl HostNetwork for SystemNetwork {
    type Socket = SystemSocket;

    fn now(&self) -> Instant {
        (self.read_clock)()
    }

    fn connect(&mut self, transport: Transport, address: SocketAddrV4) -> io::Result<SystemSocket> {
        let kind = if transport == Transport::Tcp { SocketType::STREAM } else { SocketType::DGRAM };
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        let descriptor = net::socket_with(AddressFamily::INET, kind, flags, None)?;
        sockopt::set_socket_send_buffer_size(&descriptor, KERNEL_BUFFER_BYTES)?;
        sockopt::set_socket_recv_buffer_size(&descriptor, KERNEL_BUFFER_BYTES)?;
        if transport == Transport::Tcp {
            // The kernel would otherwise send queued data after the lease, or after this process.
            sockopt::set_socket_linger(&descriptor, Some(Duration::ZERO))?;
            sockopt::set_tcp_nodelay(&descriptor, true)?;
            // The guest's own probes end at the gateway.
            sockopt::set_socket_keepalive(&descriptor, true)?;
            sockopt::set_tcp_keepidle(&descriptor, Duration::from_secs(60))?;
        }
        match net::connect(&descriptor, &address) {
            Ok(()) | Err(Errno::INPROGRESS) => {}
            Err(error) => return Err(error.into()),
        }
        let number = descriptor.as_raw_fd();
        let token = Token(number as usize);
        self.registry.register(
            &mut SourceFd(&number),
            token,
            Interest::READABLE | Interest::WRITABLE,
        )?;
        Ok(SystemSocket { descriptor, token, ready_tokens: self.ready_tokens.clone() })
    }
}

pub(super) struct SystemSocket {
    descriptor: OwnedFd,
    token: Token,
    ready_tokens: Rc<RefCell<BTreeSet<Token>>>,
}

impl HostSocket for SystemSocket {
    fn finish_connect(&mut self) -> io::Result<()> {
        if net::getpeername(&self.descriptor).is_ok() {
            return Ok(());
        }
        sockopt::socket_error(&self.descriptor)??;
        Err(ErrorKind::WouldBlock.into())
    }

    fn send(&mut self, data: &[u8]) -> io::Result<usize> {
        Ok(net::send(&self.descriptor, data, SendFlags::NOSIGNAL)?)
    }

    fn receive(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if !self.ready_tokens.borrow().contains(&self.token) {
            return Err(ErrorKind::WouldBlock.into());
        }
        let result = net::recv(&self.descriptor, buffer, RecvFlags::empty());
        if result == Err(Errno::AGAIN) {
            self.ready_tokens.borrow_mut().remove(&self.token);
        }
        Ok(result?.0)
    }

    fn shut_down(&mut self) -> io::Result<()> {
        Ok(net::shutdown(&self.descriptor, Shutdown::Write)?)
    }

    fn is_flushed(&mut self) -> io::Result<bool> {
        sockopt::socket_error(&self.descriptor)??;
        let mut queued_bytes: libc::c_int = 0;
        // SAFETY: the descriptor is open, and the request writes one `c_int`.
        match unsafe {
            libc::ioctl(self.descriptor.as_raw_fd(), libc::TIOCOUTQ, &raw mut queued_bytes)
        } {
            0 => Ok(queued_bytes == 0),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

/// Returns the IPv4 addresses of this machine's interfaces.
pub(super) fn list_local_addresses() -> io::Result<Vec<Ipv4Addr>> {
    let (mut list, mut addresses) = (std::ptr::null_mut(), Vec::new());
    // SAFETY: the list and its addresses are valid until `freeifaddrs`, and an address of the family
    // `AF_INET` is a `sockaddr_in`.
    unsafe {
        if libc::getifaddrs(&raw mut list) != 0 {
            return Err(io::Error::last_os_error());
        }
        for entry in std::iter::successors(list.as_ref(), |entry| entry.ifa_next.as_ref()) {
            if entry
                .ifa_addr
                .as_ref()
                .is_some_and(|address| i32::from(address.sa_family) == libc::AF_INET)
            {
                let address = entry.ifa_addr.cast::<libc::sockaddr_in>().read_unaligned();
                addresses.push(Ipv4Addr::from(address.sin_addr.s_addr.to_ne_bytes()));
            }
        }
        libc::freeifaddrs(list);
    }
    Ok(addresses)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn local_addresses_include_loopback() {
        assert!(list_local_addresses().unwrap().contains(&Ipv4Addr::LOCALHOST));
    }
}
