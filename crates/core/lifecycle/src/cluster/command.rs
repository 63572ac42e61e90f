//! The commands of the replicated log, and their outcomes.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Attempt, Capacity, ClusterId, DeadReason, Epoch, FoundManifest, Generation, HostHealth, HostId,
    Incarnation, LeaseId, LeaseState, LogIndex, RecoveryPhase, RecoveryStep, ResumeFence,
    ResumeStage, RulesVersion, SessionEvent, SessionId, SessionState, SnapshotId, Template,
    TemplateName, Term, VmId, VmInventory, VmPlatform, VmReport,
};

/// A request to change the cluster's state. Each names the version that it expects and is checked
/// when it is applied, so any replica may propose it, at any time and any number of times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Sets the cluster's id, unless it has one.
    Initialize(ClusterId),
    /// Registers an uploaded base image.
    AddTemplate(Template),
    /// Creates a session and starts its first VM.
    CreateSession(NewSession),
    /// [`Self::FencedResume`] without a fence. Coordinators proposed it before format version 4.
    Resume(SessionId, ResumeOptions),
    /// Starts a forced eviction.
    Evict(SessionId, Epoch),
    /// Requests a snapshot of a running VM.
    Checkpoint(SessionId, Epoch),
    /// [`Self::UpdateIdleTimeout`] without a generation. Only logs of format version 2 have it.
    SetIdleTimeout(SessionId, Option<Duration>),
    /// Ends a session for good.
    Delete(SessionId, Option<Epoch>),
    /// Approves the deletion of the objects that are unreachable from the examined state.
    ApproveCollection {
        /// The examined session.
        session: SessionId,
        /// Its epoch when it was examined.
        epoch: Epoch,
        /// Its saved snapshot when it was examined.
        saved: Option<SnapshotId>,
    },
    /// Commits a start of a host agent.
    RegisterHost(Registration),
    /// Applies what a host observed.
    Report {
        /// The reporting host.
        host: HostId,
        /// The reporting incarnation.
        incarnation: Incarnation,
        /// Wall time of the proposing replica in milliseconds since 1970, for display.
        unix_millis: i64,
        /// One event for each of some VMs.
        reports: Vec<VmReport>,
    },
    /// Drains or undrains a host.
    SetDraining {
        /// The host.
        host: HostId,
        /// The host's expected generation.
        generation: Generation,
        /// The new setting.
        is_draining: bool,
    },
    /// Records an operator's statement that a silent incarnation's machine is off.
    ConfirmLost(HostId, Incarnation),
    /// Records that a lease was silent for long enough to enter `state`.
    DegradeLease {
        /// The silent lease.
        lease: LeaseId,
        /// The term whose leader observed the silence. The command is void in any other.
        term: Term,
        /// The lease's new state.
        state: LeaseState,
    },
    /// Records that a host was heard again, and voids earlier `DegradeLease` commands.
    RenewLease(LeaseId),
    /// Advances the recovery from a backup.
    Recover(RecoveryStep),
    /// Applies all later commands under the given rules, unless newer ones are in force.
    UpgradeRules(RulesVersion),
    /// Sets a session's idle timeout. Counts as activity.
    UpdateIdleTimeout {
        /// The session.
        session: SessionId,
        /// The expected version of its idle timeout.
        generation: Generation,
        /// The new value; `None` selects the cluster's.
        timeout: Option<Duration>,
    },
    /// Makes the leader read a session's saved snapshot.
    RequestVerification(SessionId),
    /// Records the result of a coordinator's own read of a snapshot.
    RecordVerification {
        /// The session.
        session: SessionId,
        /// The snapshot that was read.
        snapshot: SnapshotId,
        /// Log index of the latest request before the read began.
        examined_index: LogIndex,
        /// The error that names a damaged object, or `None` if the snapshot can be restored.
        damage: Option<String>,
    },
    /// Makes the VMs of a template store its pages with their next snapshot.
    ReportTemplateDamage(TemplateName),
    /// Records that a coordinator found the template intact after the report at the given index.
    ClearTemplateDamage(TemplateName, LogIndex),
    /// Records the leader's observation of a host. It affects only later placements.
    SetHostHealth {
        /// The host.
        host: HostId,
        /// The incarnation that was observed.
        incarnation: Incarnation,
        /// The observation.
        health: HostHealth,
    },
    /// Moves a restore that no request pinned to another host.
    MoveRestore {
        /// The session.
        session: SessionId,
        /// The VM that is expected to be starting.
        vm: VmId,
        /// The hosts among which the new one is chosen.
        targets: Vec<HostId>,
    },
    /// Removes the records of failed creates, and of deleted sessions whose tombstones are stored.
    RemoveRecords(Vec<SessionId>),
    /// [`Self::CreateSession`] for an id that had no tombstone after the removal at the given index.
    CreateUnusedSession(NewSession, LogIndex),
    /// Creates the record of a session that a host or the store knows, unless it has one.
    RecordLookup {
        /// The session.
        session: SessionId,
        /// Log index of the latest removal of records before the lookup began.
        removal_index: LogIndex,
        /// Whether the store has its tombstone.
        has_tombstone: bool,
    },
    /// Binds the cluster to the store that holds this id's marker, if the id is or replaces the current
    /// one. The map has the address of each replica that has proved that it uses that store.
    BindStore(crate::StoreId, std::collections::BTreeMap<u64, String>, crate::BindingBasis),
    /// Makes a session active.
    FencedResume(SessionId, ResumeOptions, ResumeFence),
    /// Records what a host has said about its VMs that have no assignment.
    ReportInventory {
        /// The reporting host.
        host: HostId,
        /// The reporting incarnation.
        incarnation: Incarnation,
        /// The report.
        inventory: VmInventory,
    },
    /// Records a saved snapshot's manifest, which the recovery from a backup could not read.
    RecordManifest(SessionId, Box<FoundManifest>),
    /// Drains a host at the given generation. Only a repeat with the same id is accepted, so that
    /// two clients never both believe that a drain is theirs.
    ClaimDrain(HostId, Generation, crate::CallId),
    /// Records that a host or the store knows of commands that the log lacks. The number is the state's
    /// [`crate::ClusterState::get_counter_floor`], so that no duplicate applies after a restore.
    RecordLostLog(u64),
    /// Records that a replica has used its acceptance of an empty store with this label, or has none.
    RecordStoreAcceptance(u64, Option<String>),
    /// Notes a manifest that lost commands may have recorded, so that a rollback does not skip it.
    NoteUnrecordedCapture(SessionId, SnapshotId),
    /// Advances the retention clock to the given time, and starts the retention of removable records.
    ScheduleRemovals(Vec<SessionId>, std::time::Duration),
    /// Records a snapshot of the lost cluster that the recovery's search did not see, or the one of
    /// [`Self::NoteUnrecordedCapture`].
    RecordLateSearch {
        /// The session.
        session: SessionId,
        /// The proposer's wall time, for display.
        unix_millis: i64,
        /// The result of a listing of the session's objects.
        result: crate::SearchResult,
    },
    /// Records how long a lease has been silent, so that later leaders count on. No leader grants
    /// that generation afterwards.
    RecordSilence {
        /// The silent lease.
        lease: LeaseId,
        /// The term whose leader observed the silence. The command is void in any other.
        term: Term,
        /// The time for which no leader has granted the lease.
        silence: Duration,
    },
    /// [`Self::Evict`] on behalf of a resume that waits for a drain, which the history shows as the
    /// drain's.
    HastenDrain(SessionId, Epoch),
    /// Refuses every later registration of the upload with this id, unless its name is registered.
    AbandonUpload(TemplateName, u64),
    /// Records that most hosts have found the marker of this id, if it is the current one.
    ConfirmStore(crate::StoreId),
    /// [`Self::RegisterHost`] for an agent that must not take VMs like any other.
    RegisterRestrictedHost {
        /// The registration.
        registration: Registration,
        /// Whether it has listed a VM without an assignment. It then takes no VM before its inventory.
        has_unassigned_vms: bool,
        /// Whether its health starts as `disk_full`.
        is_disk_full: bool,
    },
}

