//! The check that every fork and named snapshot has survived the faults.

use std::time::Duration;

use futures::future::join_all;
use sandplane_client::ClientError;
use sandplane_lifecycle::{SessionId, SnapshotName};

use super::model::FamilyModel;
use super::{Family, MAX_THINK_TIME};
use crate::Invariant;

impl Family<'_> {
    /// Reads each session and named snapshot, within `timeout` for each. It then deletes about half of
    /// them, so that the check for leaks covers both cases. No fault may be active.
    pub(in crate::swarm) async fn audit(mut self, timeout: Duration) {
        if !self.is_enabled {
            return;
        }
        self.client = self.cluster.create_client(self.cluster.client_runtime());
        self.remove_lost_members();
        let ids = self.model.lock().live_ids.clone();
        join_all(ids.iter().map(|id| self.audit_session(id, timeout))).await;
        let names: Vec<_> = self.model.lock().snapshots.keys().cloned().collect();
        for name in names {
            self.audit_snapshot(&name, timeout).await;
        }
    }

    /// Removes from the model what an import cannot find: the created sessions without a snapshot or a VM of their
    /// own, and the names and forks without a record. The monitor has checked each of those losses.
    fn remove_lost_members(&self) {
        let (state, mut model) = (self.cluster.monitor().state.lock(), self.model.lock());
        let (FamilyModel { snapshots, live_ids, fork_ids, .. }, catalog) =
            (&mut *model, &state.catalog);
        snapshots
            .retain(|name, _| !(catalog.may_lack_records && catalog.lost_names.contains(name)));
        live_ids.retain(|id| {
            let truth = &state.sessions[id];
            truth.lost_record.is_none()
                || (fork_ids.contains(id) && !catalog.may_lack_records)
                || truth.saved.is_some()
                || state.committed.get_session(id).is_some()
        });
    }

    async fn audit_session(&self, id: &SessionId, timeout: Duration) {
        let read = async || match self.check_contents(id).await {
            // A root without a snapshot has died.
            Err(_) if !self.model.lock().live_ids.contains(id) => Ok(()),
            result => result,
        };
        self.require_success(id, timeout, read).await;
        if self.cluster.client_runtime().random_u64().is_multiple_of(2) {
            self.require_success(id, timeout, || self.client.delete_session(id, None)).await;
        }
    }

    async fn audit_snapshot(&self, name: &SnapshotName, timeout: Duration) {
        let id: SessionId = self.generate_name();
        self.require_success(&id, timeout, || self.start_from_snapshot(name, id.clone())).await;
        if self.cluster.client_runtime().random_u64().is_multiple_of(2) {
            self.client.delete_snapshot(name).await.ok();
        }
        self.audit_session(&id, timeout).await;
    }

    async fn require_success<F: Future<Output = Result<(), ClientError>>>(
        &self,
        id: &SessionId,
        timeout: Duration,
        call: impl Fn() -> F,
    ) {
        let mut last_error = None;
        let calls = async {
            while let Err(error) = call().await {
                last_error = Some(error);
                self.cluster.world().sleep(MAX_THINK_TIME).await;
            }
        };
        if self.cluster.client_runtime().timeout(timeout, calls).await.is_err() {
            let message = format!("the session is unusable after {timeout:?}: {last_error:?}");
            self.cluster.report_violation(Invariant::P4, "fork_lost", Some(id), message);
            // Yielding ends the event, and with it the run.
            self.cluster.world().sleep(Duration::from_nanos(1)).await;
        }
    }
}
