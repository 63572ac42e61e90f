//! Learning the state of hosts' streams from the other replicas. A host opens streams only to the
//! addresses that it was started with, so a replica that was replaced at a new address has none.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::{Host, HostHealth, HostId, LeaseState};
use sandplane_protocol::rpc::Rpc;

use crate::node::Node;
use crate::peers::{PeerQuery, query_replicas};

/// What one stream shows of its host.
#[derive(Clone, Copy, Numbered)]
pub(crate) struct StreamState {
    /// `Unresponsive` once the stream has ended.
    #[tag(1)]
    pub(super) health: HostHealth,
    /// Whether the host has acknowledged all of its assignments.
    #[tag(2)]
    pub(super) is_caught_up: bool,
}

/// The latest answers to [`GetStreamStates`].
#[derive(Default)]
pub(crate) struct RelayedStreams(Mutex<BTreeMap<HostId, StreamState>>);

/// Asks for the state of the replica's own stream from each of some hosts.
#[derive(Numbered)]
pub(crate) struct GetStreamStates(Vec<HostId>);

impl Rpc for GetStreamStates {
    const PATH: &'static str = "/node/v5/stream-states";
    type Reply = Vec<(HostId, StreamState)>;
}

impl PeerQuery for GetStreamStates {
    fn answer(&self, node: &Node) -> Self::Reply {
        let state = node.read(Clone::clone);
        let find_state =
            |id: &HostId| Some((id.clone(), get_own_stream_state(node, state.get_host(id)?)?));
        self.0.iter().filter_map(find_state).collect()
    }
}

fn get_own_stream_state(node: &Node, host: &Host) -> Option<StreamState> {
    let contact = node.host_streams.get_contact(host.id())?;
    Some(StreamState {
        health: if contact.is_connected { contact.health } else { HostHealth::Unresponsive },
        is_caught_up: contact.applied_index >= host.assignment_index(),
    })
}

/// Returns the state of `host`'s stream to this replica, or to another if it has never opened one.
pub(super) fn get_stream_state(node: &Node, host: &Host) -> Option<StreamState> {
    get_own_stream_state(node, host)
        .or_else(|| node.relayed_streams.0.lock().get(host.id()).copied())
}

/// As the leader, asks the other replicas about each live host that has opened no stream to this one.
pub(super) async fn refresh_relayed_streams(node: &Node) {
    let is_unknown = |host: &&Host| {
        host.lease().state == LeaseState::Live && node.host_streams.get_contact(host.id()).is_none()
    };
    let mut states = BTreeMap::new();
    if node.replica.leader_term().is_some() {
        let state = node.read(Clone::clone);
        let ids: Vec<_> = state.hosts().filter(is_unknown).map(|host| host.id().clone()).collect();
        drop(state);
        if !ids.is_empty() {
            let replies = query_replicas(node, &GetStreamStates(ids)).await.into_iter();
            let mut answers: Vec<_> = replies.filter_map(|(_, it)| it.ok()).flatten().collect();
            // The best stream of each host comes last, and replaces the others.
            answers.sort_by_key(|(_, it)| (it.health != HostHealth::Unresponsive, it.is_caught_up));
            states.extend(answers);
        }
    }
    *node.relayed_streams.0.lock() = states;
}
