//! Rewriting older packs, so that stored bytes and restore requests do not grow with the number of
//! snapshots. The pages come from the VM, so a pack stays while the VM lacks one of its live pages.

use std::sync::Arc;

use roaring::RoaringBitmap;
use sandplane_testpoint::{buggify, is_bug_planted, record_coverage};
use sandplane_vm::VmError;

use super::base::Base;
use super::batch::Purpose;
use super::prediction::Prediction;
use super::{AttemptError, Upload};
use crate::engine::Shared;
use crate::format::address::split_page_sets;
use crate::store::reader::PackPages;
use crate::{EngineConfig, UploadError};

/// Limit on a snapshot's stored bytes relative to its live bytes. Live bytes are estimated, and the
/// margin keeps the true figure below 200.
const MAX_STORED_PERCENT: u64 = 190;
/// The limit while the cache has a shortage. Copying the pages costs less than downloading them at each return.
/// See `journal/cache-retention.md`.
const SHORTAGE_STORED_PERCENT: u64 = 150;
/// A restore prepares for a period that adds this percentage of the live bytes. The next one catches up with more.
const PERIOD_GROWTH_PERCENT: u64 = 20;
/// A pack is small if its live pages fill less than one in this many of a full pack's.
const SMALL_PACK_DIVISOR: u64 = 8;
/// Small packs are merged when a snapshot inherits more than this many.
const MAX_SMALL_PACKS: usize = 32;
/// The same limit while uploads have a backlog.
const BACKLOG_MAX_SMALL_PACKS: usize = 4 * MAX_SMALL_PACKS;

/// Returns whether the pack by itself exceeds [`MAX_STORED_PERCENT`].
pub(super) fn is_sparse(source: &PackPages) -> bool {
    source.pack.layout.pages.len() * 100 > source.pages.len() * MAX_STORED_PERCENT
}

/// While uploads have a backlog, they copy only what [`MAX_STORED_PERCENT`] requires.
fn has_backlog(engine: &Shared) -> bool {
    engine.upload_scheduler.has_backlog(engine.runtime.now())
}

fn get_max_stored_percent(engine: &Shared) -> u64 {
    match engine.cache.as_ref().is_some_and(|cache| cache.has_shortage()) && !has_backlog(engine) {
        true => SHORTAGE_STORED_PERCENT,
        false => MAX_STORED_PERCENT,
    }
}

/// Returns the share of the pack's pages that are live, in units of 2^-32.
fn measure_fill(source: &PackPages) -> u64 {
    (source.pages.len() << 32) / source.pack.layout.pages.len()
}

fn count_obsolete_bytes(source: &PackPages) -> u64 {
    source.pack.length() - source.estimate_stored_bytes()
}

/// Returns the stored bytes of `packs` above `max_percent` of their live bytes.
fn count_excess_bytes(packs: &[PackPages], max_percent: u64) -> u64 {
    let live_bytes: u64 = packs.iter().map(PackPages::estimate_stored_bytes).sum();
    let stored_bytes: u64 = packs.iter().map(|source| source.pack.length()).sum();
    stored_bytes.saturating_sub(live_bytes * max_percent / 100)
}

fn is_small(source: &PackPages, config: &EngineConfig) -> bool {
    let full_pages = config.pages_per_pack(source.pack.layout.page_bytes);
    source.pages.len() * SMALL_PACK_DIVISOR < full_pages.into()
}

/// Returns the live pages of those of a snapshot's `packs` that its successor may have to compact.
pub(crate) fn predict_victim_pages(packs: &[PackPages], engine: &Shared) -> RoaringBitmap {
    let mut excess_bytes =
        count_excess_bytes(packs, get_max_stored_percent(engine) - PERIOD_GROWTH_PERCENT);
    let mut packs: Vec<_> = packs.iter().filter(|source| !source.is_working_set).collect();
    packs.sort_by_cached_key(|source| measure_fill(source));
    let mut pages = RoaringBitmap::new();
    for source in packs {
        if excess_bytes > 0 || is_small(source, &engine.config) {
            excess_bytes = excess_bytes.saturating_sub(count_obsolete_bytes(source));
            pages |= &source.pages;
        }
    }
    pages
}

