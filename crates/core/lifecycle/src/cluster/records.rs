//! The map of session records.
//!
//! Most sessions have no VM, or one that just serves. Such a record is kept as one encoded allocation,
//! which takes less than half of the memory, and is decoded for each access. See `journal/replica-memory.md`.

use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::extension::StoredExtension;
use super::{Integrity, SavedSnapshot, Session, SessionSpec, StartFailure};
use crate::{
    Attempt, Epoch, HostId, LogIndex, ManifestDigest, SessionId, SnapshotId, SnapshotOrigin,
    SnapshotRef,
};

/// Holds the encoding of a typical record without growing.
const ENCODING_CAPACITY: usize = 256;

/// Every session's record, in ascending order of id. A clone takes constant time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct SessionRecords(OrdMap<SessionId, Record>);

#[derive(Clone, Debug, PartialEq, Eq)]
enum Record {
    Decoded(Arc<Session>),
    Encoded(Arc<SessionSpec>, EncodedBytes),
}

/// A record in format version 3.
#[derive(Serialize, Deserialize)]
pub(super) enum StoredRecord {
    Decoded(Arc<Session>, StoredExtension),
    /// A session that is in no index. Its bytes are copied to and from the snapshot.
    Unindexed(SessionId, Arc<SessionSpec>, EncodedBytes),
}

/// The encoding of [`EncodedFields`], and then that of the activated VM if there is one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct EncodedBytes(Arc<[u8]>);

impl Serialize for EncodedBytes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for EncodedBytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        postcard::from_bytes_exact::<EncodedFields<ManifestDigest>>(bytes)
            .map_err(de::Error::custom)?;
        Ok(Self(bytes.into()))
    }
}

/// A session, except for its id, its spec and its VMs. Part of format version 3.
#[derive(Serialize, Deserialize)]
struct EncodedFields<Manifest> {
    /// The first byte.
    is_unindexed: bool,
    epoch: Epoch,
    attempt: Attempt,
    idle_timeout: Option<Duration>,
    saved: Option<(SnapshotId, Manifest, i64, LogIndex, Integrity)>,
    last_host: Option<HostId>,
    was_activated: bool,
    has_lost_vm: bool,
    deleted_at_epoch: Option<Epoch>,
    rollback_count: u64,
    start_failure: Option<Box<StartFailure>>,
    alarm_epoch: Option<Epoch>,
    is_unverified: bool,
    first_epoch: Epoch,
    extension: StoredExtension,
}

impl Record {
    fn new(session: Session) -> Self {
        let get_own_origin = |id| SnapshotOrigin::Session { session: session.id.clone(), id };
        let is_settled = match session.activated {
            Some(_) => session.is_binding_confirmed(),
            None => session.starting.is_none(),
        };
        if !is_settled
            || !session.retired.is_empty()
            || session.saved().is_some_and(|it| it.snapshot.origin != get_own_origin(it.id))
        {
            return Self::Decoded(Arc::new(session));
        }
        let fields = EncodedFields {
            is_unindexed: session.is_unindexed(),
            epoch: session.epoch,
            attempt: session.attempt,
            idle_timeout: session.idle_timeout,
            saved: session.saved.as_deref().map(|saved| {
                let SavedSnapshot { id, snapshot, unix_millis, covered_index, integrity } = saved;
                (*id, &snapshot.manifest, *unix_millis, *covered_index, *integrity)
            }),
            last_host: session.last_host,
            was_activated: session.was_activated,
            has_lost_vm: session.has_lost_vm,
            deleted_at_epoch: session.deleted_at_epoch,
            rollback_count: session.rollback_count,
            start_failure: session.start_failure,
            alarm_epoch: session.alarm_epoch,
            is_unverified: session.is_unverified,
            first_epoch: session.first_epoch,
            extension: session.extension.into(),
        };
        let mut bytes = Vec::with_capacity(ENCODING_CAPACITY);
        postcard::to_extend(&fields, &mut bytes).expect("the fields have infallible serializers");
        if let Some(vm) = &session.activated {
            postcard::to_extend(vm, &mut bytes).expect("the fields have infallible serializers");
        }
        Self::Encoded(session.spec, EncodedBytes(bytes.into()))
    }

