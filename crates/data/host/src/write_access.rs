//! Finding out whether the object store accepts this host's writes. A host that can only read would
//! take sessions that it can never save.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use sandplane_runtime::{Backoff, ObjectBody, ObjectPage, ObjectStore, StoreError};

use crate::host::Host;

/// A probe needs the store's id, which arrives with the first heartbeat reply.
const INITIAL_PROBE_DELAY: Duration = Duration::from_millis(20);
const MAX_PROBE_DELAY: Duration = Duration::from_secs(2);

/// A store that remembers the latest verdict on a PUT.
pub(crate) struct WriteAccess {
    store: Arc<dyn ObjectStore>,
    /// `None` until a PUT has succeeded or was denied.
    verdict: Mutex<Option<Result<(), StoreError>>>,
}

impl WriteAccess {
    pub(crate) fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store, verdict: Mutex::default() }
    }

    /// Returns the store's answer if the latest verdict is a denial.
    pub(crate) fn get_denial(&self) -> Option<StoreError> {
        self.verdict.lock().clone()?.err()
    }
}

#[async_trait]
impl ObjectStore for WriteAccess {
    async fn put(&self, key: &str, data: Bytes) -> Result<(), StoreError> {
        let result = self.store.put(key, data).await;
        if let Ok(()) | Err(StoreError::Denied(_)) = result {
            let previous = self.verdict.lock().replace(result.clone());
            if let (Err(error), None | Some(Ok(()))) = (&result, previous) {
                tracing::error!(%error, "the host cannot save sessions; check the policy of its S3 key");
            }
        }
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

/// Writes a probe object until a PUT has succeeded, and again after a denial.
pub(crate) async fn watch_write_access(host: Arc<Host>) {
    let access = &host.health_monitor.write_access;
    let mut backoff = Backoff::new(INITIAL_PROBE_DELAY, MAX_PROBE_DELAY);
    loop {
        if *access.verdict.lock() != Some(Ok(())) {
            host.engine.probe_write_access().await.ok();
        }
        backoff.wait(&host.runtime).await;
    }
}
