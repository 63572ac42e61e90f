//! Removing the files of deleted sessions and of other clusters.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use sandplane_lifecycle::{ClusterId, SessionId};

use super::ObjectCache;
use super::names::{
    format_cache_file_name, format_cluster_hash, format_session_prefix, parse_file_owner,
};
use crate::store::requests::Operation;
use crate::{SnapshotEngine, StallError};

impl SnapshotEngine {
    /// Removes the cached objects of `session` that collection has deleted from the store. A pinned one
    /// is left to the scrub, because the store may have lost it instead.
    pub async fn remove_collected_cache_files(
        &self,
        session: &SessionId,
    ) -> Result<(), StallError> {
        let Some(cache) = &self.shared.cache else { return Ok(()) };
        let prefix = self.shared.keys.format_session_prefix(session);
        let lengths = Operation::new(&self.shared).list_objects(&prefix).await?;
        let kept_names: BTreeSet<_> =
            lengths.keys().map(|key| format_cache_file_name(key)).collect();
        cache.expedite_scrub(&prefix, |name| !kept_names.contains(name));
        cache.start_removal(&prefix, |name| !kept_names.contains(name));
        Ok(())
    }
}

impl ObjectCache {
    /// Returns the session whose data the cache file `name` holds, if any.
    pub fn parse_file_session(name: &str) -> Option<SessionId> {
        parse_file_owner(name)?.session
    }

    /// Returns the sessions that have cached files or pending writes.
    pub fn list_sessions(&self) -> Vec<SessionId> {
        self.index.lock().list_sessions()
    }

    /// Removes the files of `sessions`, and cancels their pending writes. A later write makes
    /// [`Self::list_sessions`] return its session again.
    pub async fn remove_sessions(&self, sessions: &[SessionId]) {
        for session in sessions {
            self.orphan_files(&format_session_prefix(session), |_| true);
        }
        self.remove_orphaned_files().await;
    }

    /// Removes the files of all clusters but `cluster`, whose deletions this host cannot learn.
    pub async fn remove_other_clusters(&self, cluster: &ClusterId) {
        let hash = format_cluster_hash(cluster.as_str());
        self.orphan_files("", |name| {
            parse_file_owner(name).is_none_or(|it| it.cluster_hash != hash)
        });
        self.remove_orphaned_files().await;
    }

    fn orphan_files(&self, prefix: &str, is_removed: impl Fn(&str) -> bool) {
        if !self.index.lock().remove_entries(prefix, |name, _| is_removed(name)).is_empty() {
            self.has_orphaned_files.store(true, Ordering::Relaxed);
        }
    }

    /// Durably removes the files that are not in the index, which retries failed removals. Does no
    /// I/O unless there may be such a file.
    pub async fn remove_orphaned_files(&self) {
        if !self.has_orphaned_files.swap(false, Ordering::Relaxed) {
            return;
        }
        let removal = async {
            let mut result = Ok(());
            for name in self.list_files().await? {
                result = result.and(self.remove_file(&name).await);
            }
            result.and(self.disk.sync_directory().await)
        };
        if let Err(error) = removal.await {
            tracing::warn!(%error, "cannot remove cache files; deleted sessions' data may remain");
            self.has_orphaned_files.store(true, Ordering::Relaxed);
        }
    }
}
