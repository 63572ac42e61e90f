//! The order in which a running VM's missing pages are loaded.

use std::cmp::Reverse;

use roaring::RoaringBitmap;
use sandplane_vm::Device;

use super::source::PageSource;
use crate::format::address::get_address;
use crate::format::history::AccessHistory;
use crate::io::IoClass;
use crate::store::reader::PackPages;

/// A session's pack is predicted, and read whole, if one in this many of its live pages was touched.
/// Sparser pages cost about as many bytes or requests as the whole pack.
const DENSE_PACK_DIVISOR: u64 = 2;
/// The touched pages of a template's pack are read if they are one in this many of its pages.
const DENSE_TEMPLATE_PACK_DIVISOR: u64 = 8;

/// Pages that the background load installs with one priority, in the order of `packs`.
pub(super) struct Tier {
    pub(super) class: IoClass,
    pub(super) packs: Vec<PackPages>,
}

pub(super) fn select_pages(packs: &[PackPages], pages: &RoaringBitmap) -> Vec<PackPages> {
    packs.iter().filter_map(|pack| pack.select_pages(pages)).collect()
}

/// Returns the share of `pack`'s live pages that are in `pages`, in units of 2^-32.
fn measure_density(pack: &PackPages, pages: &RoaringBitmap) -> u64 {
    (pack.pages.intersection_len(pages) << 32) / pack.pages.len().max(1)
}

fn is_dense(pack: &PackPages, pages: &RoaringBitmap, divisor: u64) -> bool {
    measure_density(pack, pages) * divisor >= 1 << 32
}

/// Returns those of a snapshot's `packs` that hold its working set, or that its last period has used densely.
pub(crate) fn select_predicted_packs<'a>(
    packs: &'a [PackPages],
    history: &AccessHistory,
) -> Vec<&'a PackPages> {
    let is_predicted = |pack: &&PackPages| {
        let is_touched = |pages| is_dense(pack, pages, DENSE_PACK_DIVISOR);
        pack.is_working_set
            || history.periods.first().is_some_and(|it| is_touched(&it.touched_pages))
    };
    packs.iter().filter(is_predicted).collect()
}

impl PageSource {
    /// Returns the tiers in the order of loading. Together they hold all of `own_pages`. A page
    /// belongs to the first tier that holds it.
    ///
    /// `round_trip_bytes` is what the store can send in the time of one more request.
    pub(super) fn list_tiers(&self, round_trip_bytes: u64) -> Vec<Tier> {
        let history = &self.history;
        // A session that needed only its working set leaves the store to the others.
        let (memory_class, predicted_class) = match history.is_stable() {
            true => (IoClass::Predicted, IoClass::Session),
            false => (IoClass::WorkingSet, IoClass::Predicted),
        };
        let mut tiers = Vec::new();
        let mut add_tier = |class, packs: Vec<PackPages>| {
            tiers.extend((!packs.is_empty()).then_some(Tier { class, packs }));
        };
        let template_packs = self.select_template_packs(&self.template_pages);
        let select_stored = |pages: &RoaringBitmap| {
            [&self.own_packs, &template_packs].map(|packs| select_pages(packs, pages)).concat()
        };
        add_tier(IoClass::Predicted, select_stored(&self.working_set));

        let mut memory = RoaringBitmap::new();
        memory.insert_range(
            0..self
                .own_pages
                .range(..get_address(Device::Disk, 0))
                .next_back()
                .map_or(0, |last| last + 1),
        );
        let memory_packs = self.own_packs.iter().filter(|pack| !pack.is_working_set);
        let memory_packs: Vec<_> = memory_packs.filter_map(|it| it.select_pages(&memory)).collect();
        if memory_packs.iter().map(PackPages::estimate_stored_bytes).sum::<u64>()
            <= round_trip_bytes
        {
            add_tier(memory_class, memory_packs);
        }

        let mut answers = history.list_answered_periods().map(|period| &period.first_answer);
        add_tier(predicted_class, answers.next().map(select_stored).unwrap_or_default());
        let mut other_answers = self.get_template_working_set().cloned().unwrap_or_default();
        answers.for_each(|pages| other_answers |= pages);
        let mut packs = self.own_packs.clone();
        let mut touched_pages = RoaringBitmap::new();
        let mut take_dense_packs = |pages: Option<&RoaringBitmap>| {
            pages.inspect(|pages| touched_pages |= *pages);
            let is_match =
                |pack: &mut PackPages| is_dense(pack, &touched_pages, DENSE_PACK_DIVISOR);
            packs.extract_if(.., is_match).collect()
        };
        let mut periods = history.periods.iter().map(|period| &period.touched_pages);
        add_tier(predicted_class, take_dense_packs(periods.next()));
        add_tier(predicted_class, select_stored(&other_answers));
        periods.for_each(|pages| add_tier(IoClass::Session, take_dense_packs(Some(pages))));

        let is_memory = |pack: &PackPages| !pack.pages.is_disjoint(&memory);
        packs
            .sort_by_cached_key(|it| Reverse((is_memory(it), measure_density(it, &touched_pages))));
        let needed_template_packs = (template_packs.iter())
            .filter(|pack| is_dense(pack, &touched_pages, DENSE_TEMPLATE_PACK_DIVISOR))
            .filter_map(|pack| pack.select_pages(&touched_pages));
        let (touched_packs, other_packs) = (packs.into_iter())
            .partition(|pack| is_memory(pack) || !pack.pages.is_disjoint(&touched_pages));
        add_tier(IoClass::Session, touched_packs);
        add_tier(IoClass::Template, needed_template_packs.collect());
        add_tier(IoClass::Session, other_packs);
        tiers
    }
}
