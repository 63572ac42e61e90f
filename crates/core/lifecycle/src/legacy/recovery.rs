//! The transitions of recovery that only the logs of earlier releases reach.

use std::sync::Arc;

use crate::cluster::session::transitions::validate_size;
use crate::cluster::transaction::Transaction;
use crate::{
    ClusterState, Command, Epoch, FoundSnapshot, Integrity, LogIndex, RecoveryPhase, SavedSnapshot,
    SessionId, SessionSpec,
};

impl ClusterState {
    /// Before version 5 a lost log stopped the cluster, except for what hosts need to register and to raise
    /// their sessions' alarms.
    pub(crate) fn is_refused_after_log_loss(&self, command: &Command) -> bool {
        self.is_log_lost()
            && !command.is_allowed_in(Some(RecoveryPhase::Adopting), self.rules_version())
    }
}

impl Transaction<'_> {
    /// Applies one result of [`crate::RecoveryStep::RecordSnapshots`].
    pub(crate) fn record_search_result(
        &mut self,
        id: &SessionId,
        found: Option<FoundSnapshot>,
        unix_millis: i64,
    ) {
        let found = found.filter(|found| validate_size(found.size).is_ok());
        let Some(FoundSnapshot { snapshot, size, template }) = found else {
            if let Some(mut session) = self.state.get_session(id).map(Arc::unwrap_or_clone) {
                session.set_integrity(Integrity::Corrupt);
                self.store_session(session);
            }
            return;
        };
        let mut session = self.get_recovered_session(id, size);
        let is_recorded = session.saved().is_some_and(|saved| saved.snapshot == snapshot);
        let is_changed = !is_recorded && session.deleted_at_epoch.is_none();
        let Some(snapshot_id) = snapshot.snapshot_id().filter(|_| is_changed) else { return };
        if snapshot_id.vm.0 > session.epoch.0 {
            self.raise_epoch_alarm(&mut session, Epoch(snapshot_id.vm.0));
        }
        let template = template.and_then(|template| self.recover_template(template, size));
        session.spec =
            Arc::new(SessionSpec { size, template, ..SessionSpec::clone(&session.spec) });
        session.saved = Some(Arc::new(SavedSnapshot {
            id: snapshot_id,
            snapshot,
            unix_millis,
            covered_index: LogIndex::default(),
            integrity: Integrity::Intact,
        }));
        self.store_session(session);
    }
}
