//! The host's state machine for one VM.
//!
//! The agent feeds it assignments and observations, and asks it for the next [`Action`]s and the
//! pending event. Every call happens under one lock, so a decision to freeze or destroy is atomic
//! with the admission of guest requests.
//!
//! ```text
//!  unchecked ──Restore──▶ restoring ──▶ alive: frozen ◀──Run, Freeze──▶ running
//!      │ Find                                │ evict: close admission, wait for open requests,
//!      ▼                                     │ Freeze, Upload, read back, report, wait for the record
//!  alive, exited or absent                   ▼
//!                             retired: StopWork, then Destroy ──▶ destroyed
//! ```

mod actions;
mod admission;
mod archive;
mod background;
mod checkpoints;
mod drain;
mod events;
mod migration;
mod permit;
mod read_back;
mod rewrite_parts;
mod stored;
mod unreported;
mod unsavable;
mod unsaved_age;
mod uploads;

use std::sync::Arc;
use std::time::Duration;

pub use self::actions::Action;
pub use self::admission::{AdmissionError, RequestTicket};
pub use self::archive::VmEvidence;
use self::background::BackgroundWork;
use self::checkpoints::Checkpoints;
pub use self::checkpoints::{CheckpointPolicy, DirtySizes, UnsavedAges};
use self::drain::DeferredDrain;
use self::migration::OutgoingMigration;
pub use self::permit::DestroyPermit;
use self::read_back::EndedReadBacks;
pub use self::read_back::{ReadBackPlan, ReadBackWork};
pub use self::rewrite_parts::RewritePartPlan;
use self::rewrite_parts::RewriteParts;
pub use self::stored::KeptSnapshot;
pub use self::unreported::UnreportedPlan;
use self::unreported::UnreportedSaves;
use self::unsavable::UnreadableCaptures;
use self::uploads::{Damage, Upload};
pub use self::uploads::{UploadPlan, UploadPriority};
use sandplane_testpoint::is_bug_planted;

use crate::{
    Assignment, Attempt, ExitReason, HostLease, Incarnation, Instant, Intent, LeasePeriod,
    LogIndex, ManifestDigest, RestoreFailure, VmContents, VmKey,
};

/// The state of the host that a VM's decisions depend on.
#[derive(Clone, Copy, Debug)]
pub struct HostView {
    /// The current time.
    pub now: Instant,
    /// The agent's incarnation.
    pub incarnation: Incarnation,
    /// The agent's lease.
    pub lease: HostLease,
    /// The index up to which the agent knows that the log is archived.
    pub archived_index: LogIndex,
    /// Whether the agent knows of the switch to [`crate::RulesVersion::Version6`]. Until then, it sends
    /// only what release 0cb8704b can decode (R28).
    pub has_version6_rules: bool,
    /// A VM without activity for this long is idle.
    pub idle_timeout: Duration,
    /// How long a forced eviction waits for open requests.
    pub eviction_grace_period: Duration,
    /// When a running VM is saved without a request.
    pub checkpoints: CheckpointPolicy,
}

