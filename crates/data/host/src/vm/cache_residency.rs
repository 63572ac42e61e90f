//! Telling the cache while a VM holds the pages of its session's packs. See `journal/running-vms-in-the-cache.md`.

use std::sync::atomic::Ordering;
use std::time::Duration;

use sandplane_lifecycle::Instant;
use sandplane_snapshot::ResidentPacks;

use crate::host::{Host, VmSlot};

/// The packs of a VM that ends sooner would be downloaded again as soon as they were evicted.
const MIN_VM_AGE: Duration = Duration::from_secs(10);

/// Marks one VM's cached packs as resident until it is about to leave. The cache evicts its deferred packs last anyway.
#[derive(Default)]
pub(crate) struct CacheResidency {
    /// When this agent first had the VM's process.
    started_at: Option<Instant>,
    packs: Option<ResidentPacks>,
}

impl CacheResidency {
    /// Applies the VM's present state.
    pub(crate) fn follow_machine(&mut self, host: &Host, slot: &VmSlot) {
        let now = host.runtime.now();
        self.started_at = self.started_at.or_else(|| slot.vm.lock().is_some().then_some(now));
        let is_resident = self.started_at.is_some_and(|time| now - time >= MIN_VM_AGE)
            && !host.is_draining.load(Ordering::Relaxed)
            && !slot.machine.lock().is_departure_near();
        let packs = self.packs.take().filter(|_| is_resident);
        self.packs = packs
            .or_else(|| is_resident.then(|| host.engine.mark_packs_resident(&slot.key.session))?);
    }
}
