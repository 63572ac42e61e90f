//! What a command did to a session, for its history. None of it is part of the replicated state.

use sandplane_encoding::Numbered;

use crate::cluster::transaction::Transaction;
use crate::{
    Attempt, Epoch, EventCause, HostId, LogIndex, Session, SessionId, SessionState,
    SnapshotPurpose, VmEvent,
};

/// A transition of a session, or a rejected action.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct SessionEvent {
    /// The log index of the command.
    #[tag(1)]
    pub index: LogIndex,
    /// The command or report.
    #[tag(2, required)]
    pub cause: EventCause,
    /// The session's state afterwards.
    #[tag(3, required)]
    pub state: SessionState,
    /// Its epoch afterwards.
    #[tag(4)]
    pub epoch: Epoch,
    /// Whether a resume needs `allow_rollback` afterwards.
    #[tag(5)]
    pub is_rollback_required: bool,
    /// The host that has the session's VM, or had it until this event.
    #[tag(6)]
    pub host: Option<HostId>,
    /// Why the action was rejected. `None` for a transition.
    #[tag(7)]
    pub rejection: Option<Box<str>>,
}

impl VmEvent {
    pub(crate) fn get_cause(&self) -> EventCause {
        match self {
            Self::Restored => EventCause::VmRestored,
            Self::RestoreFailed(_) => EventCause::RestoreFailed,
            Self::Serving => EventCause::VmServing,
            Self::Idle { .. } => EventCause::IdleTimeout,
            Self::DrainReady | Self::Departing { .. } => EventCause::Drain,
            Self::MigrationStalled(_) | Self::MigrationTooSlow(_) => EventCause::Migration,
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
    pub(crate) fn get_attempt(&self) -> Option<Attempt> {
        match self {
            Self::EvictionRefused(attempt) => Some(*attempt),
            Self::SnapshotStored(stored) => match stored.purpose {
                SnapshotPurpose::Eviction(attempt) => Some(attempt),
                SnapshotPurpose::Checkpoint
                | SnapshotPurpose::Exit
                | SnapshotPurpose::MigrationBase => None,
            },
            _ => None,
        }
    }
}

impl Transaction<'_> {
    /// Adds an event if `session` differs from `previous` in a way that clients can see.
    pub(crate) fn record_transition(&mut self, previous: Option<&Session>, session: &Session) {
        let summarize = |session: &Session| {
            let saved = session.saved().map(|saved| (saved.id, saved.integrity));
            let eviction = (session.attempt, session.is_drain_ready());
            (session.state(), session.epoch, eviction, saved, session.reboot_count())
        };
        if previous.map(summarize) != Some(summarize(session)) {
            let mut event = self.create_event(session);
            event.host = event.host.or_else(|| previous?.host().cloned());
            if event.state == SessionState::Evicting
                && previous.is_some_and(|it| it.extension().migration.is_departure_requested)
            {
                event.cause = EventCause::Drain;
            }
            self.effect.events.push((session.id.clone(), event));
        }
        let failure = session.get_migration_failure();
        if let Some(failure) = failure.filter(|_| {
            previous.and_then(Session::get_migration).is_some() && session.get_migration().is_none()
        }) {
            let event =
                SessionEvent { rejection: Some(failure.into()), ..self.create_event(session) };
            self.effect.events.push((session.id.clone(), event));
        }
    }

    pub(crate) fn record_rejection(&mut self, id: &SessionId, reason: String) {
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
