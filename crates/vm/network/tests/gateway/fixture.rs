//! A gateway, and a guest that has a TCP stack of its own.

use std::collections::VecDeque;
use std::net::SocketAddrV4;
use std::rc::Rc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_lifecycle::{Instant, NetworkPolicy};
use sandplane_network::*;
use serde_json::json;
use smoltcp::iface::{Config, Interface, SocketHandle, SocketSet};
use smoltcp::phy::{Device, DeviceCapabilities, Medium, RxToken, TxToken};
use smoltcp::socket::tcp::{RecvError, Socket, SocketBuffer, State};
use smoltcp::wire::{
    ETHERNET_HEADER_LEN, EthernetAddress, IpCidr, IpProtocol, Ipv4Packet, UdpPacket,
};

use crate::host::{Peer, SimHost};

pub(crate) const STEP: Duration = Duration::from_millis(1);
pub(crate) const SERVER: &str = "203.0.113.1:80";
pub(crate) const DNS_SERVER: &str = "10.0.0.53:53";

pub(crate) fn parse<T: std::str::FromStr<Err: std::fmt::Debug>>(text: &str) -> T {
    text.parse().unwrap()
}

/// Returns a policy that allows only `destinations`.
pub(crate) fn allow_only(destinations: &[&str]) -> NetworkPolicy {
    serde_json::from_value(json!({ "allow_internet_access": false, "allow_out": destinations }))
        .unwrap()
}

#[derive(Default)]
struct GuestCard {
    input: VecDeque<Vec<u8>>,
    output: Vec<Vec<u8>>,
}

struct InputFrame(Vec<u8>);
struct OutputSlot<'a>(&'a mut Vec<Vec<u8>>);

impl RxToken for InputFrame {
    fn consume<R, F: FnOnce(&[u8]) -> R>(self, read_frame: F) -> R {
        read_frame(&self.0)
    }
}

impl TxToken for OutputSlot<'_> {
    fn consume<R, F: FnOnce(&mut [u8]) -> R>(self, length: usize, write_frame: F) -> R {
        write_frame(self.0.push_mut(vec![0; length]))
    }
}

impl Device for GuestCard {
    type RxToken<'a> = InputFrame;
    type TxToken<'a> = OutputSlot<'a>;

    fn receive(&mut self, _: smoltcp::time::Instant) -> Option<(InputFrame, OutputSlot<'_>)> {
        Some((InputFrame(self.input.pop_front()?), OutputSlot(&mut self.output)))
    }

    fn transmit(&mut self, _: smoltcp::time::Instant) -> Option<OutputSlot<'_>> {
        Some(OutputSlot(&mut self.output))
    }

    fn capabilities(&self) -> DeviceCapabilities {
        let mut capabilities = DeviceCapabilities::default();
        capabilities.medium = Medium::Ethernet;
        capabilities.max_transmission_unit = ETHERNET_HEADER_LEN + MTU;
        capabilities
    }
}

/// How the incoming stream of a [`Connection`] has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StreamEnd {
    Finished,
    Reset,
}

/// A program's view of one TCP connection.
#[derive(Default)]
pub(crate) struct Connection {
    handle: SocketHandle,
    pub(crate) unsent: VecDeque<u8>,
    /// Whether the outgoing stream ends after `unsent`.
    pub(crate) is_finished: bool,
    pub(crate) is_reader_blocked: bool,
    pub(crate) was_established: bool,
    pub(crate) received: Vec<u8>,
    pub(crate) end: Option<StreamEnd>,
}

impl Connection {
    fn transfer_data(&mut self, socket: &mut Socket<'_>) {
        if socket.state() == State::SynSent {
            return;
        }
        self.was_established |= socket.is_open();
        self.unsent.drain(..socket.send_slice(self.unsent.as_slices().0).unwrap_or(0));
        if self.is_finished && self.unsent.is_empty() {
            socket.close();
        }
        match (!self.is_reader_blocked).then(|| socket.recv(|data| (data.len(), data.to_vec()))) {
            Some(Ok(data)) => self.received.extend(data),
            Some(Err(RecvError::Finished)) => _ = self.end.get_or_insert(StreamEnd::Finished),
            Some(Err(RecvError::InvalidState)) => _ = self.end.get_or_insert(StreamEnd::Reset),
            None => {}
        }
    }
}

pub(crate) struct Fixture {
    pub(crate) host: SimHost,
    pub(crate) gateway: Gateway<SimHost>,
    pub(crate) connections: Vec<Connection>,
    /// The payloads of the datagrams that the guest has received.
    pub(crate) datagrams: Vec<Vec<u8>>,
    /// Every frame of the guest, if it is `Some`.
    pub(crate) recorded_frames: Option<Vec<Vec<u8>>>,
    pub(crate) rng: ChaCha8Rng,
    pub(crate) loss_probability: f64,
    /// A stopped guest accepts no frame.
    pub(crate) is_guest_stopped: bool,
    /// The result of the latest [`Gateway::poll`].
    pub(crate) poll_time: Option<Instant>,
    card: GuestCard,
    interface: Interface,
    sockets: SocketSet<'static>,
}

impl Default for Fixture {
    fn default() -> Self {
        Self::new(GatewaySettings {
            dns_servers: vec![parse(DNS_SERVER)],
            ..GatewaySettings::default()
        })
    }
}

