//! Checks between the restore of a backup and a client's acceptance of each recovered session.

use bytes::Bytes;
use sandplane_coordinator::decode_backup;
use sandplane_lifecycle::{ClusterId, DeadReason, Epoch, Session};

use super::commands::check_clean_idle;
use super::truth::SessionTruth;
use super::vms::check_running_vms;
use super::{Finding, Monitor, MonitorState, require};

/// What the lost cluster had last committed about a session.
#[derive(Clone, Copy)]
pub(crate) struct LostRecord {
    epoch: Epoch,
    is_deleted: bool,
}

impl Monitor {
    /// Replaces the committed state with `backup`. No replica may be running.
    pub(crate) fn restore_backup(&self, backup: Bytes) {
        let mut state = self.state.lock();
        let MonitorState { committed, sessions, .. } = &mut *state;
        for (id, truth) in sessions {
            let Some(record) = committed.get_record(id) else { continue };
            let is_deleted = record.dead_reason() == Some(DeadReason::Deleted);
            truth.lost_record = Some(LostRecord { epoch: record.epoch(), is_deleted });
            // A first VM that was activated but never started has nothing to save.
            for vm in truth.vms.values_mut() {
                vm.is_discarded |= truth.saved.is_none() && vm.answered_sequence == 0;
            }
        }
        *committed = decode_backup(&backup).expect("a coordinator exported the backup");
        committed.mark_restored();
        state.backup = Some(backup);
    }

    /// Checks a session once the store has been searched. `record` is `None` if it was not found.
    pub(super) fn check_recovered_session(
        &self,
        cluster: &ClusterId,
        truth: &mut SessionTruth,
        record: Option<&Session>,
    ) -> Result<(), Finding> {
        check_running_vms(truth, record)?;
        let Some(lost) = truth.lost_record.filter(|lost| !lost.is_deleted) else { return Ok(()) };
        let Some(record) = record else {
            require!(truth.saved.is_none(), P1, "saved_session_lost", "it was not recovered");
            return Ok(());
        };
        let (epoch, lost_epoch) = (record.epoch(), lost.epoch);
        require!(epoch > lost_epoch, P3, "epoch_reissued", "{epoch} is not above {lost_epoch}");
        self.check_saved_snapshot(cluster, truth, record)?;
        check_clean_idle(truth, record)
    }
}

impl SessionTruth {
    /// Returns whether the lost cluster deleted the session, which a restore can undo.
    pub(crate) fn was_deleted_before_restore(&self) -> bool {
        self.lost_record.is_some_and(|lost| lost.is_deleted)
    }
}
