//! Where each page of a snapshot is, with its template resolved.

use std::cmp::Reverse;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use roaring::RoaringBitmap;
use sandplane_lifecycle::SnapshotRef;
use sandplane_testpoint::is_bug_planted;

use super::template_copy::TemplateCopy;
use crate::RestoreError;
use crate::format::history::AccessHistory;
use crate::format::manifest::Manifest;
use crate::store::reader::PackPages;
use crate::store::requests::Operation;

/// A template's decoded manifest, which the VMs of a host share.
pub(crate) struct Template {
    pub(super) snapshot: SnapshotRef,
    manifest: Manifest,
    pub(super) encoded_manifest: Bytes,
    pages: RoaringBitmap,
    pub(super) packs: Vec<PackPages>,
    /// Total length of `packs`.
    pub(super) stored_bytes: u64,
    pub(super) copy: TemplateCopy,
}

/// Where the non-zero pages of a snapshot are stored.
pub struct PageSource {
    pub(super) snapshot: SnapshotRef,
    /// The manifest's packs. Those of one session are ordered by the most recently written.
    pub(crate) own_packs: Vec<PackPages>,
    pub(super) own_pages: RoaringBitmap,
    pub(super) template: Option<Arc<Template>>,
    /// The pages that come from `template`.
    pub(crate) template_pages: RoaringBitmap,
    /// The pages that are installed before the activation.
    pub(crate) working_set: RoaringBitmap,
    pub(crate) history: AccessHistory,
}

impl fmt::Debug for PageSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("PageSource").field(&self.snapshot.origin).finish()
    }
}

impl PageSource {
    /// Returns the snapshot.
    pub fn get_snapshot(&self) -> &SnapshotRef {
        &self.snapshot
    }

    pub(crate) fn get_template(&self) -> Option<&SnapshotRef> {
        self.template.as_ref().map(|template| &template.snapshot)
    }

    /// Returns the pages of the template that are zero in the snapshot.
    pub(crate) fn compute_zero_pages(&self) -> RoaringBitmap {
        let Some(template) = &self.template else { return RoaringBitmap::new() };
        &template.pages - &self.template_pages - &self.own_pages
    }

    pub(crate) fn get_template_packs(&self) -> &[PackPages] {
        self.template.as_ref().map_or(&[], |template| &template.packs)
    }

    /// Returns the template's packs, restricted to those of `pages` that come from the template.
    pub(super) fn select_template_packs(&self, pages: &RoaringBitmap) -> Vec<PackPages> {
        let pages = pages & &self.template_pages;
        self.get_template_packs().iter().filter_map(|pack| pack.select_pages(&pages)).collect()
    }

    pub(super) fn get_template_working_set(&self) -> Option<&RoaringBitmap> {
        self.template.as_ref().map(|template| &template.manifest.working_set)
    }

    /// Returns the pack that supplies `address`, restricted to the pages that it supplies.
    pub(super) fn find_pack(&self, address: u32) -> Option<PackPages> {
        let is_match = |pack: &&PackPages| pack.pages.contains(address);
        if !self.template_pages.contains(address) {
            return self.own_packs.iter().find(is_match).cloned();
        }
        let pack = self.get_template_packs().iter().find(is_match)?;
        match is_bug_planted("r15_read_around_ignores_overrides") {
            true => Some(pack.clone()),
            false => pack.select_pages(&self.template_pages),
        }
    }
}

impl Operation<'_> {
    /// Returns the manifest of `snapshot`, and its bytes if it is a session's. A template is described
    /// as an empty snapshot over it. `copy` may hold the manifest's bytes.
    pub(super) async fn read_source_manifest(
        &self,
        snapshot: &SnapshotRef,
        copy: Option<Bytes>,
    ) -> Result<(Manifest, Option<Bytes>), RestoreError> {
        let template = snapshot.snapshot_id().is_none().then_some(snapshot);
        match self.read_template(template, copy.clone()).await? {
            Some(template) => Ok((
                Manifest { template: Some(snapshot.clone()), ..template.manifest.clone() },
                None,
            )),
            None => {
                let (manifest, data) = self.read_encoded_manifest(snapshot, None, copy).await?;
                Ok((manifest, Some(data)))
            }
        }
    }

    /// `copy` may hold the bytes of the template's manifest.
    pub(super) async fn read_template(
        &self,
        snapshot: Option<&SnapshotRef>,
        copy: Option<Bytes>,
    ) -> Result<Option<Arc<Template>>, RestoreError> {
        let Some(snapshot) = snapshot else { return Ok(None) };
        if let Some(template) = self.engine.templates.lock().find_template(snapshot) {
            return Ok(Some(template));
        }
        let (mut manifest, encoded_manifest) =
            self.read_template_manifest(snapshot, None, copy).await?;
        let pages = manifest.compute_stored_pages();
        let packs = PackPages::from_manifest(&manifest, &snapshot.origin);
        manifest.packs.clear();
        let stored_bytes = packs.iter().map(|pack| pack.pack.length()).sum();
        let (snapshot, copy) = (snapshot.clone(), TemplateCopy::default());
        let template =
            Template { snapshot, manifest, encoded_manifest, pages, packs, stored_bytes, copy };
        Ok(Some(self.engine.templates.lock().add_template(template)))
    }

    pub(super) async fn create_page_source(
        &self,
        snapshot: &SnapshotRef,
        manifest: &Manifest,
        template_copy: Option<Bytes>,
    ) -> Result<PageSource, RestoreError> {
        let template = self.read_template(manifest.template.as_ref(), template_copy).await?;
        let own_pages = manifest.compute_stored_pages();
        let mut template_pages = RoaringBitmap::new();
        if let Some(template) = &template {
            template.manifest.check_fit(manifest.geometry).map_err(|cause| {
                let key = self.engine.keys.format_manifest_key(&template.snapshot);
                RestoreError::Incompatible(format!("manifest {key}: {cause}"))
            })?;
            template_pages = &template.pages - manifest.compute_overridden_pages(&own_pages);
        }
        let mut own_packs = PackPages::from_manifest(manifest, &snapshot.origin);
        own_packs.sort_by_cached_key(|pack| Reverse(pack.writer.clone()));
        let (mut working_set, history) = (manifest.working_set.clone(), manifest.history.clone());
        // Until the session has shown what its resumes need, they need what its template's did, also
        // at the addresses that it has overwritten.
        if let (Some(template), None) = (&template, history.list_answered_periods().next()) {
            working_set |= &template.manifest.working_set;
        }
        let snapshot = snapshot.clone();
        Ok(PageSource {
            snapshot,
            own_packs,
            own_pages,
            template,
            template_pages,
            working_set,
            history,
        })
    }
}
