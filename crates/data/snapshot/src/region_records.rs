//! The cluster's region as the store records it, since a backup can be older than any cell's addition.

use sandplane_lifecycle::{ClusterId, Region};
use sandplane_runtime::StoreError;

use crate::format::{decode_hashed_record, encode_hashed_record};
use crate::store::requests::Operation;
use crate::{SnapshotEngine, StallError};

const REGION_MAGIC: &[u8; 4] = b"SPRG";
/// Begins the name of a record, which is beside the counter floors.
pub(crate) const REGION_NAME_PREFIX: &str = "region-";

/// The key of a record. A later record has a greater key.
#[derive(Debug)]
pub struct RegionRecordKey(pub(crate) String);

impl SnapshotEngine {
    /// Records that the cluster belongs to the region `id`, of which it knows the cells in `region`.
    pub async fn write_region_record(
        &self,
        id: &ClusterId,
        region: &Region,
    ) -> Result<(), StallError> {
        let prefix = self.shared.keys.format_restore_prefix();
        let (cell_count, version) = (region.members.len(), region.version.0);
        let key = format!("{prefix}{REGION_NAME_PREFIX}{cell_count:03}-{version:020}");
        self.put_with_request_timeout(&key, &encode_hashed_record(REGION_MAGIC, &(id, region)))
            .await
    }

    /// Returns the arguments of the [`Self::write_region_record`] that wrote `key`.
    pub async fn read_region_record(
        &self,
        RegionRecordKey(key): &RegionRecordKey,
    ) -> Result<(ClusterId, Region), StallError> {
        let operation = Operation::new(&self.shared);
        let read_record = async || {
            let data = operation.send(self.shared.store.get(key, None)).await?;
            decode_hashed_record(REGION_MAGIC, &data)
                .map_err(|error| StoreError::Failed(error.to_string()))
        };
        operation.retry(key, read_record).await
    }
}
