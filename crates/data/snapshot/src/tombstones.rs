//! The objects that record deletes. They outlast a session's record and any backup.
//!
//! The tombstone of an unacknowledged delete can arrive after a restore has undone that delete. So a
//! restored cluster adds a *note* with its counter floor to each delete and to each session that it
//! continues, and the higher floor decides.

use std::time::Duration;

use sandplane_lifecycle::SessionId;
use sandplane_runtime::StoreError;

use crate::marker::MISSING_MARKER;
use crate::store::requests::Operation;
use crate::{SnapshotEngine, StallError};

const TOMBSTONE: &[u8] = b"deleted\n";
const NOTE: &[u8] = b"note\n";
const DELETED_NOTE: &str = "deleted";
const LIVE_NOTE: &str = "live";
/// Limits each request of a write, because a client waits for it. One limit on the whole write would
/// fail every attempt on a slow store.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// What a listing shows of a session's tombstone and notes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TombstoneFloors {
    /// The highest counter floor under which it was deleted. A tombstone alone counts as 0.
    pub(crate) deleted: Option<u64>,
    /// The highest counter floor under which it was continued.
    pub(crate) live: u64,
}

impl TombstoneFloors {
    /// Parses the last segment of a tombstone's or note's key.
    pub(crate) fn parse_name(name: &str) -> Option<(SessionId, Self)> {
        let (id, note) = name.split_once('@').unwrap_or((name, "deleted-0"));
        let (kind, floor) = note.split_once('-')?;
        let floors = match (kind, floor.parse().ok()?) {
            (DELETED_NOTE, floor) => Self { deleted: Some(floor), live: 0 },
            (LIVE_NOTE, live) => Self { deleted: None, live },
            _ => return None,
        };
        Some((id.parse().ok()?, floors))
    }

    pub(crate) fn merge(&mut self, other: Self) {
        *self = Self { deleted: self.deleted.max(other.deleted), live: self.live.max(other.live) };
    }
}

impl SnapshotEngine {
    /// Writes the object that keeps the deleted `session` from returning, and its id from being used
    /// again. `counter_floor` is the cluster's.
    pub async fn write_tombstone(
        &self,
        session: &SessionId,
        counter_floor: u64,
    ) -> Result<(), StallError> {
        let key = self.shared.keys.format_tombstone_key(session);
        let write_note = async {
            match counter_floor {
                0 => Ok(()),
                floor => self.write_note(session, DELETED_NOTE, floor).await,
            }
        };
        futures::try_join!(self.put_with_request_timeout(&key, TOMBSTONE), write_note).map(drop)
    }

    /// Records that `session` exists under `counter_floor`, which voids the deletes under lower ones.
    pub async fn write_live_note(
        &self,
        session: &SessionId,
        counter_floor: u64,
    ) -> Result<(), StallError> {
        self.write_note(session, LIVE_NOTE, counter_floor).await
    }

    async fn write_note(
        &self,
        session: &SessionId,
        note: &str,
        floor: u64,
    ) -> Result<(), StallError> {
        let key = self.shared.keys.format_note_key(session, note, floor);
        self.put_with_request_timeout(&key, NOTE).await
    }

    pub(crate) async fn put_with_request_timeout(
        &self,
        key: &str,
        data: &[u8],
    ) -> Result<(), StallError> {
        let operation = Operation::new(&self.shared);
        if operation.put_between_marker_reads(key, data, Some(REQUEST_TIMEOUT)).await? {
            return Ok(());
        }
        let (key, cause) = (key.to_owned(), MISSING_MARKER.to_owned());
        Err(StallError { timeout: REQUEST_TIMEOUT, key, cause })
    }

    /// Returns the sessions that have a tombstone and for which `is_selected` holds.
    pub async fn list_tombstones(
        &self,
        is_selected: impl Fn(&SessionId) -> bool,
    ) -> Result<Vec<SessionId>, StallError> {
        let mut ids = Vec::new();
        for [_, root] in self.shared.keys.format_session_roots() {
            let keys = Operation::new(&self.shared).list_objects(&root).await?.into_keys();
            // The name of a note is no valid id.
            let listed_ids = keys.filter_map(|key| key.strip_prefix(&root)?.parse().ok());
            ids.extend(listed_ids.filter(&is_selected));
        }
        Ok(ids)
    }

    /// Like [`Self::has_tombstone`], and retries failed requests until they stall.
    pub async fn find_tombstone(&self, session: &SessionId) -> Result<bool, StallError> {
        let key = self.shared.keys.format_tombstone_key(session);
        Operation::new(&self.shared).retry(&key, || self.has_tombstone(session)).await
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
