//! TCP connections and UDP flows.

use std::time::Duration;

use sandplane_lifecycle::NetworkPolicy;
use sandplane_network::{Gateway, GatewaySettings, HostNetwork};
use smoltcp::wire::{ETHERNET_HEADER_LEN, Ipv4Packet, TcpPacket};

use crate::faults::repair_checksums;
use crate::fixture::StreamEnd::{Finished, Reset};
use crate::fixture::*;

#[test]
fn both_directions_arrive_whole_and_end_separately() {
    for does_guest_finish_first in [true, false] {
        let mut fixture = Fixture::default();
        let (request, response) =
            (fixture.generate_bytes(1 << 20), fixture.generate_bytes(1 << 20));
        fixture.connect(SERVER, &[]);
        let peer = fixture.wait_for_peer(0);
        peer.state.borrow_mut().withholds_acknowledgement = true;
        for is_guest_sending in [does_guest_finish_first, !does_guest_finish_first] {
            if is_guest_sending {
                fixture.connections[0].unsent.extend(&request);
                fixture.connections[0].is_finished = true;
                fixture.run_until(|_| peer.state.borrow().has_received_end);
            } else {
                peer.state.borrow_mut().unsent.extend(&response);
                peer.state.borrow_mut().is_finished = true;
                assert_eq!(fixture.wait_for_end(0), Finished);
            }
        }
        assert!(
            peer.state.borrow().received == request && fixture.connections[0].received == response
        );
        fixture.run_steps(1000);
        assert!(!peer.state.borrow().is_dropped, "unacknowledged data was discarded");
        peer.state.borrow_mut().withholds_acknowledgement = false;
        assert!(fixture.run_until(|_| peer.state.borrow().is_dropped) < Duration::from_secs(1));
    }
}

#[test]
fn last_bytes_of_a_closed_connection_wait_for_a_slow_server() {
    let mut fixture = Fixture::default();
    fixture.connect(SERVER, &[]);
    let peer = fixture.wait_for_peer(0);
    peer.state.borrow_mut().is_finished = true;
    fixture.run_until(|fixture| fixture.connections[0].was_established);
    peer.state.borrow_mut().is_stalled = true;
    fixture.connections[0].unsent.extend(b"last bytes");
    fixture.connections[0].is_finished = true;
    fixture.run_steps(100);
    (0..300).for_each(|_| fixture.run_step(Duration::from_secs(1)));
    peer.state.borrow_mut().is_stalled = false;
    fixture.run_until(|_| peer.state.borrow().has_received_end);
    assert_eq!(peer.state.borrow().received, b"last bytes");
}

#[test]
fn queued_bytes_of_a_closed_connection_wait_for_a_slow_server() {
    let mut fixture = Fixture::default();
    fixture.connect(SERVER, b"last bytes");
    fixture.connections[0].is_finished = true;
    let peer = fixture.wait_for_peer(0);
    peer.state.borrow_mut().is_finished = true;
    peer.state.borrow_mut().withholds_acknowledgement = true;
    fixture.run_steps(100);
    (0..300).for_each(|_| fixture.run_step(Duration::from_secs(1)));
    assert!(!peer.state.borrow().is_dropped, "unacknowledged data was discarded");
    peer.state.borrow_mut().withholds_acknowledgement = false;
    fixture.run_until(|_| peer.state.borrow().is_dropped);
}

/// With window scaling the advertised edge can retreat, so a correct guest sends such a segment.
#[test]
fn final_segment_that_exceeds_the_window_does_not_end_the_upload() {
    let mut fixture = Fixture::default();
    fixture.recorded_frames = Some(Vec::new());
    fixture.connect(SERVER, &[]);
    let peer = fixture.wait_for_peer(0);
    fixture.run_steps(20);
    let header = fixture.recorded_frames.take().unwrap().pop().unwrap();
    let data = fixture.generate_bytes((128 << 10) + 2);
    // The second pass repeats the segments, as after a timeout.
    for is_server_stalled in [true, false] {
        peer.state.borrow_mut().is_stalled = is_server_stalled;
        fixture.gateway.poll(|_| true);
        for (offset, chunk) in (0..).step_by(30_000).zip(data.chunks(30_000)) {
            let mut frame = [&header, chunk].concat();
            let length = frame.len() - ETHERNET_HEADER_LEN;
            let mut packet = Ipv4Packet::new_unchecked(&mut frame[ETHERNET_HEADER_LEN..]);
            packet.set_total_len(length as u16);
            let mut segment = TcpPacket::new_unchecked(packet.payload_mut());
            segment.set_seq_number(segment.seq_number() + offset);
            segment.set_fin(offset + chunk.len() == data.len());
            repair_checksums(&mut frame).unwrap();
            fixture.gateway.receive_frame(&frame);
            fixture.gateway.poll(|_| true);
        }
    }
    let state = peer.state.borrow();
    assert!(state.has_received_end && state.received == data, "{} bytes", state.received.len());
}

