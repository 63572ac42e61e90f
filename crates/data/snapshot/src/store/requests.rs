//! The object store requests of one operation: counting, retries and stall detection.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Either, select};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use sandplane_lifecycle::SnapshotOrigin;
use sandplane_runtime::{Backoff, CpuWork, Instant, PutObserver, StoreError};
use sandplane_testpoint::record_coverage;

use crate::engine::Shared;
use crate::io::{BulkQueue, BulkSlot, IoClass, PrioritySemaphore, ReadSample, Reservation, Signal};
use crate::marker::MISSING_MARKER;
use crate::{ObjectCache, Peer, StallError};

#[derive(Default)]
struct Progress {
    /// Time of the first failure since the last success.
    failing_since: Option<Instant>,
    /// Start times of the requests in flight, by request number and so in ascending order.
    request_starts: BTreeMap<u64, Instant>,
    request_count: u64,
}

/// Removes a request from [`Progress::request_starts`] when it completes or is dropped.
struct RequestGuard<'a>(&'a Mutex<Progress>, u64);

impl Drop for RequestGuard<'_> {
    fn drop(&mut self) {
        self.0.lock().request_starts.remove(&self.1);
    }
}

/// One upload, restore, verification or collection step.
pub(crate) struct Operation<'a> {
    pub(crate) engine: &'a Shared,
    pub(crate) class: IoClass,
    /// Once it is set, bulk reads use the elevated queue.
    pub(crate) promotion: Arc<Signal>,
    /// Set for a VM's background load. Limits the bytes that are decoded and not yet installed.
    pub(crate) decode_limit: Option<Arc<PrioritySemaphore>>,
    /// The cache through which it reads.
    pub(crate) cache: Option<&'a Arc<ObjectCache>>,
    /// Whether it adds its downloads to the engine's cache even without `cache`.
    pub(crate) caches_downloads: bool,
    /// The host that it reads before the store. Only the loads of a VM have one.
    pub(crate) peer: Option<Arc<Peer>>,
    /// Whether an object that stays unreadable while the store answers counts as damaged. It is set
    /// only where the result is that a VM stores its pages again, or where a VM has failed to.
    pub(crate) rejects_unreadable_objects: bool,
    /// Whether its objects can be collected meanwhile. A missing one then fails its read at once, and
    /// is not counted as invalid.
    pub(crate) is_speculative: bool,
    /// Held while waiting for the bulk window, so that operations are served in rotation.
    window_admission: tokio::sync::Mutex<()>,
    /// The same for buffer memory.
    read_admission: tokio::sync::Mutex<()>,
    stall_timeout: Duration,
    progress: Mutex<Progress>,
}

impl<'a> Operation<'a> {
    /// Starts an operation that fails when it stalls.
    pub(crate) fn new(engine: &'a Shared) -> Self {
        Self {
            engine,
            class: IoClass::Maintenance,
            promotion: Arc::default(),
            decode_limit: None,
            cache: None,
            caches_downloads: false,
            peer: None,
            rejects_unreadable_objects: false,
            is_speculative: false,
            window_admission: tokio::sync::Mutex::new(()),
            read_admission: tokio::sync::Mutex::new(()),
            stall_timeout: engine.config.stall_timeout,
            progress: Mutex::default(),
        }
    }

    /// Starts an operation of `class` that reads through the cache.
    pub(crate) fn for_class(engine: &'a Shared, class: IoClass) -> Self {
        Self { class, cache: engine.cache.as_ref(), ..Self::new(engine) }
    }

    /// Starts an operation that shares no budget with restores, and retries without limit, except for
    /// the reads of an object that stays unreadable while the store answers.
    pub(crate) fn for_upload(engine: &'a Shared) -> Self {
        Self { class: IoClass::Upload, ..Self::new(engine) }.with_unreadable_objects_rejected()
    }

    /// Makes the operation wait during any store outage, and give up on an object that stays unreadable
    /// while the store answers.
    pub(crate) fn with_unreadable_objects_rejected(self) -> Self {
        Self { stall_timeout: Duration::MAX, rejects_unreadable_objects: true, ..self }
    }

    /// Makes the operation read through the cache.
    pub(crate) fn with_cache(self) -> Self {
        Self { cache: self.engine.cache.as_ref(), ..self }
    }

    /// Makes the operation try `peer` before the store.
    pub(crate) fn with_peer(self, peer: Option<Arc<Peer>>) -> Self {
        Self { peer, ..self }
    }

    /// Returns whether an uncached object of `writer` will probably come from a peer.
    pub(crate) fn expects_peer_read(&self, writer: &SnapshotOrigin) -> bool {
        self.peer.as_ref().is_some_and(|peer| peer.is_expected_to_serve(writer))
    }

