//! Estimating how many sessions compete for each host's cache. See `journal/cache-retention.md`.

use std::collections::BTreeMap;

use sandplane_lifecycle::{Host, HostId};

/// The counts are halved when their mean reaches this.
const MAX_MEAN_COUNT: u64 = 16;
/// What a cache without recent restores is worth, against the busiest one: an eighth of a host's slots.
const UNUSED_CACHE_DISCOUNT: i64 = Host::FULL_COST / 8;

/// The recent restores that this proposer has sent to each host.
///
/// Sessions return to their last host, and idle ones use no slot. So only this shows that a host which has
/// ended its drain has room for the sessions of the next drained one, while the other caches are full.
#[derive(Clone, Debug, Default)]
pub(crate) struct Turnover {
    counts: BTreeMap<HostId, u64>,
    total_count: u64,
}

impl Turnover {
    pub(crate) fn record_restore(&mut self, host: &HostId) {
        *self.counts.entry(host.clone()).or_default() += 1;
        self.total_count += 1;
        if self.total_count >= MAX_MEAN_COUNT * self.counts.len() as u64 {
            self.counts.values_mut().for_each(|count| *count /= 2);
            self.counts.retain(|_, count| *count > 0);
            self.total_count = self.counts.values().sum();
        }
    }

    pub(crate) fn get_count(&self, host: &Host) -> u64 {
        self.counts.get(host.id()).copied().unwrap_or(0)
    }

    /// `max_count` is the highest [count](Self::get_count) of the compared hosts. A few restores show little.
    pub(crate) fn compute_discount(&self, host: &Host, max_count: u64) -> i64 {
        let difference = max_count.saturating_sub(self.get_count(host));
        UNUSED_CACHE_DISCOUNT / max_count.max(MAX_MEAN_COUNT) as i64 * difference as i64
    }
}
