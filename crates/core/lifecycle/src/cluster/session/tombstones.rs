//! Removing the records of deleted sessions, without freeing their ids.
//!
//! A deleted session's record is removed only after a *tombstone* for its id is in the object store. From the first
//! removal on, an id without a record may be such a session's, so no record is created for it until
//! a coordinator has looked for the tombstone. A lookup names the latest removal that preceded it,
//! and is void after another.

use std::time::Duration;

use std::sync::Arc;

use sandplane_testpoint::is_bug_planted;
use serde::{Deserialize, Serialize};

use super::Placement;
use crate::cluster::transaction::Transaction;
use crate::{
    ClusterState, Epoch, Host, LeaseState, LogIndex, Refusal, RulesVersion, Session, SessionId,
    SessionSpec, SessionState, VmSize,
};

/// What remains of all removed records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Removals {
    /// The log index of the latest removal.
    last_index: Option<LogIndex>,
    /// The highest epoch of a removed record. New sessions start above it, so that no epoch repeats
    /// even if the store loses a tombstone.
    pub(crate) max_epoch: Epoch,
}

/// The `deleted_at_epoch` of a record whose delete is known only from a tombstone, which has no epoch.
const UNKNOWN_DELETE_EPOCH: Epoch = Epoch(0);

impl Session {
    /// Returns the time of [`ClusterState::get_retention_time`] at which the retention of its record began.
    pub fn get_removable_since(&self) -> Option<Duration> {
        self.extension().removable_since
    }
}

impl Host {
    /// Returns whether its agent must register again, because it has missed a removal.
    pub fn is_fenced(&self) -> bool {
        self.is_fenced
    }
}

impl ClusterState {
    /// Returns whether `session` is deleted or was never created, and only lost hosts may have a VM
    /// of it, and nothing else needs its objects.
    pub fn is_record_removable(&self, session: &Session) -> bool {
        let is_version4 = self.rules_version >= RulesVersion::Version4;
        let is_lost = |placement: &Placement| {
            self.hosts[&placement.host].leases().all(|(_, lease)| lease.state == LeaseState::Lost)
        };
        (session.deleted_at_epoch.is_some() || (is_version4 && !session.exists()))
            && session.placements().all(|placement| is_version4 && is_lost(placement))
            && !session.has_epoch_alarm()
            && !self.is_lender(&session.id)
    }

    /// Returns each record for which [`Self::is_record_removable`] holds.
    pub fn list_removable_records(&self) -> impl Iterator<Item = Arc<Session>> {
        let ids =
            self.sessions_by_state[SessionState::Dead as usize].iter().chain(&self.hidden_sessions);
        ids.filter_map(|id| self.get_record(id)).filter(|it| self.is_record_removable(it))
    }

    /// Returns the time that leaders have counted while any record was removable.
    pub fn get_retention_time(&self) -> Duration {
        self.retention_time
    }

    /// Returns whether the record of any session may have been removed.
    pub fn has_removed_records(&self) -> bool {
        self.removals.last_index.is_some()
    }

    /// Returns the log index of the latest removal.
    pub fn get_removal_index(&self) -> Option<LogIndex> {
        self.removals.last_index
    }

    /// Returns the log index of the latest removal if `id` may be that of a removed record.
    pub fn get_required_lookup(&self, id: &SessionId) -> Option<LogIndex> {
        self.removals.last_index.filter(|_| !self.sessions.contains(id))
    }

    /// Returns whether a create of `id` must look for a tombstone. A state from a backup knows
    /// nothing of later removals, and a session with a tombstone would be deleted by a later recovery.
    pub fn may_have_tombstone(&self, id: &SessionId) -> bool {
        let was_restored = self.counter_floor > 0;
        (was_restored || self.removals.last_index.is_some())
            && !self.get_record(id).is_some_and(|session| session.exists())
    }

