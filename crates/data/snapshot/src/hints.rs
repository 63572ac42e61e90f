//! Small objects that are overwritten in place, and read only by a recovery without an archived log.
//!
//! A late PUT can bring back an earlier value, so a hint only ever adds to the other evidence. One that
//! is missing or unreadable changes nothing.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use sandplane_lifecycle::{RecordHint, SessionId, SnapshotOrigin, SnapshotRef};
use sandplane_runtime::StoreError;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::format::{decode_hashed_record, encode_hashed_record};
use crate::store::requests::Operation;
use crate::{SnapshotEngine, StallError};

pub(crate) const MAGIC: &[u8; 4] = b"SPHN";
/// The key and length of a session's latest manifest, and of its parent.
const SNAPSHOTS: &str = "snapshots";
/// A session's [`RecordHint`], from a replica.
const RECORDS: &str = "records";
/// The same, from a host of release e5be025f.
const ROLLBACKS: &str = "rollbacks";
const MAX_CONCURRENT_READS: usize = 128;
const MAX_READ_ATTEMPTS: usize = 4;

impl SnapshotEngine {
    /// Replaces the replicas' hint about a session.
    pub async fn write_record_hint(&self, hint: &RecordHint) -> Result<(), StallError> {
        let operation = Operation::new(&self.shared);
        operation.write_hint(RECORDS, hint.session.as_str(), hint).await
    }

    /// Returns the hint about each session, merged from those of the replicas and the hosts.
    pub async fn read_record_hints(&self) -> Result<Vec<RecordHint>, StallError> {
        let read_hints = |kind| self.read_hints::<RecordHint>(kind);
        let (records, rollbacks) = futures::try_join!(read_hints(RECORDS), read_hints(ROLLBACKS))?;
        let mut hints = BTreeMap::<SessionId, RecordHint>::new();
        for hint in records.into_iter().chain(rollbacks) {
            let entry = hints.entry(hint.session.clone());
            entry.and_modify(|it| it.merge_or_replace_hint(&hint)).or_insert(hint);
        }
        Ok(hints.into_values().collect())
    }

    /// Deletes the hints about `sessions`.
    pub async fn delete_hints(&self, sessions: &[SessionId]) -> Result<(), StallError> {
        let format_keys = |id: &SessionId| {
            [SNAPSHOTS, RECORDS, ROLLBACKS]
                .map(|kind| self.shared.keys.format_hint_key(kind, id.as_str()))
        };
        self.delete_keys(&sessions.iter().flat_map(format_keys).collect::<Vec<_>>()).await
    }

    async fn read_hints<T: DeserializeOwned>(&self, kind: &str) -> Result<Vec<T>, StallError> {
        let list_keys =
            async |prefix: String| Operation::new(&self.shared).list_objects(&prefix).await;
        let listings = self.shared.keys.format_hint_prefixes(kind).into_iter().map(list_keys);
        let listings = futures::future::try_join_all(listings).await?;
        let keys: Vec<_> = listings.into_iter().flat_map(|lengths| lengths.into_keys()).collect();
        let read_hint = async |key: String| Operation::new(&self.shared).read_hint(&key).await;
        let hints = stream::iter(keys).map(read_hint).buffered(MAX_CONCURRENT_READS);
        Ok(hints.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }
}

impl Operation<'_> {
    /// Names the manifest of `snapshot`, whose key no reader could guess if a listing omits it. That
    /// PUT can fail while this one succeeds, so it names `parent` too.
    pub(crate) async fn write_snapshot_hint(
        &self,
        snapshot: &SnapshotRef,
        parent: Option<&SnapshotRef>,
    ) -> Result<(), StallError> {
        let SnapshotOrigin::Session { session, .. } = &snapshot.origin else { return Ok(()) };
        let describe =
            |it: &SnapshotRef| (self.engine.keys.format_manifest_key(it), it.manifest.length);
        let manifests: Vec<_> = parent.into_iter().chain([snapshot]).map(describe).collect();
        self.write_hint(SNAPSHOTS, session.as_str(), &manifests).await
    }

    /// Returns the keys and lengths of the manifests that the hint about `session` names.
    pub(crate) async fn read_snapshot_hint(
        &self,
        session: &SessionId,
    ) -> Result<Vec<(String, u64)>, StallError> {
        let key = self.engine.keys.format_hint_key(SNAPSHOTS, session.as_str());
        Ok(self.read_hint(&key).await?.unwrap_or_default())
    }

    async fn write_hint(
        &self,
        kind: &str,
        name: &str,
        value: &impl Serialize,
    ) -> Result<(), StallError> {
        let key = self.engine.keys.format_hint_key(kind, name);
        let data = Bytes::from(encode_hashed_record(MAGIC, value));
        self.retry(&key, || self.put_hint(&key, data.clone())).await
    }

    /// Sends one PUT request. It bypasses the cache, whose entries never change.
    pub(crate) async fn put_hint(&self, key: &str, data: Bytes) -> Result<(), StoreError> {
        self.send(self.engine.store.put(key, data.clone())).await?;
        self.engine.stats.lock().uploaded_bytes += data.len() as u64;
        Ok(())
    }

    /// Returns `None` if the hint is missing, or if its reads keep failing while the marker is readable.
    pub(crate) async fn read_hint<T: DeserializeOwned>(
        &self,
        key: &str,
    ) -> Result<Option<T>, StallError> {
        let mut backoff = self.engine.create_backoff();
        for _ in 0..MAX_READ_ATTEMPTS {
            let cause = match self.send(self.engine.store.get(key, None)).await {
                Ok(data) => match decode_hashed_record(MAGIC, &data) {
                    Ok(value) => return Ok(Some(value)),
                    Err(error) => error.to_string(),
                },
                Err(StoreError::NotFound) => return Ok(None),
                Err(error) => error.to_string(),
            };
            self.wait_for_retry(&mut backoff, key, &cause).await?;
            // An outage takes none of the attempts.
            self.wait_for_marker(key).await?;
        }
        tracing::warn!(key, "the hint is unreadable, and is ignored");
        Ok(None)
    }
}