impl Fixture {
    /// The gateway has a lease of one day and the default policy.
    pub(crate) fn new(settings: GatewaySettings) -> Self {
        let (host, mut card) = (SimHost::default(), GuestCard::default());
        let mut gateway = Gateway::new(host.clone(), settings);
        gateway.set_lease_deadline(host.now() + Duration::from_hours(24));
        gateway.set_policy(NetworkPolicy::default());
        let config = Config::new(EthernetAddress(GUEST_MAC_ADDRESS).into());
        let mut interface = Interface::new(config, &mut card, smoltcp::time::Instant::ZERO);
        interface
            .update_ip_addrs(|addresses| addresses.extend([IpCidr::new(GUEST_ADDRESS.into(), 30)]));
        interface.routes_mut().add_default_ipv4_route(GATEWAY_ADDRESS).unwrap();
        Self {
            host,
            gateway,
            connections: Vec::new(),
            datagrams: Vec::new(),
            recorded_frames: None,
            rng: ChaCha8Rng::seed_from_u64(0),
            loss_probability: 0.0,
            is_guest_stopped: false,
            poll_time: None,
            card,
            interface,
            sockets: SocketSet::new(Vec::new()),
        }
    }

    pub(crate) fn generate_bytes(&mut self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.rng.fill(&mut bytes[..]);
        bytes
    }

    /// Starts a connection that sends `data`, and returns its index.
    pub(crate) fn connect(&mut self, address: &str, data: &[u8]) -> usize {
        let create_buffer = || SocketBuffer::new(vec![0; 100_000]);
        let (mut socket, index) =
            (Socket::new(create_buffer(), create_buffer()), self.connections.len());
        socket.set_ack_delay(None);
        socket
            .connect(self.interface.context(), parse::<SocketAddrV4>(address), 1024 + index as u16)
            .unwrap();
        let (handle, unsent) = (self.sockets.add(socket), data.to_vec().into());
        self.connections.push(Connection { handle, unsent, ..Connection::default() });
        index
    }

    pub(crate) fn reset_connection(&mut self, index: usize) {
        self.sockets.get_mut::<Socket>(self.connections[index].handle).abort();
    }

    pub(crate) fn send_datagram(&mut self, source_port: u16, address: &str, payload: &[u8]) {
        let source = SocketAddrV4::new(GUEST_ADDRESS, source_port);
        self.card.output.push(encode_udp_frame(source, parse(address), payload));
    }

    pub(crate) fn get_peer(&self, index: usize) -> Rc<Peer> {
        self.host.peers.borrow()[index].clone()
    }

    /// Returns the argument of each `connect`.
    pub(crate) fn list_peer_addresses(&self) -> Vec<String> {
        self.host.peers.borrow().iter().map(|peer| peer.address.to_string()).collect()
    }

    /// Advances the clock by `duration`, and then runs the guest and the gateway once.
    pub(crate) fn run_step(&mut self, duration: Duration) {
        self.host.time.update(|time| time + duration);
        if !self.is_guest_stopped {
            let time =
                smoltcp::time::Instant::from_micros(self.host.now().as_nanos() as i64 / 1000);
            self.interface.poll(time, &mut self.card, &mut self.sockets);
            for connection in &mut self.connections {
                connection.transfer_data(self.sockets.get_mut(connection.handle));
            }
        }
        for frame in self.card.output.drain(..) {
            if !self.rng.random_bool(self.loss_probability) {
                self.gateway.receive_frame(&frame);
            }
            self.recorded_frames.iter_mut().for_each(|frames| frames.push(frame.clone()));
        }
        self.poll_time = self.gateway.poll(|frame| {
            if self.is_guest_stopped || self.rng.random_bool(self.loss_probability) {
                return !self.is_guest_stopped;
            }
            match Ipv4Packet::new_checked(&frame[ETHERNET_HEADER_LEN..]) {
                Ok(packet) if packet.next_header() == IpProtocol::Udp => {
                    self.datagrams
                        .push(UdpPacket::new_unchecked(packet.payload()).payload().to_vec());
                }
                _ => self.card.input.push_back(frame.to_vec()),
            }
            true
        });
    }

    pub(crate) fn run_steps(&mut self, step_count: u32) {
        (0..step_count).for_each(|_| self.run_step(STEP));
    }

    /// Returns the virtual time until `condition` held.
    #[track_caller]
    pub(crate) fn run_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let start_time = self.host.now();
        while !condition(self) {
            assert!(
                self.host.now() - start_time < Duration::from_secs(100),
                "the condition is still false"
            );
            self.run_step(STEP);
        }
        self.host.now() - start_time
    }

    /// Runs until the gateway has called `connect` for socket `index`.
    #[track_caller]
    pub(crate) fn wait_for_peer(&mut self, index: usize) -> Rc<Peer> {
        self.run_until(|fixture| fixture.host.peers.borrow().len() > index);
        self.get_peer(index)
    }

    #[track_caller]
    pub(crate) fn wait_for_end(&mut self, index: usize) -> StreamEnd {
        self.run_until(|fixture| fixture.connections[index].end.is_some());
        self.connections[index].end.unwrap()
    }
}
