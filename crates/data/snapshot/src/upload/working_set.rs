//! Choosing the packs that hold a snapshot's working set.

use std::cmp::Reverse;

use roaring::RoaringBitmap;
use sandplane_testpoint::{buggify, record_coverage};

use super::Upload;
use super::compaction::is_sparse;
use crate::store::reader::PackPages;

/// Working-set packs may hold one unneeded page for this many needed ones, or the configured slack.
const UNNEEDED_PAGE_DIVISOR: u64 = 4;
/// Limit on the working-set packs beyond the least number that can hold the working set. A resume
/// waits for the slowest of their reads.
const MAX_EXTRA_PACKS: usize = 3;

impl Upload<'_> {
    /// Marks the packs that a resume should fetch whole. Removes the other pages of `working_set`
    /// from `packs`, and returns them to be copied into new working-set packs.
    ///
    /// The copy may exceed `copy_credit` by one working set. Pages beyond that, and those that the VM
    /// lacks, stay in their packs, from which a resume reads them after the manifest.
    pub(super) fn select_working_set_packs(
        &self,
        packs: &mut Vec<PackPages>,
        working_set: &RoaringBitmap,
        copy_credit: i64,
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
        let mut free_count = needed_count.saturating_add_signed(copy_credit);
        // The most scattered pages come first: they cost a resume the most requests.
        for source in packs.iter_mut().rev().filter(|it| !it.is_working_set && !is_own(it)) {
            let pages = &source.pages & working_set & &self.readable_pages;
            if (1..=free_count).contains(&pages.len()) {
                free_count -= pages.len();
                record_coverage("snapshot_working_set_copied");
                source.pages -= &pages;
                copied.push(PackPages { pages, ..source.clone() });
            }
        }
        packs.retain(|source| !source.pages.is_empty());
        copied
    }
}
