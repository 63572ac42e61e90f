//! Serving the cached objects of a snapshot to another host (R32).

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use sandplane_lifecycle::SnapshotRef;
use sandplane_runtime::CpuWork;
use sandplane_testpoint::buggify;

use crate::SnapshotEngine;
use crate::format::manifest::Manifest;
use crate::format::{MAX_MANIFEST_BYTES, MAX_PACK_BYTES};
use crate::io::{IoClass, Reservation};
use crate::store::reader::PackPages;

/// Number of snapshots whose keys are kept. A drain makes a host serve all of its VMs at once.
const MAX_SNAPSHOT_COUNT: usize = 128;
/// No reader asks for more than a manifest or a pack.
const MAX_RANGE_BYTES: u64 = MAX_MANIFEST_BYTES + 2 * MAX_PACK_BYTES as u64;

type PackKeys = Arc<BTreeSet<String>>;

/// The pack keys of the recently served snapshots, by the key of the manifest, the oldest first.
#[derive(Default)]
pub(crate) struct ServedSnapshots(Mutex<VecDeque<(String, PackKeys)>>);

/// Counts against the budget of replies until it has been sent.
struct Reply {
    data: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for Reply {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl SnapshotEngine {
    /// Returns the unverified `range` of the object `key` if that is cached, and is the manifest of
    /// `snapshot` or one of its packs. It never reads the store. The caller has authorized `snapshot`.
    pub async fn serve_peer_read(
        &self,
        snapshot: &SnapshotRef,
        key: &str,
        range: Range<u64>,
        priority: u8,
    ) -> Option<Bytes> {
        let (engine, class) = (&self.shared, IoClass::from_priority(priority));
        let cache = engine.cache.as_ref().filter(|cache| cache.contains_object(key, range.end))?;
        let length =
            range.end.checked_sub(range.start).filter(|&length| length <= MAX_RANGE_BYTES)?;
        let manifest_key = engine.keys.format_manifest_key(snapshot);
        if key != manifest_key
            && !self.list_pack_keys(snapshot, manifest_key, class).await?.contains(key)
        {
            return None;
        }
        let _reservation = engine.io.peer_replies.reserve(class, length).await;
        let mut data = cache.read_range(class, key, range).await?;
        if buggify("peer_sends_wrong_bytes") {
            data = data.iter().map(|byte| !byte).collect();
        }
        engine.stats.lock().served_bytes += length;
        Some(Bytes::from_owner(Reply { data, _reservation }))
    }

    /// Returns `None` unless the cache has the intact manifest of `snapshot`.
    async fn list_pack_keys(
        &self,
        snapshot: &SnapshotRef,
        manifest_key: String,
        class: IoClass,
    ) -> Option<PackKeys> {
        let engine = &self.shared;
        let entries = &engine.served_snapshots.0;
        if let Some((_, keys)) = entries.lock().iter().rfind(|(key, _)| *key == manifest_key) {
            return Some(keys.clone());
        }
        let digest = snapshot.manifest.clone();
        let data =
            engine.cache.as_ref()?.read_range(class, &manifest_key, 0..digest.length).await?;
        let work = CpuWork::Serialize(digest.length);
        let decode = move || {
            digest
                .matches_hash(blake3::hash(&data).as_bytes())
                .then(|| Manifest::decode(&data).ok())?
        };
        let manifest = engine.io.compute(class, work, decode).await?;
        let packs = PackPages::from_manifest(&manifest, &snapshot.origin);
        let keys =
            packs.iter().map(|pack| engine.keys.format_pack_key(&pack.writer, &pack.pack.id));
        let keys = PackKeys::new(keys.collect());
        let mut entries = entries.lock();
        if entries.iter().all(|(key, _)| *key != manifest_key) {
            if entries.len() == MAX_SNAPSHOT_COUNT {
                entries.pop_front();
            }
            entries.push_back((manifest_key, keys.clone()));
        }
        Some(keys)
    }
}
