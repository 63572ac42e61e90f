//! Noticing that the replicas have lost committed commands.
//!
//! Any record may then be stale, so a recovery begins. Before version 5 the cluster only stopped.

use sandplane_encoding::Numbered;
use sandplane_testpoint::is_bug_planted;

use crate::cluster::transaction::Transaction;
use crate::{
    ClusterState, Command, DeadReason, HostId, Incarnation, LogIndex, RecoveryCommand, Refusal,
    Session, SessionId, SnapshotId,
};

/// Marks where the log ended in a joint restart, until it has been compared with the archive. Raft may
/// compact the entries that this comparison needs. No later entry is archived meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Numbered)]
pub struct DeferredComparison {
    /// The index of [`RecoveryCommand::DeferComparison`].
    #[tag(1)]
    pub index: LogIndex,
    /// No entry between this index and `index` is a command.
    #[tag(2)]
    last_command_index: LogIndex,
}

impl DeferredComparison {
    /// Returns whether an archive that ends at `end_index` has a command that the log lacks. Only a base
    /// can end at an entry that is no command.
    pub fn detect_loss(self, end_index: LogIndex, is_base_index: bool) -> bool {
        end_index >= self.index || (end_index > self.last_command_index && !is_base_index)
    }
}

impl ClusterState {
    /// Returns whether a host or the store has shown that the log lacks committed commands.
    pub fn is_log_lost(&self) -> bool {
        self.recovery.lost_log_index.is_some()
    }

    /// Returns the comparison for which the archive's writers wait.
    pub fn get_deferred_comparison(&self) -> Option<DeferredComparison> {
        self.recovery.deferred_comparison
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

    pub(crate) fn defer_comparison(
        &mut self,
        applied_index: LogIndex,
        last_command_index: LogIndex,
    ) {
        let index = self.index();
        // An entry that the proposer has not read may be a command.
        let last_command_index =
            if applied_index.next() == index { last_command_index } else { index };
        self.state
            .recovery
            .deferred_comparison
            .get_or_insert(DeferredComparison { index, last_command_index });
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
