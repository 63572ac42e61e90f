//! Which of a session's objects may be deleted.

use sandplane_testpoint::is_bug_planted;

use crate::{
    ClusterState, Command, Epoch, Refusal, Session, SessionCommand, SessionId, SnapshotId,
    SnapshotRef, VmId,
};

/// What one committed state of a session keeps in the object store.
///
/// A snapshot is recorded only on top of the saved one, and refers only to what that one refers to
/// and to objects of later captures by its own VM. So an object that is unreachable in one state
/// is unreachable in every later state, and a delayed DELETE is harmless.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Retention {
    session: SessionId,
    first_epoch: Epoch,
    epoch: Epoch,
    saved: Option<SnapshotId>,
    is_deleted: bool,
    unretired_vms: Vec<VmId>,
    roots: Vec<SnapshotRef>,
}

impl Retention {
    /// Returns the snapshots whose objects are kept: the saved one, and the activated VM's base.
    pub fn roots(&self) -> &[SnapshotRef] {
        &self.roots
    }

    /// Returns the epoch below which no VM belongs to the session.
    pub fn get_first_epoch(&self) -> Epoch {
        self.first_epoch
    }

    /// Returns whether an object of capture `writer` may be deleted if no root refers to it.
    ///
    /// A capture that is newer than the saved one is kept even if its VM is retired: a recovery from a
    /// backup chooses the newest manifest, and no restore fences a delayed DELETE.
    pub fn is_collectable(&self, writer: SnapshotId) -> bool {
        let is_unrecorded = Some(writer) > self.saved;
        if self.unretired_vms.contains(&writer.vm) {
            return !is_unrecorded || is_bug_planted("r16_collects_unrecorded_packs");
        }
        let is_kept =
            is_unrecorded && !self.is_deleted && !is_bug_planted("r16_collects_newest_capture");
        (!is_kept && (self.first_epoch.0..=self.epoch.0).contains(&writer.vm.0))
            || is_bug_planted("r16_collects_from_stale_state")
    }

    /// Returns the command that must commit before any object is deleted.
    pub fn to_approval(&self) -> Command {
        Command::Session(SessionCommand::ApproveCollection {
            session: self.session.clone(),
            epoch: self.epoch,
            saved: self.saved,
        })
    }
}

impl Session {
    /// Returns what the session keeps in the object store, or `None` if it keeps everything.
    pub fn retention(&self) -> Option<Retention> {
        let is_corrupt = self.saved().is_some_and(|saved| saved.is_corrupt());
        if self.has_epoch_alarm() || self.is_unverified || is_corrupt {
            return None;
        }
        let mut roots: Vec<_> =
            self.saved().map(|saved| saved.snapshot.clone()).into_iter().collect();
        if !is_bug_planted("r16_collects_page_source") {
            roots.extend(self.activated.as_ref().and_then(|vm| vm.base.clone()));
        }
        roots.dedup();
        Some(Retention {
            session: self.id.clone(),
            first_epoch: self.first_epoch,
            epoch: self.epoch,
            saved: self.saved_id(),
            is_deleted: self.deleted_at_epoch.is_some(),
            unretired_vms: self.unretired_placements().map(|placement| placement.vm).collect(),
            roots,
        })
    }
}

impl ClusterState {
    pub(crate) fn approve_collection(
        &self,
        id: &SessionId,
        epoch: Epoch,
        saved: Option<SnapshotId>,
    ) -> Result<(), Refusal> {
        let session = self.require_session(id)?;
        session.check_epoch(epoch)?;
        match session.retention() {
            Some(retention) if retention.saved == saved => Ok(()),
            _ => Err(Refusal::StaleObservation),
        }
    }
}
