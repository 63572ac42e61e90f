//! The commands on sessions and their records.

use std::collections::BTreeMap;
use std::time::Duration;

use sandplane_encoding::Numbered;

use super::expiry::{ExpiryObservation, ExpiryPolicy};
use crate::cluster::command::SubjectCommand;
use crate::cluster::transaction::Transaction;
use crate::{
    Candidate, ClusterState, Epoch, EventCause, Generation, HostId, LogIndex, NetworkPolicy,
    PriorityClass, RecoveryPhase, Refusal, ResumeFence, RulesVersion, SessionId, SnapshotId,
    SnapshotName, TemplateName, TemplateTag,
};

/// A command on sessions and their records.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum SessionCommand {
    /// Creates a session and starts its first VM. The index is that of the latest removal of records
    /// before a lookup that found no tombstone of the id.
    #[tag(1)]
    Create(NewSession, Option<LogIndex>),
    /// Makes a session active. Coordinators set no fence before format version 4.
    #[tag(2)]
    Resume(SessionId, ResumeOptions, Option<ResumeFence>),
    /// Starts a forced eviction.
    #[tag(3)]
    Evict(SessionId, Epoch),
    /// [`Self::Evict`] on behalf of a resume that waits for a drain, which the history shows as the
    /// drain's.
    #[tag(4)]
    ForceDrainEviction(SessionId, Epoch),
    /// Requests a snapshot of a running VM.
    #[tag(5)]
    Checkpoint(SessionId, Epoch),
    /// Sets a session's idle timeout. Counts as activity.
    #[tag(6)]
    UpdateIdleTimeout {
        /// The session.
        #[tag(1, required)]
        session: SessionId,
        /// The expected version of its idle timeout.
        #[tag(2)]
        generation: Generation,
        /// The new value; `None` selects the cluster's.
        #[tag(3)]
        timeout: Option<Duration>,
    },
    /// Ends a session for good.
    #[tag(7)]
    Delete(SessionId, Option<Epoch>),
    /// Approves the deletion of the objects that are unreachable from the examined state.
    #[tag(8)]
    ApproveCollection {
        /// The examined session.
        #[tag(1, required)]
        session: SessionId,
        /// Its epoch when it was examined.
        #[tag(2)]
        epoch: Epoch,
        /// Its saved snapshot when it was examined.
        #[tag(3)]
        saved: Option<SnapshotId>,
    },
    /// Advances the retention clock to the given time, and starts the retention of removable records.
    #[tag(9)]
    ScheduleRemovals(Vec<SessionId>, Duration),
    /// Removes the records of failed creates, and of deleted sessions whose tombstones are stored.
    #[tag(10)]
    RemoveRecords(Vec<SessionId>),
    /// Creates the record of a session that a host or the store knows, unless it has one.
    #[tag(11)]
    RecordLookup {
        /// The session.
        #[tag(1, required)]
        session: SessionId,
        /// Log index of the latest removal of records before the lookup began.
        #[tag(2)]
        removal_index: LogIndex,
        /// Whether the store has its tombstone.
        #[tag(3)]
        has_tombstone: bool,
    },
    /// Sets the bound on the age of a session's unsaved work.
    #[tag(12)]
    UpdateMaxUnsavedAge {
        /// The session.
        #[tag(1, required)]
        session: SessionId,
        /// The expected version of its bound.
        #[tag(2)]
        generation: Generation,
        /// See [`crate::Session::max_unsaved_age`].
        #[tag(3)]
        age: Option<Duration>,
    },
    /// Sets who consents to a session's rollbacks.
    #[tag(60)]
    UpdateRollbackPolicy {
        /// The session.
        #[tag(1, required)]
        session: SessionId,
        /// The expected version of its policy.
        #[tag(2)]
        generation: Generation,
        /// The new policy.
        #[tag(3, required)]
        policy: crate::RollbackPolicy,
    },
    /// Replaces what a session's guest may reach.
    #[tag(20)]
    UpdateNetworkPolicy {
        /// The session.
        #[tag(1, required)]
        session: SessionId,
        /// The expected version of its policy.
        #[tag(2)]
        generation: Generation,
        /// The new policy.
        #[tag(3)]
        policy: NetworkPolicy,
    },
    /// Replaces the conditions under which a session is deleted without a request.
    #[tag(21)]
    UpdateExpiryPolicy {
        /// The session.
        #[tag(1, required)]
        session: SessionId,
        /// The expected version of its policy.
        #[tag(2)]
        generation: Generation,
        /// The new policy.
        #[tag(3)]
        policy: ExpiryPolicy,
    },
    /// Starts the retention of an idle session, and its timeout.
    #[tag(22)]
    StartRetention(ExpiryObservation),
    /// Deletes an idle session whose time has come.
    #[tag(23)]
    Expire(ExpiryObservation),
    /// Restarts the retention and the timeout of a session whose request has to wait, or has failed.
    /// It needs rules version 6.
    #[tag(24)]
    PostponeExpiry(SessionId),
}

