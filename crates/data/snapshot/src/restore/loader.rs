//! Loading the missing pages of one VM.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use sandplane_lifecycle::SnapshotRef;
use sandplane_testpoint::{buggify, is_bug_planted, record_coverage};
use sandplane_vm::{Geometry, PageFault, Pager};
use tokio::sync::Notify;

use super::source::PageSource;
use super::template_copy::TemplateEviction;
use super::working_set::WorkingSetFetch;
use crate::RestoreError;
use crate::engine::Shared;
use crate::format::address::{get_address, join_devices, split_batches, split_devices};
use crate::format::pack::FrameRead;
use crate::store::reader::PackPages;
use crate::store::requests::Operation;

/// A background read waits this long for the restores that have yet to activate their VMs.
const PREFETCH_DELAY: Duration = Duration::from_millis(50);
/// The background load starts after this, or at the first fault. A guest whose working set was
/// predicted correctly thus computes its first answer without competing with installs.
const START_DELAY: Duration = Duration::from_millis(75);

/// Which pages [`PageLoader::load_pages`] installs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoadScope {
    /// The session's own pages. Template pages go to the host's cache if they fit there.
    Session,
    /// Every missing page.
    All,
}

/// The extent of the latest read-around, which doubles while faults are sequential.
#[derive(Default)]
struct ReadAround {
    last_address: Option<u32>,
    page_count: u32,
}

/// Installs the missing pages of one VM from one snapshot.
pub struct PageLoader {
    engine: Arc<Shared>,
    source: Arc<PageSource>,
    pager: Arc<dyn Pager>,
    geometry: Geometry,
    /// A superset of the VM's missing pages. A page leaves it only once it is installed.
    missing_pages: Mutex<RoaringBitmap>,
    read_around: Mutex<ReadAround>,
    fault_signal: Notify,
    /// Set while template pages are left in the cache.
    template_eviction: Mutex<Option<TemplateEviction>>,
    /// Whether [`Self::load_pages`] was called.
    has_started: AtomicBool,
    /// The last page of the latest install that failed, and its contents.
    refused_page: Mutex<Option<(u32, Bytes)>>,
}