    /// Fails unless a lookup that followed the removal at `lookup_index` shows that `id` is unused.
    pub(crate) fn check_lookup(
        &self,
        id: &SessionId,
        lookup_index: Option<LogIndex>,
    ) -> Result<(), Refusal> {
        let is_outdated = self.get_required_lookup(id) > lookup_index;
        if is_outdated && !is_bug_planted("r7_outdated_tombstone_lookup_applies") {
            return Err(Refusal::StaleObservation);
        }
        Ok(())
    }

    /// Returns a record that clients cannot see, for a session of which only a host knows.
    pub(crate) fn create_placeholder(&self, id: SessionId) -> Session {
        let spec =
            SessionSpec { size: VmSize::DEFAULT, template: None, metadata: Default::default() };
        Session::new(id, spec, self.counter_floor)
    }
}

impl Transaction<'_> {
    /// Counts a restore as a removal, since the backup lacks the sessions that were deleted later.
    pub(crate) fn require_lookups(&mut self) {
        self.state.removals.last_index = Some(self.index());
    }

    /// Notes that the delete of `session` is known only from its tombstone.
    pub(crate) fn clear_delete_epoch(&self, session: &mut Session) {
        if self.has_version4_rules() {
            session.deleted_at_epoch = Some(UNKNOWN_DELETE_EPOCH);
        }
    }

    /// Returns whether a delete that names `epoch` may repeat the one that deleted `session`.
    pub(crate) fn is_repeated_delete(&self, session: &Session, epoch: Epoch) -> bool {
        match session.deleted_at_epoch {
            Some(UNKNOWN_DELETE_EPOCH) if self.has_version4_rules() => epoch <= session.epoch,
            deleted_at_epoch => deleted_at_epoch == Some(epoch),
        }
    }

    fn get_removable_record(&self, id: &SessionId) -> Option<Session> {
        self.state.copy_record(id).filter(|session| self.state.is_record_removable(session))
    }

    pub(crate) fn schedule_removals(&mut self, ids: &[SessionId], time: Duration) {
        let time = time.max(self.state.retention_time);
        self.state.retention_time = time;
        for id in ids {
            if let Some(mut session) = self.get_removable_record(id) {
                session.extension_mut().removable_since.get_or_insert(time);
                self.store_session(session);
            }
        }
    }

    pub(crate) fn remove_records(&mut self, ids: &[SessionId]) {
        for id in ids {
            let Some(session) = self.get_removable_record(id) else { continue };
            // An agent that was only cut off would follow the VM's previous assignment for ever. Its
            // successor reports the VM as unassigned.
            for placement in session.placements() {
                self.update_host(&placement.host, |host| {
                    host.remove_assignment(id, placement.vm);
                    host.is_fenced = !is_bug_planted("r7_removal_skips_fence");
                });
            }
            self.state.hidden_sessions.remove(id);
            self.state.sessions.remove(id);
            self.state.deleted_count -= usize::from(session.counts_as_deleted());
            self.state.sessions_by_state[SessionState::Dead as usize].remove(id);
            self.state.removals = Removals {
                last_index: Some(self.index()),
                max_epoch: self.state.removals.max_epoch.max(session.epoch),
            };
        }
        if self.state.removals.last_index == Some(self.index()) {
            self.release_removed_sessions();
        }
    }

    /// Creates the record that lets the next report of a VM of `id` be decided.
    pub(crate) fn record_lookup(
        &mut self,
        id: SessionId,
        removal_index: LogIndex,
        has_tombstone: bool,
    ) -> Result<(), Refusal> {
        if self.state.sessions.contains(&id) {
            return Ok(());
        }
        self.state.check_lookup(&id, Some(removal_index))?;
        let mut session = self.state.create_placeholder(id);
        // The record of a failed create is removed without a tombstone.
        if has_tombstone || self.state.rules_version >= RulesVersion::Version4 {
            session.epoch = session.epoch.max(self.state.removals.max_epoch);
        }
        if has_tombstone {
            (session.deleted_at_epoch, session.first_epoch) =
                (Some(session.epoch), Epoch::default());
            self.clear_delete_epoch(&mut session);
        }
        self.store_session(session);
        Ok(())
    }
}
