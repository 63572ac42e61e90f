//! Removing the cached files of deleted sessions.

use std::collections::{BTreeMap, BTreeSet};

use sandplane_lifecycle::{SessionId, SnapshotId, SnapshotOrigin, SnapshotRef};
use sandplane_testpoint::is_bug_planted;

use super::{Evidence, ObjectRoots, ReleasePermit, RepairError};
use crate::format::manifest::Manifest;
use crate::io::IoClass;
use crate::store::requests::Operation;
use crate::{ObjectCache, SnapshotEngine, format_cache_file_name};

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
            match self.find_references(&writer, &find_roots).await? {
                Some(keys) => lost_keys = keys,
                None => {
                    names = self.find_unclaimed_files(cache, session, &names, find_roots).await?
                }
            }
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

    /// Returns those of `names` that no root needs, while one may need any object of an early capture of `session`.
    /// A file's name does not show its capture, so this covers the files that a manifest in `names` identifies.
    async fn find_unclaimed_files<F: Future<Output = Result<ObjectRoots, RepairError>>>(
        &self,
        cache: &ObjectCache,
        session: &SessionId,
        names: &BTreeSet<String>,
        find_roots: impl Fn(SnapshotOrigin) -> F,
    ) -> Result<BTreeSet<String>, RepairError> {
        let to_origin = |id| SnapshotOrigin::Session { session: session.clone(), id };
        let mut keys_by_writer = BTreeMap::<SnapshotId, BTreeSet<String>>::new();
        for name in names {
            let Some(data) = cache.read_manifest_file(name).await else { continue };
            let Ok(manifest) = Manifest::decode(&data) else { continue };
            let digest = manifest.create_digest(&data);
            for (id, entry) in manifest.packs.iter().filter_map(|it| Some((it.writer?, it))) {
                let snapshot = SnapshotRef { origin: to_origin(id), manifest: digest.clone() };
                // A wrong guess matches no name.
                let keys = [
                    self.shared.keys.format_pack_key(&snapshot.origin, &entry.pack.id),
                    self.shared.keys.format_manifest_key(&snapshot),
                ];
                for key in keys.into_iter().filter(|it| names.contains(&format_cache_file_name(it)))
                {
                    keys_by_writer.entry(id).or_default().insert(key);
                }
            }
        }
        let mut unclaimed_names = BTreeSet::new();
        for (id, keys) in keys_by_writer {
            if let Some(references) = self.find_references(&to_origin(id), &find_roots).await? {
                unclaimed_names
                    .extend(keys.difference(&references).map(|it| format_cache_file_name(it)));
            }
        }
        Ok(unclaimed_names)
    }
}
