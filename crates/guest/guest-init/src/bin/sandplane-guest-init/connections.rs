//! Ends the TCP connections of a former gateway. The new one knows nothing about them, so a program that
//! only reads would wait forever.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddrV4, UdpSocket};
use std::os::fd::OwnedFd;

use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketType, netlink, recv, send, socket};

use crate::containers::{list_translated_connections, visit_network_namespaces};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const SOCK_DESTROY: u16 = 21;
/// The size of `nlmsghdr`.
const HEADER_BYTES: usize = 16;
/// ESTABLISHED, FIN_WAIT1, FIN_WAIT2 and CLOSE_WAIT. A connection in SYN_SENT reaches the new gateway.
const OPEN_STATES: u32 = 1 << 1 | 1 << 4 | 1 << 5 | 1 << 8;
const RECEIVE_BUFFER_BYTES: usize = 8192;

/// `struct inet_diag_sockid`: two ports, two addresses of 16 bytes, an interface and a cookie.
type SocketId = [u8; 48];

/// Makes each connection through the gateway fail with `ECONNABORTED`: those from `own_address`, and
/// those of other network namespaces whose source is translated to it.
pub(crate) fn abort_external_connections(own_address: Ipv4Addr) -> io::Result<()> {
    let is_external = |peer| peer != own_address && !has_other_source(peer, own_address);
    let result =
        abort_connections(|local, peer| *local.ip() == own_address && is_external(*peer.ip()));
    let translated = list_translated_connections(own_address, is_external);
    if translated.is_empty() {
        return result;
    }
    // A nested container's address is translated twice, and its port is normally kept.
    let abort_translated =
        || abort_connections(|local, peer| translated.contains(&(local.port(), peer)));
    result.and(visit_network_namespaces(abort_translated))
}

/// Returns whether the route to `peer` is that of another interface, such as a container's bridge.
fn has_other_source(peer: Ipv4Addr, own_address: Ipv4Addr) -> bool {
    let find_source = || {
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
        // This selects a route, and sends nothing.
        socket.connect((peer, 1)).and_then(|()| socket.local_addr())
    };
    find_source().is_ok_and(|source| source.ip() != own_address)
}

/// Aborts the IPv4 connections of this thread's namespace for which `is_selected(local, peer)` holds.
fn abort_connections(is_selected: impl Fn(SocketAddrV4, SocketAddrV4) -> bool) -> io::Result<()> {
    let socket = socket(AddressFamily::NETLINK, SocketType::DGRAM, Some(netlink::SOCK_DIAG))?;
    let mut connections = Vec::new();
    // An IPv6 socket can have an IPv4 connection.
    for family in [libc::AF_INET, libc::AF_INET6] {
        send_request(&socket, SOCK_DIAG_BY_FAMILY, libc::NLM_F_DUMP, family, &[0; _])?;
        connections.extend(receive_socket_ids(&socket)?.into_iter().map(|id| (family, id)));
    }
    connections.retain(|(family, id)| {
        let ends = parse_address(*family, id, 0).zip(parse_address(*family, id, 1));
        ends.is_some_and(|(local, peer)| is_selected(local, peer))
    });
    connections
        .iter()
        .try_for_each(|(family, id)| send_request(&socket, SOCK_DESTROY, 0, *family, id))
}

/// `end_index` is 0 for the local address, and 1 for the peer's.
fn parse_address(family: i32, id: &SocketId, end_index: usize) -> Option<SocketAddrV4> {
    let bytes = &id[4 + 16 * end_index..];
    let address = match family {
        libc::AF_INET => Ipv4Addr::from_octets(*bytes.first_chunk()?),
        _ => Ipv6Addr::from_octets(*bytes.first_chunk()?).to_ipv4_mapped()?,
    };
    Some(SocketAddrV4::new(address, u16::from_be_bytes(*id[2 * end_index..].first_chunk()?)))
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
