//! The stream that a host keeps open to each replica.
//!
//! Its order saves messages and time, but no rule depends on it: a host changes streams, so each
//! message may still be lost, duplicated or overtaken.

use std::time::Duration;

use sandplane_encoding::Numbered;
use sandplane_lifecycle::{
    AssignmentUpdate, Epoch, HostFaults, LogIndex, SessionId, SnapshotOrigin, SnapshotRef, StoreId,
    Term, Timeouts, VmInventory, VmReport,
};
use serde::{Deserialize, Serialize};

use crate::ApiError;
use crate::node::{Fenced, HostIdentity};
use crate::stream::StreamProtocol;

/// A host pings a replica from which it has received nothing for this many heartbeat intervals.
pub const PING_INTERVAL_FACTOR: u32 = 4;
/// Limit on the unanswered heartbeats of a host.
pub const MAX_OPEN_HEARTBEATS: usize = 64;
/// Maximum length of [`HostRequest::FindDeletedSessions`].
pub const MAX_QUERIED_SESSIONS: usize = 1024;

/// The stream from a host to a replica.
pub struct HostStream;

impl StreamProtocol for HostStream {
    const PATH: &'static str = "/node/v5/stream";
    const MAX_SERVER_MESSAGE_BYTES: usize = crate::rpc::MAX_ASSIGNMENT_MESSAGE_BYTES;
    type ClientMessage = HostMessage;
    type ServerMessage = ReplicaMessage;
}

/// Identifies a request among those of its stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// A message from the host.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum HostMessage {
    /// The first message of a stream.
    #[tag(1)]
    Open {
        /// The agent.
        #[tag(1, required)]
        sender: HostIdentity,
        /// Rises with each stream of the incarnation. A replica pushes on the newest.
        #[tag(2)]
        stream_number: u64,
        /// The index of the latest assignment update that the host has applied.
        #[tag(3)]
        applied_index: LogIndex,
    },
    /// Expects a [`ReplicaMessage::Reply`]. Replies come in any order.
    #[tag(2)]
    Request {
        /// Repeated in the reply.
        #[tag(1, required)]
        id: RequestId,
        /// The index of the latest assignment update that the host has applied.
        #[tag(2)]
        applied_index: LogIndex,
        /// The request.
        #[tag(3, required)]
        request: HostRequest,
    },
    /// Acknowledges [`ReplicaMessage::Assignments`].
    #[tag(3)]
    Applied(HostProgress),
    /// The host admits requests under each of these bindings, which the log does not show yet
    /// (rule R25). It replaces the previous list.
    #[tag(4)]
    Serving(Vec<(SessionId, Epoch)>),
    /// The host's health has changed. A stream begins with the default.
    #[tag(5)]
    Health(HostFaults),
    /// Answers the [`ReplicaMessage::FindChallenge`] with this nonce.
    #[tag(6)]
    ChallengeResult(u64, Result<bool, ApiError>),
}

/// How far a host has followed the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Numbered)]
pub struct HostProgress {
    /// The index of the latest assignment update that it has applied.
    #[tag(1)]
    pub applied_index: LogIndex,
    /// The index up to which it knows that the log is archived.
    #[tag(2)]
    pub archived_index: LogIndex,
}

/// The object store that holds a host's uploads.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct ConfirmedStore {
    /// The id of the latest marker that the host has found in it.
    #[tag(1, required)]
    pub id: StoreId,
    /// Its endpoint and bucket.
    #[tag(2)]
    pub address: String,
}

