//! Sending changed assignments to their hosts. This only saves time: every heartbeat reply carries
//! what its host lacks.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use futures::future::join_all;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::{HostId, LogIndex, Term};
use sandplane_protocol::host_stream::ReplicaMessage;
use sandplane_protocol::rpc::{Message, Rpc};
use sandplane_testpoint::{buggify, record_coverage};

use super::stream::Urgency;
use crate::node::Node;
use crate::peers::QUERY_TIMEOUT;

/// A change that its host has not acknowledged after one to two times this long is also sent by
/// the other replicas. It equals TCP's minimum retransmission timeout, so a relay is not slower than
/// the repair of one lost packet by more than that.
const RELAY_DELAY: Duration = Duration::from_millis(200);

/// Leader to replica: asks it to push to hosts that do not answer the leader.
#[derive(Numbered)]
pub(super) struct RelayAssignments(Vec<HostId>);

impl Rpc for RelayAssignments {
    const PATH: &'static str = "/node/v5/relay-assignments";
    type Reply = ();
}

pub(super) async fn relay_assignments(
    State(node): State<Arc<Node>>,
    Message(RelayAssignments(hosts)): Message<RelayAssignments>,
) -> Message<()> {
    for stream in hosts.iter().filter_map(|host| node.host_streams.get_stream(host)) {
        stream.push_assignments(&node, Urgency::Immediate);
    }
    Message(())
}

/// Pushes each change as soon as it is applied, and after an election those that the previous
/// leader may not have sent.
pub(crate) async fn push_assignments(node: Arc<Node>) {
    futures::join!(
        push_changes(&node),
        push_archive_progress(&node),
        announce_elections(&node),
        request_relays(&node)
    );
}

async fn push_changes(node: &Node) {
    loop {
        let hosts = node.changes.outdated_hosts.take_all().await;
        let (is_leader, now) = (node.replica.leader_term().is_some(), node.runtime.now());
        for host in hosts.into_iter().filter(|_| !buggify("skip_assignment_push")) {
            let stream = node.host_streams.get_stream(&host);
            if let Some(stream) = stream.filter(|stream| is_leader || stream.is_subscribed(now)) {
                stream.push_assignments(node, Urgency::MayJoinReply);
            }
            if is_leader {
                expect_acknowledgement(node, host);
            }
        }
    }
}

/// Pushes each archived index, only to the hosts with a VM that waits for it (R29).
async fn push_archive_progress(node: &Node) {
    let (mut position, mut previous_index) = (None, LogIndex::default());
    loop {
        let index = position.insert(node.archive.wait_for_position_after(position).await).index;
        let state = node.read(Clone::clone);
        let changed_hosts = state.hosts().filter(|host| host.assignment_index() > previous_index);
        let (is_leader, now) = (node.is_leader(), node.runtime.now());
        let is_pushed = |host: &HostId| {
            is_leader || node.host_streams.get_stream(host).is_some_and(|it| it.is_subscribed(now))
        };
        let changed_hosts = changed_hosts.filter(|host| is_pushed(host.id()));
        for host in changed_hosts.filter(|host| host.has_vm_released_between(previous_index, index))
        {
            node.changes.outdated_hosts.insert(host.id().clone());
            if is_leader {
                let expected = (host.id().clone(), LogIndex::default(), index);
                node.host_streams.expected_acknowledgements.insert(expected);
            }
        }
        previous_index = index;
    }
}

async fn announce_elections(node: &Node) {
    let mut term = Term::default();
    loop {
        term = node.replica.wait_for_leadership_after(term).await;
        for host in node.host_streams.list_hosts() {
            if let Some(stream) = node.host_streams.get_stream(&host) {
                stream.try_send(&ReplicaMessage::Elected(term));
                stream.push_assignments(node, Urgency::Immediate);
            }
            expect_acknowledgement(node, host);
        }
    }
}

fn expect_acknowledgement(node: &Node, host: HostId) {
    if let Some(index) = node.read(|state| Some(state.get_host(&host)?.assignment_index())) {
        node.host_streams.expected_acknowledgements.insert((host, index, LogIndex::default()));
    }
}

async fn request_relays(node: &Node) {
    let streams = &node.host_streams;
    loop {
        let mut changes = streams.expected_acknowledgements.take_all().await;
        node.runtime.sleep(RELAY_DELAY).await;
        changes.retain(|(host, applied_index, archived_index)| {
            streams.get_contact(host).is_none_or(|contact| {
                contact.applied_index < *applied_index || contact.archived_index < *archived_index
            })
        });
        let mut hosts: Vec<_> = changes.into_iter().map(|(host, ..)| host).collect();
        hosts.dedup();
        if hosts.is_empty() {
            continue;
        }
        record_coverage("assignments_relayed");
        let (client, config) = (node.create_replica_client(), node.config.replica.clone());
        // A silent replica must not delay the next round. A failure leaves the heartbeats.
        node.runtime.spawn_detached(async move {
            let request = RelayAssignments(hosts);
            let peers = config.peers.iter().filter(|(id, _)| **id != config.id);
            join_all(peers.map(|(_, url)| client.call(url, &request, QUERY_TIMEOUT))).await;
        });
    }
}
