//! The facts about a session that no manifest holds until its next capture: its idle timeout, and
//! what its latest rollback has discarded. Only the importer reads them.

use std::time::Duration;

use sandplane_testpoint::is_bug_planted;
use serde::{Deserialize, Serialize};

use crate::cluster::session::transitions::validate_idle_timeout;
use crate::cluster::transaction::Transaction;
use crate::{ClusterState, Epoch, Generation, Incarnation, Session, SessionId, SnapshotId, VmId};

/// A completed rollback. It has discarded each VM below `vm` except `kept_vm`, and their captures after
/// `snapshot`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Rollback {
    /// The VM that it activated, or a bound between all earlier and all later VMs if it activated none.
    vm: VmId,
    snapshot: SnapshotId,
    /// The adopted VM on which the session continued. A discarded VM can have a higher id.
    kept_vm: Option<VmId>,
}

impl Rollback {
    pub(crate) fn has_discarded_vm(self, vm: VmId) -> bool {
        vm < self.vm && Some(vm) != self.kept_vm
    }

    fn has_discarded(self, capture: SnapshotId) -> bool {
        capture > self.snapshot
            && self.has_discarded_vm(capture.vm)
            && !is_bug_planted("r14_discarded_capture_returns")
    }
}

/// The copy of those facts in the object store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordHint {
    /// The session.
    pub session: SessionId,
    /// Tells sessions with the same id apart.
    first_epoch: Epoch,
    idle_timeout_version: Generation,
    idle_timeout: Option<Duration>,
    last_rollback: Option<Rollback>,
}

impl RecordHint {
    /// Returns whether the session's latest rollback has discarded `capture`.
    pub fn is_capture_discarded(&self, capture: SnapshotId) -> bool {
        self.last_rollback.is_some_and(|it| it.has_discarded(capture))
    }

    /// Takes each part of `other` that is later, unless that is the hint of another session.
    pub fn merge_hint(&mut self, other: &Self) {
        if other.first_epoch != self.first_epoch {
            return;
        }
        self.last_rollback = self.last_rollback.max(other.last_rollback);
        if self.idle_timeout_version < other.idle_timeout_version
            && validate_idle_timeout(other.idle_timeout).is_ok()
        {
            self.idle_timeout_version = other.idle_timeout_version;
            self.idle_timeout = other.idle_timeout;
        }
    }

    /// Like [`Self::merge_hint`], but becomes `other` if that is a later hint of another session.
    pub fn merge_or_replace_hint(&mut self, other: &Self) {
        let get_latest_epoch =
            |hint: &Self| hint.last_rollback.map_or(0, |it| it.vm.0).max(hint.first_epoch.0);
        if other.first_epoch != self.first_epoch && get_latest_epoch(other) > get_latest_epoch(self)
        {
            self.clone_from(other);
        }
        self.merge_hint(other);
    }
}

impl Session {
    /// Returns its facts as a hint.
    pub fn to_record_hint(&self) -> RecordHint {
        let extension = self.extension();
        RecordHint {
            session: self.id.clone(),
            first_epoch: self.first_epoch,
            idle_timeout_version: extension.idle_timeout_version,
            idle_timeout: self.idle_timeout,
            last_rollback: extension.recovery.last_rollback,
        }
    }

    /// Returns its hint if its latest rollback continued on its activated VM. A VM that this discarded can
    /// have a higher id, so the importer cannot tell that from the ids.
    pub fn get_rollback_hint(&self) -> Option<Box<RecordHint>> {
        let kept_vm = self.extension().recovery.last_rollback?.kept_vm?;
        (self.activated.as_ref()?.placement.vm == kept_vm).then(|| self.to_record_hint().into())
    }

    /// Returns whether its latest rollback has discarded `capture`.
    pub fn is_capture_discarded(&self, capture: SnapshotId) -> bool {
        self.extension().recovery.last_rollback.is_some_and(|it| it.has_discarded(capture))
    }

    /// Records that `vm` has been activated from the saved snapshot, or else the template, by a rollback.
    pub(crate) fn record_rollback(&mut self, vm: VmId) {
        let snapshot = self.saved_id().unwrap_or(SnapshotId::INHERITED);
        self.extension_mut().recovery.last_rollback =
            Some(Rollback { vm, snapshot, kept_vm: None });
    }

    /// Records that a rollback continues on the activated VM, which was adopted after a restore.
    pub(crate) fn record_rollback_to_adopted_vm(&mut self) {
        let Some(vm) = &self.activated else { return };
        // The captures of an earlier session with this id are kept.
        let first_id =
            SnapshotId { vm: VmId(self.first_epoch.0), incarnation: Incarnation(0), sequence: 0 };
        // The search can have missed the VM's base.
        let base_id = vm.base.as_ref().and_then(|base| base.get_id_in(&self.id));
        let snapshot = self.saved_id().max(base_id).map_or(first_id, |id| id.max(first_id));
        let kept_vm = Some(vm.placement.vm);
        self.extension_mut().recovery.last_rollback =
            Some(Rollback { vm: VmId(self.epoch.0), snapshot, kept_vm });
    }
}

impl ClusterState {
    /// Applies each part of the hint about `session` that is later than the backup, its manifest and its
    /// VM. The hint of another session with that id is kept while a host may report that session's VM.
    pub(crate) fn apply_record_hint(&mut self, session: &mut Session) {
        let hints = &mut self.recovery.unapplied_hints;
        let Some(hint) = hints.get(&session.id).filter(|_| session.exists()) else { return };
        if session.is_unverified && session.deleted_at_epoch.is_none() {
            if session.first_epoch != hint.first_epoch {
                return;
            }
            let mut merged = session.to_record_hint();
            merged.merge_hint(hint);
            session.idle_timeout = merged.idle_timeout;
            let extension = session.extension_mut();
            extension.idle_timeout_version = merged.idle_timeout_version;
            extension.recovery.last_rollback = merged.last_rollback;
        }
        hints.remove(&session.id);
    }
}

impl Transaction<'_> {
    /// Applies `hint` now, or once the record of its session is rebuilt from a VM or a later search.
    pub(crate) fn add_record_hint(&mut self, hint: RecordHint) {
        let session = self.state.copy_record(&hint.session);
        self.state.recovery.unapplied_hints.insert(hint.session.clone(), hint);
        if let Some(session) = session {
            self.store_session(session);
        }
    }
}
