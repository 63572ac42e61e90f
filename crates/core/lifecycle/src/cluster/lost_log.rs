//! Stopping a cluster whose replicas have lost committed commands.
//!
//! Any record may then be stale: an idle session may have a newer snapshot, and a starting VM may have
//! run. So until a restore no VM starts, runs or is retired, and no object is collected.

use sandplane_testpoint::is_bug_planted;

use super::transaction::Transaction;
use super::{ClusterState, Command, Host, RecoveryPhase, Refusal};
use crate::{HostId, Incarnation, LogIndex};

impl ClusterState {
    /// Returns whether a host has shown that the log lacks committed commands.
    pub fn is_log_lost(&self) -> bool {
        self.version4.lost_log_index.is_some()
    }

    /// Returns the value to which the latest restore raised the counters, or 0.
    pub fn get_counter_floor(&self) -> u64 {
        self.counter_floor
    }

    /// Returns whether `host`'s current incarnation may follow assignments that the log has lost.
    pub fn is_registered_before_log_loss(&self, host: &Host) -> bool {
        Some(host.lease_index) < self.version4.lost_log_index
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
            .then_some(Command::RecordLostLog(self.counter_floor))
    }

    /// Refuses all but what hosts need to register and to raise their sessions' alarms.
    pub(super) fn is_refused_after_log_loss(&self, command: &Command) -> bool {
        self.is_log_lost() && !command.is_allowed_in(Some(RecoveryPhase::Adopting))
    }
}

impl Transaction<'_> {
    pub(super) fn record_lost_log(&mut self, counter_floor: u64) -> Result<(), Refusal> {
        if counter_floor != self.state.counter_floor {
            return Err(Refusal::StaleObservation);
        }
        let index = self.index();
        self.state.version4.lost_log_index.get_or_insert(index);
        Ok(())
    }
}
