//! A session's page accesses in its last periods, from which its restores order their reads.
//!
//! A period is the life of one VM: from a create or a resume to the eviction.

use roaring::RoaringBitmap;
use sandplane_lifecycle::VmId;
use serde::{Deserialize, Serialize};

/// Number of periods that a manifest describes.
pub(crate) const MAX_PERIODS: usize = 4;

/// The accesses of one VM.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Period {
    pub(crate) vm: VmId,
    /// The pages that the first answer after the resume read. Empty if none was observed.
    pub(crate) first_answer: RoaringBitmap,
    /// Whether that answer read a stored page outside the working set of its restore.
    pub(crate) was_mispredicted: bool,
    /// The pages that were read or written in this period and in no later one.
    pub(crate) touched_pages: RoaringBitmap,
}

/// Only a hint: no value changes a snapshot's contents. The default describes no period.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct AccessHistory {
    /// The latest first.
    pub(crate) periods: Vec<Period>,
    /// The pages that are in the working set because they were written last.
    pub(crate) last_writes: RoaringBitmap,
    /// Number of pages that uploads may still copy into working-set packs. Negative after more
    /// were copied than `copy_percent` allows.
    pub(crate) copy_credit: i64,
}

impl AccessHistory {
    /// Returns the periods in which a first answer was observed, the latest first.
    pub(crate) fn list_answered_periods(&self) -> impl Iterator<Item = &Period> {
        self.periods.iter().filter(|period| !period.first_answer.is_empty())
    }

    /// Returns whether the latest first answer needed only its predicted working set.
    pub(crate) fn is_stable(&self) -> bool {
        self.list_answered_periods().next().is_some_and(|period| !period.was_mispredicted)
    }

    /// Returns the pages that any period touched.
    pub(crate) fn compute_touched_pages(&self) -> RoaringBitmap {
        self.periods.iter().fold(RoaringBitmap::new(), |all, period| all | &period.touched_pages)
    }

    /// Adds `period` as the latest. A checkpoint has already added a part of it if it has the same VM.
    pub(crate) fn add_period(&mut self, mut period: Period) {
        if self.periods.first().is_some_and(|latest| latest.vm == period.vm) {
            let saved = self.periods.remove(0);
            period.first_answer |= saved.first_answer;
            period.touched_pages |= saved.touched_pages;
            period.was_mispredicted |= saved.was_mispredicted;
        }
        if period.touched_pages.is_empty() {
            return;
        }
        self.periods.truncate(MAX_PERIODS - 1);
        self.periods.iter_mut().for_each(|earlier| earlier.touched_pages -= &period.touched_pages);
        self.periods.insert(0, period);
        for period in &mut self.periods {
            period.first_answer.optimize();
            period.touched_pages.optimize();
        }
    }
}
