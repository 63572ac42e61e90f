//! Noticing that the replicas have lost committed commands.
//!
//! Any record may then be stale, so a recovery begins. Before version 5 the cluster only stopped.

use sandplane_testpoint::is_bug_planted;

use crate::cluster::transaction::Transaction;
use crate::{
    ClusterState, Command, DeadReason, HostId, Incarnation, LogIndex, RecoveryCommand, Refusal,
    Session, SessionId, SnapshotId,
};

impl ClusterState {
    /// Returns whether a host or the store has shown that the log lacks committed commands.
    pub fn is_log_lost(&self) -> bool {
        self.recovery.lost_log_index.is_some()
    }

    /// Returns the index of [`RecoveryCommand::DeferComparison`], unless the archive is known to have a
    /// later command of this log. Any later command that it has is then one that the log has lost.
    pub fn get_uncompared_index(&self) -> Option<LogIndex> {
        self.recovery.uncompared_index.filter(|&index| self.get_confirmed_archive_index() <= index)
    }

    /// Returns the value to which the latest restore raised the counters, or 0.
    pub fn get_counter_floor(&self) -> u64 {
        self.counter_floor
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
        let is_new = !self.is_log_lost()
            && !self.is_refusing_hosts()
            && !self.is_incarnation_before_restore(incarnation);
        (is_ahead && is_new && !is_bug_planted("r14_lost_log_is_ignored"))
            .then_some(Command::Recovery(RecoveryCommand::RecordLostLog(self.counter_floor)))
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
        if self.state.has_version5_rules() {
            self.state.start_replay();
        }
        Ok(())
    }
}
