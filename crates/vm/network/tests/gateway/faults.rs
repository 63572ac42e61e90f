//! R37 and the integrity of streams under seeded faults, and mutated frames.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_fuzzing::{mutate_bytes, scale_count};
use sandplane_lifecycle::NetworkPolicy;
use sandplane_network::{HostNetwork, Transport};
use sandplane_testpoint::run_with_planted_bug;
use simple_dns::TYPE;
use smoltcp::wire::{ETHERNET_HEADER_LEN, IpProtocol, Ipv4Packet, TcpPacket};

use crate::dns::{RESOLVER, encode_query};
use crate::fixture::*;

/// Only the first two are public.
const ADDRESSES: [&str; 4] = ["203.0.113.1", "203.0.113.2", "10.0.0.1", "192.0.0.1"];
const STREAM_BYTES: usize = 300_000;

/// Returns the number of completed streams, or the name of the first violated invariant.
fn run_seed(seed: u64) -> Result<usize, &'static str> {
    let (mut fixture, mut rng) = (Fixture::default(), ChaCha8Rng::seed_from_u64(seed));
    let data = fixture.generate_bytes(STREAM_BYTES);
    fixture.loss_probability = [0.0, 0.01, 0.1][rng.random_range(0..3)];
    let (mut deadline, mut allowed_addresses) = (fixture.host.now(), &ADDRESSES[..2]);
    fixture.gateway.set_lease_deadline(deadline);
    for _ in 0..1000 {
        let address = format!("{}:80", ADDRESSES[rng.random_range(0..ADDRESSES.len())]);
        let (connection_count, peer_count) =
            (fixture.connections.len(), fixture.host.peers.borrow().len());
        let peer = (peer_count > 0).then(|| fixture.get_peer(rng.random_range(0..peer_count)));
        match (rng.random_range(0..200), peer) {
            (0..6, _) => {
                let index = fixture.connect(&address, &data);
                fixture.connections[index].is_finished = true;
            }
            (6..10, _) => fixture.send_datagram(1024, &address, b"datagram"),
            (10..20, _) => {
                deadline = fixture.host.now() + Duration::from_millis(rng.random_range(0..3000));
                fixture.gateway.set_lease_deadline(deadline);
            }
            (20..22, _) => {
                allowed_addresses = &ADDRESSES[..rng.random_range(0..=2)];
                let is_open = allowed_addresses.len() == 2;
                fixture.gateway.set_policy(if is_open {
                    NetworkPolicy::default()
                } else {
                    allow_only(allowed_addresses)
                });
            }
            (22..30, _) => fixture.is_guest_stopped = rng.random_bool(0.2),
            (30, _) if connection_count > 0 => {
                fixture.reset_connection(rng.random_range(0..connection_count))
            }
            (31, Some(peer)) => peer.state.borrow_mut().is_reset = true,
            (32..50, Some(peer)) => peer.state.borrow_mut().is_stalled = rng.random_bool(0.3),
            _ => {}
        }
        // A long step is a pause of the gateway's process.
        fixture.run_step(if rng.random_bool(0.02) {
            STEP * rng.random_range(1..2000)
        } else {
            STEP
        });
        for (index, peer) in fixture.host.peers.borrow().iter().enumerate() {
            let mut state = peer.state.borrow_mut();
            if index >= peer_count && peer.transport == Transport::Tcp {
                (state.unsent, state.is_finished) = (data.clone().into(), true);
            }
            let can_send = state.last_output_time == fixture.host.now() || !state.is_dropped;
            if can_send && fixture.host.now() >= deadline {
                return Err("sent_without_lease");
            }
            if can_send
                && !allowed_addresses
                    .iter()
                    .any(|text| *peer.address.ip() == parse::<std::net::Ipv4Addr>(text))
            {
                return Err("sent_to_refused_address");
            }
        }
    }
    let peers = fixture.host.peers.take();
    let peers =
        peers.iter().filter(|peer| peer.transport == Transport::Tcp).map(|peer| peer.state.take());
    let downloads = fixture
        .connections
        .drain(..)
        .map(|connection| (connection.received, connection.end == Some(StreamEnd::Finished)));
    let mut finished_count = 0;
    for (received, is_finished) in
        peers.map(|state| (state.received, state.has_received_end)).chain(downloads)
    {
        if !data.starts_with(&received) || (is_finished && received.len() < STREAM_BYTES) {
            return Err("stream_changed");
        }
        finished_count += usize::from(is_finished);
    }
    Ok(finished_count)
}

