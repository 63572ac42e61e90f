//! One TCP connection of a guest, and the host's connection that continues it.
//!
//! The guest's SYN is answered once the host has connected, so a refusal reaches the guest as one. Only
//! if the policy needs the server's name is the guest's connection accepted first.

use std::io::{self, ErrorKind};
use std::net::SocketAddrV4;
use std::time::Duration;

use sandplane_lifecycle::{DomainName, Instant, NetworkPolicy};
use smoltcp::iface::SocketHandle;
use smoltcp::socket::tcp::{Socket, SocketBuffer, State};

use crate::dns::{Lookup, RESOLVER_ADDRESS, parse_addresses};
use crate::dns_stream::DnsStream;
use crate::egress::Egress;
use crate::filter::{ServerName, Verdict, check_connection};
use crate::host::ignore_would_block;
use crate::link::{Link, split_final_segment};
use crate::server_name::{MAX_PREFIX_BYTES, parse_server_name};
use crate::{HostNetwork, HostSocket, Transport};

/// The size of each direction's buffer.
const BUFFER_BYTES: usize = 128 << 10;
/// Limit on the time until a connection is open, until a failed one is reset, and between two
/// queries to the DNS server.
const TRANSITION_TIMEOUT: Duration = Duration::from_secs(60);
/// A guest that has not repeated its SYN for this long may have given up, which it does not announce.
const ABANDONED_SYN_AGE: Duration = Duration::from_secs(3);
/// No event reports that a peer has acknowledged the last bytes.
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Probes find a half-closed connection that the guest has discarded.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(75);

enum GuestEnd {
    /// The packet with the unanswered SYN.
    Pending(Vec<u8>),
    Accepted(SocketHandle),
    Refused,
}

enum HostEnd<S> {
    /// The policy has yet to allow the connection.
    Unchecked,
    Resolving(DomainName, Box<Lookup<S>>),
    /// The connection is to the gateway's own DNS server.
    Answering(Box<DnsStream<S>>),
    Connecting(S),
    Open {
        socket: S,
        is_shut_down: bool,
    },
    /// The guest's connection has ended, and these are its last bytes. The stack would discard them
    /// at the end of TIME-WAIT.
    Draining(S, Vec<u8>),
    /// Both streams have ended. The guest has seen its upload succeed, so only the server's
    /// acknowledgement, a failure of the socket or the end of the lease ends this.
    Flushing(S),
    /// The connection has failed. The guest gets the bytes that arrived earlier, and then a reset.
    Failed,
    Closed,
}

pub(crate) struct TcpFlow<H: HostNetwork> {
    guest: GuestEnd,
    host: HostEnd<H::Socket>,
    /// The address that the guest has named, until a name is resolved to another.
    destination: SocketAddrV4,
    name: ServerName,
    /// What the guest has sent while `name` is unread. A later policy can need the name.
    prefix: Vec<u8>,
    last_packet_time: Instant,
    /// When a state that carries no data times out.
    deadline: Instant,
}

impl<H: HostNetwork> TcpFlow<H> {
    pub(crate) fn new(now: Instant, destination: SocketAddrV4, syn_packet: &[u8]) -> Self {
        Self {
            guest: GuestEnd::Pending(syn_packet.to_vec()),
            host: HostEnd::Unchecked,
            destination,
            name: ServerName::Unread,
            prefix: Vec::new(),
            last_packet_time: now,
            deadline: now + TRANSITION_TIMEOUT,
        }
    }

    /// Returns the time of the latest SYN, if it is unanswered and old. The flow can then be dropped,
    /// because a further SYN would create it again.
    pub(crate) fn get_abandoned_syn_time(&self, now: Instant) -> Option<Instant> {
        let is_old = self.last_packet_time + ABANDONED_SYN_AGE <= now;
        (is_old && matches!(self.guest, GuestEnd::Pending(_))).then_some(self.last_packet_time)
    }

