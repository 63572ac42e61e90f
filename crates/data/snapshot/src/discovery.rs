//! Finding snapshots by listing, for coordinators that have lost their records.

use std::collections::{BTreeMap, BTreeSet};

use futures::{Stream, StreamExt, stream};
use sandplane_lifecycle::{
    FoundManifest, FoundSnapshot, ManifestDigest, RecordHint, SearchResult, SessionId, SnapshotId,
    SnapshotOrigin, SnapshotRef,
};
use sandplane_runtime::{CpuWork, StoreError};
use sandplane_testpoint::is_bug_planted;

use crate::format::keys::{parse_object_name, parse_writer};
use crate::format::manifest::Manifest;
use crate::format::{FormatError, MAX_MANIFEST_BYTES, ensure};
use crate::read::ReadTarget;
use crate::store::reader::PackPages;
use crate::store::requests::Operation;
use crate::tombstones::TombstoneFloors;
use crate::{RestoreError, SnapshotEngine, StallError, check_listable_name};

/// Limits the memory of listings, each of which covers 1/32 of the sessions.
const MAX_CONCURRENT_LISTINGS: usize = 4;
/// Number of stalled reads after which a manifest is unreadable. One can be an outage that has ended.
const REQUIRED_STALLS: u32 = 2;

/// A manifest, and the rollback that continued on its VM.
type HintedManifest = (FoundManifest, Option<Box<RecordHint>>);

/// A session that has objects or a tombstone in the store.
#[derive(Clone, Debug)]
pub struct ListedSession {
    /// The session's id.
    pub id: SessionId,
    floors: TombstoneFloors,
    /// The length of each of its objects, by key.
    lengths: BTreeMap<String, u64>,
}

impl ListedSession {
    /// Returns whether it has a pack or a manifest.
    pub fn has_objects(&self) -> bool {
        !self.lengths.is_empty()
    }

    /// Returns the highest counter floor under which a delete of it is stored.
    pub fn get_delete_floor(&self) -> Option<u64> {
        self.floors.deleted
    }

    /// Returns the newest capture that has a manifest.
    pub fn get_newest_capture(&self) -> Option<SnapshotId> {
        self.lengths
            .keys()
            .filter(|key| key.ends_with(".manifest"))
            .filter_map(|key| parse_writer(key))
            .max()
    }

    /// Returns the newest capture that has stored an object.
    pub fn get_newest_writer(&self) -> Option<SnapshotId> {
        self.lengths.keys().filter_map(|key| parse_writer(key)).max()
    }

    /// Returns whether it has a tombstone, and no later cluster has continued it or uploaded to it.
    fn is_deleted(&self, counter_floors: &BTreeSet<u64>) -> bool {
        let writers = self.lengths.keys().filter_map(|key| parse_writer(key));
        let incarnation = writers.map(|id| id.incarnation.0).max().unwrap_or(0);
        let upload_floor = counter_floors.range(..incarnation).next_back().copied().unwrap_or(0);
        let is_late = |floor| {
            floor < self.floors.live.max(upload_floor)
                && !is_bug_planted("r14_late_tombstone_applies")
        };
        self.floors.deleted.is_some_and(|floor| !is_late(floor))
    }

    /// Drops the manifests of the captures for which `is_kept` returns `false`.
    pub fn retain_manifests(&mut self, is_kept: impl Fn(SnapshotId) -> bool) {
        self.lengths
            .retain(|key, _| key.ends_with(".pack") || parse_writer(key).is_some_and(&is_kept));
    }
}

impl SnapshotEngine {
    /// Lists every session that has an object or a tombstone, in groups.
    pub fn list_stored_sessions(
        &self,
    ) -> impl Stream<Item = Result<Vec<ListedSession>, StallError>> + Send {
        let roots = stream::iter(self.shared.keys.format_session_roots());
        roots.map(|roots| self.list_sessions_under(roots)).buffered(MAX_CONCURRENT_LISTINGS)
    }

    async fn list_sessions_under(
        &self,
        [object_root, tombstone_root]: [String; 2],
    ) -> Result<Vec<ListedSession>, StallError> {
        let (operation, keys) = (Operation::new(&self.shared), &self.shared.keys);
        let mut sessions = BTreeMap::<SessionId, (TombstoneFloors, BTreeMap<_, _>)>::new();
        for (key, length) in operation.list_objects(&object_root).await? {
            if let Some(parts) = keys.parse_session_key(&key) {
                sessions.entry(parts.session).or_default().1.insert(key, length);
            }
        }
        for key in operation.list_objects(&tombstone_root).await?.into_keys() {
            let parts = key.strip_prefix(&tombstone_root).and_then(TombstoneFloors::parse_name);
            if let Some((id, floors)) =
                parts.filter(|it| key.starts_with(&keys.format_tombstone_key(&it.0)))
            {
                sessions.entry(id).or_default().0.merge(floors);
            }
        }
        let mut listed_sessions = Vec::with_capacity(sessions.len());
        for (id, (floors, lengths)) in sessions {
            let mut session = match check_listable_name(id.as_str()) {
                Ok(()) => ListedSession { id, floors, lengths },
                Err(_) => self.list_stored_session(id).await?,
            };
            session.floors.merge(floors);
            listed_sessions.push(session);
        }
        Ok(listed_sessions)
    }