impl Command {
    pub(super) fn is_allowed_in(&self, phase: Option<RecoveryPhase>, rules: RulesVersion) -> bool {
        let Some(phase) = phase else { return true };
        match self {
            Self::RegisterHost(_)
            | Self::RegisterRestrictedHost { .. }
            | Self::DegradeLease { .. }
            | Self::RenewLease(_)
            | Self::RecordSilence { .. }
            | Self::ReportInventory { .. }
            | Self::RecordLostLog(_)
            | Self::ConfirmStore(_)
            | Self::RecordLookup { .. } => phase != RecoveryPhase::Restored,
            Self::ConfirmLost(..) => {
                phase != RecoveryPhase::Restored && rules >= RulesVersion::Version4
            }
            Self::Report { .. } => phase == RecoveryPhase::Adopting,
            Self::UpgradeRules(_) | Self::BindStore(..) | Self::RecordStoreAcceptance(..) => true,
            _ => false,
        }
    }
}

/// Parameters of [`Command::CreateSession`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewSession {
    /// The session's id.
    pub id: SessionId,
    /// Its base image.
    pub template: Option<TemplateName>,
    /// Its memory size, if not the template's or the default.
    pub memory_bytes: Option<u64>,
    /// Its disk size, if not the template's or the default.
    pub disk_bytes: Option<u64>,
    /// The client's labels.
    pub metadata: BTreeMap<String, String>,
}