    /// Does not answer the repetitions of an unanswered SYN.
    pub(crate) fn receive_packet(&mut self, link: &mut Link, now: Instant, packet: &[u8]) {
        self.last_packet_time = now;
        let GuestEnd::Accepted(handle) = self.guest else { return };
        match split_final_segment(packet) {
            Some(parts) => parts.iter().for_each(|part| link.receive_packet(now, part)),
            None => link.receive_packet(now, packet),
        }
        // After an invalid SYN or an early reset, the socket would accept another flow's SYN.
        let socket = link.sockets.get_mut::<Socket>(handle);
        if socket.is_listening() {
            socket.abort();
        }
    }

    fn get_guest_socket<'a>(&self, link: &'a mut Link) -> Option<&'a mut Socket<'static>> {
        let GuestEnd::Accepted(handle) = self.guest else { return None };
        Some(link.sockets.get_mut(handle))
    }

    fn accept_guest(&mut self, link: &mut Link, now: Instant) -> io::Result<()> {
        let GuestEnd::Pending(packet) = &mut self.guest else { return Ok(()) };
        let create_buffer = || SocketBuffer::new(vec![0; BUFFER_BYTES]);
        let mut socket = Socket::new(create_buffer(), create_buffer());
        socket.set_nagle_enabled(false);
        socket.set_ack_delay(None);
        socket.listen(self.destination).map_err(io::Error::other)?;
        let packet = std::mem::take(packet);
        self.guest = GuestEnd::Accepted(link.sockets.add(socket));
        self.receive_packet(link, now, &packet);
        Ok(())
    }

    /// Resets both connections.
    pub(crate) fn abort(&mut self, link: &mut Link, now: Instant) {
        self.host = HostEnd::Closed;
        if let Some(socket) = self.get_guest_socket(link) {
            socket.abort();
        } else if let GuestEnd::Pending(packet) =
            std::mem::replace(&mut self.guest, GuestEnd::Refused)
        {
            link.receive_packet(now, &packet);
        }
    }

    fn check_policy(&self, policy: &NetworkPolicy) -> Verdict {
        check_connection(policy, self.destination, &self.name)
    }

    /// Learns the name of an open connection, as if the policy had required it.
    fn update_name(&mut self, egress: &Egress<H>, previous_prefix_bytes: usize) {
        if self.prefix.len() > previous_prefix_bytes {
            self.name = parse_server_name(&self.prefix);
            if self.name != ServerName::Unread {
                self.prefix = Vec::new();
            }
        }
        if let ServerName::Claimed(name) = &self.name
            && egress.resolutions.contains_address(name, *self.destination.ip())
        {
            self.name = ServerName::Resolved(name.clone());
        }
    }

    /// Returns whether the flow has a connection that `policy` would not have let it make.
    pub(crate) fn violates_policy(&self, policy: &NetworkPolicy) -> bool {
        matches!(
            self.host,
            HostEnd::Connecting(_)
                | HostEnd::Open { .. }
                | HostEnd::Draining(..)
                | HostEnd::Flushing(_)
        ) && self.check_policy(policy) != Verdict::Allow
    }

    pub(crate) fn reaches_cluster(&self, settings: &crate::GatewaySettings) -> bool {
        crate::filter::is_refused_cluster_address(settings, self.destination)
    }

    /// Does everything that needs no waiting.
    pub(crate) fn poll(&mut self, link: &mut Link, egress: &mut Egress<H>) {
        loop {
            let state = std::mem::replace(&mut self.host, HostEnd::Closed);
            let previous_kind = std::mem::discriminant(&state);
            if matches!(state, HostEnd::Open { .. } | HostEnd::Draining(..) | HostEnd::Flushing(_))
            {
                self.deadline = egress.now() + TRANSITION_TIMEOUT;
            } else if egress.poll_deadline(self.deadline) {
                return self.abort(link, egress.now());
            }
            self.host = self.advance_state(state, link, egress).unwrap_or(HostEnd::Failed);
            if std::mem::discriminant(&self.host) == previous_kind {
                return;
            }
        }
    }

    fn advance_state(
        &mut self,
        state: HostEnd<H::Socket>,
        link: &mut Link,
        egress: &mut Egress<H>,
    ) -> io::Result<HostEnd<H::Socket>> {
        Ok(match state {
            HostEnd::Unchecked if self.destination == RESOLVER_ADDRESS => {
                self.accept_guest(link, egress.now())?;
                HostEnd::Answering(Box::new(DnsStream::new()))
            }
            HostEnd::Unchecked => self.start_connection(link, egress)?,
            HostEnd::Answering(mut stream) => {
                let guest = self.get_guest_socket(link).ok_or(ErrorKind::NotConnected)?;
                if stream.answer_queries(guest, egress)? {
                    self.deadline = egress.now() + TRANSITION_TIMEOUT;
                }
                if guest.is_open() { HostEnd::Answering(stream) } else { HostEnd::Closed }
            }
            HostEnd::Resolving(name, mut lookup) => {
                let Some(reply) = lookup.poll_reply(egress) else {
                    return Ok(HostEnd::Resolving(name, lookup));
                };
                let addresses = parse_addresses(&reply);
                if !addresses.contains(self.destination.ip()) {
                    self.destination.set_ip(*addresses.first().ok_or(ErrorKind::NotFound)?);
                }
                self.name = ServerName::Resolved(name);
                HostEnd::Unchecked
            }
            HostEnd::Connecting(mut socket) => {
                if ignore_would_block(socket.finish_connect())?.is_none() {
                    return Ok(HostEnd::Connecting(socket));
                }
                self.accept_guest(link, egress.now())?;
                HostEnd::Open { socket, is_shut_down: false }
            }
            HostEnd::Open { mut socket, is_shut_down } => {
                let guest = self.get_guest_socket(link).ok_or(ErrorKind::NotConnected)?;
                copy_to_guest(egress, &mut socket, guest)?;
                let prefix_bytes = self.prefix.len();
                let prefix = (self.name == ServerName::Unread).then_some(&mut self.prefix);
                let is_shut_down =
                    is_shut_down || copy_to_host(egress, guest, &mut socket, prefix)?;
                self.update_name(egress, prefix_bytes);
                if is_shut_down && !guest.is_open() {
                    HostEnd::Flushing(socket)
                } else if guest.state() == State::TimeWait {
                    let mut data = vec![0; guest.recv_queue()];
                    guest.recv_slice(&mut data).map_err(io::Error::other)?;
                    HostEnd::Draining(socket, data)
                } else {
                    HostEnd::Open { socket, is_shut_down }
                }
            }
            HostEnd::Draining(mut socket, mut data) => {
                while !data.is_empty() {
                    let Some(length) = egress.send(Transport::Tcp, &mut socket, &data)? else {
                        return Ok(HostEnd::Draining(socket, data));
                    };
                    data.drain(..length);
                }
                egress.shut_down(&mut socket)?;
                HostEnd::Flushing(socket)
            }
            HostEnd::Flushing(mut socket) => {
                if socket.is_flushed()? {
                    return Ok(HostEnd::Closed);
                }
                egress.schedule_poll(egress.now() + FLUSH_POLL_INTERVAL);
                HostEnd::Flushing(socket)
            }
            HostEnd::Failed => {
                let guest = self.get_guest_socket(link);
                if guest.is_some_and(|guest| guest.is_open() && guest.send_queue() > 0) {
                    return Ok(HostEnd::Failed);
                }
                self.abort(link, egress.now());
                HostEnd::Closed
            }
            HostEnd::Closed => HostEnd::Closed,
        })
    }

    fn start_connection(
        &mut self,
        link: &mut Link,
        egress: &mut Egress<H>,
    ) -> io::Result<HostEnd<H::Socket>> {
        if self.check_policy(&egress.policy) == Verdict::ReadName {
            self.accept_guest(link, egress.now())?;
            self.name =
                read_server_name(self.get_guest_socket(link).ok_or(ErrorKind::NotConnected)?)?;
        }
        Ok(match self.check_policy(&egress.policy) {
            Verdict::Refuse => HostEnd::Failed,
            Verdict::ReadName => HostEnd::Unchecked,
            Verdict::Resolve(name) => {
                let lookup = Lookup::from_name(egress.now().as_nanos() as u16, &name);
                HostEnd::Resolving(name, Box::new(lookup))
            }
            Verdict::Allow => {
                HostEnd::Connecting(egress.connect(Transport::Tcp, self.destination)?)
            }
        })
    }

    /// Frees the guest's socket and returns `true`, if the flow has ended and sent its last segment.
    pub(crate) fn release_if_ended(&self, link: &mut Link) -> bool {
        // The stack has sent all that is due, unless the queue is full.
        let has_ended = matches!(self.host, HostEnd::Closed) && link.output.has_capacity();
        if let (true, GuestEnd::Accepted(handle)) = (has_ended, &self.guest) {
            link.sockets.remove(*handle);
        }
        has_ended
    }
}

