//! An election without a timeout, once a majority finds that the leader's process has ended.
//!
//! A silent leader may only be slow, so it gets the election timeout. One whose port refuses
//! connections is gone. An election is always safe, so a wrong conclusion costs only a short stall.

use futures::future::join_all;
use openraft::raft::TransferLeaderRequest;
use sandplane_protocol::rpc::RpcError;
use sandplane_runtime::TransportError;
use sandplane_testpoint::record_coverage;

use crate::StateMachine;
use crate::messages::{ConfirmLeaderExit, QueryFloor, TransferLeadership};
use crate::node::Node;
use crate::types::{Leader, Position, Vote};

const MAX_PROBE_COUNT: usize = 16;

impl<M: StateMachine> Node<M> {
    /// Checks the leader whenever a stream of appends has ended.
    pub(crate) async fn replace_exited_leaders(&self) {
        loop {
            self.closed_stream_signal.notified().await;
            if let Some(leader) = self.log.leader.get().filter(|it| it.id != self.config.id) {
                self.run_while_leading(leader, self.replace_if_exited(leader)).await;
            }
        }
    }

    /// Makes the follower with the longest log campaign. All followers choose the same one.
    async fn replace_if_exited(&self, leader: Leader) -> Option<()> {
        let (own_id, timeout) = (self.config.id, self.config.tuning.election_timeout);
        let own_position = self.confirm_leader_exit(leader.term).await?;
        let peer_ids = self.config.peers.keys().filter(|&&id| id != own_id && id != leader.id);
        let queries = Vec::from_iter(peer_ids.map(|&id| async move {
            let request = ConfirmLeaderExit { term: leader.term };
            Some((self.call(id, request, timeout).await.ok()??, id))
        }));
        let mut witnesses = Vec::from_iter(join_all(queries).await.into_iter().flatten());
        witnesses.push((own_position, own_id));
        let is_majority = witnesses.len() > self.config.peers.len() / 2;
        let (_, successor_id) = witnesses.into_iter().max().filter(|_| is_majority)?;
        record_coverage("raft_exited_leader_replaced");
        let vote = Vote::new_committed(leader.term, leader.id);
        let request = TransferLeadership(TransferLeaderRequest::new(vote, successor_id, None));
        self.call(successor_id, request, timeout).await.ok()?.ok()
    }

    /// Returns the end of the local log if the leader of `term` refuses a connection, and this
    /// replica may campaign.
    pub(crate) async fn confirm_leader_exit(&self, term: u64) -> Option<Position> {
        let leader =
            self.log.leader.get().filter(|it| it.term == term && it.id != self.config.id)?;
        // The first attempts can use pooled connections that the exit has not closed yet.
        for _ in 0..MAX_PROBE_COUNT {
            let timeout = self.config.tuning.election_timeout;
            match self.call(leader.id, QueryFloor::default(), timeout).await {
                Err(RpcError::Transport(TransportError::NotSent(_))) => {
                    let position = self.log.get_last_position();
                    return position.filter(|_| self.is_floor_reached_by(position));
                }
                Err(RpcError::Transport(TransportError::Interrupted(_))) => {}
                _ => break,
            }
        }
        None
    }
}