    pub(crate) async fn reserve_read_buffer(&self, bytes: u64) -> Reservation {
        let _admission = self.read_admission.lock().await;
        self.engine.io.reserve_buffer(self.class, bytes).await
    }

    /// Delays a background read while the disk is congested, unless its VM is promoted.
    pub(crate) async fn wait_for_disk(&self) {
        let is_background = matches!(self.class, IoClass::Session | IoClass::Template);
        if let Some(cache) =
            self.engine.cache.as_ref().filter(|it| is_background && it.is_disk_congested())
        {
            let wait = pin!(self.engine.io.disk_gate.wait_for_disk(&self.engine.runtime, cache));
            select(pin!(self.promotion.wait_until_set()), wait).await;
        }
    }

    /// Waits until the bulk window admits a read of `range`, if the operation's class is bulk.
    pub(crate) async fn acquire_bulk_slot(&self, range: &Range<u64>) -> Option<BulkSlot<'a>> {
        if !self.class.is_bulk() {
            return None;
        }
        let _admission = self.window_admission.lock().await;
        self.wait_for_disk().await;
        let (window, length) = (&self.engine.io.window, range.end - range.start);
        let acquire_slot = |queue| window.acquire_slot(queue, self.class, length);
        if self.class != IoClass::Predicted {
            let promotion = pin!(self.promotion.wait_until_set());
            let slot = pin!(acquire_slot(BulkQueue::Background));
            if let Either::Right((slot, _)) = select(promotion, slot).await {
                return Some(slot);
            }
        }
        Some(acquire_slot(BulkQueue::Elevated).await)
    }

    /// Runs `job` on the compute pool, with the operation's priority.
    pub(crate) async fn compute<T: Send + 'static>(
        &self,
        work: CpuWork,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.engine.io.compute(self.class, work, job).await
    }

    /// Sends one GET request for `range`, and reports its timing or its 503 to the bulk window.
    pub(crate) async fn send_get(&self, key: &str, range: Range<u64>) -> Result<Bytes, StoreError> {
        let Shared { runtime, store, io, hedging, .. } = self.engine;
        let started_at = runtime.now();
        let body = store.start_get(key, Some(range)).await;
        let body = body.inspect_err(|error| self.record_read_error(error, started_at))?;
        let first_byte_at = runtime.now();
        hedging.first_byte.record_latency(first_byte_at - started_at);
        let data = body.await?;
        let (length, ended_at) = (data.len() as u64, runtime.now());
        io.window
            .record_read(self.class, ReadSample { length, started_at, first_byte_at, ended_at });
        Ok(data)
    }

    /// After a 503 for a GET that was sent at `started_at`, reduces bulk reads and hedges.
    pub(super) fn record_read_error(&self, error: &StoreError, started_at: Instant) {
        if *error == StoreError::Throttled {
            self.engine.io.window.record_throttling(started_at);
            self.engine.hedging.first_byte.record_overload();
        }
    }

    /// Runs `jobs` within the caller's task, `operation_concurrency` at a time, until one fails.
    /// Returns their results in order of completion.
    pub(crate) fn run_concurrently<'b, T: Send + 'b, E: Send + 'b>(
        &self,
        jobs: impl Iterator<Item: Future<Output = Result<T, E>> + Send> + Send + 'b,
    ) -> BoxFuture<'b, Result<Vec<T>, E>> {
        stream::iter(jobs).buffer_unordered(self.engine.config.concurrency()).try_collect().boxed()
    }

    /// Awaits one object store request.
    pub(crate) async fn send<T>(&self, request: impl Future<Output = T>) -> T {
        self.engine.stats.lock().requests += 1;
        let _guard = {
            let mut progress = self.progress.lock();
            progress.request_count += 1;
            let request_number = progress.request_count;
            progress.request_starts.insert(request_number, self.engine.runtime.now());
            RequestGuard(&self.progress, request_number)
        };
        request.await
    }

    /// Sends one PUT request.
    pub(crate) async fn put(&self, key: &str, data: Bytes) -> Result<(), StoreError> {
        self.put_with_observer(key, data, Arc::new(drop)).await
    }

    pub(crate) async fn put_with_observer(
        &self,
        key: &str,
        data: Bytes,
        observer: PutObserver,
    ) -> Result<(), StoreError> {
        let length = data.len() as u64;
        self.send(self.engine.store.put_with_observer(key, data.clone(), observer)).await?;
        self.engine.stats.lock().uploaded_bytes += length;
        if let Some(cache) = &self.engine.cache {
            cache.write_range(key, 0, data);
        }
        Ok(())
    }

    /// Writes a small object, and retries until it is in the store that has the cluster's marker.
    pub(crate) async fn put_in_cluster_store(
        &self,
        key: &str,
        data: &[u8],
    ) -> Result<(), StallError> {
        let mut backoff = self.engine.create_backoff();
        while !self.put_between_marker_reads(key, data, None).await? {
            self.wait_for_retry(&mut backoff, key, &MISSING_MARKER).await?;
        }
        Ok(())
    }

    /// Writes a small object once the store has the cluster's marker, and returns whether it still has.
    /// `request_timeout` limits each of the three sequential requests, with its retries.
    pub(crate) async fn put_between_marker_reads(
        &self,
        key: &str,
        data: &[u8],
        request_timeout: Option<Duration>,
    ) -> Result<bool, StallError> {
        self.apply_timeout(key, request_timeout, self.wait_for_marker(key)).await?;
        let put = self.retry(key, || self.put(key, Bytes::copy_from_slice(data)));
        self.apply_timeout(key, request_timeout, put).await?;
        // The second read detects a change of volume meanwhile.
        self.apply_timeout(key, request_timeout, self.read_marker()).await
    }

    async fn apply_timeout<T>(
        &self,
        key: &str,
        timeout: Option<Duration>,
        request: impl Future<Output = Result<T, StallError>>,
    ) -> Result<T, StallError> {
        let Some(timeout) = timeout else { return request.await };
        let result = self.engine.runtime.timeout(timeout, request).await;
        result.map_err(|it| StallError { timeout, key: key.to_owned(), cause: it.to_string() })?
    }

    /// Returns once the store has the cluster's marker. `key` names the request that waits for it.
    pub(crate) async fn wait_for_marker(&self, key: &str) -> Result<(), StallError> {
        let mut backoff = self.engine.create_backoff();
        while !self.read_marker().await? {
            self.wait_for_retry(&mut backoff, key, &MISSING_MARKER).await?;
        }
        Ok(())
    }

    pub(crate) fn record_progress(&self) {
        self.progress.lock().failing_since = None;
    }

    /// Records a failed attempt on `key`, and waits for the next one unless the operation stalled.
    ///
    /// A request that started before the timeout and is still in flight is transferring data,
    /// because the store fails those that do not. The operation is not stalled until it has failed.
    pub(crate) async fn wait_for_retry(
        &self,
        backoff: &mut Backoff,
        key: &str,
        cause: &(dyn Display + Sync),
    ) -> Result<(), StallError> {
        let now = self.engine.runtime.now();
        let (is_first_failure, is_stalled) = {
            let mut progress = self.progress.lock();
            let is_first_failure = progress.failing_since.is_none();
            let deadline = *progress.failing_since.get_or_insert(now) + self.stall_timeout;
            let oldest_start = progress.request_starts.values().next().copied().unwrap_or(now);
            (is_first_failure, oldest_start > deadline)
        };
        if is_stalled {
            record_coverage("snapshot_operation_stalled");
            let (key, cause) = (key.to_owned(), cause.to_string());
            return Err(StallError { timeout: self.stall_timeout, key, cause });
        }
        if is_first_failure {
            tracing::warn!(key, %cause, "snapshot request failed; retrying");
        }
        self.engine.stats.lock().retries += 1;
        backoff.wait(&self.engine.runtime).await;
        Ok(())
    }

    /// Repeats `attempt` until it succeeds or the operation stalls.
    pub(crate) async fn retry<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        key: &str,
        attempt: impl Fn() -> F,
    ) -> Result<T, StallError> {
        let mut backoff = self.engine.create_backoff();
        loop {
            match attempt().await {
                Ok(output) => {
                    self.record_progress();
                    return Ok(output);
                }
                Err(error) => self.wait_for_retry(&mut backoff, key, &error).await?,
            }
        }
    }

    /// Returns the length of every object under `prefix`, by key.
    ///
    /// A listed page does not count as progress: listings also check failing reads.
    pub(crate) async fn list_objects(
        &self,
        prefix: &str,
    ) -> Result<BTreeMap<String, u64>, StallError> {
        self.list_objects_with_progress(prefix, || {}).await
    }

    /// Like [`Self::list_objects`]. Calls `report_page` after each page but the last.
    pub(crate) async fn list_objects_with_progress(
        &self,
        prefix: &str,
        report_page: impl Fn(),
    ) -> Result<BTreeMap<String, u64>, StallError> {
        let mut backoff = self.engine.create_backoff();
        let mut lengths = BTreeMap::new();
        let mut token = None;
        loop {
            match self.send(self.engine.store.list(prefix, token.clone())).await {
                Ok(page) => {
                    lengths.extend(page.objects.into_iter().map(|it| (it.key, it.length)));
                    token = page.next_token;
                    if token.is_none() {
                        return Ok(lengths);
                    }
                    self.record_progress();
                    report_page();
                }
                Err(error) => self.wait_for_retry(&mut backoff, prefix, &error).await?,
            }
        }
    }
}
