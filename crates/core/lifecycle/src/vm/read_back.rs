//! Deciding what an eviction reads from the store before its VM may be destroyed.
//!
//! An object can be damaged after the VM has loaded it, and the VM then holds the only good copy. So
//! a snapshot is reported as final only once the pages that it inherits and the VM holds were read
//! back. Most are the parent's, which is read first: during the upload, or while a drained VM serves.

use sandplane_testpoint::is_bug_planted;

use super::{HostView, Process, UploadPriority, VmMachine};
use crate::{
    Assignment, Epoch, Instant, Intent, SnapshotBasis, SnapshotId, SnapshotOrigin, SnapshotRef,
};

/// An eviction reads at most this many successive parents, since each checkpoint replaces the parent.
/// That covers the saved snapshot and the default number of pre-copy rounds.
const MAX_PARENT_READ_BACKS: usize = 3;
/// Early pins get this part of the idle timeout. Most VMs that reach it are evicted.
const EARLY_PIN_DIVISOR: u32 = 4;

/// A snapshot whose packs the agent reads in the background.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReadBackPlan {
    /// The snapshot.
    pub snapshot: SnapshotRef,
    /// `false`: it is the parent, and is read only to shorten the final read-back. That one decides
    /// about damage, because the parent's packs can be collected meanwhile.
    pub is_final: bool,
    /// This eviction's final upload that a return has turned into a checkpoint. Its packs are omitted,
    /// as they would have been without that return.
    pub interrupted_upload: Option<SnapshotId>,
    /// Whether it is a migration's base, whose own packs can be of any age.
    pub includes_own_packs: bool,
}

/// Parameters of [`Action::SetReadBack`](super::Action::SetReadBack).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReadBackWork {
    /// How often the eviction epoch has changed. Reads count only within one generation. That epoch would
    /// not do: a deferred drain's epoch is absent during `Hold`, and is the same afterwards.
    pub generation: u64,
    /// The read-back that must be running.
    pub plan: Option<ReadBackPlan>,
    /// A later snapshot than that of `plan`. The packs that it omits need no read.
    pub successor: Option<SnapshotRef>,
    /// Whether a client waits for the eviction.
    pub is_urgent: bool,
    /// The parent, while the idle timeout is near. Its packs are pinned early, which shortens the eviction.
    pub early_snapshot: Option<SnapshotRef>,
}

/// The snapshots whose read-back has ended in the present eviction.
#[derive(Debug, Default)]
pub(super) struct EndedReadBacks {
    /// See [`ReadBackWork::generation`].
    generation: u64,
    parents: Vec<SnapshotRef>,
    final_snapshot: Option<SnapshotRef>,
    /// The first one. See [`ReadBackPlan::interrupted_upload`].
    pub(super) interrupted_upload: Option<SnapshotId>,
}

impl VmMachine {
    /// Returns the epoch of the assigned eviction or deferred drain. A read-back counts only until
    /// this changes.
    pub fn get_eviction_epoch(&self) -> Option<Epoch> {
        self.assignment()?.get_eviction_epoch()
    }

    pub(super) fn reset_read_backs(&mut self) {
        let generation = self.ended_read_backs.generation + 1;
        self.ended_read_backs = EndedReadBacks { generation, ..EndedReadBacks::default() };
    }

    /// Returns whether the VM's background load must pause. A rewrite makes its own load, and an
    /// eviction would have to read back each further page.
    pub fn is_background_load_paused(&self) -> bool {
        self.get_eviction_epoch().is_some()
            || self.migration.is_some()
            || self.intent() == Some(Intent::Retire)
            || self.upload.as_ref().is_some_and(|upload| upload.basis == SnapshotBasis::Partial)
            || self.rewrite_parts.is_unfinished()
    }

    /// The read-back of a former parent continues: its successor inherits the packs that it is reading.
    pub(super) fn plan_read_back_work(&self) -> ReadBackWork {
        let (started, ended) = (&self.background.read_back, &self.ended_read_backs);
        let unfinished = started.plan.as_ref().filter(|plan| {
            started.generation == ended.generation
                && !plan.is_final
                && !ended.parents.contains(&plan.snapshot)
        });
        let plan = self.get_read_back_plan().map(|plan| unfinished.cloned().unwrap_or(plan));
        let successor = (plan.as_ref())
            .and_then(|plan| self.get_newest_snapshot().filter(|newest| *newest != plan.snapshot));
        let is_urgent = self.get_upload_priority() == UploadPriority::Urgent;
        let parent = self.assignment().and_then(Assignment::parent);
        let early_snapshot = parent.filter(|_| self.background.is_idle_timeout_near).cloned();
        ReadBackWork { generation: ended.generation, plan, successor, is_urgent, early_snapshot }
    }

