//! Named snapshots, which outlive their session.

use std::ops::Bound;
use std::sync::Arc;

use sandplane_encoding::Numbered;

use super::entries::Inheritance;
use crate::cluster::tenant::check_same_tenant;
use crate::cluster::transaction::Transaction;
use crate::{
    CallId, ClusterState, LogIndex, NewSession, Refusal, SavePoint, SessionSpec, SnapshotName,
    SnapshotRef, Source, Usage, VmSize,
};

/// A late duplicate of a create is refused until this many other snapshots have been deleted.
const MAX_DELETED_REQUESTS: usize = 4096;

/// A saved snapshot from which sessions can be created by name.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct NamedSnapshot {
    #[tag(1, required)]
    name: SnapshotName,
    #[tag(2, required)]
    pub(crate) inheritance: Inheritance,
    #[tag(3, required)]
    pub(super) request_id: CallId,
    #[tag(4)]
    damage_report_index: Option<LogIndex>,
}

impl NamedSnapshot {
    /// Returns its name.
    pub fn get_name(&self) -> &SnapshotName {
        &self.name
    }

    /// Returns its entry and the session of which it is a snapshot.
    pub fn get_source(&self) -> &Source {
        &self.inheritance.source
    }

    /// Returns the parameters of that session, without its labels.
    pub fn get_spec(&self) -> &SessionSpec {
        &self.inheritance.spec
    }

    /// Returns where it is stored.
    pub fn get_snapshot(&self) -> &SnapshotRef {
        &self.inheritance.snapshot
    }

    /// Returns the log index of the latest report of damage, until a coordinator has read it intact.
    pub fn get_damage_report_index(&self) -> Option<LogIndex> {
        self.damage_report_index
    }

    /// Returns when it was saved, in milliseconds since 1970.
    pub fn get_unix_millis(&self) -> i64 {
        self.inheritance.unix_millis
    }
}

impl ClusterState {
    /// Returns a named snapshot, or the refusal that names it.
    pub fn require_snapshot(&self, name: &SnapshotName) -> Result<&Arc<NamedSnapshot>, Refusal> {
        let entry = self.catalog.snapshot_names.get(name).map(|id| &self.catalog.entries[id]);
        let snapshot = entry.and_then(|entry| entry.named_snapshot.as_ref());
        snapshot.ok_or_else(|| Refusal::UnknownSnapshot(name.clone()))
    }

    /// Returns the named snapshots after `cursor`, in ascending order.
    pub fn list_snapshots(
        &self,
        cursor: Option<SnapshotName>,
    ) -> impl Iterator<Item = &NamedSnapshot> {
        let range = (cursor.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let ids = self.catalog.snapshot_names.range(range).map(|(_, id)| id);
        ids.filter_map(|id| self.catalog.entries[id].named_snapshot.as_deref())
    }

    /// Returns whether the call `request_id` has created the snapshot `name`, and refuses it if it cannot.
    pub fn is_repeated_snapshot(
        &self,
        name: &SnapshotName,
        request_id: CallId,
        replace: bool,
    ) -> Result<bool, Refusal> {
        match self.require_snapshot(name) {
            Ok(existing) if existing.request_id == request_id => Ok(true),
            _ if self.catalog.deleted_snapshot_requests.contains(&request_id) => {
                Err(Refusal::SnapshotDeleted(name.clone()))
            }
            Ok(_) if !replace => Err(Refusal::SnapshotExists(name.clone())),
            _ => Ok(false),
        }
    }

    /// Returns the spec that `request` takes from its snapshot. The repeat of a create needs no snapshot,
    /// which may have been deleted or replaced since.
    pub(crate) fn find_snapshot_spec(
        &self,
        request: &NewSession,
    ) -> Result<Option<Arc<SessionSpec>>, Refusal> {
        let name = request.snapshot.as_ref();
        if let Some(name) = name {
            check_same_tenant(&request.id, name, Refusal::UnknownSnapshot)?;
        }
        let Some(existing) = self.get_session(&request.id) else {
            let snapshot = name.map(|name| self.require_snapshot(name)).transpose()?;
            return Ok(snapshot.map(|snapshot| snapshot.inheritance.spec.clone()));
        };
        if existing.get_source().map(|source| source.snapshot.as_ref()) != name.map(Some) {
            return Err(Refusal::SessionExists(request.id.clone()));
        }
        Ok(name.map(|_| existing.spec.clone()))
    }
}

/// Returns the spec of a session that `request` creates from a snapshot of a session with `base`.
pub(crate) fn derive_spec(base: &SessionSpec, request: NewSession) -> Result<SessionSpec, Refusal> {
    let VmSize { memory_bytes, disk_bytes } = base.size;
    if request.template.is_some() || request.tag.is_some() {
        return Err(Refusal::OutOfRange("snapshot excludes template and tag".to_owned()));
    }
    if request.memory_bytes.is_some_and(|bytes| bytes != memory_bytes)
        || request.disk_bytes.is_some_and(|bytes| bytes != disk_bytes)
    {
        return Err(Refusal::InvalidSize(format!(
            "the snapshot requires memory_bytes {memory_bytes} and disk_bytes {disk_bytes}"
        )));
    }
    Ok(SessionSpec { metadata: request.metadata.into(), ..base.clone() })
}

impl Transaction<'_> {
    pub(super) fn create_snapshot(
        &mut self,
        point: &SavePoint,
        name: SnapshotName,
        request_id: CallId,
        replace: bool,
        name_fence: Option<LogIndex>,
    ) -> Result<(), Refusal> {
        check_same_tenant(&point.session, &name, Refusal::UnknownSnapshot)?;
        if self.state.is_repeated_snapshot(&name, request_id, replace)? {
            self.accepted.is_new = false;
            return Ok(());
        }
        if name_fence.is_some_and(|fence| fence != self.state.get_name_fence(&name)) {
            return Err(Refusal::SnapshotNameFenced);
        }
        if !self.state.catalog.snapshot_names.contains_key(&name) {
            self.state.check_quotas(&point.session, Usage::SNAPSHOT)?;
        }
        let inheritance = self.add_entry(point, Some(name.clone()))?;
        self.name_entry(name, inheritance, request_id);
        Ok(())
    }

