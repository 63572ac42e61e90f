//! Checks of the objects that sessions and named snapshots share (R35).
//!
//! What each needs comes from the monitor's own restores, and not from the state's list of lenders.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use sandplane_lifecycle::{
    CatalogCommand, ClusterState, Command, DeadReason, LogIndex, Outcome, Session, SessionId,
    SnapshotId, SnapshotName, SnapshotRef, Template,
};
use sandplane_testpoint::record_coverage;

use super::paging::check_page_source;
use super::truth::{SessionTruth, VerifiedSnapshot};
use super::{Finding, MonitorState, find_activated_vm, require};

#[derive(Default)]
pub(crate) struct CatalogTruth {
    /// The parent's saved snapshot at the creation of each entry.
    entries: BTreeMap<LogIndex, VerifiedSnapshot>,
    /// The same by the snapshot, since an import gives a recovered entry a new index.
    snapshots: BTreeMap<SnapshotRef, VerifiedSnapshot>,
    /// Whether the store may lack the record of a confirmed name or fork, or an import could not apply it.
    pub(crate) may_lack_records: bool,
    /// Every session of which an entry was created.
    parents: BTreeSet<SessionId>,
    /// The named snapshots of the lost clusters that the latest restored backup lacks.
    unbacked_snapshots: BTreeMap<SnapshotName, VerifiedSnapshot>,
    /// The names that the latest import has lost.
    pub(crate) lost_names: BTreeSet<SnapshotName>,
    /// The objects of the forks and names that any import has lost. They must never be deleted.
    orphaned_keys: BTreeSet<String>,
}

/// Returns the session of which `command` creates an entry.
pub(super) fn get_entry_parent(command: &Command) -> Option<SessionId> {
    match command {
        Command::Catalog(CatalogCommand::CreateSnapshot { point, .. }) => {
            Some(point.session.clone())
        }
        Command::Catalog(CatalogCommand::Fork(request)) => Some(request.point.session.clone()),
        _ => None,
    }
}

impl CatalogTruth {
    /// Notes the named snapshots that `lost_state` has and `backup` lacks.
    pub(super) fn observe_restore(&mut self, lost_state: &ClusterState, backup: &ClusterState) {
        for named in lost_state.list_snapshots(None) {
            let source = named.get_source();
            let entry = self.entries.get(&source.entry).cloned();
            self.unbacked_snapshots.extend(source.snapshot.clone().zip(entry));
        }
        for named in backup.list_snapshots(None) {
            named.get_source().snapshot.as_ref().map(|name| self.unbacked_snapshots.remove(name));
        }
    }

    /// Notes the names that the import with the result `state` has lost. It must keep their objects.
    pub(super) fn observe_import(&mut self, state: &ClusterState) {
        self.may_lack_records |= !state.has_version6_rules();
        for named in state.list_snapshots(None) {
            let entry = self.snapshots.get(named.get_snapshot()).cloned();
            self.entries.extend(entry.map(|entry| (named.get_source().entry, entry)));
        }
        self.unbacked_snapshots.retain(|name, _| state.require_snapshot(name).is_err());
        self.lost_names = self.unbacked_snapshots.keys().cloned().collect();
        let keys = self.unbacked_snapshots.values().flat_map(|snapshot| snapshot.keys.iter());
        self.orphaned_keys.extend(keys.cloned());
    }

    /// Accepts that an import has lost the inherited snapshot of a child that its backup lacks, but none
    /// of that snapshot's objects.
    pub(super) fn observe_imported_session(
        &mut self,
        truth: &mut SessionTruth,
        record: Option<&Session>,
    ) {
        let is_unrecorded = truth.lost_record.as_ref().is_some_and(|lost| !lost.is_in_backup)
            && record.and_then(Session::saved).is_none();
        if let Some(saved) =
            truth.saved.take_if(|saved| is_unrecorded && saved.id == SnapshotId::INHERITED)
        {
            record_coverage("import_lacks_fork");
            self.orphaned_keys.extend(saved.keys.iter().cloned());
        }
    }

    /// Gives a new child the contents of its entry as its first capture, and takes them from a failed create.
    pub(super) fn observe_session(&self, truth: &mut SessionTruth, record: &Session) {
        if !record.exists() && truth.get_saved_id() == Some(SnapshotId::INHERITED) {
            truth.saved = None;
        }
        let entry = record.get_source().and_then(|source| self.entries.get(&source.entry));
        if let Some(entry) = entry.filter(|_| truth.saved.is_none()) {
            truth.captures.insert(SnapshotId::INHERITED, entry.contents);
        }
    }
}

