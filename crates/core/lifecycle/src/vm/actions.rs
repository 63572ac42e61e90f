//! Deciding what the agent does next with a VM.

use std::sync::Arc;
use std::time::Duration;

use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::{
    DestroyPermit, Eviction, HostView, KeptSnapshot, Process, ReadBackWork, RunState,
    UnreportedPlan, UploadPlan, UploadPriority, VmMachine,
};
use crate::{Assignment, Instant, Intent, LeasePeriod, SnapshotId, SnapshotRef};

/// An effect of the machine. Those up to `Destroy` are operations: the agent reports the result as an
/// `Observation`, and if it reports none, the machine asks again. The others take no time.
#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    /// Nothing, until the next input or the given time.
    Wait(Option<Instant>),
    /// Connect to the VM, if it exists.
    Find,
    /// Create and restore the VM, in the background. The agent must report the result.
    Restore(Arc<Assignment>),
    /// Run the VM under this lease period.
    Run(LeasePeriod),
    /// Freeze the VM.
    Freeze,
    /// Measure how much a capture would hold. If the previous operation was this one and has no result, the agent
    /// may continue it.
    MeasureDirtySizes {
        /// The saved snapshot.
        saved: Option<SnapshotId>,
    },
    /// Capture the VM and upload the capture, both in the background. The agent must report the
    /// result.
    Upload(UploadPlan),
    /// Answer the requests of this destination VM in the background, with the writes since this saved
    /// snapshot. Only `StopWork` ends that.
    ServeMigration(crate::VmId, Option<SnapshotId>),
    /// Stop the restore, upload or migration.
    StopWork,
    /// Destroy the VM.
    Destroy(DestroyPermit),
    /// Give the upload in flight, and later ones, this priority.
    SetUploadPriority(UploadPriority),
    /// Set whether the upload in flight, and later ones, must end before a write reaches `max_unsaved_age`.
    SetUploadHasDeadline(bool),
    /// Count how long a forced eviction has kept admission closed.
    RecordPause(Duration),
    /// Write the stored snapshot to the host's disk, for the next agent.
    PersistUpload(KeptSnapshot),
    /// Look for the snapshot in the cluster's store. `StopWork` and `Upload` cancel that.
    CheckUpload(SnapshotRef),
    /// Store an unreported snapshot or its hint, in the background. The agent must report its end.
    SaveUnreported(UnreportedPlan),
    /// Stop that.
    StopUnreportedSave,
    /// Run this read-back, and stop any other.
    SetReadBack(Box<ReadBackWork>),
}

impl VmMachine {
    /// Returns the background actions that are due, and then one operation. The agent finishes that
    /// before it asks again, except for the background parts of `Restore` and `Upload`.
    pub fn next_actions(&mut self, host: &HostView) -> Vec<Action> {
        self.track_archive_wait(host);
        let operation = self.next_operation(host);
        self.checkpoints.is_measuring = matches!(operation, Action::MeasureDirtySizes { .. });
        self.background.is_idle_timeout_near =
            self.get_early_pin_time(host).is_some_and(|time| time <= host.now);
        let mut actions = Vec::from_iter(self.next_unreported_action(&operation, host));
        self.background.has_upload_deadline = self.has_upload_deadline(host);
        actions.extend(self.take_background_actions(host.now));
        actions.push(operation);
        actions
    }

    fn next_operation(&mut self, host: &HostView) -> Action {
        let is_migration_obsolete = self.served_destination.is_some()
            && self.served_destination != self.get_migration_destination();
        if self.is_recorded_upload_running || is_migration_obsolete {
            return Action::StopWork;
        }
        if self.intent() == Some(Intent::Retire) {
            return self.next_retirement_action(host);
        }
        match self.process {
            Process::Unchecked => match &self.assignment {
                // Any other intent means that the VM has run, so a restore would be a rollback.
                Some(assignment)
                    if (assignment.intent == Intent::Restore
                        || is_bug_planted("r3_restores_missing_vm"))
                        && !self.was_listed
                        && !self.was_found =>
                {
                    self.process = Process::Restoring;
                    self.was_found = true;
                    Action::Restore(assignment.clone())
                }
                _ => Action::Find,
            },
            Process::Alive(run_state) => {
                let action = self.next_live_action(run_state, host);
                self.limit_wait(action, host)
            }
            // An upload that can never be recorded must not delay the report of the exit.
            Process::Exited if self.is_upload_obsolete() => Action::StopWork,
            _ => Action::Wait(None),
        }
    }

