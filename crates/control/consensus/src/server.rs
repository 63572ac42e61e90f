//! The handlers of messages from other replicas.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::middleware::from_fn_with_state;
use axum::routing::post;
use sandplane_protocol::rpc::{Message, Rpc, decode_message};
use sandplane_protocol::stream::{StreamProtocol, accept_stream};
use sandplane_protocol::{ApiError, ErrorCode, require_token};
use sandplane_runtime::{Body, Response};
use sandplane_testpoint::{is_bug_planted, record_coverage};

use crate::executor::run_in_scope;
use crate::messages::{
    AppendStream, ConfirmLeaderExit, Envelope, Forward, InstallSnapshot, QueryFloor,
    QueryReadPosition, RequestVote, SendChunk, TransferLeadership,
};
use crate::node::{Node, to_unavailable};
use crate::types::Operation;
use crate::{MAX_COMMAND_BYTES, ReplicaError, StateMachine};

pub(crate) fn create_router<M: StateMachine>(node: Arc<Node<M>>) -> Router {
    Routes(Router::new())
        .add(async |node: Arc<Node<M>>, query: QueryFloor| Ok(node.answer_floor_query(query)))
        .add(async |node: Arc<Node<M>>, request: ConfirmLeaderExit| {
            Ok(node.confirm_leader_exit(request.term).await)
        })
        .add(handle_vote_request)
        .add(handle_leadership_transfer)
        .add(handle_forward)
        .add(async |node: Arc<Node<M>>, _: QueryReadPosition| {
            Ok(node.confirm_read_position().await?)
        })
        .add(async |node: Arc<Node<M>>, chunk: SendChunk| {
            node.get_raft()?;
            node.transfers.receive_chunk(chunk)
        })
        .add(async |node: Arc<Node<M>>, request: InstallSnapshot| {
            node.install_transfer(request).await
        })
        .0
        .route(AppendStream::PATH, post(accept_appends))
        .route_layer(from_fn_with_state(node.config.node_tokens.clone(), require_token))
        .with_state(node)
}

struct Routes<M: StateMachine>(Router<Arc<Node<M>>>);

impl<M: StateMachine> Routes<M> {
    fn add<R, F>(self, handle: impl Fn(Arc<Node<M>>, R) -> F + Copy + Send + Sync + 'static) -> Self
    where
        R: Rpc + 'static,
        F: Future<Output = Result<R::Reply, ApiError>> + Send + 'static,
    {
        let handler = move |State(node): State<Arc<Node<M>>>, Message(envelope)| async move {
            let request = open_envelope(&node, envelope)?;
            let reply = run_in_scope(node.runtime.clone(), handle(node.clone(), request));
            node.run_until_stopped(reply).await?.map(Message)
        };
        Self(self.0.route(R::PATH, post(handler)))
    }
}

/// Refuses a request that is meant for another replica or comes from another cluster (rule R14).
pub(crate) fn open_envelope<M: StateMachine, R>(
    node: &Node<M>,
    envelope: Envelope<R>,
) -> Result<R, ApiError> {
    let Envelope { receiver_id, group_id, members, request } = envelope;
    let id = node.config.id;
    if receiver_id != id {
        return Err(ErrorCode::InvalidRequest
            .with_message(format_args!("the URL of replica {receiver_id} leads to replica {id}")));
    }
    if !members.iter().eq(node.config.peers.keys()) {
        return Err(ErrorCode::InvalidRequest.with_message(format_args!(
            "replica {id} is configured with the members {:?}, and the sender with {members:?}",
            node.config.get_member_ids()
        )));
    }
    if let Some((sender_group, own_group)) = group_id.zip(node.log.get_metadata().group_id)
        && sender_group != own_group
        && !is_bug_planted("r14_accepts_foreign_replica")
    {
        return Err(ErrorCode::InvalidRequest.with_message(format_args!(
            "replica {id} belongs to another cluster: its group id is {own_group:016x}, and the \
             sender's is {sender_group:016x}"
        )));
    }
    Ok(request)
}

type Reply<R> = Result<<R as Rpc>::Reply, ApiError>;

async fn accept_appends<M: StateMachine>(
    State(node): State<Arc<Node<M>>>,
    body: Body,
) -> Result<Response, ApiError> {
    node.get_raft()?;
    let (response, sender, receiver) = accept_stream::<AppendStream>(body);
    let task = run_in_scope(node.runtime.clone(), node.clone().serve_appends(sender, receiver));
    node.runtime.spawn_detached(task);
    Ok(response)
}

async fn handle_vote_request<M: StateMachine>(
    node: Arc<Node<M>>,
    RequestVote { request, is_pre_vote }: RequestVote,
) -> Reply<RequestVote> {
    let raft = node.get_raft()?;
    if !node.is_floor_reached_by(request.last_log_id.map(Into::into)) {
        record_coverage("raft_vote_withheld");
        return Err(to_unavailable("the candidate's log does not reach the voter's floor"));
    }
    // Otherwise each election would preempt the last when a sync outlasts the election timeout.
    if is_pre_vote && node.log.is_election_in_progress() {
        return Err(to_unavailable("an earlier election is waiting for a disk"));
    }
    let response =
        if is_pre_vote { raft.pre_vote(request).await } else { raft.vote(request).await };
    response.map_err(to_unavailable)
}

async fn handle_leadership_transfer<M: StateMachine>(
    node: Arc<Node<M>>,
    TransferLeadership(request): TransferLeadership,
) -> Reply<TransferLeadership> {
    let raft = node.get_raft()?;
    // The target of a transfer campaigns even while elections are disabled.
    if *request.to_node_id() == node.config.id
        && !node.is_floor_reached_by(node.log.get_last_position())
    {
        return Err(to_unavailable("the target's log does not reach its floor"));
    }
    raft.handle_transfer_leader(request).await.map_err(to_unavailable)
}

async fn handle_forward<M: StateMachine>(node: Arc<Node<M>>, request: Forward) -> Reply<Forward> {
    for operation in &request.operations {
        if let Operation::Apply { command, .. } = operation {
            // An entry that fits no message would stop the replication.
            if command.len() > MAX_COMMAND_BYTES {
                return Err(ReplicaError::TooLarge(command.len()).into());
            }
            // A committed command that cannot be decoded would stop every replica.
            decode_message::<M::Command>(command)?;
        }
    }
    Ok(node.commit(request).await)
}
