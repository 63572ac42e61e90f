//! Choosing what a snapshot may refer to when stored objects may be damaged.

use std::sync::Arc;

use roaring::RoaringBitmap;
use sandplane_lifecycle::SnapshotOrigin;
use sandplane_testpoint::{is_bug_planted, record_coverage};
use sandplane_vm::PageSets;

use super::base::{Base, Comparison, Role};
use super::prediction::Prediction;
use super::{AttemptError, Upload};
use crate::format::address::split_page_sets;
use crate::store::reader::PackPages;
use crate::{PageSource, UploadError};

/// An upload that stores each captured page again. It reads neither the parent nor the template.
///
/// A coordinator records a rewrite whatever damage was reported while it ran. A page that was omitted
/// because it equals the template's could be lost that way, even if the template was verified first.
#[derive(Clone, Debug, Default)]
pub struct Rewrite {
    /// Where the pages that the VM lacks are stored. An incremental capture requires it. Its packs
    /// are inherited for those pages alone, without being read or checked.
    pub page_source: Option<Arc<PageSource>>,
    /// The first upload of a rewrite in several parts, whose `page_source` is the parent. The store must list
    /// each pack that is inherited from a part.
    pub first_writer: Option<SnapshotOrigin>,
}

/// Returns whether `writer` is `first_writer`, or a later upload of the same VM.
fn is_same_or_later_upload(writer: &SnapshotOrigin, first_writer: &SnapshotOrigin) -> bool {
    matches!(
        (writer, first_writer),
        (
            SnapshotOrigin::Session { session, id },
            SnapshotOrigin::Session { session: first_session, id: first_id },
        ) if session == first_session && id.vm == first_id.vm && id >= first_id
    )
}

impl Rewrite {
    pub(super) fn has_part(&self, writer: &SnapshotOrigin) -> bool {
        self.first_writer.as_ref().is_some_and(|first| is_same_or_later_upload(writer, first))
    }
}

impl PageSource {
    /// Returns the stored pages, except those that `first_writer` or a later upload of its VM has stored.
    pub fn select_pages_stored_before(&self, first_writer: &SnapshotOrigin) -> PageSets {
        let packs = self.own_packs.iter();
        let old_packs = packs.filter(|pack| !is_same_or_later_upload(&pack.writer, first_writer));
        let mut pages: RoaringBitmap = self.template_pages.clone();
        old_packs.for_each(|pack| pages |= &pack.pages);
        split_page_sets(&pages)
    }

    /// Returns whether `first_writer` or a later upload of its VM has stored a page.
    pub fn has_pages_stored_since(&self, first_writer: &SnapshotOrigin) -> bool {
        self.own_packs.iter().any(|pack| is_same_or_later_upload(&pack.writer, first_writer))
    }
}

impl Upload<'_> {
    pub(super) async fn load_rewrite_base(&self, rewrite: &Rewrite) -> Result<Base, AttemptError> {
        let uses_template =
            is_bug_planted("r22_rewrite_trusts_template") && !self.has_unusable_dependency;
        if !self.request.capture.info().is_incremental {
            let template = self.request.template.as_ref();
            return Ok(self.load_full_base(template.filter(|_| uses_template)).await?);
        }
        let source = rewrite.page_source.as_deref().ok_or_else(|| {
            let cause = "a rewrite of an incremental capture requires page_source";
            AttemptError::Fatal(UploadError::Invalid(cause.to_owned()))
        })?;
        record_coverage("snapshot_partial_rewrite");
        let mut base = Base {
            is_incremental: true,
            parent_zero_pages: source.compute_zero_pages(),
            parent_prediction: Prediction {
                working_set: source.working_set.clone(),
                history: source.history.clone(),
            },
            ..Base::default()
        };
        if uses_template || !source.template_pages.is_subset(&self.pages) {
            base.template = source.get_template().cloned();
            base.add_candidates(
                Role::Template,
                source.get_template_packs().to_vec(),
                if uses_template { Comparison::Always } else { Comparison::Never },
            );
        }
        let inherit_pack = |pack: &PackPages| PackPages { is_working_set: false, ..pack.clone() };
        let packs = source.own_packs.iter().map(inherit_pack).collect();
        base.add_candidates(Role::Parent, packs, Comparison::Never);
        Ok(base)
    }
}
