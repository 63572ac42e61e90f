//! Keeping cached objects that may be the only intact copies.

use std::sync::Arc;

use sandplane_lifecycle::SnapshotRef;

use super::ObjectCache;
use super::names::format_owner_prefix;
use crate::SnapshotEngine;

/// Exempts files from eviction until it is dropped. The erasure of a deleted session ignores it.
#[must_use]
pub struct CachePin {
    /// Each pinned entry of the index has a weak reference to this.
    token: Arc<()>,
}

impl ObjectCache {
    pub(super) fn pin_all_files(&self) -> CachePin {
        let pin = CachePin { token: Arc::default() };
        self.index.lock().pin_entries("", &pin.token);
        pin
    }
}

impl SnapshotEngine {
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
