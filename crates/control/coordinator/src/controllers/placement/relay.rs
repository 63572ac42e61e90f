//! Learning the state of hosts' streams from the other replicas. A host opens streams only to the
//! addresses that it was started with, so a replica that was replaced at a new address has none.

use futures::future::join_all;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::{Host, HostFaults, HostId, LeaseState};
use sandplane_protocol::rpc::Rpc;
use sandplane_scheduler::health::NO_ANSWER;

use super::Observer;
use crate::hosts::HostStreams;
use crate::node::Node;
use crate::peers::{PeerQuery, QUERY_TIMEOUT};

/// What one stream shows of its host.
#[derive(Clone, Copy, Numbered)]
pub(crate) struct StreamState {
    /// `Unresponsive` once the stream has ended.
    #[tag(1)]
    pub(super) faults: HostFaults,
    /// Whether the host has acknowledged all of its assignments.
    #[tag(2)]
    pub(super) is_caught_up: bool,
}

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
        let find_state = |id: &HostId| {
            Some((id.clone(), get_own_stream_state(&node.host_streams, state.get_host(id)?)?))
        };
        self.0.iter().filter_map(find_state).collect()
    }
}

fn get_own_stream_state(streams: &HostStreams, host: &Host) -> Option<StreamState> {
    let contact = streams.get_contact(host.id())?;
    Some(StreamState {
        faults: if contact.is_connected { contact.faults } else { NO_ANSWER },
        is_caught_up: contact.applied_index >= host.assignment_index(),
    })
}

impl Observer<'_> {
    /// Returns the state of `host`'s stream to this replica, or to another if it has never opened one.
    pub(super) fn get_stream_state(&self, host: &Host) -> Option<StreamState> {
        get_own_stream_state(self.streams, host)
            .or_else(|| self.relayed_streams.lock().get(host.id()).copied())
    }

    /// Asks the other replicas about each live host that has opened no stream to this one.
    pub(super) async fn refresh_relayed_streams(&self) {
        let is_unknown = |host: &&Host| {
            host.lease().state == LeaseState::Live && self.streams.get_contact(host.id()).is_none()
        };
        let ids: Vec<_> = self
            .cluster
            .read(Clone::clone)
            .hosts()
            .filter(is_unknown)
            .map(|host| host.id().clone())
            .collect();
        let mut answers = Vec::new();
        if !ids.is_empty() {
            let (config, client) =
                (&self.cluster.config.replica, self.cluster.create_replica_client());
            let query = GetStreamStates(ids);
            let peers = config.peers.iter().filter(|(id, _)| **id != config.id);
            let replies =
                join_all(peers.map(|(_, url)| client.call(url, &query, QUERY_TIMEOUT))).await;
            answers.extend(replies.into_iter().flatten().flatten());
        }
        // The best stream of each host comes last, and replaces the others.
        answers.sort_by_key(|(_, stream)| (stream.faults != NO_ANSWER, stream.is_caught_up));
        *self.relayed_streams.lock() = answers.into_iter().collect();
    }
}
