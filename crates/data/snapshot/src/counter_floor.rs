//! The objects that record how far each restore from a backup raised the cluster's counters. A backup
//! does not know the restores that followed it.

use std::collections::BTreeSet;

use crate::region_records::{REGION_NAME_PREFIX, RegionRecordKey};
use crate::store::requests::Operation;
use crate::{SnapshotEngine, StallError};

impl SnapshotEngine {
    /// Returns every floor that was written.
    pub async fn list_counter_floors(&self) -> Result<BTreeSet<u64>, StallError> {
        Ok(self.list_restore_records().await?.0)
    }

    /// Returns every floor that was written, and the key of the latest record of the cluster's region.
    pub async fn list_restore_records(
        &self,
    ) -> Result<(BTreeSet<u64>, Option<RegionRecordKey>), StallError> {
        let prefix = self.shared.keys.format_restore_prefix();
        let lengths = Operation::new(&self.shared).list_objects(&prefix).await?;
        let floors = lengths.keys().filter_map(|key| key.strip_prefix(&prefix)?.parse().ok());
        let region_prefix = format!("{prefix}{REGION_NAME_PREFIX}");
        let region_key = lengths.keys().rfind(|key| key.starts_with(&region_prefix));
        Ok((floors.collect(), region_key.cloned().map(RegionRecordKey)))
    }

    /// Records `floor`. No counter may be raised to it before this returns.
    pub async fn write_counter_floor(&self, floor: u64) -> Result<(), StallError> {
        let key = format!("{}{floor}", self.shared.keys.format_restore_prefix());
        Operation::new(&self.shared).put_in_cluster_store(&key, b"restored\n").await
    }
}
