//! Deriving what the coordinator has yet to learn about a VM.

use sandplane_testpoint::is_bug_planted;

use super::{Damage, Eviction, HostView, Process, RunState, Upload, VmMachine};
use crate::{
    Assignment, Epoch, Instant, Intent, RestoreFailure, RestoreFailureKind, SnapshotBasis,
    SnapshotPurpose, StoredSnapshot, VmContents, VmEvent, VmReport,
};

impl VmMachine {
    /// Returns the report that the assignment does not reflect yet. It is a function of the
    /// current state, so a lost report is repeated and an outdated one is replaced.
    pub fn get_pending_report(&self, host: &HostView) -> Option<VmReport> {
        let (epoch, event) = match self.assignment() {
            Some(assignment) => (assignment.epoch, self.get_pending_event(assignment, host)?),
            None => (Epoch(self.key.vm.0), VmEvent::Unassigned(self.describe_contents(host))),
        };
        Some(self.create_report(epoch, event))
    }

    /// Returns the report that the VM admits requests under its epoch, until the assignment shows
    /// that. It is apart from [`Self::get_pending_report`], so that neither delays the other.
    pub fn get_serving_report(&self, host: &HostView) -> Option<VmReport> {
        let assignment = self.assignment()?;
        let is_unconfirmed = assignment.intent == Intent::Serve { is_confirmed: false };
        (is_unconfirmed && self.is_running(host))
            .then(|| self.create_report(assignment.epoch, VmEvent::Serving))
    }

    fn create_report(&self, epoch: Epoch, event: VmEvent) -> VmReport {
        VmReport { session: self.key.session.clone(), vm: self.key.vm, epoch, event }
    }

    /// Returns when a serving VM becomes idle if no request arrives.
    pub fn get_idle_report_time(&self, host: &HostView) -> Option<Instant> {
        let is_serving = matches!(self.intent(), Some(Intent::Serve { .. }));
        self.get_idle_deadline(host).filter(|_| is_serving)
    }

    /// Returns whether the VM has no assignment, and its process may exist.
    pub fn is_unassigned(&self) -> bool {
        self.assignment.is_none() && !matches!(self.process, Process::Absent | Process::Exited)
    }

    /// A coordinator adopts a VM only under a lease, so its contents are reported only under one.
    fn describe_contents(&self, host: &HostView) -> VmContents {
        match self.process {
            Process::Exited => VmContents::Disposable,
            _ if !self.is_unassigned() || host.lease.valid_period(host.now).is_none() => {
                VmContents::Unknown
            }
            Process::Alive(RunState::Frozen) => self.found_contents.clone(),
            _ => VmContents::Unresponsive,
        }
    }

    /// Returns whether only a reboot shows the VM's exit, and its lease has yet to expire. If this
    /// machine is a clone, the original can then still serve, unless its last state is stored.
    fn may_run_elsewhere(&self, assignment: &Assignment, host: &HostView) -> bool {
        self.process == Process::Exited
            && self.is_exit_unverified
            && assignment.incarnation != host.incarnation
            && assignment.intent != Intent::Hold
            && !self.upload.as_ref().is_some_and(|upload| upload.is_latest_state)
    }

    fn get_pending_event(&self, assignment: &Assignment, host: &HostView) -> Option<VmEvent> {
        match (assignment.intent, &self.process) {
            (Intent::Retire, Process::Destroyed) => {
                Some(VmEvent::Destroyed { was_found: self.was_found })
            }
            (Intent::Restore, Process::Alive(_)) => Some(VmEvent::Restored),
            (Intent::Restore, Process::RestoreFailed(failure)) => {
                Some(VmEvent::RestoreFailed(failure.clone()))
            }
            (Intent::Restore, Process::Exited) => {
                let mut message = "the VM exited before it was activated".to_owned();
                message.extend(self.exit_reason.iter().flat_map(|it| [": ", it.as_str()]));
                Some(VmEvent::RestoreFailed(RestoreFailure::new(
                    RestoreFailureKind::Other,
                    message,
                )))
            }
            (Intent::Retire | Intent::Restore, _) => None,
            // These two precede the reports that retire the VM.
            _ if self.reboot_count > assignment.vm_reboot_count => {
                Some(VmEvent::Rebooted { count: self.reboot_count })
            }
            _ if self.damage == Damage::Unreported && assignment.parent().is_some() => {
                Some(VmEvent::DamageFound)
            }
            _ if self.process == Process::Absent || self.may_run_elsewhere(assignment, host) => {
                (assignment.absent_in != Some(host.incarnation)).then_some(VmEvent::Absent)
            }
            // An upload that outlives its VM is recorded before the exit is.
            (_, Process::Exited) if self.upload.is_none() => {
                Some(self.exit_reason.clone().map_or(VmEvent::Exited, VmEvent::ExitedWithReason))
            }
            _ if self.is_drain_ready() => Some(VmEvent::DrainReady),
            _ if self.is_unsavable(host) => {
                self.get_leased_assignment(host).map(|_| VmEvent::Unsavable)
            }
            _ if self.get_leased_assignment(host).is_some() => {
                self.get_binding_event(assignment, host)
            }
            (_, Process::Alive(RunState::Frozen) | Process::Exited) => {
                host.lease.valid_period(host.now).map(|_| VmEvent::Present)
            }
            // Otherwise a VM that does not answer would expire with the previous agent's lease.
            (_, Process::Unchecked | Process::Alive(_)) if self.awaits_freeze => {
                host.lease.valid_period(host.now).map(|_| VmEvent::Located)
            }
            _ => None,
        }
    }

