//! Reads from the cache of another host, which the store's read joins after a delay (R32).

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{self, Either, select};
use parking_lot::Mutex;
use sandplane_lifecycle::SnapshotOrigin;
use sandplane_runtime::{Instant, Runtime};
use sandplane_testpoint::{is_bug_planted, record_coverage};
use tokio::sync::Notify;

use super::{RangeSource, ReadTarget};
use crate::RestoreError;
use crate::format::FormatError;
use crate::io::{IoClass, PrioritySemaphore, Reservation, Signal};
use crate::store::requests::Operation;

/// The hedge delay of a read for which no VM waits. It queues behind urgent reads on both hosts.
const BULK_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// A restore has urgent reads of this many times `range_bytes` in transit. More would share the link and end
/// together, so that none could be installed meanwhile, and all would exceed the hedge delay.
const MAX_URGENT_RANGES: u64 = 2;
/// A shorter read counts as `range_bytes` divided by this.
const SLOTS_PER_RANGE: u64 = 16;
/// Unpredicted pages are read once the restore has made no urgent read for this long, so that the first answer
/// has both hosts' links to itself.
const QUIET_DURATION: Duration = Duration::from_millis(60);
/// They wait at most until this long after the first urgent read.
const MAX_HOLD_DURATION: Duration = Duration::from_millis(400);
/// Ends a request while the store does not answer either.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Requests the objects of one snapshot from one host.
#[async_trait]
pub trait PeerClient: Send + Sync {
    /// Returns unverified bytes, none after a miss, or `None` if the request failed. The peer passes
    /// `priority` to [`SnapshotEngine::serve_peer_read`](crate::SnapshotEngine::serve_peer_read).
    async fn read_range(&self, key: &str, range: Range<u64>, priority: u8) -> Option<Bytes>;
}

/// A host that may have the snapshot of one restore.
pub struct Peer {
    client: Box<dyn PeerClient>,
    /// Whether the latest read failed or exceeded its hedge delay. The store is then read at once.
    is_late: AtomicBool,
    late_signal: Notify,
    urgent_slots: PrioritySemaphore,
    /// Held by the one request that a late peer gets at a time.
    probe_lock: tokio::sync::Mutex<()>,
    /// The start of the first urgent read, and the end of the latest.
    urgent_span: Mutex<Option<Range<Instant>>>,
    has_served: AtomicBool,
    has_missed_urgent_read: AtomicBool,
    /// Set when an urgent read first turns to the store.
    pub(crate) first_fallback: Signal,
}

impl Peer {
    /// Creates a peer that has not been read from.
    pub fn new(client: impl PeerClient + 'static) -> Self {
        Self {
            client: Box::new(client),
            is_late: false.into(),
            late_signal: Notify::new(),
            urgent_slots: PrioritySemaphore::new(MAX_URGENT_RANGES * SLOTS_PER_RANGE),
            probe_lock: tokio::sync::Mutex::default(),
            urgent_span: Mutex::default(),
            has_served: false.into(),
            has_missed_urgent_read: false.into(),
            first_fallback: Signal::default(),
        }
    }

    /// Returns whether it has supplied data, and the store none of the session's for which the VM waited.
    pub fn has_served_all_urgent_reads(&self) -> bool {
        self.has_served.load(Ordering::Relaxed)
            && !self.has_missed_urgent_read.load(Ordering::Relaxed)
    }

    /// Returns whether the next read of an object of `writer` will probably not need the store.
    pub(crate) fn is_expected_to_serve(&self, writer: &SnapshotOrigin) -> bool {
        writer.get_session().is_some()
            && self.has_served.load(Ordering::Relaxed)
            && !self.is_late.load(Ordering::Relaxed)
    }

    /// Completes once [`Self::is_expected_to_serve`] is false for `writer`.
    pub(crate) async fn wait_until_unexpected(&self, writer: &SnapshotOrigin) {
        if self.is_expected_to_serve(writer) {
            self.wait_until_late().await;
        }
    }

    async fn wait_until_late(&self) {
        let change = self.late_signal.notified();
        if !self.is_late.load(Ordering::SeqCst) {
            change.await;
        }
    }

    fn record_urgent_activity(&self, now: Instant) {
        self.urgent_span.lock().get_or_insert(now..now).end = now;
    }

    async fn wait_until_quiet(&self, runtime: &Runtime) {
        let compute_end = || {
            let span = self.urgent_span.lock().clone()?;
            Some((span.end + QUIET_DURATION).min(span.start + MAX_HOLD_DURATION))
        };
        while let Some(end) = compute_end().filter(|end| runtime.now() < *end) {
            runtime.sleep_until(end).await;
        }
    }

    fn set_late(&self, is_late: bool) {
        self.is_late.store(is_late, Ordering::SeqCst);
        if is_late {
            self.late_signal.notify_waiters();
        }
    }

    /// Records that the store has supplied data for which the VM waits.
    pub(crate) fn record_urgent_miss(&self) {
        self.has_missed_urgent_read.store(true, Ordering::Relaxed);
    }
}

/// A peer, as one read uses it.
struct PeerSource<'a> {
    operation: &'a Operation<'a>,
    peer: &'a Peer,
    /// Starts the read from the store.
    fallback: Signal,
    has_wrong_answer: AtomicBool,
}

