//! Reading a snapshot's pages into the agent's memory instead of into a VM.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use sandplane_vm::{Device, Geometry, MissingPages, PageFault, PageSets, Pager, VmError};

use super::tiers::{Tier, select_pages};
use crate::format::address::{join_devices, split_page_sets};
use crate::io::IoClass;
use crate::{LoadScope, PageLoader, PageSource, RestoreError, SnapshotEngine};

/// Takes the place of a VM for a [`PageLoader`].
struct PageCollector {
    /// The contents of one device's pages. `None` discards them.
    contents: Option<Mutex<BTreeMap<u32, Bytes>>>,
}

#[async_trait]
impl Pager for PageCollector {
    async fn mark_missing(&self, _: MissingPages) -> Result<(), VmError> {
        Ok(())
    }

    async fn install_pages(
        &self,
        _: Device,
        pages: &RoaringBitmap,
        mut data: Bytes,
    ) -> Result<(), VmError> {
        if let Some(contents) = &self.contents {
            let page_bytes = data.len() / pages.len() as usize;
            contents.lock().extend(pages.iter().map(|page| (page, data.split_to(page_bytes))));
        }
        Ok(())
    }

    async fn get_missing_pages(&self) -> Result<MissingPages, VmError> {
        Ok(MissingPages::default())
    }

    async fn wait_for_fault(&self, _: Option<PageFault>) -> Result<PageFault, VmError> {
        std::future::pending().await
    }
}

impl SnapshotEngine {
    /// Returns the contents of `pages` in `source`, concatenated in ascending order.
    pub async fn read_source_pages(
        &self,
        source: &Arc<PageSource>,
        geometry: Geometry,
        device: Device,
        pages: &RoaringBitmap,
    ) -> Result<Bytes, RestoreError> {
        let (_, data, error) = self.read_available_pages(source, geometry, device, pages).await;
        error.map_or(Ok(data), Err)
    }

    /// Returns those of `pages` that can be read from `source`, their concatenated contents, and the
    /// error of the others, if there are any.
    pub async fn read_available_pages(
        &self,
        source: &Arc<PageSource>,
        geometry: Geometry,
        device: Device,
        pages: &RoaringBitmap,
    ) -> (RoaringBitmap, Bytes, Option<RestoreError>) {
        let collector = Arc::new(PageCollector { contents: Some(Mutex::default()) });
        let mut page_sets = PageSets::default();
        page_sets[device as usize] = pages.clone();
        let result = self.collect_pages(source, geometry, &page_sets, collector.clone()).await;
        let contents = collector.contents.as_ref().map(Mutex::lock).expect("it keeps contents");
        let (pages, error) = match result {
            Ok((addresses, corruption)) => (
                pages - &split_page_sets(&addresses)[device as usize],
                corruption.filter(|_| !addresses.is_empty()),
            ),
            Err(error) => (contents.keys().collect(), Some(error)),
        };
        let zeros = Bytes::from(vec![0; geometry.page_bytes as usize]);
        let parts = pages.iter().map(|page| &contents.get(&page).unwrap_or(&zeros)[..]);
        let data = parts.collect::<Vec<_>>().concat().into();
        (pages, data, error)
    }

    /// Reads `pages` of `source`, and returns those that are intact neither in the cache nor in the
    /// store, and the error of any corrupt range.
    pub async fn find_unreadable_pages(
        &self,
        source: &Arc<PageSource>,
        geometry: Geometry,
        pages: &PageSets,
    ) -> Result<(PageSets, Option<RestoreError>), RestoreError> {
        let collector = Arc::new(PageCollector { contents: None });
        let (addresses, corruption) =
            self.collect_pages(source, geometry, pages, collector).await?;
        Ok((split_page_sets(&addresses), corruption))
    }

    /// Passes the stored ones of `pages` to `collector`. Returns the addresses that cannot be read,
    /// and the error of a corrupt range.
    async fn collect_pages(
        &self,
        source: &Arc<PageSource>,
        geometry: Geometry,
        pages: &PageSets,
        collector: Arc<PageCollector>,
    ) -> Result<(RoaringBitmap, Option<RestoreError>), RestoreError> {
        let addresses = join_devices(pages, geometry)
            .map_err(|cause| RestoreError::Incompatible(cause.to_string()))?;
        let mut loader = PageLoader::new(self.shared.clone(), source.clone(), collector, geometry);
        loader.has_vm = false;
        *loader.missing_pages.get_mut() &= &addresses;
        let mut packs = select_pages(&source.own_packs, &addresses);
        packs.extend(source.select_template_packs(&addresses));
        let tiers = [Tier { class: IoClass::Predicted, packs }];
        let corruption = loader.load_tiers(&tiers, LoadScope::All).await?;
        Ok((loader.missing_pages.into_inner(), corruption))
    }
}
