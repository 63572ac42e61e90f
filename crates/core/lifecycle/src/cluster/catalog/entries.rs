//! The entries through which sessions share stored data (R35).
//!
//! An entry is one saved snapshot of a session. The sessions that start from it are its *children*:
//! each has that snapshot as its saved one, until it saves its own. No object is copied or moved, so
//! the entry records its *lenders*, the sessions under whose keys its packs are stored. It exists
//! while it has a name or a child.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use sandplane_encoding::Numbered;
use sandplane_testpoint::is_bug_planted;

use crate::cluster::recovery::recovered_spec::RecoveredPlatform;
use crate::cluster::transaction::Transaction;
use crate::{
    Accepted, ClusterState, Integrity, LogIndex, NamedSnapshot, Refusal, SavedSnapshot, Session,
    SessionId, SessionSpec, SnapshotId, SnapshotName, SnapshotOrigin, SnapshotRef,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(super) struct Entry {
    /// Each session whose objects the entry or a child may need, with its newest such capture.
    #[tag(1)]
    pub(super) lenders: OrdMap<SessionId, SnapshotId>,
    #[tag(2)]
    pub(super) children: OrdSet<SessionId>,
    /// While it is set, the entry can gain children.
    #[tag(3)]
    pub(super) named_snapshot: Option<Arc<NamedSnapshot>>,
}

/// What a child takes from its parent.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub(crate) struct Inheritance {
    #[tag(1, required)]
    pub(super) spec: Arc<SessionSpec>,
    #[tag(2, required)]
    pub(super) snapshot: SnapshotRef,
    /// When `snapshot` was recorded.
    #[tag(3)]
    pub(super) unix_millis: i64,
    #[tag(4)]
    platform: RecoveredPlatform,
    #[tag(5, required)]
    pub(super) source: Arc<Source>,
}

/// The entry from which a session began.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Source {
    /// The log index of the entry's creation.
    #[tag(1)]
    pub entry: LogIndex,
    /// The session of which the entry is a snapshot.
    #[tag(2, required)]
    pub parent: SessionId,
    /// The entry's name, or `None` for a fork.
    #[tag(3)]
    pub snapshot: Option<SnapshotName>,
    /// See [`crate::ForkRequest::body_hash`].
    #[tag(4)]
    pub(super) fork_body_hash: Option<u64>,
}

/// An accepted checkpoint request, whose writes an entry must hold (R36).
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct SavePoint {
    /// The session.
    #[tag(1, required)]
    pub session: SessionId,
    /// The request's log index.
    #[tag(2)]
    pub index: LogIndex,
    /// The session's rollback count at `index`.
    #[tag(3)]
    pub rollback_count: u64,
}

impl SavePoint {
    /// Describes the checkpoint request of `session` that was `accepted`.
    pub fn new(session: SessionId, accepted: Accepted) -> Self {
        Self { session, index: accepted.index, rollback_count: accepted.rollback_count }
    }

    /// Returns the saved snapshot of `session`, if it has every write that preceded the request.
    pub fn find_snapshot<'a>(&self, session: &'a Session) -> Option<&'a SavedSnapshot> {
        // After a rollback, a later snapshot says nothing about the writes before the request.
        let has_same_history = session.rollback_count() == self.rollback_count;
        session.saved().filter(|saved| has_same_history && saved.covered_index >= self.index)
    }
}

impl Session {
    /// Returns the entry from which it began, unless it is deleted.
    pub fn get_source(&self) -> Option<&Source> {
        self.extension().catalog.source.as_deref()
    }

    /// Makes the snapshot of `inheritance` the saved one of this new session, as of `index`.
    pub(crate) fn inherit(&mut self, inheritance: &Inheritance, index: LogIndex) {
        self.saved = Some(Arc::new(SavedSnapshot {
            id: SnapshotId::INHERITED,
            snapshot: inheritance.snapshot.clone(),
            unix_millis: inheritance.unix_millis,
            covered_index: index,
            integrity: Integrity::Intact,
        }));
        let extension = self.extension_mut();
        extension.catalog.source = Some(inheritance.source.clone());
        extension.recovery.platform = inheritance.platform.clone();
    }

