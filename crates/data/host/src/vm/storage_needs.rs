//! Freeing disk space for a VM, and repairing the pages that its host's disk has lost.
//!
//! The VM accepts only the bytes that it last wrote to a page, so any snapshot may be offered to it.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Fuse, FusedFuture};
use futures::{FutureExt, select_biased};
use sandplane_lifecycle::{SnapshotOrigin, SnapshotRef, StoredSnapshot};
use sandplane_runtime::Backoff;
use sandplane_snapshot::{PageSource, RestoreError};
use sandplane_vm::{Device, PageSets, RoaringBitmap, StorageNeeds, Vm, VmError};

use crate::host::{Host, VmSlot};

const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_REPAIR_PAGE_COUNT: usize = 1024;

/// Meets the needs of `vm` for as long as it exists. A repair that waits delays no request for space.
pub(crate) async fn serve_storage_needs(host: Arc<Host>, slot: Arc<VmSlot>, vm: Arc<dyn Vm>) {
    let mut repairer = Some(Repairer { host: &host, slot: &slot, vm: &*vm, source: None });
    let mut repair = Fuse::terminated();
    let mut needs = StorageNeeds::default();
    loop {
        let known = needs.clone();
        let mut change = pin!(vm.wait_for_storage_needs(&known).fuse());
        while !change.is_terminated() {
            let has_lost_pages = !needs.lost_pages.iter().all(RoaringBitmap::is_empty);
            if let Some(repairer) = repairer.take_if(|_| has_lost_pages) {
                repair = repairer.repair_pages(needs.lost_pages.clone()).boxed().fuse();
            }
            select_biased! {
                changed_needs = change => needs = changed_needs,
                idle_repairer = repair => repairer = Some(idle_repairer),
            }
        }
        if needs.space_request_count != known.space_request_count {
            host.engine.reclaim_disk_space().await;
        }
    }
}

struct Repairer<'a> {
    host: &'a Host,
    slot: &'a VmSlot,
    vm: &'a dyn Vm,
    /// The snapshot of the latest repair.
    source: Option<Arc<PageSource>>,
}

impl Repairer<'_> {
    /// Offers the saved contents of some of `pages` to the VM. It waits while they cannot be read,
    /// because the VM would lose its unsaved work, and never completes if the VM has exited.
    async fn repair_pages(mut self, pages: PageSets) -> Self {
        let mut backoff = Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY);
        let key = &self.slot.key;
        for (device, pages) in Device::ALL.into_iter().zip(pages).filter(|it| !it.1.is_empty()) {
            let pages: RoaringBitmap = pages.iter().take(MAX_REPAIR_PAGE_COUNT).collect();
            tracing::warn!(vm = %key, ?device, page_count = pages.len(), "the disk has lost pages; reading them from the saved snapshot");
            for failure_count in 1u64.. {
                match self.try_repair_pages(device, &pages).await {
                    Ok(()) => break,
                    Err(RestoreError::Writer(VmError::Exited)) => std::future::pending().await,
                    Err(error) if failure_count.is_power_of_two() => {
                        tracing::warn!(vm = %key, %error, failure_count, "cannot repair lost pages; retrying");
                    }
                    Err(_) => {}
                }
                backoff.wait(&self.host.runtime).await;
            }
        }
        self
    }

    async fn try_repair_pages(
        &mut self,
        device: Device,
        pages: &RoaringBitmap,
    ) -> Result<(), RestoreError> {
        let [stored, saved] = self.get_newest_snapshots()?;
        let mut result = None;
        for snapshot in stored.iter().chain(&saved) {
            if matches!(result, None | Some(Err(RestoreError::Corrupt(_)))) {
                result = Some(self.read_pages(snapshot, device, pages).await);
            }
        }
        let length = pages.len() as usize * self.vm.geometry().page_bytes as usize;
        let data = result.unwrap_or_else(|| Ok(vec![0; length].into()))?;
        self.vm.repair_pages(device, pages, data).await.map_err(RestoreError::Writer)
    }

    async fn read_pages(
        &mut self,
        snapshot: &SnapshotRef,
        device: Device,
        pages: &RoaringBitmap,
    ) -> Result<Bytes, RestoreError> {
        let engine = &self.host.engine;
        let source = match self.source.take().filter(|it| it.get_snapshot() == snapshot) {
            Some(source) => source,
            None => engine.open_page_source(snapshot).await?,
        };
        engine
            .read_source_pages(self.source.insert(source), self.vm.geometry(), device, pages)
            .await
    }

    /// Returns a stored successor of the saved snapshot, which a coordinator may have recorded by now,
    /// and the saved snapshot or the template.
    fn get_newest_snapshots(&self) -> Result<[Option<SnapshotRef>; 2], RestoreError> {
        let machine = self.slot.machine.lock();
        let assignment = machine.assignment().ok_or_else(|| {
            RestoreError::Writer(VmError::Failed("the VM has no assignment".into()))
        })?;
        let stored = machine.get_stored_snapshot().filter(|it| it.parent == assignment.saved_id());
        let stored = stored.map(|StoredSnapshot { id, manifest, .. }| SnapshotRef {
            origin: SnapshotOrigin::Session { session: assignment.session.clone(), id },
            manifest,
        });
        Ok([stored, assignment.parent().cloned()])
    }
}
