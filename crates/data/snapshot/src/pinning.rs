//! Pinning an inherited pack in the cache, which replaces its read-back (R30).
//!
//! Only whole packs are pinned. A repair then stores the same bytes under the same key, so it needs neither
//! a verdict nor a new snapshot, and cannot harm an intact object.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use sandplane_lifecycle::{SnapshotOrigin, SnapshotRef};
use sandplane_runtime::CpuWork;
use sandplane_testpoint::{is_bug_planted, record_coverage};
use sandplane_vm::PageSets;
use twox_hash::XxHash3_64;

use crate::cache::{FileVersion, PinState};
use crate::engine::Shared;
use crate::format::address::join_devices;
use crate::format::ensure;
use crate::format::pack::verify_pack;
use crate::io::IoClass;
use crate::read::ReadTarget;
use crate::store::reader::PackPages;
use crate::store::requests::Operation;
use crate::{ObjectCache, RestoreError, SnapshotEngine};

/// Limit on the requests that complete one cached pack. More ranges are read as one.
const MAX_MISSING_RANGES: usize = 4;

/// Limit on each disk operation of a pin, with its wait for the pins of other evictions.
const DISK_TIMEOUT: Duration = Duration::from_secs(30);

/// A disk operation has not ended in time, so the pack is read back instead.
struct DiskStall;

/// One read of a pack's cache file.
struct Inspection {
    version: FileVersion,
    /// The ranges that the file lacks or has damaged.
    invalid_ranges: Vec<Range<u64>>,
    /// The XXH3 hash of the bytes that were read.
    checksum: u64,
}

/// Returns the ranges that complete a pack of `length` bytes. `invalid_ranges` is `None` if it is not cached.
fn plan_downloads(invalid_ranges: Option<&[Range<u64>]>, length: u64) -> Vec<Range<u64>> {
    let span = match invalid_ranges {
        Some(ranges) if ranges.len() <= MAX_MISSING_RANGES => return ranges.to_vec(),
        Some([first, .., last]) => first.start..last.end,
        _ => 0..length,
    };
    vec![span]
}

/// Returns whether the pack `key`, which was verified at `version`, is durably pinned in time.
async fn write_pin(cache: &Arc<ObjectCache>, key: &str, length: u64, version: FileVersion) -> bool {
    let key = key.to_owned();
    let write = async move |cache: Arc<ObjectCache>| cache.pin_pack(&key, length, version).await;
    cache.run_unless_stalled(DISK_TIMEOUT, write).await == Some(true)
}

impl SnapshotEngine {
    /// Completes and pins the cached packs of `snapshot` that supply a page outside `missing_pages`, ahead of
    /// an eviction. That eviction verifies them again, and handles whatever fails here.
    pub async fn pin_packs_early(&self, snapshot: &SnapshotRef, missing_pages: &PageSets) {
        let Some(cache) = self.shared.get_pinning_cache() else { return };
        let mut operation = Operation::for_upload(&self.shared).with_cache();
        operation.is_speculative = true;
        let Ok(manifest) = operation.read_manifest(snapshot, None).await else { return };
        let Ok(sources) = operation.list_page_sources(snapshot, &manifest).await else { return };
        let missing_pages = join_devices(missing_pages, manifest.geometry).unwrap_or_default();

        let mut operation = Operation::for_upload(&self.shared);
        (operation.class, operation.is_speculative) = (IoClass::Session, true);
        let operation = &operation;
        let is_unpinned =
            |source: &&PackPages| cache.get_pin_state(&operation.format_pack_key(source)).is_none();
        let held_sources: Vec<_> = (sources.iter().filter(is_unpinned))
            .filter_map(|source| source.select_pages(&(&source.pages - &missing_pages)))
            .collect();
        let jobs = held_sources.into_iter().map(|source| async move {
            let max_download_bytes = 2 * operation.count_read_back_bytes(&source);
            if let Ok(true) = operation.pin_pack(&source, max_download_bytes).await {
                record_coverage("pack_pinned_before_eviction");
            }
            Ok::<_, Infallible>(())
        });
        let Ok(_) = operation.run_concurrently(jobs).await;
    }
}

impl Shared {
    pub(crate) fn get_pinning_cache(&self) -> Option<&Arc<ObjectCache>> {
        self.cache.as_ref().filter(|_| self.config.pins_packs)
    }
}