impl Upload<'_> {
    /// Copies pages from the older packs in `packs` into new ones: the scattered part of
    /// the working set, and the live pages of packs that are mostly obsolete or too small. Pages
    /// that recent periods touched are kept apart from the others, so that a restore reads them first.
    pub(super) async fn compact_packs(
        &self,
        packs: &mut Vec<PackPages>,
        prediction: &mut Prediction,
    ) -> Result<(), AttemptError> {
        let Prediction { working_set, history } = prediction;
        let config = &self.operation.engine.config;
        let new_packs = packs.iter().filter(|source| source.writer == self.request.origin);
        let new_count: u64 = new_packs.map(|source| source.pages.len()).sum();
        let earned_credit = new_count * u64::from(config.copy_percent) / 100;
        history.copy_credit = history.copy_credit.saturating_add_unsigned(earned_credit);
        let uncompacted_packs = packs.clone();
        let mut copy_credit = history.copy_credit;
        if has_backlog(self.operation.engine) {
            record_coverage("snapshot_copies_postponed");
            copy_credit = i64::MIN;
        }
        let mut sources = self.select_working_set_packs(packs, working_set, copy_credit);
        for victim in self.take_victims(packs) {
            record_coverage("snapshot_packs_compacted");
            sources.push(victim);
        }
        let mut pages = RoaringBitmap::new();
        sources.iter().for_each(|source| pages |= &source.pages);
        if is_bug_planted("r8_compaction_drops_unread_pages") {
            pages &= &self.readable_pages;
        }
        pages -= self.keep_overwritten_pages(packs, &sources, &pages).await;
        history.copy_credit = history.copy_credit.saturating_sub_unsigned(pages.len());
        let touched_pages = history.compute_touched_pages();
        // A smaller copy would only gain another small pack.
        let is_split = pages.len() > config.pages_per_pack(self.geometry.page_bytes).into();
        let groups = &[&*working_set, &touched_pages][..1 + usize::from(is_split)];
        // The base is empty, so every page that is not zero enters a new pack.
        let outcomes =
            match self.store_pages(&pages, groups, Purpose::Compact, &Base::default()).await {
                // Every changed page is stored, so a VM that has lost its clean pages is still saved.
                Err(AttemptError::Fatal(UploadError::Capture(
                    VmError::Exited | VmError::Failed(_),
                ))) => {
                    *packs = uncompacted_packs;
                    return Ok(());
                }
                result => result?,
            };
        if let Some(address) = outcomes.iter().find_map(|outcome| outcome.zero_pages.min()) {
            let cause =
                format!("clean page {address} is zero in the capture, but not in its parent");
            return Err(AttemptError::Fatal(UploadError::ParentCorrupt(cause)));
        }
        for mut new_pack in outcomes.into_iter().filter_map(|outcome| outcome.new_pack) {
            new_pack.is_working_set = new_pack.pages.is_subset(working_set);
            packs.push(new_pack);
        }
        Ok(())
    }

    /// Returns those of `pages` that a running guest has overwritten since the capture, and puts their part
    /// of `sources` back into `packs`. The next snapshot replaces them.
    async fn keep_overwritten_pages(
        &self,
        packs: &mut Vec<PackPages>,
        sources: &[PackPages],
        pages: &RoaringBitmap,
    ) -> RoaringBitmap {
        // The address of a memory page is its index.
        let [memory_pages, _] = split_page_sets(pages);
        let overwritten = self.request.capture.preserve_memory(&memory_pages).await;
        for part in sources.iter().filter_map(|source| source.select_pages(&overwritten)) {
            match packs.iter_mut().find(|source| Arc::ptr_eq(&source.pack, &part.pack)) {
                Some(source) => source.pages |= part.pages,
                None => packs.push(part),
            }
        }
        overwritten
    }

    /// Removes the packs to rewrite: the emptiest, until [`get_max_stored_percent`] is met,
    /// and the small ones if there are too many.
    fn take_victims(&self, packs: &mut Vec<PackPages>) -> Vec<PackPages> {
        let mut excess_bytes =
            count_excess_bytes(packs, get_max_stored_percent(self.operation.engine));
        packs.sort_by_cached_key(measure_fill);
        let is_candidate = |source: &PackPages| {
            source.writer != self.request.origin
                && !source.is_working_set
                && (source.pages.is_subset(&self.readable_pages)
                    || is_bug_planted("r8_compaction_drops_unread_pages"))
        };
        let select_victim = |source: &mut PackPages| {
            let is_victim =
                is_candidate(source) && (excess_bytes > 0 || buggify("snapshot_compact_pack"));
            if is_victim {
                excess_bytes = excess_bytes.saturating_sub(count_obsolete_bytes(source));
            }
            is_victim
        };
        let mut victims: Vec<PackPages> = packs.extract_if(.., select_victim).collect();

        let config = &self.operation.engine.config;
        let is_small = |source: &PackPages| is_candidate(source) && is_small(source, config);
        let max_count = match has_backlog(self.operation.engine) {
            true => BACKLOG_MAX_SMALL_PACKS,
            false => MAX_SMALL_PACKS,
        };
        if packs.iter().filter(|source| is_small(source)).count() > max_count {
            victims.extend(packs.extract_if(.., |source| is_small(source)));
        }
        victims
    }
}