#[test]
fn refusal_and_timeout_reach_the_guest_before_a_handshake() {
    for is_reset in [true, false] {
        let mut fixture = Fixture::default();
        fixture.connect(SERVER, &[]);
        let peer = fixture.wait_for_peer(0);
        peer.state.borrow_mut().is_reset = is_reset;
        peer.state.borrow_mut().is_stalled = true;
        assert_eq!(fixture.wait_for_end(0), Reset);
        assert!(!fixture.connections[0].was_established);
        assert_eq!(fixture.list_peer_addresses(), [SERVER]);
    }
}

#[test]
fn reset_of_either_end_is_no_orderly_end_for_the_other() {
    let mut fixture = Fixture::default();
    let peers = [0, 1].map(|index| {
        fixture.connect(SERVER, b"request");
        fixture.wait_for_peer(index)
    });
    fixture.run_steps(20);
    peers[0].state.borrow_mut().unsent.extend(b"error message");
    peers[0].state.borrow_mut().is_reset = true;
    assert_eq!(fixture.wait_for_end(0), Reset);
    assert_eq!(fixture.connections[0].received, b"error message");

    fixture.reset_connection(1);
    fixture.run_steps(20);
    assert!(peers[1].state.borrow().is_dropped && !peers[1].state.borrow().has_received_end);
}

#[test]
fn new_gateway_resets_the_connections_of_the_former_one() {
    let mut fixture = Fixture::default();
    fixture.connect(SERVER, &[]);
    fixture.run_steps(20);
    fixture.gateway = Gateway::new(fixture.host.clone(), GatewaySettings::default());
    fixture.connections[0].unsent.extend(b"request");
    fixture.run_steps(5);
    assert_eq!(fixture.connections[0].end, Some(Reset));
}

#[test]
fn filter_applies_to_the_address_of_the_host() {
    let allowed_ranges = vec![parse("127.0.0.1:8080")];
    let mut fixture =
        Fixture::new(GatewaySettings { allowed_ranges, ..GatewaySettings::default() });
    fixture.gateway.set_policy(allow_only(&["0.0.0.0/0"]));
    for address in ["192.0.0.1:8081", "169.254.169.254:80", "10.0.0.1:8080", "192.0.0.1:8080"] {
        fixture.connect(address, &[]);
        fixture.send_datagram(1024, address, b"datagram");
    }
    fixture.run_steps(2000);
    assert_eq!(fixture.list_peer_addresses(), ["127.0.0.1:8080"; 2]);
    let ends = Vec::from_iter(fixture.connections.iter().map(|connection| connection.end));
    assert_eq!(ends, [Some(Reset), Some(Reset), Some(Reset), None]);
}

#[test]
fn new_policy_resets_only_the_connections_that_it_refuses() {
    let mut fixture = Fixture::default();
    fixture.connect(SERVER, &[]);
    fixture.connect("203.0.113.2:80", &[]);
    fixture.run_until(|fixture| fixture.connections[1].was_established);
    fixture.gateway.set_policy(allow_only(&["203.0.113.1", "git.example"]));
    assert_eq!(
        [0, 1].map(|index| fixture.get_peer(index).state.borrow().is_dropped),
        [false, true]
    );
    assert_eq!(fixture.wait_for_end(1), Reset);
    fixture.connections[0].unsent.extend(b"request");
    fixture.run_until(|fixture| fixture.get_peer(0).state.borrow().received == b"request");
}

#[test]
fn expiry_of_the_lease_resets_an_idle_connection() {
    let mut fixture = Fixture::default();
    let deadline = fixture.host.now() + Duration::from_secs(100);
    fixture.gateway.set_lease_deadline(deadline);
    fixture.connect(SERVER, &[]);
    fixture.run_steps(20);
    assert_eq!(fixture.poll_time, Some(deadline));
    fixture.run_step(deadline - fixture.host.now());
    assert!(fixture.get_peer(0).state.borrow().is_dropped);
    assert_eq!(fixture.wait_for_end(0), Reset);
}

#[test]
fn udp_flow_carries_replies_until_the_policy_refuses_it() {
    let mut fixture = Fixture::default();
    fixture.send_datagram(1024, SERVER, b"first");
    fixture.send_datagram(1024, SERVER, b"second");
    let peer = fixture.wait_for_peer(0);
    peer.state.borrow_mut().unsent.extend(b"reply");
    fixture.run_steps(2);
    assert_eq!(fixture.datagrams, [b"reply"]);
    fixture.gateway.set_policy(NetworkPolicy::CLOSED);
    fixture.send_datagram(1024, SERVER, b"third");
    fixture.run_steps(2);
    assert_eq!(peer.state.borrow().received, b"firstsecond");
    assert!(peer.state.borrow().is_dropped);
}
