//! The copies of named snapshots and forks in the object store. Only the importer reads them.
//!
//! No other object has a name, or the id of a fork that has not saved. Each record describes archived state, so a replay
//! undoes none. It has no `metadata`, which a delete must erase.

use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use sandplane_encoding::Numbered;
use sandplane_testpoint::record_coverage;

use super::entries::Inheritance;
use crate::cluster::session::transitions::{validate_idle_timeout, validate_size};
use crate::cluster::transaction::Transaction;
use crate::{
    CallId, ClusterState, Epoch, LogIndex, PriorityClass, Session, SessionId, SnapshotId,
    SnapshotName,
};

/// A name or a fork, as of one position of the log.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct CatalogRecord {
    /// The cluster's counter floor. It orders the records first, because an import lowers the indexes.
    #[tag(1)]
    pub counter_floor: u64,
    /// The entry's index, or one at which the name did not exist.
    #[tag(2)]
    pub index: LogIndex,
    /// `None` for a fork.
    #[tag(3)]
    pub name: Option<SnapshotName>,
    /// `None` for a deleted name.
    #[tag(4)]
    entry: Option<EntryRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
struct EntryRecord {
    #[tag(1, required)]
    inheritance: Inheritance,
    #[tag(2)]
    lenders: OrdMap<SessionId, SnapshotId>,
    /// The call that created a named snapshot.
    #[tag(3)]
    request_id: Option<CallId>,
    /// A fork's children without a snapshot of their own.
    #[tag(4)]
    children: Vec<ChildRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
struct ChildRecord {
    #[tag(1, required)]
    id: SessionId,
    #[tag(2)]
    first_epoch: Epoch,
    #[tag(3)]
    idle_timeout: Option<Duration>,
    #[tag(4)]
    max_unsaved_age: Option<Duration>,
    #[tag(5)]
    priority: PriorityClass,
}

impl CatalogRecord {
    /// Returns whether it records that its name does not exist.
    pub fn is_deletion(&self) -> bool {
        self.entry.is_none()
    }

    /// Returns the ids of a fork's children.
    pub fn list_children(&self) -> impl Iterator<Item = &SessionId> {
        self.entry.iter().flat_map(|entry| &entry.children).map(|child| &child.id)
    }

    /// Keeps the children for which `is_kept` holds.
    pub fn retain_children(&mut self, is_kept: impl Fn(&SessionId) -> bool) {
        self.entry.iter_mut().for_each(|entry| entry.children.retain(|child| is_kept(&child.id)));
    }
}

impl ClusterState {
    /// Describes the snapshot `name`, or its absence from this state, whose last entry is `applied_index`.
    pub fn create_name_record(
        &self,
        name: &SnapshotName,
        applied_index: LogIndex,
    ) -> CatalogRecord {
        let snapshot = self.require_snapshot(name).ok();
        let entry = snapshot.map(|snapshot| EntryRecord {
            request_id: Some(snapshot.request_id),
            ..self.create_entry_record(snapshot.inheritance.clone())
        });
        let index = snapshot.map_or(applied_index, |snapshot| snapshot.get_source().entry);
        CatalogRecord { counter_floor: self.counter_floor, index, name: Some(name.clone()), entry }
    }

    /// Describes those of `ids`, the children of one fork, that have no snapshot of their own.
    pub fn create_fork_record(&self, ids: &[SessionId]) -> Option<CatalogRecord> {
        let mut children = Vec::from_iter(ids.iter().filter_map(|id| self.get_session(id)));
        children.retain(|child| child.get_inheritance().is_some());
        let mut inheritance = children.first()?.get_inheritance()?;
        Arc::make_mut(&mut inheritance.spec).metadata = Default::default();
        let describe_child = |child: &Arc<Session>| ChildRecord {
            id: child.id.clone(),
            first_epoch: child.first_epoch,
            idle_timeout: child.idle_timeout,
            max_unsaved_age: child.max_unsaved_age(),
            priority: child.get_priority(),
        };
        let (index, children) =
            (inheritance.source.entry, children.iter().map(describe_child).collect());
        let entry = Some(EntryRecord { children, ..self.create_entry_record(inheritance) });
        Some(CatalogRecord { counter_floor: self.counter_floor, index, name: None, entry })
    }

