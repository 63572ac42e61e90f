//! Messages between host agents and coordinators. Each may be lost, duplicated or delayed without
//! bound.

use std::time::Duration;

use sandplane_lifecycle::{
    AssignmentUpdate, Capacity, ClusterId, HostHealth, HostId, Incarnation, LogIndex, SessionId,
    Timeouts, VmId, VmKey, VmPlatform, VmReport,
};
use serde::{Deserialize, Serialize};

use crate::rpc::Rpc;

/// Path prefix of guest requests on a host. The session id and the guest's path follow.
pub const GUEST_PATH_PREFIX: &str = "/v1/guest";

/// One start of one host agent in one cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostIdentity {
    /// The cluster.
    pub cluster: ClusterId,
    /// The host.
    pub host: HostId,
    /// The agent's start.
    pub incarnation: Incarnation,
}

/// Committed state shows that the sender's identity is not valid, and never will be again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Fenced {
    /// The coordinators belong to another cluster.
    #[error("the coordinators now belong to another cluster")]
    OtherCluster,
    /// The host's current incarnation is another one.
    #[error("another agent has registered with the same host id")]
    OtherIncarnation,
    /// The coordinators' state is older than what the agent has applied.
    #[error("the coordinators were restored from a backup or lost data; restart the agent")]
    StateRestored,
}

/// Host to coordinator: commits a new incarnation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Register {
    /// The host.
    pub host: HostId,
    /// The incarnation to replace.
    pub previous_incarnation: Incarnation,
    /// Random number that identifies the agent's process.
    pub start_nonce: u64,
    /// The agent's base URL.
    pub url: String,
    /// Limits on the host's VMs.
    pub capacity: Capacity,
    /// The platform of its VMs, or `None` for stand-in VMs.
    pub platform: Option<VmPlatform>,
}

/// Reply to [`Register`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RegisterReply {
    /// The incarnation is committed.
    Registered {
        /// The agent's identity.
        identity: HostIdentity,
        /// The cluster's timeouts.
        timeouts: Timeouts,
        /// All of the host's assignments.
        update: AssignmentUpdate,
    },
    /// `previous_incarnation` must be this one.
    WrongIncarnation(Incarnation),
}

impl Rpc for Register {
    const PATH: &'static str = "/node/v2/register";
    type Reply = RegisterReply;
}

/// Host to coordinator: asks for a lease grant. Its size does not depend on the number of VMs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The agent.
    pub sender: HostIdentity,
    /// The index of the latest assignment update that it has applied.
    pub applied_index: LogIndex,
    /// Time since it last received a reply. A host that can send but not receive gets no grant,
    /// so that its lease expires on the coordinator as it does on the host.
    pub silence: Duration,
    /// Whether a replica has passed it on to the leader.
    pub is_forwarded: bool,
}

/// Reply to [`Heartbeat`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatReply {
    /// Whether the host may run VMs for `timeouts.lease_duration` from when it sent the heartbeat,
    /// once it has applied `update`.
    pub is_granted: bool,
    /// The cluster's timeouts.
    pub timeouts: Timeouts,
    /// The host's assignment changes up to the grant.
    pub update: AssignmentUpdate,
}

impl Rpc for Heartbeat {
    const PATH: &'static str = "/node/v2/heartbeat";
    type Reply = Result<HeartbeatReply, Fenced>;
}

/// Host to coordinator: commits events. The reply reflects them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The agent.
    pub sender: HostIdentity,
    /// The index of the latest assignment update that it has applied.
    pub applied_index: LogIndex,
    /// The events.
    pub reports: Vec<VmReport>,
}

impl Rpc for Report {
    const PATH: &'static str = "/node/v2/report";
    type Reply = Result<AssignmentUpdate, Fenced>;
}

/// Leader to host: delivers assignments before the next heartbeat would. The reply is the host's
/// applied index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PushAssignments {
    /// The agent that may apply the update.
    pub recipient: HostIdentity,
    /// The changes.
    pub update: AssignmentUpdate,
}

impl Rpc for PushAssignments {
    const PATH: &'static str = "/node/v2/assignments";
    type Reply = LogIndex;
}

/// Coordinator to host: asks what the driver lists, without regard to assignments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListVms {
    /// The agent that may answer.
    pub recipient: HostIdentity,
}

impl Rpc for ListVms {
    const PATH: &'static str = "/node/v1/vms";
    type Reply = Vec<VmKey>;
}

/// Leader to host: asks whether it can carry out restores. The host answers when a read of the object
/// store has ended, so the delay of the reply is part of the answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeHost {
    /// The agent that may answer.
    pub recipient: HostIdentity,
    /// A VM that the host should be restoring. If the host has read from the store since the VM was
    /// assigned or last probed, it answers at once.
    pub restoring_vm: Option<(SessionId, VmId)>,
}

impl Rpc for ProbeHost {
    const PATH: &'static str = "/node/v2/probe";
    type Reply = HostHealth;
}

/// Coordinator to host: asks for the uploads between their capture and their record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListUploads {
    /// The agent that may answer.
    pub recipient: HostIdentity,
}

/// The state of one upload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadProgress {
    /// The captured session.
    pub session: SessionId,
    /// Uncompressed size of the capture.
    pub total_bytes: u64,
    /// The part of `total_bytes` that is stored or was found redundant.
    pub done_bytes: u64,
    /// Time since the capture.
    pub age: Duration,
}

impl Rpc for ListUploads {
    const PATH: &'static str = "/node/v1/uploads";
    type Reply = Vec<UploadProgress>;
}

/// Host to coordinator: asks which of the sessions in its cache are deleted or unknown. The reply
/// may be stale, which only delays a removal or costs a cache miss.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindDeletedSessions {
    /// The host.
    pub host: HostId,
    /// At most [`Self::MAX_SESSIONS`] sessions.
    pub sessions: Vec<SessionId>,
}

impl FindDeletedSessions {
    /// Maximum length of `sessions`.
    pub const MAX_SESSIONS: usize = 4096;
}

impl Rpc for FindDeletedSessions {
    const PATH: &'static str = "/node/v1/deleted-sessions";
    type Reply = Vec<SessionId>;
}
