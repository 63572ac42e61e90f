//! The source's side of a migration (R33, R34).
//!
//! Once admission is closed, only an assignment without the migration lets the VM run again. That
//! assignment proves that the destination can never be activated.
//!
//! The transfer needs a fixed saved snapshot, and the driver has one capture at a time. A checkpoint that
//! `max_unsaved_age` requires therefore precedes or interrupts the transfer (R23), and its record restarts the
//! migration with another destination VM. Only a checkpoint that is too slow for its deadline yields to the transfer.

use std::time::Duration;

use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::{Action, HostView, Process, ReadBackPlan, RunState, UnsavedAges, VmMachine};
use crate::{Assignment, Instant, VmEvent, VmId};

/// Limit on the time without a transfer while the VM serves.
const PRECOPY_STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Limit on the time without a transfer while admission is closed.
const FREEZE_STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A migration is aborted once checkpoints have replaced this many snapshots that it has read back.
const MAX_REPLACED_BASES: usize = 8;
/// A drain migrates a VM that had a request within this time or since its last save, and evicts any other.
const BUSY_PERIOD: Duration = Duration::from_secs(30);
/// A busy VM waits this long for a destination. Its eviction would free no slot, since its next request takes one.
const DESTINATION_TIMEOUT: Duration = Duration::from_secs(15);

/// The migration of which the VM is the source.
#[derive(Debug)]
pub(super) struct OutgoingMigration {
    destination: VmId,
    phase: Phase,
    progress_time: Instant,
    /// How long the transfer had made no progress when a checkpoint interrupted it.
    stall_duration: Duration,
    /// See [`VmMachine::get_checkpoint_wait_end`].
    checkpoint_wait_end: Option<Instant>,
    /// Set once admission is closed, to the time until which open requests may finish.
    pub(super) grace_deadline: Option<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// The source has not acted on the migration yet.
    Assigned,
    /// The source reads back or replaces its saved snapshot.
    Preparing,
    /// The source serves the destination's requests until a checkpoint is due.
    Transferring,
}

impl VmMachine {
    pub(super) fn follow_migration(&mut self, assignment: &Assignment, now: Instant) {
        self.departure_start =
            assignment.is_departure_requested.then(|| self.departure_start.unwrap_or(now));
        let destination = assignment.get_migration_destination();
        if self.get_migration_destination() != destination {
            if self.is_closed_for_migration() && assignment.intent != crate::Intent::Retire {
                record_coverage("frozen_migration_aborted");
            }
            if self.migration.is_some() {
                self.migration_end = now;
            }
            // The packs that were verified before a restart stay verified.
            let is_restart = self.is_preparing_migration()
                && destination.is_some()
                && self
                    .upload
                    .as_ref()
                    .is_some_and(|upload| Some(upload.id) == assignment.saved_id());
            if !is_restart {
                self.reset_read_backs();
            }
            let previous = self.migration.take().filter(|_| is_restart);
            self.migration = destination.map(|destination| OutgoingMigration {
                destination,
                phase: Phase::Assigned,
                progress_time: now,
                stall_duration: previous.as_ref().map(|it| it.stall_duration).unwrap_or_default(),
                // After a checkpoint that has missed its deadline, the next one is already due.
                checkpoint_wait_end: previous
                    .and_then(|previous| previous.checkpoint_wait_end)
                    .filter(|&time| time <= now),
                grace_deadline: None,
            });
        }
    }

    /// Returns the VM to which this one migrates.
    pub fn get_migration_destination(&self) -> Option<VmId> {
        self.migration.as_ref().map(|migration| migration.destination)
    }

    /// Returns whether admission is closed for the last round of a migration.
    pub fn is_closed_for_migration(&self) -> bool {
        self.migration.as_ref().is_some_and(|migration| migration.grace_deadline.is_some())
    }

    fn find_migration(&mut self, destination: VmId) -> Option<&mut OutgoingMigration> {
        self.migration.as_mut().filter(|migration| migration.destination == destination)
    }

    /// Records that `destination` has received data.
    pub fn record_migration_progress(&mut self, destination: VmId, now: Instant) {
        let Some(migration) = self.find_migration(destination) else { return };
        migration.progress_time = now;
        if is_bug_planted("r34_source_thaws_without_abort") {
            migration.grace_deadline = None;
        }
    }

    /// Records that a read-back has verified another pack. A migration waits for that only while the VM is saved.
    pub fn record_read_back_progress(&mut self, now: Instant) {
        if let Some(migration) = self.migration.as_mut().filter(|it| it.phase == Phase::Preparing) {
            migration.progress_time = now;
        }
    }

    /// Returns whether the pages that the VM shares with its saved snapshot are pinned or were read
    /// back (R30). The destination does not receive those.
    pub fn is_migration_base_verified(&self) -> bool {
        self.migration.as_ref().is_some_and(|migration| migration.phase == Phase::Transferring)
            && self.get_read_back_plan().is_none()
            && self.assignment().is_some_and(|assignment| !self.is_rewrite_required(assignment))
    }

    /// Closes admission for the last round of the migration to `destination`.
    pub fn close_for_migration(&mut self, destination: VmId, host: &HostView) {
        let Some(migration) = self.find_migration(destination) else { return };
        if host.now
            <= *migration.grace_deadline.get_or_insert(host.now + host.eviction_grace_period)
        {
            migration.progress_time = host.now;
        }
    }

    /// Returns the ages of the VM's unsaved writes once it is frozen for the migration to `destination`.
    pub fn get_handover(&self, destination: VmId, host: &HostView) -> Option<UnsavedAges> {
        let assignment = self.get_leased_assignment(host)?;
        let is_frozen = self.process == Process::Alive(RunState::Frozen);
        let is_ready = self.get_migration_destination() == Some(destination)
            && self.is_closed_for_migration()
            && is_frozen
            && self.is_migration_base_verified()
            && self.reboot_count <= assignment.vm_reboot_count;
        is_ready.then(|| self.compute_unsaved_ages(host))
    }