    /// Lists one session by its own prefix, which shows an id that [`check_listable_name`] refuses.
    /// It omits the notes.
    pub async fn list_stored_session(&self, id: SessionId) -> Result<ListedSession, StallError> {
        self.list_stored_session_with_progress(id, || {}).await
    }

    /// Like [`Self::list_stored_session`]. Calls `report_page` after each page but the last.
    pub async fn list_stored_session_with_progress(
        &self,
        id: SessionId,
        report_page: impl Fn(),
    ) -> Result<ListedSession, StallError> {
        let (operation, keys) = (Operation::new(&self.shared), &self.shared.keys);
        let (prefix, lookup) = (keys.format_session_prefix(&id), self.find_tombstone(&id));
        let (mut lengths, has_tombstone) =
            futures::try_join!(operation.list_objects_with_progress(&prefix, report_page), lookup)?;
        lengths.retain(|key, _| keys.parse_session_key(key).is_some());
        let floors = TombstoneFloors { deleted: has_tombstone.then_some(0), live: 0 };
        Ok(ListedSession { id, floors, lengths })
    }

    /// Adds the stored manifests that the session's hint names and that its listing has omitted.
    pub async fn add_unlisted_manifests(
        &self,
        session: &mut ListedSession,
    ) -> Result<(), StallError> {
        let operation = Operation::new(&self.shared);
        let prefix = self.shared.keys.format_session_prefix(&session.id);
        for (key, length) in operation.read_snapshot_hint(&session.id).await? {
            let is_newest = parse_writer(&key) > session.get_newest_capture();
            if !is_newest || !key.starts_with(&prefix) {
                continue;
            }
            let check_existence =
                async || match operation.send(self.shared.store.get(&key, Some(0..1))).await {
                    Err(StoreError::NotFound) => Ok(false),
                    result => result.map(|_| true),
                };
            if operation.retry(&key, check_existence).await? {
                session.lengths.insert(key, length);
            }
        }
        Ok(())
    }

    /// Returns the hints in the newest manifest of each VM that has outlived a recovery. A rollback can have
    /// continued on such a VM, and discarded VMs with higher ids. If that manifest is unreadable, the
    /// manifests of those VMs are dropped from `session`.
    pub async fn read_rollback_hints(
        &self,
        session: &mut ListedSession,
    ) -> Result<Vec<RecordHint>, RestoreError> {
        let mut snapshots = self.list_manifests(session);
        snapshots.retain(|(id, _)| id.follows_recovery_of(id.vm));
        snapshots.sort_by_key(|(id, _)| *id);
        let newest_ids = BTreeMap::from_iter(snapshots.iter().map(|(id, _)| (id.vm, *id)));
        let mut hints = Vec::new();
        for newest_id in newest_ids.into_values() {
            let mut is_readable = false;
            for (_, snapshot) in snapshots.iter().filter(|(id, _)| *id == newest_id) {
                if let Some((_, hint)) = self.try_read_manifest(snapshot, &session.lengths).await? {
                    hints.extend(hint.map(|hint| *hint));
                    is_readable = true;
                }
            }
            session.retain_manifests(|id| is_readable || !newest_id.may_supersede(id.vm));
        }
        Ok(hints)
    }

    fn list_manifests(&self, session: &ListedSession) -> Vec<(SnapshotId, SnapshotRef)> {
        let snapshots = session.lengths.iter().filter_map(|(key, &length)| {
            let snapshot = self.parse_manifest_key(key, length)?;
            Some((snapshot.snapshot_id()?, snapshot))
        });
        snapshots.collect()
    }

    /// Like [`Self::find_newest_manifest`], unless the session is deleted. `counter_floors` is the result
    /// of [`Self::list_counter_floors`].
    pub async fn find_newest_snapshot(
        &self,
        session: &ListedSession,
        counter_floors: &BTreeSet<u64>,
    ) -> Result<SearchResult, RestoreError> {
        if session.is_deleted(counter_floors) {
            return Ok(SearchResult::Deleted);
        }
        self.find_newest_manifest(session).await
    }

    /// Reads the manifest of the session's newest capture, and compares its packs with the listing.
    /// The packs' contents are verified when they are restored.
    pub async fn find_newest_manifest(
        &self,
        session: &ListedSession,
    ) -> Result<SearchResult, RestoreError> {
        let mut snapshots = self.list_manifests(session);
        // An upload that was restarted has stored several manifests of one capture.
        let newest_id = snapshots.iter().map(|(id, _)| *id).max();
        snapshots.retain(|(id, _)| Some(*id) == newest_id);
        let mut result = SearchResult::NoManifest;
        for (_, snapshot) in snapshots {
            match self.try_read_manifest(&snapshot, &session.lengths).await? {
                Some((manifest, _)) if manifest.is_complete => {
                    return Ok(SearchResult::Manifest(manifest.into()));
                }
                Some(_) if matches!(result, SearchResult::Unreadable(_)) => {}
                Some((manifest, _)) => result = SearchResult::Manifest(manifest.into()),
                None => result = SearchResult::Unreadable(snapshot),
            }
        }
        Ok(result)
    }

