//! Reading a snapshot's inherited packs from the store while a VM can still replace their pages.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use roaring::RoaringBitmap;
use sandplane_lifecycle::{ReadBackPlan, SnapshotRef};
use sandplane_vm::PageSets;

use crate::format::address::join_devices;
use crate::format::manifest::Manifest;
use crate::io::{IoClass, Signal};
use crate::store::reader::PackPages;
use crate::store::requests::Operation;
use crate::{RestoreError, SnapshotEngine};

/// What the read-backs of one eviction share, so that each page is read once.
#[derive(Default)]
pub struct ReadBackProgress {
    /// The pages that were read intact, by the key of their pack.
    verified_pages: Mutex<BTreeMap<String, RoaringBitmap>>,
    promotion: Arc<Signal>,
}

impl ReadBackProgress {
    /// Moves the reads ahead of the host's background loads.
    pub fn promote(&self) {
        self.promotion.set();
    }

    /// Returns the pages of `source` that are neither in `missing_pages` nor verified.
    fn select_unverified(
        &self,
        key: &str,
        source: &PackPages,
        missing_pages: &RoaringBitmap,
    ) -> Option<PackPages> {
        let mut pages = &source.pages - missing_pages;
        self.verified_pages.lock().get(key).inspect(|verified| pages -= *verified);
        source.select_pages(&pages)
    }
}

impl SnapshotEngine {
    /// Checks that the store can supply each page of `plan.snapshot` that is not in `missing_pages`,
    /// template pages included. No pack is read from the cache. It waits during a store outage, and an
    /// object that stays unreadable otherwise counts as corrupt.
    ///
    /// A final read-back omits the packs that the snapshot's own upload wrote, and ends with each
    /// other pack in which any read has shown a defect.
    pub async fn read_back(
        &self,
        plan: &ReadBackPlan,
        missing_pages: &PageSets,
        progress: &ReadBackProgress,
    ) -> Result<(), RestoreError> {
        let ReadBackPlan { snapshot, is_final } = plan;
        let cached_operation = Operation::for_upload(&self.shared).with_cache();
        let manifest = cached_operation.read_manifest(snapshot, None).await?;
        let mut sources = cached_operation.list_page_sources(snapshot, &manifest).await?;
        sources.retain(|it| !(it.pages.is_empty() || *is_final && it.writer == snapshot.origin));
        // Only stored pages can be missing, so they fit. Otherwise every page is read.
        let missing_pages = join_devices(missing_pages, manifest.geometry).unwrap_or_default();

        let mut operation = Operation::for_upload(&self.shared);
        (operation.class, operation.promotion) = (IoClass::Session, progress.promotion.clone());
        let select_unverified = |source: &PackPages| {
            progress.select_unverified(&operation.format_pack_key(source), source, &missing_pages)
        };
        let unverified: Vec<_> = sources.iter().filter_map(select_unverified).collect();
        let jobs = unverified.into_iter().map(|it| operation.read_back_pages(it, progress));
        operation.run_concurrently(jobs).await?;

        operation.verify_suspect_packs(sources.iter().filter(|_| *is_final)).await
    }
}

impl Operation<'_> {
    /// Returns the packs of `snapshot` and of its template, each with the pages that it supplies.
    pub(crate) async fn list_page_sources(
        &self,
        snapshot: &SnapshotRef,
        manifest: &Manifest,
    ) -> Result<Vec<PackPages>, RestoreError> {
        let overridden_pages = manifest.compute_overridden_pages(&manifest.compute_stored_pages());
        let mut sources =
            self.read_template_packs(manifest.template.as_ref(), manifest.geometry).await?;
        sources.iter_mut().for_each(|source| source.pages -= &overridden_pages);
        sources.extend(PackPages::from_manifest(manifest, &snapshot.origin));
        Ok(sources)
    }

    async fn read_back_pages(
        &self,
        source: PackPages,
        progress: &ReadBackProgress,
    ) -> Result<(), RestoreError> {
        let key = self.format_pack_key(&source);
        let reads = self.plan_reads(std::slice::from_ref(&source)).map(|(_, read)| read);
        let reads: Vec<_> = reads.collect();
        let read_bytes: u64 = reads.iter().map(|it| it.byte_range.end - it.byte_range.start).sum();
        // A whole pack takes one request, and is verified without decompressing it.
        let pages = if 2 * read_bytes >= source.pack.length() - u64::from(source.pack.index_length)
        {
            let pages = source.pack.layout.pages.clone();
            self.verify_whole_pack(source).await?;
            pages
        } else {
            for read in &reads {
                self.read_pages(&source, read).await?;
            }
            source.pages
        };
        *progress.verified_pages.lock().entry(key).or_default() |= pages;
        Ok(())
    }
}
