//! The map of session records.
//!
//! Most sessions have no VM, or one that just serves. Such a record is kept as one encoded allocation,
//! which takes less than half of the memory, and is decoded for each access. See `journal/replica-memory.md`.

use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use sandplane_encoding::{Numbered, decode};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::ActivatedVm;
use super::fields::SessionExtension;
use super::shared_policies::{PolicyEncoder, PolicyIndexes};
use crate::{
    Attempt, Epoch, HostId, Integrity, LogIndex, ManifestDigest, SavedSnapshot, Session, SessionId,
    SessionSpec, SessionState, SnapshotId, SnapshotOrigin, SnapshotRef, StartFailure,
};

/// Holds the encoding of a typical record without growing.
const ENCODING_CAPACITY: usize = 256;

// The values of the first byte of `EncodedBytes`.
const NOT_IDLE: u8 = 0;
/// An idle session that is in no index.
const UNINDEXED: u8 = 1;
/// Likewise, with another session's snapshot. An image has it only from rules version 6 on.
const UNINDEXED_CHILD: u8 = 2;
const INDEXED_IDLE: u8 = 3;

/// Every session's record, in ascending order of id. A clone takes constant time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct SessionRecords(OrdMap<SessionId, Record>);

#[derive(Clone, Debug, PartialEq, Eq)]
enum Record {
    Decoded(Arc<Session>),
    Encoded(Arc<SessionSpec>, EncodedBytes),
}

/// A record in an image of the state.
#[derive(Numbered)]
pub(crate) enum StoredRecord {
    #[tag(1)]
    Decoded(Arc<Session>),
    /// A session that is in no index. Its bytes are copied to and from the snapshot.
    #[tag(2)]
    Unindexed(SessionId, Arc<SessionSpec>, EncodedBytes),
    /// A session with a large network policy, from rules version 6 on.
    #[tag(3)]
    SharingPolicies(Arc<Session>, PolicyIndexes),
}

/// Converts the records of one image, in their order.
pub(crate) struct RecordEncoder {
    has_version6_rules: bool,
    policies: PolicyEncoder,
}

impl RecordEncoder {
    pub(crate) fn new(has_version6_rules: bool) -> Self {
        Self { has_version6_rules, policies: PolicyEncoder::default() }
    }

    fn encode_record(&mut self, id: &SessionId, record: &Record) -> StoredRecord {
        match record {
            Record::Encoded(spec, bytes)
                if bytes.0[0] == UNINDEXED || (self.has_version6_rules && bytes.is_unindexed()) =>
            {
                StoredRecord::Unindexed(id.clone(), spec.clone(), bytes.clone())
            }
            Record::Decoded(session) if self.has_version6_rules && session.has_large_policy() => {
                let mut session = Session::clone(session);
                let indexes = self.policies.remove_known_policies(&mut session);
                StoredRecord::SharingPolicies(Arc::new(session), indexes)
            }
            _ => StoredRecord::Decoded(record.decode(id)),
        }
    }
}

/// One byte such as [`UNINDEXED`], and then the encoding of [`EncodedFields`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct EncodedBytes(Arc<[u8]>);

impl Serialize for EncodedBytes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for EncodedBytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        let (_, fields) = decode::<(u8, EncodedFields)>(bytes).map_err(de::Error::custom)?;
        // Release 0cb8704b took an idle session with an expiry for unindexed.
        if fields.extension.is_some_and(|extension| extension.expiry.has_policy()) {
            return Ok(Self([&[INDEXED_IDLE], &bytes[1..]].concat().into()));
        }
        Ok(Self(bytes.into()))
    }
}

impl EncodedBytes {
    pub(crate) fn is_unindexed(&self) -> bool {
        matches!(self.0[0], UNINDEXED | UNINDEXED_CHILD)
    }

    pub(crate) fn decode_session(self, id: &SessionId, spec: Arc<SessionSpec>) -> Session {
        Arc::unwrap_or_clone(Record::Encoded(spec, self).decode(id))
    }
}

/// A session, except for its id, its spec, and its starting and retired VMs.
#[derive(Numbered)]
struct EncodedFields {
    #[tag(1)]
    epoch: Epoch,
    #[tag(2)]
    attempt: Attempt,
    #[tag(3)]
    idle_timeout: Option<Duration>,
    #[tag(4)]
    saved: Option<EncodedSnapshot>,
    #[tag(5)]
    last_host: Option<HostId>,
    #[tag(6)]
    was_activated: bool,
    #[tag(7)]
    has_lost_vm: bool,
    #[tag(8)]
    deleted_at_epoch: Option<Epoch>,
    #[tag(9)]
    rollback_count: u64,
    #[tag(10)]
    start_failure: Option<Box<StartFailure>>,
    #[tag(11)]
    alarm_epoch: Option<Epoch>,
    #[tag(12)]
    is_unverified: bool,
    #[tag(13)]
    first_epoch: Epoch,
    #[tag(14)]
    activated: Option<Box<ActivatedVm>>,
    #[tag(15)]
    extension: Option<Arc<SessionExtension>>,
}

