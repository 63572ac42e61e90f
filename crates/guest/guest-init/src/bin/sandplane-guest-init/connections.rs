//! Ends the TCP connections of a former gateway. The new one knows nothing about them, so a program that
//! only reads would wait forever.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::os::fd::OwnedFd;

use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketType, netlink, recv, send, socket};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const SOCK_DESTROY: u16 = 21;
/// The size of `nlmsghdr`.
const HEADER_BYTES: usize = 16;
/// ESTABLISHED, FIN_WAIT1, FIN_WAIT2 and CLOSE_WAIT. A connection in SYN_SENT reaches the new gateway.
const OPEN_STATES: u32 = 1 << 1 | 1 << 4 | 1 << 5 | 1 << 8;
const RECEIVE_BUFFER_BYTES: usize = 8192;

/// `struct inet_diag_sockid`: two ports, two addresses of 16 bytes, an interface and a cookie.
type SocketId = [u8; 48];

/// Makes each connection from `own_address` to another address fail with `ECONNABORTED`.
pub(crate) fn abort_external_connections(own_address: Ipv4Addr) -> io::Result<()> {
    let socket = socket(AddressFamily::NETLINK, SocketType::DGRAM, Some(netlink::SOCK_DIAG))?;
    let mut connections = Vec::new();
    // An IPv6 socket can have an IPv4 connection.
    for family in [libc::AF_INET, libc::AF_INET6] {
        send_request(&socket, SOCK_DIAG_BY_FAMILY, libc::NLM_F_DUMP, family, &[0; _])?;
        connections.extend(receive_socket_ids(&socket)?.into_iter().map(|id| (family, id)));
    }
    connections.retain(|(family, id)| is_external(*family, id, own_address));
    connections
        .iter()
        .try_for_each(|(family, id)| send_request(&socket, SOCK_DESTROY, 0, *family, id))
}

fn is_external(family: i32, id: &SocketId, own_address: Ipv4Addr) -> bool {
    let is_own_address = |bytes: &[u8]| match family {
        libc::AF_INET => bytes.starts_with(&own_address.octets()),
        _ => bytes.starts_with(&Ipv6Addr::octets(&own_address.to_ipv6_mapped())),
    };
    is_own_address(&id[4..]) && !is_own_address(&id[20..])
}

/// Sends an `inet_diag_req_v2`.
fn send_request(
    socket: &OwnedFd,
    kind: u16,
    flags: i32,
    family: i32,
    id: &SocketId,
) -> io::Result<()> {
    let body =
        [&[family as u8, libc::IPPROTO_TCP as u8, 0, 0], &OPEN_STATES.to_ne_bytes(), &id[..]]
            .concat();
    let (length, flags) =
        ((HEADER_BYTES + body.len()) as u32, (libc::NLM_F_REQUEST | flags) as u16);
    let message =
        [&length.to_ne_bytes()[..], &kind.to_ne_bytes(), &flags.to_ne_bytes(), &[0; 8], &body];
    send(socket, &message.concat(), SendFlags::empty())?;
    Ok(())
}

/// Reads the `inet_diag_msg`s of a dump, up to its end or to an error such as a missing family.
fn receive_socket_ids(socket: &OwnedFd) -> io::Result<Vec<SocketId>> {
    let (mut buffer, mut ids) = ([0; RECEIVE_BUFFER_BYTES], Vec::new());
    loop {
        let (length, _) = recv(socket, &mut buffer, RecvFlags::empty())?;
        let mut messages = &buffer[..length];
        while !messages.is_empty() {
            let Some((id, remainder)) = parse_message(messages) else { return Ok(ids) };
            ids.push(id);
            messages = remainder;
        }
    }
}

fn parse_message(bytes: &[u8]) -> Option<(SocketId, &[u8])> {
    let length = u32::from_ne_bytes(*bytes.first_chunk()?) as usize;
    let (message, remainder) = bytes.split_at_checked(length.next_multiple_of(4))?;
    let id = message.get(HEADER_BYTES + 4..)?.first_chunk()?;
    (message[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes()).then_some((*id, remainder))
}
