//! Keeping a VM's newest stored snapshot, also across a restart of the agent, in case the VM exits.
//!
//! A VM that is alive is captured again. Once it has exited, that snapshot is the only copy of its
//! latest writes, unless an upload in flight can replace it.

use sandplane_testpoint::{is_bug_planted, record_coverage};
use serde::{Deserialize, Serialize};

use super::{Process, Upload, VmMachine};
use crate::{
    Incarnation, Instant, Intent, SnapshotOrigin, SnapshotPurpose, SnapshotRef, StoredSnapshot,
};

/// What a later agent needs to report a VM's newest stored snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptSnapshot {
    /// The snapshot.
    pub stored: StoredSnapshot,
    /// The incarnation of the assignment under which `stored.purpose` holds. It is later than that of
    /// `stored.id` once another agent has adopted the VM.
    pub incarnation: Incarnation,
    /// Number of guest reboots since the VM was created. The snapshot must not be recorded without them.
    pub reboot_count: u64,
}

impl VmMachine {
    /// Returns the record of the newest stored snapshot for a later agent.
    pub fn get_kept_snapshot(&self) -> Option<KeptSnapshot> {
        let (incarnation, reboot_count) = (self.assignment()?.incarnation, self.reboot_count);
        Some(KeptSnapshot { stored: self.get_stored_snapshot()?, incarnation, reboot_count })
    }

    /// Returns the newest stored snapshot.
    pub fn get_stored_snapshot(&self) -> Option<StoredSnapshot> {
        let upload =
            self.upload.iter().chain(&self.last_stored).find(|it| it.manifest.is_some())?;
        upload.describe(match self.intent()? {
            Intent::Retire => return None,
            _ if !upload.is_latest_state => SnapshotPurpose::Checkpoint,
            _ if self.process == Process::Exited => SnapshotPurpose::Exit,
            Intent::Evict { attempt, .. } if self.is_eviction_accepted() => {
                SnapshotPurpose::Eviction(attempt)
            }
            _ => SnapshotPurpose::Checkpoint,
        })
    }

    /// Keeps `kept`, which an earlier agent uploaded. This agent has not reported the VM yet.
    ///
    /// `kept` can come from an old disk. It is the VM's last state only if the VM had exited, or if
    /// its eviction is still in progress, since only the end of that lets the VM run again. Attempts
    /// can repeat after a restore from a backup, and incarnations cannot.
    pub(super) fn adopt_stored_snapshot(&mut self, kept: KeptSnapshot, now: Instant) {
        let StoredSnapshot { id, manifest, parent, basis, checkpoint, purpose } = kept.stored;
        let Some(assignment) = self.assignment().filter(|it| it.vm == id.vm) else { return };
        let current_attempt = match assignment.intent {
            Intent::Evict { attempt, .. } => Some(attempt),
            _ => assignment.suspended_eviction,
        };
        let is_latest_state = match purpose {
            SnapshotPurpose::Exit => true,
            SnapshotPurpose::Eviction(attempt) => {
                Some(attempt) == current_attempt && kept.incarnation == assignment.incarnation
            }
            SnapshotPurpose::Checkpoint | SnapshotPurpose::MigrationBase => false,
        };
        self.reboot_count = self.reboot_count.max(kept.reboot_count);
        // A repeated `Find` can follow a report of the VM, which has changed the assignment.
        if self.last_stored.is_some() {
            return;
        }
        self.unconfirmed_id = Some(id).filter(|_| !is_bug_planted("r15_kept_snapshot_is_trusted"));
        self.last_stored = Some(Upload {
            id,
            start_time: now,
            parent,
            basis,
            checkpoint,
            is_latest_state,
            is_from_earlier_eviction_epoch: true,
            manifest: Some(manifest),
        });
    }

    /// Returns the snapshot whose report waits until the agent has found it in the cluster's store. An
    /// earlier agent may have uploaded it to another store, or the store was replaced since.
    pub fn get_unconfirmed_snapshot(&self) -> Option<SnapshotRef> {
        let saved_id = self.assignment()?.saved_id();
        // The final report of a saved snapshot would still destroy a VM that can replace it.
        let is_unconfirmed = |id| {
            Some(id) <= self.unconfirmed_id
                && (Some(id) != saved_id || self.process != Process::Exited)
        };
        let upload = self.upload.as_ref().filter(|it| is_unconfirmed(it.id))?;
        let origin = SnapshotOrigin::Session { session: self.key.session.clone(), id: upload.id };
        Some(SnapshotRef { origin, manifest: upload.manifest.clone()? })
    }

    /// Makes each snapshot that this agent has begun to upload wait for a lookup.
    pub(super) fn record_store_replacement(&mut self) {
        self.unconfirmed_id = self.upload.iter().chain(&self.last_stored).map(|it| it.id).max();
    }

    pub(super) fn record_upload_check(&mut self, is_present: bool) {
        if !is_present && self.get_unconfirmed_snapshot().is_some() {
            self.last_stored = None;
            self.end_upload();
            // A store that has lost this snapshot has lost its parent too.
            if self.process != Process::Exited {
                self.record_damage();
            }
        }
        (self.unconfirmed_id, self.background.is_checking_upload) = (None, false);
    }

    /// Makes the newest stored snapshot the upload of a VM that has exited without one, if it can still
    /// be recorded.
    pub(super) fn recover_stored_snapshot(&mut self) {
        let Some(assignment) = self.assignment().filter(|it| it.intent != Intent::Retire) else {
            return;
        };
        if self.process != Process::Exited || self.upload.is_some() {
            return;
        }
        let saved_id = assignment.saved_id();
        // If it is saved as a checkpoint, as during its read-back, it has yet to be recorded as final.
        let is_recordable =
            |it: &Upload| it.parent == saved_id || (it.is_latest_state && Some(it.id) == saved_id);
        self.upload = self.last_stored.take().filter(is_recordable);
        if self.upload.is_some() {
            record_coverage("stored_snapshot_of_exited_vm_adopted");
        }
    }
}

impl Upload {
    /// Returns `None` until the snapshot is completely stored.
    pub(super) fn describe(&self, purpose: SnapshotPurpose) -> Option<StoredSnapshot> {
        let Self { id, parent, basis, checkpoint, .. } = *self;
        Some(StoredSnapshot {
            id,
            manifest: self.manifest.clone()?,
            parent,
            basis,
            checkpoint,
            purpose,
        })
    }
}
