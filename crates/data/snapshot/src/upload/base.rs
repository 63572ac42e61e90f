//! The stored data to which a new snapshot may refer instead of storing a page again.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use roaring::RoaringBitmap;
use sandplane_lifecycle::{SnapshotOrigin, SnapshotRef};
use sandplane_runtime::CpuWork;
use sandplane_testpoint::record_coverage;

use super::batch::Outcome;
use super::prediction::Prediction;
use super::{AttemptError, Upload};
use crate::RestoreError;
use crate::format::Hash;
use crate::format::address::find_index;
use crate::format::pack::verify_pack;
use crate::read::ReadTarget;
use crate::store::reader::PackPages;

/// An incremental upload reads the indexes of the packs that it overlaps most, up to this many.
/// Scattered writes overlap nearly every pack, and a wave of such reads would exhaust the store's
/// request rate, which resumes share.
const MAX_SCATTERED_INDEX_READS: usize = 32;
/// Beyond that, it reads an index if it has captured one in this many of the pack's pages.
const DENSE_OVERLAP_DIVISOR: u64 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Template,
    Parent,
    /// Written by an interrupted upload.
    Unrecorded,
}

/// How a candidate's index is obtained. Without it, captured pages are stored even if they are equal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Comparison {
    Never,
    /// From the cache, or from a download for which no batch waits.
    IfAvailable,
    /// Batches wait for it. Most of a full capture equals its template.
    Always,
}

/// The hashes that a pack's index gives for captured pages, by address. A batch removes its own.
type PendingHashes = BTreeMap<u32, Hash>;

/// A pack whose pages are compared with the captured pages at the same addresses.
pub(super) struct Candidate {
    role: Role,
    source: PackPages,
    comparison: Comparison,
    /// `None` until a batch has read the pack's index.
    hashes: tokio::sync::Mutex<Option<PendingHashes>>,
}

/// The part of a candidate that overlaps one batch.
pub(super) struct Overlap {
    pub(super) candidate_index: usize,
    /// The candidate's page hashes, by ascending address.
    pub(super) hashes: Vec<(u32, Hash)>,
}

/// The default is a base to which nothing can refer.
#[derive(Default)]
pub(super) struct Base {
    pub(super) template: Option<SnapshotRef>,
    /// Whether pages outside the capture are the parent's; otherwise they are zero.
    pub(super) is_incremental: bool,
    pub(super) parent_zero_pages: RoaringBitmap,
    pub(super) parent_prediction: Prediction,
    /// In order of preference: a page equal to the template's occupies no session storage.
    pub(super) candidates: Vec<Candidate>,
}

