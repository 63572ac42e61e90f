//! The objects that tell the cluster's store from any other.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::select;
use parking_lot::Mutex;
use sandplane_lifecycle::{Generation, SnapshotOrigin, SnapshotRef, StoreId};
use sandplane_runtime::{Instant, StoreError};
use sandplane_testpoint::{is_bug_planted, record_coverage};
use tokio::sync::Notify;

use crate::format::manifest;
use crate::io::Signal;
use crate::store::requests::Operation;
use crate::{SnapshotEngine, StallError};

/// Why nothing that the store says about snapshots is believed.
pub(crate) const MISSING_MARKER: &str = "the cluster marker is missing: this node is configured \
    with the wrong endpoint or bucket, or the object store has lost its contents";

/// A host starts one of its [shared reads](Operation::read_shared_marker) in this time. 800 hosts then send at
/// most 3,200 a second, and a key prefix of S3 serves 5,500.
const SHARED_READ_INTERVAL: Duration = Duration::from_millis(250);

/// What an engine knows about the cluster's store.
#[derive(Default)]
pub(crate) struct StoreBinding {
    id: Mutex<Option<StoreId>>,
    /// The latest id whose marker was found.
    confirmed_id: Mutex<Option<StoreId>>,
    /// The id under which a challenge was last found, unless one was missed since.
    challenged_id: Mutex<Option<StoreId>>,
    /// Set once `id` is.
    pub(crate) id_signal: Signal,
    /// Whether the marker of `id` existed when it was last read.
    pub(crate) is_marker_present: AtomicBool,
    /// The number of the latest read of the marker that has started.
    read_number: AtomicU64,
    /// The greatest number of a read that has found the marker.
    found_read_number: AtomicU64,
    found_signal: Notify,
    /// The earliest start of the next shared read.
    next_shared_read: Mutex<Instant>,
}

impl StoreBinding {
    /// Returns when to try again if no shared read may start at `now`.
    fn claim_shared_read(&self, now: Instant) -> Option<Instant> {
        let mut next_start = self.next_shared_read.lock();
        if now < *next_start {
            return Some(*next_start);
        }
        *next_start = now + SHARED_READ_INTERVAL;
        None
    }

    fn has_passed_challenge(&self) -> bool {
        let id = *self.id.lock();
        id.is_some()
            && (id == *self.challenged_id.lock() || is_bug_planted("r30_marker_proves_store"))
    }
}

impl SnapshotEngine {
    /// Sets the committed id of the cluster's store, unless a later one is set. Without an id, every
    /// store lacks the marker.
    pub fn set_store_id(&self, id: StoreId) {
        let binding = &self.shared.store_binding;
        let mut current_id = binding.id.lock();
        if Some(id) > *current_id {
            *current_id = Some(id);
            binding.is_marker_present.store(false, Ordering::Relaxed);
            binding.id_signal.set();
        }
    }

    /// Returns the latest id of [`Self::set_store_id`].
    pub fn get_store_id(&self) -> Option<StoreId> {
        *self.shared.store_binding.id.lock()
    }

    /// Writes the marker of `id`, which must not be committed yet: a marker in a store that has lost
    /// its contents makes every snapshot verifiably corrupt.
    pub async fn write_cluster_marker(&self, id: StoreId) -> Result<(), StallError> {
        let key = self.shared.keys.format_marker_key(id);
        Operation::new(&self.shared).write_flag_object(&key).await
    }

    /// Returns whether the marker of the set id exists. It retries no request.
    pub async fn has_cluster_marker(&self) -> Result<bool, StoreError> {
        Operation::new(&self.shared).probe_marker().await
    }

    /// Returns the latest id whose marker was found. Every completed upload is in that store.
    pub fn get_confirmed_store_id(&self) -> Option<StoreId> {
        *self.shared.store_binding.confirmed_id.lock()
    }

    /// Returns whether an id is set, and its marker was never read or was missing at the latest read.
    pub fn is_marker_unconfirmed(&self) -> bool {
        let binding = &self.shared.store_binding;
        binding.id.lock().is_some() && !binding.is_marker_present.load(Ordering::Relaxed)
    }

    /// Like [`Self::has_cluster_marker`], and retries failed requests until they stall.
    pub async fn read_cluster_marker(&self) -> Result<bool, StallError> {
        Operation::new(&self.shared).read_marker().await
    }

    /// Returns whether the store has a marker of any id, or that of a release without store ids.
    pub async fn has_any_marker(&self) -> Result<bool, StallError> {
        let (keys, operation) = (&self.shared.keys, Operation::new(&self.shared));
        let key = keys.format_unbound_marker_key();
        Ok(operation.retry(&key, || operation.probe_contents(&key, b"sandplane cluster ")).await?
            || self.has_store_id_marker().await?)
    }

    /// Returns whether the store has the marker of any id, which only a majority of replicas writes.
    pub async fn has_store_id_marker(&self) -> Result<bool, StallError> {
        let prefix = self.shared.keys.format_marker_prefix();
        Ok(!Operation::new(&self.shared).list_objects(&prefix).await?.is_empty())
    }

