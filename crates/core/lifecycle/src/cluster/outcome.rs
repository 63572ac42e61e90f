//! The results of commands.

use sandplane_encoding::Numbered;

use crate::{
    Attempt, CellNumber, DeadReason, Epoch, Generation, HostId, Incarnation, KeyHash, LogIndex,
    ResumeStage, SessionEvent, SessionId, SessionState, SnapshotName, TemplateName, TemplateTag,
    TenantName, VmId, VmPlatform,
};

/// The result of a command.
pub type Outcome = Result<Accepted, Refusal>;

/// A command was applied, or its effect already held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Numbered)]
pub struct Accepted {
    /// The command's log index.
    #[tag(1)]
    pub index: LogIndex,
    /// `false`: a create found that the same session or template exists, or a resume with an
    /// outdated epoch was a repeat.
    #[tag(2)]
    pub is_new: bool,
    /// The session's rollback count at `index`, or 0 if the command names no session.
    #[tag(3)]
    pub rollback_count: u64,
}

/// A command changed nothing.
///
/// Each subject has a range of tags: sessions from 1, hosts from 101, the catalog from 201, placement
/// from 301, integrity from 401, recovery from 501, the store from 601, tenants from 701 and cells from 801.
#[derive(Clone, Debug, PartialEq, Eq, Numbered, thiserror::Error)]
pub enum Refusal {
    /// No such session.
    #[error("session {0} does not exist")]
    #[tag(1)]
    UnknownSession(SessionId),
    /// No such host.
    #[error("host {0} does not exist")]
    #[tag(101)]
    UnknownHost(HostId),
    /// No such template.
    #[error("template {0} does not exist")]
    #[tag(201)]
    UnknownTemplate(TemplateName),
    /// The session id is taken.
    #[error("session {0} already exists with different parameters")]
    #[tag(2)]
    SessionExists(SessionId),
    /// The template name is taken.
    #[error("template {0} already exists with different contents")]
    #[tag(202)]
    TemplateExists(TemplateName),
    /// A size is out of range or does not match the template.
    #[error("{0}")]
    #[tag(3)]
    InvalidSize(String),
    /// A field exceeds its limit.
    #[error("{0}")]
    #[tag(4)]
    OutOfRange(String),
    /// The expected epoch is not the current one.
    #[error("epoch {expected} is not the session's current epoch {current}")]
    #[tag(5)]
    StaleEpoch {
        /// The command's epoch.
        #[tag(1)]
        expected: Epoch,
        /// The session's epoch.
        #[tag(2)]
        current: Epoch,
    },
    /// The expected generation is not the current one.
    #[error("generation {expected} is not the current generation {current}")]
    #[tag(102)]
    StaleGeneration {
        /// The command's generation.
        #[tag(1)]
        expected: Generation,
        /// The host's or lease's generation.
        #[tag(2)]
        current: Generation,
    },
    /// The expected incarnation is not the current one.
    #[error("incarnation {expected} is not the host's current incarnation {current}")]
    #[tag(103)]
    StaleIncarnation {
        /// The command's incarnation.
        #[tag(1)]
        expected: Incarnation,
        /// The host's incarnation.
        #[tag(2)]
        current: Incarnation,
    },
    /// What the proposer observed is outdated.
    #[error("the state changed after it was examined")]
    #[tag(6)]
    StaleObservation,
    /// A resume could lose acknowledged writes.
    #[error(
        "writes since the saved snapshot may be lost; wait for the host to return, or resume with \
         allow_rollback and epoch {0}"
    )]
    #[tag(7)]
    RollbackRequired(Epoch),
    /// A rollback has no snapshot to start from.
    #[error(
        "the session has no intact saved snapshot to roll back to; wait for its host or delete it"
    )]
    #[tag(8)]
    NothingSaved,
    /// The operation does not apply to the session's state.
    #[error("the session is {0}")]
    #[tag(9)]
    InvalidState(SessionState),
    /// The session's eviction must finish first, so that its host's drain ends or because its VM
    /// has exited.
    #[error("the session is being evicted from a draining host, or its VM has exited")]
    #[tag(10)]
    AwaitingDrain,
    /// A host reported an epoch that the coordinator never issued.
    #[error("a host reported a newer epoch of this session than the coordinator has")]
    #[tag(501)]
    EpochAlarm,
    /// The session's VM cannot move to another host while it runs.
    #[error("the session cannot migrate: {0}")]
    #[tag(350)]
    NotMigratable(String),
    /// The session is dead.
    #[error("the session is dead: {0}")]
    #[tag(11)]
    Dead(DeadReason),
    /// No eligible host has room for the VM.
    #[error("no eligible host is ready and has capacity for the session")]
    #[tag(301)]
    NoCapacity,
    /// Hosts are registered, but none of them runs the session's platform.
    #[error("no host runs the session's VM platform {}", .0.as_ref().map_or("stand-in", |it| it.as_str()))]
    #[tag(302)]
    NoCompatibleHost(Option<VmPlatform>),
    /// The host is not silent.
    #[error("host {0} is sending heartbeats")]
    #[tag(104)]
    HostAlive(HostId),
    /// Only a lost host can be removed.
    #[error("host {0} is not lost; drain it, power it off and run `sandplane fleet confirm-lost`")]
    #[tag(120)]
    HostNotLost(HostId),
    /// A recovery has not finished.
    #[error("the cluster is recovering; `sandplane fleet status` shows what it waits for")]
    #[tag(502)]
    Recovering,
    /// A resume would undo an eviction that its sender has not seen.
    #[error("the resume may have been sent before eviction {0} of the session began")]
    #[tag(12)]
    LaterEviction(Attempt),
    /// A rollback after a restore could give up a VM that still exists, or a resume must return to an
    /// unsavable VM whose agent is unavailable.
    #[error(
        "host {0} may have a VM of the session that is newer than its saved state, and has not \
         reported it as frozen yet; retry, or end the VM's process to give up its writes"
    )]
    #[tag(503)]
    AwaitingVm(HostId),
    /// The state is older than what a host has applied.
    #[error("the replicas have lost committed commands, and recover from the archived log")]
    #[tag(504)]
    LogLost,
    /// A VM may still run under a lease that the archive lacks.
    #[error("the cluster has been recovered, and allows no rollback for one lease duration; retry")]
    #[tag(520)]
    AwaitingFormerLeases,
    /// The objects of the upload may have been deleted.
    #[error(
        "the upload of template {0} was idle for too long before its registration, or is no longer \
         used, and its objects are deleted; build the template again"
    )]
    #[tag(203)]
    UploadAbandoned(TemplateName),
    /// The template has no such tag.
    #[error("template {0} has no tag {1}")]
    #[tag(207)]
    UnknownTag(TemplateName, TemplateTag),
    /// The template has no such build.
    #[error("template {0} has no build with upload_id {1}")]
    #[tag(208)]
    UnknownBuild(TemplateName, u64),
    /// No such named snapshot.
    #[error("snapshot {0} does not exist")]
    #[tag(204)]
    UnknownSnapshot(SnapshotName),
    /// The snapshot name is taken.
    #[error("snapshot {0} already exists; delete it or choose another name")]
    #[tag(205)]
    SnapshotExists(SnapshotName),
    /// The request repeats the creation of a snapshot that is gone.
    #[error("this request has created snapshot {0} before, and that has been deleted")]
    #[tag(206)]
    SnapshotDeleted(SnapshotName),
    /// A rollback could destroy the VM that holds the only intact copy of saved pages.
    #[error("the saved snapshot may be damaged, so a rollback must wait for its verification")]
    #[tag(401)]
    AwaitingVerification,
    /// A host's agent is of an earlier release than the rules need.
    #[error("the agent of host {0} does not support rules version {1}; upgrade it")]
    #[tag(105)]
    UnsupportedRules(HostId, u32),
    /// No such tenant.
    #[error("tenant {0} does not exist")]
    #[tag(701)]
    UnknownTenant(TenantName),
    /// The expected generation is not the tenant's.
    #[error("tenant {0} exists, and has generation {1}")]
    #[tag(702)]
    StaleTenant(TenantName, LogIndex),
    /// The tenant cannot be deleted yet.
    #[error("tenant {0} has sessions, snapshots or templates; delete them first")]
    #[tag(703)]
    TenantInUse(TenantName),
    /// The tenant has no such key.
    #[error("tenant {0} has no key {1}")]
    #[tag(704)]
    UnknownKey(TenantName, KeyHash),
    /// The key cannot be added.
    #[error("key {0} was revoked, or exists with other settings")]
    #[tag(705)]
    KeyExists(KeyHash),
    /// The request would take a tenant above a quota.
    #[error("{0}")]
    #[tag(706)]
    QuotaExceeded(String),
    /// The name cannot be given to a new tenant.
    #[error("tenant {0} was deleted, and its name cannot be used again")]
    #[tag(707)]
    TenantDeleted(TenantName),
    /// The tenant gets no new session.
    #[error("tenant {0} is being deleted; if this lasts, repeat `sandplane tenant delete`")]
    #[tag(708)]
    TenantClosed(TenantName),
    /// The id belongs to the first cell, and the command was sent to the second.
    #[error(
        "session id {0} belongs to cell {1}, but this is cell {2}; send a create through the router, \
         and begin the id of a fork with {prefix}", prefix = .2.format_id_prefix()
    )]
    #[tag(801)]
    Misdirected(SessionId, CellNumber, CellNumber),
    /// The command contradicts the cluster's part in its region.
    #[error("{0}")]
    #[tag(802)]
    CellConflict(String),
    /// The cluster is reserved for a region and has no number yet, or was imported from a backup.
    #[error(
        "the cluster does not know its region's cells yet; finish `sandplane cell add`, or after an \
         import run `sandplane cell sync`"
    )]
    #[tag(803)]
    AwaitingRegion,
    /// The name's fence is not the expected one.
    #[error("another cell may be creating a snapshot with the same name; repeat the request")]
    #[tag(804)]
    SnapshotNameFenced,
}

/// What a command changed, for the replica that applied it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Effect {
    /// The changed sessions.
    pub sessions: Vec<SessionId>,
    /// The sessions on a host whose drain has ended, so that their evictions can be cancelled again.
    pub undrained_sessions: Vec<SessionId>,
    /// The sessions that may have gained unreachable objects.
    pub collectable_sessions: Vec<SessionId>,
    /// The hosts whose assignments changed, except a host whose own request gets them in reply.
    pub outdated_hosts: Vec<HostId>,
    /// The sessions whose epoch alarm was raised, each with the epoch that was never issued.
    pub epoch_alarms: Vec<(SessionId, Epoch)>,
    /// The sessions of reported VMs that need a [`crate::SessionCommand::RecordLookup`].
    pub unknown_sessions: Vec<SessionId>,
    /// The transitions and rejected actions.
    pub events: Vec<(SessionId, SessionEvent)>,
    /// The restores that began and that [`crate::PlacementCommand::MoveRestore`] can move.
    pub movable_restores: Vec<(SessionId, VmId)>,
    /// The stages that resumes reached.
    pub resume_stages: Vec<(SessionId, ResumeStage)>,
}