/// A request from the host.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum HostRequest {
    /// Tests the stream, and asks for the replica's role.
    #[tag(1)]
    Ping,
    /// Asks for a lease grant. Its size does not depend on the number of VMs.
    #[tag(2)]
    Heartbeat {
        /// Time since the last reply to a heartbeat. A host that can send but not receive gets no
        /// grant, so that its lease expires on the coordinator as it does on the host.
        #[tag(1)]
        silence: Duration,
    },
    /// Commits events. The assignments that reflect them precede the reply.
    /// A host that has found no marker names no store, and has completed no upload.
    /// Without any event, it asks for a challenge of the host's store.
    #[tag(3)]
    Report(Vec<VmReport>, Option<ConfirmedStore>),
    /// Asks which of the sessions in the host's cache are deleted. The reply may omit some.
    #[tag(4)]
    FindDeletedSessions(Vec<SessionId>),
    /// Commits the summary of the VMs that have no assignment.
    #[tag(5)]
    Inventory(VmInventory),
    /// Asks which snapshots may need the objects of this writer. The reply is linearizable and archived.
    #[tag(6)]
    FindRoots(SnapshotOrigin),
}

/// A message from the replica.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum ReplicaMessage {
    /// The changes that this stream has neither carried nor seen acknowledged.
    #[tag(1)]
    Assignments(AssignmentUpdate),
    /// The replica has become the leader of this term.
    #[tag(2)]
    Elected(Term),
    /// The outcome of a request.
    #[tag(3)]
    Reply(RequestId, Result<HostReply, RequestFailure>),
    /// Asks whether the host's object store has the challenge with this nonce.
    #[tag(4)]
    FindChallenge(u64),
    /// See [`crate::node::ConfirmChallengeMiss`].
    #[tag(5)]
    ConfirmChallengeMiss(StoreId),
}

/// The reply to a [`HostRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum HostReply {
    /// Answers [`HostRequest::Ping`].
    #[tag(1)]
    Role {
        /// The highest term that the replica has seen.
        #[tag(1)]
        term: Term,
        /// Whether it believes that it leads.
        #[tag(2)]
        is_leader: bool,
    },
    /// Answers [`HostRequest::Heartbeat`].
    #[tag(2)]
    Heartbeat(HeartbeatReply),
    /// Answers [`HostRequest::Report`] and [`HostRequest::Inventory`].
    #[tag(3)]
    Committed,
    /// Answers [`HostRequest::FindDeletedSessions`].
    #[tag(4)]
    DeletedSessions(DeletedSessions),
    /// Answers [`HostRequest::FindRoots`]. `None`: any object may be needed.
    #[tag(5)]
    Roots(Option<Vec<SnapshotRef>>),
}

/// The deleted ones among a host's cached sessions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct DeletedSessions {
    /// Nothing needs any of their objects.
    #[tag(1)]
    pub unneeded: Vec<SessionId>,
    /// Forks or named snapshots may need some of their objects.
    #[tag(2)]
    pub lenders: Vec<SessionId>,
    /// They are not deleted, but idle after a run on another host, whose cache their next restore reads.
    #[tag(3)]
    pub superseded: Vec<SessionId>,
    /// Whether archived, current state shows `unneeded`. Release 0cb8704b answers from any state.
    #[tag(4, hint)]
    pub is_archived: bool,
}

/// The leader's decision on a heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct HeartbeatReply {
    /// Whether the host may run VMs for `timeouts.lease_duration` from when it sent the heartbeat,
    /// once it has applied `update`.
    #[tag(1)]
    pub is_granted: bool,
    /// The cluster's timeouts.
    #[tag(2, required)]
    pub timeouts: Timeouts,
    /// The host's assignment changes up to the grant.
    #[tag(3, required)]
    pub update: AssignmentUpdate,
    /// The id of the cluster's store, once it has one.
    #[tag(4)]
    pub store_id: Option<StoreId>,
    /// Whether no restore has put `store_id` in doubt, or the hosts have confirmed it since.
    #[tag(5)]
    pub is_store_trusted: bool,
    /// Whether the host is draining, and so must release its pins.
    #[tag(6)]
    pub is_draining: bool,
}

/// A request has failed.
#[derive(Clone, Debug, PartialEq, Eq, Numbered, thiserror::Error)]
pub enum RequestFailure {
    /// The agent must stop.
    #[error(transparent)]
    #[tag(1)]
    Fenced(#[from] Fenced),
    /// A retry may succeed.
    #[error(transparent)]
    #[tag(2)]
    Error(#[from] ApiError),
}
