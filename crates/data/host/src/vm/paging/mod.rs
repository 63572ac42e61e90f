//! Supplying the missing pages of a lazily restored VM, for as long as it has any.
//!
//! Pages come from the VM's base, the snapshot from which it was restored. If that is damaged they
//! come from the snapshot that the VM has saved since, which may have compacted them into new packs.

mod faults;
mod rewrite;
mod rewrite_parts;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{self, Either, select};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use parking_lot::Mutex;
use sandplane_lifecycle::{Observation, SnapshotRef};
use sandplane_runtime::Backoff;
use sandplane_snapshot::{LoadScope, PageLoader, RestoreError};
use sandplane_testpoint::{buggify, is_bug_planted, record_coverage};
use sandplane_vm::{Geometry, PageSets, Pager, Vm, VmError};
use tokio::sync::{Notify, OnceCell};

pub(crate) use self::rewrite::MissingPageSupply;
pub use self::rewrite_parts::CapturedRewritePart;
pub(crate) use self::rewrite_parts::{RewriteProgress, RewriteStep, prepare_rewrite_step};
use crate::host::{Host, VmSlot};
use crate::metrics::restores::RestorePhase;
use crate::vm::cache_pins::pin_rewrite_sources;

/// How long simulations can delay the background load, to keep small VMs partly loaded.
const BUGGIFY_DELAY: Duration = Duration::from_secs(30);
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Limit on the delay between retries for which a guest or an upload waits.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_BACKGROUND_RETRY_DELAY: Duration = Duration::from_secs(20);

/// The page supply of one VM.
pub(crate) struct Paging {
    host: Arc<Host>,
    slot: Arc<VmSlot>,
    pager: Arc<dyn Pager>,
    geometry: Geometry,
    /// Reads the VM's base. It holds `None` if an adopted VM lacks no page.
    base_loader: OnceCell<Option<Arc<PageLoader>>>,
    /// Held while missing pages are loaded in bulk, so that none is downloaded twice.
    load_lock: tokio::sync::Mutex<()>,
    /// Signals that the VM lacks no page.
    completion_signal: Notify,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Reads a snapshot that the VM has saved.
    saved_loader: Option<Arc<PageLoader>>,
    /// Whether damage was observed since the last complete load. Retries are not new findings.
    is_damage_observed: bool,
    /// Number of loads that failed for another cause since the last complete load.
    failure_count: u64,
    fault_error_sender: Option<oneshot::Sender<RestoreError>>,
}

/// Pages `vm` until it exits or lacks no page. `loader` is `None` for an adopted VM.
///
/// The returned future completes with the error of the first page fault that fails.
pub(crate) fn start_paging(
    host: &Arc<Host>,
    slot: &Arc<VmSlot>,
    vm: &Arc<dyn Vm>,
    loader: Option<Arc<PageLoader>>,
) -> impl Future<Output = RestoreError> + use<> {
    let (sender, receiver) = oneshot::channel();
    let is_skipped = loader.is_none() && is_bug_planted("r15_adopted_vm_is_not_paged");
    if let Some(pager) = vm.get_pager().filter(|_| !is_skipped) {
        let paging = Arc::new(Paging {
            host: host.clone(),
            slot: slot.clone(),
            pager,
            geometry: vm.geometry(),
            base_loader: OnceCell::new_with(loader.map(Some)),
            load_lock: tokio::sync::Mutex::default(),
            completion_signal: Notify::new(),
            state: State { fault_error_sender: Some(sender), ..State::default() }.into(),
        });
        *slot.paging.lock() = Arc::downgrade(&paging);
        let (vm, pins) = (vm.clone(), pin_rewrite_sources(host, slot));
        host.runtime.spawn_detached(async move {
            let completion = pin!(paging.completion_signal.notified());
            // In its own task, the load delays no fault.
            let load = paging.host.runtime.spawn(paging.clone().load_in_background());
            let work = pin!(future::join3(paging.serve_faults(), load, pins));
            select(select(vm.wait_for_exit(), completion), work).await;
        });
    }
    async {
        let Ok(error) = receiver.await else { return future::pending().await };
        error
    }
}

impl Paging {
    /// Loads the session's own pages, and the template if the cache admits it.
    async fn load_in_background(self: Arc<Self>) {
        let started_at = self.host.runtime.now();
        if buggify("background_load_delayed") {
            self.host.runtime.sleep(BUGGIFY_DELAY).await;
        }
        self.load_with_retries(LoadScope::Uncached).await;
        self.host.record_phase(RestorePhase::StoreDependence, started_at);
        let mut waits: FuturesUnordered<_> = (self.list_loaders())
            .map(|loader| async move { loader.wait_for_deferred_pages().await })
            .collect();
        if waits.by_ref().any(future::ready).await {
            drop(waits);
            self.load_with_retries(LoadScope::Session).await;
        }
    }

    fn list_loaders(&self) -> impl Iterator<Item = Arc<PageLoader>> + use<> {
        [self.base_loader.get().cloned().flatten(), self.get_saved_loader()].into_iter().flatten()
    }

