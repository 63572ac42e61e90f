//! Serving the page faults of one VM.

use roaring::RoaringBitmap;
use sandplane_testpoint::record_coverage;
use sandplane_vm::PageFault;

use crate::format::address::get_address;
use crate::format::pack::FrameRead;
use crate::io::{IoClass, MAX_FAULT_FRAMES, hold_during_install};
use crate::store::reader::PackPages;
use crate::store::requests::Operation;
use crate::{PageLoader, RestoreError};

/// The extent of the latest read-around, which doubles while faults are sequential.
#[derive(Default)]
pub(super) struct ReadAround {
    last_address: Option<u32>,
    page_count: u32,
}

/// Where the page of a fault came from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ServedFault {
    /// The cache, or a download that waits for its install. At most a few frames were installed; see
    /// [`PageLoader::read_ahead`].
    #[default]
    Cache,
    /// A read that went to a responsive peer first. A few later frames came with it.
    Peer,
    /// The store. The missing pages around it came in the same read.
    Store,
}

impl PageLoader {
    /// Returns whether the VM may still lack the page of `fault`.
    pub fn is_page_missing(&self, fault: PageFault) -> bool {
        self.missing_pages.lock().contains(get_address(fault.device, fault.page))
    }

    /// Installs the page of `fault` and returns `true`, if that needs no request to the store.
    pub async fn serve_cached_fault(&self, fault: PageFault) -> Result<bool, RestoreError> {
        let (address, pack, frame) = self.plan_fault(fault)?;
        self.deferral.record_fault();
        let operation = Operation::for_class(&self.engine, IoClass::Fault);
        let run = self.plan_read(&pack, address, &self.extend_to_run(&pack, &frame.pages));
        // The cache can lack a later frame of the run.
        Ok(run.pages.len() > frame.pages.len()
            && self.load_cached_range(&operation, &pack, &run).await?
            || self.load_cached_range(&operation, &pack, &frame).await?)
    }

    /// Returns `frame_pages`, and the missing pages of `pack` at the addresses that follow them.
    fn extend_to_run(&self, pack: &PackPages, frame_pages: &RoaringBitmap) -> RoaringBitmap {
        let read_around_count = self.engine.config.read_around_bytes / self.geometry.page_bytes;
        let frame_size = pack.pack.layout.pages_per_frame;
        let frame_count = (read_around_count / 2 / frame_size).clamp(1, MAX_FAULT_FRAMES);
        let last_address = frame_pages.max().expect("a frame holds the page of its fault");
        let end_address = last_address.saturating_add((frame_count - 1) * frame_size);
        let missing_pages = self.missing_pages.lock();
        let later_pages = pack.pages.range(last_address..=end_address);
        later_pages.filter(|page| missing_pages.contains(*page)).chain(frame_pages).collect()
    }

    /// Returns the address of `fault`, its pack and the read of its frame.
    fn plan_fault(&self, fault: PageFault) -> Result<(u32, PackPages, FrameRead), RestoreError> {
        record_coverage("page_fault_served");
        let address = get_address(fault.device, fault.page);
        let pack = self.source.find_pack(address);
        let pack = pack.ok_or_else(|| self.describe_unknown_page(address))?;
        let frame = self.plan_read(&pack, address, &self.select_frame(&pack, address));
        Ok((address, pack, frame))
    }

    /// Installs the page of `fault`.
    pub async fn serve_fault(&self, fault: PageFault) -> Result<ServedFault, RestoreError> {
        let (address, pack, frame) = self.plan_fault(fault)?;
        let operation = self.create_operation(IoClass::Fault);
        if self.load_cached_range(&operation, &pack, &frame).await? {
            return Ok(ServedFault::Cache);
        }
        let expects_peer = operation.expects_peer_read(&pack.writer);
        let uses_store = !self.peer.as_ref().is_some_and(|peer| peer.has_served_all_urgent_reads());
        if (uses_store || !expects_peer) && self.promotion.record_store_fault() {
            self.engine.io.window.pace_repeated_fault().await;
        }
        // Another round trip to a peer costs less than decoding pages that the guest may not need.
        let read = match expects_peer && !uses_store {
            true => self.plan_read(&pack, address, &self.extend_to_run(&pack, &frame.pages)),
            false => self.plan_read_around(&pack, address),
        };
        match self.load_range(&operation, &pack, &read, None).await {
            // The damage may be in a neighbouring frame.
            Err(RestoreError::Corrupt(_)) => self.load_range(&operation, &pack, &frame, None).await,
            result => result,
        }?;
        Ok(if expects_peer { ServedFault::Peer } else { ServedFault::Store })
    }

    /// Installs the missing pages around that of `fault` if they are cached. No guest waits for it.
    pub async fn read_ahead(&self, fault: PageFault) -> Result<(), RestoreError> {
        let address = get_address(fault.device, fault.page);
        let Some(pack) = self.source.find_pack(address) else { return Ok(()) };
        let operation = Operation::for_class(&self.engine, IoClass::Predicted);
        let read = self.plan_read_around(&pack, address);
        self.load_cached_range(&operation, &pack, &read).await.map(drop)
    }

    /// Installs `read.pages` and returns `true` if the cache holds them.
    async fn load_cached_range(
        &self,
        operation: &Operation<'_>,
        pack: &PackPages,
        read: &FrameRead,
    ) -> Result<bool, RestoreError> {
        let Some((data, reservation)) = operation.read_cached_pages(pack, read).await else {
            return Ok(false);
        };
        let install = self.install_pages(operation.class, &read.pages, data);
        hold_during_install(&self.engine.runtime, reservation, install).await.map(|()| true)
    }

    /// Returns `address` and the other missing pages of its frame.
    fn select_frame(&self, pack: &PackPages, address: u32) -> RoaringBitmap {
        let layout = &pack.pack.layout;
        let index = layout.pages.rank(address) as u32 - 1;
        let first_address = layout.pages.select(index - index % layout.pages_per_frame);
        let frame = layout.pages.range(first_address.unwrap_or(address)..);
        let missing_pages = self.missing_pages.lock();
        let is_needed = |page: &u32| {
            *page == address || pack.pages.contains(*page) && missing_pages.contains(*page)
        };
        frame.take(layout.pages_per_frame as usize).filter(is_needed).collect()
    }

    /// Plans the one read that holds `address` and as many of `pages` as are near it.
    fn plan_read(&self, pack: &PackPages, address: u32, pages: &RoaringBitmap) -> FrameRead {
        let reads = pack.pack.plan_reads(pages, self.engine.config.read_around_bytes.into());
        let read = reads.into_iter().find(|read| read.pages.contains(address));
        read.expect("`pages` holds `address`")
    }

    fn plan_read_around(&self, pack: &PackPages, address: u32) -> FrameRead {
        let read = self.plan_read(pack, address, &self.select_read_around(pack, address));
        self.read_around.lock().last_address = read.pages.max();
        read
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
}
