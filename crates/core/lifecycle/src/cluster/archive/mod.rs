//! Deriving the log entries for whose archiving a session's effects wait (R29).

pub(crate) mod command;
pub(crate) mod exceptions;

use std::sync::Arc;

use imbl::OrdSet;
use sandplane_encoding::Numbered;

use super::session::fields::SessionExtension;
use super::transaction::Transaction;
use crate::{ClusterState, Host, LeaseState, LogIndex, SavedSnapshot, Session, SessionId};

/// Part of the cluster's state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct ClusterFields {
    /// The log is archived at least up to this index.
    #[tag(1)]
    confirmed_index: LogIndex,
    /// The sessions with an [`UnarchivedSave`], by its index.
    #[tag(2)]
    unarchived_saves: OrdSet<(LogIndex, SessionId)>,
    #[tag(3)]
    awaits_activations: bool,
}

/// Part of a session's record. A session without VMs soon has the default again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct SessionFields {
    /// No VM of the session runs, and its tombstone is not written, until this entry is archived.
    #[tag(1)]
    run_index: LogIndex,
    /// No retired VM of the session is destroyed until this entry is archived.
    #[tag(2)]
    pub(crate) destroy_index: LogIndex,
    #[tag(3)]
    unarchived_save: Option<UnarchivedSave>,
}

/// A recorded snapshot whose entry is not known to be archived.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
struct UnarchivedSave {
    #[tag(1)]
    index: LogIndex,
    /// The newest snapshot whose entry is.
    #[tag(2)]
    archived: Option<Arc<SavedSnapshot>>,
}

impl ClusterState {
    /// Returns an index up to which the log was archived before this state.
    pub fn get_confirmed_archive_index(&self) -> LogIndex {
        self.archive.confirmed_index
    }

    /// Returns the lowest index of a recorded snapshot that is not known to be archived.
    pub fn get_first_unarchived_save(&self) -> Option<LogIndex> {
        self.archive.unarchived_saves.get_min().map(|(index, _)| *index)
    }

    /// Returns whether every VM runs only once its activation is archived.
    pub fn awaits_activations(&self) -> bool {
        self.archive.awaits_activations
    }
}

impl Host {
    /// Returns the index since which the host has had a lease without interruption. A recovery asks only
    /// the hosts with an archived lease, so a VM that is activated here waits for that entry.
    pub fn get_leased_since(&self) -> LogIndex {
        self.leased_since
    }
}

impl Session {
    /// Returns the index up to which the log must be archived before a VM of the session runs, or its
    /// tombstone is written.
    pub fn get_run_index(&self) -> LogIndex {
        self.extension().archive.run_index
    }

    /// Returns whether the entry that recorded [`Self::saved`] is not known to be archived.
    pub fn is_save_unarchived(&self) -> bool {
        self.extension().archive.unarchived_save.is_some()
    }

    /// Returns the snapshot that clients may be told is saved.
    pub fn get_archived_snapshot(&self) -> Option<&SavedSnapshot> {
        match &self.extension().archive.unarchived_save {
            Some(save) => save.archived.as_deref(),
            None => self.saved(),
        }
    }

    fn set_archive_fields(&mut self, fields: SessionFields) {
        if self.extension().archive != fields {
            self.extension_mut().archive = fields;
            self.extension.take_if(|extension| **extension == SessionExtension::default());
        }
    }
}

impl Transaction<'_> {
    /// Adds the waits that the change from `previous` to `session` needs.
    pub(crate) fn add_archive_waits(&mut self, previous: Option<&Session>, session: &mut Session) {
        if !self.state.has_version5_rules() {
            return;
        }
        // A transition may have reset the fields of `session`.
        let mut fields =
            previous.map(|previous| previous.extension().archive.clone()).unwrap_or_default();
        let index = self.index();
        fields.run_index = fields.run_index.max(self.compute_run_index(previous, session));
        if session.host().is_none() && fields.run_index <= self.state.archive.confirmed_index {
            fields.run_index = LogIndex::default();
        }
        let earlier_vms = previous.map_or(&[][..], |previous| &previous.retired);
        let mut retired_vms = session.retired.iter();
        if session.retired.is_empty() {
            fields.destroy_index = LogIndex::default();
        } else if retired_vms.any(|vm| {
            !earlier_vms.iter().any(|earlier| earlier.placement.is_same_vm(&vm.placement))
        }) {
            fields.destroy_index = index;
        }
        if previous.and_then(Session::saved_id) != session.saved_id() {
            let saves = &mut self.state.archive.unarchived_saves;
            let archived = match fields.unarchived_save.take() {
                Some(save) => {
                    saves.remove(&(save.index, session.id.clone()));
                    save.archived
                }
                None => previous.and_then(|previous| previous.saved.clone()),
            };
            if session.saved.is_some() {
                saves.insert((index, session.id.clone()));
                fields.unarchived_save = Some(UnarchivedSave { index, archived });
            }
        } else {
            fields.unarchived_save.take_if(|save| save.index <= self.state.archive.confirmed_index);
        }
        session.set_archive_fields(fields);
    }

    fn compute_run_index(&self, previous: Option<&Session>, session: &Session) -> LogIndex {
        let get_activated_vm = |session: &Session| Some(session.activated.as_ref()?.placement.vm);
        let activated = (session.activated.as_ref())
            .filter(|vm| Some(vm.placement.vm) != previous.and_then(get_activated_vm));
        let is_rollback =
            previous.is_some_and(|previous| previous.rollback_count != session.rollback_count);
        if self.delays_vms
            || is_rollback
            || (activated.is_some() && self.state.archive.awaits_activations)
        {
            return self.index();
        }
        let Some(vm) = activated else { return LogIndex::default() };
        let save = session.extension().archive.unarchived_save.as_ref();
        self.state.hosts[&vm.placement.host]
            .leased_since
            .max(save.map(|save| save.index).unwrap_or_default())
    }

    /// Returns the [`Host::get_leased_since`] of `host` after its registration or the renewal of its lease.
    pub(crate) fn compute_leased_since(&self, host: Option<&Host>) -> LogIndex {
        match host.filter(|host| host.lease().state < LeaseState::Expired) {
            Some(host) => host.leased_since,
            None if self.state.has_version5_rules() => self.index(),
            None => LogIndex::default(),
        }
    }

    fn confirm_saves(&mut self, index: LogIndex) {
        let confirmed_index = self.state.archive.confirmed_index.max(index.min(self.index()));
        self.state.archive.confirmed_index = confirmed_index;
        while self.state.get_first_unarchived_save().is_some_and(|index| index <= confirmed_index) {
            let save = self.state.archive.unarchived_saves.remove_min();
            if let Some(mut session) = save.and_then(|(_, id)| self.state.copy_record(&id)) {
                let fields = session.extension().archive.clone();
                session.set_archive_fields(SessionFields { unarchived_save: None, ..fields });
                self.store_session(session);
            }
        }
    }
}