/// Parameters of [`Command::Resume`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumeOptions {
    /// Accepts the loss of unsaved writes, if `epoch` is the current one.
    pub allow_rollback: bool,
    /// The expected epoch.
    pub epoch: Option<Epoch>,
    /// The only host on which a new VM may start.
    pub host: Option<HostId>,
}

/// Parameters of [`Command::RegisterHost`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    /// The host.
    pub host: HostId,
    /// The incarnation that this start replaces, so that a late duplicate replaces nothing.
    pub previous_incarnation: Incarnation,
    /// Random number that identifies the agent's process.
    pub start_nonce: u64,
    /// The agent's base URL.
    pub url: String,
    /// Limits on the host's VMs.
    pub capacity: Capacity,
    /// The platform of its VMs, or `None` for stand-in VMs.
    pub platform: Option<VmPlatform>,
    /// Duration of each grant to this incarnation.
    pub lease_duration: Duration,
}

/// The result of a command.
pub type Outcome = Result<Accepted, Refusal>;

/// A command was applied, or its effect already held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accepted {
    /// The command's log index.
    pub index: LogIndex,
    /// `false`: a create found that the same session or template exists, or a resume with an
    /// outdated epoch was a repeat.
    pub is_new: bool,
    /// The session's rollback count at `index`, or 0 if the command names no session.
    pub rollback_count: u64,
}

