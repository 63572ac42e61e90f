//! Single calls between host agents and coordinators. Each may be lost, duplicated or delayed
//! without bound. All frequent messages use [`crate::host_stream`].

use std::time::Duration;

use sandplane_encoding::Numbered;
use sandplane_lifecycle::{
    AssignmentUpdate, Capacity, ClusterId, Generation, HostFaults, HostId, Incarnation, LogIndex,
    LogStatus, SessionId, StoreId, TimelineId, Timeouts, VmEvidence, VmId, VmKey, VmPlatform,
};
use serde::{Deserialize, Serialize};

use crate::rpc::Rpc;

/// Path prefix of guest requests on a host. The session id and the guest's path follow.
pub const GUEST_PATH_PREFIX: &str = "/v1/guest";

/// One start of one host agent in one cluster. Positional, because hosts store it.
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
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct LogPosition {
    /// The agent.
    #[tag(1, required)]
    pub identity: HostIdentity,
    /// Log index of the latest assignment update that it has applied.
    #[tag(2)]
    pub applied_index: LogIndex,
    /// The latest status of the log that it or its predecessors have received.
    #[tag(3, required)]
    pub log: LogStatus,
}

/// Committed state shows that the sender's identity is not valid, and never will be again.
#[derive(Clone, Debug, PartialEq, Eq, Numbered, thiserror::Error)]
pub enum Fenced {
    /// The coordinators belong to another cluster.
    #[error("the coordinators now belong to another cluster")]
    #[tag(1)]
    OtherCluster,
    /// The host's current incarnation is another one.
    #[error("another agent has registered with the same host id")]
    #[tag(2)]
    OtherIncarnation,
    /// The coordinators' state is older than what the agent has applied.
    #[error("the coordinators were restored from a backup or lost data; restart the agent")]
    #[tag(3)]
    StateRestored,
    /// The host was lost for so long that the records of its deleted sessions were removed.
    #[error("sessions of this host were deleted and removed while it was lost; restart the agent")]
    #[tag(4)]
    MissedRemoval,
    /// The cluster has switched to rules that the agent does not support, while its host was lost.
    #[error("the cluster was upgraded while this host was lost; upgrade the agent")]
    #[tag(5)]
    UnsupportedRules,
}

/// Host to coordinator: commits a new incarnation.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Register {
    /// The host.
    #[tag(1, required)]
    pub host: HostId,
    /// The incarnation to replace.
    #[tag(2)]
    pub previous_incarnation: Incarnation,
    /// Random number that identifies the agent's process.
    #[tag(3)]
    pub start_nonce: u64,
    /// The agent's base URL.
    #[tag(4)]
    pub url: String,
    /// Limits on the host's VMs.
    #[tag(5, required)]
    pub capacity: Capacity,
    /// The platform of its VMs, or `None` for stand-in VMs.
    #[tag(6)]
    pub platform: Option<VmPlatform>,
    /// Number of coordinator URLs that the agent has.
    #[tag(7)]
    pub coordinator_count: usize,
    /// The latest position that an earlier agent has written to the host's disk.
    #[tag(8)]
    pub log_position: Option<LogPosition>,
    /// The VMs that the agent has found on the host, except those of other clusters without a process.
    #[tag(9)]
    pub listed_vms: Vec<VmKey>,
    /// Whether the host's disk was full when the agent started.
    #[tag(10)]
    pub is_disk_full: bool,
    /// The number of the latest rules version that the agent supports.
    #[tag(11)]
    pub supported_rules: u32,
    /// The host's zone, if it has one.
    #[tag(12)]
    pub zone: Option<sandplane_lifecycle::Zone>,
}

/// Reply to [`Register`].
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum RegisterReply {
    /// The incarnation is committed.
    #[tag(1)]
    Registered {
        /// The agent's identity.
        #[tag(1, required)]
        identity: HostIdentity,
        /// The cluster's timeouts.
        #[tag(2, required)]
        timeouts: Timeouts,
        /// All of the host's assignments.
        #[tag(3, required)]
        update: Box<AssignmentUpdate>,
    },
    /// `previous_incarnation` must be this one.
    #[tag(2)]
    WrongIncarnation(Incarnation),
}