    /// Ends a wait at the next time at which the pending report or the background work changes without any input.
    fn limit_wait(&self, action: Action, host: &HostView) -> Action {
        let Action::Wait(deadline) = action else { return action };
        let times = [
            self.get_drain_ready_time(),
            self.unreadable_captures.retry_time,
            self.get_migration_deadline(),
            self.get_early_pin_time(host),
            self.get_upload_poll_time(host),
            self.get_checkpoint_wait_end(),
            self.get_checkpoint_poll_time(host).filter(|_| self.migration.is_some()),
        ];
        Action::Wait(
            times.into_iter().flatten().filter(|&time| time > host.now).chain(deadline).min(),
        )
    }

    /// The host's own check before a destroy. Retirement has already aborted the open requests,
    /// and admits no more.
    fn next_retirement_action(&mut self, host: &HostView) -> Action {
        let is_busy = self.upload.is_some() || self.process == Process::Restoring;
        if is_busy && !is_bug_planted("r4_destroy_ignores_upload") {
            Action::StopWork
        } else if self.process == Process::Destroyed {
            Action::Wait(None)
        } else if self.is_awaiting_archive(host) {
            self.next_unarchived_retirement_action(host)
        } else {
            Action::Destroy(DestroyPermit::new(self.key.clone()))
        }
    }

    fn next_live_action(&mut self, run_state: RunState, host: &HostView) -> Action {
        let measurement = self.checkpoints.measurement.take();
        if let Some(action) = self.next_drain_action(measurement, host) {
            return action;
        }
        if self.is_serving_during_read_back(host) {
            return self.next_upload_action(measurement, host);
        }
        self.decide_eviction(host);
        let period = host
            .lease
            .valid_period(host.now)
            .filter(|_| self.get_leased_assignment(host).is_some() && !self.awaits_freeze)
            .filter(|_| !self.is_awaiting_archive(host));
        let migration_deadline =
            self.migration.as_ref().and_then(|migration| migration.grace_deadline);
        if let Some(deadline) = migration_deadline
            && self.open_request_count > self.open_stream_count
            && host.now < deadline
            && self.is_running(host)
        {
            return Action::Wait(Some(deadline));
        }
        let period = period.filter(|_| migration_deadline.is_none());
        let expected_run_state = match (period, self.eviction) {
            (Some(_), Some(Eviction::Accepted { grace_deadline }))
                if self.open_request_count > 0
                    && host.now < grace_deadline
                    && self.is_running(host) =>
            {
                return Action::Wait(Some(grace_deadline));
            }
            (None, _) | (_, Some(Eviction::Accepted { .. })) => RunState::Frozen,
            (Some(period), _) => RunState::Running(period),
        };
        if run_state == expected_run_state {
            return self.next_upload_action(measurement, host);
        }
        self.abort_requests();
        self.process = Process::Alive(RunState::Unknown);
        let RunState::Running(period) = expected_run_state else { return Action::Freeze };
        if let Some(upload) = self.upload.as_mut().filter(|upload| upload.is_latest_state) {
            record_coverage("return_during_upload");
            if !is_bug_planted("r2_capture_stays_final_after_run") {
                upload.is_latest_state = false;
            }
        }
        self.last_stored.iter_mut().for_each(|upload| upload.is_latest_state = false);
        self.was_started = true;
        Action::Run(period)
    }

    /// Accepts or refuses an assigned eviction. Accepting closes admission in the same step as the
    /// activity check.
    fn decide_eviction(&mut self, host: &HostView) {
        let Some(Intent::Evict { attempt, is_forced }) = self.intent() else { return };
        if self.is_eviction_accepted() || self.eviction == Some(Eviction::Refused(attempt)) {
            return;
        }
        let is_idle = self.is_idle(host)
            || self.may_evict_early(host)
            || is_bug_planted("r5_eviction_ignores_activity");
        self.paused_at = is_forced.then_some(host.now);
        self.eviction = Some(if is_forced || is_idle {
            Eviction::Accepted { grace_deadline: host.now + host.eviction_grace_period }
        } else {
            Eviction::Refused(attempt)
        });
    }
}
