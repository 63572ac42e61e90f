//! Reads from the cache of another host, which the store's read joins after a delay (R32).
//!
//! The peer's read then continues, so a peer that is briefly slow costs only the store's extra requests.

use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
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
use crate::io::{IoClass, Permit, PrioritySemaphore, Reservation, Signal};
use crate::restore::WorkingSetFetch;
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

/// The working set's reads from the store, which start at its first use.
type LazyFetch = LazyLock<WorkingSetFetch, Box<dyn FnOnce() -> WorkingSetFetch + Send>>;

/// A host that may have the snapshot of one restore.
pub struct Peer {
    client: Box<dyn PeerClient>,
    /// For bulk reads and for urgent ones, whether one has failed or exceeded its hedge delay since the latest
    /// reply. The store is then read at once.
    is_late: [AtomicBool; 2],
    /// The objects of which an urgent read has missed.
    missed_keys: Mutex<BTreeSet<String>>,
    /// Signals a change of `is_late`, `missed_keys` or `has_served`.
    change_signal: Notify,
    urgent_slots: PrioritySemaphore,
    /// Held by the one bulk request that a late peer gets at a time.
    probe_lock: tokio::sync::Mutex<()>,
    /// The start of the first urgent read, and the end of the latest.
    urgent_span: Mutex<Option<Range<Instant>>>,
    has_served: AtomicBool,
    has_missed_urgent_read: AtomicBool,
    /// Set until the working set is installed.
    store_fetch: Mutex<Option<Arc<LazyFetch>>>,
}

impl Peer {
    /// Creates a peer that has not been read from.
    pub fn new(client: impl PeerClient + 'static) -> Self {
        Self {
            client: Box::new(client),
            is_late: Default::default(),
            missed_keys: Mutex::default(),
            change_signal: Notify::new(),
            urgent_slots: PrioritySemaphore::new(MAX_URGENT_RANGES * SLOTS_PER_RANGE),
            probe_lock: tokio::sync::Mutex::default(),
            urgent_span: Mutex::default(),
            has_served: false.into(),
            has_missed_urgent_read: false.into(),
            store_fetch: Mutex::default(),
        }
    }

    /// Returns whether it has supplied data, and the store none of the session's for which the VM waited.
    pub fn has_served_all_urgent_reads(&self) -> bool {
        self.has_served.load(Ordering::Relaxed)
            && !self.has_missed_urgent_read.load(Ordering::Relaxed)
    }

    /// Returns whether the next urgent read of an object of `writer` will probably not need the store.
    pub(crate) fn is_expected_to_serve(&self, writer: &SnapshotOrigin) -> bool {
        writer.get_session().is_some()
            && self.has_served.load(Ordering::SeqCst)
            && !self.is_late(true)
    }

    /// Completes once `is_expected` says whether the peer will probably supply `target`.
    pub(crate) async fn wait_for_expectation(&self, target: &ReadTarget, is_expected: bool) {
        self.wait_until(|| {
            let is_missing = self.missed_keys.lock().contains(&target.key);
            (self.is_expected_to_serve(&target.writer) && !is_missing) == is_expected
        })
        .await;
    }

    /// Makes the first read of the working set that turns to the store call `start_fetch`.
    pub(crate) fn set_store_fetch(
        &self,
        start_fetch: impl FnOnce() -> WorkingSetFetch + Send + 'static,
    ) {
        *self.store_fetch.lock() = Some(Arc::new(LazyLock::new(Box::new(start_fetch))));
    }

    pub(crate) fn cancel_store_fetch(&self) {
        self.store_fetch.lock().take();
    }

    /// Returns the store's unverified bytes of `target`, if that is part of the working set's packs.
    pub(crate) async fn fetch_from_store(&self, target: &ReadTarget) -> Option<Bytes> {
        let fetch = self.store_fetch.lock().clone()?;
        fetch.get_bytes(&target.key, &target.range).await
    }

    fn is_late(&self, is_urgent: bool) -> bool {
        self.is_late[usize::from(is_urgent)].load(Ordering::SeqCst)
    }

    async fn wait_until(&self, condition: impl Fn() -> bool) {
        loop {
            let change = self.change_signal.notified();
            if condition() {
                return;
            }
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

    fn set_late(&self, is_urgent: bool, is_late: bool) {
        if self.is_late[usize::from(is_urgent)].swap(is_late, Ordering::SeqCst) != is_late {
            self.change_signal.notify_waiters();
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
    /// Awaits `step`, and starts the read from the store if that takes longer than `delay`.
    async fn hedge_step<T>(&self, delay: Duration, step: impl Future<Output = T>) -> T {
        let mut step = pin!(step);
        if let Ok(output) = self.operation.engine.runtime.timeout(delay, &mut step).await {
            return output;
        }
        record_coverage("peer_read_hedged");
        self.peer.set_late(self.operation.class.is_urgent(), true);
        self.fallback.set();
        step.await
    }

    /// Waits for the urgent slots of `length` bytes. While the peer is late, the store's read does not wait.
    async fn acquire_slots(&self, length: u64) -> Permit {
        let Operation { engine, class, .. } = self.operation;
        let range_bytes = engine.config.range_bytes.max(1).into();
        let slot_count = (length * SLOTS_PER_RANGE).div_ceil(range_bytes);
        let acquire = pin!(self.peer.urgent_slots.acquire(*class, slot_count));
        match select(pin!(self.peer.wait_until(|| self.peer.is_late(true))), acquire).await {
            Either::Left((_, acquire)) => {
                self.fallback.set();
                acquire.await
            }
            Either::Right((permit, _)) => permit,
        }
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
        let (mut slots, mut _probe_guard) = (None, None);
        if class.is_urgent() {
            slots = Some(self.acquire_slots(length).await);
        } else {
            if !peer.is_late(false) {
                self.operation.wait_for_disk().await;
                bulk_reservation = Some(reserve_buffer().await);
            }
            if peer.is_late(false) {
                _probe_guard = Some(peer.probe_lock.try_lock().ok()?);
                self.fallback.set();
            }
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
        let reply = self.hedge_step(delay, request).await;
        peer.set_late(class.is_urgent(), reply.is_none());
        drop(slots);
        if class.is_urgent() {
            peer.record_urgent_activity(engine.runtime.now());
        }
        let (data, transfer_reservation) = reply?;
        if data.len() as u64 != length {
            record_coverage("peer_read_missed");
            if class.is_urgent() && peer.missed_keys.lock().insert(target.key.clone()) {
                peer.change_signal.notify_waiters();
            }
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
        if !self.peer.has_served.swap(true, Ordering::SeqCst) {
            self.peer.change_signal.notify_waiters();
        }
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
            source.fallback.set();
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
            if self.class == IoClass::WorkingSet
                && let Some(data) = peer.fetch_from_store(target).await
                && let Some(output) = self.read_local_copy(target, Some(data), &decode).await
            {
                return Ok(output);
            }
            self.read_from_store(target, decode.clone()).await
        };
        match select(pin!(peer_read), pin!(store_read)).await {
            Either::Left((output, _)) => Ok(output),
            Either::Right((result, _)) => {
                self.engine.stats.lock().peer_misses += 1;
                if self.class.is_urgent() {
                    peer.record_urgent_miss();
                    // A silent peer must not delay the background load either.
                    if peer.is_late(true) {
                        peer.set_late(false, true);
                    }
                }
                result
            }
        }
    }
}
