//! Giving a rewrite the pages that its VM lacks.
//!
//! They are installed if the disk has room for them. Otherwise the upload reads them from the cache or
//! the store, so that a rewrite neither fills a disk nor waits for a full one.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future;
use sandplane_lifecycle::SnapshotRef;
use sandplane_runtime::Backoff;
use sandplane_snapshot::{LoadScope, PageSource, RestoreError, Rewrite, SnapshotEngine};
use sandplane_testpoint::{buggify, is_bug_planted, record_coverage};
use sandplane_vm::{Capture, CaptureInfo, Device, Geometry, PageSets, RoaringBitmap, VmError};

use super::{INITIAL_RETRY_DELAY, MAX_RETRY_DELAY, Paging};

/// Where a rewrite finds the missing pages of its VM. The default is for a VM that lacks none.
#[derive(Default)]
pub(crate) struct MissingPageSupply {
    /// The pages that were read from each source, and not installed.
    pub(super) readable_parts: Vec<(Arc<PageSource>, PageSets)>,
    /// The source from which the pages that cannot be read are inherited, if there are any.
    pub(super) inherited_source: Option<Arc<PageSource>>,
    /// The lost pages that are not read from the VM unless the guest has changed them, if any.
    unrepairable_pages: Option<PageSets>,
}

/// The contents of pages by their index, for each device.
pub(super) type PageContents = [BTreeMap<u32, Bytes>; 2];

pub(super) fn count_pages(pages: &PageSets) -> u64 {
    pages.iter().map(RoaringBitmap::len).sum()
}

pub(super) fn subtract_pages(first: &PageSets, second: &PageSets) -> PageSets {
    [0, 1].map(|index| &first[index] - &second[index])
}

impl Paging {
    /// Reads every missing page that is intact in the cache or the store, and waits for as long as
    /// the store fails.
    pub(crate) async fn supply_missing_pages(&self) -> MissingPageSupply {
        record_coverage("all_pages_requested");
        if is_bug_planted("r15_full_capture_lacks_pages") {
            return future::pending().await;
        }
        let mut backoff = Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY);
        let mut has_failed_install = buggify("rewrite_installs_nothing");
        loop {
            match self.try_supply_pages(has_failed_install).await {
                Ok(supply) => return supply,
                Err(RestoreError::Writer(_)) => has_failed_install = true,
                Err(_) => {}
            }
            backoff.wait(&self.host.runtime).await;
        }
    }

    async fn try_supply_pages(
        &self,
        has_failed_install: bool,
    ) -> Result<MissingPageSupply, RestoreError> {
        let missing = self.pager.get_missing_pages().await.map_err(RestoreError::Writer)?.pages;
        let missing_bytes = count_pages(&missing) * u64::from(self.geometry.page_bytes);
        let claim = self.host.engine.claim_disk_space(missing_bytes).await;
        let mut supply = MissingPageSupply::default();
        let result = match claim.filter(|_| !has_failed_install) {
            Some(_claim) => self.install_readable_pages().await,
            None => self.locate_readable_pages(missing, &mut supply.readable_parts).await,
        };
        if let Err(error) = result {
            // Without a manifest no snapshot can name the missing pages, so the VM must be kept.
            let loader = self.get_saved_loader().or_else(|| self.base_loader.get()?.clone());
            let loader = loader.filter(|_| matches!(error, RestoreError::Corrupt(_)));
            supply.inherited_source = Some(loader.ok_or(error)?.get_source());
        }
        Ok(supply)
    }

    async fn install_readable_pages(&self) -> Result<(), RestoreError> {
        if let Ok(Some(loader)) = self.open_base_loader().await {
            loader.promote();
        }
        self.load_pages(LoadScope::All).await
    }

    /// Adds the readable ones of `pages` to `parts`. Fails with `Corrupt` if there are others.
    async fn locate_readable_pages(
        &self,
        pages: PageSets,
        parts: &mut Vec<(Arc<PageSource>, PageSets)>,
    ) -> Result<(), RestoreError> {
        record_coverage("rewrite_reads_missing_pages");
        let state = &parking_lot::Mutex::new((pages, parts));
        let locate_pages = |source: Arc<PageSource>| async move {
            let (engine, pages) = (&self.host.engine, state.lock().0.clone());
            let (unreadable_pages, corruption) =
                engine.find_unreadable_pages(&source, self.geometry, &pages).await?;
            let (remaining_pages, parts) = &mut *state.lock();
            parts.push((source, subtract_pages(&pages, &unreadable_pages)));
            *remaining_pages = unreadable_pages;
            corruption.map_or(Ok(()), Err)
        };
        match self.use_loaders(|loader| locate_pages(loader.get_source())).await {
            // The intact frames of the damaged ranges have supplied every page.
            Err(RestoreError::Corrupt(_)) if count_pages(&state.lock().0) == 0 => Ok(()),
            result => result,
        }
    }
}

