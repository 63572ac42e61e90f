//! The Ethernet link to the guest, and the TCP stack on it. Every guest has the same addresses, so a
//! snapshot resumes behind any gateway.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddrV4};

use sandplane_lifecycle::Instant;
use smoltcp::iface::{Config, Interface, PollResult, SocketSet};
use smoltcp::phy::{ChecksumCapabilities, Device, DeviceCapabilities, Medium, RxToken, TxToken};
use smoltcp::wire::{
    ArpOperation, ArpPacket, ArpRepr, ETHERNET_HEADER_LEN, EthernetAddress, EthernetFrame,
    EthernetProtocol, EthernetRepr, HardwareAddress, IpCidr, IpProtocol, Ipv4Packet, Ipv4Repr,
    TcpPacket, UDP_HEADER_LEN, UdpPacket, UdpRepr,
};

/// The guest's router and DNS server. RFC 7335 reserves 192.0.0.0/29 for links inside one machine, so
/// it hides no address of an operator's network.
pub const GATEWAY_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 0, 1);
/// The address of every guest.
pub const GUEST_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 0, 2);
/// The MAC address of every guest.
pub const GUEST_MAC_ADDRESS: [u8; 6] = [2, 0, 192, 0, 0, 2];
const GATEWAY_MAC_ADDRESS: EthernetAddress = EthernetAddress([2, 0, 192, 0, 0, 1]);
/// The largest IP packet. Four fit into the buffer of a connection.
pub const MTU: usize = 32_000;
pub(crate) const MAX_FRAME_BYTES: usize = ETHERNET_HEADER_LEN + MTU;
pub(crate) const MAX_DATAGRAM_BYTES: usize = MTU - smoltcp::wire::IPV4_HEADER_LEN - UDP_HEADER_LEN;
const MAX_QUEUED_FRAME_COUNT: usize = 64;

/// The two ends of a TCP connection or a UDP flow, as the guest sees them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FlowKey {
    pub(crate) source: SocketAddrV4,
    pub(crate) destination: SocketAddrV4,
}

/// A frame from the guest.
pub(crate) enum GuestFrame<'a> {
    /// A request for the gateway's MAC address.
    ArpRequest,
    Tcp {
        key: FlowKey,
        is_syn: bool,
        packet: &'a [u8],
    },
    Udp {
        key: FlowKey,
        payload: &'a [u8],
    },
}

/// Returns `None` for an invalid frame, a fragment, a foreign source address and any other protocol.
pub(crate) fn parse_frame(bytes: &[u8]) -> Option<GuestFrame<'_>> {
    let frame = EthernetFrame::new_checked(bytes).ok()?;
    if frame.ethertype() == EthernetProtocol::Arp {
        let request = ArpRepr::parse(&ArpPacket::new_checked(frame.payload()).ok()?).ok()?;
        let is_for_gateway = matches!(
            request,
            ArpRepr::EthernetIpv4 {
                operation: ArpOperation::Request,
                target_protocol_addr: GATEWAY_ADDRESS,
                ..
            }
        );
        return is_for_gateway.then_some(GuestFrame::ArpRequest);
    }
    let packet = Ipv4Packet::new_checked(frame.payload()).ok()?;
    let header = Ipv4Repr::parse(&packet, &ChecksumCapabilities::default()).ok()?;
    let is_fragment = packet.more_frags() || packet.frag_offset() != 0;
    if frame.ethertype() != EthernetProtocol::Ipv4
        || header.src_addr != GUEST_ADDRESS
        || is_fragment
    {
        return None;
    }
    let create_key = |source_port, destination_port| FlowKey {
        source: SocketAddrV4::new(header.src_addr, source_port),
        destination: SocketAddrV4::new(header.dst_addr, destination_port),
    };
    match header.next_header {
        IpProtocol::Tcp => {
            let segment = TcpPacket::new_checked(packet.payload()).ok()?;
            let key = create_key(segment.src_port(), segment.dst_port());
            let is_syn = segment.syn() && !segment.ack();
            Some(GuestFrame::Tcp { key, is_syn, packet: frame.payload() })
        }
        IpProtocol::Udp => {
            let datagram = UdpPacket::new_checked(packet.payload()).ok()?;
            let key = create_key(datagram.src_port(), datagram.dst_port());
            Some(GuestFrame::Udp { key, payload: datagram.payload() })
        }
        _ => None,
    }
}

