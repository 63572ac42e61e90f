//! Running the read-backs that a VM's machine asks for, beside its other actions.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, select_biased};
use sandplane_lifecycle::{Observation, ReadBackPlan, ReadBackWork, SnapshotRef};
use sandplane_runtime::Task;
use sandplane_snapshot::ReadBackProgress;
use sandplane_testpoint::record_coverage;
use sandplane_vm::PageSets;

use crate::host::{Host, VmSlot};

/// A VM that does not name its missing pages within this is taken to hold every page.
const MISSING_PAGES_TIMEOUT: Duration = Duration::from_secs(2);

/// The read-backs of one VM's present eviction.
#[derive(Default)]
pub(crate) struct ReadBackRunner {
    generation: u64,
    progress: Arc<ReadBackProgress>,
    running: Option<(ReadBackPlan, Task<()>)>,
    /// The newest successor of the snapshot that is being read, and the task that narrows the read.
    successor: Option<(SnapshotRef, Task<()>)>,
    /// The snapshot whose packs are pinned ahead of an eviction.
    early_pins: Option<(SnapshotRef, Task<()>)>,
}

impl ReadBackRunner {
    /// Starts the read-back of `work` unless it is running, and stops any other.
    pub(crate) fn set_work(&mut self, host: &Arc<Host>, slot: &Arc<VmSlot>, work: ReadBackWork) {
        let ReadBackWork { generation, plan, successor, is_urgent, early_snapshot } = work;
        if self.generation != generation {
            *self = Self { generation, ..Self::default() };
        }
        if is_urgent {
            self.progress.promote();
        }
        if self.running.as_ref().map(|(running_plan, _)| running_plan) != plan.as_ref() {
            self.successor = None;
            self.progress.clear_successor();
            self.running = plan.map(|plan| {
                let task =
                    read_back(host.clone(), slot.clone(), plan.clone(), self.progress.clone());
                (plan, host.runtime.spawn(task))
            });
        }
        if self.successor.as_ref().map(|(snapshot, _)| snapshot) != successor.as_ref() {
            self.successor = successor.map(|snapshot| {
                let (engine, progress) = (host.engine.clone(), self.progress.clone());
                let successor = snapshot.clone();
                let task = async move { engine.narrow_read_back(&successor, &progress).await };
                (snapshot, host.runtime.spawn(task))
            });
        }
        if self.early_pins.as_ref().map(|(snapshot, _)| snapshot) != early_snapshot.as_ref() {
            self.early_pins = early_snapshot.map(|snapshot| {
                let task = pin_packs_early(host.clone(), slot.clone(), snapshot.clone());
                (snapshot, host.runtime.spawn(task))
            });
        }
    }
}

async fn pin_packs_early(host: Arc<Host>, slot: Arc<VmSlot>, snapshot: SnapshotRef) {
    if host.engine.may_keep_pins() {
        let missing_pages = fetch_missing_pages(&host, &slot).await.unwrap_or_default();
        host.engine.pin_packs_early(&snapshot, &missing_pages).await;
    }
}

/// Observes the result of `plan`. It waits for as long as the whole store fails.
async fn read_back(
    host: Arc<Host>,
    slot: Arc<VmSlot>,
    plan: ReadBackPlan,
    progress: Arc<ReadBackProgress>,
) {
    let missing_pages = fetch_missing_pages(&host, &slot).await.unwrap_or_default();
    let report_progress = async {
        loop {
            progress.wait_for_verified_pack().await;
            slot.machine.lock().record_read_back_progress(host.runtime.now());
        }
    };
    let result = select_biased! {
        result = host.engine.read_back(&plan, &missing_pages, &progress).fuse() => result,
        result = report_progress.fuse() => result,
    };
    let observation = match result {
        Err(error) if plan.is_final => {
            record_coverage("read_back_found_damage");
            tracing::warn!(vm = %slot.key, %error, "an inherited pack is unusable; rewriting");
            Observation::DamageFound
        }
        _ => Observation::ReadBackEnded(plan),
    };
    host.observe(&slot, observation);
}

/// Returns the pages of which the host has no copy to protect.
async fn fetch_missing_pages(host: &Host, slot: &VmSlot) -> Option<PageSets> {
    let paging = slot.paging.lock().upgrade()?;
    let pager = slot.vm.lock().as_ref()?.get_pager()?;
    let result = host.runtime.timeout(MISSING_PAGES_TIMEOUT, pager.get_missing_pages()).await;
    let mut pages = result.ok()?.ok()?.pages;
    paging.remove_deferred_pages(&mut pages);
    Some(pages)
}