    fn to_stored(&self, id: &SessionId) -> StoredRecord {
        match self {
            Self::Encoded(spec, bytes) if bytes.0.first() == Some(&1) => {
                StoredRecord::Unindexed(id.clone(), spec.clone(), bytes.clone())
            }
            _ => {
                let session = self.decode(id);
                let extension = session.extension.clone().into();
                StoredRecord::Decoded(session, extension)
            }
        }
    }

    fn decode(&self, id: &SessionId) -> Arc<Session> {
        let (spec, bytes) = match self {
            Self::Decoded(session) => return session.clone(),
            Self::Encoded(spec, bytes) => (spec, bytes),
        };
        const VALIDITY: &str = "the bytes were encoded or checked by this process";
        let (fields, vm_bytes): (EncodedFields<ManifestDigest>, _) =
            postcard::take_from_bytes(&bytes.0).expect(VALIDITY);
        let activated =
            (!vm_bytes.is_empty()).then(|| postcard::from_bytes_exact(vm_bytes).expect(VALIDITY));
        let saved =
            fields.saved.map(|(saved_id, manifest, unix_millis, covered_index, integrity)| {
                let origin = SnapshotOrigin::Session { session: id.clone(), id: saved_id };
                let snapshot = SnapshotRef { origin, manifest };
                Arc::new(SavedSnapshot {
                    id: saved_id,
                    snapshot,
                    unix_millis,
                    covered_index,
                    integrity,
                })
            });
        Arc::new(Session {
            id: id.clone(),
            spec: spec.clone(),
            epoch: fields.epoch,
            attempt: fields.attempt,
            idle_timeout: fields.idle_timeout,
            saved,
            starting: None,
            activated,
            retired: Vec::new(),
            last_host: fields.last_host,
            was_activated: fields.was_activated,
            has_lost_vm: fields.has_lost_vm,
            deleted_at_epoch: fields.deleted_at_epoch,
            rollback_count: fields.rollback_count,
            start_failure: fields.start_failure,
            alarm_epoch: fields.alarm_epoch,
            is_unverified: fields.is_unverified,
            first_epoch: fields.first_epoch,
            extension: fields.extension.into(),
        })
    }
}

impl SessionRecords {
    pub(super) fn get(&self, id: &SessionId) -> Option<Arc<Session>> {
        self.0.get_key_value(id).map(|(id, record)| record.decode(id))
    }

    pub(super) fn insert(&mut self, session: Session) {
        self.0.insert(session.id.clone(), Record::new(session));
    }

    pub(super) fn insert_encoded(
        &mut self,
        id: SessionId,
        spec: Arc<SessionSpec>,
        bytes: EncodedBytes,
    ) {
        self.0.insert(id, Record::Encoded(spec, bytes));
    }

    pub(super) fn remove(&mut self, id: &SessionId) {
        self.0.remove(id);
    }

    pub(super) fn contains(&self, id: &SessionId) -> bool {
        self.0.contains_key(id)
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = &SessionId> {
        self.0.keys()
    }

    /// Like [`Self::list_after`], in the stored form.
    pub(super) fn list_stored_after(
        &self,
        cursor: Option<SessionId>,
    ) -> impl Iterator<Item = (&SessionId, StoredRecord)> {
        let start = cursor.map_or(Bound::Unbounded, Bound::Excluded);
        self.0.range((start, Bound::Unbounded)).map(|(id, record)| (id, record.to_stored(id)))
    }

    /// Returns the records after `cursor`, or all.
    pub(super) fn list_after(
        &self,
        cursor: Option<SessionId>,
    ) -> impl Iterator<Item = Arc<Session>> + use<'_> {
        let start = cursor.map_or(Bound::Unbounded, Bound::Excluded);
        self.0.range((start, Bound::Unbounded)).map(|(id, record)| record.decode(id))
    }
}
