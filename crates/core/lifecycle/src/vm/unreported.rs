//! Saving a VM whose host cannot get its checkpoint recorded (R23).
//!
//! A checkpoint waits for the record of its predecessor. Meanwhile the host stores *unreported* snapshots on top of that
//! predecessor, and stores a hint beside each, which a rollback reads. None is ever a parent, and none changes what the
//! VM counts as dirty, so the reported snapshots continue as if there had been none.

use std::sync::Arc;
use std::time::Duration;

use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::{Action, HostView, Process, RunState, VmMachine};
use crate::{Assignment, Instant, SnapshotBasis, SnapshotId, SnapshotOrigin, SnapshotRef};

/// A host that has grants waits for an archived record for `max_unsaved_age` divided by this.
const RECORD_TIMEOUT_DIVISOR: u32 = 4;

/// Parameters of [`Action::SaveUnreported`].
#[derive(Debug, PartialEq, Eq)]
pub struct UnreportedPlan {
    /// The id of a new snapshot, or `None` to store the hint of `parent`.
    pub id: Option<SnapshotId>,
    /// The newest snapshot that is reported or recorded.
    pub parent: SnapshotRef,
    /// See [`crate::UnreportedSnapshot::saved_id`].
    pub saved_id: Option<SnapshotId>,
    /// See [`crate::UnreportedSnapshot::may_inherit_damage`].
    pub may_inherit_damage: bool,
    /// Names the saved snapshot and the template.
    pub assignment: Arc<Assignment>,
}

#[derive(Debug, Default)]
pub(super) struct UnreportedSaves {
    pub(super) is_in_flight: bool,
    awaited: Option<AwaitedSnapshot>,
}

#[derive(Debug)]
struct AwaitedSnapshot {
    snapshot: SnapshotRef,
    wait_start: Instant,
    /// Whether its hint has yet to be stored.
    needs_hint: bool,
    /// The start of its capture, or of the latest one on top of it.
    capture_time: Instant,
    /// Whether the VM was frozen at `capture_time`.
    was_frozen: bool,
}

impl VmMachine {
    /// Returns the snapshot whose record the next checkpoint awaits, and the time of its capture.
    fn get_awaited_snapshot(&self) -> Option<(SnapshotRef, Instant)> {
        let assignment = self.assignment()?;
        let Some(upload) = &self.upload else {
            let saved = assignment.parent().filter(|_| self.is_save_unarchived())?;
            return Some((saved.clone(), self.get_clean_time()?));
        };
        let is_usable = !self.is_upload_obsolete() && self.get_unconfirmed_snapshot().is_none();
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
        if !self.is_awaiting_record(host) {
            let saves = std::mem::take(&mut self.unreported);
            return saves.is_in_flight.then_some(Action::StopUnreportedSave);
        }
        let (parent, capture_time) = self.get_awaited_snapshot()?;
        let (assignment, max_age) = self.assignment.clone().zip(self.get_max_unsaved_age(host))?;
        let parent_id = parent.get_id_in(&self.key.session);
        // A recovery can lose the record of `parent`, so the hints name its predecessor also once it is recorded.
        let upload =
            self.upload.iter().chain(&self.last_stored).find(|it| Some(it.id) == parent_id);
        let saved_id = upload.map_or(parent_id, |upload| upload.parent);
        let may_inherit_damage = self.is_rewrite_required(&assignment)
            || upload.is_some_and(|upload| upload.basis == SnapshotBasis::Partial);
        let mut awaited = (self.unreported.awaited.take())
            .filter(|awaited| awaited.snapshot == parent)
            .unwrap_or_else(|| AwaitedSnapshot {
                snapshot: parent.clone(),
                wait_start: host.now,
                needs_hint: true,
                capture_time,
                was_frozen: self.upload.as_ref().is_some_and(|upload| upload.is_latest_state),
            });
        // The parts of a rewrite can saturate a slow store and so delay the archive. Further uploads would add to that.
        let is_recorded_rewrite = may_inherit_damage && assignment.saved_id() == parent_id;
        let is_record_late = !host.lease.has_contact(host.now)
            || (!is_recorded_rewrite
                && awaited.wait_start + max_age / RECORD_TIMEOUT_DIVISOR <= host.now);
        let may_start =
            is_record_late && !self.unreported.is_in_flight && matches!(operation, Action::Wait(_));
        let mut plan = None;
        if may_start && std::mem::take(&mut awaited.needs_hint) && saved_id != parent_id {
            plan =
                Some(UnreportedPlan { id: None, parent, saved_id, may_inherit_damage, assignment });
        } else if may_start && self.is_unreported_snapshot_due(&awaited, max_age, host.now) {
            record_coverage("unreported_snapshot_started");
            awaited.capture_time = host.now;
            awaited.was_frozen = self.process == Process::Alive(RunState::Frozen);
            self.upload_count += 1;
            let id = Some(self.get_last_upload_id(host));
            plan = Some(UnreportedPlan { id, parent, saved_id, may_inherit_damage, assignment });
        }
        self.unreported.awaited = Some(awaited);
        self.unreported.is_in_flight |= plan.is_some();
        plan.map(Action::SaveUnreported)
    }

    /// Returns whether the VM has been in use since the latest capture, and half of `max_age` has passed.
    fn is_unreported_snapshot_due(
        &self,
        awaited: &AwaitedSnapshot,
        max_age: Duration,
        now: Instant,
    ) -> bool {
        let has_run = !awaited.was_frozen || awaited.capture_time < self.run_start;
        let was_used =
            self.has_open_requests() || awaited.capture_time < self.last_activity + max_age;
        has_run && was_used && awaited.capture_time + max_age / 2 <= now
    }
}
