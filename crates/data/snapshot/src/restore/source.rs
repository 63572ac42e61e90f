//! Where each page of a snapshot is, with its template resolved.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;

use roaring::RoaringBitmap;
use sandplane_lifecycle::SnapshotRef;
use sandplane_testpoint::is_bug_planted;

use super::template_copy::TemplateCopy;
use crate::RestoreError;
use crate::format::manifest::Manifest;
use crate::io::IoClass;
use crate::store::reader::PackPages;
use crate::store::requests::Operation;

const MAX_CACHED_TEMPLATES: usize = 64;

/// A template's decoded manifest, which the VMs of a host share.
pub(crate) struct Template {
    snapshot: SnapshotRef,
    manifest: Manifest,
    pages: RoaringBitmap,
    pub(super) packs: Vec<PackPages>,
    /// Locked while a loader copies the packs to the disk cache.
    pub(super) copy: tokio::sync::Mutex<TemplateCopy>,
}

/// Templates by age.
pub(crate) type TemplateCache = VecDeque<Arc<Template>>;

/// Where the non-zero pages of a snapshot are stored.
pub struct PageSource {
    pub(super) snapshot: SnapshotRef,
    /// The session's own packs, the most recently written first.
    pub(crate) own_packs: Vec<PackPages>,
    pub(super) own_pages: RoaringBitmap,
    pub(super) template: Option<Arc<Template>>,
    /// The pages that come from `template`.
    pub(crate) template_pages: RoaringBitmap,
    pub(crate) working_set: RoaringBitmap,
}

/// Pages that the background load installs with one priority, in the order of `packs`.
pub(super) struct Tier {
    pub(super) class: IoClass,
    pub(super) packs: Vec<PackPages>,
}

impl fmt::Debug for PageSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("PageSource").field(&self.snapshot.origin).finish()
    }
}

impl PageSource {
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

    /// Returns the tiers in the order of loading. Together they hold all of `own_pages`. A page
    /// belongs to the first tier that holds it.
    pub(super) fn list_tiers(&self) -> Vec<Tier> {
        let packs = self.own_packs.iter().filter_map(|pack| pack.select_pages(&self.working_set));
        vec![
            Tier { class: IoClass::Predicted, packs: packs.collect() },
            Tier { class: IoClass::Session, packs: self.own_packs.clone() },
        ]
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
    /// Returns the manifest of `snapshot`. A template is described as an empty snapshot over it.
    pub(super) async fn read_source_manifest(
        &self,
        snapshot: &SnapshotRef,
    ) -> Result<Manifest, RestoreError> {
        match self.read_template(snapshot.snapshot_id().is_none().then_some(snapshot)).await? {
            Some(template) => {
                Ok(Manifest { template: Some(snapshot.clone()), ..template.manifest.clone() })
            }
            None => self.read_manifest(snapshot, None).await,
        }
    }

    pub(super) async fn read_template(
        &self,
        snapshot: Option<&SnapshotRef>,
    ) -> Result<Option<Arc<Template>>, RestoreError> {
        let Some(snapshot) = snapshot else { return Ok(None) };
        let find_template =
            |cache: &TemplateCache| cache.iter().find(|it| it.snapshot == *snapshot).cloned();
        if let Some(template) = find_template(&self.engine.templates.lock()) {
            return Ok(Some(template));
        }
        let mut manifest = self.read_template_manifest(snapshot, None).await?;
        let pages = manifest.compute_stored_pages();
        let packs = PackPages::from_manifest(&manifest, &snapshot.origin);
        manifest.packs.clear();
        let mut cache = self.engine.templates.lock();
        if find_template(&cache).is_none() {
            if cache.len() == MAX_CACHED_TEMPLATES {
                cache.pop_front();
            }
            let (snapshot, copy) = (snapshot.clone(), TemplateCopy::default().into());
            let template = Template { snapshot, manifest, pages, packs, copy };
            cache.push_back(Arc::new(template));
        }
        Ok(find_template(&cache))
    }

    pub(super) async fn create_page_source(
        &self,
        snapshot: &SnapshotRef,
        manifest: &Manifest,
    ) -> Result<PageSource, RestoreError> {
        let template = self.read_template(manifest.template.as_ref()).await?;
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
        let (snapshot, working_set) = (snapshot.clone(), manifest.working_set.clone());
        Ok(PageSource { snapshot, own_packs, own_pages, template, template_pages, working_set })
    }
}