/// Splits a valid TCP `packet` that has both data and a FIN into one packet for each. The stack trims
/// data that exceeds its window, and would still accept the FIN of that segment.
pub(crate) fn split_final_segment(packet: &[u8]) -> Option<[Vec<u8>; 2]> {
    let header = Ipv4Packet::new_checked(packet).ok()?;
    let segment = TcpPacket::new_checked(header.payload()).ok()?;
    let (source, destination) = (header.src_addr().into(), header.dst_addr().into());
    let data_bytes = segment.payload().len();
    if !segment.fin() || data_bytes == 0 || !segment.verify_checksum(&source, &destination) {
        return None;
    }
    Some([false, true].map(|is_fin| {
        let skipped_bytes = if is_fin { data_bytes } else { 0 };
        let length = usize::from(header.total_len()) - skipped_bytes;
        let mut part = Ipv4Packet::new_unchecked(packet[..length].to_vec());
        part.set_total_len(length as u16);
        part.fill_checksum();
        let mut part_segment = TcpPacket::new_unchecked(part.payload_mut());
        part_segment.set_fin(is_fin);
        part_segment.set_seq_number(segment.seq_number() + skipped_bytes);
        part_segment.fill_checksum(&source, &destination);
        part.into_inner()
    }))
}

/// Returns a frame for the guest with a payload of zeros.
fn create_frame(ethertype: EthernetProtocol, payload_bytes: usize) -> EthernetFrame<Vec<u8>> {
    let mut frame = EthernetFrame::new_unchecked(vec![0; ETHERNET_HEADER_LEN + payload_bytes]);
    let dst_addr = EthernetAddress(GUEST_MAC_ADDRESS);
    EthernetRepr { src_addr: GATEWAY_MAC_ADDRESS, dst_addr, ethertype }.emit(&mut frame);
    frame
}

pub(crate) fn encode_arp_reply() -> Vec<u8> {
    let reply = ArpRepr::EthernetIpv4 {
        operation: ArpOperation::Reply,
        source_hardware_addr: GATEWAY_MAC_ADDRESS,
        source_protocol_addr: GATEWAY_ADDRESS,
        target_hardware_addr: EthernetAddress(GUEST_MAC_ADDRESS),
        target_protocol_addr: GUEST_ADDRESS,
    };
    let mut frame = create_frame(EthernetProtocol::Arp, reply.buffer_len());
    reply.emit(&mut ArpPacket::new_unchecked(frame.payload_mut()));
    frame.into_inner()
}

/// Returns the frame of a datagram in either direction, since a gateway ignores MAC addresses.
pub fn encode_udp_frame(
    source: SocketAddrV4,
    destination: SocketAddrV4,
    payload: &[u8],
) -> Vec<u8> {
    let checksums = ChecksumCapabilities::default();
    let header = Ipv4Repr {
        src_addr: *source.ip(),
        dst_addr: *destination.ip(),
        next_header: IpProtocol::Udp,
        payload_len: UDP_HEADER_LEN + payload.len(),
        hop_limit: 64,
    };
    let mut frame = create_frame(EthernetProtocol::Ipv4, header.buffer_len() + header.payload_len);
    let mut packet = Ipv4Packet::new_unchecked(frame.payload_mut());
    header.emit(&mut packet, &checksums);
    UdpRepr { src_port: source.port(), dst_port: destination.port() }.emit(
        &mut UdpPacket::new_unchecked(packet.payload_mut()),
        &header.src_addr.into(),
        &header.dst_addr.into(),
        payload.len(),
        |buffer| buffer.copy_from_slice(payload),
        &checksums,
    );
    frame.into_inner()
}

