//! Queries, and policies with domains.

use std::net::Ipv4Addr;

use sandplane_network::{GatewaySettings, Transport};
use serde_json::json;
use simple_dns::rdata::RData;
use simple_dns::{CLASS, Name, Packet, Question, RCODE, ResourceRecord, TYPE};

use crate::fixture::StreamEnd::{Finished, Reset};
use crate::fixture::*;
use crate::host::Peer;

pub(crate) const RESOLVER: &str = "192.0.0.1:53";

pub(crate) fn encode_query(name: &str, kind: TYPE) -> Vec<u8> {
    let mut query = Packet::new_query(7);
    query.questions.push(Question::new(
        Name::new_unchecked(name),
        kind.into(),
        CLASS::IN.into(),
        false,
    ));
    query.build_bytes_vec().unwrap()
}

/// Returns the code and the addresses of the next reply.
fn wait_for_reply(fixture: &mut Fixture) -> (RCODE, Vec<Ipv4Addr>) {
    fixture.run_until(|fixture| !fixture.datagrams.is_empty());
    let bytes = fixture.datagrams.remove(0);
    let reply = Packet::parse(&bytes).unwrap();
    let get_address = |record: &ResourceRecord| match &record.rdata {
        RData::A(record) => Ipv4Addr::from(record.address),
        other => panic!("unexpected record {other:?}"),
    };
    (reply.rcode(), reply.answers.iter().map(get_address).collect())
}

/// Answers the query that `server` has received, and returns its name.
fn answer_query(server: &Peer, address: &str) -> String {
    let state = &mut *server.state.borrow_mut();
    let mut reply = Packet::parse(&state.received).unwrap().into_reply();
    let name = reply.questions[0].qname.clone();
    let data = RData::A(parse::<Ipv4Addr>(address).into());
    reply.answers.push(ResourceRecord::new(name.clone(), CLASS::IN, 60, data));
    state.unsent.extend(reply.build_bytes_vec().unwrap());
    name.to_string()
}

fn add_length(message: &[u8]) -> Vec<u8> {
    [&(message.len() as u16).to_be_bytes(), message].concat()
}

fn encode_request(host: &str) -> Vec<u8> {
    format!("GET / HTTP/1.1\r\nhost: {host}\r\n\r\n").into_bytes()
}

#[test]
fn query_goes_to_the_next_server_after_a_timeout() {
    let dns_servers = vec![parse(DNS_SERVER), parse("10.0.0.54:53")];
    let mut fixture = Fixture::new(GatewaySettings { dns_servers, ..GatewaySettings::default() });
    fixture.send_datagram(1024, RESOLVER, &encode_query("git.example", TYPE::A));
    assert_eq!(answer_query(&fixture.wait_for_peer(1), "203.0.113.1"), "git.example");
    assert_eq!(wait_for_reply(&mut fixture), (RCODE::NoError, vec![parse("203.0.113.1")]));
    assert_eq!(fixture.list_peer_addresses(), [DNS_SERVER, "10.0.0.54:53"]);

    fixture.send_datagram(1024, RESOLVER, &encode_query("git.example", TYPE::A));
    assert_eq!(wait_for_reply(&mut fixture), (RCODE::ServerFailure, vec![]));
}

#[test]
fn static_and_refused_names_are_not_forwarded() {
    let (dns_servers, static_names) =
        (vec![parse(DNS_SERVER)], vec![parse("local.example=127.0.0.1")]);
    let mut fixture =
        Fixture::new(GatewaySettings { dns_servers, static_names, ..GatewaySettings::default() });
    fixture.gateway.set_policy(allow_only(&["*.example"]));
    let mut single_label = encode_query("data-example", TYPE::A);
    single_label.iter_mut().filter(|byte| **byte == b'-').for_each(|byte| *byte = b'.');
    for (query, expected) in [
        (encode_query("LOCAL.example", TYPE::A), (RCODE::NoError, vec![parse("192.0.0.1")])),
        (encode_query("git.example", TYPE::AAAA), (RCODE::NoError, vec![])),
        (encode_query("data.test", TYPE::A), (RCODE::NameError, vec![])),
        (single_label, (RCODE::NameError, vec![])),
    ] {
        fixture.send_datagram(1024, RESOLVER, &query);
        assert_eq!(wait_for_reply(&mut fixture), expected);
    }
    fixture.connect(RESOLVER, &add_length(&encode_query("data.test", TYPE::A)));
    fixture.connections[0].is_finished = true;
    assert_eq!(fixture.wait_for_end(0), Finished);
    let reply = Packet::parse(&fixture.connections[0].received[2..]).unwrap();
    assert_eq!(reply.rcode(), RCODE::NameError);
    fixture.connect(RESOLVER, &add_length(b"no query"));
    assert_eq!(fixture.wait_for_end(1), Reset);
    assert_eq!(fixture.list_peer_addresses(), [""; 0]);
}

#[test]
fn query_goes_to_the_next_server_after_a_failure() {
    let dns_servers = Vec::from_iter((1..=4).map(|index| parse(&format!("10.0.0.{index}:53"))));
    let mut fixture = Fixture::new(GatewaySettings { dns_servers, ..GatewaySettings::default() });
    fixture.send_datagram(1024, RESOLVER, &encode_query("git.example", TYPE::A));
    for (index, code) in [2, 4, 5].into_iter().enumerate() {
        let server = fixture.wait_for_peer(index);
        answer_query(&server, "203.0.113.9");
        server.state.borrow_mut().unsent[3] |= code;
    }
    answer_query(&fixture.wait_for_peer(3), "203.0.113.1");
    assert_eq!(wait_for_reply(&mut fixture), (RCODE::NoError, vec![parse("203.0.113.1")]));
    assert_eq!(fixture.list_peer_addresses()[3], "10.0.0.4:53");
}

