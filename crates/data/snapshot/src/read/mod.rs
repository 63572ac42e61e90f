//! Verified reads of a byte range: from the cache, a peer or the store, whichever first has a valid copy.

mod cache;
mod cache_hedging;
mod peer;
mod store;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use sandplane_lifecycle::SnapshotOrigin;
use sandplane_runtime::CpuWork;

use self::cache::CacheSource;
pub(crate) use self::cache_hedging::CacheHedging;
pub use self::peer::{Peer, PeerClient};
use crate::RestoreError;
use crate::format::{FormatError, Hash, hash_bytes};
use crate::io::{IoClass, Reservation};
use crate::store::requests::Operation;

/// A byte range of an object.
pub(crate) struct ReadTarget {
    pub(crate) writer: SnapshotOrigin,
    pub(crate) key: String,
    pub(crate) range: Range<u64>,
    /// Size of the decoded result.
    pub(crate) output_bytes: u64,
    pub(crate) work: CpuWork,
}

/// Holds unverified copies of stored objects. Its miss or wrong answer says nothing about the object,
/// so the store, whose answers are evidence of corruption, is not one.
trait RangeSource {
    /// Returns the bytes of `target` and the memory to decode them, or `None` for any failure.
    async fn read_range(&self, target: &ReadTarget) -> Option<(Bytes, Reservation)>;

    /// Records whether `data`, a result of [`Self::read_range`], has passed its verification.
    fn record_read(&self, target: &ReadTarget, data: Bytes, is_valid: bool);
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Defect {
    /// The object was not found, or ended before the range did.
    Incomplete,
    /// The bytes with this hash failed verification.
    WrongBytes(Hash),
}

struct ReadFailure {
    /// `None` if the request failed, which says nothing about the object.
    defect: Option<Defect>,
    is_throttled: bool,
    cause: String,
}

impl Operation<'_> {
    /// Reads `target` until `decode` accepts it, the object proves corrupt or the operation stalls.
    /// The reservation covers the result's memory.
    pub(crate) async fn read_verified<T: Send + 'static>(
        &self,
        target: ReadTarget,
        decode: impl Fn(&[u8]) -> Result<T, FormatError> + Send + Sync + 'static,
    ) -> Result<(T, Reservation), RestoreError> {
        self.read_fetched(target, None, decode).await
    }

    /// Like [`Self::read_verified`], but first tries `fetched_data`, an earlier read of `target`.
    pub(crate) async fn read_fetched<T: Send + 'static>(
        &self,
        target: ReadTarget,
        fetched_data: Option<Bytes>,
        decode: impl Fn(&[u8]) -> Result<T, FormatError> + Send + Sync + 'static,
    ) -> Result<(T, Reservation), RestoreError> {
        let decode = Arc::new(decode);
        if let Some(output) = self.read_local_copy(&target, fetched_data, &decode).await {
            return Ok(output);
        }
        let result = match self.peer.as_ref().filter(|_| target.writer.get_session().is_some()) {
            Some(peer) => {
                Box::pin(self.read_from_peer_or_store(peer, &target, decode.clone())).await
            }
            None => self.read_from_store(&target, decode.clone()).await,
        };
        // The miss may have been a stall, which is no evidence that a page is lost. An urgent read has waited
        // already, and an upload answers damage with a rewrite.
        if matches!(result, Err(RestoreError::Corrupt(_)))
            && !self.class.is_urgent()
            && self.class != IoClass::Upload
            && let Some(mut source) = CacheSource::new(self)
        {
            source.is_last_copy = true;
            return Box::pin(self.read_copy(&source, &target, &decode)).await.map_or(result, Ok);
        }
        result
    }

    /// Decodes `fetched_data`, or else the cached bytes of `target`. A failure is only a miss.
    pub(crate) async fn read_local_copy<T: Send + 'static>(
        &self,
        target: &ReadTarget,
        fetched_data: Option<Bytes>,
        decode: &Arc<impl Fn(&[u8]) -> Result<T, FormatError> + Send + Sync + 'static>,
    ) -> Option<(T, Reservation)> {
        if let Some(data) = fetched_data {
            let reservation =
                self.reserve_local_buffer(target, self.reserve_target_buffer(target)).await;
            let result = self.decode_download(target, data, reservation, decode).await;
            return result.inspect_err(|_| self.record_invalid_read(&target.key)).ok();
        }
        let source = CacheSource::new(self)?;
        match self.read_copy(&source, target, decode).await {
            // The store's bytes were wrong, and the cache may have the only intact copy.
            None if source.has_store_bytes() => self.read_copy(&source, target, decode).await,
            output => output,
        }
    }

    /// Reads and decodes `target` from `source`. A failure is only a miss.
    async fn read_copy<T: Send + 'static>(
        &self,
        source: &impl RangeSource,
        target: &ReadTarget,
        decode: &Arc<impl Fn(&[u8]) -> Result<T, FormatError> + Send + Sync + 'static>,
    ) -> Option<(T, Reservation)> {
        let (data, reservation) = source.read_range(target).await?;
        let result = self.decode_bytes(target, data.clone(), reservation, decode).await;
        source.record_read(target, data, result.is_ok());
        result.ok()
    }

    /// Reserves the buffer of a fault in a budget that an outage cannot exhaust. Other classes use
    /// `reserve_shared`.
    async fn reserve_local_buffer(
        &self,
        target: &ReadTarget,
        reserve_shared: impl Future<Output = Reservation>,
    ) -> Reservation {
        let bytes = target.range.end - target.range.start + target.output_bytes;
        match self.class {
            IoClass::Fault => self.engine.io.local_fault_budget.reserve(self.class, bytes).await,
            _ => reserve_shared.await,
        }
    }

    async fn reserve_target_buffer(&self, target: &ReadTarget) -> Reservation {
        self.reserve_read_buffer(target.range.end - target.range.start + target.output_bytes).await
    }

    /// Like [`Self::reserve_target_buffer`], and also waits for the operation's `decode_limit`.
    async fn reserve_decode_buffer(&self, target: &ReadTarget) -> Reservation {
        let mut reservation = self.reserve_target_buffer(target).await;
        if let Some(limit) = &self.decode_limit {
            reservation.decode_permit = Some(limit.acquire(self.class, target.output_bytes).await);
        }
        reservation
    }

    async fn decode_bytes<T: Send + 'static>(
        &self,
        target: &ReadTarget,
        data: Bytes,
        mut reservation: Reservation,
        decode: &Arc<impl Fn(&[u8]) -> Result<T, FormatError> + Send + Sync + 'static>,
    ) -> Result<(T, Reservation), ReadFailure> {
        let (decode, output_bytes) = (decode.clone(), target.output_bytes as usize);
        let job = move || {
            let output = decode(&data).map_err(|FormatError(cause)| ReadFailure {
                defect: Some(Defect::WrongBytes(hash_bytes(&data))),
                is_throttled: false,
                cause,
            })?;
            drop(data);
            reservation.shrink_to(output_bytes);
            Ok((output, reservation))
        };
        self.compute(target.work, job).await
    }
}