impl MonitorState {
    /// Notes the entry that a command with `outcome` has created of `parent`.
    pub(super) fn observe_entry(&mut self, parent: SessionId, outcome: &Outcome) {
        let saved = self.sessions.get(&parent).and_then(|truth| truth.saved.clone());
        if let (Ok(accepted), Some(saved)) = (outcome, saved)
            && accepted.is_new
        {
            if self
                .committed
                .get_record(&parent)
                .is_some_and(|record| record.get_source().is_some())
            {
                record_coverage("child_has_entry");
            }
            self.catalog.may_lack_records |= !self.committed.has_version6_rules();
            let record = self.committed.get_record(&parent);
            let snapshot = record.and_then(|record| Some(record.saved()?.snapshot.clone()));
            self.catalog.snapshots.extend(snapshot.map(|snapshot| (snapshot, saved.clone())));
            self.catalog.entries.insert(accepted.index, saved);
            self.catalog.parents.insert(parent);
        }
    }

    fn is_needed_by_named_snapshot(&self, key: &str) -> bool {
        let mut snapshots = self.committed.list_snapshots(None);
        snapshots.any(|named| {
            let entry = self.catalog.entries.get(&named.get_source().entry);
            entry.is_some_and(|entry| entry.keys.contains(key))
        })
    }

    /// Returns whether a named snapshot, or a root of any session, has the object `key` of `owner`.
    pub(crate) fn is_lent_object(&self, owner: &SessionId, key: &str) -> bool {
        let has_root = |(id, truth): (&SessionId, &SessionTruth)| {
            let activated_id = self.committed.get_record(id).as_deref().and_then(find_activated_vm);
            let mut roots = truth.saved.iter().chain(activated_id.and(truth.base.as_ref()));
            roots.any(|root| root.keys.contains(key))
        };
        self.catalog.parents.contains(owner)
            && (self.is_needed_by_named_snapshot(key) || self.sessions.iter().any(has_root))
    }

    /// Checks that the deleted object `key` is not of a build that is registered, or that a session or a
    /// named snapshot has.
    pub(super) fn check_template_object(&self, key: &str) -> Result<(), Finding> {
        if key.split('/').nth(2) != Some("templates") {
            return Ok(());
        }
        let is_owner = |build: &Template| {
            let (name, upload_id) = build.get_upload();
            key.contains(&format!("/templates/{name}/{upload_id:016x}/"))
        };
        let is_user = |session: Arc<Session>| {
            session.dead_reason() != Some(DeadReason::Deleted)
                && session.spec().template.as_deref().is_some_and(is_owner)
        };
        let has_key = |truth: &SessionTruth| {
            truth.saved.as_ref().is_some_and(|saved| saved.keys.contains(key))
        };
        require!(
            !(self.committed.templates().any(is_owner)
                || self.committed.list_sessions(None, None, None).any(is_user)
                || self.sessions.values().any(has_key)
                || self.is_needed_by_named_snapshot(key)
                || self.catalog.orphaned_keys.contains(key)),
            P1,
            "template_object_deleted",
            "{key} was deleted, but its build is registered or in use"
        );
        Ok(())
    }

    /// Checks that no other session and no named snapshot needs the deleted object `key` of `owner`.
    pub(super) fn check_borrowers(&self, owner: &SessionId, key: &str) -> Result<(), Finding> {
        if !self.catalog.parents.contains(owner) {
            return Ok(());
        }
        require!(
            !self.is_needed_by_named_snapshot(key),
            P1,
            "shared_object_deleted",
            "{key} was deleted, but a named snapshot needs it"
        );
        require!(
            !self.catalog.orphaned_keys.contains(key),
            P1,
            "shared_object_deleted",
            "{key} was deleted, but a fork or a named snapshot that an import has lost needs it"
        );
        for (id, truth) in self.sessions.iter().filter(|(id, _)| *id != owner) {
            require!(
                !truth.saved.as_ref().is_some_and(|saved| saved.keys.contains(key)),
                P1,
                "shared_object_deleted",
                "{key} was deleted, but the saved snapshot of session {id} needs it"
            );
            check_page_source(truth, self.committed.get_record(id).as_deref(), key)?;
        }
        Ok(())
    }
}
