//! Splitting the rewrite of a running VM into parts, so that it delays no write beyond `max_unsaved_age` (R22, R23).
//!
//! Each part is a checkpoint that also stores some unchanged pages again. It is recorded as incomplete, except for the
//! last, which refers to no object that is older than the first.

use std::time::Duration;

use sandplane_testpoint::is_bug_planted;

use super::{HostView, VmMachine};
use crate::{SnapshotBasis, SnapshotId};

/// A write waits for the part in flight and for the next one. They may take half of `max_unsaved_age` together.
const PART_DURATION_DIVISOR: u32 = 4;

/// Allows a rewrite to store only a part of the unchanged pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RewritePartPlan {
    /// The pages that this upload of the VM or a later one has stored are not stored again.
    pub first_id: SnapshotId,
    /// How long the upload should take.
    pub target_duration: Duration,
}

/// What the upload in flight is to the rewrite.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum UploadRole {
    /// It depends on no earlier part.
    #[default]
    Independent,
    IntermediatePart,
    LastPart,
}

#[derive(Debug, Default)]
pub(super) struct RewriteParts {
    /// The sequence of [`RewritePartPlan::first_id`], from the first part's capture until the rewrite is recorded.
    first_sequence: Option<u64>,
    role: UploadRole,
}

impl RewriteParts {
    pub(super) fn is_unfinished(&self) -> bool {
        self.first_sequence.is_some()
    }

    /// Returns whether the upload in flight leaves pages to a further part.
    pub(super) fn has_next_part(&self) -> bool {
        self.role == UploadRole::IntermediatePart
    }

    pub(super) fn record_save(&mut self) {
        if !self.has_next_part() {
            *self = Self::default();
        }
    }
}

impl VmMachine {
    /// Returns whether the upload that starts as `id` may be a part. A VM that admits no request has no deadline,
    /// and a migration needs the whole rewrite.
    pub(super) fn plan_rewrite_part(
        &mut self,
        id: SnapshotId,
        is_rewrite: bool,
        host: &HostView,
    ) -> Option<RewritePartPlan> {
        self.rewrite_parts.role = UploadRole::Independent;
        let is_allowed = is_rewrite
            && self.is_running(host)
            && !self.is_eviction_accepted()
            && self.migration.is_none()
            && !self.is_parent_untracked
            && !is_bug_planted("r23_rewrite_suspends_age");
        let max_age = self.get_max_unsaved_age(host).filter(|_| is_allowed)?;
        let sequence = self.rewrite_parts.first_sequence.unwrap_or(id.sequence);
        let first_id = SnapshotId { sequence, ..id };
        Some(RewritePartPlan { first_id, target_duration: max_age / PART_DURATION_DIVISOR })
    }

    /// Returns whether the next part is to start without another cause.
    pub(super) fn is_rewrite_part_due(&self, host: &HostView) -> bool {
        self.rewrite_parts.is_unfinished() && self.is_running(host)
    }

    pub(super) fn record_rewrite_part(&mut self, is_last: bool) {
        let Some(upload) = &self.upload else { return };
        let first_sequence = *self.rewrite_parts.first_sequence.get_or_insert(upload.id.sequence);
        self.rewrite_parts.role = UploadRole::LastPart;
        if !is_last || upload.id.sequence < first_sequence {
            self.require_next_part();
        }
    }

    /// Discards the progress of an unfinished rewrite, since new damage may be in one of its parts.
    pub(super) fn restart_rewrite(&mut self) {
        if let Some(sequence) = &mut self.rewrite_parts.first_sequence {
            *sequence = self.upload_count + 1;
            if self.rewrite_parts.role == UploadRole::LastPart {
                self.require_next_part();
            }
        }
    }

    /// A requested checkpoint waits for the last part, which is the first that can be intact.
    fn require_next_part(&mut self) {
        self.rewrite_parts.role = UploadRole::IntermediatePart;
        if let Some(upload) = &mut self.upload {
            (upload.basis, upload.checkpoint) = (SnapshotBasis::Partial, None);
        }
    }
}
