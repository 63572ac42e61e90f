//! Stopping a cluster whose replicas have lost committed commands.
//!
//! Any record may then be stale: an idle session may have a newer snapshot, and a starting VM may have
//! run. So until a restore no VM starts, runs or is retired, and no object is collected.

use std::sync::Arc;

use sandplane_testpoint::is_bug_planted;

use crate::cluster::transaction::Transaction;
use crate::{
    ClusterState, Command, DeadReason, Host, HostId, Incarnation, LogIndex, RecoveryCommand,
    RecoveryPhase, Refusal, Session, SessionId, SnapshotId, VmId,
};

impl ClusterState {
    /// Returns whether a host or the store has shown that the log lacks committed commands.
    pub fn is_log_lost(&self) -> bool {
        self.recovery.lost_log_index.is_some()
    }

    /// Returns the value to which the latest restore raised the counters, or 0.
    pub fn get_counter_floor(&self) -> u64 {
        self.counter_floor
    }

    /// Returns whether `host`'s current incarnation may follow assignments that the log has lost.
    pub fn is_registered_before_log_loss(&self, host: &Host) -> bool {
        Some(host.lease_index) < self.recovery.lost_log_index
    }

    /// Returns the command to commit if an agent has an `incarnation` or an `applied_index` that this
    /// state, which must be linearizable, never issued.
    pub fn detect_lost_log(
        &self,
        id: &HostId,
        incarnation: Incarnation,
        applied_index: LogIndex,
    ) -> Option<Command> {
        let is_ahead = self.get_host(id).is_none_or(|host| {
            (incarnation, applied_index) > (host.incarnation, host.assignment_index)
        });
        let is_new = !self.is_log_lost() && !self.is_incarnation_before_restore(incarnation);
        (is_ahead && is_new && !is_bug_planted("r14_lost_log_is_ignored"))
            .then_some(Command::Recovery(RecoveryCommand::RecordLostLog(self.counter_floor)))
    }

    /// Returns the command to commit if this state never assigned `vm` of session `id`, which an object
    /// in the store names. The state must have been read linearizably after that object.
    pub fn detect_unissued_vm(&self, id: &SessionId, vm: VmId) -> Option<Command> {
        let record = self.get_record(id);
        let epoch = record.map(|it| it.epoch.max(it.alarm_epoch.unwrap_or_default()));
        // A record that is not visible may replace a removed one.
        let removed_epoch = self.get_session(id).is_none().then_some(self.removals.max_epoch);
        let max_epoch = epoch.max(removed_epoch).unwrap_or_default().0.max(self.counter_floor);
        (vm.0 > max_epoch && !self.is_log_lost() && self.recovery_phase.is_none())
            .then_some(Command::Recovery(RecoveryCommand::RecordLostLog(self.counter_floor)))
    }

    /// Like [`Self::detect_unissued_vm`], for a `vm` that its host was told to run. This state must
    /// have activated it too.
    pub fn detect_unactivated_vm(&self, id: &SessionId, vm: VmId) -> Option<Command> {
        let is_starting = |session: Arc<Session>| {
            session.starting.as_ref().is_some_and(|starting| starting.placement.vm == vm)
        };
        let is_lost = self.get_record(id).is_some_and(is_starting)
            && !self.is_log_lost()
            && self.recovery_phase.is_none();
        is_lost
            .then_some(Command::Recovery(RecoveryCommand::RecordLostLog(self.counter_floor)))
            .or_else(|| self.detect_unissued_vm(id, vm))
    }

    /// Returns the command to commit if session `id` exists, although a cluster with `counter_floor` has
    /// stored its delete. The state must have been read linearizably after that tombstone.
    pub fn detect_lost_delete(&self, id: &SessionId, counter_floor: u64) -> Option<Command> {
        let is_live = self.get_session(id).is_some_and(|it| it.deleted_at_epoch.is_none());
        (is_live
            && counter_floor == self.counter_floor
            && !self.is_log_lost()
            && self.recovery_phase.is_none())
        .then_some(Command::Recovery(RecoveryCommand::RecordLostLog(self.counter_floor)))
    }

    /// Refuses all but what hosts need to register and to raise their sessions' alarms.
    pub(crate) fn is_refused_after_log_loss(&self, command: &Command) -> bool {
        self.is_log_lost()
            && !command.is_allowed_in(Some(RecoveryPhase::Adopting), self.rules_version)
    }
}

impl Session {
    /// Returns whether lost commands may have recorded `capture`, and that is not noted yet. It may also
    /// be an upload that was never reported, so it is no evidence of a loss.
    pub fn is_capture_unrecorded(&self, capture: SnapshotId) -> bool {
        let is_last_vm =
            self.activated.as_ref().map_or(self.has_lost_vm, |vm| vm.placement.vm == capture.vm);
        is_last_vm
            && self.deleted_at_epoch.is_none()
            && self.is_newer_capture(capture)
            && Some(capture) > self.extension().recovery.unrecorded_capture
    }

    /// Returns the noted capture, while it is newer than the saved snapshot and its VM is out of reach.
    /// It never revives a session that is permanently dead: the agent that reported the exit has compared
    /// its log position with the log.
    pub fn get_unrecorded_capture(&self) -> Option<SnapshotId> {
        let is_vm_away = self.is_rollback_required()
            || matches!(
                self.dead_reason(),
                Some(DeadReason::HostLost | DeadReason::SnapshotCorrupt)
            );
        self.extension()
            .recovery
            .unrecorded_capture
            .filter(|&it| is_vm_away && self.is_newer_capture(it))
    }
}

impl Transaction<'_> {
    pub(crate) fn note_unrecorded_capture(
        &mut self,
        id: &SessionId,
        capture: SnapshotId,
    ) -> Result<(), Refusal> {
        self.update_session(id, |_, session| {
            if session.is_capture_unrecorded(capture) {
                session.extension_mut().recovery.unrecorded_capture = Some(capture);
            }
            Ok(())
        })
    }

    pub(crate) fn record_lost_log(&mut self, counter_floor: u64) -> Result<(), Refusal> {
        if counter_floor != self.state.counter_floor {
            return Err(Refusal::StaleObservation);
        }
        let index = self.index();
        self.state.recovery.lost_log_index.get_or_insert(index);
        Ok(())
    }
}
