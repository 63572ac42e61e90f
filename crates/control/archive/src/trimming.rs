//! Deleting what the retained bases do not need.

use futures::TryFutureExt;

use crate::keys::parse_sequence;
use crate::{Archive, ArchiveEnd, ArchiveError};

const MAX_KEYS_PER_DELETE: usize = 1000;

impl Archive {
    /// Deletes the bases and segments before the older base of `end`.
    ///
    /// The bases are deleted first. So a writer that still finds its base has recreated no deleted segment.
    pub async fn trim(&self, end: &ArchiveEnd) -> Result<(), ArchiveError> {
        let first_sequence = end.get_first_retained_sequence();
        for prefix in [
            self.keys.format_base_prefix(),
            self.keys.format_segment_prefix(),
            self.keys.format_copy_prefix(),
        ] {
            let mut keys = self.list_keys(&prefix).await?;
            keys.retain(|key| {
                parse_sequence(key).is_some_and(|sequence| sequence < first_sequence)
            });
            for keys in keys.chunks(MAX_KEYS_PER_DELETE) {
                self.send_with_retries(|| self.store.delete(keys).err_into()).await?;
            }
        }
        Ok(())
    }
}
