//! Pinning a snapshot's inherited packs, or reading them from the store, while a VM can still replace their pages.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;

use futures::future::select;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use sandplane_lifecycle::{ReadBackPlan, SnapshotOrigin, SnapshotRef};
use sandplane_testpoint::record_coverage;
use sandplane_vm::PageSets;
use tokio::sync::Notify;

use crate::format::address::join_devices;
use crate::format::manifest::Manifest;
use crate::io::{IoClass, Signal};
use crate::store::reader::PackPages;
use crate::store::requests::Operation;
use crate::{RestoreError, SnapshotEngine};

/// What the read-backs of one eviction share, so that each page is read once.
#[derive(Default)]
pub struct ReadBackProgress {
    /// The pages that were pinned or read intact, by the key of their pack.
    verified_pages: Mutex<BTreeMap<String, RoaringBitmap>>,
    promotion: Arc<Signal>,
    /// The keys of the packs that a successor of the running read-back's snapshot inherits.
    inherited_keys: Mutex<Option<BTreeSet<String>>>,
    inherited_keys_change: Notify,
    verification_signal: Notify,
}

impl ReadBackProgress {
    /// Moves the reads ahead of the host's background loads.
    pub fn promote(&self) {
        self.promotion.set();
    }

    /// Completes once a read-back has pinned or read another pack.
    pub async fn wait_for_verified_pack(&self) {
        self.verification_signal.notified().await;
    }

    /// Undoes [`SnapshotEngine::narrow_read_back`], for the next read-back.
    pub fn clear_successor(&self) {
        self.inherited_keys.lock().take();
    }

