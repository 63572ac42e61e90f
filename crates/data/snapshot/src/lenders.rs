//! The objects that mark the sessions whose packs others may need.
//!
//! Only a cluster that was recovered without its whole archived log reads them, because it may have lost
//! the record of a fork.

use sandplane_lifecycle::SessionId;

use crate::store::requests::Operation;
use crate::{SnapshotEngine, StallError};

impl SnapshotEngine {
    /// Records for good that a named snapshot or a fork of `session` may exist.
    pub async fn mark_lender(&self, session: &SessionId) -> Result<(), StallError> {
        let key = self.shared.keys.format_lender_key(session);
        self.put_with_request_timeout(&key, b"lender\n").await
    }

    /// Returns whether [`Self::mark_lender`] has marked `session`.
    pub async fn is_marked_as_lender(&self, session: &SessionId) -> Result<bool, StallError> {
        let key = self.shared.keys.format_lender_key(session);
        Ok(!Operation::new(&self.shared).list_objects(&key).await?.is_empty())
    }
}