#[test]
fn nothing_is_sent_without_a_lease_or_against_the_policy() {
    let check_seed = |seed| run_seed(seed).unwrap_or_else(|name| panic!("seed {seed}: {name}"));
    let finished_count: usize = (0..scale_count(100)).map(check_seed).sum();
    assert!(finished_count > 100, "only {finished_count} streams were completed");
}

#[test]
fn gateway_that_ignores_its_deadline_is_caught() {
    let result = run_with_planted_bug("r37_gateway_ignores_deadline", || run_seed(0));
    assert_eq!(result, Err("sent_without_lease"));
}

/// Lets a mutation pass the checksums.
pub(crate) fn repair_checksums(frame: &mut [u8]) -> Option<()> {
    let mut packet = Ipv4Packet::new_checked(frame.get_mut(ETHERNET_HEADER_LEN..)?).ok()?;
    packet.fill_checksum();
    let (source, destination) = (packet.src_addr().into(), packet.dst_addr().into());
    if packet.next_header() == IpProtocol::Tcp {
        TcpPacket::new_checked(packet.payload_mut()).ok()?.fill_checksum(&source, &destination);
    }
    Some(())
}

#[test]
fn mutated_frames_reach_no_refused_address() {
    let create_fixture = |seed: u64| {
        let mut fixture = Fixture::default();
        fixture.gateway.set_policy(allow_only(&["203.0.113.1", "git.example"]));
        fixture.recorded_frames = Some(Vec::new());
        for address in [SERVER, "203.0.113.2:80"] {
            let index = fixture.connect(address, b"GET / HTTP/1.1\r\nhost: git.example\r\n\r\n");
            fixture.connections[index].is_finished = seed.is_multiple_of(2);
        }
        fixture.send_datagram(1024, SERVER, b"datagram");
        fixture.send_datagram(1024, RESOLVER, &encode_query("git.example", TYPE::A));
        fixture
    };
    for seed in 0..scale_count(1000) {
        let (mut fixture, mut rng) = (create_fixture(seed), ChaCha8Rng::seed_from_u64(seed));
        for _ in 0..50 {
            fixture.run_step(STEP);
            let frames = fixture.recorded_frames.as_ref().unwrap();
            let original = &frames[rng.random_range(0..frames.len())];
            let mut frame = mutate_bytes(&mut rng, original);
            repair_checksums(&mut frame);
            fixture.gateway.receive_frame(&frame);
        }
        for address in fixture.list_peer_addresses() {
            assert!(
                address == DNS_SERVER || address.starts_with("203.0.113.1:"),
                "seed {seed}: {address}"
            );
        }
    }
}

#[test]
fn new_address_of_the_cluster_ends_its_open_connections() {
    let mut fixture = Fixture::default();
    for (index, address) in ["203.0.113.1:7405", "203.0.113.2:7405"].into_iter().enumerate() {
        fixture.connect(address, b"request");
        fixture.wait_for_peer(2 * index);
        fixture.send_datagram(1024, address, b"datagram");
        fixture.wait_for_peer(2 * index + 1);
    }
    fixture.run_steps(20);
    fixture.gateway.set_cluster_ranges(vec![parse("203.0.113.1")]);
    let is_dropped = |index| fixture.get_peer(index).state.borrow().is_dropped;
    assert_eq!([0, 1, 2, 3].map(is_dropped), [true, true, false, false]);
}
