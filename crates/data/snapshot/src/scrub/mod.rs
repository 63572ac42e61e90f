//! Reading the store's copies of pinned packs, and storing damaged objects again from the cache (R30).

mod erasure;
mod permit;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use sandplane_lifecycle::{SnapshotOrigin, SnapshotRef};
use sandplane_runtime::{CpuWork, StoreError};
use sandplane_testpoint::{is_bug_planted, record_coverage};

pub(crate) use self::permit::{Evidence, ReleasePermit};
use crate::engine::Shared;
use crate::format::keys::parse_object_name;
use crate::format::pack::{decode_index, verify_pack};
use crate::format::{Hash, hash_bytes};
use crate::io::IoClass;
use crate::store::requests::Operation;
use crate::{DurablePin, SnapshotEngine, StallError, format_cache_file_name};

/// An object whose reads have failed this often while the store answered is stored again.
const MAX_FAILED_READS: u32 = 3;
/// An urgent scrub frees at least this many packs, because each queued read of it precedes only one read-back.
const MIN_URGENT_PACK_COUNT: u64 = 10;

/// The snapshots that keep the objects of one session or template. `None`: any object may be needed.
pub type ObjectRoots = Option<Vec<SnapshotRef>>;

/// Which pins a scrub reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PinSelection {
    /// Those whose space the cache or the disk needs.
    Space,
    /// The same, ahead of all read-backs.
    UrgentSpace,
    /// Those that are old, or due after damage or a failed scrub.
    Due,
    /// All, once a draining host has no VM. Before that, the scrub would delay the VMs on a full store.
    All,
}

/// Why a pin stays, or an object is not repaired.
#[derive(Debug, thiserror::Error)]
pub enum RepairError {
    /// A request has failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A listing has failed for too long.
    #[error(transparent)]
    Stall(#[from] StallError),
    /// The store may be a copy of the cluster's.
    #[error("the object store has not passed its challenge, or lacks the cluster marker")]
    StoreUnproven,
    /// The store is not the cluster's.
    #[error("{}", crate::marker::MISSING_MARKER)]
    MarkerMissing,
    /// No coordinator has said whether the object is needed.
    #[error("cannot ask a coordinator whether the object is needed")]
    RootsUnknown,
    /// The object is not cached, or its file cannot be read.
    #[error("cannot read the cached copy")]
    CopyUnreadable,
    /// The cached copy is incomplete or damaged.
    #[error("the cached copy is incomplete or damaged")]
    CopyInvalid,
    /// A read after the repair has failed its verification.
    #[error("the object still reads as damaged after it was stored again")]
    StillDamaged,
}

/// Returns the object at the start of `data`, if it matches the hash `id` of its key.
fn extract_intact_object(id: Hash, is_pack: bool, data: Bytes) -> Option<Bytes> {
    if !is_pack {
        return (hash_bytes(&data) == id).then_some(data);
    }
    let length = decode_index(id, &data).ok()?.0.length() as usize;
    let data = data.slice(..length.min(data.len()));
    verify_pack(id, &data).is_ok().then_some(data)
}

impl SnapshotEngine {
    /// Returns whether this engine has durable pins, or can create them.
    pub fn may_keep_pins(&self) -> bool {
        self.may_have_pins() || self.shared.get_pinning_cache().is_some_and(|it| it.is_enabled())
    }

    /// Returns whether the cache has a durable pin, of any cluster, or a file that it has not read.
    pub fn may_have_pins(&self) -> bool {
        // The scan adds a pin when it has read the file, so it is examined first.
        self.shared
            .cache
            .as_ref()
            .is_some_and(|it| !it.is_scan_complete() || it.get_pinned_bytes() > 0)
    }

    /// Returns the total length of the durably pinned packs.
    pub fn get_pinned_bytes(&self) -> u64 {
        self.shared.cache.as_ref().map_or(0, |cache| cache.get_pinned_bytes())
    }

    /// Returns whether the cache will soon evict recent files in place of pinned ones, or refuse new pins.
    pub fn is_scrub_behind(&self) -> bool {
        self.shared.cache.as_ref().is_some_and(|cache| cache.is_scrub_behind())
    }

