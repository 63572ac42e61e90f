//! The leader's unrequested reads of the snapshots whose recorded integrity is in doubt. One that
//! contradicts the record requests a verification, so an unchanged result costs no command.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sandplane_lifecycle::{
    Instant, Integrity, IntegrityCommand, LeaseState, LogIndex, Session, SessionId, SessionState,
    SnapshotId, TemplateName,
};
use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::Verifier;
use super::confirmation::{delegate_read, is_restorable};
use super::repair::read_session_with_repairs;

const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// The delay between two reads of a corrupt snapshot doubles from this to `sweep_interval`.
const INITIAL_DELAY: Duration = Duration::from_secs(10);

impl Verifier<'_> {
    /// Clears the mark of each corrupt snapshot that reads intact again or that a host can repair. That
    /// revives a dead session, and ends an active one's wait for its missing pages.
    pub(crate) async fn recheck_dead_sessions(&self) {
        let (cluster, runtime) = (self.cluster, &self.cluster.runtime);
        // The time of each snapshot's next read, and the delay that led to it.
        let mut schedule = BTreeMap::<(SessionId, SnapshotId), (Instant, Duration)>::new();
        let mut silent_hosts = BTreeSet::new();
        loop {
            runtime.sleep(POLL_INTERVAL).await;
            if !self.is_leading()
                || is_bug_planted("r20_corruption_is_not_rechecked")
                || is_bug_planted("r20_resume_skips_verification")
            {
                continue;
            }
            let state = cluster.read(Clone::clone);
            // An idle session with a corrupt snapshot is dead.
            let states = SessionState::ALL.iter().copied().filter(|&it| match it {
                SessionState::Idle => false,
                SessionState::Dead => true,
                _ => !is_bug_planted("r20_only_dead_sessions_are_rechecked"),
            });
            let sessions =
                states.flat_map(|it| state.list_sessions(Some(it), None, None)).filter(|it| {
                    it.state() == SessionState::Dead
                        || it.saved().is_some_and(|saved| saved.is_corrupt())
                });
            let keys: Vec<_> =
                sessions.filter_map(|it| Some((it.id().clone(), it.saved_id()?))).collect();
            let silent = state.hosts().filter(|host| host.lease().state != LeaseState::Live);
            let previous_hosts = std::mem::replace(
                &mut silent_hosts,
                silent.map(|host| host.id().clone()).collect(),
            );
            drop(state);
            // A host that returns may have the only intact copy.
            if !previous_hosts.is_subset(&silent_hosts) {
                let first_read = (runtime.now() + INITIAL_DELAY, INITIAL_DELAY);
                schedule
                    .values_mut()
                    .for_each(|read| *read = (read.0.min(first_read.0), first_read.1));
            }
            let previous_schedule = std::mem::take(&mut schedule);
            for key in keys {
                let first_read = (runtime.now() + INITIAL_DELAY, INITIAL_DELAY);
                let (mut due_at, mut delay) =
                    previous_schedule.get(&key).copied().unwrap_or(first_read);
                if due_at <= runtime.now() && self.is_leading() {
                    self.recheck_session(&key.0).await;
                    delay = (2 * delay).min(cluster.config.sweep_interval.max(INITIAL_DELAY));
                    due_at = runtime.now() + delay;
                }
                schedule.insert(key, (due_at, delay));
            }
        }
    }

    /// Reads the idle sessions of each damaged template, once for each report of the damage.
    pub(crate) async fn recheck_template_sessions(&self) {
        let cluster = self.cluster;
        let mut examined_reports = BTreeMap::<TemplateName, LogIndex>::new();
        loop {
            cluster.runtime.sleep(POLL_INTERVAL).await;
            let report = cluster.read(|state| {
                let (template, damage) =
                    state.list_damaged_templates().find(|(template, damage)| {
                        damage.is_confirmed
                            && examined_reports.get(&template.name) != Some(&damage.report_index)
                    })?;
                Some((template.name.clone(), damage.report_index))
            });
            let is_due =
                self.is_leading() && !is_bug_planted("r20_template_damage_skips_idle_sessions");
            if let Some((name, report_index)) = report.filter(|_| is_due)
                && self.recheck_sessions_of(&name).await
            {
                examined_reports.insert(name, report_index);
            }
        }
    }

    /// Returns whether every session of the template `name` was examined.
    async fn recheck_sessions_of(&self, name: &TemplateName) -> bool {
        let is_in_doubt = |session: &Session| {
            session.spec().template.as_ref().is_some_and(|template| template.name == *name)
                && session.saved().is_some_and(|saved| saved.integrity == Integrity::Intact)
        };
        let ids: Vec<_> = {
            let state = self.cluster.read(Clone::clone);
            let sessions = state.list_sessions(Some(SessionState::Idle), None, None);
            sessions.filter(|it| is_in_doubt(it)).map(|it| it.id().clone()).collect()
        };
        let mut is_complete = true;
        for id in ids {
            if !self.is_leading() || !self.cluster.read(|state| state.is_template_damaged(name)) {
                return false;
            }
            is_complete &= self.recheck_session(&id).await;
        }
        is_complete
    }

    /// Returns `false` if the store or the log did not answer.
    async fn recheck_session(&self, id: &SessionId) -> bool {
        let session = self.cluster.read(|state| state.get_session(id));
        let session = session.filter(|session| session.pending_verification().is_none());
        let Some(saved) = session.as_deref().and_then(Session::saved) else { return true };
        let result = if !self.gate.has_cluster_store().await {
            delegate_read(self.cluster, &saved.snapshot).await
        } else if saved.snapshot.manifest.is_truncated() {
            is_restorable(&self.engine.reread_manifest(&saved.snapshot).await.map(drop))
        } else {
            let read = || self.engine.verify(&saved.snapshot);
            let readers = (self.cluster, &self.engine);
            is_restorable(&read_session_with_repairs(readers, id, &saved.snapshot, read).await)
        };
        let Some(is_restorable) = result else { return false };
        if is_restorable != saved.is_corrupt() {
            return true;
        }
        record_coverage("outdated_integrity_found");
        self.cluster.propose(IntegrityCommand::RequestVerification(id.clone())).await.is_ok()
    }
}