impl MissingPageSupply {
    /// Treats those of the lost `pages` that are unchanged since `parent` as missing pages of the VM.
    pub(crate) async fn locate_unrepairable_pages(
        &mut self,
        engine: &SnapshotEngine,
        parent: &SnapshotRef,
        geometry: Geometry,
        pages: PageSets,
    ) -> Result<(), RestoreError> {
        if count_pages(&pages) == 0 {
            return Ok(());
        }
        let source = engine.open_page_source(parent).await?;
        let (unreadable_pages, _) = engine.find_unreadable_pages(&source, geometry, &pages).await?;
        self.readable_parts.push((source.clone(), subtract_pages(&pages, &unreadable_pages)));
        if count_pages(&unreadable_pages) > 0 {
            self.inherited_source = Some(source);
        }
        self.unrepairable_pages = Some(pages);
        Ok(())
    }

    /// Returns the `force_full` of the rewrite's capture. Only an incremental one tells which lost pages
    /// are unchanged.
    pub(crate) fn requires_full_capture(&self) -> bool {
        self.unrepairable_pages.is_none()
    }

    /// Adds the readable pages to `capture`, which was taken after this supply. A page that is not in
    /// `still_unrepairable_pages`, as read after the capture, is read from the VM.
    pub(crate) fn complete_capture(
        self,
        engine: &SnapshotEngine,
        capture: Arc<dyn Capture>,
        still_unrepairable_pages: &PageSets,
    ) -> (Arc<dyn Capture>, Rewrite) {
        let Self { readable_parts: mut parts, inherited_source: page_source, unrepairable_pages } =
            self;
        if parts.is_empty() || !capture.info().is_incremental {
            return (capture, Rewrite { page_source, first_writer: None });
        }
        let mut info = capture.info().clone();
        if let Some(pages) = unrepairable_pages {
            let lost_pages = [0, 1].map(|index| &pages[index] & &still_unrepairable_pages[index]);
            let held_pages = subtract_pages(&std::mem::take(&mut info.clean_pages), &lost_pages);
            info.pages.iter_mut().zip(held_pages).for_each(|(captured, added)| *captured |= added);
        }
        for (_, pages) in &mut parts {
            // The VM's own copy is newer if the guest has written the page meanwhile.
            *pages = subtract_pages(pages, &info.pages);
            info.pages.iter_mut().zip(&*pages).for_each(|(captured, added)| *captured |= added);
        }
        info.is_incremental = page_source.is_some();
        let (engine, prefetched_pages) = (engine.clone(), PageContents::default());
        let capture = CompletedCapture { engine, capture, parts, prefetched_pages, info };
        (Arc::new(capture), Rewrite { page_source, first_writer: None })
    }
}

/// A VM's capture, and the stored pages that the VM lacks.
pub(super) struct CompletedCapture {
    pub(super) engine: SnapshotEngine,
    pub(super) capture: Arc<dyn Capture>,
    pub(super) parts: Vec<(Arc<PageSource>, PageSets)>,
    /// Those pages of `parts` that need no further read.
    pub(super) prefetched_pages: PageContents,
    pub(super) info: CaptureInfo,
}

#[async_trait]
impl Capture for CompletedCapture {
    fn info(&self) -> &CaptureInfo {
        &self.info
    }

    async fn read_pages(&self, device: Device, pages: &RoaringBitmap) -> Result<Bytes, VmError> {
        let geometry = self.info.geometry;
        let (mut held_pages, mut reads) = (pages.clone(), Vec::new());
        for (source, stored_pages) in &self.parts {
            let mut pages = pages & &stored_pages[device as usize];
            held_pages -= &pages;
            for page in pages.clone() {
                if let Some(data) = self.prefetched_pages[device as usize].get(&page) {
                    pages.remove(page);
                    reads.push((data.clone(), RoaringBitmap::from([page])));
                }
            }
            let data = loop {
                match self.engine.read_source_pages(source, geometry, device, &pages).await {
                    Ok(data) => break data,
                    // An outage is no defect of the capture. The engine has waited before this error.
                    Err(RestoreError::Stalled(_)) => {}
                    // A page has become unreadable, so only a new rewrite can succeed.
                    Err(_) => return Err(VmError::MissingPages { page_count: pages.len() }),
                }
            };
            reads.push((data, pages));
        }
        reads.push((self.capture.read_pages(device, &held_pages).await?, held_pages));
        let contents: BTreeMap<_, _> = (reads.iter())
            .flat_map(|(data, pages)| pages.iter().zip(data.chunks(geometry.page_bytes as usize)))
            .collect();
        Ok(contents.into_values().collect::<Vec<_>>().concat().into())
    }
}
