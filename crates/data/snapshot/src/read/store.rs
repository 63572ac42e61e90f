//! Reads from the store, and the evidence that separates a damaged object from a failed transfer.

use std::sync::Arc;

use bytes::Bytes;
use sandplane_runtime::StoreError;
use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::{Defect, ReadFailure, ReadTarget};
use crate::RestoreError;
use crate::format::FormatError;
use crate::io::Reservation;
use crate::marker::MISSING_MARKER;
use crate::store::requests::Operation;
use crate::store::unreadable::FailedReads;

/// Number of consecutive reads that must show the same defect before it is attributed to the object.
const REQUIRED_OBSERVATIONS: u32 = 5;

impl Operation<'_> {
    /// Reads `target` from the store until `decode` accepts it, the object proves corrupt or the
    /// operation stalls.
    pub(super) async fn read_from_store<T: Send + 'static>(
        &self,
        target: &ReadTarget,
        decode: Arc<impl Fn(&[u8]) -> Result<T, FormatError> + Send + Sync + 'static>,
    ) -> Result<(T, Reservation), RestoreError> {
        let mut backoff = self.engine.create_backoff();
        let (mut last_defect, mut observation_count) = (None, 0);
        let (mut defect_count, mut is_marker_missing) = (0, false);
        let mut failed_reads = FailedReads::default();
        loop {
            let ReadFailure { defect, is_throttled, mut cause } =
                match self.read_once(target, &decode).await {
                    Ok(output) => {
                        self.record_progress();
                        return Ok(output);
                    }
                    Err(failure) => failure,
                };
            if defect == Some(Defect::Incomplete) && self.is_speculative {
                return Err(RestoreError::from_corruption(&target.writer, &target.key, &cause));
            }
            if let Some(defect) = defect {
                record_coverage("snapshot_read_invalid");
                self.record_invalid_read(&target.key);
                // The store has answered, and confirming many damaged ranges can outlast
                // `stall_timeout`. A defect that stays unconfirmed still stalls the operation.
                if defect_count < REQUIRED_OBSERVATIONS {
                    defect_count += 1;
                    self.record_progress();
                }
                let is_repeated = last_defect.replace(defect) == Some(defect);
                observation_count = if is_repeated { observation_count + 1 } else { 1 };
                let mut is_corrupt = is_bug_planted("r15_one_invalid_read_is_corruption");
                if observation_count == REQUIRED_OBSERVATIONS {
                    observation_count = 0;
                    let verdict = self.confirm_defect(target, defect).await?;
                    is_marker_missing = verdict.is_none();
                    is_corrupt |= verdict == Some(true);
                }
                if is_corrupt {
                    record_coverage("snapshot_object_corrupt");
                    // Only the caller knows whether the snapshot is still the saved one.
                    let key = &target.key;
                    tracing::warn!(key, cause, "snapshot object is damaged or was collected");
                    return Err(RestoreError::from_corruption(&target.writer, key, &cause));
                }
            }
            if failed_reads.record_failure(self, &target.key, is_throttled).await {
                record_coverage("snapshot_object_unreadable");
                let cause = format!("it stays unreadable although the store answers: {cause}");
                return Err(RestoreError::from_corruption(&target.writer, &target.key, &cause));
            }
            if is_marker_missing {
                cause = format!("{cause}; {MISSING_MARKER}");
            }
            self.wait_for_retry(&mut backoff, &target.key, &cause).await?;
        }
    }

    pub(super) fn record_invalid_read(&self, key: &str) {
        let mut stats = self.engine.stats.lock();
        stats.invalid_reads += 1;
        self.engine.suspect_objects.add_object(key, stats.invalid_reads);
    }

    async fn read_once<T: Send + 'static>(
        &self,
        target: &ReadTarget,
        decode: &Arc<impl Fn(&[u8]) -> Result<T, FormatError> + Send + Sync + 'static>,
    ) -> Result<(T, Reservation), ReadFailure> {
        let (io, length) = (&self.engine.io, target.range.end - target.range.start);
        let slot = self.acquire_bulk_slot(&target.range).await;
        let is_decode_deferred = self.class.is_bulk() && self.decode_limit.is_some();
        let mut reservation = match is_decode_deferred {
            true => io.download_budget.reserve(self.class, length).await,
            false => self.reserve_target_buffer(target).await,
        };
        let result = self.get_range(&target.key, target.range.clone()).await;
        drop(slot);
        let data = result.map_err(|error| {
            let is_incomplete = matches!(error, StoreError::NotFound | StoreError::InvalidRange);
            let defect = is_incomplete.then_some(Defect::Incomplete);
            ReadFailure {
                defect,
                is_throttled: error == StoreError::Throttled,
                cause: error.to_string(),
            }
        })?;
        if data.len() as u64 != length {
            let cause = format!("read {} bytes of the range {:?}", data.len(), target.range);
            return Err(ReadFailure {
                defect: Some(Defect::Incomplete),
                is_throttled: false,
                cause,
            });
        }
        if is_decode_deferred {
            let ReadTarget { key, range, .. } = target;
            let download = io.downloads.add_download(key, range.start, data.clone(), reservation);
            reservation = self.reserve_decode_buffer(target).await;
            reservation.download = Some(download);
        }
        self.decode_download(target, data, reservation, decode).await
    }

    /// Decodes bytes from the store, and caches them if they are valid.
    pub(super) async fn decode_download<T: Send + 'static>(
        &self,
        target: &ReadTarget,
        data: Bytes,
        reservation: Reservation,
        decode: &Arc<impl Fn(&[u8]) -> Result<T, FormatError> + Send + Sync + 'static>,
    ) -> Result<(T, Reservation), ReadFailure> {
        let cache = self.cache.or(self.engine.cache.as_ref().filter(|_| self.caches_downloads));
        let cache_write = cache.map(|cache| (cache, data.clone()));
        let output = self.decode_bytes(target, data, reservation, decode).await?;
        if self.class.is_urgent() || self.decode_limit.is_some() {
            self.engine.stats.lock().fetched_bytes += target.range.end - target.range.start;
        }
        if let Some((cache, data)) = cache_write {
            cache.write_range(&target.key, target.range.start, data);
        }
        Ok(output)
    }

    /// Returns whether the repeatedly observed `defect` is the object's, or `None` if the store is
    /// not the cluster's.
    ///
    /// Transfers can be cut repeatedly at the same offset, so an incomplete object must also be
    /// incomplete in a listing, and the marker must exist before and after that listing.
    async fn confirm_defect(
        &self,
        target: &ReadTarget,
        defect: Defect,
    ) -> Result<Option<bool>, RestoreError> {
        if !self.read_marker().await? {
            return Ok(None);
        }
        if defect != Defect::Incomplete {
            return Ok(Some(true));
        }
        let prefix = self.engine.keys.format_writer_prefix(&target.writer);
        let lengths = self.list_objects(&prefix).await?;
        let is_incomplete = lengths.get(&target.key).is_none_or(|it| *it < target.range.end);
        Ok(self.read_marker().await?.then_some(is_incomplete))
    }
}
