//! Checks that no duplicate of a resume takes effect after its call has succeeded (rule R7).

use std::collections::BTreeSet;

use sandplane_client::CompletedResume;
use sandplane_lifecycle::{CallId, Command, Session, SessionCommand};
use sandplane_testpoint::record_coverage;

use super::{Finding, Monitor, require};

/// The calls that have returned an active session.
#[derive(Default)]
pub(super) struct CompletedResumes(BTreeSet<CallId>);

impl CompletedResumes {
    /// Returns whether `command` is an attempt of a call that has succeeded.
    pub(super) fn is_late_duplicate(&self, command: &Command) -> bool {
        let Command::Session(SessionCommand::Resume(_, options, Some(fence))) = command else {
            return false;
        };
        let is_late = fence.request_id.is_some_and(|id| self.0.contains(&id));
        if is_late && options.allow_rollback {
            record_coverage("late_rollback_duplicate");
        }
        is_late
    }
}

impl Monitor {
    pub(crate) fn observe_completed_resume(&self, CompletedResume(id): CompletedResume) {
        self.state.lock().completed_resumes.0.insert(id);
    }
}

/// Checks the change that a late duplicate made.
pub(super) fn check_late_duplicate(
    (previous, record): (Option<&Session>, &Session),
) -> Result<(), Finding> {
    let Some(previous) = previous.filter(|it| it.epoch() != record.epoch()) else { return Ok(()) };
    require!(
        !previous.is_rollback_required(),
        P5,
        "rollback_after_call_returned",
        "a duplicate of a resume that had succeeded started a rollback at epoch {}",
        previous.epoch()
    );
    Err(Finding {
        invariant: crate::Invariant::P3,
        rule: "resume_after_call_returned",
        message: format!(
            "a duplicate of a resume that had succeeded undid the eviction at epoch {}",
            previous.epoch()
        ),
    })
}
