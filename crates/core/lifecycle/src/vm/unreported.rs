//! Saving a VM whose host cannot reach the coordinators (R23).
//!
//! A checkpoint waits for the record of its predecessor. Meanwhile the host stores *unreported* snapshots on top of that
//! predecessor, and names the newest in a hint, which a rollback reads. None is ever a parent, and none changes what the
//! VM counts as dirty, so the reported snapshots continue as if there had been none.

use std::sync::Arc;

use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::{Action, HostView, Process, RunState, VmMachine};
use crate::{Assignment, Instant, SnapshotBasis, SnapshotId, SnapshotOrigin, SnapshotRef};

/// Parameters of [`Action::SaveUnreported`].
#[derive(Debug, PartialEq, Eq)]
pub struct UnreportedPlan {
    /// The id of a new snapshot, or `None` to name `parent` in the hint.
    pub id: Option<SnapshotId>,
    /// The newest snapshot that is reported or recorded.
    pub parent: SnapshotRef,
    /// Names the saved snapshot and the template.
    pub assignment: Arc<Assignment>,
}

#[derive(Debug, Default)]
pub(super) struct UnreportedSaves {
    pub(super) is_in_flight: bool,
    /// The parent of the latest save.
    parent: Option<SnapshotRef>,
    /// The start of the latest capture on top of it, and whether the VM was frozen then.
    last_capture: Option<(Instant, bool)>,
}

impl VmMachine {
    /// Returns the snapshot whose record the next checkpoint awaits, and the time of its capture.
    fn get_awaited_snapshot(&self) -> Option<(SnapshotRef, Instant)> {
        let assignment = self.assignment().filter(|it| !self.is_rewrite_required(it))?;
        let Some(upload) = &self.upload else {
            let saved = assignment.parent().filter(|_| self.is_save_unarchived())?;
            return Some((saved.clone(), self.get_clean_time()?));
        };
        let is_usable = upload.basis == SnapshotBasis::Incremental
            && !self.is_upload_obsolete()
            && self.get_unconfirmed_snapshot().is_none();
        let origin = SnapshotOrigin::Session { session: self.key.session.clone(), id: upload.id };
        let manifest = upload.manifest.clone().filter(|_| is_usable)?;
        Some((SnapshotRef { origin, manifest }, upload.start_time))
    }

    /// Returns whether the VM may need an unreported save without another input.
    pub(super) fn is_awaiting_record(&self, host: &HostView) -> bool {
        host.has_version6_rules
            && matches!(self.process, Process::Alive(_))
            && self.get_leased_assignment(host).is_some()
            && self.served_destination.is_none()
            && self.get_max_unsaved_age(host).is_some()
            && self.get_awaited_snapshot().is_some()
            && !is_bug_planted("r23_saves_wait_for_coordinators")
    }

    /// Starts or stops an unreported save. `operation` follows the result.
    pub(super) fn next_unreported_action(
        &mut self,
        operation: &Action,
        host: &HostView,
    ) -> Option<Action> {
        if !self.is_awaiting_record(host) || host.lease.has_contact(host.now) {
            return std::mem::take(&mut self.unreported)
                .is_in_flight
                .then_some(Action::StopUnreportedSave);
        }
        if self.unreported.is_in_flight || !matches!(operation, Action::Wait(_)) {
            return None;
        }
        let (parent, parent_time) = self.get_awaited_snapshot()?;
        let mut id = None;
        if self.unreported.parent.as_ref() != Some(&parent) {
            let is_frozen = self.upload.as_ref().is_some_and(|upload| upload.is_latest_state);
            self.unreported.last_capture = Some((parent_time, is_frozen));
            self.unreported.parent = Some(parent.clone());
        } else {
            let ((time, was_frozen), max_age) =
                self.unreported.last_capture.zip(self.get_max_unsaved_age(host))?;
            let was_used = self.has_open_requests() || time < self.last_activity + max_age;
            if was_frozen || !was_used || host.now < time + max_age / 2 {
                return None;
            }
            record_coverage("unreported_snapshot_started");
            self.unreported.last_capture =
                Some((host.now, self.process == Process::Alive(RunState::Frozen)));
            self.upload_count += 1;
            id = Some(self.get_last_upload_id(host));
        }
        self.unreported.is_in_flight = true;
        Some(Action::SaveUnreported(UnreportedPlan {
            id,
            parent,
            assignment: self.assignment.clone()?,
        }))
    }
}
