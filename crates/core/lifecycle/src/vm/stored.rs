//! Carrying a stored snapshot that awaits its record across a restart of the agent.
//!
//! A VM that is alive is captured again. For one that has exited, that snapshot is the only copy of
//! its latest writes.

use sandplane_testpoint::record_coverage;

use super::{Process, Upload, VmMachine};
use crate::{Instant, Intent, SnapshotPurpose, StoredSnapshot};

impl VmMachine {
    /// Returns what a later agent needs to report the upload, once it is stored.
    pub fn get_stored_snapshot(&self) -> Option<StoredSnapshot> {
        let upload = self.upload.as_ref()?;
        upload.describe(match self.intent()? {
            _ if !upload.is_latest_state => SnapshotPurpose::Checkpoint,
            _ if self.process == Process::Exited => SnapshotPurpose::Exit,
            Intent::Evict { attempt, .. } if self.is_eviction_accepted() => {
                SnapshotPurpose::Eviction(attempt)
            }
            _ => SnapshotPurpose::Checkpoint,
        })
    }

    /// Continues the upload `stored` of the agent that last held the VM, if it can still be recorded.
    ///
    /// `stored` can come from an old disk. It is the VM's last state only if the VM had exited, or if
    /// its eviction is still assigned, since only the end of that lets the VM run again.
    pub(super) fn adopt_stored_snapshot(&mut self, stored: StoredSnapshot, now: Instant) {
        let Some(assignment) = self.assignment() else { return };
        let StoredSnapshot { id, manifest, parent, basis, checkpoint, purpose } = stored;
        let is_recordable = (id.vm, id.incarnation) == (assignment.vm, assignment.incarnation)
            && parent == assignment.saved_id();
        let is_latest_state = match (purpose, assignment.intent) {
            (SnapshotPurpose::Exit, _) => true,
            (SnapshotPurpose::Eviction(stored), Intent::Evict { attempt, .. }) => stored == attempt,
            (SnapshotPurpose::Eviction(_) | SnapshotPurpose::Checkpoint, _) => false,
        };
        // It was recorded as a checkpoint during its read-back, and has yet to be recorded as final.
        let awaits_final_record = is_latest_state && Some(id) == assignment.saved_id();
        if !is_recordable && !awaits_final_record {
            return;
        }
        record_coverage("stored_snapshot_of_exited_vm_adopted");
        let manifest = Some(manifest);
        self.upload = Some(Upload {
            id,
            start_time: now,
            parent,
            basis,
            checkpoint,
            is_latest_state,
            is_from_earlier_eviction_epoch: false,
            manifest,
        });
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
