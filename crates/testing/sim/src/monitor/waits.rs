//! Checks that no effect precedes the archiving of its entry (R29).
//!
//! The archived index comes from the segments that the store has applied, and the requirements come
//! from the state at that index. Neither depends on the indexes that the nodes exchange.

use std::collections::VecDeque;

use sandplane_archive::ArchiveEnd;
use sandplane_lifecycle::{
    ClusterState, DeadReason, Intent, LogIndex, SavedSnapshot, Session, SessionId, SnapshotId, VmId,
};
use sandplane_runtime_sim::StoreEvent;
use sandplane_vm_sim::VmEvent;

use super::{Finding, Monitor, MonitorState, find_intent, parse_session_key, require};

#[derive(Default)]
pub(super) struct ArchivedStates {
    archived: Option<(LogIndex, ClusterState)>,
    /// The state after each later command.
    unarchived: VecDeque<(LogIndex, ClusterState)>,
}

impl ArchivedStates {
    pub(super) fn add_state(&mut self, index: LogIndex, state: &ClusterState) {
        if self
            .unarchived
            .back()
            .or(self.archived.as_ref())
            .is_some_and(|(last_index, _)| index <= *last_index)
        {
            *self = Self::default();
        }
        self.unarchived.push_back((index, state.clone()));
    }
}

impl MonitorState {
    /// Returns `None` until the observed store has a segment of the current timeline.
    fn get_archived_state(&self) -> Option<&ClusterState> {
        let (_, archived) = self.archived_states.archived.as_ref()?;
        let timeline = self.committed.get_archived_timeline()?;
        (archived.get_archived_timeline() == Some(timeline) && archived.has_version5_rules())
            .then_some(archived)
    }

    /// Checks the snapshot that a read of `id` would show.
    pub(super) fn check_shown_snapshot(&self, id: &SessionId) -> Result<(), Finding> {
        let Some(archived) = self.get_archived_state() else { return Ok(()) };
        let shown_id = self
            .committed
            .get_record(id)
            .and_then(|record| Some(record.get_archived_snapshot()?.id));
        let archived_id = archived.get_record(id).and_then(|record| record.saved_id());
        require!(
            shown_id <= archived_id,
            P1,
            "saved_before_archive",
            "clients see {shown_id:?} as saved, but the archive has {archived_id:?}"
        );
        Ok(())
    }

    pub(super) fn check_vm_wait(
        &self,
        id: &SessionId,
        vm: VmId,
        event: VmEvent<'_>,
    ) -> Result<(), Finding> {
        if !matches!(event, VmEvent::Ran { .. } | VmEvent::Destroyed { .. }) {
            return Ok(());
        }
        let Some((archived, record)) = self.get_archived_state().zip(self.committed.get_record(id))
        else {
            return Ok(());
        };
        let archived_record = archived.get_record(id);
        match (event, find_intent(Some(&record), vm)) {
            (VmEvent::Destroyed { .. }, Some(Intent::Retire)) => {
                let intent = find_intent(archived_record.as_deref(), vm);
                require!(
                    intent == Some(Intent::Retire),
                    P2,
                    "destroyed_before_archive",
                    "VM {vm} was destroyed while its archived intent is {intent:?}"
                );
                Ok(())
            }
            (VmEvent::Ran { .. }, Some(Intent::Serve { .. } | Intent::Evict { .. })) => {
                self.check_run(archived, archived_record.as_deref(), &record, vm)
            }
            _ => Ok(()),
        }
    }

    fn check_run(
        &self,
        archived: &ClusterState,
        archived_record: Option<&Session>,
        record: &Session,
        vm: VmId,
    ) -> Result<(), Finding> {
        let base =
            self.sessions.get(record.id()).and_then(|truth| truth.vms.get(&vm)?.restored_from?);
        let is_activated =
            !matches!(find_intent(archived_record, vm), None | Some(Intent::Restore));
        // An import can adopt the VM of a fork without the record of its inherited snapshot.
        let may_lack_base = base == Some(SnapshotId::INHERITED) && !archived.has_whole_history();
        let is_destination = self
            .sessions
            .get(record.id())
            .is_some_and(|truth| truth.migration.destinations.contains(&vm));
        let requirements = [
            ("create", archived_record.is_some_and(Session::exists)),
            (
                "rollback",
                archived_record.map(Session::rollback_count) == Some(record.rollback_count()),
            ),
            ("snapshot", may_lack_base || base <= archived_record.and_then(Session::saved_id)),
            ("host", record.host().is_some_and(|host| archived.get_host(host).is_some())),
            ("migration", !is_destination || find_intent(archived_record, vm).is_some()),
            ("activation", is_activated || !archived.awaits_activations()),
        ];
        for (subject, is_archived) in requirements {
            require!(
                is_archived,
                P5,
                "ran_before_archive",
                "VM {vm} ran before its {subject} was archived"
            );
        }
        Ok(())
    }

    fn check_object_wait(&self, key: &str, event: StoreEvent) -> Result<(), Finding> {
        let Some(archived) = self.get_archived_state() else { return Ok(()) };
        if let (StoreEvent::Stored { .. }, Some((_, name))) =
            (event, key.split_once("/tombstones/"))
        {
            let record = name.parse().ok().and_then(|id| archived.get_session(&id));
            require!(
                record.is_none_or(|record| record.dead_reason() == Some(DeadReason::Deleted)),
                P1,
                "tombstone_before_archive",
                "{key} was stored before the delete was archived"
            );
        }
        if let (StoreEvent::Deleted { .. }, Some((id, _))) = (event, parse_session_key(key)) {
            // A restarted upload can abandon another manifest with the same id.
            let is_manifest_of = |saved: &SavedSnapshot| {
                let hash_prefix = u128::from_be_bytes(std::array::from_fn(|index| {
                    saved.snapshot.manifest.hash[index]
                }));
                key.ends_with(&format!("/{}/{hash_prefix:032x}.manifest", saved.id))
            };
            require!(
                !archived
                    .get_record(&id)
                    .is_some_and(|record| record.saved().is_some_and(is_manifest_of)),
                P1,
                "collected_before_archive",
                "{key} was deleted while the archive names it as saved"
            );
        }
        Ok(())
    }
}

impl Monitor {
    pub(super) fn observe_archive_event(&self, key: &str, event: StoreEvent) {
        if matches!(event, StoreEvent::PutStarted | StoreEvent::PutEnded) {
            return;
        }
        let state = &mut *self.state.lock();
        self.report_result(None, state.check_object_wait(key, event));
        if key.contains("/log/")
            && let Some(end) =
                self.store.get_object(key).and_then(|bytes| ArchiveEnd::from_segment(key, &bytes))
            && Some(end.position.timeline) == state.committed.store_id()
        {
            let ArchivedStates { archived, unarchived } = &mut state.archived_states;
            while let Some(entry) =
                unarchived.pop_front_if(|(index, _)| *index <= end.position.index)
            {
                *archived = Some(entry);
            }
        }
    }
}
