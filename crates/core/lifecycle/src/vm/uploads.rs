//! Deciding when an upload starts and stops, and what it may inherit from the saved snapshot.
//!
//! The capture happens at any time after the upload's start. Whatever the machine claims about a
//! snapshot is decided at the start, and also holds for a later capture.

use std::sync::Arc;
use std::time::Duration;

use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::{Action, DirtySizes, HostView, Process, RewritePartPlan, RunState, VmMachine};
use crate::{Assignment, Instant, Intent, LogIndex, ManifestDigest, SnapshotBasis, SnapshotId};

const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// An upload, from its start until it is recorded or stopped. A VM's last upload lasts until it is
/// recorded as final.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Upload {
    pub(super) id: SnapshotId,
    pub(super) start_time: Instant,
    pub(super) parent: Option<SnapshotId>,
    /// A rewrite is `Partial` until its capture proves to hold every page.
    pub(super) basis: SnapshotBasis,
    pub(super) checkpoint: Option<LogIndex>,
    /// Whether the VM was frozen at the start and has not been started since.
    pub(super) is_latest_state: bool,
    /// Whether an eviction has begun or ended since the start. The packs may then be of any age, so
    /// the upload cannot end an eviction, whose read-back omits the final upload's own packs.
    pub(super) is_from_earlier_eviction_epoch: bool,
    /// Set once the snapshot is completely stored.
    pub(super) manifest: Option<ManifestDigest>,
}

/// What this agent's own reads have shown about the session's stored data.
///
/// Only a recorded full snapshot clears it. A coordinator's verification does not, because it may
/// have preceded the damage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Damage {
    None,
    Unreported,
    /// An assignment has required a rewrite since the latest finding.
    Reported,
}

/// Parameters of [`Action::Upload`].
#[derive(Debug, PartialEq, Eq)]
pub struct UploadPlan {
    /// The new snapshot's id.
    pub id: SnapshotId,
    /// Names the saved snapshot and the template.
    pub assignment: Arc<Assignment>,
    /// How long to wait first. It doubles with each consecutive failure.
    pub delay: Duration,
    /// Whether to load every missing page that can be read, and then to store all that the VM holds.
    pub is_rewrite: bool,
    /// Set if the rewrite may take several uploads.
    pub rewrite_part: Option<RewritePartPlan>,
    /// Whether an interrupted upload may have stored packs that this one can use.
    pub reuse_stored_packs: bool,
}

/// How soon an upload should end. A more urgent priority compares less.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum UploadPriority {
    /// A client waits to resume the session, or has asked for its eviction.
    Urgent,
    /// A requested checkpoint, or the final snapshot of a drain.
    #[default]
    High,
    /// An idle eviction, or a pre-copy round.
    Normal,
    /// A checkpoint for which nobody waits.
    Background,
}

impl VmMachine {
    /// Returns the priority of the upload in flight, which changes with the assignment.
    pub fn get_upload_priority(&self) -> UploadPriority {
        let Some(assignment) = self.assignment() else { return UploadPriority::Background };
        match assignment.intent {
            Intent::Evict { is_forced: true, .. } if !assignment.is_drain => UploadPriority::Urgent,
            Intent::Evict { is_forced: true, .. } if self.is_eviction_accepted() => {
                UploadPriority::High
            }
            _ if assignment.pending_checkpoint.is_some() => UploadPriority::High,
            Intent::Serve { .. } if self.process != Process::Exited && !assignment.is_drain => {
                UploadPriority::Background
            }
            _ => UploadPriority::Normal,
        }
    }

    /// A VM has one upload at a time, so each snapshot's parent is the saved snapshot.
    pub(super) fn next_upload_action(
        &mut self,
        measurement: Option<DirtySizes>,
        host: &HostView,
    ) -> Action {
        let Some(assignment) =
            self.assignment.clone().filter(|_| self.get_leased_assignment(host).is_some())
        else {
            return Action::Wait(None);
        };
        if let Some(action) = self.next_migration_action(&assignment, host) {
            return action;
        }
        match &self.upload {
            Some(_) if self.is_upload_obsolete() => {
                record_coverage("obsolete_upload_stopped");
                Action::StopWork
            }
            Some(_) => Action::Wait(None),
            None if self.is_save_unarchived() => self.next_measurement_action(&assignment, host),
            None if self.migration.is_some() && !self.is_rewrite_required(&assignment) => {
                self.next_checkpoint_action(assignment, measurement, host)
            }
            None if self.is_eviction_accepted()
                || self.migration.is_some()
                || self.is_rewrite_part_due(host)
                || assignment.pending_checkpoint.is_some() =>
            {
                self.start_upload(assignment, host)
            }
            None => self.next_checkpoint_action(assignment, measurement, host),
        }
    }

    /// Returns whether the upload must not be recorded: it may inherit damage, or the delayed report
    /// of a stopped upload has replaced its parent.
    pub(super) fn is_upload_obsolete(&self) -> bool {
        let Some((upload, assignment)) = self.upload.as_ref().zip(self.assignment()) else {
            return false;
        };
        let may_inherit_damage =
            upload.basis == SnapshotBasis::Incremental && self.is_rewrite_required(assignment);
        // Nothing can replace the last state of a VM that has exited.
        let is_irreplaceable = self.process == Process::Exited && upload.is_latest_state;
        let is_parent_replaced = ![upload.parent, Some(upload.id)].contains(&assignment.saved_id());
        is_parent_replaced || (may_inherit_damage && !is_irreplaceable)
    }

