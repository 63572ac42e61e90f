//! Supplying the missing pages of a lazily restored VM, for as long as it has any.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{self, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, select_biased};
use sandplane_lifecycle::SnapshotRef;
use sandplane_runtime::Backoff;
use sandplane_snapshot::{LoadScope, PageLoader, RestoreError};
use sandplane_testpoint::{buggify, is_bug_planted, record_coverage};
use sandplane_vm::{Geometry, PageFault, Pager, Vm, VmError};
use tokio::sync::Notify;

use crate::host::{Host, VmSlot};
use crate::restore_metrics::RestorePhase;

const MAX_CONCURRENT_FAULTS: usize = 16;
/// How long the same faults are left in flight before the VM is asked for others.
const FAULT_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long simulations can delay the background load, to keep small VMs partly loaded.
const BUGGIFY_DELAY: Duration = Duration::from_secs(30);
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

/// What a VM's task and its paging task tell each other.
#[derive(Default)]
pub(crate) struct PagingState {
    load_all_signal: Notify,
    has_unreadable_pages: AtomicBool,
}

impl PagingState {
    /// Asks for every missing page to be installed, as a full capture requires.
    pub(crate) fn request_all_pages(&self) {
        self.load_all_signal.notify_one();
    }

    /// Returns whether a missing page is corrupt in the store, so that no capture can be full.
    pub(crate) fn has_unreadable_pages(&self) -> bool {
        self.has_unreadable_pages.load(Ordering::Relaxed)
    }
}

struct PagingTask {
    host: Arc<Host>,
    slot: Arc<VmSlot>,
    pager: Arc<dyn Pager>,
    geometry: Geometry,
}

/// Pages `vm` until it exits or lacks no page. `loader` is `None` for an adopted VM.
pub(crate) fn start_paging(
    host: &Arc<Host>,
    slot: &Arc<VmSlot>,
    vm: &Arc<dyn Vm>,
    loader: Option<PageLoader>,
) {
    let Some(pager) = vm.get_pager() else { return };
    let task =
        PagingTask { host: host.clone(), slot: slot.clone(), pager, geometry: vm.geometry() };
    let vm = vm.clone();
    host.runtime.spawn_detached(async move {
        select(vm.wait_for_exit(), pin!(task.supply_pages(loader))).await;
    });
}

fn create_backoff() -> Backoff {
    Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY)
}

impl PagingTask {
    async fn supply_pages(&self, loader: Option<PageLoader>) {
        let mut next_loader = match loader {
            Some(loader) => Some(loader),
            None if is_bug_planted("r15_adopted_vm_is_not_paged") => None,
            None => self.recover_loader().await,
        };
        while let Some(loader) = next_loader {
            let (faults, background) = (self.serve_faults(&loader), self.load_pages(&loader));
            next_loader = select(pin!(faults), pin!(background)).await.factor_first().0;
        }
    }

    /// Returns the loader of an adopted VM, or `None` if it lacks no page.
    async fn recover_loader(&self) -> Option<PageLoader> {
        let mut backoff = create_backoff();
        loop {
            match self.host.engine.continue_restore(self.pager.clone(), self.geometry).await {
                Ok(loader) => {
                    return loader.inspect(|_| record_coverage("partly_loaded_vm_adopted"));
                }
                Err(error) => {
                    if let Some(loader) = self.handle_error(None, error, &mut backoff).await {
                        return Some(loader);
                    }
                }
            }
        }
    }