    fn get_binding_event(&self, assignment: &Assignment, host: &HostView) -> Option<VmEvent> {
        let migration_event = self.get_migration_event(assignment, host);
        let is_running = self.is_running(host);
        let upload = (self.upload.as_ref())
            .filter(|_| !self.is_upload_obsolete() && self.get_unconfirmed_snapshot().is_none());
        if self.migration.is_some() {
            // Any other snapshot is not worth a restart.
            let is_required = self.is_checkpoint_due(host) || self.is_rewrite_required(assignment);
            let base = upload.filter(|_| is_required && self.is_preparing_migration());
            let stored = base.and_then(|upload| upload.describe(SnapshotPurpose::MigrationBase));
            return migration_event.or(stored.map(VmEvent::SnapshotStored));
        }
        if let Some(stored) = upload.and_then(|upload| self.describe_upload(upload, assignment)) {
            return Some(VmEvent::SnapshotStored(stored));
        }
        match assignment.intent {
            Intent::Evict { attempt, .. } if self.eviction == Some(Eviction::Refused(attempt)) => {
                Some(VmEvent::EvictionRefused(attempt))
            }
            Intent::Serve { .. } if self.process == Process::Exited => Some(VmEvent::Exiting),
            Intent::Serve { .. } if migration_event.is_some() => migration_event,
            Intent::Serve { .. } if is_running && self.is_idle(host) => {
                Some(VmEvent::Idle { resume_index: assignment.resume_index })
            }
            _ => None,
        }
    }

    fn describe_upload(&self, upload: &Upload, assignment: &Assignment) -> Option<StoredSnapshot> {
        let is_saved = assignment.saved_id() == Some(upload.id);
        let has_exited = self.process == Process::Exited;
        // A snapshot that may inherit damage is recorded only as the last one of a VM that has exited.
        let is_recordable =
            upload.basis != SnapshotBasis::Incremental || !assignment.is_rewrite_required;
        let awaits_archive = if is_saved { self.is_save_unarchived() } else { is_recordable };
        let purpose = match self.intent() {
            Some(Intent::Evict { attempt, .. })
                if !self.is_eviction_accepted() && is_bug_planted("r5_precopy_counts_as_final") =>
            {
                SnapshotPurpose::Eviction(attempt)
            }
            _ if !upload.is_latest_state => SnapshotPurpose::Checkpoint,
            _ if upload.is_from_earlier_eviction_epoch && !has_exited => {
                SnapshotPurpose::Checkpoint
            }
            // The snapshot is saved at once, and only the VM's retirement waits for the archive and the
            // read-back, so a return meanwhile finds the VM. It has been frozen since the capture, which
            // therefore answers any checkpoint request.
            _ if (has_exited || self.is_eviction_accepted())
                && (awaits_archive || self.get_read_back_plan().is_some()) =>
            {
                let checkpoint = assignment.pending_checkpoint;
                let stored = upload.describe(SnapshotPurpose::Checkpoint)?;
                return (!is_saved || checkpoint.is_some())
                    .then_some(StoredSnapshot { checkpoint, ..stored });
            }
            _ if has_exited => SnapshotPurpose::Exit,
            Some(Intent::Evict { attempt, .. }) if self.is_eviction_accepted() => {
                SnapshotPurpose::Eviction(attempt)
            }
            _ => SnapshotPurpose::Checkpoint,
        };
        upload.describe(purpose)
    }
}
