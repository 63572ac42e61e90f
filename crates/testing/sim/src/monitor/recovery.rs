//! Checks between the restore of a backup and a client's acceptance of each recovered session.

use std::sync::Arc;

use bytes::Bytes;
use sandplane_coordinator::decode_backup;
use sandplane_lifecycle::{
    ClusterId, ClusterState, DeadReason, Epoch, LeaseState, Session, SessionId, SessionSpec,
    SessionState,
};

use super::commands::check_clean_idle;
use super::truth::{Contents, SessionTruth};
use super::vms::check_running_vms;
use super::{Finding, Monitor, MonitorState, find_activated_vm, require};

/// What the lost clusters had last committed about a session.
#[derive(Clone)]
pub(crate) struct LostRecord {
    epoch: Epoch,
    is_deleted: bool,
    spec: Arc<SessionSpec>,
}

impl Monitor {
    /// Replaces the committed state with `backup`. No replica may be running.
    pub(crate) fn restore_backup(&self, backup: Bytes) {
        let mut state = self.state.lock();
        let MonitorState { committed, sessions, log, .. } = &mut *state;
        for (id, truth) in sessions {
            let Some(record) = committed.get_record(id) else { continue };
            let (epoch, spec) = (record.epoch(), Arc::new(record.spec().clone()));
            let lost =
                truth.lost_record.get_or_insert(LostRecord { epoch, is_deleted: false, spec });
            lost.epoch = lost.epoch.max(epoch);
            lost.is_deleted |= record.dead_reason() == Some(DeadReason::Deleted);
            // A first VM that was activated but never started has nothing to save.
            for vm in truth.vms.values_mut() {
                vm.is_discarded |= truth.saved.is_none() && vm.answered_sequence == 0;
            }
        }
        *committed = decode_backup(&backup).expect("a coordinator exported the backup");
        committed.mark_restored();
        // Two restores of one backup start at the same log index.
        log.clear();
        state.backup = Some(backup);
    }

    /// Notes that a client's delete of `id` has succeeded.
    pub(crate) fn observe_acknowledged_delete(&self, id: &SessionId) {
        self.state.lock().sessions.entry(id.clone()).or_default().is_delete_acknowledged = true;
    }

    /// Checks a session once the store has been searched. `record` is `None` if it was not found.
    pub(super) fn check_recovered_session(
        &self,
        cluster: &ClusterId,
        truth: &mut SessionTruth,
        record: Option<&Session>,
    ) -> Result<(), Finding> {
        check_running_vms(truth, record)?;
        let record = record.filter(|record| record.exists());
        require!(
            !truth.is_delete_acknowledged
                || record.is_none_or(|it| it.dead_reason() == Some(DeadReason::Deleted)),
            P1,
            "deleted_session_revived",
            "the session exists again, although its delete was acknowledged"
        );
        let Some(lost) = truth.lost_record.clone().filter(|lost| !lost.is_deleted) else {
            return Ok(());
        };
        let Some(record) = record else {
            require!(truth.saved.is_none(), P1, "saved_session_lost", "it was not recovered");
            return Ok(());
        };
        let (epoch, lost_epoch) = (record.epoch(), lost.epoch);
        require!(epoch > lost_epoch, P3, "epoch_reissued", "{epoch} is not above {lost_epoch}");
        // A manifest that read as damaged is checked once it has been read.
        if record.saved().is_some_and(|saved| saved.snapshot.manifest.is_truncated()) {
            return Ok(());
        }
        let has_contents = record.saved().is_some() || find_activated_vm(record).is_some();
        require!(
            !has_contents
                || record.dead_reason() == Some(DeadReason::Deleted)
                || *record.spec() == *lost.spec,
            P1,
            "session_parameters_lost",
            "the session was recovered with {:?}, but had {:?}",
            record.spec(),
            lost.spec
        );
        self.check_saved_snapshot(cluster, truth, record)?;
        check_clean_idle(truth, record)
    }
}

impl SessionTruth {
    /// Returns whether a lost cluster deleted the session. A restore undoes that only if the
    /// tombstone was not written.
    pub(crate) fn was_deleted_before_restore(&self) -> bool {
        self.lost_record.as_ref().is_some_and(|lost| lost.is_deleted)
    }

    /// Follows a client's acceptance of the recovered session, which changed `previous` to `record`.
    /// It must not give up the latest VM while that VM's host holds a lease in `state`.
    pub(super) fn observe_acceptance(
        &mut self,
        state: &ClusterState,
        previous: &Session,
        record: &Session,
    ) -> Result<(), Finding> {
        let is_active = record.state() == SessionState::Active;
        if self.lost_record.is_none() {
            return Ok(());
        }
        let is_accepted = previous.is_rollback_required()
            && (is_active || record.state() == SessionState::Resuming);
        let adopted_id = find_activated_vm(record).filter(|_| is_accepted && is_active);
        let given_up_vm = self.get_activated_vm().filter(|vm| {
            let host = state.hosts().find(|it| it.id().as_str() == format!("host-{}", vm.host));
            let saved_contents = self.saved.as_ref().map(|saved| saved.contents);
            is_accepted
                && adopted_id != Some(vm.key.vm)
                && find_activated_vm(previous) != Some(vm.key.vm)
                && !(vm.is_discarded || vm.is_hidden || vm.answered_sequence == 0)
                && host.is_some_and(|host| host.lease().state < LeaseState::Expired)
                && vm.process.as_ref().is_some_and(|it| Some(Contents::read(it)) != saved_contents)
        });
        require!(
            given_up_vm.is_none(),
            P5,
            "surviving_vm_given_up",
            "a rollback was accepted before VM {:?} was adopted, although its host holds a lease",
            self.activated_id
        );
        if let Some(id) = adopted_id {
            if self.activated_id.replace(id) != Some(id) {
                self.base = None;
            }
            self.vms.iter_mut().for_each(|(other, vm)| vm.is_discarded = *other != id);
        }
        if adopted_id.is_some() || (is_active && previous.state() == SessionState::Resuming) {
            self.lost_record = None;
        }
        Ok(())
    }
}
