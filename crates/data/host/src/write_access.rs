//! Finding out whether the object store accepts this host's writes. A host that can only read would
//! take sessions that it can never save.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use sandplane_runtime::{
    Backoff, Instant, ObjectBody, ObjectPage, ObjectStore, PutObserver, Runtime, StoreError,
};

use crate::host::Host;

/// A probe needs the store's id, which arrives with the first heartbeat reply.
const INITIAL_PROBE_DELAY: Duration = Duration::from_millis(20);
const MAX_PROBE_DELAY: Duration = Duration::from_secs(2);
/// Writes are stalled if a PUT has made no progress for this long, and none has succeeded in that time,
/// or if [`PutFailures`] span this long.
const PUT_STALL_TIMEOUT: Duration = Duration::from_secs(55);
/// An upload repeats a failed PUT sooner than this, so a longer pause means that it has ended.
const PUT_RETRY_TIMEOUT: Duration = Duration::from_secs(10);

/// Failed PUTs, after which none of at least `min_length` bytes has succeeded. A store that is almost
/// full, or a gateway with a size limit, still accepts shorter ones.
#[derive(Clone, Copy)]
struct PutFailures {
    first_time: Instant,
    last_time: Instant,
    min_length: usize,
}

impl PutFailures {
    fn are_retried(&self, now: Instant) -> bool {
        now - self.last_time <= PUT_RETRY_TIMEOUT
    }
}

/// The time of a PUT's latest progress, shared with its observer.
type ProgressTime = Arc<Mutex<Instant>>;

/// A store that remembers the latest verdict on a PUT, and the PUTs that await one.
pub(crate) struct WriteAccess {
    store: Arc<dyn ObjectStore>,
    /// `None` until a PUT has succeeded or was denied.
    verdict: Mutex<Option<Result<(), StoreError>>>,
    runtime: Runtime,
    /// The times of each open PUT's start and latest progress, by ascending numbers.
    put_starts: Mutex<BTreeMap<u64, (Instant, ProgressTime)>>,
    last_success_time: Mutex<Instant>,
    failures: Mutex<Option<PutFailures>>,
}

/// Removes a PUT from [`WriteAccess::put_starts`] when it completes or is dropped.
struct OpenPut<'a>(&'a WriteAccess, u64);

impl Drop for OpenPut<'_> {
    fn drop(&mut self) {
        self.0.put_starts.lock().remove(&self.1);
    }
}

impl WriteAccess {
    pub(crate) fn new(store: Arc<dyn ObjectStore>, runtime: Runtime) -> Self {
        let last_success_time = Mutex::new(runtime.now());
        Self {
            store,
            verdict: Mutex::default(),
            runtime,
            put_starts: Mutex::default(),
            last_success_time,
            failures: Mutex::default(),
        }
    }

    fn record_put_start(&self, progress_time: ProgressTime) -> OpenPut<'_> {
        let mut starts = self.put_starts.lock();
        let number = starts.last_key_value().map_or(0, |(number, _)| number + 1);
        starts.insert(number, (self.runtime.now(), progress_time));
        OpenPut(self, number)
    }

    /// Returns the age of the oldest open PUT, or zero. A store that swallows PUTs fails none of them.
    pub(crate) fn get_oldest_put_age(&self) -> Duration {
        let starts = self.put_starts.lock();
        starts.values().next().map_or(Duration::ZERO, |&(start, _)| self.runtime.now() - start)
    }

    pub(crate) fn are_puts_stalled(&self) -> bool {
        let is_expired =
            |time: &Mutex<Instant>| *time.lock() + PUT_STALL_TIMEOUT < self.runtime.now();
        let is_unanswered = is_expired(&self.last_success_time)
            && self.put_starts.lock().values().any(|(_, progress_time)| is_expired(progress_time));
        is_unanswered
            || self
                .failures
                .lock()
                .is_some_and(|it| it.last_time - it.first_time > PUT_STALL_TIMEOUT)
    }

    fn record_put_result(&self, length: usize, result: &Result<(), StoreError>) {
        let now = self.runtime.now();
        match result {
            Ok(()) => {
                *self.last_success_time.lock() = now;
                self.failures.lock().take_if(|it| length >= it.min_length || !it.are_retried(now));
            }
            Err(StoreError::Denied(_)) => {}
            Err(_) => {
                let first = PutFailures { first_time: now, last_time: now, min_length: length };
                let mut failures = self.failures.lock();
                let failures = failures.get_or_insert(first);
                failures.last_time = now;
                failures.min_length = failures.min_length.min(length);
                return;
            }
        }
        let previous = self.verdict.lock().replace(result.clone());
        if let (Err(error), None | Some(Ok(()))) = (result, previous) {
            tracing::error!(%error, "the host cannot save sessions; check the policy of its S3 key");
        }
    }

    /// Returns whether writes are in doubt, and no upload will settle that. During an upload's
    /// retries, the success of a short probe would hide their failures.
    fn is_probe_needed(&self) -> bool {
        *self.verdict.lock() != Some(Ok(()))
            || (self.put_starts.lock().is_empty()
                && self.failures.lock().is_some_and(|it| !it.are_retried(self.runtime.now())))
    }

    /// Returns whether a PUT has succeeded or was denied since the agent started.
    pub(crate) fn has_verdict(&self) -> bool {
        self.verdict.lock().is_some()
    }

    /// Returns the store's answer if the latest verdict is a denial.
    pub(crate) fn get_denial(&self) -> Option<StoreError> {
        self.verdict.lock().clone()?.err()
    }
}

#[async_trait]
impl ObjectStore for WriteAccess {
    async fn put(&self, key: &str, data: Bytes) -> Result<(), StoreError> {
        self.put_with_observer(key, data, Arc::new(drop)).await
    }

    async fn put_with_observer(
        &self,
        key: &str,
        data: Bytes,
        observer: PutObserver,
    ) -> Result<(), StoreError> {
        let (runtime, progress_time) =
            (self.runtime.clone(), Arc::new(Mutex::new(self.runtime.now())));
        let _open_put = self.record_put_start(progress_time.clone());
        let record_progress = move |byte_count| {
            *progress_time.lock() = runtime.now();
            observer(byte_count);
        };
        let length = data.len();
        let result = self.store.put_with_observer(key, data, Arc::new(record_progress)).await;
        self.record_put_result(length, &result);
        result
    }

    async fn start_get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<ObjectBody, StoreError> {
        self.store.start_get(key, range).await
    }

    async fn list(&self, prefix: &str, token: Option<String>) -> Result<ObjectPage, StoreError> {
        self.store.list(prefix, token).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.store.delete(keys).await
    }
}

/// Writes a probe object until a PUT has succeeded, and again after a denial or a failure.
pub(crate) async fn watch_write_access(host: Arc<Host>) {
    let access = &host.health_monitor.write_access;
    let mut backoff = Backoff::new(INITIAL_PROBE_DELAY, MAX_PROBE_DELAY);
    loop {
        if access.is_probe_needed() {
            host.engine.probe_write_access().await.ok();
        }
        backoff.wait(&host.runtime).await;
    }
}
