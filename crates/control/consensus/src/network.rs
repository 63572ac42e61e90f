//! `openraft`'s network traits on node-to-node RPCs. The library sets no timeouts of its own.

use std::sync::Arc;

use futures::future::{self, BoxFuture};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::impls::EmptyNode;
use openraft::network::v2::RaftNetworkV2;
use openraft::network::{RPCOption, RaftNetworkFactory};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use parking_lot::Mutex;
use sandplane_protocol::rpc::{Rpc, RpcError};

use crate::StateMachine;
use crate::appends::{Connection, Pipeline};
use crate::applier::RaftSnapshot;
use crate::image::Snapshot;
use crate::messages::{RequestVote, TransferLeadership};
use crate::node::{Node, run_until};
use crate::types::{Types, Vote};

pub(crate) struct Network<M: StateMachine>(pub(crate) Arc<Node<M>>);

impl<M: StateMachine> RaftNetworkFactory<Types> for Network<M> {
    type Network = Peer<M>;

    async fn new_client(&mut self, id: u64, _: &EmptyNode) -> Peer<M> {
        Peer { node: self.0.clone(), id, connection: Mutex::new(None) }
    }
}

pub(crate) struct Peer<M: StateMachine> {
    node: Arc<Node<M>>,
    id: u64,
    /// Never locked: the mutex only makes the type `Sync`, which the library requires.
    connection: Mutex<Option<Connection>>,
}

type AppendReplies<'a> = BoxStream<'a, Result<AppendResult<Types>, RPCError<Types>>>;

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
        option: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let mut replies = self.stream_append(stream::iter([request]), option).await?;
        replies.next().await.expect("each request gets a reply or an error")
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<AppendReplies<'s>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let pipeline = Pipeline::new(&self.node, self.id, self.connection.get_mut(), requests);
        let replies = pipeline.into_replies().map_err(|error| to_unreachable(error).into());
        Box::pin(future::ok(replies.boxed()))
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
