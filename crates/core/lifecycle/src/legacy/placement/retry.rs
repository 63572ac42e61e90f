//! Choosing a host for a session whose restore has failed.
//!
//! The state does not show whether the cause of a failure has ended. So each request tries healthy
//! hosts again, and its last placement cycles through all hosts, so that retries reach each one.

use super::MAX_PLACEMENT_COUNT;
use super::choice::HostSearch;
use crate::cluster::transaction::Transaction;
use crate::{Host, HostHealth, HostId, Session};

impl Transaction<'_> {
    /// Chooses a host outside `excluded`. `placement_count` counts the request's placements,
    /// including this one.
    pub(crate) fn choose_next_host(
        &self,
        session: &Session,
        pinned: Option<&HostId>,
        excluded: &[HostId],
        is_rollback: bool,
        placement_count: u32,
    ) -> Option<&Host> {
        let failed_hosts = &session.extension().placement.legacy.failed_hosts;
        if pinned.is_some() || failed_hosts.is_empty() {
            return self.choose_host(session, pinned, excluded);
        }
        let retry_host = self.find_rollback_retry_host(session).filter(|_| is_rollback);
        if retry_host.is_some_and(|host| host.health() == HostHealth::Healthy) {
            return retry_host;
        }
        let tried_hosts = &[failed_hosts, excluded].concat();
        if self.has_healthy_host(session, tried_hosts) {
            return self.choose_host(session, None, tried_hosts);
        }
        // Caches and load decide again, or sessions that failed together would share one host.
        if placement_count == 1 && self.has_healthy_host(session, excluded) {
            return self.choose_host(session, None, excluded);
        }
        let search = HostSearch { state: self.state, session, excluded, seed: 0 };
        let list_oldest_failures =
            || failed_hosts.iter().rev().filter_map(|id| search.find_eligible(id));
        // `restore_failed` is, like `failed_hosts`, only the record of an earlier failure.
        if placement_count < MAX_PLACEMENT_COUNT
            && let Some(host) = [HostHealth::Healthy, HostHealth::RestoreFailed]
                .into_iter()
                .find_map(|health| list_oldest_failures().find(|host| host.health() == health))
        {
            return Some(host);
        }
        // A host that cannot save is preferred only for a rollback, which one damaged read abandons.
        let is_usable = |host: &&Host| is_rollback || !host.health().is_store_fault();
        let untried_search = HostSearch { excluded: tried_hosts, ..search };
        retry_host
            .or_else(|| self.choose_host(session, None, tried_hosts).filter(is_usable))
            .or_else(|| {
                let unhealthy_hosts = self.state.get_available_hosts(false);
                let ids = unhealthy_hosts.list_most_free(session.spec.size.memory_bytes);
                ids.filter_map(|id| untried_search.find_eligible(id)).find(is_usable)
            })
            .or_else(|| list_oldest_failures().find(is_usable))
            .or_else(|| self.choose_host(session, None, excluded))
    }

    /// Returns whether the starting VM is a rollback on one of `failed_hosts`, which only precedes an
    /// unhealthy `rollback_retry_host` because it may have recovered.
    pub(crate) fn is_retrying_failed_host(&self, session: &Session) -> bool {
        let failed_hosts = &session.extension().placement.legacy.failed_hosts;
        let vm = session.starting.as_ref().filter(|vm| vm.pinned_host.is_none());
        vm.is_some_and(|vm| {
            vm.rollback_epoch.is_some()
                && failed_hosts.contains(&vm.placement.host)
                && self.find_rollback_retry_host(session).is_some_and(|host| {
                    host.health() != HostHealth::Healthy && host.id != vm.placement.host
                })
        })
    }

    /// Returns the session's `rollback_retry_host` if it can take the VM, and its health lets it
    /// complete a restore.
    fn find_rollback_retry_host(&self, session: &Session) -> Option<&Host> {
        use HostHealth::{DiskFull, Healthy, WriteDenied};
        let id = session.extension().placement.legacy.rollback_retry_host.as_ref()?;
        let host = self.choose_host(session, Some(id), &[]);
        host.filter(|host| matches!(host.health(), Healthy | DiskFull | WriteDenied))
    }

    /// Returns whether a healthy host outside `excluded` can take a VM of `session`.
    fn has_healthy_host(&self, session: &Session, excluded: &[HostId]) -> bool {
        HostSearch { state: self.state, session, excluded, seed: 0 }.find_cheapest(true).is_some()
    }
}
