//! Choosing what a snapshot may refer to when stored objects may be damaged.

use std::sync::Arc;

use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::base::{Base, Comparison, Role};
use super::prediction::Prediction;
use super::{AttemptError, Upload};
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