impl Rpc for Register {
    const PATH: &'static str = "/node/v5/register";
    const MAX_REPLY_BYTES: usize = crate::rpc::MAX_ASSIGNMENT_MESSAGE_BYTES;
    type Reply = RegisterReply;
}

/// Coordinator to host: asks it to store a damaged pack or manifest again, if its cache has that intact.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct RepairObject {
    /// The agent that may answer.
    #[tag(1, required)]
    pub recipient: HostIdentity,
    /// The object's key.
    #[tag(2)]
    pub key: String,
}

impl Rpc for RepairObject {
    const PATH: &'static str = "/node/v5/repair-object";
    /// Whether the object now reads intact.
    type Reply = bool;
}

/// Coordinator to host: asks what the driver lists, without regard to assignments.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct ListVms {
    /// The agent that may answer.
    #[tag(1, required)]
    pub recipient: HostIdentity,
}

impl Rpc for ListVms {
    const PATH: &'static str = "/node/v5/vms";
    type Reply = Vec<VmKey>;
}

/// Coordinator to host: asks what the host knows of the entries that the archive may lack. Any agent of
/// the host answers, also one that has not registered.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct GetHostEvidence {
    /// The cluster that is being recovered.
    #[tag(1, required)]
    pub cluster: ClusterId,
    /// The host that may answer.
    #[tag(2, required)]
    pub host: HostId,
    /// Before it answers, the agent stops accepting assignments and grants of earlier timelines.
    #[tag(3)]
    pub timeline: Option<TimelineId>,
}

/// Reply to [`GetHostEvidence`].
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct HostEvidence {
    /// The position of the host's latest agent in the cluster, unless the host has lost it.
    #[tag(1)]
    pub position: Option<LogPosition>,
    /// The host's VMs, if the answering process is the agent of `position`.
    #[tag(2)]
    pub vms: Option<Vec<VmEvidence>>,
}

impl Rpc for GetHostEvidence {
    const PATH: &'static str = "/node/v5/evidence";
    type Reply = HostEvidence;
}

/// Coordinator to host: succeeds only if the host's URL leads to its agent, and that accepts the
/// token from which the coordinator derives bindings.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct VerifyHost {
    /// The agent that may answer.
    #[tag(1, required)]
    pub recipient: HostIdentity,
    /// Whether the host writes to the object store before it answers.
    #[tag(2)]
    pub checks_write_access: bool,
}

impl Rpc for VerifyHost {
    const PATH: &'static str = "/node/v5/verify";
    /// The cause if the write has failed.
    type Reply = Result<(), String>;
}

/// Coordinator to host: asks whether the host's object store has a marker.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct FindStoreMarker {
    /// The agent that may answer.
    #[tag(1, required)]
    pub recipient: HostIdentity,
    /// The id of the marker.
    #[tag(2, required)]
    pub id: StoreId,
}

impl Rpc for FindStoreMarker {
    const PATH: &'static str = "/node/v5/store-marker";
    type Reply = bool;
}

/// Coordinator to host: asks for the latest store id that a heartbeat has given this agent or an earlier
/// one as trusted. The host may never have found its marker.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct GetTrustedStoreId {
    /// The agent that may answer.
    #[tag(1, required)]
    pub recipient: HostIdentity,
}

impl Rpc for GetTrustedStoreId {
    const PATH: &'static str = "/node/v5/trusted-store-id";
    /// The id, and the latest incarnation of the host that has learned it.
    type Reply = Option<(StoreId, Incarnation)>;
}

/// Coordinator to host: asks whether the host's object store has a challenge.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct FindStoreChallenge {
    /// The agent that may answer.
    #[tag(1, required)]
    pub recipient: HostIdentity,
    /// The random number in the challenge's key.
    #[tag(2)]
    pub nonce: u64,
}

