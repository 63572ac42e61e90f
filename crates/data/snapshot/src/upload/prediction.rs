//! Predicting the pages that a snapshot's next resume needs first.

use roaring::RoaringBitmap;
use sandplane_lifecycle::SnapshotOrigin;

use super::Upload;
use super::base::Base;
use crate::format::address::join_devices;
use crate::format::history::{AccessHistory, Period};

/// First answers recur if one in this many of the pages that were new in an answer had been in an
/// earlier one.
const RECURRING_PAGE_DIVISOR: u64 = 4;

/// What a manifest says about its next restore.
#[derive(Clone, Debug, Default)]
pub(crate) struct Prediction {
    pub(crate) working_set: RoaringBitmap,
    pub(crate) history: AccessHistory,
}

fn join_pages<'a>(sets: impl IntoIterator<Item = &'a &'a RoaringBitmap>) -> RoaringBitmap {
    sets.into_iter().fold(RoaringBitmap::new(), |all, pages| all | *pages)
}

/// Returns whether `answers`, the latest first, return to earlier ones, as they do when a user
/// alternates between commands. A working set that drifts never needs its dropped pages again.
fn is_recurring(answers: &[&RoaringBitmap]) -> bool {
    let (mut new_count, mut recurring_count) = (0, 0);
    for index in 2..answers.len() {
        let new_pages = answers[index - 2] - answers[index - 1];
        new_count += new_pages.len();
        recurring_count += new_pages.intersection_len(&join_pages(&answers[index..]));
    }
    recurring_count > 0 && recurring_count * RECURRING_PAGE_DIVISOR >= new_count
}

impl Upload<'_> {
    /// Adds the VM's accesses to the parent's history, and chooses the working set. A page that is
    /// known to be zero needs no read, and is left out.
    pub(super) fn predict_accesses(&self, base: &Base) -> Prediction {
        let (hint, parent) = (&self.working_set_hint, &base.parent_prediction);
        // A hint is only an optimization, so an invalid one is ignored.
        let to_addresses = |pages| join_devices(pages, self.geometry).unwrap_or_default();
        let select_stored =
            |pages: RoaringBitmap| base.select_stored_pages(&pages) | (pages & &self.pages);
        let mut history = parent.history.clone();
        let mut working_set = select_stored(to_addresses(&hint.expected_pages));
        if let SnapshotOrigin::Session { id, .. } = self.request.origin {
            let first_answer = select_stored(to_addresses(&hint.first_answer));
            let read_pages = to_addresses(&hint.read_pages);
            // An earlier checkpoint of this VM has already judged a part of the answer.
            let saved_period = history.periods.first().filter(|period| period.vm == id.vm);
            let mut missed_pages = &first_answer - &parent.working_set;
            saved_period.inspect(|period| missed_pages -= &period.first_answer);
            let has_answered = !first_answer.is_empty();
            history.add_period(Period {
                vm: id.vm,
                was_mispredicted: !missed_pages.is_empty(),
                touched_pages: select_stored(to_addresses(&hint.written_pages) | &read_pages)
                    | &first_answer,
                first_answer,
            });

            let last_writes = select_stored(to_addresses(&hint.last_writes));
            if has_answered {
                // A delay that ends the first answer early must not shrink the working set.
                working_set |= &parent.working_set & read_pages;
                working_set |= self.select_answer_pages(&history, missed_pages, &working_set);
            } else if working_set.is_empty() {
                working_set = parent.working_set.clone();
                if !last_writes.is_empty() {
                    working_set -= &history.last_writes;
                }
            }
            if !last_writes.is_empty() {
                history.last_writes = last_writes - &working_set;
            }
            history.last_writes.optimize();
            working_set = select_stored(working_set | &history.last_writes);
        }
        working_set.optimize();
        Prediction { working_set, history }
    }

    /// Returns the pages that first answers add to `working_set`: those that the latest one and an
    /// earlier one read, and up to `working_set_bytes` of the others.
    fn select_answer_pages(
        &self,
        history: &AccessHistory,
        missed_pages: RoaringBitmap,
        working_set: &RoaringBitmap,
    ) -> RoaringBitmap {
        let answers: Vec<_> = history.list_answered_periods().map(|it| &it.first_answer).collect();
        let Some((latest, earlier)) = answers.split_first() else { return RoaringBitmap::new() };
        let mut selected = *latest & join_pages(earlier);
        let earlier = earlier.iter().filter(|_| is_recurring(&answers));
        let config = &self.operation.engine.config;
        let mut free_count = config.pages_per_working_set(self.geometry.page_bytes);
        for pages in [&missed_pages].into_iter().chain(earlier.copied()) {
            let mut pages = pages - working_set - &selected;
            pages.remove_biggest(pages.len().saturating_sub(free_count));
            free_count -= pages.len();
            selected |= pages;
        }
        selected
    }
}
