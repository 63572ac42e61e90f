//! Predicting a snapshot's working set, and choosing the packs that hold it.

use std::cmp::Reverse;

use roaring::RoaringBitmap;
use sandplane_testpoint::{buggify, record_coverage};

use super::Upload;
use super::base::Base;
use super::compaction::is_sparse;
use crate::format::address::join_devices;
use crate::store::reader::PackPages;

/// Working-set packs may hold one unneeded page for this many needed ones, or the configured slack.
const UNNEEDED_PAGE_DIVISOR: u64 = 4;
/// Limit on the working-set packs beyond the least number that can hold the working set. A resume
/// waits for the slowest of their reads.
const MAX_EXTRA_PACKS: usize = 3;

impl Upload<'_> {
    /// Returns the addresses that the next resume probably needs first. A page that is known to be
    /// zero needs no read, and is left out.
    pub(super) fn predict_working_set(&self, base: &Base) -> RoaringBitmap {
        let hint = &self.working_set_hint;
        // A hint is only an optimization, so an invalid one is ignored.
        let to_addresses = |pages| join_devices(pages, self.geometry).unwrap_or_default();
        let mut inherited_pages = base.parent_working_set.clone();
        if let Some(retained_pages) = &hint.retained_pages {
            inherited_pages &= to_addresses(retained_pages);
        }
        let max_count =
            self.operation.engine.config.pages_per_working_set(self.geometry.page_bytes);
        let mut working_set = RoaringBitmap::new();
        for pages in hint.pages.iter().map(to_addresses).chain([inherited_pages]) {
            let pages = pages - &working_set;
            let mut pages = base.select_stored_pages(&pages) | (pages & &self.pages);
            pages.remove_biggest((working_set.len() + pages.len()).saturating_sub(max_count));
            working_set |= pages;
        }
        working_set.optimize();
        working_set
    }

    /// Marks the packs that a resume should fetch whole. Removes the other pages of `working_set`
    /// from `packs`, and returns them to be copied into new working-set packs.
    pub(super) fn select_working_set_packs(
        &self,
        packs: &mut Vec<PackPages>,
        working_set: &RoaringBitmap,
    ) -> Vec<PackPages> {
        let config = &self.operation.engine.config;
        let pages_per_pack = u64::from(config.pages_per_pack(self.geometry.page_bytes));
        let count_needed = |source: &PackPages| source.pages.intersection_len(working_set);
        let needed_count: u64 = packs.iter().map(count_needed).sum();
        let is_own = |source: &PackPages| source.writer == self.request.origin;

        let mut unneeded_budget = (needed_count / UNNEEDED_PAGE_DIVISOR)
            .max((config.working_set_slack_bytes / self.geometry.page_bytes).into());
        packs.sort_by_cached_key(|source| {
            let density = (count_needed(source) << 32) / source.pack.layout.pages.len();
            (Reverse(density), source.pack.id)
        });
        let mut selected = Vec::new();
        for (index, source) in packs.iter_mut().enumerate() {
            source.is_working_set = false;
            let count = count_needed(source);
            let unneeded_count = source.pack.layout.pages.len() - count;
            if count > 0
                && unneeded_count <= unneeded_budget
                && !is_sparse(source)
                && (is_own(source) || !buggify("snapshot_rewrite_working_set"))
            {
                unneeded_budget -= unneeded_count;
                selected.push((is_own(source), count, index));
            }
        }

        // The smallest older packs are merged while there are too many.
        selected.sort_unstable_by_key(|entry| Reverse(*entry));
        let max_pack_count = needed_count.div_ceil(pages_per_pack) as usize + MAX_EXTRA_PACKS;
        let mut copied_count = needed_count - selected.iter().map(|entry| entry.1).sum::<u64>();
        while selected.len() + copied_count.div_ceil(pages_per_pack) as usize > max_pack_count
            && let Some((_, count, _)) = selected.pop_if(|(is_own, ..)| !*is_own)
        {
            copied_count += count;
        }
        selected.into_iter().for_each(|(.., index)| packs[index].is_working_set = true);

        let mut copied = Vec::new();
        for source in packs.iter_mut().filter(|source| !source.is_working_set && !is_own(source)) {
            let pages = &source.pages & working_set & &self.readable_pages;
            if !pages.is_empty() {
                record_coverage("snapshot_working_set_copied");
                source.pages -= &pages;
                copied.push(PackPages { pages, ..source.clone() });
            }
        }
        packs.retain(|source| !source.pages.is_empty());
        copied
    }
}