    /// Returns when a serving VM starts to pin its packs early if no request arrives.
    pub(super) fn get_early_pin_time(&self, host: &HostView) -> Option<Instant> {
        let deadline = self.get_idle_report_time(host).filter(|_| self.is_running(host))?;
        Some(deadline.saturating_sub(self.get_idle_timeout(host) / EARLY_PIN_DIVISOR))
    }

    /// Returns the next read-back that the eviction needs.
    pub fn get_read_back_plan(&self) -> Option<ReadBackPlan> {
        if self.migration.is_some() {
            return self.get_migration_read_back_plan();
        }
        let (assignment, ended) = (self.assignment()?, &self.ended_read_backs);
        // A rewrite inherits no page that the VM holds.
        let is_rewrite = self.is_rewrite_required(assignment)
            || self
                .upload
                .as_ref()
                .is_some_and(|upload| upload.basis != SnapshotBasis::Incremental);
        let inherits_nothing = assignment.template.is_none()
            && self.upload.as_ref().is_some_and(|upload| upload.parent.is_none());
        let is_needed = self.get_eviction_epoch().is_some()
            && !inherits_nothing
            && (self.is_eviction_accepted()
                || assignment.is_drain
                || assignment.deferred_drain_epoch.is_some())
            && matches!(self.process, Process::Alive(_))
            && !is_rewrite
            && !is_bug_planted("r22_eviction_skips_read_back");
        let parent = assignment.parent().filter(|_| is_needed)?;
        let (stored, interrupted_upload) = (self.get_final_snapshot(), ended.interrupted_upload);
        if stored.as_ref() != Some(parent) && self.is_parent_unread(parent) {
            return Some(ReadBackPlan {
                snapshot: parent.clone(),
                is_final: false,
                interrupted_upload,
                includes_own_packs: false,
            });
        }
        let snapshot = stored.filter(|stored| ended.final_snapshot.as_ref() != Some(stored))?;
        Some(ReadBackPlan {
            snapshot,
            is_final: true,
            interrupted_upload,
            includes_own_packs: false,
        })
    }

    /// Returns the stored snapshot of the VM's latest state, or else the parent. The final snapshot
    /// inherits no pack that this one omits, except its template's.
    fn get_newest_snapshot(&self) -> Option<SnapshotRef> {
        self.get_final_snapshot().or_else(|| self.assignment()?.parent().cloned())
    }

    fn get_final_snapshot(&self) -> Option<SnapshotRef> {
        let upload = self.upload.as_ref().filter(|upload| upload.is_latest_state)?;
        let origin = SnapshotOrigin::Session { session: self.key.session.clone(), id: upload.id };
        Some(SnapshotRef { origin, manifest: upload.manifest.clone()? })
    }

    /// Returns whether `parent` is still to be read ahead of the final read-back.
    pub(super) fn is_parent_unread(&self, parent: &SnapshotRef) -> bool {
        let parents = &self.ended_read_backs.parents;
        !parents.contains(parent)
            && (self.migration.is_some() || parents.len() < MAX_PARENT_READ_BACKS)
    }

    /// Returns the number of snapshots that were read back, and are no longer the parent.
    pub(super) fn count_replaced_parents(&self, assignment: &Assignment) -> usize {
        let parents = self.ended_read_backs.parents.iter();
        parents.filter(|&parent| Some(parent) != assignment.parent()).count()
    }

    pub(super) fn has_read_back(&self, snapshot: &SnapshotRef) -> bool {
        self.ended_read_backs.final_snapshot.as_ref() == Some(snapshot)
    }

    pub(super) fn record_read_back(&mut self, plan: ReadBackPlan) {
        match plan.is_final {
            true => self.ended_read_backs.final_snapshot = Some(plan.snapshot),
            false => self.ended_read_backs.parents.push(plan.snapshot),
        }
    }

    /// Returns whether a drained VM keeps serving until its parent is read back.
    pub(super) fn is_serving_during_read_back(&self, host: &HostView) -> bool {
        self.assignment().is_some_and(|assignment| assignment.is_drain)
            && !self.is_eviction_accepted()
            && self.is_running(host)
            && self.get_read_back_plan().is_some()
    }
}
