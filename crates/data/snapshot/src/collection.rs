//! What the coordinator does in the store: writing tombstones, and collecting unreferenced objects.

use std::collections::BTreeSet;

use sandplane_lifecycle::{SessionId, SnapshotId, SnapshotRef};
use sandplane_testpoint::is_bug_planted;

use crate::store::requests::Operation;
use crate::{DeleteError, RestoreError, SnapshotEngine, StallError};

const MAX_KEYS_PER_DELETE: usize = 1000;

/// A pack, a manifest or the hint of an unreported snapshot of a session.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredObject {
    /// The object's key.
    pub key: String,
    /// The capture whose upload wrote the object.
    pub writer: SnapshotId,
}

impl SnapshotEngine {
    /// Lists the packs, manifests and hints of `session`, in key order. Other objects are omitted.
    pub async fn list_session_objects(
        &self,
        session: &SessionId,
    ) -> Result<Vec<StoredObject>, StallError> {
        let keys = &self.shared.keys;
        let prefix = keys.format_session_prefix(session);
        let lengths = Operation::new(&self.shared).list_objects(&prefix).await?;
        let parse_key = |key: String| {
            let writer = keys.parse_session_writer(&key)?;
            Some(StoredObject { key, writer })
        };
        Ok(lengths.into_keys().filter_map(parse_key).collect())
    }

    /// Returns the keys of `snapshot`'s manifest and packs, without those of its template.
    pub async fn read_references(
        &self,
        snapshot: &SnapshotRef,
    ) -> Result<BTreeSet<String>, RestoreError> {
        let keys = &self.shared.keys;
        let manifest = Operation::new(&self.shared).read_manifest(snapshot, None).await?;
        let mut references = BTreeSet::from([keys.format_manifest_key(snapshot)]);
        for entry in &manifest.packs {
            let writer = entry.resolve_writer(&snapshot.origin);
            if writer == snapshot.origin || !is_bug_planted("r16_references_omit_older_packs") {
                references.insert(keys.format_pack_key(&writer, &entry.pack.id));
            }
        }
        Ok(references)
    }

    /// Deletes objects that [`Self::list_session_objects`] returned. Missing ones are ignored.
    pub async fn delete_objects(&self, keys: &[String]) -> Result<(), DeleteError> {
        if let Some(key) =
            keys.iter().find(|it| self.shared.keys.parse_session_writer(it).is_none())
        {
            return Err(DeleteError::ForeignKey(key.clone()));
        }
        Ok(self.delete_keys(keys).await?)
    }

    pub(crate) async fn delete_keys(&self, keys: &[String]) -> Result<(), StallError> {
        let operation = Operation::new(&self.shared);
        for batch in keys.chunks(MAX_KEYS_PER_DELETE) {
            operation.retry(&batch[0], || operation.send(self.shared.store.delete(batch))).await?;
        }
        Ok(())
    }
}
