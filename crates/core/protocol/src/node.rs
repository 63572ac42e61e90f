//! Single calls between host agents and coordinators. Each may be lost, duplicated or delayed
//! without bound. All frequent messages use [`crate::host_stream`].

use std::time::Duration;

use sandplane_lifecycle::{
    AssignmentUpdate, Capacity, ClusterId, HostHealth, HostId, Incarnation, LogIndex, SessionId,
    StoreId, Timeouts, VmId, VmKey, VmPlatform,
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

/// The newest committed state that an agent has seen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    /// The agent.
    pub identity: HostIdentity,
    /// Log index of the latest assignment update that it has applied.
    pub applied_index: LogIndex,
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
    /// The host was lost for so long that the records of its deleted sessions were removed.
    #[error("sessions of this host were deleted and removed while it was lost; restart the agent")]
    MissedRemoval,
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
    /// Number of coordinator URLs that the agent has.
    pub coordinator_count: usize,
    /// The latest position that an earlier agent has written to the host's disk.
    pub log_position: Option<LogPosition>,
    /// The VMs that the agent has found on the host, except those of other clusters without a process.
    pub listed_vms: Vec<VmKey>,
    /// Whether the host's disk was full when the agent started.
    pub is_disk_full: bool,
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
    const PATH: &'static str = "/node/v3/register";
    type Reply = RegisterReply;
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

/// Coordinator to host: succeeds only if the host's URL leads to its agent, and that accepts the
/// token from which the coordinator derives bindings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerifyHost {
    /// The agent that may answer.
    pub recipient: HostIdentity,
    /// Whether the host writes to the object store before it answers.
    pub checks_write_access: bool,
}

impl Rpc for VerifyHost {
    const PATH: &'static str = "/node/v1/verify";
    /// The cause if the write has failed.
    type Reply = Result<(), String>;
}

/// Coordinator to host: asks whether the host's object store has a marker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindStoreMarker {
    /// The agent that may answer.
    pub recipient: HostIdentity,
    /// The id of the marker.
    pub id: StoreId,
}

impl Rpc for FindStoreMarker {
    const PATH: &'static str = "/node/v4/store-marker";
    type Reply = bool;
}

/// Coordinator to host: asks for the latest store id that a heartbeat has given this agent or an earlier
/// one as trusted. The host may never have found its marker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetTrustedStoreId {
    /// The agent that may answer.
    pub recipient: HostIdentity,
}

impl Rpc for GetTrustedStoreId {
    const PATH: &'static str = "/node/v4/trusted-store-id";
    /// The id, and the latest incarnation of the host that has learned it.
    type Reply = Option<(StoreId, Incarnation)>;
}

/// Coordinator to host: asks whether the host's object store has a challenge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindStoreChallenge {
    /// The agent that may answer.
    pub recipient: HostIdentity,
    /// The random number in the challenge's key.
    pub nonce: u64,
}

impl Rpc for FindStoreChallenge {
    const PATH: &'static str = "/node/v4/find-challenge";
    type Reply = bool;
}

/// Coordinator to host: the host's lookup has missed a challenge before its deletion, so the host's
/// object store is a copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfirmChallengeMiss {
    /// The agent that has missed it.
    pub recipient: HostIdentity,
    /// The id of the store that had the challenge.
    pub store_id: StoreId,
}

impl Rpc for ConfirmChallengeMiss {
    const PATH: &'static str = "/node/v4/challenge-miss";
    type Reply = ();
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
    /// Whether the host answers only when a write to its disk has ended or counts as stalled.
    pub awaits_disk: bool,
}

impl Rpc for ProbeHost {
    const PATH: &'static str = "/node/v3/probe";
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
    /// The part of `total_bytes` that has reached the store or was found redundant. It falls if a
    /// PUT fails.
    pub done_bytes: u64,
    /// Time since the capture.
    pub age: Duration,
}

impl Rpc for ListUploads {
    const PATH: &'static str = "/node/v1/uploads";
    type Reply = Vec<UploadProgress>;
}
