//! The objects that record deletes. They outlast a session's record and any backup.

use sandplane_lifecycle::SessionId;
use sandplane_runtime::StoreError;

use crate::store::requests::Operation;
use crate::{SnapshotEngine, StallError};

const TOMBSTONE: &[u8] = b"deleted\n";

impl SnapshotEngine {
    /// Writes the object that keeps the deleted `session` from returning, and its id from being used
    /// again.
    pub async fn write_tombstone(&self, session: &SessionId) -> Result<(), StallError> {
        let key = self.shared.keys.format_tombstone_key(session);
        Operation::new(&self.shared).put_in_cluster_store(&key, TOMBSTONE).await
    }

    /// Returns whether `session` has a tombstone. Sends one request, without retries.
    pub async fn has_tombstone(&self, session: &SessionId) -> Result<bool, StoreError> {
        let key = self.shared.keys.format_tombstone_key(session);
        match Operation::new(&self.shared).send(self.shared.store.get(&key, None)).await {
            Ok(data) if data == TOMBSTONE => Ok(true),
            // A gateway can answer any request with a page of its own.
            Ok(data) => Err(StoreError::Failed(format!(
                "the {} bytes that were read from {key} are not a tombstone",
                data.len()
            ))),
            Err(StoreError::NotFound) => Ok(false),
            Err(error) => Err(error),
        }
    }
}