impl Rpc for FindStoreChallenge {
    const PATH: &'static str = "/node/v5/find-challenge";
    type Reply = bool;
}

/// Coordinator to host: the host's lookup has missed a challenge before its deletion, so the host's
/// object store is a copy.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct ConfirmChallengeMiss {
    /// The agent that has missed it.
    #[tag(1, required)]
    pub recipient: HostIdentity,
    /// The id of the store that had the challenge.
    #[tag(2, required)]
    pub store_id: StoreId,
}

impl Rpc for ConfirmChallengeMiss {
    const PATH: &'static str = "/node/v5/challenge-miss";
    type Reply = ();
}

/// Leader to host: asks whether it can carry out restores. The host answers when a read of the object
/// store has ended, so the delay of the reply is part of the answer.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct ProbeHost {
    /// The agent that may answer.
    #[tag(1, required)]
    pub recipient: HostIdentity,
    /// A VM that the host should be restoring. If the host has read from the store since the VM was
    /// assigned or last probed, it answers at once.
    #[tag(2)]
    pub restoring_vm: Option<(SessionId, VmId)>,
    /// Whether the host answers only when a write to its disk has ended or counts as stalled.
    #[tag(3)]
    pub awaits_disk: bool,
}

impl Rpc for ProbeHost {
    const PATH: &'static str = "/node/v5/probe";
    type Reply = HostFaults;
}

/// Coordinator to host: asks for the VMs that it could evict early.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct ListIdleVms {
    /// The agent that may answer.
    #[tag(1, required)]
    pub recipient: HostIdentity,
    /// VMs that were used within this time are left out.
    #[tag(2)]
    pub min_idle_time: Duration,
}

/// A serving VM without an open request.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct IdleVm {
    /// The VM's session.
    #[tag(1, required)]
    pub session: SessionId,
    /// The epoch that it serves.
    #[tag(2)]
    pub epoch: sandplane_lifecycle::Epoch,
    /// The time since its last activity.
    #[tag(3)]
    pub idle_time: Duration,
}

impl Rpc for ListIdleVms {
    const PATH: &'static str = "/node/v5/idle-vms";
    type Reply = Vec<IdleVm>;
}

/// Coordinator to host: asks for the uploads between their capture and their record.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct ListUploads {
    /// The agent that may answer.
    #[tag(1, required)]
    pub recipient: HostIdentity,
}

/// The state of one upload.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct UploadProgress {
    /// The captured session.
    #[tag(1, required)]
    pub session: SessionId,
    /// Uncompressed size of the capture.
    #[tag(2)]
    pub total_bytes: u64,
    /// The part of `total_bytes` that has reached the store or was found redundant. It falls if a
    /// PUT fails.
    #[tag(3)]
    pub done_bytes: u64,
    /// Time since the capture.
    #[tag(4)]
    pub age: Duration,
}

impl Rpc for ListUploads {
    const PATH: &'static str = "/node/v5/uploads";
    type Reply = Vec<UploadProgress>;
}

/// Host to coordinator: asks for the base URLs of the replicas and the hosts that this replica knows.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct ListNodeUrls {}

impl Rpc for ListNodeUrls {
    const PATH: &'static str = "/node/v5/node-urls";
    type Reply = Vec<String>;
}

/// Coordinator to host: succeeds once a VM has a network policy, or a later one.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct ConfirmNetworkPolicy {
    /// The agent that may answer.
    #[tag(1, required)]
    pub recipient: HostIdentity,
    /// The VM's session.
    #[tag(2, required)]
    pub session: SessionId,
    /// The VM.
    #[tag(3)]
    pub vm: VmId,
    /// The version of the policy.
    #[tag(4)]
    pub generation: Generation,
}

impl Rpc for ConfirmNetworkPolicy {
    const PATH: &'static str = "/node/v5/network-policy";
    type Reply = ();
}
