//! Pinning an inherited pack in the cache, which replaces its read-back (R30).
//!
//! Only whole packs are pinned. A repair then stores the same bytes under the same key, so it needs neither
//! a verdict nor a new snapshot, and cannot harm an intact object.

use std::ops::Range;

use bytes::Bytes;
use sandplane_lifecycle::SnapshotOrigin;
use sandplane_runtime::CpuWork;
use sandplane_testpoint::{is_bug_planted, record_coverage};

use crate::cache::{FileVersion, PinState};
use crate::format::ensure;
use crate::format::pack::verify_pack;
use crate::io::IoClass;
use crate::read::ReadTarget;
use crate::store::reader::PackPages;
use crate::store::requests::Operation;
use crate::{ObjectCache, RestoreError};

/// Limit on the requests that complete one cached pack.
const MAX_MISSING_RANGES: usize = 4;

impl Operation<'_> {
    /// Returns whether the pack of `source` is verified, synced and pinned. It first downloads the ranges
    /// that the cache lacks, if they are at most half of `read_back_bytes`.
    pub(crate) async fn pin_pack(
        &self,
        source: &PackPages,
        read_back_bytes: u64,
    ) -> Result<bool, RestoreError> {
        let Some(cache) = self.engine.cache.as_ref().filter(|_| self.engine.config.pins_packs)
        else {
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
            return Ok(cache.pin_pack(&key, length, version).await);
        }
        let mut inspection = self.inspect_cached_pack(cache, source).await;
        if let (None, Some((_, ranges))) = (state, &inspection)
            && (1..=MAX_MISSING_RANGES).contains(&ranges.len())
            && 2 * ranges.iter().map(|range| range.end - range.start).sum::<u64>()
                <= read_back_bytes
        {
            for range in ranges {
                let (data, _reservation) = self.download_pack_range(source, range.clone()).await?;
                cache.store_range(&key, range.start, data).await;
            }
            record_coverage("cached_pack_completed");
            inspection = self.inspect_cached_pack(cache, source).await;
        }
        match inspection {
            Some((version, ranges))
                if ranges.is_empty() || is_bug_planted("r30_pin_is_not_verified") =>
            {
                Ok(cache.pin_pack(&key, length, version).await)
            }
            _ => {
                cache.mark_pin_unreliable(&key);
                Ok(false)
            }
        }
    }

    /// Returns the ranges of the pack that its cache file lacks or has damaged, or `None` if that is unknown.
    async fn inspect_cached_pack(
        &self,
        cache: &ObjectCache,
        source: &PackPages,
    ) -> Option<(FileVersion, Vec<Range<u64>>)> {
        let (key, pack) = (self.format_pack_key(source), source.pack.clone());
        let _reservation = self.engine.io.reserve_buffer(IoClass::Upload, pack.length()).await;
        let version = cache.get_file_version(&key)?;
        let length = version.length.min(pack.length());
        let data = cache.read_range(IoClass::Upload, &key, 0..length).await?;
        let find_ranges = move || match verify_pack(pack.id, &data) {
            Ok(_) => Some(Vec::new()),
            // Without an invalid range, only the hash of all frames has shown the defect.
            Err(_) => Some(pack.find_invalid_ranges(0..pack.length(), &data))
                .filter(|ranges| !ranges.is_empty()),
        };
        let work = CpuWork::Serialize(length);
        Some((version, self.engine.io.compute(IoClass::Upload, work, find_ranges).await?))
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