impl Operation<'_> {
    /// Returns whether the pack of `source` is verified, synced and pinned. It first downloads the ranges
    /// that the cache lacks, if they have at most `max_download_bytes`.
    pub(crate) async fn pin_pack(
        &self,
        source: &PackPages,
        max_download_bytes: u64,
    ) -> Result<bool, RestoreError> {
        let Some(cache) = self.engine.get_pinning_cache() else {
            return Ok(false);
        };
        let (key, length) = (self.format_pack_key(source), source.pack.length());
        let state = cache.get_pin_state(&key);
        if state.is_none() && !cache.has_pin_budget(length) {
            record_coverage("pin_budget_exhausted");
            return Ok(false);
        }
        // Most evictions share a template's packs, and other hosts have them too.
        if state == Some(PinState::Synced)
            && matches!(source.writer, SnapshotOrigin::Template { .. })
            && let Some(version) = cache.get_file_version(&key)
        {
            return Ok(write_pin(cache, &key, length, version).await);
        }
        let Ok(mut inspection) = self.inspect_cached_pack(cache, source).await else {
            return Ok(false);
        };
        let ranges = plan_downloads(inspection.as_ref().map(|it| &*it.invalid_ranges), length);
        let download_bytes: u64 = ranges.iter().map(|range| range.end - range.start).sum();
        if state.is_none() && (1..=max_download_bytes).contains(&download_bytes) {
            let cache_range = async |range: Range<u64>| {
                let (data, _reservation) = self.download_pack_range(source, range.clone()).await?;
                let key = key.clone();
                let write = async move |cache: Arc<ObjectCache>| {
                    cache.store_range(&key, range.start, data).await
                };
                Ok::<_, RestoreError>(cache.run_unless_stalled(DISK_TIMEOUT, write).await)
            };
            try_join_all(ranges.into_iter().map(&cache_range)).await?;
            record_coverage("cached_pack_completed");
            let Ok(repeated) = self.inspect_cached_pack(cache, source).await else {
                return Ok(false);
            };
            inspection = repeated;
        }
        match inspection {
            Some(Inspection { version, invalid_ranges, checksum })
                if invalid_ranges.is_empty() || is_bug_planted("r30_pin_is_not_verified") =>
            {
                let is_pinned = write_pin(cache, &key, length, version).await;
                cache.set_pin_checksum(&key, checksum);
                Ok(is_pinned)
            }
            _ => {
                cache.mark_pin_unreliable(&key);
                Ok(false)
            }
        }
    }

    /// Returns `None` if the pack's cache file cannot be read, or its defect cannot be located.
    async fn inspect_cached_pack(
        &self,
        cache: &Arc<ObjectCache>,
        source: &PackPages,
    ) -> Result<Option<Inspection>, DiskStall> {
        let (key, pack) = (self.format_pack_key(source), source.pack.clone());
        let _reservation = self.engine.io.reserve_buffer(IoClass::Upload, pack.length()).await;
        let Some(version) = cache.get_file_version(&key) else { return Ok(None) };
        let length = version.length.min(pack.length());
        let read_key = key.clone();
        let read = async move |cache: Arc<ObjectCache>| {
            cache.read_range(IoClass::Upload, &read_key, 0..length).await
        };
        let data = cache.run_unless_stalled(DISK_TIMEOUT, read).await.ok_or(DiskStall)?;
        let Some(data) = data else { return Ok(None) };
        let pinned_checksum = cache.get_pin_checksum(&key);
        let inspect = move || {
            // Verified bytes can only change by accident, which a fast checksum detects.
            let checksum = XxHash3_64::oneshot(&data);
            let is_intact =
                pinned_checksum == Some(checksum) || verify_pack(pack.id, &data).is_ok();
            let invalid_ranges = match is_intact {
                true => Vec::new(),
                // Without an invalid range, only the hash of all frames has shown the defect.
                false => Some(pack.find_invalid_ranges(0..pack.length(), &data))
                    .filter(|ranges| !ranges.is_empty())?,
            };
            Some(Inspection { version, invalid_ranges, checksum })
        };
        Ok(self.engine.io.compute(IoClass::Upload, CpuWork::Serialize(length), inspect).await)
    }

    async fn download_pack_range(
        &self,
        source: &PackPages,
        range: Range<u64>,
    ) -> Result<(Bytes, crate::io::Reservation), RestoreError> {
        let (pack, length) = (source.pack.clone(), range.end - range.start);
        let target = ReadTarget {
            writer: source.writer.clone(),
            key: self.format_pack_key(source),
            range: range.clone(),
            output_bytes: length,
            work: CpuWork::Serialize(length),
        };
        let verify = move |data: &[u8]| {
            let ranges = pack.find_invalid_ranges(range.clone(), data);
            ensure!(ranges.is_empty(), "the ranges {ranges:?} do not match their checksums");
            Ok(Bytes::copy_from_slice(data))
        };
        self.read_verified(target, verify).await
    }
}
