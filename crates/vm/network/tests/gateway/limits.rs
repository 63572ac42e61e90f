//! Limits on connections, buffers and bandwidth.

use std::time::Duration;

use sandplane_network::{GatewaySettings, HostNetwork};
use simple_dns::TYPE;

use crate::dns::{RESOLVER, encode_query};
use crate::fixture::*;

#[test]
fn connection_above_the_limit_is_refused_until_another_ends() {
    let mut fixture =
        Fixture::new(GatewaySettings { max_connections: 2, ..GatewaySettings::default() });
    (0..3).for_each(|_| _ = fixture.connect(SERVER, &[]));
    assert_eq!(fixture.wait_for_end(2), StreamEnd::Reset);
    fixture.reset_connection(0);
    fixture.run_steps(20);
    fixture.connect(SERVER, &[]);
    fixture.run_until(|fixture| fixture.connections[3].was_established);
}

#[test]
fn abandoned_connect_does_not_count_against_the_limit() {
    let mut fixture =
        Fixture::new(GatewaySettings { max_connections: 2, ..GatewaySettings::default() });
    let peers = [false, true].map(|is_stalled| {
        let index = fixture.connect(SERVER, &[]);
        let peer = fixture.wait_for_peer(index);
        peer.state.borrow_mut().is_stalled = is_stalled;
        peer
    });
    fixture.run_steps(20);
    // Linux sends no reset for a connect that it gives up.
    fixture.reset_connection(1);
    fixture.loss_probability = 1.0;
    fixture.run_steps(4000);
    fixture.loss_probability = 0.0;
    fixture.connect(SERVER, &[]);
    fixture.run_until(|fixture| {
        fixture.connections[2].was_established || fixture.connections[2].end.is_some()
    });
    assert_eq!(peers.map(|peer| peer.state.borrow().is_dropped), [false, true]);
    assert!(fixture.connections[2].was_established);
}

#[test]
fn datagrams_and_queries_hold_a_bounded_number_of_sockets() {
    let mut fixture = Fixture::default();
    for port in 1..1000 {
        fixture.send_datagram(port, SERVER, b"datagram");
        fixture.send_datagram(port, RESOLVER, &encode_query("git.example", TYPE::A));
        fixture.run_steps(1);
    }
    let peers = fixture.host.peers.borrow();
    assert_eq!(peers.iter().filter(|peer| !peer.state.borrow().is_dropped).count(), 256);
}

#[test]
fn guest_that_does_not_read_stops_the_download_without_busy_polling() {
    for is_guest_stopped in [false, true] {
        let mut fixture = Fixture::default();
        let response = fixture.generate_bytes(1 << 20);
        let indexes = Vec::from_iter((0..20).map(|_| fixture.connect(SERVER, &[])));
        fixture.run_steps(20);
        fixture.is_guest_stopped = is_guest_stopped;
        for &index in &indexes {
            fixture.connections[index].is_reader_blocked = true;
            fixture.get_peer(index).state.borrow_mut().unsent.extend(&response);
        }
        fixture.run_steps(5000);
        assert!(fixture.poll_time > Some(fixture.host.now()));
        fixture.is_guest_stopped = false;
        assert!(
            indexes
                .iter()
                .all(|&index| fixture.get_peer(index).state.borrow().unsent.len() > 768 << 10)
        );
        for index in indexes {
            fixture.connections[index].is_reader_blocked = false;
            fixture.run_until(|fixture| fixture.connections[index].received == response);
        }
    }
}

#[test]
fn connections_share_the_bandwidth_of_each_direction() {
    const RATE: usize = 1 << 20;
    let mut fixture = Fixture::new(GatewaySettings {
        bytes_per_second: RATE as u64,
        ..GatewaySettings::default()
    });
    let data = fixture.generate_bytes(10 * RATE);
    let peers = [0, 1, 2, 3].map(|index| {
        fixture.connect(SERVER, &data);
        let peer = fixture.wait_for_peer(index);
        peer.state.borrow_mut().unsent.extend(&data);
        peer
    });
    fixture.run_steps(10_000);
    assert!(fixture.poll_time < Some(fixture.host.now() + Duration::from_millis(200)));
    let uploads = peers.map(|peer| peer.state.borrow().received.len());
    let downloads = [0, 1, 2, 3].map(|index| fixture.connections[index].received.len());
    for byte_counts in [uploads, downloads] {
        assert!((9 * RATE..21 * RATE / 2).contains(&byte_counts.iter().sum()), "{byte_counts:?}");
        assert!(byte_counts.iter().all(|&byte_count| byte_count > RATE), "{byte_counts:?}");
    }
}

#[test]
fn query_is_answered_while_transfers_use_all_the_bandwidth() {
    let settings = GatewaySettings { bytes_per_second: 1 << 20, ..GatewaySettings::default() };
    let mut fixture =
        Fixture::new(GatewaySettings { dns_servers: vec![parse(DNS_SERVER)], ..settings });
    let data = fixture.generate_bytes(10 << 20);
    fixture.connect(SERVER, &data);
    fixture.wait_for_peer(0).state.borrow_mut().unsent.extend(&data);
    fixture.run_steps(100);
    fixture.send_datagram(1024, RESOLVER, &encode_query("git.example", TYPE::A));
    let server = fixture.wait_for_peer(1);
    server.state.borrow_mut().unsent.extend(7u16.to_be_bytes());
    assert!(fixture.run_until(|fixture| !fixture.datagrams.is_empty()) < Duration::from_secs(1));
    assert_eq!(fixture.list_peer_addresses(), [SERVER, DNS_SERVER]);
}
