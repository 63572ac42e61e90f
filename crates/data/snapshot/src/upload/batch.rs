//! One batch of pages: read, compare, compress and store as at most one pack.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roaring::RoaringBitmap;
use sandplane_lifecycle::SnapshotOrigin;
use sandplane_runtime::{Backoff, CpuWork};
use sandplane_testpoint::{buggify, is_bug_planted, record_coverage};
use sandplane_vm::VmError;

use super::base::{Base, Overlap};
use super::scheduler::Permit;
use super::{AttemptError, Upload};
use crate::UploadError;
use crate::format::address::split_devices;
use crate::format::hash_bytes;
use crate::format::pack::encode_pack;
use crate::store::reader::PackPages;

/// After this many failed PUTs a batch releases its memory and later rebuilds its pack, so that an
/// upload whose requests keep failing does not block the others.
const PUTS_PER_PERMIT: u32 = 3;
/// A batch whose pages take longer to read lets other uploads use its memory and its slot of the window.
const PERMIT_READ_TIMEOUT: Duration = Duration::from_secs(1);
/// After this many consecutive failed reads of a batch, its capture is reported as unreadable.
const MAX_CAPTURE_READS: u32 = 8;
/// A failed PUT keeps its slot for this many times `initial_retry_delay`. That limits the engine's
/// request rate during an outage, however many packs wait.
const FAILURE_PAUSE_FACTOR: u32 = 2;

/// Why the pages of a batch are stored.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    /// They may differ from the parent's.
    Save,
    /// They are moved out of older packs.
    Compact,
}

/// What became of each page of a batch.
#[derive(Default)]
pub(super) struct Outcome {
    pub(super) zero_pages: RoaringBitmap,
    /// Pages that equal a candidate's, with the index of that candidate.
    pub(super) equal_pages: Vec<(usize, RoaringBitmap)>,
    /// The remaining pages.
    pub(super) new_pack: Option<PackPages>,
}

/// The input of the CPU-bound part of a batch.
struct Encoder {
    writer: SnapshotOrigin,
    pages: RoaringBitmap,
    overlaps: Vec<Overlap>,
    page_bytes: u32,
    pages_per_frame: u32,
    compression_level: i32,
}

impl Encoder {
    /// Classifies the pages in `chunks`, and returns the bytes of the new pack, if there is one.
    fn encode(&self, chunks: Vec<Bytes>) -> (Outcome, Bytes) {
        let zero_page = vec![0; self.page_bytes as usize];
        let mut outcome = Outcome::default();
        let mut contents = Vec::new();
        let page_data = chunks.iter().flat_map(|chunk| chunk.chunks_exact(zero_page.len()));
        for (address, data) in self.pages.iter().zip(page_data) {
            if data == zero_page {
                outcome.zero_pages.insert(address);
            } else {
                contents.push((address, hash_bytes(data), data));
            }
        }
        let mut matched_pages = RoaringBitmap::new();
        for overlap in &self.overlaps {
            let mut equal_pages = RoaringBitmap::new();
            for (address, hash) in &overlap.hashes {
                let index = contents.binary_search_by_key(address, |(address, ..)| *address);
                let is_equal = index.is_ok_and(|index| contents[index].1 == *hash);
                if is_equal && matched_pages.insert(*address) {
                    equal_pages.insert(*address);
                }
            }
            equal_pages.optimize();
            outcome.equal_pages.push((overlap.candidate_index, equal_pages));
        }
        contents.retain(|(address, ..)| !matched_pages.contains(*address));
        outcome.zero_pages.optimize();
        if contents.is_empty() {
            return (outcome, Bytes::new());
        }
        let (pack, data) =
            encode_pack(&contents, self.page_bytes, self.pages_per_frame, self.compression_level);
        outcome.new_pack = Some(PackPages::from_pack(self.writer.clone(), pack));
        (outcome, data)
    }
}

