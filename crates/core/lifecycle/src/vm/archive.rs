//! Delaying a VM's effects until the log entries that authorize them are archived (R29).
//!
//! Assignments apply at once, so one VM's wait delays no other. Freezing, closing admission and
//! stopping an upload never wait.

use std::time::Duration;

use sandplane_encoding::Numbered;
use sandplane_testpoint::is_bug_planted;

use super::{Action, HostView, Process, RunState, VmMachine};
use crate::{Epoch, Intent, SessionId, VmId};

/// A retired VM that has waited this long is frozen. A shorter wait ends sooner than a freeze might.
const RETIRED_FREEZE_DELAY: Duration = Duration::from_secs(5);

/// What a recovery needs to know about a VM, whose latest entries the archive may lack.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct VmEvidence {
    /// The VM's session.
    #[tag(1, required)]
    pub session: SessionId,
    /// The VM.
    #[tag(2)]
    pub vm: VmId,
    /// The epoch of its latest assignment.
    #[tag(3)]
    pub epoch: Option<Epoch>,
    /// Whether this agent has run the VM, or is about to. A witness's registration is archived, and so is
    /// each activation under an earlier agent: an inherited VM that the archive has not activated never ran.
    #[tag(4)]
    pub may_have_run: bool,
    /// Whether its process has verifiably ended.
    #[tag(5)]
    pub has_exited: bool,
    /// Whether it is activated, and no report of this agent can have ended it. No later VM of the
    /// session can then have run without a rollback, which waits for the archive.
    #[tag(6)]
    pub is_current: bool,
}

impl VmMachine {
    /// Describes the VM for a recovery. A destroyed VM needs none, because its retirement is archived.
    pub fn get_evidence(&self, host: &HostView) -> Option<VmEvidence> {
        let has_final_snapshot =
            self.last_stored.as_ref().is_some_and(|upload| upload.is_latest_state);
        let is_activated = !matches!(self.intent(), None | Some(Intent::Restore | Intent::Retire));
        let is_inherited = self.was_listed && is_bug_planted("r34_recovery_adopts_inherited_vm");
        (!self.is_destroyed()).then(|| VmEvidence {
            session: self.key.session.clone(),
            vm: self.key.vm,
            epoch: self.assignment().map(|assignment| assignment.epoch),
            may_have_run: self.was_started
                || (is_activated && !self.is_awaiting_archive(host))
                || is_inherited,
            has_exited: self.has_exited(),
            is_current: is_activated
                && self
                    .assignment()
                    .is_some_and(|assignment| assignment.incarnation == host.incarnation)
                && matches!(self.process, Process::Alive(_))
                && !has_final_snapshot,
        })
    }

    /// Returns whether the VM may neither run nor be destroyed yet.
    pub fn is_awaiting_archive(&self, host: &HostView) -> bool {
        self.assignment().is_some_and(|assignment| {
            assignment.required_index > host.archived_index
                && !(assignment.intent == Intent::Retire
                    && is_bug_planted("r29_destroy_precedes_archive"))
        })
    }

    /// Returns whether the record of the saved snapshot is not archived yet. Until it is, the snapshot
    /// is not reported as final, and no capture names it as its parent, which would clear its dirty pages.
    pub(super) fn is_save_unarchived(&self) -> bool {
        self.assignment().is_some_and(|assignment| assignment.is_save_unarchived)
    }

    /// Keeps the time of the wait out of the VM's idle time.
    pub(super) fn track_archive_wait(&mut self, host: &HostView) {
        if self.is_awaiting_archive(host) {
            self.archive_wait_start.get_or_insert(host.now);
        } else if self.archive_wait_start.take().is_some() {
            self.last_activity = host.now;
        }
    }

    /// Returns the operation on a VM whose retirement is not archived yet.
    pub(super) fn next_unarchived_retirement_action(&mut self, host: &HostView) -> Action {
        let freeze_time = self.archive_wait_start.unwrap_or(host.now) + RETIRED_FREEZE_DELAY;
        match self.process {
            Process::Alive(RunState::Frozen) => Action::Wait(None),
            Process::Alive(_) if host.now < freeze_time => Action::Wait(Some(freeze_time)),
            Process::Alive(_) => Action::Freeze,
            _ => Action::Wait(None),
        }
    }
}
