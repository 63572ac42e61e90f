//! Small objects that are overwritten in place, and read only after the log has gone back.
//!
//! A late PUT can bring back an earlier value, so a hint only ever adds to the other evidence. One that
//! is missing or unreadable changes nothing.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use sandplane_lifecycle::{HostId, RecordHint, SessionId, SnapshotOrigin, SnapshotRef, VmId};
use sandplane_runtime::StoreError;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::format::{decode_hashed_record, encode_hashed_record};
use crate::store::requests::Operation;
use crate::{SnapshotEngine, StallError};

const MAGIC: &[u8; 4] = b"SPHN";
/// A host's [`StartHint`].
const STARTS: &str = "starts";
/// The key and length of a session's latest manifest, and of its parent.
const SNAPSHOTS: &str = "snapshots";
/// A session's [`RecordHint`].
const RECORDS: &str = "records";
/// The [`RecordHint`] that precedes the first run and the manifests of a rollback's VM. With its own
/// key, a host's PUT cannot replace a replica's later value.
const ROLLBACKS: &str = "rollbacks";
const MAX_CONCURRENT_READS: usize = 128;
const MAX_READ_ATTEMPTS: usize = 4;
const ROLLBACK_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The VMs that one update of a host's assignments has started or activated.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartHint {
    /// The VMs that the host was told to restore.
    pub started_vms: Vec<(SessionId, VmId)>,
    /// The restored VMs that it was told to run.
    pub activated_vms: Vec<(SessionId, VmId)>,
}

impl SnapshotEngine {
    /// Replaces the hint about the VMs of `host`.
    pub async fn write_start_hint(
        &self,
        host: &HostId,
        hint: &StartHint,
    ) -> Result<(), StallError> {
        Operation::new(&self.shared).write_hint_to_cluster_store(STARTS, host.as_str(), hint).await
    }

    /// Returns every host's [`Self::write_start_hint`].
    pub async fn read_start_hints(&self) -> Result<Vec<StartHint>, StallError> {
        self.read_hints(STARTS).await
    }

    /// Replaces the hint about the record of a session.
    pub async fn write_record_hint(&self, hint: &RecordHint) -> Result<(), StallError> {
        let operation = Operation::new(&self.shared);
        operation.write_hint_to_cluster_store(RECORDS, hint.session.as_str(), hint).await
    }

    /// Adds `hint` to the stored one, which can be later if the log has gone back.
    pub async fn merge_record_hint(&self, mut hint: RecordHint) -> Result<(), StallError> {
        let key = self.shared.keys.format_hint_key(RECORDS, hint.session.as_str());
        let stored = Operation::new(&self.shared).read_hint::<RecordHint>(&key).await?;
        stored.iter().for_each(|stored| hint.merge_hint(stored));
        if stored.as_ref() == Some(&hint) { Ok(()) } else { self.write_record_hint(&hint).await }
    }

    /// Returns once the cluster's store has the rollback of `hint`. It has no timeout. A replica's
    /// [`Self::write_record_hint`] counts too, because this host may be unable to write.
    pub async fn store_rollback_hint(&self, hint: &RecordHint) {
        let key = self.shared.keys.format_hint_key(RECORDS, hint.session.as_str());
        let write = async {
            loop {
                let operation = Operation::new(&self.shared);
                let attempt = async {
                    operation.wait_for_marker(&key).await?;
                    operation.merge_rollback_hint(hint.clone()).await
                };
                let Err(error) = attempt.await else { return };
                tracing::warn!(session = %hint.session, %error, "cannot store the rollback hint; retrying");
                self.shared.runtime.sleep(ROLLBACK_RETRY_DELAY).await;
            }
        };
        let poll = async {
            loop {
                self.shared.runtime.sleep(ROLLBACK_RETRY_DELAY).await;
                let stored = Operation::new(&self.shared).read_hint::<RecordHint>(&key).await;
                if stored.ok().flatten().is_some_and(|it| it.has_rollback_of(hint)) {
                    return;
                }
            }
        };
        futures::future::select(pin!(write), pin!(poll)).await;
    }

    /// Returns every session's [`Self::write_record_hint`], merged with the
    /// [`rollback_hint`](crate::UploadOptions::rollback_hint) of its uploads.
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

    /// Adds `hint` to the stored one. Each attempt reads first, because an upload can outlast a restore,
    /// after which another host may have stored a later rollback.
    pub(crate) async fn merge_rollback_hint(&self, mut hint: RecordHint) -> Result<(), StallError> {
        let key = self.engine.keys.format_hint_key(ROLLBACKS, hint.session.as_str());
        let mut backoff = self.engine.create_backoff();
        loop {
            let stored = self.read_hint::<RecordHint>(&key).await?;
            stored.iter().for_each(|stored| hint.merge_or_replace_hint(stored));
            if stored.as_ref() == Some(&hint) {
                return Ok(());
            }
            match self.put_hint(&key, encode_hashed_record(MAGIC, &hint).into()).await {
                Ok(()) => return Ok(()),
                Err(error) => self.wait_for_retry(&mut backoff, &key, &error.to_string()).await?,
            }
        }
    }

    /// Returns the keys and lengths of the manifests that the hint about `session` names.
    pub(crate) async fn read_snapshot_hint(
        &self,
        session: &SessionId,
    ) -> Result<Vec<(String, u64)>, StallError> {
        let key = self.engine.keys.format_hint_key(SNAPSHOTS, session.as_str());
        Ok(self.read_hint(&key).await?.unwrap_or_default())
    }

    /// Writes nothing to a store that lacks the cluster's marker.
    async fn write_hint_to_cluster_store(
        &self,
        kind: &str,
        name: &str,
        value: &impl Serialize,
    ) -> Result<(), StallError> {
        self.wait_for_marker(name).await?;
        self.write_hint(kind, name, value).await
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
    async fn put_hint(&self, key: &str, data: Bytes) -> Result<(), StoreError> {
        self.send(self.engine.store.put(key, data.clone())).await?;
        self.engine.stats.lock().uploaded_bytes += data.len() as u64;
        Ok(())
    }

    /// Returns `None` if the hint is missing, or if its reads keep failing while the marker is readable.
    async fn read_hint<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>, StallError> {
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