/// The frames that wait for the guest.
#[derive(Default)]
pub(crate) struct FrameQueue(pub(crate) VecDeque<Vec<u8>>);

impl FrameQueue {
    pub(crate) fn has_capacity(&self) -> bool {
        self.0.len() < MAX_QUEUED_FRAME_COUNT
    }

    /// Drops `frame` if the queue is full.
    pub(crate) fn push_frame(&mut self, frame: Vec<u8>) {
        if self.has_capacity() {
            self.0.push_back(frame);
        }
    }
}

impl TxToken for &mut FrameQueue {
    fn consume<R, F: FnOnce(&mut [u8]) -> R>(self, length: usize, write_packet: F) -> R {
        let mut frame = create_frame(EthernetProtocol::Ipv4, length);
        let result = write_packet(frame.payload_mut());
        self.push_frame(frame.into_inner());
        result
    }
}

struct InputPacket<'a>(&'a [u8]);

impl RxToken for InputPacket<'_> {
    fn consume<R, F: FnOnce(&[u8]) -> R>(self, read_packet: F) -> R {
        read_packet(self.0)
    }
}

/// What the stack sees of the link during one call.
struct LinkDevice<'a> {
    input: Option<InputPacket<'a>>,
    output: &'a mut FrameQueue,
}

impl Device for LinkDevice<'_> {
    type RxToken<'a>
        = InputPacket<'a>
    where
        Self: 'a;
    type TxToken<'a>
        = &'a mut FrameQueue
    where
        Self: 'a;

    fn receive(&mut self, _: smoltcp::time::Instant) -> Option<(InputPacket<'_>, &mut FrameQueue)> {
        Some((self.input.take()?, self.output))
    }

    fn transmit(&mut self, _: smoltcp::time::Instant) -> Option<&mut FrameQueue> {
        self.output.has_capacity().then_some(self.output)
    }

    fn capabilities(&self) -> DeviceCapabilities {
        let mut capabilities = DeviceCapabilities::default();
        (capabilities.medium, capabilities.max_transmission_unit) = (Medium::Ip, MTU);
        capabilities
    }
}

fn to_stack_time(time: Instant) -> smoltcp::time::Instant {
    smoltcp::time::Instant::from_micros((time.as_nanos() / 1000).cast_signed())
}

/// A TCP stack that answers for every address. It resets each segment that belongs to no socket.
pub(crate) struct Link {
    interface: Interface,
    pub(crate) sockets: SocketSet<'static>,
    pub(crate) output: FrameQueue,
}

impl Link {
    pub(crate) fn new(now: Instant) -> Self {
        let (mut output, mut config) = (FrameQueue::default(), Config::new(HardwareAddress::Ip));
        config.random_seed = now.as_nanos();
        let mut device = LinkDevice { input: None, output: &mut output };
        let mut interface = Interface::new(config, &mut device, to_stack_time(now));
        interface.update_ip_addrs(|addresses| {
            addresses.extend([IpCidr::new(GATEWAY_ADDRESS.into(), 30)])
        });
        interface.set_any_ip(true);
        Self { interface, sockets: SocketSet::new(Vec::new()), output }
    }

    pub(crate) fn receive_packet(&mut self, now: Instant, packet: &[u8]) {
        let mut device = LinkDevice { input: Some(InputPacket(packet)), output: &mut self.output };
        self.interface.poll_ingress_single(to_stack_time(now), &mut device, &mut self.sockets);
    }

    /// Queues the segments that are due. Returns when the next one is, unless the queue is full.
    pub(crate) fn send_segments(&mut self, now: Instant) -> Option<Instant> {
        let (time, mut device) =
            (to_stack_time(now), LinkDevice { input: None, output: &mut self.output });
        while self.interface.poll_egress(time, &mut device, &mut self.sockets) != PollResult::None {
        }
        let delay = self.interface.poll_delay(time, &self.sockets)?;
        self.output.has_capacity().then(|| now + std::time::Duration::from(delay))
    }
}
