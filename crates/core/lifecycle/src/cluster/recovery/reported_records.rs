//! Limiting the records that one host's reports of unassigned VMs add to the state.
//!
//! A report beyond the limit changes nothing. Its host keeps the VM and repeats the report, which
//! applies once a client has resumed one of the sessions or a record has been removed.

use crate::cluster::transaction::Transaction;
use crate::{Host, HostId, Session, SessionId};

/// Covers the VMs of a host whose `max_vms` was lowered.
const MIN_RECORD_LIMIT: usize = 64;
/// A host declares its own `max_vms`.
const MAX_RECORD_LIMIT: usize = 8192;

impl Host {
    /// Returns the limit on the sessions that only its reports have added, and on the VMs that it has
    /// to destroy because of such reports.
    fn get_record_limit(&self) -> usize {
        (2 * self.capacity.max_vms as usize).clamp(MIN_RECORD_LIMIT, MAX_RECORD_LIMIT)
    }

    /// Returns whether its report of a VM of session `id` may add a record.
    pub fn can_add_record(&self, id: &SessionId) -> bool {
        let ids = &self.recovery.reported_sessions;
        ids.len() < self.get_record_limit() || ids.contains(id)
    }

    /// Returns whether another unassigned VM of it may be retired.
    pub(crate) fn can_add_retirement(&self) -> bool {
        self.assignments.len() < 2 * self.get_record_limit()
    }
}

impl Session {
    /// Returns whether a client has created the session, or has accepted its recovered state.
    fn is_used_by_client(&self) -> bool {
        self.exists() && !self.is_unverified && self.deleted_at_epoch.is_none()
    }
}

impl Transaction<'_> {
    /// Counts session `id` against the limit of `host`, unless clients can see it. Returns `false`
    /// beyond that limit.
    pub(crate) fn admit_reported_session(&mut self, host: &HostId, id: &SessionId) -> bool {
        if !self.has_version4_rules() || self.state.get_session(id).is_some() {
            return true;
        }
        if !self.state.hosts[host].can_add_record(id) {
            self.retain_reported_sessions(host, |it| it.is_none_or(|it| !it.is_used_by_client()));
        }
        let is_admitted = self.state.hosts[host].can_add_record(id);
        if is_admitted {
            self.update_host(host, |host| host.recovery.reported_sessions.insert(id.clone()));
        }
        is_admitted
    }

    /// Stops counting the sessions without a record. A removal voids their lookups.
    pub(crate) fn release_removed_sessions(&mut self) {
        for host in self.state.hosts.clone().keys() {
            self.retain_reported_sessions(host, |it| it.is_some_and(|it| !it.is_used_by_client()));
        }
    }

    fn retain_reported_sessions(&mut self, host: &HostId, is_kept: fn(Option<&Session>) -> bool) {
        for id in self.state.hosts[host].recovery.reported_sessions.clone() {
            if !is_kept(self.state.get_record(&id).as_deref()) {
                self.update_host(host, |host| host.recovery.reported_sessions.remove(&id));
            }
        }
    }
}