    pub(super) fn delete_current_snapshot(&mut self, name: &SnapshotName) {
        if let Some(&id) = self.state.catalog.snapshot_names.get(name) {
            self.delete_snapshot(name, id);
        }
    }

    /// Gives `name` to the new entry of `inheritance`, and deletes the snapshot that has it.
    pub(super) fn name_entry(
        &mut self,
        name: SnapshotName,
        mut inheritance: Inheritance,
        request_id: CallId,
    ) {
        self.delete_current_snapshot(&name);
        // The labels are erased with their session.
        Arc::make_mut(&mut inheritance.spec).metadata = Default::default();
        self.state.usage.replace_usage(&name, Usage::ZERO, Usage::SNAPSHOT);
        let (id, catalog) = (inheritance.source.entry, &mut self.state.catalog);
        catalog.snapshot_names.insert(name.clone(), id);
        catalog.entries[&id].named_snapshot = Some(Arc::new(NamedSnapshot {
            name,
            inheritance,
            request_id,
            damage_report_index: None,
        }));
    }

    fn get_named_snapshot_mut(&mut self, id: LogIndex) -> Option<&mut NamedSnapshot> {
        self.state.catalog.entries.get_mut(&id)?.named_snapshot.as_mut().map(Arc::make_mut)
    }

    /// Does nothing unless the entry `id` has a name.
    pub(crate) fn report_snapshot_damage(&mut self, id: LogIndex) {
        let (index, is_enabled) = (self.index(), self.state.has_version6_rules());
        if is_enabled && let Some(snapshot) = self.get_named_snapshot_mut(id) {
            snapshot.damage_report_index = Some(index);
        }
    }

    /// Keeps a report that is later than `report_index`.
    pub(crate) fn clear_snapshot_damage(&mut self, id: LogIndex, report_index: LogIndex) {
        if let Some(snapshot) = self.get_named_snapshot_mut(id) {
            snapshot.damage_report_index.take_if(|index| *index <= report_index);
        }
    }

    /// Accepts a repeat, after which the name may belong to a later entry.
    pub(super) fn delete_snapshot(&mut self, name: &SnapshotName, id: LogIndex) {
        let catalog = &mut self.state.catalog;
        let entry = catalog.entries.get_mut(&id);
        let snapshot =
            entry.and_then(|entry| entry.named_snapshot.take_if(|named| named.name == *name));
        let Some(snapshot) = snapshot else { return self.accepted.is_new = false };
        catalog.snapshot_names.remove(name);
        catalog.deleted_snapshot_requests.push_back(snapshot.request_id);
        if catalog.deleted_snapshot_requests.len() > MAX_DELETED_REQUESTS {
            catalog.deleted_snapshot_requests.pop_front();
        }
        self.state.usage.replace_usage(name, Usage::SNAPSHOT, Usage::ZERO);
        self.reexamine_entry(id);
    }
}
