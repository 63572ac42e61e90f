//! Messages between replicas. Each is safe to receive twice, out of order, or very late.

use std::collections::BTreeSet;

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, StreamAppendResult, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use sandplane_encoding::Numbered;
use sandplane_protocol::ApiError;
use sandplane_protocol::rpc::Rpc;
use sandplane_protocol::stream::StreamProtocol;
use serde::{Deserialize, Serialize};

use crate::types::{Operation, Position, Types, Vote};

/// A request, with what its sender expects of the receiver.
#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope<T> {
    pub(crate) receiver_id: u64,
    /// The id of the sender's Raft group, once it knows it.
    pub(crate) group_id: Option<u64>,
    /// The ids of the sender's configured peers. They tell clusters apart before a group id exists.
    pub(crate) members: BTreeSet<u64>,
    pub(crate) request: T,
}

impl<T: Rpc> Rpc for Envelope<T> {
    const PATH: &'static str = T::PATH;
    type Reply = T::Reply;
}

#[derive(Clone, Copy, Default, Numbered)]
pub(crate) struct QueryFloor {
    #[tag(1)]
    pub(crate) nonce: u64,
    /// Whether the sender has found a peer that is lost or has not caught up either.
    #[tag(2)]
    pub(crate) is_joint_recovery: bool,
}

#[derive(Numbered)]
pub(crate) struct FloorReply {
    #[tag(1)]
    pub(crate) nonce: u64,
    #[tag(2)]
    pub(crate) term: u64,
    /// `None` if the replica is empty.
    #[tag(3)]
    pub(crate) last_position: Option<Position>,
    #[tag(4)]
    pub(crate) group_id: Option<u64>,
    /// The hash of the configured backup.
    #[tag(5)]
    pub(crate) backup_hash: Option<[u8; 32]>,
    #[tag(6)]
    pub(crate) has_caught_up: bool,
}

#[derive(Numbered)]
pub(crate) struct Append(pub(crate) AppendEntriesRequest<Types>);

/// A leader's appends, each of which gets one reply.
pub(crate) struct AppendStream;

impl StreamProtocol for AppendStream {
    const PATH: &'static str = "/raft/v5/appends";
    type ClientMessage = Envelope<Append>;
    type ServerMessage = Result<StreamAppendResult<Types>, ApiError>;
}

/// Asks a follower whether the leader of `term` refuses its connections too. If so, the reply is
/// the end of its log.
#[derive(Numbered)]
pub(crate) struct ConfirmLeaderExit {
    #[tag(1)]
    pub(crate) term: u64,
}

#[derive(Numbered)]
pub(crate) struct RequestVote {
    #[tag(1, required)]
    pub(crate) request: VoteRequest<Types>,
    #[tag(2)]
    pub(crate) is_pre_vote: bool,
}

#[derive(Numbered)]
pub(crate) struct TransferLeadership(pub(crate) TransferLeaderRequest<Types>);

/// Asks the leader of `term` to commit `operations`. `origin` and `sequence` identify the batch.
#[derive(Clone, Numbered)]
pub(crate) struct Forward {
    #[tag(1)]
    pub(crate) term: u64,
    #[tag(2)]
    pub(crate) origin: u64,
    #[tag(3)]
    pub(crate) sequence: u64,
    #[tag(4)]
    pub(crate) operations: Vec<Operation>,
}

#[derive(Clone, Copy, PartialEq, Eq, Numbered)]
pub(crate) enum ForwardOutcome {
    /// The batch is committed, and ends at this index.
    #[tag(1)]
    Committed(u64),
    /// No copy of the batch was or will be appended.
    #[tag(2)]
    Refused,
    /// The batch may be appended, but only in its term.
    #[tag(3)]
    Unknown,
}

/// Asks the leader for a position that covers every command acknowledged before the request.
#[derive(Clone, Numbered)]
pub(crate) struct QueryReadPosition;

/// Identifies a snapshot transfer. A later transfer has a greater id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TransferId {
    pub(crate) term: u64,
    pub(crate) sequence: u64,
}

/// A part of an encoded snapshot.
#[derive(Numbered)]
pub(crate) struct SendChunk {
    #[tag(1, required)]
    pub(crate) transfer_id: TransferId,
    #[tag(2)]
    pub(crate) offset: u64,
    #[tag(3)]
    pub(crate) data: Bytes,
}

/// Installs the chunks of a transfer. The reply is the receiver's vote.
#[derive(Numbered)]
pub(crate) struct InstallSnapshot {
    #[tag(1, required)]
    pub(crate) transfer_id: TransferId,
    #[tag(2, required)]
    pub(crate) vote: Vote,
}

macro_rules! define_routes {
    ($($request:ty => $reply:ty, $name:literal;)*) => {$(
        impl Rpc for $request {
            const PATH: &'static str = concat!("/raft/v5/", $name);
            type Reply = $reply;
        }
    )*};
}

define_routes! {
    QueryFloor => FloorReply, "floor";
    ConfirmLeaderExit => Option<Position>, "confirm-leader-exit";
    RequestVote => VoteResponse<Types>, "vote";
    TransferLeadership => TransferLeaderResponse<Types>, "transfer-leadership";
    Forward => ForwardOutcome, "forward";
    QueryReadPosition => Position, "read-position";
    SendChunk => (), "snapshot-chunk";
    InstallSnapshot => Vote, "install-snapshot";
}
