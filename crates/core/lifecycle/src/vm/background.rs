//! The actions that steer a VM's background work. None takes time, and each is returned once.

use super::{Action, ReadBackWork, UploadPriority, VmMachine};
use crate::{Incarnation, Instant, Intent, SnapshotPurpose};

/// What the background actions so far have asked of the agent.
#[derive(Debug, Default)]
pub(super) struct BackgroundWork {
    upload_priority: Option<UploadPriority>,
    /// The purpose and the incarnation of the latest [`Action::PersistUpload`].
    persisted_purpose: Option<(SnapshotPurpose, Incarnation)>,
    /// Whether a snapshot was stored, or the guest has rebooted, since the previous actions.
    pub(super) is_persisted_upload_stale: bool,
    /// Whether an [`Action::CheckUpload`] is in flight.
    pub(super) is_checking_upload: bool,
    pub(super) read_back: ReadBackWork,
    /// As of the latest [`VmMachine::next_actions`].
    pub(super) is_idle_timeout_near: bool,
    /// As of the latest [`VmMachine::next_actions`].
    pub(super) has_upload_deadline: bool,
    /// The value of the latest [`Action::SetUploadHasDeadline`].
    had_upload_deadline: bool,
}

impl VmMachine {
    /// Returns the background actions that are due. [`Self::next_actions`] includes them; the agent
    /// calls this after an observation that arrives while an operation is in progress.
    pub fn take_background_actions(&mut self, now: Instant) -> Vec<Action> {
        let (priority, read_back) = (self.get_upload_priority(), self.plan_read_back_work());
        let actions = [
            replace_if_changed(&mut self.background.upload_priority, Some(priority))
                .map(|_| Action::SetUploadPriority(priority)),
            replace_if_changed(
                &mut self.background.had_upload_deadline,
                self.background.has_upload_deadline,
            )
            .map(Action::SetUploadHasDeadline),
            self.take_pause_start().map(|start| Action::RecordPause(now - start)),
            self.take_persist_action(),
            self.take_check_action(),
            replace_if_changed(&mut self.background.read_back, read_back)
                .map(|work| Action::SetReadBack(work.into())),
        ];
        actions.into_iter().flatten().collect()
    }

    /// Returns when a forced eviction closed admission, once, after its snapshot is recorded.
    fn take_pause_start(&mut self) -> Option<Instant> {
        let is_saved =
            self.intent() == Some(Intent::Retire) && self.checkpoints.unsaved_since.is_none();
        self.paused_at.take_if(|_| is_saved)
    }

    /// Persists the stored snapshot if its record is stale, or it is final for a new reason.
    fn take_persist_action(&mut self) -> Option<Action> {
        let is_stale = std::mem::take(&mut self.background.is_persisted_upload_stale);
        let snapshot = self.get_kept_snapshot()?;
        let is_final = snapshot.stored.purpose != SnapshotPurpose::Checkpoint;
        let purpose = Some((snapshot.stored.purpose, snapshot.incarnation));
        (is_stale || (is_final && purpose != self.background.persisted_purpose)).then(|| {
            self.background.persisted_purpose = purpose;
            Action::PersistUpload(snapshot)
        })
    }

    fn take_check_action(&mut self) -> Option<Action> {
        let snapshot = self.get_unconfirmed_snapshot()?;
        let was_checking = std::mem::replace(&mut self.background.is_checking_upload, true);
        // The check replaces any unreported save.
        self.unreported.is_in_flight = false;
        (!was_checking).then_some(Action::CheckUpload(snapshot))
    }
}

/// Stores `value` in `current` and returns it, unless they are equal.
fn replace_if_changed<T: Clone + PartialEq>(current: &mut T, value: T) -> Option<T> {
    (*current != value).then(|| {
        current.clone_from(&value);
        value
    })
}