    /// Returns whether the next upload for `assignment` must be a rewrite.
    pub fn is_rewrite_required(&self, assignment: &Assignment) -> bool {
        assignment.is_rewrite_required
            || self.damage != Damage::None
            || self.is_parent_untracked
            || self.rewrite_parts.is_unfinished()
    }

    /// Returns an id that no upload of the VM exceeds, and that each later upload does.
    pub fn get_last_upload_id(&self, host: &HostView) -> SnapshotId {
        SnapshotId { vm: self.key.vm, incarnation: host.incarnation, sequence: self.upload_count }
    }

    pub(super) fn start_upload(&mut self, assignment: Arc<Assignment>, host: &HostView) -> Action {
        self.checkpoints.mark_unsaved();
        self.start_examination(host);
        self.background.is_checking_upload = false;
        self.upload_count += 1;
        let id = self.get_last_upload_id(host);
        let is_rewrite = self.is_rewrite_required(&assignment);
        self.upload = Some(Upload {
            id,
            start_time: host.now,
            parent: assignment.saved_id(),
            basis: if is_rewrite { SnapshotBasis::Partial } else { SnapshotBasis::Incremental },
            checkpoint: assignment.pending_checkpoint,
            is_latest_state: self.process == Process::Alive(RunState::Frozen),
            is_from_earlier_eviction_epoch: false,
            manifest: None,
        });
        let rewrite_part = self.plan_rewrite_part(id, is_rewrite, host);
        let delay = self.get_upload_delay();
        let reuse_stored_packs = self.may_have_unrecorded_packs;
        Action::Upload(UploadPlan {
            id,
            assignment,
            delay,
            is_rewrite,
            rewrite_part,
            reuse_stored_packs,
        })
    }

    fn get_upload_delay(&self) -> Duration {
        self.upload_failure_count.checked_sub(1).map_or(Duration::ZERO, |exponent| {
            (INITIAL_RETRY_DELAY * 2u32.saturating_pow(exponent)).min(MAX_RETRY_DELAY)
        })
    }

    /// Counts a failed capture as unreadable if it followed `MAX_RETRY_DELAY`. It fails at once, so
    /// a short fault could otherwise make the VM unsavable.
    pub(super) fn record_capture_failure(&mut self, now: Instant) {
        if self.get_upload_delay() == MAX_RETRY_DELAY {
            self.unreadable_captures.add_capture(now);
        }
    }

    pub(super) fn record_capture(&mut self, is_incremental: bool) {
        let is_complete = !is_incremental || is_bug_planted("r22_partial_reported_as_full");
        if let Some(upload) = &mut self.upload
            && upload.basis == SnapshotBasis::Partial
            && is_complete
            && !self.rewrite_parts.has_next_part()
        {
            upload.basis = SnapshotBasis::Full;
        }
    }

    /// Forgets an upload that has failed or was stopped.
    pub(super) fn end_upload(&mut self) {
        self.may_have_unrecorded_packs |= self.upload.take().is_some();
        self.checkpoints.cancel_upload();
        self.recover_stored_snapshot();
    }

    pub(super) fn record_damage(&mut self) {
        if is_bug_planted("r22_host_ignores_damage") {
            return;
        }
        record_coverage("host_found_damage");
        self.restart_rewrite();
        self.damage = match self.assignment() {
            Some(assignment) if assignment.is_rewrite_required => Damage::Reported,
            _ => Damage::Unreported,
        };
    }

    /// Applies what a new assignment says about the saved snapshot.
    pub(super) fn apply_saved_snapshot(&mut self, assignment: &Assignment) {
        if assignment.is_rewrite_required && self.damage == Damage::Unreported {
            self.damage = Damage::Reported;
        }
        let Some(upload) = self.upload.take_if(|upload| Some(upload.id) == assignment.saved_id())
        else {
            return;
        };
        (self.may_have_unrecorded_packs, self.is_parent_untracked) = (false, false);
        self.checkpoints.record_save();
        self.rewrite_parts.record_save();
        if upload.basis == SnapshotBasis::Full {
            self.damage = Damage::None;
        }
        let can_become_final = self.can_become_final(&upload, assignment);
        self.is_recorded_upload_running |= !can_become_final && upload.manifest.is_none();
        self.upload = can_become_final.then_some(upload);
    }

    /// Returns whether `upload`, which `assignment` shows as saved, is to be reported again as final.
    fn can_become_final(&self, upload: &Upload, assignment: &Assignment) -> bool {
        let is_same_eviction = matches!(assignment.intent, Intent::Evict { .. })
            && self.get_eviction_epoch() == assignment.get_eviction_epoch()
            && self.is_eviction_accepted()
            && !upload.is_from_earlier_eviction_epoch;
        let has_exited = self.process == Process::Exited && assignment.intent != Intent::Retire;
        upload.is_latest_state && (is_same_eviction || has_exited)
    }
}