/// The result of an [`Action`], or an event of the VM.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Observation {
    /// `Find` has found the VM's process, and waits for its answer.
    Located,
    /// `Find` connected to the VM.
    Found {
        /// Whether an earlier agent left it frozen.
        is_frozen: bool,
        /// Whether it has ever run.
        contents: VmContents,
    },
    /// `Find` learned nothing.
    NotFound,
    /// `Restore` succeeded.
    Restored,
    /// `Restore` has received the unsaved writes of a migration's source, and continues.
    UnsavedWritesReceived(UnsavedAges),
    /// `Restore` failed.
    RestoreFailed(RestoreFailure),
    /// `Run` succeeded.
    Running(LeasePeriod),
    /// `Freeze` succeeded.
    Frozen,
    /// `MeasureDirtySizes` ended.
    DirtySizes(DirtySizes),
    /// The capture of `Upload` is for a part of a rewrite. `Captured` follows.
    RewritePartCaptured {
        /// Whether it leaves no readable page to a further part.
        is_last: bool,
    },
    /// `Upload` has captured the VM, and continues.
    Captured {
        /// Whether the capture omits pages that are not zero, and that no earlier part of its rewrite holds.
        is_incremental: bool,
    },
    /// `Upload` stored the whole snapshot.
    Uploaded(ManifestDigest),
    /// `Upload` ended without a snapshot.
    UploadFailed,
    /// `SaveUnreported` has ended, with or without success.
    UnreportedSaveEnded,
    /// The capture of `Upload` could not be incremental, and the VM lacks pages.
    CaptureLacksPages,
    /// The pages of the capture of `Upload` stayed unreadable.
    CaptureUnreadable,
    /// The VM could not take or open the capture of `Upload`.
    CaptureFailed,
    /// Reads of the session's stored data failed verification. A failed request is not damage.
    DamageFound,
    /// A read-back has ended, and if it is final, it has found no damage.
    ReadBackEnded(ReadBackPlan),
    /// The guest has rebooted this often since the VM was created.
    Rebooted(u64),
    /// Why the VM's process has ended. It precedes `Exited` if the driver knows.
    ExitReason(ExitReason),
    /// `StopWork` succeeded: no restore or upload is in flight.
    WorkStopped,
    /// The VM's process has verifiably ended.
    Exited,
    /// `Find` learned that the machine has rebooted, or is a clone of the one that runs the VM.
    MachineRebooted,
    /// `Find` learned that an earlier agent has stored this snapshot, and continues.
    EarlierUpload(KeptSnapshot),
    /// `CheckUpload` has the answer of the cluster's store.
    EarlierUploadChecked {
        /// Whether the store has the manifest.
        is_present: bool,
    },
    /// The cluster's store has a new id, and may lack what was uploaded under the previous one.
    StoreReplaced,
    /// `Destroy` succeeded.
    Destroyed {
        /// Whether the driver verified that the VM's process has ended.
        is_exit_verified: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Process {
    Unchecked,
    /// Not found, which is not evidence that it has stopped.
    Absent,
    Restoring,
    RestoreFailed(RestoreFailure),
    Alive(RunState),
    Exited,
    Destroyed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum RunState {
    /// A `Run` or `Freeze` has no known result.
    Unknown,
    Running(LeasePeriod),
    Frozen,
}

/// The host's side of an eviction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Eviction {
    /// The VM was in use, and keeps serving.
    Refused(Attempt),
    /// No request is admitted. Only a later `Serve` assignment ends this, and that assignment
    /// proves that no completion of the eviction can be recorded any more.
    Accepted { grace_deadline: Instant },
}

/// The host's state machine for one VM.
#[derive(Debug)]
pub struct VmMachine {
    key: VmKey,
    assignment: Option<Arc<Assignment>>,
    process: Process,
    /// Whether the driver listed the VM, for which files on an old disk are enough.
    was_listed: bool,
    /// Whether this agent has seen the VM's process or its exit, or has tried to create it.
    was_found: bool,
    /// Whether this agent has tried to run the VM.
    was_started: bool,
    /// Set while [`Self::is_awaiting_archive`].
    archive_wait_start: Option<Instant>,
    /// Whether only [`Observation::MachineRebooted`] shows the exit.
    is_exit_unverified: bool,
    /// Whether guest requests of an earlier agent or epoch may still be on their way to the guest.
    /// A freeze ends them, so one precedes any further admission or `Run`.
    awaits_freeze: bool,
    /// What the VM held when `Find` connected to it.
    found_contents: VmContents,
    eviction: Option<Eviction>,
    upload: Option<Upload>,
    /// Whether the agent still runs an upload that is recorded. A search can find its manifest early.
    is_recorded_upload_running: bool,
    /// The newest upload that was completely stored, whether it has been recorded or stopped since.
    last_stored: Option<Upload>,
    /// The newest snapshot of an earlier agent or store id, until it is found in the cluster's store.
    unconfirmed_id: Option<crate::SnapshotId>,
    upload_count: u64,
    checkpoints: Checkpoints,
    /// When the accepted forced eviction closed admission.
    paused_at: Option<Instant>,
    /// Whether an interrupted upload may have stored packs that no snapshot refers to yet.
    may_have_unrecorded_packs: bool,
    /// Number of uploads that have failed since one was stored.
    upload_failure_count: u32,
    unreadable_captures: UnreadableCaptures,
    unreported: UnreportedSaves,
    damage: Damage,
    rewrite_parts: RewriteParts,
    ended_read_backs: EndedReadBacks,
    deferred_drain: Option<DeferredDrain>,
    /// Since when the assignment has requested a departure.
    departure_start: Option<Instant>,
    migration: Option<OutgoingMigration>,
    /// The destination of the [`Action::ServeMigration`] in flight.
    served_destination: Option<crate::VmId>,
    /// Whether the VM lacks pages and cannot tell which of the others differ from the saved snapshot.
    is_parent_untracked: bool,
    reboot_count: u64,
    exit_reason: Option<ExitReason>,
    open_request_count: u32,
    /// The number of those that are streams, for which a migration does not wait.
    open_stream_count: u32,
    /// Rises whenever the open requests are aborted, which voids their tickets.
    abort_count: u64,
    last_activity: Instant,
    /// When the VM last began to run. That follows each freeze, and so each abort of open requests.
    run_start: Instant,
    /// When its latest migration was aborted or restarted.
    migration_end: Instant,
    background: BackgroundWork,
}

impl VmMachine {
    /// Creates the machine of a VM that the driver listed (`was_listed`) or an assignment names.
    pub fn new(key: VmKey, was_listed: bool, now: Instant) -> Self {
        Self {
            key,
            assignment: None,
            process: Process::Unchecked,
            was_listed,
            was_found: false,
            was_started: false,
            archive_wait_start: None,
            is_exit_unverified: false,
            awaits_freeze: false,
            found_contents: VmContents::Unknown,
            eviction: None,
            upload: None,
            is_recorded_upload_running: false,
            last_stored: None,
            unconfirmed_id: None,
            upload_count: 0,
            checkpoints: Checkpoints::new(now),
            paused_at: None,
            may_have_unrecorded_packs: false,
            upload_failure_count: 0,
            unreadable_captures: UnreadableCaptures::default(),
            unreported: UnreportedSaves::default(),
            damage: Damage::None,
            rewrite_parts: RewriteParts::default(),
            ended_read_backs: EndedReadBacks::default(),
            deferred_drain: None,
            departure_start: None,
            migration: None,
            served_destination: None,
            is_parent_untracked: false,
            reboot_count: 0,
            exit_reason: None,
            open_request_count: 0,
            open_stream_count: 0,
            abort_count: 0,
            last_activity: now,
            migration_end: Instant::default(),
            run_start: now,
            background: BackgroundWork::default(),
        }
    }

    /// Returns the VM's key.
    pub fn key(&self) -> &VmKey {
        &self.key
    }

    /// Returns the latest assignment.
    pub fn assignment(&self) -> Option<&Assignment> {
        self.assignment.as_deref()
    }

    /// Returns the known number of guest reboots since the VM was created.
    pub fn get_reboot_count(&self) -> u64 {
        self.reboot_count
    }

    /// Returns whether an upload is between its start and its record.
    pub fn has_upload_in_flight(&self) -> bool {
        self.upload.is_some()
    }

    /// Returns when the upload in flight started.
    pub fn get_upload_start(&self) -> Option<Instant> {
        self.upload.as_ref().map(|upload| upload.start_time)
    }

    /// Returns a time no later than the oldest unsaved write, or `None` if none is known.
    pub fn get_unsaved_since(&self) -> Option<Instant> {
        self.checkpoints.unsaved_since.filter(|_| self.intent() != Some(Intent::Retire))
    }

    /// Returns whether any guest request is admitted and not finished.
    pub fn has_open_requests(&self) -> bool {
        self.open_request_count > 0
    }

    /// Returns whether the VM's process has verifiably ended, and its files are still kept.
    pub fn has_exited(&self) -> bool {
        self.process == Process::Exited
    }

    /// Returns whether the VM is not retired, and its process is neither found nor known as absent.
    pub fn is_awaiting_find(&self) -> bool {
        self.process == Process::Unchecked && self.intent() != Some(Intent::Retire)
    }

    /// Returns whether the VM is gone from the host.
    pub fn is_destroyed(&self) -> bool {
        self.process == Process::Destroyed
    }

    /// Returns whether a drain has nothing left to wait for: the VM has neither a process nor an upload.
    /// One without an assignment may be about to be adopted after a restore from a backup.
    pub fn has_nothing_to_save(&self) -> bool {
        let is_gone = matches!(self.process, Process::Exited | Process::Absent);
        is_gone && self.upload.is_none()
    }

    fn intent(&self) -> Option<Intent> {
        self.assignment().map(|assignment| assignment.intent)
    }

    /// Applies an assignment that is newer than all earlier ones.
    pub fn assign(&mut self, assignment: Arc<Assignment>, now: Instant) {
        if self.assignment().is_none_or(|previous| previous.resume_index != assignment.resume_index)
        {
            self.last_activity = now;
        }
        self.follow_deferred_drain(&assignment, now);
        self.follow_migration(&assignment, now);
        self.apply_saved_snapshot(&assignment);
        let is_new_epoch =
            self.assignment().is_some_and(|previous| previous.epoch != assignment.epoch);
        if is_new_epoch
            && matches!(self.process, Process::Alive(state) if state != RunState::Frozen)
        {
            self.awaits_freeze = true;
        }
        match assignment.intent {
            Intent::Serve { .. } => {
                (self.eviction, self.paused_at) = (None, None);
                self.unreadable_captures = UnreadableCaptures::default();
                if !assignment.is_drain {
                    self.checkpoints.reset_precopy();
                }
            }
            Intent::Hold | Intent::Retire => self.abort_requests(),
            Intent::Restore | Intent::Evict { .. } => {}
        }
        let eviction_epoch = self.get_eviction_epoch();
        self.assignment = Some(assignment);
        if self.get_eviction_epoch() != eviction_epoch {
            self.reset_read_backs();
            if let Some(upload) = &mut self.upload {
                upload.is_from_earlier_eviction_epoch =
                    !is_bug_planted("r2_capture_stays_final_after_run");
            }
        }
    }

    /// Applies the result of an action, or an event of the VM.
    pub fn observe(&mut self, observation: Observation, now: Instant) {
        match observation {
            Observation::Located => (self.was_found, self.awaits_freeze) = (true, true),
            Observation::Found { is_frozen, contents } => {
                self.found_contents = contents;
                self.was_found = true;
                self.may_have_unrecorded_packs = true;
                self.checkpoints.record_adoption(now);
                // An earlier agent's `Freeze` or `Run` may have been cut off, so freeze it again.
                self.process = Process::Alive(RunState::Unknown);
                if is_frozen && matches!(self.intent(), Some(Intent::Evict { .. })) {
                    self.eviction = Some(Eviction::Accepted { grace_deadline: now });
                }
            }
            Observation::NotFound if is_bug_planted("r12_absence_is_exit") => {
                self.process = Process::Exited
            }
            Observation::NotFound => self.process = Process::Absent,
            Observation::Restored => {
                self.process = Process::Alive(RunState::Frozen);
                self.checkpoints.restart(now);
            }
            Observation::UnsavedWritesReceived(ages) => self.checkpoints.inherit_writes(ages, now),
            Observation::RestoreFailed(failure) => self.process = Process::RestoreFailed(failure),
            Observation::Running(period) => {
                if !is_bug_planted("r42_outage_counts_as_idle") {
                    self.run_start = now;
                }
                self.set_run_state(RunState::Running(period));
            }
            Observation::Frozen => {
                self.awaits_freeze = false;
                // A frozen VM is not measured.
                self.checkpoints.mark_unsaved();
                self.set_run_state(RunState::Frozen);
            }
            Observation::DirtySizes(sizes) => self.checkpoints.record_measurement(sizes, now),
            Observation::RewritePartCaptured { is_last } => self.record_rewrite_part(is_last),
            Observation::Captured { is_incremental } => self.record_capture(is_incremental),
            Observation::Uploaded(manifest) => {
                self.background.is_persisted_upload_stale = true;
                self.upload_failure_count = 0;
                self.unreadable_captures = UnreadableCaptures::default();
                if let Some(upload) = &mut self.upload {
                    upload.manifest = Some(manifest);
                    self.last_stored = Some(upload.clone());
                }
            }
            Observation::UploadFailed => {
                self.end_upload();
                self.upload_failure_count = self.upload_failure_count.saturating_add(1);
            }
            Observation::UnreportedSaveEnded => self.unreported.is_in_flight = false,
            Observation::CaptureLacksPages => self.is_parent_untracked = true,
            Observation::CaptureUnreadable => self.unreadable_captures.add_capture(now),
            Observation::CaptureFailed => self.record_capture_failure(now),
            Observation::DamageFound => self.record_damage(),
            Observation::ReadBackEnded(plan) => self.record_read_back(plan),
            Observation::Rebooted(count) => {
                // The report can follow the end of an upload that has captured the new boot.
                self.background.is_persisted_upload_stale |= count > self.reboot_count;
                self.reboot_count = self.reboot_count.max(count);
            }
            Observation::ExitReason(reason) => self.exit_reason = Some(reason),
            Observation::WorkStopped => {
                self.is_recorded_upload_running = false;
                (self.served_destination, self.unreported.is_in_flight) = (None, false);
                self.background.is_checking_upload = false;
                self.end_upload();
                if self.process == Process::Restoring {
                    self.process = Process::Absent;
                }
            }
            Observation::Exited | Observation::MachineRebooted => {
                self.is_exit_unverified = observation == Observation::MachineRebooted;
                self.was_found |= !self.is_exit_unverified;
                self.process = Process::Exited;
                self.abort_requests();
                self.recover_stored_snapshot();
            }
            Observation::EarlierUpload(stored) => self.adopt_stored_snapshot(stored, now),
            Observation::EarlierUploadChecked { is_present } => {
                self.record_upload_check(is_present)
            }
            Observation::StoreReplaced => self.record_store_replacement(),
            Observation::Destroyed { is_exit_verified } => {
                self.was_found |= is_exit_verified;
                self.process = Process::Destroyed;
            }
        }
    }

    fn set_run_state(&mut self, run_state: RunState) {
        if let Process::Alive(current) = &mut self.process {
            *current = run_state;
        }
    }

    fn is_eviction_accepted(&self) -> bool {
        matches!(self.eviction, Some(Eviction::Accepted { .. }))
    }

    /// Returns the assignment if it puts the VM under this incarnation's lease.
    fn get_leased_assignment(&self, host: &HostView) -> Option<&Assignment> {
        self.assignment().filter(|assignment| {
            assignment.incarnation == host.incarnation
                && match assignment.intent {
                    Intent::Serve { .. } | Intent::Evict { .. } => true,
                    Intent::Restore => is_bug_planted("r3_runs_before_activation"),
                    Intent::Hold | Intent::Retire => false,
                }
        })
    }

    /// Returns whether the VM runs under a leased assignment and a valid lease.
    fn is_running(&self, host: &HostView) -> bool {
        let period = host.lease.valid_period(host.now);
        self.get_leased_assignment(host).is_some()
            && !self.awaits_freeze
            && !self.is_awaiting_archive(host)
            && period
                .is_some_and(|period| self.process == Process::Alive(RunState::Running(period)))
    }

    /// Returns when the VM becomes idle, or `None` while a request is open. Only the time in which a
    /// client could have used the VM counts (R42).
    fn get_idle_deadline(&self, host: &HostView) -> Option<Instant> {
        let (mut start, mut min_deadline) =
            (self.last_activity.max(self.run_start), Instant::default());
        if self.assignment().is_some_and(|assignment| assignment.deletes_on_timeout)
            && !is_bug_planted("r42_outage_counts_as_idle")
        {
            let is_usable = self.is_running(host) && !self.is_closed_for_migration();
            start = if is_usable {
                start.max(host.lease.get_contact_start(host.now)).max(self.migration_end)
            } else {
                host.now
            };
            min_deadline = host.lease.get_retry_deadline(host.now);
        }
        (self.open_request_count == 0)
            .then(|| (start + self.get_idle_timeout(host)).max(min_deadline))
    }

    /// Returns the session's idle timeout, or else the cluster's.
    pub fn get_idle_timeout(&self, host: &HostView) -> Duration {
        self.assignment().and_then(|it| it.idle_timeout).unwrap_or(host.idle_timeout)
    }

    fn is_idle(&self, host: &HostView) -> bool {
        self.get_idle_deadline(host).is_some_and(|deadline| deadline <= host.now)
    }
}
