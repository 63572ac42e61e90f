//! The objects that record named snapshots and forks for a recovery without an archived log.
//!
//! A key is `SUBJECT-FLOOR-INDEX-HASH`, where the subject is `fork` or the hash of a name. A deletion has `deleted`
//! for its hash. None is overwritten, so a late PUT cannot replace a name's later record.

use sandplane_lifecycle::{CatalogRecord, LogIndex, SnapshotName};

use crate::format::{encode_hashed_record, hash_bytes};
use crate::hints::MAGIC;
use crate::store::requests::Operation;
use crate::{SnapshotEngine, StallError};

const FORK_SUBJECT: &str = "fork";
const DELETION_SUFFIX: &str = "deleted";

/// A listed record.
#[derive(Clone, Debug)]
pub struct CatalogRecordKey {
    key: String,
    subject: String,
    /// Its [`CatalogRecord::counter_floor`].
    pub counter_floor: u64,
    /// Its [`CatalogRecord::index`].
    pub index: LogIndex,
    /// Its [`CatalogRecord::is_deletion`].
    pub is_deletion: bool,
}

/// The records in the store.
#[derive(Debug, Default)]
pub struct CatalogListing {
    /// The latest of each name.
    pub names: Vec<CatalogRecordKey>,
    /// The other records of names.
    pub superseded: Vec<CatalogRecordKey>,
    /// The records of forks.
    pub forks: Vec<CatalogRecordKey>,
}

fn parse_key(key: &str) -> Option<CatalogRecordKey> {
    let fields = Vec::from_iter(key.rsplit('/').next()?.split('-'));
    let [subject, counter_floor, index, suffix] = fields.try_into().ok()?;
    let (counter_floor, index) = (counter_floor.parse().ok()?, LogIndex(index.parse().ok()?));
    Some(CatalogRecordKey {
        key: key.to_owned(),
        subject: subject.to_owned(),
        counter_floor,
        index,
        is_deletion: suffix == DELETION_SUFFIX,
    })
}

fn format_subject(name: &SnapshotName) -> String {
    hex::encode(hash_bytes(name.as_str().as_bytes()))
}

impl SnapshotEngine {
    /// Stores `record`, whose state must be archived.
    pub async fn write_catalog_record(&self, record: &CatalogRecord) -> Result<(), StallError> {
        let subject = record.name.as_ref().map_or(FORK_SUBJECT.to_owned(), format_subject);
        let (prefix, data) =
            (self.shared.keys.format_catalog_prefix(), encode_hashed_record(MAGIC, record));
        let (floor, index) = (record.counter_floor, record.index.0);
        let hash = if record.is_deletion() {
            DELETION_SUFFIX.to_owned()
        } else {
            hex::encode(hash_bytes(&data))
        };
        let key = format!("{prefix}{subject}-{floor:020}-{index:020}-{hash}");
        self.put_with_request_timeout(&key, &data).await
    }

    /// Returns whether the latest record of `name` has a snapshot.
    pub async fn has_snapshot_record(&self, name: &SnapshotName) -> Result<bool, StallError> {
        let prefix = self.shared.keys.format_catalog_prefix() + &format_subject(name);
        let keys = Operation::new(&self.shared).list_objects(&prefix).await?;
        Ok(keys.keys().rev().find_map(|key| parse_key(key)).is_some_and(|key| !key.is_deletion))
    }

    /// Lists the records.
    pub async fn list_catalog_records(&self) -> Result<CatalogListing, StallError> {
        let prefix = self.shared.keys.format_catalog_prefix();
        let keys = Operation::new(&self.shared).list_objects(&prefix).await?;
        let mut listing = CatalogListing::default();
        for key in keys.keys().rev().filter_map(|key| parse_key(key)) {
            if key.subject == FORK_SUBJECT {
                listing.forks.push(key);
            } else if listing.names.last().is_some_and(|later| later.subject == key.subject) {
                listing.superseded.push(key);
            } else {
                listing.names.push(key);
            }
        }
        Ok(listing)
    }

    /// Returns `None` if the record is missing or damaged.
    pub async fn read_catalog_record(
        &self,
        key: &CatalogRecordKey,
    ) -> Result<Option<CatalogRecord>, StallError> {
        Operation::new(&self.shared).read_hint(&key.key).await
    }

    /// Deletes listed records.
    pub async fn delete_catalog_records(
        &self,
        keys: Vec<CatalogRecordKey>,
    ) -> Result<(), StallError> {
        self.delete_keys(&Vec::from_iter(keys.into_iter().map(|it| it.key))).await
    }
}