#[test]
fn truncated_reply_is_repeated_over_tcp_for_a_stream_and_for_the_policy() {
    let query = add_length(&encode_query("git.example", TYPE::A));
    for (address, data) in [(RESOLVER, query), (SERVER, encode_request("git.example"))] {
        let mut fixture = Fixture::default();
        fixture.gateway.set_policy(allow_only(&["git.example"]));
        fixture.connect(address, &data);
        let server = fixture.wait_for_peer(0);
        answer_query(&server, "203.0.113.9");
        server.state.borrow_mut().unsent[2] |= 2;
        let server = fixture.wait_for_peer(1);
        fixture.run_until(|_| !server.state.borrow().received.is_empty());
        assert_eq!(server.transport, Transport::Tcp);
        server.state.borrow_mut().received.drain(..2);
        answer_query(&server, "203.0.113.1");
        let reply = add_length(server.state.borrow_mut().unsent.make_contiguous());
        server.state.borrow_mut().unsent = reply.clone().into();
        match address {
            RESOLVER => _ = fixture.run_until(|it| it.connections[0].received == reply),
            _ => assert_eq!(fixture.wait_for_peer(2).address, parse(SERVER)),
        }
    }
}

#[test]
fn policy_uses_edns_and_the_truncated_reply_if_tcp_fails() {
    let mut fixture = Fixture::default();
    fixture.gateway.set_policy(allow_only(&["git.example"]));
    fixture.connect(SERVER, &encode_request("git.example"));
    let server = fixture.wait_for_peer(0);
    assert!(Packet::parse(&server.state.borrow().received).unwrap().opt().is_some());
    answer_query(&server, "203.0.113.1");
    server.state.borrow_mut().unsent[2] |= 2;
    // No attempt over TCP gets an answer.
    for index in 1..=3 {
        assert_eq!(fixture.wait_for_peer(index).transport, Transport::Tcp);
    }
    assert_eq!(fixture.wait_for_peer(4).address, parse(SERVER));
}

#[test]
fn policy_repeats_its_query_without_edns_after_a_format_error() {
    let mut fixture = Fixture::default();
    fixture.gateway.set_policy(allow_only(&["git.example"]));
    fixture.connect(SERVER, &encode_request("git.example"));
    let server = fixture.wait_for_peer(0);
    answer_query(&server, "203.0.113.9");
    server.state.borrow_mut().unsent[3] |= 1;
    let server = fixture.wait_for_peer(1);
    assert!(Packet::parse(&server.state.borrow().received).unwrap().opt().is_none());
    answer_query(&server, "203.0.113.1");
    assert_eq!(fixture.wait_for_peer(2).address, parse(SERVER));
}

#[test]
fn new_policy_with_domains_keeps_the_open_connections_that_it_allows() {
    let deny_name = |name| serde_json::from_value(json!({ "deny_out": [name] })).unwrap();
    // The second connection claims the name for an address that the name does not have.
    for (policy, expected_resets) in [
        (deny_name("pip.example"), [false, false]),
        (deny_name("git.example"), [true, true]),
        (allow_only(&["git.example"]), [false, true]),
        (allow_only(&["pip.example"]), [true, true]),
    ] {
        let mut fixture = Fixture::default();
        fixture.send_datagram(1024, RESOLVER, &encode_query("git.example", TYPE::A));
        answer_query(&fixture.wait_for_peer(0), "203.0.113.1");
        wait_for_reply(&mut fixture);
        let request = encode_request("git.example");
        for address in [SERVER, "203.0.113.2:80"] {
            let index = fixture.connect(address, &request[..20]);
            fixture.run_steps(20);
            fixture.connections[index].unsent.extend(&request[20..]);
            fixture.run_steps(20);
        }
        fixture.gateway.set_policy(policy);
        assert_eq!(
            [1, 2].map(|it| fixture.get_peer(it).state.borrow().is_dropped),
            expected_resets
        );
    }
}

#[test]
fn allowed_name_leads_to_its_own_address_whatever_the_guest_has_named() {
    let mut fixture = Fixture::default();
    fixture.gateway.set_policy(allow_only(&["*.example"]));
    let request = encode_request("git.example");
    fixture.connect("198.51.100.1:80", &request);
    assert_eq!(answer_query(&fixture.wait_for_peer(0), "203.0.113.1"), "git.example");
    let peer = fixture.wait_for_peer(1);
    fixture.run_until(|_| peer.state.borrow().received == request);

    fixture.gateway.set_policy(allow_only(&["git.example"]));
    assert!(!peer.state.borrow().is_dropped);
    fixture.gateway.set_policy(allow_only(&["pip.example"]));
    assert!(peer.state.borrow().is_dropped);
    for prefix in [request, b"SSH-2.0-client\r\n".into()] {
        let index = fixture.connect(SERVER, &prefix);
        assert_eq!(fixture.wait_for_end(index), Reset);
    }
    assert_eq!(fixture.list_peer_addresses(), [DNS_SERVER, SERVER]);
}

#[test]
fn allowed_name_with_a_private_address_is_refused() {
    for address in ["169.254.169.254", "127.0.0.1", "192.0.0.1"] {
        let mut fixture = Fixture::default();
        fixture.gateway.set_policy(allow_only(&["git.example"]));
        fixture.connect(SERVER, &encode_request("git.example"));
        answer_query(&fixture.wait_for_peer(0), address);
        assert_eq!(fixture.wait_for_end(0), Reset);
        assert_eq!(fixture.list_peer_addresses(), [DNS_SERVER]);
    }
}
