//! Revoked keys and deleted tenants as the store records them, since a backup can be older than either.

use sandplane_lifecycle::{KeyHash, TenantName};

use crate::store::requests::Operation;
use crate::{SnapshotEngine, StallError};

/// These begin the names of the records, which are beside the counter floors.
const KEY_NAME_PREFIX: &str = "revoked-";
const TENANT_NAME_PREFIX: &str = "deleted-";

/// What an import must not bring back.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RemovalRecord {
    /// A revoked key.
    Key(KeyHash),
    /// A deleted tenant, with all of its keys.
    Tenant(TenantName),
}

impl RemovalRecord {
    /// Parses the part of an object's key after the restore prefix.
    fn parse_name(name: &str) -> Option<Self> {
        match name.strip_prefix(KEY_NAME_PREFIX) {
            Some(hash) => hash.parse().ok().map(Self::Key),
            None => name.strip_prefix(TENANT_NAME_PREFIX)?.parse().ok().map(Self::Tenant),
        }
    }
}

impl SnapshotEngine {
    /// Stores `record` for good.
    pub async fn write_removal_record(&self, record: &RemovalRecord) -> Result<(), StallError> {
        self.put_with_request_timeout(&self.format_removal_key(record), b"removed\n").await
    }

    /// Like [`Self::write_removal_record`], in a store that can lack the cluster's current marker.
    pub async fn copy_removal_record(&self, record: &RemovalRecord) -> Result<(), StallError> {
        Operation::new(&self.shared).write_flag_object(&self.format_removal_key(record)).await
    }

    fn format_removal_key(&self, record: &RemovalRecord) -> String {
        let prefix = self.shared.keys.format_restore_prefix();
        match record {
            RemovalRecord::Key(hash) => format!("{prefix}{KEY_NAME_PREFIX}{hash}"),
            RemovalRecord::Tenant(name) => format!("{prefix}{TENANT_NAME_PREFIX}{name}"),
        }
    }

    /// Returns every record that was written.
    pub async fn list_removal_records(&self) -> Result<Vec<RemovalRecord>, StallError> {
        let prefix = self.shared.keys.format_restore_prefix();
        let lengths = Operation::new(&self.shared).list_objects(&prefix).await?;
        let names = lengths.keys().filter_map(|key| key.strip_prefix(&prefix));
        Ok(names.filter_map(RemovalRecord::parse_name).collect())
    }
}
