//! What a command did to a session, for its history. None of it is part of the replicated state.

use serde::{Deserialize, Serialize};

use super::transaction::Transaction;
use super::{ClusterState, Command, LeaseState, Session};
use crate::{
    Attempt, Epoch, EventCause, HostId, LogIndex, SessionId, SessionState, SnapshotPurpose, VmEvent,
};

/// A transition of a session, or a rejected action.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionEvent {
    /// The log index of the command.
    pub index: LogIndex,
    /// The command or report.
    pub cause: EventCause,
    /// The session's state afterwards.
    pub state: SessionState,
    /// Its epoch afterwards.
    pub epoch: Epoch,
    /// Whether a resume needs `allow_rollback` afterwards.
    pub is_rollback_required: bool,
    /// The host that has the session's VM, or had it until this event.
    pub host: Option<HostId>,
    /// Why the action was rejected. `None` for a transition.
    pub rejection: Option<Box<str>>,
}

impl Command {
    /// Returns the cause of the transitions that the command makes. A report has one per event.
    pub(super) fn get_cause(&self, state: &ClusterState) -> EventCause {
        // The log of an earlier release replays to the history that the release showed.
        let is_version4 = state.rules_version >= super::RulesVersion::Version4;
        match self {
            Self::CreateSession(_) | Self::CreateUnusedSession(..) => EventCause::Create,
            Self::Resume(id, options) | Self::FencedResume(id, options, _)
                if options.allow_rollback
                    && (!is_version4
                        || state.get_session(id).is_some_and(|it| it.is_rollback_required())) =>
            {
                EventCause::Rollback
            }
            Self::Resume(..) | Self::FencedResume(..) => EventCause::Resume,
            Self::Evict(..) => EventCause::Evict,
            Self::Checkpoint(..) => EventCause::Checkpoint,
            Self::Delete(..) => EventCause::Delete,
            Self::ApproveCollection { .. } => EventCause::Collection,
            Self::RegisterHost(_) | Self::RegisterRestrictedHost { .. } => EventCause::AgentStarted,
            Self::SetDraining { .. } | Self::ClaimDrain(..) | Self::HastenDrain(..) => {
                EventCause::Drain
            }
            Self::ConfirmLost(..) => EventCause::HostLost,
            Self::DegradeLease { state: LeaseState::Lost, .. } => EventCause::HostLost,
            Self::DegradeLease { state: LeaseState::Expired, .. } => EventCause::LeaseExpired,
            Self::DegradeLease { .. } => EventCause::HostSuspect,
            Self::MoveRestore { .. } => EventCause::RestoreMoved,
            Self::RenewLease(_) => EventCause::HostReturned,
            Self::Recover(_) | Self::RecordLateSearch { .. } => EventCause::BackupRestored,
            Self::RequestVerification(_) => EventCause::VerificationRequested,
            Self::RecordVerification { damage: None, .. } => EventCause::SnapshotIntact,
            Self::RecordVerification { .. } => EventCause::SnapshotCorrupt,
            _ => EventCause::Other,
        }
    }

    /// Returns the existing session that the command acts on.
    pub(super) fn get_session_id(&self) -> Option<&SessionId> {
        match self {
            Self::Resume(id, _)
            | Self::FencedResume(id, ..)
            | Self::Evict(id, _)
            | Self::HastenDrain(id, _)
            | Self::Checkpoint(id, _)
            | Self::Delete(id, _)
            | Self::ApproveCollection { session: id, .. } => Some(id),
            _ => None,
        }
    }
}

impl VmEvent {
    pub(super) fn get_cause(&self) -> EventCause {
        match self {
            Self::Restored => EventCause::VmRestored,
            Self::RestoreFailed(_) => EventCause::RestoreFailed,
            Self::Serving => EventCause::VmServing,
            Self::Idle { .. } => EventCause::IdleTimeout,
            Self::DrainReady => EventCause::Drain,
            Self::EvictionRefused(_) => EventCause::EvictionRefused,
            Self::SnapshotStored(_) => EventCause::SnapshotSaved,
            Self::Present | Self::Located | Self::Unassigned(_) => EventCause::VmFound,
            Self::Exiting | Self::Exited | Self::ExitedWithReason(_) => EventCause::VmExited,
            Self::DamageFound => EventCause::VerificationRequested,
            Self::Unsavable => EventCause::VmUnsavable,
            Self::Absent => EventCause::VmAbsent,
            Self::Rebooted { .. } => EventCause::GuestRebooted,
            Self::Destroyed { .. } => EventCause::VmDestroyed,
        }
    }

    /// Returns the eviction that the event belongs to.
    pub(super) fn get_attempt(&self) -> Option<Attempt> {
        match self {
            Self::EvictionRefused(attempt) => Some(*attempt),
            Self::SnapshotStored(stored) => match stored.purpose {
                SnapshotPurpose::Eviction(attempt) => Some(attempt),
                SnapshotPurpose::Checkpoint | SnapshotPurpose::Exit => None,
            },
            _ => None,
        }
    }
}

impl Transaction<'_> {
    /// Adds an event if `session` differs from `previous` in a way that clients can see.
    pub(super) fn record_transition(&mut self, previous: Option<&Session>, session: &Session) {
        let summarize = |session: &Session| {
            let saved = session.saved().map(|saved| (saved.id, saved.integrity));
            (session.state(), session.epoch, session.attempt, saved, session.reboot_count())
        };
        if previous.map(summarize) != Some(summarize(session)) {
            let mut event = self.create_event(session);
            event.host = event.host.or_else(|| previous?.host().cloned());
            self.effect.events.push((session.id.clone(), event));
        }
    }

    pub(super) fn record_rejection(&mut self, id: &SessionId, reason: String) {
        if let Some(session) = self.state.get_session(id) {
            let event =
                SessionEvent { rejection: Some(reason.into()), ..self.create_event(&session) };
            self.effect.events.push((id.clone(), event));
        }
    }

    fn create_event(&self, session: &Session) -> SessionEvent {
        SessionEvent {
            index: self.index(),
            cause: self.cause,
            state: session.state(),
            epoch: session.epoch,
            is_rollback_required: session.is_rollback_required(),
            host: session.host().cloned(),
            rejection: None,
        }
    }
}