    /// Completes once a successor of the running read-back's snapshot does not need the pack `key`.
    async fn wait_until_obsolete(&self, key: &str) {
        loop {
            let change = self.inherited_keys_change.notified();
            if self.inherited_keys.lock().as_ref().is_some_and(|keys| !keys.contains(key)) {
                return;
            }
            change.await;
        }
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
    /// template pages included, unless it can pin the page's pack. It waits during a store outage, and an
    /// object that stays unreadable otherwise counts as corrupt.
    ///
    /// A final read-back omits the packs that the snapshot's own upload wrote, and ends with each
    /// other pack in which any read has shown a defect. Any other read-back ignores a pack that is
    /// corrupt or was collected.
    pub async fn read_back(
        &self,
        plan: &ReadBackPlan,
        missing_pages: &PageSets,
        progress: &ReadBackProgress,
    ) -> Result<(), RestoreError> {
        let ReadBackPlan { snapshot, is_final, interrupted_upload, includes_own_packs } = plan;
        let mut cached_operation = Operation::for_upload(&self.shared).with_cache();
        cached_operation.is_speculative = !is_final;
        let manifest = cached_operation.read_manifest(snapshot, None).await?;
        let mut sources = cached_operation.list_page_sources(snapshot, &manifest).await?;
        let omits_own_packs = *is_final && !includes_own_packs;
        sources
            .retain(|it| !(it.pages.is_empty() || omits_own_packs && it.writer == snapshot.origin));
        // Only stored pages can be missing, so they fit. Otherwise every page is read.
        let missing_pages = join_devices(missing_pages, manifest.geometry).unwrap_or_default();

        let [operation, caching_operation] = [false, true].map(|caches_downloads| {
            let mut operation = Operation::for_upload(&self.shared);
            (operation.class, operation.promotion) =
                (IoClass::ReadBack, progress.promotion.clone());
            (operation.is_speculative, operation.caches_downloads) = (!is_final, caches_downloads);
            operation
        });
        let select_unverified = |source: &PackPages| {
            progress.select_unverified(&operation.format_pack_key(source), source, &missing_pages)
        };
        let is_omitted = |source: &PackPages| {
            source.writer.get_session() == snapshot.origin.get_session()
                && matches!(source.writer, SnapshotOrigin::Session { id, .. } if Some(id) == *interrupted_upload)
        };
        let unverified: Vec<_> =
            sources.iter().filter(|it| !is_omitted(it)).filter_map(select_unverified).collect();
        let jobs = unverified
            .into_iter()
            .map(|it| operation.read_back_pack(it, &caching_operation, progress));
        operation.run_concurrently(jobs).await?;

        if *is_final {
            // The packs that were read back are new to the cache.
            let packs = PackPages::from_manifest(&manifest, &snapshot.origin);
            operation.record_cached_snapshot(snapshot, &packs, &manifest.history);
        }
        operation.verify_suspect_packs(sources.iter().filter(|_| *is_final)).await
    }

    /// Makes the running read-back of `progress` skip each pack that `successor` does not inherit, if it is not
    /// final.
    pub async fn narrow_read_back(&self, successor: &SnapshotRef, progress: &ReadBackProgress) {
        let mut operation = Operation::for_upload(&self.shared).with_cache();
        operation.is_speculative = true;
        let Ok(manifest) = operation.read_manifest(successor, None).await else { return };
        let Ok(sources) = operation.list_page_sources(successor, &manifest).await else { return };
        let sources = sources.iter().filter(|source| !source.pages.is_empty());
        *progress.inherited_keys.lock() =
            Some(sources.map(|source| operation.format_pack_key(source)).collect());
        progress.inherited_keys_change.notify_waiters();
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

    /// Returns how many bytes the read-back of `source.pages` downloads.
    pub(crate) fn count_read_back_bytes(&self, source: &PackPages) -> u64 {
        let reads = self.plan_reads(std::slice::from_ref(source));
        let read_bytes: u64 =
            reads.map(|(_, read)| read.byte_range.end - read.byte_range.start).sum();
        // A whole pack takes one request, and is verified without decompressing it.
        let is_whole = 2 * read_bytes >= source.pack.length() - u64::from(source.pack.index_length);
        if is_whole { source.pack.length() } else { read_bytes }
    }

    /// Returns whether the cache lacks bytes of the pack of `source`, if its pin has failed. A file of its
    /// length has holes if nothing else can have prevented the pin.
    fn is_cached_copy_incomplete(&self, source: &PackPages) -> bool {
        let (key, length) = (self.format_pack_key(source), source.pack.length());
        self.engine.cache.as_ref().is_some_and(|cache| {
            let can_pin = self.engine.config.pins_packs && cache.has_pin_budget(length);
            can_pin || !cache.contains_object(&key, length)
        })
    }

    async fn read_back_pack(
        &self,
        source: PackPages,
        caching_operation: &Self,
        progress: &ReadBackProgress,
    ) -> Result<(), RestoreError> {
        let key = self.format_pack_key(&source);
        let read = pin!(self.read_back_pages(source, caching_operation, progress));
        if !self.is_speculative {
            return read.await;
        }
        select(pin!(progress.wait_until_obsolete(&key)), read).await;
        Ok(())
    }

    async fn read_back_pages(
        &self,
        source: PackPages,
        caching_operation: &Self,
        progress: &ReadBackProgress,
    ) -> Result<(), RestoreError> {
        let key = self.format_pack_key(&source);
        let read_bytes = self.count_read_back_bytes(&source);
        let is_pinned = self.pin_pack(&source, read_bytes / 2).await?;
        // The session's next return finds what is cached here, and it needs no pin.
        let reader = if self.is_cached_copy_incomplete(&source) { caching_operation } else { self };
        let pages = if is_pinned {
            record_coverage("inherited_pack_pinned");
            source.pack.layout.pages.clone()
        } else if read_bytes == source.pack.length() {
            let pages = source.pack.layout.pages.clone();
            reader.verify_whole_pack(source).await?;
            pages
        } else {
            let reads = self.plan_reads(std::slice::from_ref(&source)).map(|(_, read)| read);
            for read in reads.collect::<Vec<_>>() {
                reader.read_pages(&source, &read).await?;
            }
            source.pages
        };
        *progress.verified_pages.lock().entry(key).or_default() |= pages;
        progress.verification_signal.notify_one();
        Ok(())
    }
}