    /// Completes once the cache has evicted a file since the previous call, so that other pins may be next.
    pub async fn wait_for_cache_eviction(&self) {
        match &self.shared.cache {
            Some(cache) => cache.wait_for_eviction().await,
            None => std::future::pending().await,
        }
    }

    /// Returns up to `max_count` of this cluster's pins in `selection`.
    pub fn list_due_pins(&self, selection: PinSelection, max_count: usize) -> Vec<DurablePin> {
        let Shared { cache: Some(cache), config, keys, .. } = &*self.shared else {
            return Vec::new();
        };
        let is_own = |key: &str| key.split('/').nth(1) == Some(keys.cluster.as_str());
        let urgent_bytes = MIN_URGENT_PACK_COUNT * u64::from(config.pack_bytes);
        match selection {
            PinSelection::Space => cache.list_pins_for_space(0, max_count, is_own),
            PinSelection::UrgentSpace => cache.list_pins_for_space(urgent_bytes, max_count, is_own),
            PinSelection::Due if config.pins_packs => {
                cache.list_due_pins(config.max_pin_age, max_count, is_own)
            }
            PinSelection::Due | PinSelection::All => {
                cache.list_due_pins(Duration::ZERO, max_count, is_own)
            }
        }
    }

    /// Releases `pin` of `selection` if the store's copy is intact, can be repaired, or is not needed. Otherwise
    /// the pin is due again after a delay. `find_roots` is called only for a damaged copy, with the pack's writer.
    pub async fn scrub_pin<F: Future<Output = Result<ObjectRoots, RepairError>>>(
        &self,
        pin: &DurablePin,
        selection: PinSelection,
        find_roots: impl Fn(SnapshotOrigin) -> F,
    ) -> Result<(), RepairError> {
        let Some(cache) = self.shared.cache.as_ref().filter(|it| it.is_pin_current(pin)) else {
            return Ok(());
        };
        let mut operation = Operation::new(&self.shared);
        // Also in a drain it yields to congestion, because other hosts' frozen VMs wait for read-backs.
        operation.class = match selection {
            PinSelection::UrgentSpace => IoClass::UrgentScrub,
            PinSelection::Space | PinSelection::All => IoClass::Scrub,
            PinSelection::Due => IoClass::Template,
        };
        if selection == PinSelection::UrgentSpace {
            record_coverage("scrub_promoted");
            operation.promotion.set();
        }
        let result = self.check_or_repair(&operation, pin, find_roots).await;
        let evidence = result.inspect_err(|_| cache.record_scrub_failure(&pin.key))?;
        cache.release_files(ReleasePermit(evidence)).await;
        Ok(())
    }

    async fn check_or_repair<F: Future<Output = Result<ObjectRoots, RepairError>>>(
        &self,
        operation: &Operation<'_>,
        pin: &DurablePin,
        find_roots: impl Fn(SnapshotOrigin) -> F,
    ) -> Result<Evidence, RepairError> {
        let writer = self.shared.keys.parse_origin(&pin.key).ok_or(RepairError::RootsUnknown)?;
        let result = operation.is_stored_intact(&pin.key, pin.length).await;
        operation.require_proven_store().await?;
        match result {
            Ok(true) => {
                record_coverage("pinned_pack_scrubbed");
                self.shared.stats.lock().scrubbed_bytes += pin.length;
                return Ok(Evidence::StoredIntact(pin.clone()));
            }
            Ok(false) if is_bug_planted("r30_scrub_ignores_damage") => {
                return Ok(Evidence::StoredIntact(pin.clone()));
            }
            Err(error) if pin.failure_count < MAX_FAILED_READS => return Err(error.into()),
            _ => {}
        }
        let references = self.find_references(&writer, find_roots).await?;
        if references.is_some_and(|keys| !keys.contains(&pin.key)) {
            record_coverage("unneeded_pin_released");
            return Ok(Evidence::Unreferenced(vec![format_cache_file_name(&pin.key)]));
        }
        match operation.store_cached_object(&pin.key).await {
            Ok(()) => Ok(Evidence::StoredIntact(pin.clone())),
            Err(RepairError::CopyInvalid) => {
                tracing::error!(key = pin.key, "a pack is damaged in the store and in the cache");
                Ok(Evidence::CopyDamaged(pin.clone()))
            }
            Err(error) => Err(error),
        }
    }