impl PeerSource<'_> {
    fn start_fallback(&self) {
        self.fallback.set();
        if self.operation.class.is_urgent() {
            self.peer.first_fallback.set();
        }
    }

    /// Awaits `step`, and starts the read from the store if that takes longer than `delay`. Returns whether
    /// it was prompt.
    async fn hedge_step<T>(&self, delay: Duration, step: impl Future<Output = T>) -> (T, bool) {
        let mut step = pin!(step);
        if let Ok(output) = self.operation.engine.runtime.timeout(delay, &mut step).await {
            return (output, true);
        }
        record_coverage("peer_read_hedged");
        self.peer.set_late(true);
        self.start_fallback();
        (step.await, false)
    }
}

impl RangeSource for PeerSource<'_> {
    async fn read_range(&self, target: &ReadTarget) -> Option<(Bytes, Reservation)> {
        let (Operation { engine, class, .. }, peer) = (self.operation, self.peer);
        let urgent_delay = engine.config.peer_hedge_delay?;
        let length = target.range.end - target.range.start;
        // The transfer has its own budget, so that a silent peer holds nothing that the store's read needs.
        let reserve_buffer = || engine.io.peer_downloads.reserve(*class, length);
        let mut bulk_reservation = None;
        if class.is_urgent() {
            peer.record_urgent_activity(engine.runtime.now());
        } else if *class == IoClass::Session {
            peer.wait_until_quiet(&engine.runtime).await;
        }
        if !class.is_urgent() && !peer.is_late.load(Ordering::Relaxed) {
            self.operation.wait_for_disk().await;
            bulk_reservation = Some(reserve_buffer().await);
        }
        let slot = match class.is_urgent() {
            true => {
                let range_bytes = engine.config.range_bytes.max(1).into();
                let slot_count = (length * SLOTS_PER_RANGE).div_ceil(range_bytes);
                let slot = pin!(peer.urgent_slots.acquire(*class, slot_count));
                match select(pin!(peer.wait_until_late()), slot).await {
                    Either::Left(_) => None,
                    Either::Right((slot, _)) => Some(slot),
                }
            }
            false => None,
        };
        let mut _probe_guard = None;
        if peer.is_late.load(Ordering::Relaxed) {
            _probe_guard = Some(peer.probe_lock.try_lock().ok()?);
            self.start_fallback();
        }
        let request = async {
            let reservation = match bulk_reservation {
                Some(reservation) => reservation,
                None => reserve_buffer().await,
            };
            let request = peer.client.read_range(&target.key, target.range.clone(), *class as u8);
            Some((engine.runtime.timeout(REQUEST_TIMEOUT, request).await.ok()??, reservation))
        };
        let delay = if class.is_urgent() { urgent_delay } else { BULK_HEDGE_DELAY };
        let (reply, is_prompt) = self.hedge_step(delay, request).await;
        peer.set_late(!is_prompt || reply.is_none());
        drop(slot);
        if class.is_urgent() {
            peer.record_urgent_activity(engine.runtime.now());
        }
        let (data, transfer_reservation) = reply?;
        if data.len() as u64 != length {
            record_coverage("peer_read_missed");
            return None;
        }
        let reservation = self.operation.reserve_decode_buffer(target).await;
        drop(transfer_reservation);
        Some((data, reservation))
    }

    fn record_read(&self, target: &ReadTarget, data: Bytes, is_valid: bool) {
        if !is_valid {
            record_coverage("peer_read_invalid");
            return self.has_wrong_answer.store(true, Ordering::Relaxed);
        }
        record_coverage("peer_read_valid");
        self.peer.has_served.store(true, Ordering::Relaxed);
        self.operation.engine.stats.lock().peer_bytes += data.len() as u64;
        if let Some(cache) = self.operation.cache {
            cache.write_range(&target.key, target.range.start, data);
        }
    }
}

impl Operation<'_> {
    /// Reads `target` from `peer`, or from the store if that answers first after a miss or the hedge delay.
    /// Only the store's read can fail.
    pub(super) async fn read_from_peer_or_store<T: Send + 'static>(
        &self,
        peer: &Peer,
        target: &ReadTarget,
        decode: Arc<impl Fn(&[u8]) -> Result<T, FormatError> + Send + Sync + 'static>,
    ) -> Result<(T, Reservation), RestoreError> {
        let source = PeerSource {
            operation: self,
            peer,
            fallback: Signal::default(),
            has_wrong_answer: false.into(),
        };
        let peer_read = async {
            if let Some(output) = self.read_copy(&source, target, &decode).await {
                return output;
            }
            source.start_fallback();
            future::pending().await
        };
        let store_read = async {
            source.fallback.wait_until_set().await;
            if source.has_wrong_answer.load(Ordering::Relaxed)
                && is_bug_planted("r32_wrong_peer_answer_is_damage")
            {
                return Err(RestoreError::from_corruption(
                    &target.writer,
                    &target.key,
                    "wrong bytes",
                ));
            }
            self.read_from_store(target, decode.clone()).await
        };
        match select(pin!(peer_read), pin!(store_read)).await {
            Either::Left((output, _)) => Ok(output),
            Either::Right((result, _)) => {
                self.engine.stats.lock().peer_misses += 1;
                if self.class.is_urgent() {
                    peer.record_urgent_miss();
                }
                result
            }
        }
    }
}
