//! The stream that a host keeps open to each replica.
//!
//! Its order saves messages and time, but no rule depends on it: a host changes streams, so each
//! message may still be lost, duplicated or overtaken.

use std::time::Duration;

use sandplane_lifecycle::{
    AssignmentUpdate, Epoch, HostHealth, LogIndex, SessionId, StoreId, Term, Timeouts, VmInventory,
    VmReport,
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
    const PATH: &'static str = "/node/v3/stream";
    type ClientMessage = HostMessage;
    type ServerMessage = ReplicaMessage;
}

/// Identifies a request among those of its stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// A message from the host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostMessage {
    /// The first message of a stream.
    Open {
        /// The agent.
        sender: HostIdentity,
        /// Rises with each stream of the incarnation. A replica pushes on the newest.
        stream_number: u64,
        /// The index of the latest assignment update that the host has applied.
        applied_index: LogIndex,
    },
    /// Expects a [`ReplicaMessage::Reply`]. Replies come in any order.
    Request {
        /// Repeated in the reply.
        id: RequestId,
        /// The index of the latest assignment update that the host has applied.
        applied_index: LogIndex,
        /// The request.
        request: HostRequest,
    },
    /// Acknowledges [`ReplicaMessage::Assignments`] with the host's applied index.
    Applied(LogIndex),
    /// The host admits requests under each of these bindings, which the log does not show yet
    /// (rule R25). It replaces the previous list.
    Serving(Vec<(SessionId, Epoch)>),
    /// The host's health has changed. A stream begins with the default.
    Health(HostHealth),
    /// Answers the [`ReplicaMessage::FindChallenge`] with this nonce.
    ChallengeResult(u64, Result<bool, ApiError>),
}

/// The object store that holds a host's uploads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfirmedStore {
    /// The id of the latest marker that the host has found in it.
    pub id: StoreId,
    /// Its endpoint and bucket.
    pub address: String,
}

/// A request from the host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostRequest {
    /// Tests the stream, and asks for the replica's role.
    Ping,
    /// Asks for a lease grant. Its size does not depend on the number of VMs.
    Heartbeat {
        /// Time since the last reply to a heartbeat. A host that can send but not receive gets no
        /// grant, so that its lease expires on the coordinator as it does on the host.
        silence: Duration,
    },
    /// Commits events. The assignments that reflect them precede the reply.
    /// A host that has found no marker names no store, and has completed no upload.
    Report(Vec<VmReport>, Option<ConfirmedStore>),
    /// Asks which of the sessions in the host's cache are deleted or unknown. The reply may be
    /// stale, which only delays a removal or costs a cache miss.
    FindDeletedSessions(Vec<SessionId>),
    /// Commits the summary of the VMs that have no assignment.
    Inventory(VmInventory),
}

/// A message from the replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaMessage {
    /// The changes that this stream has neither carried nor seen acknowledged.
    Assignments(AssignmentUpdate),
    /// The replica has become the leader of this term.
    Elected(Term),
    /// The outcome of a request.
    Reply(RequestId, Result<HostReply, RequestFailure>),
    /// Asks whether the host's object store has the challenge with this nonce.
    FindChallenge(u64),
    /// See [`crate::node::ConfirmChallengeMiss`].
    ConfirmChallengeMiss(StoreId),
}

/// The reply to a [`HostRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostReply {
    /// Answers [`HostRequest::Ping`].
    Role {
        /// The highest term that the replica has seen.
        term: Term,
        /// Whether it believes that it leads.
        is_leader: bool,
    },
    /// Answers [`HostRequest::Heartbeat`].
    Heartbeat(HeartbeatReply),
    /// Answers [`HostRequest::Report`] and [`HostRequest::Inventory`].
    Committed,
    /// Answers [`HostRequest::FindDeletedSessions`].
    DeletedSessions(Vec<SessionId>),
}

/// The leader's decision on a heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatReply {
    /// Whether the host may run VMs for `timeouts.lease_duration` from when it sent the heartbeat,
    /// once it has applied `update`.
    pub is_granted: bool,
    /// The cluster's timeouts.
    pub timeouts: Timeouts,
    /// The host's assignment changes up to the grant.
    pub update: AssignmentUpdate,
    /// The id of the cluster's store, once it has one.
    pub store_id: Option<StoreId>,
    /// Whether no restore has put `store_id` in doubt, or the hosts have confirmed it since.
    pub is_store_trusted: bool,
}

/// A request has failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RequestFailure {
    /// The agent must stop.
    #[error(transparent)]
    Fenced(#[from] Fenced),
    /// A retry may succeed.
    #[error(transparent)]
    Error(#[from] ApiError),
}
