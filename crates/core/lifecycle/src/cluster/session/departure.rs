//! Deciding whether a VM of a draining host migrates, is evicted or waits. See `journal/drain-pacing.md`.

use crate::cluster::host::counts::AssignmentCounts;
use crate::cluster::session::Eviction;
use crate::cluster::transaction::Transaction;
use crate::{
    Candidate, ClusterState, FreeCapacity, Host, HostId, HostState, LogIndex, Session, VmDemand,
    VmEvent, VmReport, VmSize,
};

/// A drain migrates this many VMs of a host at a time. More would share its link with each freeze.
const MAX_DRAIN_MIGRATIONS: u64 = 8;

/// A drain's migration leaves its destination's capacity divided by this to resumes.
const RESUME_RESERVE_DIVISOR: u64 = 8;
/// The same while the destination evicts a VM. On a congested store most hosts do, and free slots slowly.
const EVICTING_RESERVE_DIVISOR: u64 = 4;
/// The same for a source with fast uploads. Evictions then free slots quickly, and an evicted VM would take one
/// with its next request anyway.
const FAST_RESERVE_DIVISOR: u64 = 16;
/// A busy VM without a destination is evicted only while its host has fewer drain evictions. They share the
/// store with those that free slots for resumes.
const MAX_FALLBACK_EVICTIONS: u64 = 2;
/// From rules version 6, the search for a destination ends after this many hosts beyond the least loaded ones.
const MAX_SEARCHED_HOST_COUNT: usize = 32;

/// The result of a [`VmEvent::Departing`].
enum Departure<'a> {
    Migrate(&'a Host),
    Evict,
    /// The VM keeps serving, and its host repeats the report.
    Wait,
}

impl Host {
    /// Returns how many of `vm_count` VMs that fit the host a drain leaves to resumes. A small host has no reserve.
    fn compute_reserve_count(&self, vm_count: u64, has_fast_uploads: bool) -> u64 {
        let usual_count = vm_count / RESUME_RESERVE_DIVISOR;
        match self.counts.eviction_count {
            _ if has_fast_uploads => (vm_count / FAST_RESERVE_DIVISOR).max(usual_count.min(1)),
            0 => usual_count,
            _ => vm_count / EVICTING_RESERVE_DIVISOR,
        }
    }

    /// Returns whether one more VM of `size` fits beside the reserve for resumes.
    pub(crate) fn has_capacity_beyond_reserve(&self, size: VmSize, has_fast_uploads: bool) -> bool {
        let ((vm_count, used), capacity) = (self.compute_usage(), self.capacity);
        [
            (vm_count, capacity.max_vms.into(), 1),
            (used.memory_bytes, capacity.memory_bytes, size.memory_bytes),
            (used.disk_bytes, capacity.disk_bytes, size.disk_bytes),
        ]
        .into_iter()
        .all(|(used, limit, size): (u64, u64, u64)| {
            limit.saturating_sub(used).checked_div(size).is_none_or(|free_count| {
                free_count > self.compute_reserve_count(limit / size, has_fast_uploads)
            })
        })
    }

    /// Like [`Self::predict_free_capacity`], less the reserve that a source with fast uploads leaves.
    pub fn predict_drain_capacity(
        &self,
        size: VmSize,
        overdue_index: LogIndex,
    ) -> Option<FreeCapacity> {
        let free = self.predict_free_capacity(overdue_index).filter(|_| self.faults.is_empty())?;
        let compute_reserve = |limit: u64, size: u64| {
            self.compute_reserve_count(limit.checked_div(size).unwrap_or_default(), true) * size
        };
        let reserve = VmSize {
            memory_bytes: compute_reserve(self.capacity.memory_bytes, size.memory_bytes),
            disk_bytes: compute_reserve(self.capacity.disk_bytes, size.disk_bytes),
        };
        Some(free.subtract_reserve(compute_reserve(self.capacity.max_vms.into(), 1), reserve))
    }
}

impl Session {
    fn is_awaiting_departure(&self) -> bool {
        let fields = &self.extension().migration;
        fields.is_departure_requested && fields.current.is_none()
    }
}

