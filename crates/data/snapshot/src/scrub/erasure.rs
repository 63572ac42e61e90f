//! Removing the cached files of deleted sessions.

use std::collections::BTreeSet;

use sandplane_lifecycle::{SessionId, SnapshotId, SnapshotOrigin};
use sandplane_testpoint::is_bug_planted;

use super::{Evidence, ObjectRoots, ReleasePermit, RepairError};
use crate::io::IoClass;
use crate::store::requests::Operation;
use crate::{SnapshotEngine, format_cache_file_name};

impl SnapshotEngine {
    /// Returns the sessions of this cluster that have cached files or pending writes.
    pub fn list_cached_sessions(&self) -> Vec<SessionId> {
        let Some(cache) = &self.shared.cache else { return Vec::new() };
        cache.list_sessions(&self.shared.keys.cluster)
    }

    /// Removes the files and pins of `sessions`, and cancels their pending writes. Archived, current state of
    /// this cluster must show that they are deleted, and that nothing refers to any of their objects. A later
    /// write makes [`Self::list_cached_sessions`] return its session again.
    pub async fn erase_cached_sessions(&self, sessions: &[SessionId]) {
        let Some(cache) = &self.shared.cache else { return };
        let prefixes = sessions.iter().map(|it| self.shared.keys.format_session_prefix(it));
        let names = prefixes.flat_map(|prefix| cache.list_owner_files(&prefix)).collect();
        cache.release_files(ReleasePermit(Evidence::Unreferenced(names))).await;
        cache.remove_orphaned_files().await;
    }

    /// Removes the cached objects of the deleted `session` that the store lacks and no root refers to, and
    /// stores those again that one does refer to. A pinned one is left to the scrub.
    pub async fn remove_collected_cache_files<
        F: Future<Output = Result<ObjectRoots, RepairError>>,
    >(
        &self,
        session: &SessionId,
        find_roots: impl Fn(SnapshotOrigin) -> F,
    ) -> Result<(), RepairError> {
        let Some(cache) = &self.shared.cache else { return Ok(()) };
        let mut operation = Operation::new(&self.shared);
        operation.class = IoClass::Template;
        let prefix = self.shared.keys.format_session_prefix(session);
        let mut names: BTreeSet<_> = cache.list_owner_files(&prefix).into_iter().collect();
        for key in operation.list_objects(&prefix).await?.keys() {
            names.remove(&format_cache_file_name(key));
        }
        cache.expedite_scrub(&prefix, |name| names.contains(name));
        names.retain(|name| !cache.is_pinned(name));
        if names.is_empty() {
            return Ok(());
        }
        let mut lost_keys = BTreeSet::new();
        if !is_bug_planted("r35_purge_trusts_listing") {
            let writer =
                SnapshotOrigin::Session { session: session.clone(), id: SnapshotId::OLDEST };
            let Some(keys) = self.find_references(&writer, find_roots).await? else {
                return Ok(());
            };
            lost_keys = keys;
            lost_keys.retain(|key| names.remove(&format_cache_file_name(key)));
        }
        cache.release_files(ReleasePermit(Evidence::Unreferenced(Vec::from_iter(names)))).await;
        for key in lost_keys.iter().filter(|_| self.shared.config.pins_packs) {
            match operation.store_cached_object(key).await {
                Ok(()) | Err(RepairError::CopyInvalid) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