    /// Returns the time at which the migration counts as stalled.
    pub(super) fn get_migration_deadline(&self) -> Option<Instant> {
        let migration = self.migration.as_ref()?;
        Some(match migration.grace_deadline {
            Some(_) if is_bug_planted("r34_freeze_has_no_deadline") => return None,
            Some(_) => migration.progress_time + FREEZE_STALL_TIMEOUT,
            None if migration.phase == Phase::Transferring => {
                migration.progress_time + PRECOPY_STALL_TIMEOUT
            }
            None => {
                migration.progress_time.max(migration.checkpoint_wait_end.unwrap_or_default())
                    + PRECOPY_STALL_TIMEOUT
            }
        })
    }

    /// Returns the time until which the transfer waits for the due checkpoint.
    pub(super) fn get_checkpoint_wait_end(&self) -> Option<Instant> {
        self.migration.as_ref()?.checkpoint_wait_end
    }

    /// Returns whether the source may store a snapshot, on top of which its migration then restarts.
    pub(super) fn is_preparing_migration(&self) -> bool {
        self.migration.as_ref().is_some_and(|migration| migration.phase == Phase::Preparing)
    }

    /// Returns the action that replaces the VM's uploads while it migrates, or `None` while they continue.
    pub(super) fn next_migration_action(
        &mut self,
        assignment: &Assignment,
        host: &HostView,
    ) -> Option<Action> {
        let destination = self.get_migration_destination()?;
        self.update_migration_phase(assignment, host);
        if self.is_preparing_migration() {
            return self.served_destination.map(|_| Action::StopWork);
        }
        Some(if self.upload.is_some() {
            Action::StopWork
        } else if self.served_destination.replace(destination).is_none() {
            Action::ServeMigration(destination, assignment.saved_id())
        } else {
            Action::Wait(None)
        })
    }

    /// Lets the transfer run while its base is verified and no checkpoint is waiting. Nothing interrupts the last round.
    fn update_migration_phase(&mut self, assignment: &Assignment, host: &HostView) {
        let upload_deadline = self
            .get_upload_time_limit(host)
            .filter(|_| !is_bug_planted("r23_migrations_cancel_checkpoints"));
        let is_base_pending = self.is_rewrite_required(assignment)
            || assignment.parent().is_some_and(|parent| self.is_parent_unread(parent));
        let Some(migration) = self.migration.as_mut().filter(|it| it.grace_deadline.is_none())
        else {
            return;
        };
        migration.checkpoint_wait_end =
            upload_deadline.map(|time| migration.checkpoint_wait_end.unwrap_or(time));
        // Without the coordinators the migration cannot end, so it does not stop the unreported saves.
        let is_cut_off = !host.lease.has_contact(host.now)
            && !is_bug_planted("r23_migration_stops_unreported_saves");
        let awaits_checkpoint =
            migration.checkpoint_wait_end.is_some_and(|time| host.now < time || is_cut_off);
        let is_waiting = (is_base_pending || awaits_checkpoint)
            && host.has_version6_rules
            && !(is_base_pending && is_bug_planted("r23_migration_read_back_suspends_age"));
        let phase = if is_waiting { Phase::Preparing } else { Phase::Transferring };
        match (std::mem::replace(&mut migration.phase, phase), phase) {
            (Phase::Transferring, Phase::Preparing) => {
                record_coverage("checkpoint_interrupted_transfer");
                migration.stall_duration = host.now - migration.progress_time;
                migration.progress_time = host.now;
            }
            (Phase::Assigned | Phase::Preparing, Phase::Transferring) => {
                migration.progress_time = host.now.saturating_sub(migration.stall_duration);
            }
            _ => {}
        }
    }

    /// A checkpoint can replace the parent during its first read-backs, so only the last one decides about damage.
    pub(super) fn get_migration_read_back_plan(&self) -> Option<ReadBackPlan> {
        let snapshot = self.assignment()?.parent()?.clone();
        let is_final = self.migration.as_ref()?.phase == Phase::Transferring;
        let is_needed = match is_final {
            true => !self.has_read_back(&snapshot) && !is_bug_planted("r34_source_skips_read_back"),
            false => self.is_parent_unread(&snapshot),
        };
        is_needed.then_some(ReadBackPlan {
            snapshot,
            is_final,
            interrupted_upload: None,
            includes_own_packs: true,
        })
    }

    pub(super) fn get_migration_event(
        &self,
        assignment: &Assignment,
        host: &HostView,
    ) -> Option<VmEvent> {
        let Some(destination) = self.get_migration_destination() else {
            let is_busy = self.has_open_requests()
                || host.now < self.last_activity + BUSY_PERIOD
                || self.checkpoints.has_unsaved_requests;
            let is_busy = is_busy && self.process != Process::Exited;
            let may_wait = host.has_version6_rules
                && self.departure_start.is_some_and(|time| host.now < time + DESTINATION_TIMEOUT);
            let event = VmEvent::Departing { is_busy, has_fast_uploads: false, may_wait };
            return assignment.is_departure_requested.then_some(event);
        };
        let is_stalled = self.process == Process::Exited
            || self.get_migration_deadline().is_some_and(|deadline| deadline <= host.now);
        let is_too_slow = self.is_preparing_migration()
            && self.count_replaced_parents(assignment) >= MAX_REPLACED_BASES;
        (is_stalled.then_some(VmEvent::MigrationStalled(destination)))
            .or(is_too_slow.then_some(VmEvent::MigrationTooSlow(destination)))
    }
}
