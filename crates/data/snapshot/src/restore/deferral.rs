//! Postponing the install of a session's packs that the cache holds intact.
//!
//! A fault reads such a pack without the store, so its install would only take cores from the first
//! answers. It starts once the VM has outlived a delay, faults often, or the cache drops one of the packs.

use std::pin::pin;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures::future::{select, select_all};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use sandplane_runtime::CpuWork;
use sandplane_testpoint::record_coverage;
use sandplane_vm::{Device, PageSets};

use super::tiers::Tier;
use crate::cache::{EvictionSignal, PinState};
use crate::format::address::{get_address, split_page_sets};
use crate::io::{IoClass, Signal};
use crate::store::reader::PackPages;
use crate::store::requests::Operation;
use crate::upload::predict_victim_pages;
use crate::{LoadScope, ObjectCache, PageLoader, RestoreError};

/// The deferral ends at this many faults, which have stalled the guest for about 0.1 s. A changing first
/// answer has fewer, and a guest that scans its data would have thousands more.
const MAX_DEFERRED_FAULTS: u32 = 128;
/// Outlasts a first answer from the cache.
const VICTIM_INSTALL_DELAY: Duration = Duration::from_millis(250);

/// The packs whose install one VM has postponed.
#[derive(Default)]
pub(super) struct Deferral {
    /// The cache evicts a pack last while its signal exists.
    packs: Mutex<Vec<(PackPages, EvictionSignal)>>,
    fault_count: AtomicU32,
    fault_limit_signal: Signal,
}

impl Deferral {
    pub(super) fn record_fault(&self) {
        if self.fault_count.fetch_add(1, Ordering::Relaxed) >= MAX_DEFERRED_FAULTS - 1 {
            self.fault_limit_signal.set();
        }
    }

    pub(super) fn release_packs(&self) {
        self.packs.lock().clear();
    }

    fn collect_pages(&self) -> RoaringBitmap {
        self.packs.lock().iter().fold(RoaringBitmap::new(), |pages, (pack, _)| pages | &pack.pages)
    }
}

impl PageLoader {
    /// Returns the pages whose install is postponed. An eviction protects them as if the VM held them.
    pub fn get_deferred_pages(&self) -> PageSets {
        split_page_sets(&self.deferral.collect_pages())
    }

    /// Waits until the pages that [`LoadScope::Uncached`](crate::LoadScope::Uncached) has left are due.
    /// Returns `false` at once if it has left none.
    pub async fn wait_for_deferred_pages(&self) -> bool {
        let evictions: Vec<_> =
            self.deferral.packs.lock().iter().map(|(_, signal)| signal.clone()).collect();
        if evictions.is_empty() {
            return false;
        }
        record_coverage("cached_packs_deferred");
        let fault_limit = pin!(self.deferral.fault_limit_signal.wait_until_set());
        let early_end = select(fault_limit, select_all(evictions));
        self.engine.runtime.timeout(self.engine.config.cached_install_delay, early_end).await.ok();
        true
    }

    /// Returns whether the cache has a file of the length of `source`'s pack, which may have holes.
    pub(super) fn has_cache_file(&self, source: &PackPages) -> bool {
        let key = self.engine.keys.format_pack_key(&source.writer, &source.pack.id);
        self.engine.cache.as_ref().is_some_and(|it| it.contains_object(&key, source.pack.length()))
    }

    /// Removes from `tiers` the cached pages that are unpredicted or belong to the disk, whose faults cost a guest no
    /// more than a disk read. Defers them, and returns those that a compaction may copy from the VM.
    pub(super) fn defer_cached_packs(&self, tiers: &mut [Tier]) -> Vec<PackPages> {
        let Some(cache) = self.engine.get_pinning_cache() else { return Vec::new() };
        let victim_pages = predict_victim_pages(&self.source.own_packs, &self.engine);
        let pages = (&self.source.own_pages & &*self.missing_pages.lock()) - &self.claimed_pages;
        let mut disk_pages = pages.clone();
        disk_pages.remove_range(..get_address(Device::Disk, 0));
        let (mut deferred_packs, mut victim_packs) = (Vec::new(), Vec::new());
        for tier in tiers {
            let pages = if tier.class == IoClass::Session { &pages } else { &disk_pages };
            tier.packs.retain_mut(|pack| {
                let key = self.engine.keys.format_pack_key(&pack.writer, &pack.pack.id);
                if self.has_cache_file(pack)
                    && let Some(part) = pack.select_pages(pages)
                    && let Some(signal) = cache.watch_eviction(&key)
                {
                    pack.pages -= &part.pages;
                    if !part.pages.is_disjoint(&victim_pages) {
                        victim_packs.push(part.clone());
                    }
                    deferred_packs.push((part, signal));
                }
                !pack.pages.is_empty()
            });
        }
        *self.deferral.packs.lock() = deferred_packs;
        victim_packs
    }

    /// Installs the deferred packs that are incomplete in the cache, and after the first answer `victim_packs`.
    /// Returns the error of a corrupt range, if there is one.
    pub(super) async fn load_undeferrable_packs(
        &self,
        victim_packs: Vec<PackPages>,
    ) -> Result<Option<RestoreError>, RestoreError> {
        let load_packs = async |packs| {
            self.load_tiers(&[Tier { class: IoClass::Session, packs }], LoadScope::Uncached).await
        };
        let corruption = load_packs(self.take_incomplete_packs().await).await?;
        if victim_packs.is_empty() {
            return Ok(corruption);
        }
        self.engine.runtime.sleep(VICTIM_INSTALL_DELAY).await;
        Ok(load_packs(victim_packs).await?.or(corruption))
    }

    /// Ends the deferral of the packs whose cache file has a hole or damage, and returns them.
    async fn take_incomplete_packs(&self) -> Vec<PackPages> {
        let Some(cache) = self.engine.get_pinning_cache() else { return Vec::new() };
        let packs: Vec<_> =
            self.deferral.packs.lock().iter().map(|(pack, _)| pack.clone()).collect();
        let operation = self.create_operation(IoClass::Session);
        let (mut incomplete_packs, mut incomplete_pages) = (Vec::new(), RoaringBitmap::new());
        for pack in packs {
            if !operation.is_pack_cached(cache, &pack).await {
                incomplete_pages |= &pack.pages;
                incomplete_packs.push(pack);
            }
        }
        self.deferral.packs.lock().retain(|(pack, _)| pack.pages.is_disjoint(&incomplete_pages));
        incomplete_packs
    }
}

impl Operation<'_> {
    /// Returns whether the cache holds the whole pack of `source` intact. A pin was verified when it was taken.
    async fn is_pack_cached(&self, cache: &ObjectCache, source: &PackPages) -> bool {
        let (key, pack) = (self.format_pack_key(source), source.pack.clone());
        if cache.get_pin_state(&key) == Some(PinState::Synced) {
            return true;
        }
        let length = pack.length();
        let _reservation = self.reserve_read_buffer(length).await;
        let Some(data) = cache.read_range(self.class, &key, 0..length).await else { return false };
        let verify = move || pack.find_invalid_ranges(0..length, &data).is_empty();
        self.compute(CpuWork::Serialize(length), verify).await
    }
}
