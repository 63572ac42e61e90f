//! Keeping cached objects that may be the only intact copies.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use sandplane_lifecycle::SnapshotRef;

use super::ObjectCache;
use super::names::{PACK_FILE_EXTENSION, format_owner_prefix};
use crate::SnapshotEngine;
use crate::format::MAX_MANIFEST_BYTES;
use crate::format::manifest::Manifest;
use crate::io::IoClass;

/// Exempts files from eviction until it is dropped. The erasure of a deleted session ignores it.
#[must_use]
pub struct CachePin {
    /// Each pinned entry of the index has a weak reference to this.
    token: Arc<()>,
}

impl ObjectCache {
    /// Returns the unverified contents of the file `name` if it is a manifest's.
    pub(crate) async fn read_manifest_file(&self, name: &str) -> Option<Bytes> {
        if name.ends_with(PACK_FILE_EXTENSION) {
            return None;
        }
        let length = self.disk.get_metadata(name).await.ok()?.length.min(MAX_MANIFEST_BYTES);
        let data = self.disk.read_file_at(name, 0, length as usize).await;
        // The read may have created a file that was evicted meanwhile.
        self.remove_file(name).await.and(data).ok()
    }

    pub(super) fn pin_all_files(&self) -> CachePin {
        let pin = CachePin { token: Arc::default() };
        self.index.lock().pin_entries("", &pin.token);
        pin
    }
}

impl SnapshotEngine {
    /// Pins the files that the other owners of `snapshot`'s packs have in the cache now. It reads only the
    /// cache, so it pins nothing if that lacks the manifest.
    pub async fn pin_lender_objects(&self, snapshot: &SnapshotRef) -> Option<CachePin> {
        let (cache, keys) = (self.shared.cache.as_ref()?, &self.shared.keys);
        let key = keys.format_manifest_key(snapshot);
        let data = cache.read_range(IoClass::Session, &key, 0..snapshot.manifest.length).await?;
        let data = Some(data)
            .filter(|data| snapshot.manifest.matches_hash(blake3::hash(data).as_bytes()))?;
        let packs = Manifest::decode(&data).ok()?.packs;
        let pin = CachePin { token: Arc::default() };
        for lender in packs.into_iter().filter_map(|entry| entry.owner).collect::<BTreeSet<_>>() {
            let prefix = format_owner_prefix(&keys.format_session_prefix(&lender));
            cache.index.lock().pin_entries(&prefix, &pin.token);
        }
        Some(pin)
    }

    /// Pins the files that the sessions and templates of `snapshots` have in the cache now.
    pub fn pin_cached_objects<'a>(
        &self,
        snapshots: impl IntoIterator<Item = &'a SnapshotRef>,
    ) -> CachePin {
        let pin = CachePin { token: Arc::default() };
        if let Some(cache) = &self.shared.cache {
            for snapshot in snapshots {
                let prefix = format_owner_prefix(&self.shared.keys.format_manifest_key(snapshot));
                cache.index.lock().pin_entries(&prefix, &pin.token);
            }
        }
        pin
    }
}