    fn create_entry_record(&self, inheritance: Inheritance) -> EntryRecord {
        let entry = self.catalog.entries.get(&inheritance.source.entry);
        let lenders = entry.map(|entry| entry.lenders.clone()).unwrap_or_default();
        EntryRecord { inheritance, lenders, request_id: None, children: Vec::new() }
    }

    /// Returns whether an entry was created at `index`, and has a name or a child.
    pub fn has_catalog_entry(&self, index: LogIndex) -> bool {
        self.catalog.entries.contains_key(&index)
    }

    /// Returns whether the entry that was created at `index` has a name.
    pub fn has_named_entry(&self, index: LogIndex) -> bool {
        self.catalog.entries.get(&index).is_some_and(|entry| entry.named_snapshot.is_some())
    }

    /// Returns whether `record` shows a change that the imported backup lacks, and that is not applied yet.
    pub fn is_record_missing(&self, record: &CatalogRecord) -> bool {
        let backup_floor = self.recovery.backup_counter_floor;
        if record.counter_floor < backup_floor {
            return false;
        }
        let Some(name) = &record.name else {
            return record.list_children().any(|id| self.get_session(id).is_none());
        };
        let request_id = record.entry.as_ref().and_then(|entry| entry.request_id);
        match self.require_snapshot(name) {
            Ok(snapshot) => {
                Some(snapshot.request_id) != request_id
                    && (record.counter_floor, record.index)
                        > (backup_floor, snapshot.get_source().entry)
            }
            // A delete that was not confirmed can precede the backup.
            Err(_) => {
                request_id.is_some_and(|id| !self.catalog.deleted_snapshot_requests.contains(&id))
            }
        }
    }
}

impl Transaction<'_> {
    /// Applies a fork's record, or the latest of a name. The entry gets this command's index.
    pub(crate) fn recover_catalog_record(&mut self, record: CatalogRecord) {
        if !self.state.is_record_missing(&record) {
            return;
        }
        let Some(EntryRecord { mut inheritance, lenders, request_id, children }) = record.entry
        else {
            return record.name.iter().for_each(|name| self.delete_current_snapshot(name));
        };
        let spec = Arc::make_mut(&mut inheritance.spec);
        if validate_size(spec.size).is_err() {
            return;
        }
        if let Some(build) = spec.template.take() {
            spec.template = self.recover_build(build.snapshot.clone(), build.size);
        }
        Arc::make_mut(&mut inheritance.source).entry = self.insert_entry(lenders);
        if let Some((name, request_id)) = record.name.zip(request_id) {
            record_coverage("named_snapshot_after_backup_recovered");
            return self.name_entry(name, inheritance, request_id);
        }
        for child in children {
            if self.state.get_session(&child.id).is_none() {
                record_coverage("fork_after_backup_recovered");
                self.recover_child(child, &inheritance);
            }
        }
        self.reexamine_entry(inheritance.source.entry);
    }

    fn recover_child(&mut self, record: ChildRecord, inheritance: &Inheritance) {
        let mut child = self.get_recovered_session(&record.id, inheritance.spec.size);
        child.first_epoch = record.first_epoch;
        child.spec =
            self.state.shared_specs.share_spec(inheritance.spec.clone(), &self.state.templates);
        child.inherit(inheritance, LogIndex::default());
        child.idle_timeout =
            record.idle_timeout.filter(|&it| validate_idle_timeout(Some(it)).is_ok());
        child.set_max_unsaved_age(record.max_unsaved_age).ok();
        child.set_priority(record.priority);
        self.store_session(child);
    }
}
