//! Recording the snapshot that a lost VM's host has stored while it could not get one recorded (R23).
//!
//! Only a resume with [`ResumePlan::RollBack`] gives up the writes of such a VM. Its proposer first looks for that
//! snapshot, or else sets [`ResumeOptions::lacks_unreported_lookup`].

use std::sync::Arc;

use sandplane_encoding::Numbered;
use sandplane_testpoint::record_coverage;

use crate::cluster::transaction::Transaction;
use crate::{
    ClusterState, DeadReason, Host, Integrity, Refusal, ResumeOptions, ResumePlan, SavedSnapshot,
    Session, SessionId, SnapshotId, SnapshotRef,
};

/// The hint in which a host names a completely stored snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct UnreportedSnapshot {
    /// The snapshot.
    #[tag(1, required)]
    pub snapshot: SnapshotRef,
    /// The saved snapshot on which the checkpoint `parent_id` builds, or else that checkpoint.
    #[tag(2)]
    pub saved_id: Option<SnapshotId>,
    /// The checkpoint whose record the host awaited. The snapshot is that checkpoint, or builds on it.
    #[tag(3)]
    pub parent_id: Option<SnapshotId>,
    /// Number of guest reboots since the VM was created.
    #[tag(4)]
    pub reboot_count: u64,
    /// When it was stored, by its host's wall clock. It is for display.
    #[tag(5)]
    pub unix_millis: i64,
    /// Whether a rewrite was required or incomplete, so that the snapshot must be verified.
    #[tag(6)]
    pub may_inherit_damage: bool,
}

/// The unreported snapshot that a coordinator looks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnreportedLookup {
    /// The checkpoint whose record the host awaited, which keeps the session from being dead. The later snapshots stay
    /// recordable, and a VM that returns need not rewrite its pages.
    AwaitedCheckpoint,
    /// The newest one, for a rollback that has consent.
    Newest,
}

impl ClusterState {
    /// Returns whether `session` has lost its VM, and a later snapshot could still be recorded. The search of a
    /// recovery finds that snapshot by itself.
    fn may_have_unreported_snapshot(&self, session: &Session) -> bool {
        let has_lost_vm =
            session.activated.is_some() || session.has_lost_vm || session.is_unverified;
        self.has_version6_rules()
            && has_lost_vm
            && !session.has_leased_vm()
            && session.starting.is_none()
            && session.deleted_at_epoch.is_none()
            && !session.needs_search()
    }

    /// Returns the lookup that must precede a resume of `session` with `options`.
    pub fn get_unreported_lookup(
        &self,
        session: &Session,
        options: &ResumeOptions,
    ) -> Option<UnreportedLookup> {
        if !self.may_have_unreported_snapshot(session) {
            return None;
        }
        match self.plan_resume(session, options, None) {
            Ok(ResumePlan::RollBack) | Err(Refusal::NothingSaved) => Some(UnreportedLookup::Newest),
            Err(Refusal::Dead(DeadReason::HostLost)) => Some(UnreportedLookup::AwaitedCheckpoint),
            _ => None,
        }
    }

    /// Returns whether a resume with `options` would give up a VM without the lookup of its unreported snapshots.
    pub(crate) fn is_unreported_lookup_missing(
        &self,
        session: &Session,
        options: &ResumeOptions,
    ) -> bool {
        options.lacks_unreported_lookup
            && self.get_unreported_lookup(session, options) == Some(UnreportedLookup::Newest)
    }

    /// Returns the sessions without a saved snapshot whose VMs on `host` have lost their lease.
    pub fn list_unsaved_lost_sessions(&self, host: &Host) -> Vec<SessionId> {
        let mut ids = host.list_session_ids(None);
        ids.retain(|id| {
            self.get_session(id).is_some_and(|session| {
                session.saved.is_none()
                    && session.activated.as_ref().is_some_and(|vm| vm.placement.host == host.id)
                    && !session.is_vm_unsavable()
                    && self.may_have_unreported_snapshot(&session)
            })
        });
        ids
    }

    /// Returns whether `hint` names a successor of the saved snapshot of `session`.
    pub fn can_record_unreported_snapshot(
        &self,
        session: &Session,
        hint: &UnreportedSnapshot,
    ) -> bool {
        let saved_id = session.saved_id();
        self.may_have_unreported_snapshot(session)
            && !session.has_epoch_alarm()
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
            let state = &transaction.state;
            // The copy of a sealed bucket may lack the snapshot.
            let is_recordable = state.get_seal_index().is_none()
                && !state.is_log_lost()
                && state.can_record_unreported_snapshot(session, &hint);
            let id = hint.snapshot.get_id_in(id).filter(|_| is_recordable);
            let id = id.ok_or(Refusal::StaleObservation)?;
            record_coverage("unreported_snapshot_recorded");
            // The snapshot can inherit the damage, so it keeps the mark until its own verification.
            let has_suspect_parent = session.has_suspect_parent() || hint.may_inherit_damage;
            let integrity = match session.saved() {
                Some(parent) if parent.is_corrupt() => Integrity::Corrupt,
                _ => Integrity::Intact,
            };
            session.saved = Some(Arc::new(SavedSnapshot {
                id,
                snapshot: hint.snapshot,
                unix_millis: hint.unix_millis,
                covered_index: session.saved().map(|it| it.covered_index).unwrap_or_default(),
                integrity,
            }));
            if has_suspect_parent {
                session.request_verification(transaction.index());
            }
            // After a migration, the count is that of the source, which has reported its reboots.
            if session.activated.as_ref().is_none_or(|vm| vm.placement.vm == id.vm) {
                session.record_reboots(hint.reboot_count);
            }
            Ok(())
        })
    }
}
