//! Accepting the state of a backup. Its checksum does not show that this program wrote it, and a
//! replica that stored an inconsistent state would abort at each start.

use std::sync::Arc;

use crate::cluster::session::transitions::validate_size;
use crate::{ClusterState, Host, MAX_TIMEOUT, Refusal, Session, VmSize};

/// Above every counter that a cluster issues.
const MAX_COUNTER: u64 = 1 << 53;

impl ClusterState {
    /// Checks the facts of a decoded backup, and computes all that follows from them again.
    pub fn check_backup(&mut self) -> Result<(), Refusal> {
        for (id, host) in &self.hosts {
            require(host.id == *id, || format!("host {id} has the id {}", host.id))?;
            require(host.leases.contains_key(&host.incarnation), || {
                format!("host {id} has no lease of its incarnation {}", host.incarnation)
            })?;
            let is_in_range = (host.leases.values())
                .all(|lease| lease.duration <= MAX_TIMEOUT && lease.generation.0 < MAX_COUNTER);
            require(is_in_range, || format!("a lease of host {id} is out of range"))?;
        }
        self.templates().try_for_each(|template| validate_size(template.size))?;
        self.sessions.list_after(None).try_for_each(|session| self.check_session(&session))?;
        let counter = self.find_highest_counter();
        require(counter < MAX_COUNTER, || format!("a counter is {counter}, above {MAX_COUNTER}"))?;
        self.rebuild_indexes();
        Ok(())
    }

    fn check_session(&self, session: &Session) -> Result<(), Refusal> {
        let id = &session.id;
        validate_size(session.spec.size)?;
        let counter = session.attempt.0.max(session.rollback_count);
        require(counter < MAX_COUNTER, || format!("a counter of session {id} is {counter}"))?;
        session.placements().try_for_each(|placement| {
            let host = &placement.host;
            require(self.hosts.contains_key(host), || {
                format!("session {id} has a VM on the unknown host {host}")
            })
        })
    }

    fn rebuild_indexes(&mut self) {
        let sessions = std::mem::take(&mut self.sessions);
        (self.sessions_by_state, self.idle_count, self.deleted_count, self.epoch_alarm_count) =
            Default::default();
        (self.rollback_required_count, self.expiring_sessions) = Default::default();
        (self.pending_verifications, self.template_hosts, self.hidden_sessions) =
            Default::default();
        self.reset_usage();
        for session in sessions.list_after(None) {
            self.insert_decoded_session(Arc::unwrap_or_clone(session));
        }
        (self.available_hosts, self.unhealthy_hosts) = Default::default();
        (self.drain_destinations, self.host_ring, self.lease_order) = Default::default();
        for (id, host) in self.hosts.clone() {
            let sizes = || host.assignments.values().map(|(_, assignment)| assignment.size);
            let used = VmSize {
                memory_bytes: sizes().map(|size| size.memory_bytes).sum(),
                disk_bytes: sizes().map(|size| size.disk_bytes).sum(),
            };
            let host = Host { used, ..Host::clone(&host) };
            self.index_host(&id, None, host.get_availability());
            self.lease_order.insert((host.lease_index, id.clone()));
            self.hosts.insert(id, Arc::new(host));
        }
    }
}

fn require(condition: bool, describe: impl FnOnce() -> String) -> Result<(), Refusal> {
    condition.then_some(()).ok_or_else(|| Refusal::OutOfRange(describe()))
}