impl SessionCommand {
    pub(crate) fn apply(self, transaction: &mut Transaction<'_>) -> Result<(), Refusal> {
        match self {
            Self::Create(request, lookup_index) => {
                transaction.create_session(request, lookup_index)
            }
            Self::Resume(id, options, fence) => transaction.resume(&id, options, fence),
            Self::Evict(id, epoch) => transaction.evict(&id, epoch, true),
            Self::ForceDrainEviction(id, epoch) => transaction.evict(&id, epoch, false),
            Self::Checkpoint(id, epoch) => transaction.checkpoint(&id, epoch),
            Self::UpdateIdleTimeout { session, generation, timeout } => {
                transaction.set_idle_timeout(&session, Some(generation), timeout)
            }
            Self::UpdateMaxUnsavedAge { session, generation, age } => {
                transaction.update_max_unsaved_age(&session, generation, age)
            }
            Self::UpdateRollbackPolicy { session, generation, policy } => {
                transaction.update_rollback_policy(&session, generation, policy)
            }
            Self::UpdateNetworkPolicy { session, generation, policy } => {
                transaction.set_network_policy(&session, generation, policy)
            }
            Self::UpdateExpiryPolicy { session, generation, policy } => {
                transaction.update_expiry_policy(&session, generation, policy)
            }
            Self::StartRetention(observation) => transaction.start_retention(observation),
            Self::Expire(observation) => transaction.expire_session(observation),
            Self::PostponeExpiry(id) => transaction.postpone_expiry(&id),
            Self::Delete(id, epoch) => transaction.delete(&id, epoch),
            Self::ApproveCollection { session, epoch, saved } => {
                transaction.state.approve_collection(&session, epoch, saved)
            }
            Self::ScheduleRemovals(ids, time) => {
                transaction.schedule_removals(&ids, time);
                Ok(())
            }
            Self::RemoveRecords(ids) => {
                transaction.remove_records(&ids);
                Ok(())
            }
            Self::RecordLookup { session, removal_index, has_tombstone } => {
                transaction.record_lookup(session, removal_index, has_tombstone)
            }
        }
    }
}

impl SubjectCommand for SessionCommand {
    fn is_allowed_in(&self, phase: RecoveryPhase, _: RulesVersion) -> bool {
        matches!(self, Self::RecordLookup { .. }) && phase.admits_hosts()
    }

    fn get_cause(&self, state: &ClusterState) -> EventCause {
        match self {
            Self::Create(..) => EventCause::Create,
            // The log of an earlier release replays to the history that the release showed.
            Self::Resume(id, options, _)
                if options.allow_rollback
                    && (state.rules_version < RulesVersion::Version4
                        || state
                            .get_session(id)
                            .is_some_and(|session| session.is_rollback_required())) =>
            {
                EventCause::Rollback
            }
            Self::Resume(id, options, _)
                if state.get_session(id).is_some_and(|session| {
                    session.is_rollback_accepted_by_policy(options) && !session.is_vm_unsavable()
                }) =>
            {
                EventCause::Rollback
            }
            Self::Resume(..) => EventCause::Resume,
            Self::Evict(..) => EventCause::Evict,
            Self::ForceDrainEviction(..) => EventCause::Drain,
            Self::Checkpoint(..) => EventCause::Checkpoint,
            Self::Delete(..) | Self::Expire(_) => EventCause::Delete,
            Self::ApproveCollection { .. } => EventCause::Collection,
            _ => EventCause::Other,
        }
    }

    fn get_session_id(&self) -> Option<&SessionId> {
        match self {
            Self::Resume(id, ..)
            | Self::Evict(id, _)
            | Self::ForceDrainEviction(id, _)
            | Self::Checkpoint(id, _)
            | Self::Delete(id, _)
            | Self::ApproveCollection { session: id, .. } => Some(id),
            _ => None,
        }
    }
}

/// Parameters of [`SessionCommand::Create`].
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct NewSession {
    /// The session's id.
    #[tag(1, required)]
    pub id: SessionId,
    /// Its base image.
    #[tag(2)]
    pub template: Option<TemplateName>,
    /// Its memory size, if not the template's or the default.
    #[tag(3)]
    pub memory_bytes: Option<u64>,
    /// Its disk size, if not the template's or the default.
    #[tag(4)]
    pub disk_bytes: Option<u64>,
    /// The client's labels.
    #[tag(5)]
    pub metadata: BTreeMap<String, String>,
    /// See [`crate::Session::max_unsaved_age`].
    #[tag(6)]
    pub max_unsaved_age: Option<Duration>,
    /// The hosts for a new VM, as ranked by the proposer.
    #[tag(10)]
    pub candidates: Vec<Candidate>,
    /// Who consents to its rollbacks, if not each resume.
    #[tag(60)]
    pub rollback_policy: Option<crate::RollbackPolicy>,
    /// What its guest may reach.
    #[tag(20)]
    pub network: NetworkPolicy,
    /// The named snapshot from which it starts, instead of `template`.
    #[tag(30)]
    pub snapshot: Option<SnapshotName>,
    /// The tag of `template`, if not the default.
    #[tag(31)]
    pub tag: Option<TemplateTag>,
    /// See [`crate::Session::get_priority`].
    #[tag(40)]
    pub priority: PriorityClass,
}

/// Parameters of [`SessionCommand::Resume`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct ResumeOptions {
    /// Accepts the loss of unsaved writes, if `epoch` is the current one.
    #[tag(1)]
    pub allow_rollback: bool,
    /// The expected epoch.
    #[tag(2)]
    pub epoch: Option<Epoch>,
    /// The epoch at which the request has found the VM lost. Unlike `epoch`, it need not be current.
    #[tag(60)]
    pub loss_epoch: Option<Epoch>,
    /// The only host on which a new VM may start.
    #[tag(3)]
    pub host: Option<HostId>,
    /// A new VM reads nothing from another host's cache.
    #[tag(11)]
    pub skips_peer: bool,
    /// The proposer has not looked for unreported snapshots, so a rollback is refused. It needs rules version 6.
    #[tag(61)]
    pub lacks_unreported_lookup: bool,
    /// The hosts for a new VM, as ranked by the proposer.
    #[tag(10)]
    pub candidates: Vec<Candidate>,
}