    /// Returns `None` if the manifest cannot be decoded, or if its reads keep stalling while the marker is
    /// readable: a store that detects damage itself fails each read of the object.
    async fn try_read_manifest(
        &self,
        listed: &SnapshotRef,
        lengths: &BTreeMap<String, u64>,
    ) -> Result<Option<HintedManifest>, RestoreError> {
        for _ in 0..REQUIRED_STALLS {
            match self.read_found_manifest(listed, lengths).await {
                Ok(manifest) => return Ok(Some(manifest)),
                Err(RestoreError::Corrupt(_) | RestoreError::Incompatible(_)) => break,
                Err(RestoreError::Stalled(error)) if self.read_cluster_marker().await? => {
                    tracing::warn!(%error, "cannot read a manifest, although the marker is readable");
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    /// Reads the manifest of a [`SearchResult::Unreadable`] again. It lists first, because a manifest
    /// that was truncated has another length once it is put back.
    pub async fn reread_manifest(
        &self,
        snapshot: &SnapshotRef,
    ) -> Result<HintedManifest, RestoreError> {
        let keys = &self.shared.keys;
        let prefix = keys.format_owner_prefix(&snapshot.origin);
        let lengths = Operation::new(&self.shared).list_objects(&prefix).await?;
        let mut listed = snapshot.clone();
        if let Some(&length) = lengths.get(&keys.format_manifest_key(snapshot)) {
            listed.manifest.length = length;
        }
        self.read_found_manifest(&listed, &lengths).await
    }

    /// Returns the snapshot of which `key` is the manifest, with a truncated digest.
    fn parse_manifest_key(&self, key: &str, length: u64) -> Option<SnapshotRef> {
        let parts = self.shared.keys.parse_session_key(key).filter(|it| it.pack_id.is_none())?;
        let origin = SnapshotOrigin::Session { session: parts.session, id: parts.writer };
        let manifest = ManifestDigest::from_truncated_hash(length, parse_object_name(key)?.0);
        Some(SnapshotRef { origin, manifest })
    }

    async fn read_found_manifest(
        &self,
        listed: &SnapshotRef,
        lengths: &BTreeMap<String, u64>,
    ) -> Result<HintedManifest, RestoreError> {
        let operation = Operation::new(&self.shared);
        let (digest, manifest) = operation.read_listed_manifest(listed).await?;
        let packs = PackPages::from_manifest(&manifest, &listed.origin);
        let lenders = (packs.iter().map(|source| &source.writer))
            .filter(|writer| writer.get_session() != listed.origin.get_session());
        let lent_lengths = operation.list_owner_objects(lenders).await?;
        let is_complete = packs.iter().all(|source| {
            let key = operation.format_pack_key(source);
            lengths.get(&key).or(lent_lengths.get(&key)) == Some(&source.pack.length())
        });
        let Manifest { geometry, template, lineage, rollback_hint, .. } = manifest;
        let snapshot = SnapshotRef { origin: listed.origin.clone(), manifest: digest };
        let found = FoundSnapshot { snapshot, size: geometry.size, template };
        Ok((FoundManifest { found, lineage, is_complete }, rollback_hint))
    }
}

impl Operation<'_> {
    /// Reads a manifest whose hash is known only from its key, and returns its whole digest too.
    async fn read_listed_manifest(
        &self,
        listed: &SnapshotRef,
    ) -> Result<(ManifestDigest, Manifest), RestoreError> {
        let key = self.engine.keys.format_manifest_key(listed);
        let length = listed.manifest.length;
        if !(1..=MAX_MANIFEST_BYTES).contains(&length) {
            let cause = format!("length is {length}");
            return Err(RestoreError::from_corruption(&listed.origin, &key, &cause));
        }
        let target = ReadTarget {
            writer: listed.origin.clone(),
            key: key.clone(),
            range: 0..length,
            output_bytes: length,
            work: CpuWork::Serialize(length),
        };
        let expected = listed.manifest.clone();
        let decode = move |data: &[u8]| {
            let hash = blake3::hash(data);
            ensure!(expected.matches_hash(hash.as_bytes()), "the manifest does not match its key");
            Ok(Manifest::decode(data).map(|manifest| (manifest.create_digest(data), manifest)))
        };
        let (decoded, _) = self.read_verified(target, decode).await?;
        decoded.map_err(|FormatError(cause)| {
            RestoreError::Incompatible(format!("manifest {key}: {cause}"))
        })
    }
}