impl PageLoader {
    pub(super) fn new(
        engine: Arc<Shared>,
        source: PageSource,
        pager: Arc<dyn Pager>,
        geometry: Geometry,
    ) -> Self {
        let missing_pages = Mutex::new(&source.own_pages | &source.template_pages);
        Self {
            engine,
            source: source.into(),
            pager,
            geometry,
            missing_pages,
            read_around: Mutex::default(),
            fault_signal: Notify::new(),
            template_eviction: Mutex::default(),
            has_started: false.into(),
            refused_page: Mutex::default(),
        }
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

    fn describe_unknown_page(&self, address: u32) -> RestoreError {
        let key = self.engine.keys.format_manifest_key(&self.source.snapshot);
        RestoreError::Incompatible(format!("manifest {key} lacks the missing page {address}"))
    }

    /// Installs the working-set packs, and the working set's template pages.
    pub(super) async fn load_working_set(
        &self,
        fetch: &WorkingSetFetch,
    ) -> Result<(), RestoreError> {
        let operation = Operation::for_urgent_read(&self.engine);
        if buggify("working_set_skipped") {
            return Ok(());
        }
        let template_pages = &self.source.working_set & &self.source.template_pages;
        let template_packs = self.source.get_template_packs().iter();
        let packs = (self.source.own_packs.iter().filter(|pack| pack.is_working_set).cloned())
            .chain(template_packs.filter_map(|pack| pack.select_pages(&template_pages)));
        let batch_size = (self.engine.config.range_bytes / self.geometry.page_bytes).max(1);
        let split_pack = |pack: PackPages| {
            split_batches(pack.pages.clone(), batch_size)
                .map(move |pages| PackPages { pages, ..pack.clone() })
        };
        let batches: Vec<_> = packs.flat_map(split_pack).collect();
        let load_range = |(pack, read): (_, FrameRead)| {
            let operation = &operation;
            async move {
                let key = operation.format_pack_key(pack);
                let fetched_data = fetch.get_bytes(&key, &read.byte_range).await;
                self.load_range(operation, pack, &read, fetched_data).await
            }
        };
        let jobs = stream::iter(operation.plan_reads(&batches).map(load_range));
        let concurrency = self.engine.config.max_requests.max(1) as usize;
        jobs.buffer_unordered(concurrency).try_collect().boxed().await
    }

    /// Installs the page of `fault`, and the missing pages that follow it in its pack.
    pub async fn serve_fault(&self, fault: PageFault) -> Result<(), RestoreError> {
        record_coverage("page_fault_served");
        self.fault_signal.notify_one();
        let address = get_address(fault.device, fault.page);
        let pack = self.source.find_pack(address);
        let pack = pack.ok_or_else(|| self.describe_unknown_page(address))?;
        let operation = Operation::for_urgent_read(&self.engine);
        let load_pages = async |pages: RoaringBitmap| {
            let reads = pack.pack.plan_reads(&pages, self.engine.config.read_around_bytes.into());
            let read = reads.into_iter().find(|read| read.pages.contains(address));
            let read = read.expect("the pages include the fault's");
            self.read_around.lock().last_address = read.pages.max();
            self.load_range(&operation, &pack, &read, None).await
        };
        match load_pages(self.select_read_around(&pack, address)).await {
            // The damage may be in a neighbouring frame.
            Err(RestoreError::Corrupt(_)) => load_pages(RoaringBitmap::from([address])).await,
            result => result,
        }
    }

    fn select_read_around(&self, pack: &PackPages, address: u32) -> RoaringBitmap {
        let (config, page_bytes) = (&self.engine.config, self.geometry.page_bytes);
        let mut state = self.read_around.lock();
        state.page_count = match state.last_address == address.checked_sub(1) {
            true => (state.page_count * 2).min(config.pages_per_pack(page_bytes)),
            false => 0,
        };
        state.page_count = state.page_count.max(config.read_around_bytes / page_bytes);
        let candidates = &pack.pages & &*self.missing_pages.lock();
        let earlier_count = pack.pack.layout.pages_per_frame.min(state.page_count / 4);
        let earlier = candidates.range(..address).rev().take(earlier_count as usize);
        let later = candidates.range(address..).take(state.page_count as usize);
        earlier.chain([address]).chain(later).collect()
    }

    /// Installs the missing pages of `scope` in order of likely use: the working set, the session's
    /// packs from the newest to the oldest, and the template.
    ///
    /// A corrupt frame does not stop the others; its error is returned at the end.
    pub async fn load_pages(&self, scope: LoadScope) -> Result<(), RestoreError> {
        if self.has_started.swap(true, Ordering::Relaxed) || scope == LoadScope::All {
            self.refresh_missing_pages().await?;
        } else {
            self.engine.runtime.timeout(START_DELAY, self.fault_signal.notified()).await.ok();
        }
        // Nothing is downloaded for a VM that still refuses pages, as it does on a full disk.
        let refused_page = self.refused_page.lock().take();
        if let Some((address, data)) = refused_page {
            self.install_pages(&RoaringBitmap::from([address]), data).await?;
        }
        let operation = Operation::for_prefetch(&self.engine);
        let source = &self.source;
        let other_pages = &source.own_pages - &source.working_set;
        let own_groups =
            [(&source.own_packs[..], &source.working_set), (&source.own_packs[..], &other_pages)];
        let mut corruption = self.load_groups(&operation, &own_groups).await?;
        *self.template_eviction.lock() = None;
        if let Some(template) = source.template.as_ref().filter(|_| scope == LoadScope::Session) {
            *self.template_eviction.lock() = operation.cache_template(template).await?;
        }
        if self.template_eviction.lock().is_none() {
            let template_group = (source.get_template_packs(), &source.template_pages);
            corruption = corruption.or(self.load_groups(&operation, &[template_group]).await?);
        }
        corruption.map_or(Ok(()), Err)
    }

    /// Completes once the cache may lack a template page that [`Self::load_pages`] left there. The VM
    /// then depends on the store until it has loaded [`LoadScope::All`].
    pub async fn wait_for_template_eviction(&self) {
        let eviction = self.template_eviction.lock().clone();
        OptionFuture::from(eviction).await;
    }

    /// Installs, for each group, those of its pages that are in its packs. Returns the error of a
    /// corrupt range, if there is one.
    async fn load_groups(
        &self,
        operation: &Operation<'_>,
        groups: &[(&[PackPages], &RoaringBitmap)],
    ) -> Result<Option<RestoreError>, RestoreError> {
        // Planned as late as possible, so that pages which faults have loaded are skipped.
        let plan_reads = |(packs, pages): (&[PackPages], &RoaringBitmap), index: usize| {
            let pack = packs[index].select_pages(pages);
            let pack = pack.and_then(|pack| pack.select_pages(&self.missing_pages.lock()));
            let reads = operation.plan_reads(pack.as_slice());
            reads.map(|(pack, read)| (pack.clone(), read)).collect::<Vec<_>>()
        };
        let indexes: Vec<_> = (0..groups.len())
            .flat_map(|group| (0..groups[group].0.len()).map(move |it| (group, it)))
            .collect();
        let reads = indexes.into_iter().flat_map(|(group, index)| plan_reads(groups[group], index));
        let corruption = Mutex::new(None);
        let load_range = |(pack, read): (PackPages, FrameRead)| {
            let corruption = &corruption;
            async move {
                operation.yield_to_restores().await;
                match self.load_range(operation, &pack, &read, None).await {
                    Err(error @ RestoreError::Corrupt(_)) => {
                        *corruption.lock() = Some(error);
                        self.salvage_frames(operation, &pack, &read).await?;
                    }
                    result => result?,
                }
                Ok::<_, RestoreError>(())
            }
        };
        let jobs = stream::iter(reads.map(load_range));
        let concurrency = self.engine.config.prefetch_concurrency.max(1);
        jobs.buffer_unordered(concurrency).try_collect::<()>().boxed().await?;
        Ok(corruption.into_inner())
    }

    /// Installs `read.pages`, from `fetched_data` if that passes verification.
    async fn load_range(
        &self,
        operation: &Operation<'_>,
        pack: &PackPages,
        read: &FrameRead,
        fetched_data: Option<Bytes>,
    ) -> Result<(), RestoreError> {
        let result = operation.read_fetched_pages(pack, read, fetched_data).await;
        let (data, _reservation) = match result {
            Err(_) if is_bug_planted("r15_unreadable_frame_reads_as_zeros") => {
                let length = read.pages.len() * u64::from(self.geometry.page_bytes);
                (vec![0; length as usize].into(), None)
            }
            result => result.map(|(data, reservation)| (data, Some(reservation)))?,
        };
        self.install_pages(&read.pages, data).await
    }

    pub(super) async fn install_pages(
        &self,
        addresses: &RoaringBitmap,
        mut data: Bytes,
    ) -> Result<(), RestoreError> {
        for (device, pages) in split_devices(addresses) {
            let length = pages.len() * u64::from(self.geometry.page_bytes);
            let device_data = data.split_to(length as usize);
            if let Err(error) = self.pager.install_pages(device, &pages, device_data.clone()).await
            {
                let last_page = device_data.rchunks(self.geometry.page_bytes as usize).next();
                let address = pages.max().map(|page| get_address(device, page));
                *self.refused_page.lock() = address.zip(last_page.map(Bytes::copy_from_slice));
                return Err(RestoreError::Writer(error));
            }
            self.engine.stats.lock().restored_bytes += length;
        }
        *self.missing_pages.lock() -= addresses;
        Ok(())
    }
}

impl Operation<'_> {
    pub(super) async fn yield_to_restores(&self) {
        if self.engine.stats.lock().restores_in_flight > 0 {
            self.engine.runtime.sleep(PREFETCH_DELAY).await;
        }
    }
}
