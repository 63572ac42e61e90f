//! The progress of resumes, from which replicas time them. None of it is part of the replicated
//! state.

use crate::{CallId, Session, SessionState};

/// A step of a resume that a command completed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResumeStage {
    /// A resume was refused until the session's eviction from a draining host ends.
    AwaitingDrain,
    /// A resume of this call was refused with `NoCapacity`.
    AwaitingCapacity(Option<CallId>),
    /// A create was refused with `NoCapacity`.
    CreateAwaitingCapacity,
    /// A resume of this call was accepted. It follows the other stages of that command.
    Accepted(Option<CallId>),
    /// A resume assigned a new VM.
    Started,
    /// The session has become active.
    Activated,
    /// The session has no running or starting VM any more.
    Stopped,
}

impl ResumeStage {
    /// Returns the stage that the change from `previous` to `session` completes.
    pub(crate) fn from_change(previous: &Session, session: &Session) -> Option<Self> {
        match session.state() {
            state if state == previous.state() => None,
            SessionState::Resuming => session.was_activated.then_some(Self::Started),
            SessionState::Active => Some(Self::Activated),
            SessionState::Evicting => None,
            SessionState::Idle | SessionState::Unreachable | SessionState::Dead => {
                Some(Self::Stopped)
            }
        }
    }
}