fn read_server_name(guest: &mut Socket<'_>) -> io::Result<ServerName> {
    match guest.state() {
        State::SynReceived => Ok(ServerName::Unread),
        State::Closed => Err(ErrorKind::ConnectionReset.into()),
        // Nothing has been consumed, so the buffered bytes are contiguous.
        state => match parse_server_name(guest.peek(MAX_PREFIX_BYTES).unwrap_or_default()) {
            ServerName::Unread if state != State::Established => Ok(ServerName::Absent),
            name => Ok(name),
        },
    }
}

fn copy_to_guest<H: HostNetwork>(
    egress: &mut Egress<H>,
    socket: &mut H::Socket,
    guest: &mut Socket<'_>,
) -> io::Result<()> {
    while guest.can_send() {
        let result =
            guest.send(|buffer| count_bytes(egress.receive(Transport::Tcp, socket, buffer)));
        match result.map_err(io::Error::other)?? {
            None => break,
            Some(0) => guest.close(),
            Some(_) => {}
        }
    }
    Ok(())
}

/// Returns whether the guest's stream has ended. Fails if the guest has reset it. The stream's first
/// bytes are also added to `prefix`.
fn copy_to_host<H: HostNetwork>(
    egress: &mut Egress<H>,
    guest: &mut Socket<'_>,
    socket: &mut H::Socket,
    mut prefix: Option<&mut Vec<u8>>,
) -> io::Result<bool> {
    while guest.state() != State::SynReceived {
        let send_data = |data: &mut [u8]| match data {
            [] => (0, Ok(None)),
            data => {
                let (length, result) = count_bytes(egress.send(Transport::Tcp, socket, data));
                if let Some(prefix) = &mut prefix {
                    prefix.extend(&data[..length.min(MAX_PREFIX_BYTES - prefix.len())]);
                }
                (length, result)
            }
        };
        match guest.recv(send_data) {
            Ok(Ok(Some(_))) => {}
            Ok(result) => return result.map(|_| false),
            Err(smoltcp::socket::tcp::RecvError::Finished) => {
                guest.set_keep_alive(Some(KEEP_ALIVE_INTERVAL.into()));
                return egress.shut_down(socket).map(|()| true);
            }
            Err(error) => return Err(io::Error::other(error)),
        }
    }
    Ok(false)
}

/// Adds the number of bytes that a socket's buffer advances by.
fn count_bytes(result: io::Result<Option<usize>>) -> (usize, io::Result<Option<usize>>) {
    (if let Ok(Some(length)) = result { length } else { 0 }, result)
}
