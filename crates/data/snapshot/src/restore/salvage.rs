//! Installing the intact frames of a damaged range.

use std::ops::Range;

use bytes::Bytes;
use sandplane_runtime::{CpuWork, StoreError};
use sandplane_testpoint::record_coverage;

use crate::format::address::split_batches;
use crate::format::pack::FrameRead;
use crate::store::reader::PackPages;
use crate::store::requests::Operation;
use crate::store::unreadable::FailedReads;
use crate::{PageLoader, RestoreError};

impl PageLoader {
    /// Installs the pages of `read` whose frames are intact in the store or in the cache.
    pub(super) async fn salvage_frames(
        &self,
        operation: &Operation<'_>,
        source: &PackPages,
        read: &FrameRead,
    ) -> Result<(), RestoreError> {
        let hashes = match operation.load_page_hashes(source, None).await {
            // No frame can be verified without the index.
            Err(RestoreError::Corrupt(_)) => return Ok(()),
            result => result?,
        };
        let (key, range) = (operation.format_pack_key(source), &read.byte_range);
        let slot = operation.acquire_bulk_slot(range).await;
        let _reservation = operation.reserve_read_buffer(range.end - range.start).await;
        let stored_data = operation.read_remainder(&key, range).await?;
        drop(slot);
        let to_index = |offset: u64| stored_data.len().min((offset - range.start) as usize);
        let layout = &source.pack.layout;
        for frame_pages in split_batches(layout.pages.clone(), layout.pages_per_frame) {
            let Some(frame) = source.pack.plan_reads(&(frame_pages & &read.pages), 0).pop() else {
                continue;
            };
            let (pages, frame_range) = (frame.pages.clone(), frame.byte_range.clone());
            let mut copies =
                vec![stored_data.slice(to_index(frame_range.start)..to_index(frame_range.end))];
            if let Some(cache) = operation.cache {
                copies.extend(cache.read_range(operation.class, &key, frame_range).await);
            }
            let (pack, hashes) = (source.pack.clone(), hashes.clone());
            let decode = move || {
                copies.iter().find_map(|copy| pack.decode_frames(&frame, &hashes, copy).ok())
            };
            let work = CpuWork::Decompress(pages.len() * u64::from(layout.page_bytes));
            if let Some(data) = operation.compute(work, decode).await {
                record_coverage("snapshot_frame_salvaged");
                self.install_pages(operation.class, &pages, data).await?;
            }
        }
        Ok(())
    }
}

impl Operation<'_> {
    /// Returns the unverified bytes of `range` that the store can still supply.
    async fn read_remainder(&self, key: &str, range: &Range<u64>) -> Result<Bytes, RestoreError> {
        let (mut backoff, mut failed_reads) =
            (self.engine.create_backoff(), FailedReads::default());
        let data = loop {
            let error = match self.get_range(key, range.clone()).await {
                Ok(data) => break data,
                Err(StoreError::NotFound | StoreError::InvalidRange) => break Bytes::new(),
                Err(error) => error,
            };
            if failed_reads.record_failure(self, key, error == StoreError::Throttled).await {
                break Bytes::new();
            }
            self.wait_for_retry(&mut backoff, key, &error).await?;
        };
        self.record_progress();
        Ok(data)
    }
}
