//! Deciding what the agent does next with a VM.

use std::sync::Arc;

use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::{DestroyPermit, DirtySizes, Eviction, HostView, Process, RunState, Upload, VmMachine};
use crate::{Assignment, Instant, Intent, LeasePeriod, SnapshotId};

/// An operation on a VM. The agent reports its result as an `Observation`; if it reports none, the
/// machine asks for the operation again.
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
    /// Measure how much a capture would hold. The agent must report the result.
    MeasureDirtySizes {
        /// The saved snapshot.
        saved: Option<SnapshotId>,
    },
    /// Capture the VM before any later action, and upload the capture in the background. The
    /// agent must report the result.
    Upload(UploadPlan),
    /// Stop the restore or upload.
    StopWork,
    /// Destroy the VM.
    Destroy(DestroyPermit),
}

/// Parameters of [`Action::Upload`].
#[derive(Debug, PartialEq, Eq)]
pub struct UploadPlan {
    /// The new snapshot's id.
    pub id: SnapshotId,
    /// Names the saved snapshot and the template.
    pub assignment: Arc<Assignment>,
    /// Whether the snapshot must not depend on the saved one.
    pub is_full: bool,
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
            Intent::Serve { .. } if self.process != Process::Exited => UploadPriority::Background,
            _ => UploadPriority::Normal,
        }
    }

    /// Returns the next operation. The agent finishes it before it asks again, except for the
    /// background parts of `Restore` and `Upload`.
    pub fn next_action(&mut self, host: &HostView) -> Action {
        if self.intent() == Some(Intent::Retire) {
            return self.next_retirement_action();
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
            Process::Alive(run_state) => self.next_live_action(run_state, host),
            _ => Action::Wait(None),
        }
    }

    /// The host's own check before a destroy. Retirement has already aborted the open requests,
    /// and admits no more.
    fn next_retirement_action(&mut self) -> Action {
        let is_busy = self.upload.is_some() || self.process == Process::Restoring;
        if is_busy && !is_bug_planted("r4_destroy_ignores_upload") {
            Action::StopWork
        } else if self.process == Process::Destroyed {
            Action::Wait(None)
        } else {
            Action::Destroy(DestroyPermit::new(self.key.clone()))
        }
    }

    fn next_live_action(&mut self, run_state: RunState, host: &HostView) -> Action {
        let measurement = self.checkpoints.measurement.take();
        if let Some(action) = self.next_precopy_action(measurement, host) {
            return action;
        }
        self.decide_eviction(host);
        let period = host
            .lease
            .valid_period(host.now)
            .filter(|_| self.get_leased_assignment(host).is_some() && !self.awaits_freeze);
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
            upload.is_latest_state = is_bug_planted("r2_capture_stays_final_after_run");
        }
        Action::Run(period)
    }

    /// Accepts or refuses an assigned eviction. Accepting closes admission in the same step as the
    /// activity check.
    fn decide_eviction(&mut self, host: &HostView) {
        let Some(Intent::Evict { attempt, is_forced }) = self.intent() else { return };
        if self.is_eviction_accepted() || self.eviction == Some(Eviction::Refused(attempt)) {
            return;
        }
        let is_idle = self.is_idle(host) || is_bug_planted("r5_eviction_ignores_activity");
        self.paused_at = is_forced.then_some(host.now);
        self.eviction = Some(if is_forced || is_idle {
            Eviction::Accepted { grace_deadline: host.now + host.eviction_grace_period }
        } else {
            Eviction::Refused(attempt)
        });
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
        match &self.upload {
            Some(upload) if assignment.is_rewrite_required && !upload.is_full => {
                return Action::StopWork;
            }
            None if self.is_eviction_accepted() || assignment.pending_checkpoint.is_some() => {}
            None => return self.next_checkpoint_action(assignment, measurement, host),
            Some(_) => return Action::Wait(None),
        }
        self.start_upload(assignment, host)
    }

    pub(super) fn start_upload(&mut self, assignment: Arc<Assignment>, host: &HostView) -> Action {
        self.checkpoints.record_capture(self.has_open_requests(), host.now);
        self.upload_count += 1;
        let id = SnapshotId {
            vm: self.key.vm,
            incarnation: host.incarnation,
            sequence: self.upload_count,
        };
        let is_full = self.is_parent_corrupt || assignment.is_rewrite_required;
        self.upload = Some(Upload {
            id,
            start_time: host.now,
            parent: assignment.saved_id(),
            is_full,
            checkpoint: assignment.pending_checkpoint,
            is_latest_state: self.process == Process::Alive(RunState::Frozen),
            manifest: None,
        });
        Action::Upload(UploadPlan {
            id,
            assignment,
            is_full,
            reuse_stored_packs: self.may_have_unrecorded_packs,
        })
    }
}
