//! Telling the cache which files the next restores will read. See `journal/cache-retention.md`.

use std::collections::BTreeSet;

use sandplane_lifecycle::SessionId;

use super::ObjectCache;
use super::index::Retention;
use super::names::{format_cache_file_name, format_owner_prefix, format_session_prefix};

impl ObjectCache {
    /// Makes the files of the owner of `manifest_key` the most recently used. The packs of `predicted_keys`
    /// stay longer than the others, and keep that manifest with them.
    pub fn record_snapshot(
        &self,
        manifest_key: &str,
        predicted_keys: impl Iterator<Item = String>,
    ) {
        let mut predicted_names: BTreeSet<_> =
            predicted_keys.map(|key| format_cache_file_name(&key)).collect();
        if !predicted_names.is_empty() {
            predicted_names.insert(format_cache_file_name(manifest_key));
        }
        let mut index = self.index.lock();
        for name in index.list_names(&format_owner_prefix(manifest_key)) {
            let is_predicted = predicted_names.contains(&name);
            index.record_use(&name, 0);
            index.set_retention(
                &name,
                if is_predicted { Retention::Predicted } else { Retention::Ordinary },
            );
        }
    }

    /// Makes the files of `sessions`, which have since run on other hosts, the first to be evicted. Until
    /// then they can still repair a damaged object.
    pub fn mark_superseded(&self, sessions: &[SessionId]) {
        for session in sessions {
            let mut index = self.index.lock();
            for name in index.list_names(&format_session_prefix(session)) {
                index.set_retention(&name, Retention::Superseded);
            }
        }
    }
}
