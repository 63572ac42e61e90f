//! Loading the missing pages of one VM.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::future;
use futures::{FutureExt, StreamExt, TryStreamExt, select_biased, stream};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use sandplane_lifecycle::SnapshotRef;
use sandplane_testpoint::{is_bug_planted, record_coverage};
use sandplane_vm::{Geometry, Pager};

use super::deferral::Deferral;
use super::faults::ReadAround;
use super::install::InstallQueue;
use super::promotion::Promotion;
use super::source::PageSource;
use super::tiers::Tier;
use crate::engine::Shared;
use crate::format::address::{join_devices, split_batches};
use crate::format::pack::FrameRead;
use crate::io::{IoClass, PrioritySemaphore, Signal, hold_during_install};
use crate::store::reader::PackPages;
use crate::store::requests::Operation;
use crate::{Peer, RestoreError};

/// A background load decodes at most this many full-size cached reads ahead of its installs. More
/// would only take cores from the guest's first requests.
const MAX_DECODED_READS: u64 = 4;

/// Which pages [`PageLoader::load_pages`] installs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoadScope {
    /// Like `Session`, but leaves what the cache holds intact, except for predicted memory. See
    /// [`PageLoader::wait_for_deferred_pages`].
    Uncached,
    /// The session's own pages, and the template pages that it is predicted to need. The template
    /// goes to the host's cache if it is admitted there.
    Session,
    /// Every missing page, for a rewrite. It waits during a store outage, and a pack that stays
    /// unreadable otherwise counts as corrupt.
    All,
}

/// Installs the missing pages of one VM from one snapshot.
pub struct PageLoader {
    pub(super) engine: Arc<Shared>,
    pub(super) source: Arc<PageSource>,
    pub(super) pager: Arc<dyn Pager>,
    pub(super) geometry: Geometry,
    pub(super) peer: Option<Arc<Peer>>,
    /// A superset of the VM's missing pages. A page leaves it only once it is installed.
    pub(super) missing_pages: Mutex<RoaringBitmap>,
    pub(super) read_around: Mutex<ReadAround>,
    pub(super) promotion: Promotion,
    pub(super) install_queue: InstallQueue,
    pub(super) deferral: Deferral,
    /// The pages that the restore installs before the activation.
    pub(super) claimed_pages: RoaringBitmap,
    /// Set once `claimed_pages` are installed.
    pub(super) working_set_end: Signal,
    /// Whether `pager` is that of a VM, so that its pages count as installed.
    pub(super) has_vm: bool,
    /// Whether [`Self::load_pages`] was called.
    has_started: AtomicBool,
}

impl PageLoader {
    pub(super) fn new(
        engine: Arc<Shared>,
        source: Arc<PageSource>,
        pager: Arc<dyn Pager>,
        geometry: Geometry,
    ) -> Self {
        let missing_pages = Mutex::new(&source.own_pages | &source.template_pages);
        Self {
            promotion: Promotion::new(engine.runtime.clone()),
            engine,
            source,
            pager,
            geometry,
            peer: None,
            missing_pages,
            read_around: Mutex::default(),
            install_queue: InstallQueue::default(),
            deferral: Deferral::default(),
            claimed_pages: RoaringBitmap::new(),
            working_set_end: Signal::default(),
            has_vm: true,
            has_started: false.into(),
        }
    }