    /// Returns what it has inherited, until it saves a snapshot of its own.
    pub(super) fn get_inheritance(&self) -> Option<Inheritance> {
        let saved = self.saved().filter(|saved| saved.id == SnapshotId::INHERITED)?;
        Some(Inheritance {
            spec: self.spec.clone(),
            snapshot: saved.snapshot.clone(),
            unix_millis: saved.unix_millis,
            platform: self.extension().recovery.platform.clone(),
            source: self.extension().catalog.source.clone()?,
        })
    }

    /// Drops what a failed create has inherited.
    pub(crate) fn release_unused_source(&mut self) {
        if !self.exists() && self.get_source().is_some() {
            self.saved = None;
            let extension = self.extension_mut();
            (extension.catalog, extension.integrity, extension.recovery.platform) =
                Default::default();
        }
    }
}

impl ClusterState {
    pub(super) fn get_source_entry(&self, session: &Session) -> Option<&Entry> {
        self.catalog.entries.get(&session.get_source()?.entry)
    }
}

impl Transaction<'_> {
    /// Creates an entry for the snapshot that covers `point`. The caller must give it a name or a child.
    pub(super) fn add_entry(
        &mut self,
        point: &SavePoint,
        name: Option<SnapshotName>,
    ) -> Result<Inheritance, Refusal> {
        let parent = self.state.require_session(&point.session)?;
        parent.check_not_dead()?;
        if parent.has_epoch_alarm() {
            return Err(Refusal::EpochAlarm);
        }
        let saved = point.find_snapshot(&parent).filter(|saved| {
            saved.integrity == Integrity::Intact
                && !parent.is_unverified
                && self.state.has_version5_rules()
        });
        let saved = saved.ok_or(Refusal::StaleObservation)?;
        let inherited_entry = (self.state.get_source_entry(&parent))
            .filter(|_| !is_bug_planted("r35_entry_forgets_ancestors"));
        let mut lenders = inherited_entry.map(|entry| entry.lenders.clone()).unwrap_or_default();
        if let SnapshotOrigin::Session { session, id } = &saved.snapshot.origin {
            lenders.insert(session.clone(), *id);
        }
        let index = self.insert_entry(lenders);
        Ok(Inheritance {
            spec: parent.spec.clone(),
            snapshot: saved.snapshot.clone(),
            unix_millis: saved.unix_millis,
            platform: parent.extension().recovery.platform.clone(),
            source: Arc::new(Source {
                entry: index,
                parent: parent.id.clone(),
                snapshot: name,
                fork_body_hash: None,
            }),
        })
    }

    /// Adds an entry without a name or a child, and returns its id.
    pub(super) fn insert_entry(&mut self, lenders: OrdMap<SessionId, SnapshotId>) -> LogIndex {
        let index = self.index();
        let catalog = &mut self.state.catalog;
        catalog.loans.extend(lenders.keys().map(|lender| (lender.clone(), index)));
        catalog.entries.insert(index, Entry { lenders, ..Entry::default() });
        index
    }

    /// Follows the change from `previous` to `session` in the children of their entries.
    pub(crate) fn update_children(&mut self, previous: Option<&Session>, session: &Session) {
        let get_entry_id = |session: &Session| Some(session.get_source()?.entry);
        let (previous_id, id) = (previous.and_then(get_entry_id), get_entry_id(session));
        let entries = &mut self.state.catalog.entries;
        if previous_id != id {
            if let Some(entry) = previous_id.and_then(|id| entries.get_mut(&id)) {
                entry.children.remove(&session.id);
            }
            if let Some(entry) = id.and_then(|id| entries.get_mut(&id)) {
                entry.children.insert(session.id.clone());
            }
        }
        // A checkpoint frees nothing yet, because the VM's base is kept.
        let was_vm_removed =
            previous.is_some_and(|previous| session.retired.len() < previous.retired.len());
        if let Some(previous_id) = previous_id.filter(|_| previous_id != id || was_vm_removed) {
            self.reexamine_entry(previous_id);
        }
    }

    /// Has the lenders of an unnamed entry collected, and removes the entry if it has no child.
    pub(super) fn reexamine_entry(&mut self, id: LogIndex) {
        let catalog = &mut self.state.catalog;
        let Some(entry) = catalog.entries.get(&id).filter(|entry| entry.named_snapshot.is_none())
        else {
            return;
        };
        self.effect.collectable_sessions.extend(entry.lenders.keys().cloned());
        if entry.children.is_empty() {
            for lender in entry.lenders.keys() {
                catalog.loans.remove(&(lender.clone(), id));
            }
            catalog.entries.remove(&id);
        }
    }
}