    /// Removes the pages that wait in the cache for their install from `missing_pages`.
    pub(crate) fn remove_deferred_pages(&self, missing_pages: &mut PageSets) {
        for loader in self.list_loaders() {
            for (pages, deferred) in missing_pages.iter_mut().zip(loader.get_deferred_pages()) {
                *pages -= deferred;
            }
        }
    }

    async fn load_with_retries(&self, scope: LoadScope) {
        let mut backoff = Backoff::new(INITIAL_RETRY_DELAY, MAX_BACKGROUND_RETRY_DELAY);
        while self.load_unless_paused(scope).await.is_err() {
            backoff.wait(&self.host.runtime).await;
        }
        let state = &mut *self.state.lock();
        (state.is_damage_observed, state.failure_count) = (false, 0);
    }

    /// Loads `scope`, except while the VM's machine pauses the background load.
    async fn load_unless_paused(&self, scope: LoadScope) -> Result<(), RestoreError> {
        let wait_for_pause = |is_paused| {
            self.slot.wait_for_machine(move |it| it.is_background_load_paused() == is_paused)
        };
        loop {
            wait_for_pause(false).await;
            let load = pin!(self.load_pages(scope));
            if let Either::Left((result, _)) = select(load, pin!(wait_for_pause(true))).await {
                return result;
            }
            record_coverage("background_load_paused");
        }
    }

    async fn load_pages(&self, scope: LoadScope) -> Result<(), RestoreError> {
        let _guard = self.load_lock.lock().await;
        self.use_loaders(|loader| async move { loader.load_pages(scope).await }).await
    }

    /// Runs `load` on the base, and on the saved snapshot if the base is damaged. Logs any error.
    async fn use_loaders<T: Default, F: Future<Output = Result<T, RestoreError>>>(
        &self,
        load: impl Fn(Arc<PageLoader>) -> F,
    ) -> Result<T, RestoreError> {
        let run_load = |loader: Arc<PageLoader>| {
            load(loader.clone()).map_ok(move |output| (output, loader.has_missing_pages()))
        };
        let mut result = match self.open_base_loader().await {
            Ok(Some(loader)) => run_load(loader).await,
            result => result.map(|_| (T::default(), false)),
        };
        let vm = &self.slot.key;
        if let Err(error @ RestoreError::Corrupt(_)) = &result {
            if !std::mem::replace(&mut self.state.lock().is_damage_observed, true) {
                self.host.observe(&self.slot, Observation::DamageFound);
            }
            if let Some(saved) = self.get_own_snapshot() {
                tracing::warn!(%vm, %error, "reading missing pages from the saved snapshot instead");
                result = match self.open_saved_loader(&saved).await {
                    Ok(loader) => run_load(loader).await,
                    Err(error) => Err(error),
                };
            }
        }
        match &result {
            Ok((_, false)) => self.completion_signal.notify_one(),
            Ok(_) | Err(RestoreError::Writer(VmError::Exited)) => {}
            Err(error @ RestoreError::Corrupt(_)) => {
                tracing::error!(%vm, %error, "cannot load missing pages; accesses to them block");
            }
            Err(error) => {
                let failure_count = &mut self.state.lock().failure_count;
                *failure_count += 1;
                if failure_count.is_power_of_two() {
                    tracing::warn!(%vm, %error, failure_count, "cannot load missing pages; retrying");
                }
            }
        }
        result.map(|(output, _)| output)
    }

    async fn open_base_loader(&self) -> Result<Option<Arc<PageLoader>>, RestoreError> {
        let recover_loader = || async {
            let Host { engine, driver, .. } = &*self.host;
            let manifest_copy = driver.read_base_manifest(&self.slot.key).await;
            let loader =
                engine.continue_restore(self.pager.clone(), self.geometry, manifest_copy).await?;
            Ok(loader.inspect(|_| record_coverage("partly_loaded_vm_adopted")).map(Arc::new))
        };
        self.base_loader.get_or_try_init(recover_loader).await.cloned()
    }

    async fn open_saved_loader(
        &self,
        saved: &SnapshotRef,
    ) -> Result<Arc<PageLoader>, RestoreError> {
        if let Some(loader) = self.get_saved_loader() {
            return Ok(loader);
        }
        let loader =
            self.host.engine.create_loader(saved, self.pager.clone(), self.geometry).await?;
        Ok(self.state.lock().saved_loader.insert(loader.into()).clone())
    }

    /// Returns `saved_loader` unless a later save has made its packs collectable.
    fn get_saved_loader(&self) -> Option<Arc<PageLoader>> {
        let saved = self.get_own_snapshot()?;
        self.state.lock().saved_loader.clone().filter(|loader| *loader.get_snapshot() == saved)
    }

    /// Returns the saved snapshot if this VM wrote it.
    fn get_own_snapshot(&self) -> Option<SnapshotRef> {
        let saved = self.slot.machine.lock().assignment()?.saved.clone()?;
        (saved.get_id_in(&self.slot.key.session)?.vm == self.slot.key.vm).then_some(saved)
    }
}