    /// Serves faults until it has a loader to replace `loader`.
    async fn serve_faults(&self, loader: &PageLoader) -> Option<PageLoader> {
        let runtime = &self.host.runtime;
        let serve_fault = |fault: PageFault| async move {
            let load = self.host.measure_phase(RestorePhase::PageFault, loader.serve_fault(fault));
            let Err(error) = load.await else { return (fault, Ok(())) };
            let mut backoff = Backoff::new(MAX_RETRY_DELAY / 4, MAX_RETRY_DELAY);
            (fault, Err(self.handle_error(Some(loader), error, &mut backoff).await))
        };
        let wait_for_fault = |previous, delay: Option<Duration>| {
            let wait = async move {
                future::OptionFuture::from(delay.map(|delay| runtime.sleep(delay))).await;
                self.pager.wait_for_fault(previous).await
            };
            wait.boxed().fuse()
        };
        let (mut jobs, mut pending_pages) = (FuturesUnordered::new(), BTreeSet::new());
        let mut next_fault = wait_for_fault(None, None);
        loop {
            select_biased! {
                (fault, result) = jobs.select_next_some() => {
                    let PageFault { device, page } = fault;
                    pending_pages.remove(&(device, page));
                    match result {
                        Ok(()) if !loader.has_missing_pages() => return None,
                        Ok(()) => {}
                        Err(Some(replacement)) => return Some(replacement),
                        // The guest may still be blocked on that page.
                        Err(None) => next_fault = wait_for_fault(None, None),
                    }
                }
                result = next_fault => next_fault = match result {
                    Ok(fault) if jobs.len() >= MAX_CONCURRENT_FAULTS => {
                        tracing::debug!(vm = %self.slot.key, ?fault, "page fault deferred");
                        wait_for_fault(None, Some(FAULT_POLL_INTERVAL))
                    }
                    Ok(fault) if pending_pages.insert((fault.device, fault.page)) => {
                        jobs.push(serve_fault(fault));
                        wait_for_fault(Some(fault), None)
                    }
                    Ok(fault) => wait_for_fault(Some(fault), Some(FAULT_POLL_INTERVAL)),
                    Err(VmError::Exited) => return None,
                    Err(error) => {
                        tracing::warn!(vm = %self.slot.key, %error, "cannot wait for a page fault");
                        wait_for_fault(None, Some(MAX_RETRY_DELAY / 4))
                    }
                },
            }
        }
    }

    /// Loads the session's pages, and on request all others. Returns a loader to replace `loader`,
    /// or `None` once no page is missing.
    async fn load_pages(&self, loader: &PageLoader) -> Option<PageLoader> {
        let (state, mut backoff) = (&self.slot.paging, create_backoff());
        let mut scope = LoadScope::Session;
        if buggify("background_load_delayed") {
            self.host.runtime.timeout(BUGGIFY_DELAY, state.load_all_signal.notified()).await.ok();
        }
        let mut result =
            self.host.measure_phase(RestorePhase::Background, loader.load_pages(scope)).await;
        while loader.has_missing_pages() {
            let is_corrupt = matches!(result, Err(RestoreError::Corrupt(_)));
            let is_finished = result.is_ok() || is_corrupt;
            if let Err(error) = result
                && let Some(replacement) =
                    self.handle_error(Some(loader), error, &mut backoff).await
            {
                return Some(replacement);
            }
            if is_finished {
                let is_unreadable = is_corrupt && scope == LoadScope::All;
                state.has_unreadable_pages.store(is_unreadable, Ordering::Relaxed);
                state.load_all_signal.notified().await;
                scope = LoadScope::All;
            }
            result = match loader.refresh_missing_pages().await {
                Ok(()) => loader.load_pages(scope).await,
                error => error,
            };
        }
        state.has_unreadable_pages.store(false, Ordering::Relaxed);
        None
    }

    /// Logs `error` and waits before a retry. If the source of `loader` is damaged and the VM has
    /// saved another snapshot, returns a loader that reads that one instead.
    async fn handle_error(
        &self,
        loader: Option<&PageLoader>,
        error: RestoreError,
        backoff: &mut Backoff,
    ) -> Option<PageLoader> {
        let vm = &self.slot.key;
        if matches!(error, RestoreError::Corrupt(_)) {
            let saved = self
                .get_own_snapshot()
                .filter(|it| Some(it) != loader.map(PageLoader::get_snapshot));
            if let Some(saved) = saved
                && let Ok(replacement) =
                    self.host.engine.create_loader(&saved, self.pager.clone(), self.geometry).await
            {
                tracing::warn!(%vm, %error, "reading missing pages from the saved snapshot instead");
                return Some(replacement);
            }
            tracing::error!(%vm, %error, "cannot load missing pages; accesses to them block");
        } else if error != RestoreError::Writer(VmError::Exited) {
            tracing::warn!(%vm, %error, "cannot load missing pages; retrying");
        }
        backoff.wait(&self.host.runtime).await;
        None
    }

    /// Returns the saved snapshot if this VM wrote it.
    fn get_own_snapshot(&self) -> Option<SnapshotRef> {
        let saved = self.slot.machine.lock().assignment()?.saved.clone()?;
        (saved.snapshot_id()?.vm == self.slot.key.vm).then_some(saved)
    }
}
