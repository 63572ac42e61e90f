//! `openraft`'s network traits on node-to-node RPCs. The library sets no timeouts of its own.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::impls::EmptyNode;
use openraft::network::v2::RaftNetworkV2;
use openraft::network::{RPCOption, RaftNetworkFactory};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use sandplane_protocol::rpc::{Rpc, RpcError};

use crate::StateMachine;
use crate::applier::RaftSnapshot;
use crate::image::Snapshot;
use crate::messages::{Append, RequestVote, TransferLeadership};
use crate::node::{Node, run_until};
use crate::types::{Types, Vote};

pub(crate) struct Network<M: StateMachine>(pub(crate) Arc<Node<M>>);

impl<M: StateMachine> RaftNetworkFactory<Types> for Network<M> {
    type Network = Peer<M>;

    async fn new_client(&mut self, id: u64, _: &EmptyNode) -> Peer<M> {
        Peer { node: self.0.clone(), id }
    }
}

pub(crate) struct Peer<M: StateMachine> {
    node: Arc<Node<M>>,
    id: u64,
}

/// `openraft` backs off after `Unreachable`, and retries most other errors at once.
fn to_unreachable(error: RpcError) -> Unreachable<Types> {
    Unreachable::new(&error)
}

impl<M: StateMachine> Peer<M> {
    async fn call<R: Rpc>(&self, request: R) -> Result<R::Reply, RPCError<Types>> {
        let timeout = self.node.config.tuning.rpc_timeout;
        Ok(self.node.call(self.id, request, timeout).await.map_err(to_unreachable)?)
    }
}

impl<M: StateMachine> RaftNetworkV2<Types> for Peer<M> {
    type SnapshotData = Snapshot<M>;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let tuning = &self.node.config.tuning;
        // A lost heartbeat blocks the next until it times out, which must be before an election.
        let is_heartbeat = request.entries.is_empty();
        let timeout = if is_heartbeat { tuning.election_timeout } else { tuning.rpc_timeout };
        let sequence = self.node.append_count.fetch_add(1, Ordering::Relaxed);
        let append = Append { origin: self.node.proposals.origin, sequence, request };
        let reply = self.node.call(self.id, append, timeout).await;
        Ok(reply.map_err(to_unreachable)?.map_err(Into::into))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.call(RequestVote { request, is_pre_vote: false }).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.call(RequestVote { request, is_pre_vote: true }).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        self.call(TransferLeadership(request)).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: RaftSnapshot<M>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let transfer = self.node.send_snapshot(self.id, vote, snapshot.snapshot);
        let result = run_until(cancel, transfer).await;
        let reply = result.ok_or_else(|| ReplicationClosed::new("the transfer was cancelled"))?;
        Ok(SnapshotResponse::new(reply.map_err(to_unreachable)?))
    }
}