impl Upload<'_> {
    pub(super) async fn load_base(&self) -> Result<Base, AttemptError> {
        let mut base = match &self.rewrite {
            Some(rewrite) => self.load_rewrite_base(rewrite).await?,
            None if self.request.capture.info().is_incremental => self.load_parent_base().await?,
            None if self.has_unusable_dependency => Base::default(),
            None => self.load_full_base(self.read_parent_template().await?.as_ref()).await?,
        };
        base.add_candidates(
            Role::Unrecorded,
            self.find_unrecorded_packs().await?,
            Comparison::Always,
        );
        Ok(base)
    }

    /// Returns the template to which the parent refers. A rewrite has omitted it because it may be
    /// damaged, so no later snapshot refers to it again.
    async fn read_parent_template(&self) -> Result<Option<SnapshotRef>, RestoreError> {
        match (&self.request.parent, &self.request.template) {
            (Some(parent), Some(_)) if parent.snapshot_id().is_some() => {
                Ok(self.cached_operation.read_manifest(parent, Some(self.geometry)).await?.template)
            }
            (_, template) => Ok(template.clone()),
        }
    }

    /// Returns a base that holds only `template`.
    pub(super) async fn load_full_base(
        &self,
        template: Option<&SnapshotRef>,
    ) -> Result<Base, RestoreError> {
        let mut base = Base { template: template.cloned(), ..Base::default() };
        let packs = self.cached_operation.read_template_packs(template, self.geometry).await?;
        base.add_candidates(Role::Template, packs, Comparison::Always);
        Ok(base)
    }

    async fn load_parent_base(&self) -> Result<Base, RestoreError> {
        let mut base = match self.request.parent.as_ref() {
            Some(parent) if parent.snapshot_id().is_some() => {
                let manifest =
                    self.cached_operation.read_manifest(parent, Some(self.geometry)).await?;
                let mut base = self.load_full_base(manifest.template.as_ref()).await?;
                let packs = PackPages::from_manifest(&manifest, &parent.origin);
                base.add_candidates(Role::Parent, packs, Comparison::Always);
                base.parent_zero_pages = manifest.zero_pages;
                base.parent_prediction =
                    Prediction { working_set: manifest.working_set, history: manifest.history };
                base
            }
            template => self.load_full_base(template.or(self.request.template.as_ref())).await?,
        };
        base.is_incremental = true;
        self.limit_comparisons(&mut base.candidates);
        Ok(base)
    }

    fn limit_comparisons(&self, candidates: &mut [Candidate]) {
        let mut overlaps: Vec<_> = (candidates.iter_mut())
            .map(|candidate| (candidate.source.pages.intersection_len(&self.pages), candidate))
            .collect();
        overlaps.sort_by_key(|(page_count, _)| Reverse(*page_count));
        for (rank, (page_count, candidate)) in overlaps.into_iter().enumerate() {
            let pack_page_count = candidate.source.pack.layout.pages.len();
            let is_dense = page_count * DENSE_OVERLAP_DIVISOR >= pack_page_count;
            candidate.comparison = match rank < MAX_SCATTERED_INDEX_READS || is_dense {
                true => Comparison::IfAvailable,
                false => Comparison::Never,
            };
        }
    }

    /// Returns the intact packs of interrupted uploads that the new snapshot may refer to.
    async fn find_unrecorded_packs(&self) -> Result<Vec<PackPages>, AttemptError> {
        let SnapshotOrigin::Session { session, .. } = &self.request.origin else {
            return Ok(Vec::new());
        };
        if !self.request.reuse_stored_packs {
            return Ok(Vec::new());
        }
        let keys = &self.operation.engine.keys;
        let lengths = self.operation.list_objects(&keys.format_session_prefix(session)).await?;
        let verify_object = |(key, length): (String, u64)| {
            let parts = keys.parse_session_key(&key)?;
            let writer = SnapshotOrigin::Session { session: session.clone(), id: parts.writer };
            let pack_id = parts.pack_id.filter(|_| length > 0 && self.is_unrecorded(&writer))?;
            Some(self.verify_stored_pack(writer, pack_id, length))
        };
        let jobs = self.operation.run_concurrently(lengths.into_iter().filter_map(verify_object));
        let mut sources: Vec<PackPages> = jobs.await?.into_iter().flatten().collect();
        sources.sort_by_key(|source| (source.writer.clone(), source.pack.id));
        Ok(sources)
    }

    /// Reads a whole pack. Returns `None` if it is damaged or has another page size.
    async fn verify_stored_pack(
        &self,
        writer: SnapshotOrigin,
        pack_id: Hash,
        length: u64,
    ) -> Result<Option<PackPages>, RestoreError> {
        let target = ReadTarget {
            key: self.operation.engine.keys.format_pack_key(&writer, &pack_id),
            writer: writer.clone(),
            range: 0..length,
            output_bytes: 0,
            work: CpuWork::Serialize(length),
        };
        match self.operation.read_verified(target, move |data| verify_pack(pack_id, data)).await {
            Ok((pack, _)) if pack.layout.page_bytes == self.geometry.page_bytes => {
                Ok(Some(PackPages::from_pack(writer, pack)))
            }
            Ok(_) | Err(RestoreError::Corrupt(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Returns the candidates' hashes for the pages of `batch`, in order of preference.
    pub(super) async fn read_overlaps(
        &self,
        base: &Base,
        batch: &RoaringBitmap,
    ) -> Result<Vec<Overlap>, RestoreError> {
        let read_overlap = |candidate_index: usize| {
            let candidate = &base.candidates[candidate_index];
            (candidate.comparison != Comparison::Never
                && !candidate.source.pages.is_disjoint(batch))
            .then_some(async move {
                let hashes = self.take_hashes(candidate, batch).await?;
                Ok::<_, RestoreError>(Overlap { candidate_index, hashes })
            })
        };
        let indexes = 0..base.candidates.len();
        let jobs = self.operation.run_concurrently(indexes.filter_map(read_overlap));
        let mut overlaps = jobs.await?;
        overlaps.sort_by_key(|overlap| overlap.candidate_index);
        Ok(overlaps)
    }

    /// Reads each index once, and keeps only the hashes that later batches need: scattered writes
    /// overlap every pack of a session, and whole indexes would take megabytes for each upload.
    async fn take_hashes(
        &self,
        candidate: &Candidate,
        batch: &RoaringBitmap,
    ) -> Result<Vec<(u32, Hash)>, RestoreError> {
        let source = &candidate.source;
        let mut slot = candidate.hashes.lock().await;
        let pending = match &mut *slot {
            Some(pending) => pending,
            None => {
                let hashes = match candidate.comparison {
                    Comparison::Always => {
                        Some(self.cached_operation.read_page_hashes(source, None).await?)
                    }
                    _ => self.cached_operation.read_cached_page_hashes(source).await,
                };
                slot.insert(hashes.map(|it| self.select_hashes(source, &it)).unwrap_or_default())
            }
        };
        Ok((&source.pages & batch).iter().filter_map(|it| pending.remove_entry(&it)).collect())
    }

    /// Returns the captured pages' part of `hashes`, the index of `source`'s pack.
    fn select_hashes(&self, source: &PackPages, hashes: &[Hash]) -> PendingHashes {
        let select_hash =
            |address| (address, hashes[find_index(&source.pack.layout.pages, address)]);
        (&source.pages & &self.pages).iter().map(select_hash).collect()
    }

    /// Gives the indexes of [`Comparison::IfAvailable`] to the batches that start afterwards.
    pub(super) async fn download_indexes(&self, base: &Base) -> Result<(), RestoreError> {
        let download_index = |index: usize| {
            let Candidate { source, comparison, hashes, .. } = &base.candidates[index];
            let is_needed =
                *comparison == Comparison::IfAvailable && !source.pages.is_disjoint(&self.pages);
            is_needed.then_some(async move {
                let index = self.cached_operation.read_page_hashes(source, None).await?;
                *hashes.lock().await = Some(self.select_hashes(source, &index));
                Ok(())
            })
        };
        let jobs = (0..base.candidates.len()).filter_map(download_index);
        self.operation.run_concurrently(jobs).await.map(drop)
    }

    /// Reads the template's manifest from the store. The base may have it from the cache, and the new
    /// snapshot cannot be restored without it.
    pub(super) async fn verify_template_manifest(&self, base: &Base) -> Result<(), AttemptError> {
        let may_be_cached = self.cached_operation.cache.is_some() && self.rewrite.is_none();
        if let Some(template) = base.template.as_ref().filter(|_| may_be_cached) {
            self.operation.read_template_manifest(template, Some(self.geometry), None).await?;
        }
        Ok(())
    }
}

impl Base {
    pub(super) fn add_candidates(
        &mut self,
        role: Role,
        packs: Vec<PackPages>,
        comparison: Comparison,
    ) {
        let create_candidate = |source| Candidate { role, source, comparison, hashes: None.into() };
        self.candidates.extend(packs.into_iter().map(create_candidate));
    }

    pub(super) fn list_packs(&self) -> impl Iterator<Item = &PackPages> {
        self.candidates.iter().map(|candidate| &candidate.source)
    }

    /// Returns those of `pages` that the parent or its template holds in a pack.
    pub(super) fn select_stored_pages(&self, pages: &RoaringBitmap) -> RoaringBitmap {
        let mut stored_pages = RoaringBitmap::new();
        if self.is_incremental && !pages.is_empty() {
            for candidate in self.candidates.iter().filter(|it| it.role != Role::Unrecorded) {
                stored_pages |= &candidate.source.pages & pages;
            }
        }
        stored_pages - &self.parent_zero_pages
    }

    /// Returns the new snapshot's `zero_pages`, and its packs with their live pages.
    pub(super) fn apply_outcomes(
        &self,
        captured_pages: &RoaringBitmap,
        outcomes: Vec<Outcome>,
    ) -> (RoaringBitmap, Vec<PackPages>) {
        let mut zero_pages = &self.parent_zero_pages - captured_pages;
        let mut equal_pages = vec![RoaringBitmap::new(); self.candidates.len()];
        let mut packs = Vec::new();
        for outcome in outcomes {
            zero_pages |= outcome.zero_pages;
            for (candidate_index, pages) in outcome.equal_pages {
                equal_pages[candidate_index] |= pages;
            }
            packs.extend(outcome.new_pack);
        }
        let mut template_pages = RoaringBitmap::new();
        for (candidate, equal_pages) in self.candidates.iter().zip(equal_pages) {
            let (role, mut source) = (candidate.role, candidate.source.clone());
            source.pages = match role {
                Role::Template => {
                    template_pages |= source.pages;
                    continue;
                }
                Role::Parent => (source.pages - captured_pages) | equal_pages,
                Role::Unrecorded => equal_pages,
            };
            if !source.pages.is_empty() {
                if role == Role::Unrecorded {
                    record_coverage("snapshot_stored_pack_reused");
                }
                packs.push(source);
            }
        }
        if !self.is_incremental {
            zero_pages |= &template_pages - captured_pages;
        }
        (zero_pages & template_pages, packs)
    }
}