    /// Returns the latest id whose marker a listing shows.
    pub async fn find_latest_marker(&self) -> Result<Option<StoreId>, StallError> {
        let prefix = self.shared.keys.format_marker_prefix();
        let lengths = Operation::new(&self.shared).list_objects(&prefix).await?;
        let parse_id = |key: &String| key.strip_prefix(&prefix)?.split_once('/')?.0.parse().ok();
        Ok(lengths.keys().filter_map(parse_id).max())
    }

    /// Returns whether the marker of `id` exists. It retries no request.
    pub async fn has_marker(&self, id: StoreId) -> Result<bool, StoreError> {
        Operation::new(&self.shared)
            .probe_flag_object(&self.shared.keys.format_marker_key(id))
            .await
    }

    /// Like [`Self::has_marker`], and retries failed requests until they stall.
    pub async fn find_marker(&self, id: StoreId) -> Result<bool, StallError> {
        let (key, operation) =
            (self.shared.keys.format_marker_key(id), Operation::new(&self.shared));
        operation.retry(&key, || operation.probe_flag_object(&key)).await
    }

    /// Returns the ids of the stores to which release e5be025f has moved the cluster from this one.
    pub async fn list_move_records(&self) -> Result<Vec<StoreId>, StallError> {
        let prefix = self.shared.keys.format_move_prefix();
        let lengths = Operation::new(&self.shared).list_objects(&prefix).await?;
        let parse_id = |key: &String| {
            let (generation, nonce) = key.strip_prefix(&prefix)?.split_once('-')?;
            let generation = Generation(generation.parse().ok()?);
            Some(StoreId { generation, nonce: u64::from_str_radix(nonce, 16).ok()? })
        };
        Ok(lengths.keys().filter_map(parse_id).collect())
    }

    /// Writes an object that only the nodes that use this store can find, if `nonce` is new.
    pub async fn write_challenge(&self, nonce: u64) -> Result<(), StallError> {
        let key = self.shared.keys.format_challenge_key(nonce);
        Operation::new(&self.shared).write_flag_object(&key).await
    }

    /// Returns whether the object of [`Self::write_challenge`] exists. It retries no request.
    pub async fn has_challenge(&self, nonce: u64) -> Result<bool, StoreError> {
        let key = self.shared.keys.format_challenge_key(nonce);
        Operation::new(&self.shared).probe_flag_object(&key).await
    }

    /// Like [`Self::has_challenge`], and retries failed requests until they stall.
    pub async fn find_challenge(&self, nonce: u64) -> Result<bool, StallError> {
        let key = self.shared.keys.format_challenge_key(nonce);
        Operation::new(&self.shared).retry(&key, || self.has_challenge(nonce)).await
    }

    /// Like [`Self::has_challenge`], for a challenge that a replica has just written to the cluster's store.
    pub async fn answer_challenge(&self, nonce: u64) -> Result<bool, StoreError> {
        let id = self.get_store_id();
        let is_found = self.has_challenge(nonce).await?;
        if is_found {
            let mut challenged_id = self.shared.store_binding.challenged_id.lock();
            *challenged_id = id.max(*challenged_id);
        }
        Ok(is_found)
    }

    /// Voids the challenges that were found so far.
    pub fn record_challenge_miss(&self) {
        self.shared.store_binding.challenged_id.lock().take();
    }

    /// Returns whether [`Self::answer_challenge`] has succeeded under the current id.
    pub fn has_passed_challenge(&self) -> bool {
        self.shared.store_binding.has_passed_challenge()
    }

    /// Returns whether the store is the cluster's, and not a copy. It reads the marker only if that is
    /// unconfirmed: a copy has the marker too, so further reads would show nothing about an intact object.
    pub async fn is_store_proven(&self) -> Result<bool, StoreError> {
        Operation::new(&self.shared).is_store_proven().await
    }

    /// Deletes the object of [`Self::write_challenge`]. It retries no request.
    pub async fn delete_challenge(&self, nonce: u64) -> Result<(), StoreError> {
        let keys = [self.shared.keys.format_challenge_key(nonce)];
        Operation::new(&self.shared).send(self.shared.store.delete(&keys)).await
    }

    /// Returns whether the cluster's store has the manifest of `snapshot`. It retries until the store
    /// answers, and has the same marker before and after that.
    pub async fn wait_for_manifest_lookup(&self, snapshot: &SnapshotRef) -> bool {
        let (key, operation) =
            (self.shared.keys.format_manifest_key(snapshot), Operation::new(&self.shared));
        // A damaged manifest may fail every read, and a listing may omit a new one.
        let find_manifest = async || match operation.probe_listing(&key).await {
            Ok(true) => Ok(true),
            _ => operation.probe_contents(&key, manifest::MAGIC).await,
        };
        self.shared.store_binding.id_signal.wait_until_set().await;
        let mut backoff = self.shared.create_backoff();
        loop {
            let store_id = self.get_store_id();
            if operation.probe_marker().await == Ok(true)
                && let Ok(is_present) = find_manifest().await
                && operation.probe_marker().await == Ok(true)
                && self.get_store_id() == store_id
            {
                return is_present;
            }
            backoff.wait(&self.shared.runtime).await;
        }
    }