/// A command changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// No such session.
    #[error("session {0} does not exist")]
    UnknownSession(SessionId),
    /// No such host.
    #[error("host {0} does not exist")]
    UnknownHost(HostId),
    /// No such template.
    #[error("template {0} does not exist")]
    UnknownTemplate(TemplateName),
    /// The session id is taken.
    #[error("session {0} already exists with different parameters")]
    SessionExists(SessionId),
    /// The template name is taken.
    #[error("template {0} already exists with different contents")]
    TemplateExists(TemplateName),
    /// A size is out of range or does not match the template.
    #[error("{0}")]
    InvalidSize(String),
    /// A field exceeds its limit.
    #[error("{0}")]
    OutOfRange(String),
    /// The expected epoch is not the current one.
    #[error("epoch {expected} is not the session's current epoch {current}")]
    StaleEpoch {
        /// The command's epoch.
        expected: Epoch,
        /// The session's epoch.
        current: Epoch,
    },
    /// The expected generation is not the current one.
    #[error("generation {expected} is not the current generation {current}")]
    StaleGeneration {
        /// The command's generation.
        expected: Generation,
        /// The host's or lease's generation.
        current: Generation,
    },
    /// The expected incarnation is not the current one.
    #[error("incarnation {expected} is not the host's current incarnation {current}")]
    StaleIncarnation {
        /// The command's incarnation.
        expected: Incarnation,
        /// The host's incarnation.
        current: Incarnation,
    },
    /// What the proposer observed is outdated.
    #[error("the state changed after it was examined")]
    StaleObservation,
    /// A resume could lose acknowledged writes.
    #[error(
        "writes since the saved snapshot may be lost; wait for the host to return, or resume with \
         allow_rollback and epoch {0}"
    )]
    RollbackRequired(Epoch),
    /// A rollback has no snapshot to start from.
    #[error(
        "the session has no intact saved snapshot to roll back to; wait for its host or delete it"
    )]
    NothingSaved,
    /// The operation does not apply to the session's state.
    #[error("the session is {0}")]
    InvalidState(SessionState),
    /// The session's eviction must finish first, so that its host's drain ends or because its VM
    /// has exited.
    #[error("the session is being evicted from a draining host, or its VM has exited")]
    AwaitingDrain,
    /// A host reported an epoch that the coordinator never issued.
    #[error("a host reported a newer epoch of this session than the coordinator has")]
    EpochAlarm,
    /// The session is dead.
    #[error("the session is dead: {0}")]
    Dead(DeadReason),
    /// No eligible host has room for the VM.
    #[error("no eligible host is ready and has capacity for the session")]
    NoCapacity,
    /// Hosts are registered, but none of them runs the session's platform.
    #[error("no host runs the session's VM platform {}", .0.as_ref().map_or("stand-in", |it| it.as_str()))]
    NoCompatibleHost(Option<VmPlatform>),
    /// The host is not silent.
    #[error("host {0} is sending heartbeats")]
    HostAlive(HostId),
    /// The recovery from a backup has not finished.
    #[error("the cluster is recovering from a backup")]
    Recovering,
    /// A resume would undo an eviction that its sender has not seen.
    #[error("the resume may have been sent before eviction {0} of the session began")]
    LaterEviction(Attempt),
    /// A rollback after a restore could give up a VM that still exists, or a resume must return to an
    /// unsavable VM whose agent is unavailable.
    #[error(
        "host {0} may have a VM of the session that is newer than its saved state, and has not \
         reported it as frozen yet; retry, or end the VM's process to give up its writes"
    )]
    AwaitingVm(HostId),
    /// The state is older than what a host has applied.
    #[error(
        "the replicas have lost committed commands, so any session may be stale; take a backup and \
         restore it"
    )]
    LogLost,
    /// The objects of the upload may have been deleted.
    #[error(
        "the upload of template {0} was idle for too long before its registration, and its objects \
         are deleted; build the template again"
    )]
    UploadAbandoned(TemplateName),
    /// A rollback could destroy the VM that holds the only intact copy of saved pages.
    #[error("the saved snapshot may be damaged, so a rollback must wait for its verification")]
    AwaitingVerification,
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
    /// The sessions of reported VMs that need a [`Command::RecordLookup`].
    pub unknown_sessions: Vec<SessionId>,
    /// The sessions whose idle timeout was updated, or whose rollback was completed.
    pub outdated_hints: Vec<SessionId>,
    /// The transitions and rejected actions.
    pub events: Vec<(SessionId, SessionEvent)>,
    /// The restores that began and that [`Command::MoveRestore`] can move.
    pub movable_restores: Vec<(SessionId, VmId)>,
    /// The stages that resumes reached.
    pub resume_stages: Vec<(SessionId, ResumeStage)>,
}
