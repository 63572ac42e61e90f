//! The hints that make unreported snapshots available to a rollback (R23).
//!
//! Each is an object of its snapshot. So a late PUT hides no later snapshot, and the collector deletes it.

use std::collections::BTreeSet;

use bytes::Bytes;
use sandplane_lifecycle::{SessionId, SnapshotId, UnreportedSnapshot};
use sandplane_runtime::StoreError;

use crate::format::keys::parse_writer;
use crate::format::{decode_hashed_record, encode_hashed_record};
use crate::hints::MAGIC;
use crate::store::requests::Operation;
use crate::{RestoreError, SnapshotEngine, StallError};

/// A hint is damaged if this many answers cannot be decoded.
const MAX_DAMAGED_READS: usize = 5;

/// Returns the hint in the object `data`, unless that is damaged.
pub fn decode_unreported_hint(data: &[u8]) -> Option<UnreportedSnapshot> {
    decode_hashed_record(MAGIC, data).ok()
}

impl SnapshotEngine {
    /// Stores `hint` beside the objects of its snapshot.
    pub async fn write_unreported_hint(&self, hint: &UnreportedSnapshot) -> Result<(), StallError> {
        let operation = Operation::new(&self.shared);
        let key = self.shared.keys.format_unreported_hint_key(&hint.snapshot.origin);
        let data = Bytes::from(encode_hashed_record(MAGIC, hint));
        operation.retry(&key, || operation.put_hint(&key, data.clone())).await
    }

    /// Returns the hint of the newest snapshot of `session` after `saved_id` that passes `is_eligible`, and whose
    /// objects after `saved_id` are stored. A copy of the bucket can have a hint without them.
    pub async fn find_unreported_snapshot(
        &self,
        session: &SessionId,
        saved_id: Option<SnapshotId>,
        is_eligible: impl Fn(&UnreportedSnapshot) -> bool,
    ) -> Result<Option<UnreportedSnapshot>, RestoreError> {
        let (operation, keys) = (Operation::new(&self.shared), &self.shared.keys);
        let prefix = keys.format_session_prefix(session);
        let lengths = operation.list_objects(&prefix).await?;
        let hint_keys: BTreeSet<_> = (lengths.keys())
            .filter_map(|key| Some((keys.parse_unreported_hint_key(key)?, key)))
            .filter(|(id, _)| Some(*id) > saved_id)
            .collect();
        let is_missing = |key: &String| {
            key.starts_with(&prefix) && parse_writer(key) > saved_id && !lengths.contains_key(key)
        };
        for (_, key) in hint_keys.into_iter().rev() {
            let Some(hint) = operation.read_unreported_hint(key).await?.filter(&is_eligible) else {
                continue;
            };
            match self.read_references(&hint.snapshot).await {
                Ok(references) if !references.iter().any(is_missing) => return Ok(Some(hint)),
                Ok(_) | Err(RestoreError::Corrupt(_) | RestoreError::Incompatible(_)) => {
                    tracing::warn!(key, "the unreported snapshot is incomplete, and is ignored");
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }
}

impl Operation<'_> {
    /// Returns `None` if the hint is missing or damaged. Failed requests are no evidence of either.
    async fn read_unreported_hint(
        &self,
        key: &str,
    ) -> Result<Option<UnreportedSnapshot>, StallError> {
        let read = async || match self.send(self.engine.store.get(key, None)).await {
            Err(StoreError::NotFound) => Ok(None),
            result => result.map(Some),
        };
        for _ in 0..MAX_DAMAGED_READS {
            let Some(data) = self.retry(key, read).await? else { return Ok(None) };
            if let Some(hint) = decode_unreported_hint(&data) {
                return Ok(Some(hint));
            }
        }
        tracing::warn!(key, "the hint is damaged, and is ignored");
        Ok(None)
    }
}