    /// Starts an operation of `class` that reads the cache, the peer and the store.
    pub(super) fn create_operation(&self, class: IoClass) -> Operation<'_> {
        Operation::for_class(&self.engine, class).with_peer(self.peer.clone())
    }

    /// Returns the snapshot from which pages are read.
    pub fn get_snapshot(&self) -> &SnapshotRef {
        &self.source.snapshot
    }

    /// Returns where that snapshot's pages are stored.
    pub fn get_source(&self) -> Arc<PageSource> {
        self.source.clone()
    }

    /// Returns whether the VM may still lack a page.
    pub fn has_missing_pages(&self) -> bool {
        !self.missing_pages.lock().is_empty()
    }

    /// Asks the VM which pages are missing. Those that the guest overwrote need not be readable.
    pub async fn refresh_missing_pages(&self) -> Result<(), RestoreError> {
        let missing = self.pager.get_missing_pages().await.map_err(RestoreError::Writer)?;
        let addresses = join_devices(&missing.pages, self.geometry)
            .map_err(|cause| RestoreError::Incompatible(cause.to_string()))?;
        if let Some(address) =
            (&addresses - &self.source.own_pages - &self.source.template_pages).min()
        {
            return Err(self.describe_unknown_page(address));
        }
        *self.missing_pages.lock() &= addresses;
        Ok(())
    }

    pub(super) fn describe_unknown_page(&self, address: u32) -> RestoreError {
        let key = self.engine.keys.format_manifest_key(&self.source.snapshot);
        RestoreError::Incompatible(format!("manifest {key} lacks the missing page {address}"))
    }

    /// Moves the background load to the elevated queue, as soon as the host's limit allows.
    pub fn promote(&self) {
        self.promotion.request.set();
    }

    /// Installs the missing pages of `scope` in order of likely use: the session's tiers, and then
    /// the template.
    ///
    /// A corrupt frame does not stop the others; its error is returned at the end.
    pub async fn load_pages(&self, scope: LoadScope) -> Result<(), RestoreError> {
        // Tiers that the first answer will probably not need would only delay the activation.
        let is_early = !self.source.history.is_stable();
        if (!is_early || scope == LoadScope::All) && !self.claimed_pages.is_empty() {
            self.working_set_end.wait_until_set().await;
        }
        if self.has_started.swap(true, Ordering::Relaxed) || scope == LoadScope::All {
            self.refresh_missing_pages().await?;
        }
        let source = &self.source;
        let uncached_packs: Vec<_> =
            source.own_packs.iter().filter(|pack| !self.has_cache_file(pack)).cloned().collect();
        let is_mostly_cached = 2 * uncached_packs.len() < source.own_packs.len();
        let round_trip_bytes =
            if is_mostly_cached { 0 } else { self.engine.io.window.get_round_trip_bytes() };
        let mut tiers = source.list_tiers(round_trip_bytes);
        let mut victim_packs = Vec::new();
        if is_mostly_cached && is_early {
            // Only these can make a fault wait for the store, and their download overlaps the activation.
            tiers.insert(0, Tier { class: IoClass::Predicted, packs: uncached_packs });
        }
        match scope {
            LoadScope::Uncached => victim_packs = self.defer_cached_packs(&mut tiers),
            LoadScope::Session => {}
            LoadScope::All => {
                let packs = source.select_template_packs(&source.template_pages);
                tiers.push(Tier { class: IoClass::Template, packs });
            }
        }
        let mut corruption = self.load_tiers(&tiers, scope).await?;
        if scope == LoadScope::Uncached {
            corruption = self.load_undeferrable_packs(victim_packs).await?.or(corruption);
        }
        if corruption.is_none() && self.missing_pages.lock().is_disjoint(&source.own_pages) {
            self.deferral.release_packs();
            source.own_packs.iter().for_each(|pack| pack.hash_slot.clear_hashes());
        }
        if let Some(template) = source.template.as_ref().filter(|_| scope != LoadScope::All) {
            Operation::for_class(&self.engine, IoClass::Template).cache_template(template).await?;
        }
        corruption.map_or(Ok(()), Err)
    }

    /// Installs the missing pages of `tiers`. Returns the error of a corrupt range, if there is one.
    pub(super) async fn load_tiers(
        &self,
        tiers: &[Tier],
        scope: LoadScope,
    ) -> Result<Option<RestoreError>, RestoreError> {
        loop {
            // A VM that refuses pages, as it does when it is stopped or its disk is full, holds no
            // buffer and no promotion, and nothing is downloaded for it.
            self.install_refused_chunk().await?;
            let promotion = Arc::new(Signal::default());
            let hold_promotion = async {
                self.promotion.wait_until_due().await;
                let _permit = self.engine.io.promotions.acquire(IoClass::Session, 1).await;
                record_coverage("vm_promoted");
                promotion.set();
                future::pending().await
            };
            select_biased! {
                () = pin!(self.install_queue.stall_signal.notified().fuse()) => {}
                () = pin!(hold_promotion.fuse()) => {}
                result = pin!(self.try_load_tiers(tiers, scope, &promotion).fuse()) => return result,
            }
        }
    }

    async fn try_load_tiers(
        &self,
        tiers: &[Tier],
        scope: LoadScope,
        promotion: &Arc<Signal>,
    ) -> Result<Option<RestoreError>, RestoreError> {
        let config = &self.engine.config;
        let decode_bytes = MAX_DECODED_READS * u64::from(config.prefetch_read_bytes);
        let decode_limit = Arc::new(PrioritySemaphore::new(decode_bytes));
        let create_operation = |tier: &Tier| {
            let mut operation = self.create_operation(tier.class);
            operation.promotion = promotion.clone();
            operation.decode_limit = Some(decode_limit.clone());
            match scope {
                LoadScope::Uncached | LoadScope::Session => operation,
                LoadScope::All => operation.with_unreadable_objects_rejected(),
            }
        };
        let operations: Vec<_> = tiers.iter().map(create_operation).collect();
        let indexes: Vec<_> = (0..tiers.len())
            .flat_map(|tier| (0..tiers[tier].packs.len()).map(move |it| (tier, it)))
            .collect();
        // Planned as late as possible, so that pages which faults have loaded are skipped.
        let mut planned_pages = self.claimed_pages.clone();
        let plan_reads = |(tier, index): (usize, usize)| {
            let (operation, pack) = (&operations[tier], &tiers[tier].packs[index]);
            let pages = (&pack.pages & &*self.missing_pages.lock()) - &planned_pages;
            planned_pages |= &pages;
            // Smaller reads of the cache cost no request, and decode on more cores.
            let is_cached_prediction =
                operation.class == IoClass::Predicted && self.has_cache_file(pack);
            let read_bytes = match operation.class.is_urgent() || is_cached_prediction {
                true => config.urgent_batch_bytes,
                false => config.prefetch_read_bytes,
            };
            let batches = split_batches(pages, (read_bytes / self.geometry.page_bytes).max(1));
            let batches: Vec<_> = batches.filter_map(|pages| pack.select_pages(&pages)).collect();
            let reads =
                operation.plan_reads(&batches).map(|(_, read)| operation.extend_to_index(read));
            reads.map(|read| (tier, index, read)).collect::<Vec<_>>()
        };
        let reads = indexes.into_iter().flat_map(plan_reads);
        let corruption = Mutex::new(None);
        let load_range = |(tier, index, read): (usize, usize, FrameRead)| {
            let (operation, pack) = (&operations[tier], &tiers[tier].packs[index]);
            let corruption = &corruption;
            async move {
                match self.load_range(operation, pack, &read, None).await {
                    Err(error @ RestoreError::Corrupt(_)) => {
                        *corruption.lock() = Some(error);
                        self.salvage_frames(operation, pack, &read).await?;
                    }
                    result => result?,
                }
                Ok::<_, RestoreError>(())
            }
        };
        let jobs = stream::iter(reads.map(load_range));
        let is_urgent = tiers.iter().any(|tier| tier.class.is_urgent());
        let concurrency = if is_urgent { config.max_requests as usize } else { 0 };
        let concurrency = concurrency.max(config.prefetch_concurrency).max(1);
        jobs.buffer_unordered(concurrency).try_collect::<()>().boxed().await?;
        Ok(corruption.into_inner())
    }

    /// Installs `read.pages`, from `fetched_data` if that passes verification.
    pub(super) async fn load_range(
        &self,
        operation: &Operation<'_>,
        pack: &PackPages,
        read: &FrameRead,
        fetched_data: Option<Bytes>,
    ) -> Result<(), RestoreError> {
        let result = operation.read_fetched_pages(pack, read, fetched_data).await;
        let (data, reservation) = match result {
            Err(_) if is_bug_planted("r15_unreadable_frame_reads_as_zeros") => {
                let length = read.pages.len() * u64::from(self.geometry.page_bytes);
                (vec![0; length as usize].into(), None)
            }
            result => result.map(|(data, reservation)| (data, Some(reservation)))?,
        };
        let install = self.install_pages(operation.class, &read.pages, data);
        match operation.class.is_urgent() {
            true => hold_during_install(&self.engine.runtime, reservation, install).await,
            // A bulk load is cancelled instead, which frees its buffers too.
            false => install.await,
        }
    }
}
