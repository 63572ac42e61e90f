//! The subset of S3 that snapshots and the archived log use.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;

/// The unused connections to the store that a host keeps established by default: about one round of
/// a restore's parallel reads.
pub const DEFAULT_SPARE_CONNECTIONS: usize = 48;

/// A request to the object store failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The object does not exist.
    #[error("object not found")]
    NotFound,
    /// The key of a [`ObjectStore::create`] has an object.
    #[error("object already exists")]
    AlreadyExists,
    /// The range starts at or after the end of the object.
    #[error("range starts after the end of the object")]
    InvalidRange,
    /// The store asked the client to slow down (503).
    #[error("object store is throttling requests")]
    Throttled,
    /// The store rejected the credentials, the permissions, the bucket or the region, or its
    /// certificate is not trusted. Nothing was applied.
    #[error("object store access denied: {0}")]
    Denied(String),
    /// The request transferred no data for the stall timeout, or failed otherwise. A write or
    /// delete may have been applied, or may be applied later.
    #[error("object store request failed: {0}")]
    Failed(String),
}

/// One listed object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectInfo {
    /// The object's key.
    pub key: String,
    /// The object's length in bytes.
    pub length: u64,
}

/// One page of a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectPage {
    /// Objects in ascending key order.
    pub objects: Vec<ObjectInfo>,
    /// Continues the listing; `None` on the last page.
    pub next_token: Option<String>,
}

/// The body of a GET whose first byte has arrived. It is transferred while it is polled. Dropping
/// it before its end closes its connection.
pub type ObjectBody = BoxFuture<'static, Result<Bytes, StoreError>>;

/// Receives estimates of how many bytes of an open PUT have reached the store. Each is higher than
/// the previous one, and at most the object's length.
pub type PutObserver = Arc<dyn Fn(u64) + Send + Sync>;

/// One bucket. Each call is one request: it is not retried, and it fails when it stalls, never
/// because of its age, so callers add no timeout.
#[async_trait]
pub trait ObjectStore: Send + Sync {
    /// Atomically and durably stores `data` under `key`.
    async fn put(&self, key: &str, data: Bytes) -> Result<(), StoreError>;
    /// Like [`Self::put`], and reports the progress to the observer if this store can measure it.
    async fn put_with_observer(
        &self,
        key: &str,
        data: Bytes,
        _: PutObserver,
    ) -> Result<(), StoreError> {
        self.put(key, data).await
    }
    /// Like [`Self::put`], but fails with [`StoreError::AlreadyExists`] if `key` has an object, which
    /// an earlier failed call may have stored. A conflict with a concurrent write is
    /// [`StoreError::Failed`]. Some stores ignore the condition, and replace the object.
    async fn create(&self, key: &str, _: Bytes) -> Result<(), StoreError> {
        Err(StoreError::Denied(format!("this client cannot create {key} conditionally")))
    }
    /// Requests the non-empty `range` of an object, or all of it, and returns at the first byte of
    /// the response. A range is cut at the object's end. The body is unverified: it can be corrupt
    /// or truncated, and it fails only with [`StoreError::Failed`].
    async fn start_get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<ObjectBody, StoreError>;
    /// Calls [`Self::start_get`] and awaits the body.
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, StoreError> {
        self.start_get(key, range).await?.await
    }
    /// Lists one page of the objects whose keys start with `prefix`, which ends in `/`.
    async fn list(&self, prefix: &str, token: Option<String>) -> Result<ObjectPage, StoreError>;
    /// Deletes up to 1,000 objects. A missing object is not an error. After an error, any subset
    /// may have been deleted.
    async fn delete(&self, keys: &[String]) -> Result<(), StoreError>;
}
