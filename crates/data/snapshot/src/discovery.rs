//! Finding snapshots by listing, for coordinators that have lost their records.

use std::collections::BTreeMap;

use futures::{Stream, StreamExt, stream};
use sandplane_lifecycle::{FoundSnapshot, SessionId, SnapshotOrigin, SnapshotRef};
use sandplane_runtime::CpuWork;

use crate::corruption::ReadTarget;
use crate::format::manifest::Manifest;
use crate::format::{FormatError, MAX_MANIFEST_BYTES, ensure, hash_bytes};
use crate::store::reader::PackPages;
use crate::store::requests::Operation;
use crate::{RestoreError, SnapshotEngine, StallError};

/// Limits the memory of listings, each of which covers 1/32 of the sessions.
const MAX_CONCURRENT_LISTINGS: usize = 4;

/// A session that has objects in the store.
#[derive(Clone, Debug)]
pub struct ListedSession {
    /// The session's id.
    pub id: SessionId,
    /// The length of each of its objects, by key.
    lengths: BTreeMap<String, u64>,
}

impl SnapshotEngine {
    /// Lists every session that has an object, in groups.
    pub fn list_stored_sessions(
        &self,
    ) -> impl Stream<Item = Result<Vec<ListedSession>, StallError>> + Send {
        let roots = stream::iter(self.shared.keys.format_session_roots());
        roots.map(|root| self.list_sessions_under(root)).buffered(MAX_CONCURRENT_LISTINGS)
    }

    async fn list_sessions_under(&self, root: String) -> Result<Vec<ListedSession>, StallError> {
        let mut sessions = BTreeMap::<SessionId, BTreeMap<_, _>>::new();
        for (key, length) in Operation::new(&self.shared).list_objects(&root).await? {
            if let Some(parts) = self.shared.keys.parse_session_key(&key) {
                sessions.entry(parts.session).or_default().insert(key, length);
            }
        }
        Ok(sessions.into_iter().map(|(id, lengths)| ListedSession { id, lengths }).collect())
    }

    /// Returns the newest snapshot whose manifest is intact and whose packs were all listed with
    /// their full length. The packs' contents are verified when they are restored.
    pub async fn find_newest_snapshot(
        &self,
        session: &ListedSession,
    ) -> Result<Option<FoundSnapshot>, RestoreError> {
        let mut manifests = Vec::new();
        for (key, &length) in &session.lengths {
            let parts = self.shared.keys.parse_session_key(key).filter(|it| it.pack_id.is_none());
            manifests.extend(parts.map(|parts| (parts.writer, key, length)));
        }
        manifests.sort();
        let operation = Operation::new(&self.shared);
        for (id, key, length) in manifests.into_iter().rev() {
            let origin = SnapshotOrigin::Session { session: session.id.clone(), id };
            let (snapshot, manifest) =
                match operation.read_listed_manifest(origin, key, length).await {
                    Err(RestoreError::Corrupt(_)) => continue,
                    result => result?,
                };
            let is_listed = |source: &PackPages| {
                session.lengths.get(&operation.format_pack_key(source))
                    == Some(&source.pack.length())
            };
            if PackPages::from_manifest(&manifest, &snapshot.origin).iter().all(is_listed) {
                let Manifest { geometry, template, .. } = manifest;
                return Ok(Some(FoundSnapshot { snapshot, size: geometry.size, template }));
            }
            tracing::warn!(key, "skipping a snapshot whose packs are incomplete");
        }
        Ok(None)
    }
}

impl Operation<'_> {
    /// Reads a manifest whose hash is known only from its key.
    async fn read_listed_manifest(
        &self,
        origin: SnapshotOrigin,
        key: &str,
        length: u64,
    ) -> Result<(SnapshotRef, Manifest), RestoreError> {
        if !(1..=MAX_MANIFEST_BYTES).contains(&length) {
            return Err(RestoreError::from_corruption(
                &origin,
                key,
                &format!("length is {length}"),
            ));
        }
        let target = ReadTarget {
            writer: origin.clone(),
            key: key.to_owned(),
            range: 0..length,
            output_bytes: length,
            work: CpuWork::Serialize(length),
        };
        let expected_key = key.to_owned();
        let decode = move |data: &[u8]| {
            let name = format!("/{}.manifest", hex::encode(hash_bytes(data)));
            ensure!(expected_key.ends_with(&name), "the manifest does not match its key");
            Ok(Manifest::decode(data).map(|manifest| (manifest.create_digest(data), manifest)))
        };
        let (decoded, _) = self.read_verified(target, decode).await?;
        let (digest, manifest) = decoded.map_err(|FormatError(cause)| {
            RestoreError::Incompatible(format!("manifest {key}: {cause}"))
        })?;
        Ok((SnapshotRef { origin, manifest: digest }, manifest))
    }
}