impl ClusterState {
    /// Removes those `reports` of `host` whose VM would only wait, since they need no log entry. Returns
    /// those with fast uploads that wait for a destination, for which other VMs are worth evicting.
    pub fn remove_waiting_departures(
        &self,
        host: &HostId,
        reports: &mut Vec<VmReport>,
    ) -> Vec<VmDemand> {
        let Some(source) = self.get_host(host) else { return Vec::new() };
        let (mut counts, mut demands) = (source.counts, Vec::new());
        reports.retain(|report| {
            let VmEvent::Departing { has_fast_uploads, .. } = report.event else { return true };
            let Some(session) = self.get_session(&report.session).filter(|session| {
                (session.epoch, session.host()) == (report.epoch, Some(host))
                    && session.is_awaiting_departure()
            }) else {
                return true;
            };
            match self.plan_departure(&session, (source, counts), &report.event, &[]) {
                Departure::Migrate(_) => counts.migration_count += 1,
                Departure::Evict => counts.drain_count += 1,
                Departure::Wait => {
                    if has_fast_uploads && counts.migration_count < MAX_DRAIN_MIGRATIONS {
                        demands.push(VmDemand { session, pinned_host: None });
                    }
                    return false;
                }
            }
            true
        });
        demands
    }

    /// `counts` are those of `source`, the host of `session`.
    fn plan_departure(
        &self,
        session: &Session,
        (source, counts): (&Host, AssignmentCounts),
        event: &VmEvent,
        candidates: &[Candidate],
    ) -> Departure<'_> {
        let &VmEvent::Departing { is_busy: true, has_fast_uploads, may_wait } = event else {
            return Departure::Evict;
        };
        if self.check_migration_source(session).is_err() {
            return Departure::Evict;
        }
        if counts.migration_count >= MAX_DRAIN_MIGRATIONS {
            return Departure::Wait;
        }
        if let Some(host) = self.choose_drain_destination(session, has_fast_uploads, candidates) {
            return Departure::Migrate(host);
        }
        let is_delayed = ((has_fast_uploads && may_wait)
            || counts.drain_count >= MAX_FALLBACK_EVICTIONS)
            && source.get_inventory().is_some_and(|inventory| !inventory.is_shutting_down)
            && (!self.available_hosts.is_empty()
                || self.hosts().any(|host| host.state() == HostState::Ready));
        if is_delayed { Departure::Wait } else { Departure::Evict }
    }

    /// Returns a healthy host that has room for the VM of `session` beyond its reserve.
    pub(super) fn choose_drain_destination(
        &self,
        session: &Session,
        has_fast_uploads: bool,
        candidates: &[Candidate],
    ) -> Option<&Host> {
        let size = session.spec.size;
        let is_eligible = |host: &Host| {
            Some(&host.id) != session.host()
                && host.faults.is_empty()
                && host.has_capacity_beyond_reserve(size, has_fast_uploads)
        };
        self.choose_named_candidate(session, candidates, is_eligible).or_else(|| {
            let hosts = &self.available_hosts;
            let index = if has_fast_uploads { hosts } else { &self.drain_destinations };
            let max_count =
                if self.has_version6_rules() { MAX_SEARCHED_HOST_COUNT } else { usize::MAX };
            let other_hosts = index.list_most_free(size.memory_bytes).take(max_count);
            self.find_least_loaded_or_first(session, hosts, other_hosts, is_eligible)
        })
    }
}

impl Transaction<'_> {
    /// Begins to move the activated VM of `session` off its draining host.
    pub(crate) fn request_departure(&self, session: &mut Session) {
        let inventory = session
            .activated
            .as_ref()
            .and_then(|vm| self.state.hosts[&vm.placement.host].get_inventory());
        if inventory.is_some_and(|inventory| inventory.migrates_vms)
            && self.state.check_migration_source(session).is_ok()
        {
            session.extension_mut().migration.is_departure_requested = true;
        } else {
            session.start_eviction(Eviction::Drain);
        }
    }

    /// Applies `event`, which is [`VmEvent::Departing`].
    pub(crate) fn start_departure(
        &self,
        session: &mut Session,
        event: &VmEvent,
        candidates: &[Candidate],
    ) {
        let Some(id) = session.host().filter(|_| session.is_awaiting_departure()) else { return };
        let source = &self.state.hosts[id];
        match self.state.plan_departure(session, (source, source.counts), event, candidates) {
            Departure::Migrate(host) => self.assign_destination(session, host),
            Departure::Evict => session.start_eviction(Eviction::Drain),
            Departure::Wait => {}
        }
    }
}
