//! Which pages differ from which snapshot.

use std::ops::Range;

use sandplane_lifecycle::SnapshotId;
use sandplane_testpoint::{is_bug_planted, record_coverage};
use sandplane_vm::{Device, PageSets, RoaringBitmap};

/// Contents that a capture may name as its parent.
struct Baseline {
    /// `None` stands for the template, or for zeros, in a session that has no snapshot.
    id: Option<SnapshotId>,
    is_restored_base: bool,
    /// Pages written between this baseline and the latest capture.
    written: PageSets,
}

/// Tracks writes relative to the restored base, the latest capture and that capture's parent.
#[derive(Default)]
pub(crate) struct DirtyTracker {
    baselines: Vec<Baseline>,
    /// Pages written since the latest capture, or since the restore.
    recently_written: PageSets,
}

/// Returns the number of pages that are in `first` or in `second`.
pub(crate) fn count_union(first: &PageSets, second: &PageSets) -> u64 {
    first.iter().zip(second).map(|(first, second)| first.union_len(second)).sum()
}

impl DirtyTracker {
    /// Starts tracking relative to the restored contents.
    pub(crate) fn new(base: Option<SnapshotId>) -> Self {
        let baseline = Baseline { id: base, is_restored_base: true, written: PageSets::default() };
        Self { baselines: vec![baseline], recently_written: PageSets::default() }
    }

    pub(crate) fn mark_written(&mut self, device: Device, pages: Range<u32>) {
        self.recently_written[device as usize].insert_range(pages);
    }

    /// Returns the number of pages written since `parent`, if they are known.
    pub(crate) fn count_written(&self, parent: Option<SnapshotId>) -> Option<u64> {
        let baseline = self.baselines.iter().find(|baseline| baseline.id == parent)?;
        Some(count_union(&baseline.written, &self.recently_written))
    }

    /// Returns the pages of `device` that were written since `parent`, if they are known.
    pub(crate) fn list_written(
        &self,
        parent: Option<SnapshotId>,
        device: Device,
    ) -> Option<RoaringBitmap> {
        let baseline = self.baselines.iter().find(|baseline| baseline.id == parent)?;
        Some(&baseline.written[device as usize] | &self.recently_written[device as usize])
    }

    pub(crate) fn mark_pages_written(&mut self, device: Device, pages: &RoaringBitmap) {
        self.recently_written[device as usize] |= pages;
    }

    /// Records capture `id`, and returns the pages written since `parent` if they are known.
    pub(crate) fn record_capture(
        &mut self,
        id: SnapshotId,
        parent: Option<SnapshotId>,
    ) -> Option<PageSets> {
        let recently_written = std::mem::take(&mut self.recently_written);
        self.baselines.retain(|baseline| {
            // A migration can be aborted, so its rounds keep the baselines of the snapshots.
            let is_kept = match id.is_migration_round() {
                true => !baseline.id.is_some_and(SnapshotId::is_migration_round),
                false => baseline.id == Some(id),
            };
            baseline.is_restored_base || baseline.id == parent || is_kept
        });
        for baseline in &mut self.baselines {
            if is_bug_planted("r8_capture_cleans_pages") {
                baseline.written = PageSets::default();
            }
            for (written, recent) in baseline.written.iter_mut().zip(&recently_written) {
                *written |= recent;
            }
        }
        let written = self
            .baselines
            .iter()
            .find(|baseline| baseline.id == parent)
            .map(|baseline| baseline.written.clone());
        // A repeated `id` keeps its older baseline, which covers both of its captures.
        if self.baselines.iter().all(|baseline| baseline.id != Some(id)) {
            let written = PageSets::default();
            self.baselines.push(Baseline { id: Some(id), is_restored_base: false, written });
        }
        if written.is_none() {
            record_coverage("capture_with_untracked_parent");
            if is_bug_planted("r12_trust_unverified_dirty_tracking") {
                return Some(recently_written);
            }
        }
        written
    }
}