    /// Returns the keys of the session or template of `writer` to which a root refers. `None`: any may be needed.
    async fn find_references<F: Future<Output = Result<ObjectRoots, RepairError>>>(
        &self,
        writer: &SnapshotOrigin,
        find_roots: impl Fn(SnapshotOrigin) -> F,
    ) -> Result<Option<BTreeSet<String>>, RepairError> {
        let prefix = &self.shared.keys.format_owner_prefix(writer);
        let read_keys = |root: SnapshotRef| async move {
            let mut keys = self.read_references(&root).await.map_err(|_| root)?;
            keys.retain(|key| key.starts_with(prefix));
            Ok(keys)
        };
        let mut unreadable_root = None;
        while let Some(roots) = find_roots(writer.clone()).await? {
            // A root that was replaced meanwhile may have been collected, and its successor decides.
            if unreadable_root.is_some_and(|root| roots.contains(&root)) {
                break;
            }
            match Operation::new(&self.shared)
                .run_concurrently(roots.into_iter().map(read_keys))
                .await
            {
                Ok(keys) => return Ok(Some(keys.into_iter().flatten().collect())),
                Err(root) => unreadable_root = Some(root),
            }
        }
        Ok(None)
    }

    /// Stores the pack or manifest `key` again from the cache, for a caller that has found it damaged and
    /// needs it. The owner's other pins become due, because damage seldom affects only one object.
    pub async fn repair_object(&self, key: &str) -> Result<(), RepairError> {
        let cache =
            self.shared.cache.as_ref().filter(|_| self.shared.keys.parse_origin(key).is_some());
        cache.ok_or(RepairError::CopyUnreadable)?.expedite_scrub(key, |_| true);
        let mut operation = Operation::new(&self.shared);
        operation.class = IoClass::Upload;
        operation.store_cached_object(key).await
    }
}

impl Operation<'_> {
    async fn require_proven_store(&self) -> Result<(), RepairError> {
        self.is_store_proven().await?.then_some(()).ok_or(RepairError::StoreUnproven)
    }

    /// Also fails if the store has lost its contents since its challenge.
    async fn require_cluster_store(&self) -> Result<(), RepairError> {
        self.require_proven_store().await?;
        self.probe_marker().await?.then_some(()).ok_or(RepairError::MarkerMissing)
    }

    async fn verify_object(&self, key: &str, data: Bytes) -> Option<Bytes> {
        let (id, extension) = parse_object_name(key)?;
        let (is_pack, work) = (extension == "pack", CpuWork::Serialize(data.len() as u64));
        self.compute(work, move || extract_intact_object(id, is_pack, data)).await
    }

    /// Reads the object `key` of `length` bytes once. A wrong `false` only causes a needless repair.
    async fn is_stored_intact(&self, key: &str, length: u64) -> Result<bool, StoreError> {
        let slot = self.acquire_bulk_slot(&(0..length)).await;
        let _reservation = self.reserve_read_buffer(length).await;
        let result = self.get_range(key, 0..length).await;
        drop(slot);
        match result {
            Ok(data) => Ok(self.verify_object(key, data).await.is_some()),
            Err(StoreError::NotFound | StoreError::InvalidRange) => Ok(false),
            Err(error) => Err(error),
        }
    }

    async fn store_cached_object(&self, key: &str) -> Result<(), RepairError> {
        let cache = self.engine.cache.as_ref().ok_or(RepairError::CopyUnreadable)?;
        let file_length = cache.get_file_version(key).ok_or(RepairError::CopyUnreadable)?.length;
        let length = {
            let _reservation = self.reserve_read_buffer(file_length).await;
            let data = cache.read_range(self.class, key, 0..file_length).await;
            let data = self.verify_object(key, data.ok_or(RepairError::CopyUnreadable)?).await;
            let data = data.ok_or(RepairError::CopyInvalid)?;
            self.require_cluster_store().await?;
            let length = data.len() as u64;
            self.put(key, data).await?;
            length
        };
        if !self.is_stored_intact(key, length).await? {
            return Err(RepairError::StillDamaged);
        }
        self.require_proven_store().await?;
        record_coverage("object_repaired_from_cache");
        self.engine.stats.lock().repaired_objects += 1;
        tracing::warn!(key, "a damaged object was stored again from the cache");
        Ok(())
    }
}