/// A [`SavedSnapshot`].
#[derive(PartialEq, Numbered)]
struct EncodedSnapshot {
    #[tag(1, required)]
    id: SnapshotId,
    #[tag(2, required)]
    manifest: ManifestDigest,
    #[tag(3)]
    unix_millis: i64,
    #[tag(4)]
    covered_index: LogIndex,
    #[tag(5)]
    integrity: Integrity,
    /// `None` for the session's own snapshot with `id`.
    #[tag(6)]
    origin: Option<SnapshotOrigin>,
}

impl Record {
    fn new(session: Session) -> Self {
        let get_own_origin = |id| SnapshotOrigin::Session { session: session.id.clone(), id };
        let is_settled = match session.activated {
            Some(_) => session.is_binding_confirmed(),
            None => session.starting.is_none(),
        };
        if !is_settled || !session.retired.is_empty() || session.has_large_policy() {
            return Self::Decoded(Arc::new(session));
        }
        let saved = session.saved().filter(|it| it.snapshot.origin != get_own_origin(it.id));
        let origin = saved.map(|saved| saved.snapshot.origin.clone());
        let kind = match session.is_unindexed() {
            true if origin.is_some() => UNINDEXED_CHILD,
            true => UNINDEXED,
            false if session.state() == SessionState::Idle => INDEXED_IDLE,
            false => NOT_IDLE,
        };
        let fields = EncodedFields {
            epoch: session.epoch,
            attempt: session.attempt,
            idle_timeout: session.idle_timeout,
            saved: session.saved.map(|saved| {
                let SavedSnapshot { id, snapshot, unix_millis, covered_index, integrity } =
                    Arc::unwrap_or_clone(saved);
                let manifest = snapshot.manifest;
                EncodedSnapshot { id, manifest, unix_millis, covered_index, integrity, origin }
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
            activated: session.activated,
            extension: session.extension,
        };
        let mut bytes = Vec::with_capacity(ENCODING_CAPACITY);
        postcard::to_extend(&(kind, fields), &mut bytes)
            .expect("the fields have infallible serializers");
        Self::Encoded(session.spec, EncodedBytes(bytes.into()))
    }

    fn is_idle(&self) -> bool {
        match self {
            Self::Decoded(session) => session.state() == SessionState::Idle,
            Self::Encoded(_, bytes) => bytes.0[0] != NOT_IDLE,
        }
    }

    fn decode(&self, id: &SessionId) -> Arc<Session> {
        let (spec, bytes) = match self {
            Self::Decoded(session) => return session.clone(),
            Self::Encoded(spec, bytes) => (spec, bytes),
        };
        let (_, fields): (u8, EncodedFields) =
            decode(&bytes.0).expect("the bytes were encoded or checked by this process");
        let saved = fields.saved.map(|saved| {
            let origin = (saved.origin)
                .unwrap_or_else(|| SnapshotOrigin::Session { session: id.clone(), id: saved.id });
            let EncodedSnapshot { id, manifest, unix_millis, covered_index, integrity, .. } = saved;
            let snapshot = SnapshotRef { origin, manifest };
            Arc::new(SavedSnapshot { id, snapshot, unix_millis, covered_index, integrity })
        });
        Arc::new(Session {
            id: id.clone(),
            spec: spec.clone(),
            epoch: fields.epoch,
            attempt: fields.attempt,
            idle_timeout: fields.idle_timeout,
            saved,
            starting: None,
            activated: fields.activated,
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
            extension: fields.extension,
        })
    }
}

impl SessionRecords {
    pub(crate) fn get(&self, id: &SessionId) -> Option<Arc<Session>> {
        self.0.get_key_value(id).map(|(id, record)| record.decode(id))
    }

    pub(crate) fn insert(&mut self, session: Session) {
        self.0.insert(session.id.clone(), Record::new(session));
    }

    pub(crate) fn insert_encoded(
        &mut self,
        id: SessionId,
        spec: Arc<SessionSpec>,
        bytes: EncodedBytes,
    ) {
        self.0.insert(id, Record::Encoded(spec, bytes));
    }

    pub(crate) fn remove(&mut self, id: &SessionId) {
        self.0.remove(id);
    }

    pub(crate) fn contains(&self, id: &SessionId) -> bool {
        self.0.contains_key(id)
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = &SessionId> {
        self.0.keys()
    }

    fn iterate_after(
        &self,
        cursor: Option<SessionId>,
    ) -> impl Iterator<Item = (&SessionId, &Record)> {
        self.0.range((cursor.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
    }

    /// Like [`Self::list_after`], in the stored form.
    pub(crate) fn list_stored_after(
        &self,
        cursor: Option<SessionId>,
        encoder: &mut RecordEncoder,
    ) -> impl Iterator<Item = (&SessionId, StoredRecord)> {
        self.iterate_after(cursor).map(|(id, record)| (id, encoder.encode_record(id, record)))
    }

    /// Returns the records after `cursor`, or all.
    pub(crate) fn list_after(
        &self,
        cursor: Option<SessionId>,
    ) -> impl Iterator<Item = Arc<Session>> + use<'_> {
        self.iterate_after(cursor).map(|(id, record)| record.decode(id))
    }

    /// Like [`Self::list_after`], for the idle ones. It decodes no other.
    pub(crate) fn list_idle_after(
        &self,
        cursor: Option<SessionId>,
    ) -> impl Iterator<Item = Arc<Session>> + use<'_> {
        let records = self.iterate_after(cursor).filter(|(_, record)| record.is_idle());
        records.map(|(id, record)| record.decode(id))
    }

    pub(crate) fn into_sessions(self) -> impl Iterator<Item = Arc<Session>> {
        self.0.into_iter().map(|(id, record)| record.decode(&id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterState, ExpiryPolicy, Generation, SessionCommand, Term, VmSize};

    fn create_idle_session(id: &SessionId, owner: SessionId) -> Session {
        let spec =
            SessionSpec { size: VmSize::DEFAULT, template: None, metadata: Default::default() };
        let snapshot_id = SnapshotId::INHERITED;
        let origin = SnapshotOrigin::Session { session: owner, id: snapshot_id };
        let saved = Some(Arc::new(SavedSnapshot {
            id: snapshot_id,
            snapshot: SnapshotRef { origin, manifest: ManifestDigest::new(1, [0; 32]) },
            unix_millis: 0,
            covered_index: LogIndex(0),
            integrity: Integrity::Intact,
        }));
        Session { saved, was_activated: true, ..Session::new(id.clone(), spec, 0) }
    }

    #[test]
    fn idle_session_with_the_snapshot_of_another_is_packed() {
        let [id, parent] = ["child", "parent"].map(|id| id.parse::<SessionId>().unwrap());
        let session = create_idle_session(&id, parent);
        let record = Record::new(session.clone());
        assert!(matches!(&record, Record::Encoded(_, bytes) if bytes.0.len() < 100));
        assert_eq!(*record.decode(&id), session);
        // A replica of release 0cb8704b cannot decode those bytes.
        assert!(matches!(
            RecordEncoder::new(false).encode_record(&id, &record),
            StoredRecord::Decoded(_)
        ));
    }

    #[test]
    fn list_of_idle_sessions_decodes_no_other_record() {
        let [other_id, id] = ["other", "s"].map(|id| id.parse::<SessionId>().unwrap());
        let (session, mut records) =
            (create_idle_session(&id, id.clone()), SessionRecords::default());
        let undecodable_bytes = EncodedBytes([NOT_IDLE].into());
        records.insert_encoded(other_id, session.spec.clone(), undecodable_bytes);
        records.insert(session.clone());
        assert_eq!(Vec::from_iter(records.list_idle_after(None)), [Arc::new(session)]);
    }

    #[test]
    fn expiry_is_indexed_although_an_earlier_image_marks_its_session_as_unindexed() {
        let (id, mut state) = ("s".parse::<SessionId>().unwrap(), ClusterState::default());
        let session = create_idle_session(&id, id.clone());
        state.insert_decoded_session(session);
        let policy =
            ExpiryPolicy { deletes_on_timeout: false, retention: Some(Duration::from_secs(1)) };
        let (session, generation) = (id.clone(), Generation(0));
        let update = SessionCommand::UpdateExpiryPolicy { session, generation, policy };
        state.apply(Term(1), LogIndex(1), update.into()).0.unwrap();

        let mut earlier_state = state.clone();
        let Record::Encoded(_, bytes) = &mut earlier_state.sessions.0[&id] else {
            panic!("an idle session is encoded");
        };
        Arc::make_mut(&mut bytes.0)[0] = UNINDEXED;
        let loaded_state: ClusterState =
            decode(&postcard::to_vec(&earlier_state).unwrap()).unwrap();
        assert!(loaded_state.get_next_expiry_time().is_some());
        assert_eq!(loaded_state.sessions, state.sessions);
    }
}
