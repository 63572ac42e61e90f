//! The objects that record how far each restore from a backup raised the cluster's counters. A backup
//! does not know the restores that followed it.

use std::collections::BTreeSet;

use crate::store::requests::Operation;
use crate::{SnapshotEngine, StallError};

impl SnapshotEngine {
    /// Returns every floor that was written.
    pub async fn list_counter_floors(&self) -> Result<BTreeSet<u64>, StallError> {
        let prefix = self.shared.keys.format_restore_prefix();
        let lengths = Operation::new(&self.shared).list_objects(&prefix).await?;
        let floors = lengths.keys().filter_map(|key| key.strip_prefix(&prefix)?.parse().ok());
        Ok(floors.collect())
    }

    /// Records `floor`. No counter may be raised to it before this returns.
    pub async fn write_counter_floor(&self, floor: u64) -> Result<(), StallError> {
        let key = format!("{}{floor}", self.shared.keys.format_restore_prefix());
        Operation::new(&self.shared).put_in_cluster_store(&key, b"restored\n").await
    }
}
