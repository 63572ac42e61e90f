//! Recording the snapshot that a lost VM's host has stored while it could not reach the coordinators (R23).

use std::sync::Arc;

use sandplane_encoding::Numbered;
use sandplane_testpoint::record_coverage;

use crate::cluster::transaction::Transaction;
use crate::{
    ClusterState, DeadReason, Integrity, Refusal, ResumeOptions, SavedSnapshot, Session, SessionId,
    SnapshotId, SnapshotRef,
};

/// The hint in which a host names a completely stored snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct UnreportedSnapshot {
    /// The snapshot.
    #[tag(1, required)]
    pub snapshot: SnapshotRef,
    /// The saved snapshot that the host knew.
    #[tag(2)]
    pub saved_id: Option<SnapshotId>,
    /// The reported snapshot on top of that, if this one builds on it.
    #[tag(3)]
    pub parent_id: Option<SnapshotId>,
    /// Number of guest reboots since the VM was created.
    #[tag(4)]
    pub reboot_count: u64,
    /// When it was stored, by its host's wall clock. It is for display.
    #[tag(5)]
    pub unix_millis: i64,
}

impl ClusterState {
    /// Returns whether `session` has lost its VM, and a later snapshot of that VM could still be recorded. After a
    /// recovery, its search finds that snapshot.
    fn may_have_unreported_snapshot(&self, session: &Session) -> bool {
        self.has_version6_rules()
            && self.get_seal_index().is_none()
            && !self.is_log_lost()
            && (session.is_rollback_required()
                || session.dead_reason() == Some(DeadReason::HostLost))
            && session.starting.is_none()
            && !(session.is_unverified || session.is_vm_unsavable() || session.has_epoch_alarm())
            && !session.has_suspect_parent()
    }

    /// Returns whether a resume with `options` would give up the writes of an unreported snapshot. A record before that
    /// consent would make a VM that returns rewrite all of its pages.
    pub fn requires_unreported_lookup(&self, session: &Session, options: &ResumeOptions) -> bool {
        self.may_have_unreported_snapshot(session)
            && (session.dead_reason().is_some()
                || self.check_rollback_consent(session, options).is_ok())
    }

    /// Returns whether `hint` names a successor of the saved snapshot of `session`.
    pub fn can_record_unreported_snapshot(
        &self,
        session: &Session,
        hint: &UnreportedSnapshot,
    ) -> bool {
        let saved_id = session.saved_id();
        self.may_have_unreported_snapshot(session)
            && (saved_id == hint.saved_id || (saved_id.is_some() && saved_id == hint.parent_id))
            && hint
                .snapshot
                .get_id_in(&session.id)
                .is_some_and(|id| session.is_newer_capture(id) && id.vm.0 <= session.epoch.0)
    }
}

impl Transaction<'_> {
    pub(super) fn record_unreported_snapshot(
        &mut self,
        id: &SessionId,
        hint: UnreportedSnapshot,
    ) -> Result<(), Refusal> {
        self.update_session(id, |transaction, session| {
            let id = hint.snapshot.get_id_in(id);
            let Some(id) =
                id.filter(|_| transaction.state.can_record_unreported_snapshot(session, &hint))
            else {
                return Ok(());
            };
            record_coverage("unreported_snapshot_recorded");
            let covered_index =
                session.saved().map(|saved| saved.covered_index).unwrap_or_default();
            let (snapshot, unix_millis, integrity) =
                (hint.snapshot, hint.unix_millis, Integrity::Intact);
            session.saved = Some(Arc::new(SavedSnapshot {
                id,
                snapshot,
                unix_millis,
                covered_index,
                integrity,
            }));
            session.record_reboots(hint.reboot_count);
            Ok(())
        })
    }
}