    /// Sends one PUT if the store has the cluster's marker, and returns whether it has.
    pub async fn probe_write_access(&self) -> Result<bool, StoreError> {
        let (key, operation) =
            (self.shared.keys.format_write_probe_key(), Operation::new(&self.shared));
        if !operation.probe_marker().await? {
            return Ok(false);
        }
        operation.send(self.shared.store.put(&key, Bytes::from(key.clone()))).await.map(|()| true)
    }

    /// Returns whether the store has any object of the session or template of `origin`.
    pub async fn has_owner_objects(&self, origin: &SnapshotOrigin) -> Result<bool, StallError> {
        let prefix = self.shared.keys.format_owner_prefix(origin);
        Ok(!Operation::new(&self.shared).list_objects(&prefix).await?.is_empty())
    }
}

impl Operation<'_> {
    /// Writes an object that contains its own key.
    pub(crate) async fn write_flag_object(&self, key: &str) -> Result<(), StallError> {
        self.retry(key, || self.put(key, Bytes::copy_from_slice(key.as_bytes()))).await
    }

    async fn probe_flag_object(&self, key: &str) -> Result<bool, StoreError> {
        self.probe_contents(key, key.as_bytes()).await
    }

    pub(crate) async fn is_store_proven(&self) -> Result<bool, StoreError> {
        let binding = &self.engine.store_binding;
        Ok(binding.has_passed_challenge()
            && (binding.is_marker_present.load(Ordering::Relaxed) || self.probe_marker().await?))
    }

    pub(crate) async fn probe_marker(&self) -> Result<bool, StoreError> {
        let Some(id) = *self.engine.store_binding.id.lock() else { return Ok(false) };
        let key = self.engine.keys.format_marker_key(id);
        let binding = &self.engine.store_binding;
        let read_number = binding.read_number.fetch_add(1, Ordering::SeqCst) + 1;
        let is_present = self.probe_flag_object(&key).await?;
        // The answer says nothing about an id that was set meanwhile.
        let current_id = binding.id.lock();
        let is_present = is_present && *current_id == Some(id);
        if is_present {
            *binding.confirmed_id.lock() = Some(id);
            binding.found_read_number.fetch_max(read_number, Ordering::SeqCst);
            binding.found_signal.notify_waiters();
        }
        binding.is_marker_present.store(is_present, Ordering::Relaxed);
        Ok(is_present)
    }

    /// Returns whether the object `key` exists. A listing decides unless it starts with `prefix`: a
    /// gateway can answer with a page of its own, and a host whose reads are corrupt must still save.
    async fn probe_contents(&self, key: &str, prefix: &[u8]) -> Result<bool, StoreError> {
        match self.send(self.engine.store.get(key, None)).await {
            Ok(data) if data.starts_with(prefix) => Ok(true),
            Ok(_) => self.probe_listing(key).await,
            Err(StoreError::NotFound) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Returns whether the first page of the listing of its directory has `key`.
    async fn probe_listing(&self, key: &str) -> Result<bool, StoreError> {
        let directory = key.trim_end_matches(|character| character != '/');
        let page = self.send(self.engine.store.list(directory, None)).await?;
        Ok(page.objects.iter().any(|object| object.key == key))
    }

    /// Like [`Self::read_marker`], but also accepts any other read that starts after this call and finds the
    /// marker. An earlier one would say nothing about the store that has answered the caller's requests.
    pub(crate) async fn read_shared_marker(&self) -> Result<bool, StallError> {
        let (runtime, binding) = (&self.engine.runtime, &self.engine.store_binding);
        let earlier_number = binding.read_number.load(Ordering::SeqCst);
        let other_read = async {
            loop {
                let change = binding.found_signal.notified();
                if binding.found_read_number.load(Ordering::SeqCst) > earlier_number {
                    return Ok(true);
                }
                change.await;
            }
        };
        let own_read = async {
            while let Some(start) = binding.claim_shared_read(runtime.now()) {
                runtime.sleep_until(start).await;
            }
            self.read_marker().await
        };
        select(pin!(other_read), pin!(own_read)).await.factor_first().0
    }

    /// Returns whether the cluster marker exists, and logs the cause if it does not.
    pub(crate) async fn read_marker(&self) -> Result<bool, StallError> {
        let prefix = self.engine.keys.format_marker_prefix();
        let mut backoff = self.engine.create_backoff();
        let is_present = loop {
            match self.probe_marker().await {
                Ok(is_present) => break is_present,
                Err(error) => self.wait_for_retry(&mut backoff, &prefix, &error).await?,
            }
        };
        if !is_present {
            record_coverage("snapshot_cluster_marker_missing");
            tracing::error!(prefix, "{MISSING_MARKER}");
        }
        Ok(is_present)
    }
}