impl Upload<'_> {
    pub(super) async fn store_batch(
        &self,
        pages: RoaringBitmap,
        purpose: Purpose,
        base: &Base,
    ) -> Result<Outcome, AttemptError> {
        let engine = self.operation.engine;
        let page_bytes = self.geometry.page_bytes;
        let batch_bytes = pages.len() * u64::from(page_bytes);
        let encoder = Arc::new(Encoder {
            writer: self.request.origin.clone(),
            overlaps: self.read_overlaps(base, &pages).await?,
            pages,
            page_bytes,
            pages_per_frame: engine.config.pages_per_frame(page_bytes),
            compression_level: engine.config.compression_level,
        });
        let mut backoff = engine.create_backoff();
        loop {
            let (chunks, mut permit) = self.read_batch(&encoder.pages, purpose).await?;
            let encoder = encoder.clone();
            let job = move || {
                let (outcome, data) = encoder.encode(chunks);
                permit.shrink_to(data.len());
                (outcome, data, permit)
            };
            let (outcome, data, permit) =
                self.operation.compute(CpuWork::Compress(batch_bytes), job).await;
            if let Some(pack) = &outcome.new_pack
                && !self.put_pack(pack, data, batch_bytes, permit, &mut backoff).await?
            {
                record_coverage("snapshot_pack_rebuilt");
                continue;
            }
            match purpose {
                Purpose::Save => {
                    engine.stats.lock().captured_bytes += batch_bytes;
                    self.queued.handle.add_stored_bytes(batch_bytes);
                }
                Purpose::Compact => engine.stats.lock().compacted_bytes += batch_bytes,
            }
            return Ok(outcome);
        }
    }

    /// Returns whether the pack was stored within [`PUTS_PER_PERMIT`] attempts.
    async fn put_pack(
        &self,
        pack: &PackPages,
        data: Bytes,
        batch_bytes: u64,
        permit: Permit,
        backoff: &mut Backoff,
    ) -> Result<bool, AttemptError> {
        let key = self.operation.format_pack_key(pack);
        let engine = self.operation.engine;
        let mut buffer = Some((data, permit));
        let mut failure_count = 0;
        while let Some((data, mut permit)) = buffer.take() {
            permit.acquire_slot().await;
            let start_time = engine.runtime.now();
            let observer = self.queued.handle.create_put_observer(batch_bytes, data.len() as u64);
            match self.operation.put_with_observer(&key, data.clone(), observer).await {
                Err(error) if !is_bug_planted("r8_failed_put_counts_as_stored") => {
                    failure_count += 1;
                    permit.record_failure();
                    let pause = engine.config.initial_retry_delay * FAILURE_PAUSE_FACTOR;
                    engine.runtime.sleep(pause).await;
                    if is_bug_planted("r8_failed_put_leaks_slot") {
                        std::mem::forget(permit);
                        return Ok(false);
                    }
                    permit.release_slot();
                    let is_kept =
                        failure_count < PUTS_PER_PERMIT && !buggify("snapshot_release_pack");
                    buffer = Some((data, permit)).filter(|_| is_kept);
                    self.operation.wait_for_retry(backoff, &key, &error).await?;
                }
                _ => {
                    permit.record_success(data.len(), start_time, engine.runtime.now());
                    self.operation.record_progress();
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns the contents of `pages` in address order, and memory for them and for their pack.
    async fn read_batch(
        &self,
        pages: &RoaringBitmap,
        purpose: Purpose,
    ) -> Result<(Vec<Bytes>, Permit), AttemptError> {
        let engine = self.operation.engine;
        let batch_bytes = pages.len() * u64::from(self.geometry.page_bytes);
        let is_template = matches!(self.request.origin, SnapshotOrigin::Template { .. });
        let mut backoff = engine.create_backoff();
        let _admission = self.admission.lock().await;
        let acquire_permit =
            || engine.upload_scheduler.acquire_permit(&self.queued, 2 * batch_bytes);
        let mut failure_count = 0;
        loop {
            let permit = acquire_permit().await;
            let mut read = pin!(self.read_capture(pages));
            let result = match engine.runtime.timeout(PERMIT_READ_TIMEOUT, &mut read).await {
                Ok(result) => result.map(move |chunks| (chunks, permit)),
                // The VM may be stopped. Its upload exceeds the budget by at most this batch's pages.
                Err(_) => {
                    drop(permit);
                    match read.await {
                        Ok(chunks) => Ok((chunks, acquire_permit().await)),
                        Err(error) => Err(error),
                    }
                }
            };
            match result {
                Ok(output) => return Ok(output),
                Err(error)
                    if is_template
                        || matches!(error, VmError::Exited | VmError::MissingPages { .. }) =>
                {
                    return Err(AttemptError::Fatal(UploadError::Capture(error)));
                }
                Err(error) => {
                    record_coverage("snapshot_capture_read_retried");
                    failure_count += 1;
                    if failure_count >= MAX_CAPTURE_READS {
                        if matches!(purpose, Purpose::Compact) {
                            return Err(AttemptError::Fatal(UploadError::Capture(error)));
                        }
                        self.queued.handle.report_unreadable_capture(error.clone());
                    }
                    let prefix = engine.keys.format_writer_prefix(&self.request.origin);
                    let cause = UploadError::Capture(error);
                    self.operation.wait_for_retry(&mut backoff, &prefix, &cause).await?;
                }
            }
        }
    }

    async fn read_capture(&self, addresses: &RoaringBitmap) -> Result<Vec<Bytes>, VmError> {
        let mut chunks = Vec::new();
        for (device, pages) in split_devices(addresses) {
            let data = self.request.capture.read_pages(device, &pages).await?;
            self.geometry.validate_data_length(&pages, &data)?;
            chunks.push(data);
        }
        Ok(chunks)
    }
}
