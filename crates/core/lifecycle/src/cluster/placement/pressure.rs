//! What a request without a host needs, what hosts can free for it, and the early eviction that does so.

use std::sync::Arc;
use std::time::Duration;

use sandplane_testpoint::record_coverage;

use crate::cluster::session::Eviction;
use crate::cluster::transaction::Transaction;
use crate::{
    ClusterState, Command, Epoch, Host, HostId, HostState, Intent, LogIndex, Refusal, Session,
    SessionCommand, SessionId, SessionState, VmSize,
};

/// What a host has free. It is negative if its agent has restarted with lower limits.
#[derive(Clone, Copy, Debug)]
pub struct FreeCapacity {
    vm_count: i128,
    memory_bytes: i128,
    disk_bytes: i128,
}

impl FreeCapacity {
    /// Returns what remains beside one more VM of `size`, if that fits.
    pub fn reserve_vm(self, size: VmSize) -> Option<Self> {
        let rest = self.add_vms(-1, size);
        (rest.vm_count.min(rest.memory_bytes).min(rest.disk_bytes) >= 0).then_some(rest)
    }

    /// Returns what is free after the destruction of a VM of `size`.
    pub fn release_vm(self, size: VmSize) -> Self {
        self.add_vms(1, size)
    }

    /// Returns what is free beside `vm_count` slots and the total size `reserve`.
    pub(crate) fn subtract_reserve(self, vm_count: u64, reserve: VmSize) -> Self {
        Self { vm_count: self.vm_count - i128::from(vm_count), ..self.add_vms(-1, reserve) }
    }

    fn add_vms(self, count: i128, size: VmSize) -> Self {
        Self {
            vm_count: self.vm_count + count,
            memory_bytes: self.memory_bytes + count * i128::from(size.memory_bytes),
            disk_bytes: self.disk_bytes + count * i128::from(size.disk_bytes),
        }
    }
}

/// The VM of a create or resume that has found no host.
#[derive(Clone, Debug)]
pub struct VmDemand {
    /// The record at the time of the refusal.
    pub session: Arc<Session>,
    /// The host that the request names.
    pub pinned_host: Option<HostId>,
}

impl VmDemand {
    /// Returns the size of the VM.
    pub fn get_size(&self) -> VmSize {
        self.session.spec.size
    }

    /// Returns whether the VM could run on `host` if that had the capacity.
    pub fn accepts_host(&self, host: &Host) -> bool {
        self.pinned_host.as_ref().is_none_or(|id| *id == host.id)
            && host.is_compatible_with(&self.session)
    }

    /// Returns whether `other` fits exactly where this VM does.
    pub fn needs_same_capacity(&self, other: &Self) -> bool {
        let (session, other_session) = (&self.session, &other.session);
        (self.get_size(), &self.pinned_host) == (other.get_size(), &other.pinned_host)
            && session.get_platform() == other_session.get_platform()
            && session.is_platform_unknown() == other_session.is_platform_unknown()
    }

    /// Returns whether another request has started, ended or deleted the session since the refusal.
    pub fn is_outdated(&self, state: &ClusterState) -> bool {
        state.get_record(&self.session.id).is_some_and(|record| record.epoch > self.session.epoch)
    }
}

impl Host {
    /// Returns what it has free, or `None` if it accepts no VM for another reason.
    pub fn compute_free_capacity(&self) -> Option<FreeCapacity> {
        (self.state() == HostState::Ready && !self.awaits_inventory).then(|| {
            let (vm_count, used) = self.compute_usage();
            FreeCapacity {
                vm_count: i128::from(self.capacity.max_vms) - i128::from(vm_count),
                memory_bytes: i128::from(self.capacity.memory_bytes)
                    - i128::from(used.memory_bytes),
                disk_bytes: i128::from(self.capacity.disk_bytes) - i128::from(used.disk_bytes),
            }
        })
    }

    /// Like [`Self::compute_free_capacity`], once its evictions have ended. Those of an unhealthy host
    /// may not end, and do not count. Nor do those whose assignment has not changed after `overdue_index`.
    pub fn predict_free_capacity(&self, overdue_index: LogIndex) -> Option<FreeCapacity> {
        let leaving_vms = self.assignments.values().filter(|(index, assignment)| {
            matches!(assignment.intent, Intent::Evict { .. } | Intent::Retire)
                && assignment.incarnation == self.incarnation
                && self.faults.is_empty()
                && *index > overdue_index
        });
        let free = self.compute_free_capacity()?;
        Some(leaving_vms.fold(free, |free, (_, assignment)| free.release_vm(assignment.size)))
    }
}

impl ClusterState {
    /// Returns how many VMs of `size` make up one part in `divisor` of the VMs, and at most that part of the
    /// hosts' memory and disk.
    pub fn count_reserve_vms(&self, size: VmSize, divisor: u64) -> u64 {
        let hosts = || self.hosts().filter(|host| host.state() == HostState::Ready);
        let count_fitting = |get_limit: fn(&Host) -> u64, bytes: u64| {
            hosts().map(get_limit).fold(0, u64::saturating_add) / bytes.max(1)
        };
        let vm_count: u64 = self.hosts().map(Host::vm_count).sum();
        let memory_count = count_fitting(|host| host.capacity.memory_bytes, size.memory_bytes);
        let disk_count = count_fitting(|host| host.capacity.disk_bytes, size.disk_bytes);
        vm_count.min(memory_count).min(disk_count) / divisor
    }

    /// Returns the VM that a create or resume would start.
    pub fn find_vm_demand(&self, command: &SessionCommand) -> Option<VmDemand> {
        if let SessionCommand::Resume(id, options, _) = command {
            return Some(VmDemand {
                session: self.get_session(id)?,
                pinned_host: options.host.clone(),
            });
        }
        let mut demand = None;
        self.add_candidates(&mut Command::Session(command.clone()), |session| {
            demand = Some(VmDemand { session: Arc::new(session.clone()), pinned_host: None });
            Vec::new()
        });
        demand
    }
}

impl Session {
    /// Returns the time without activity that its host requires for the current early eviction.
    pub(crate) fn get_early_idle_time(&self) -> Option<Duration> {
        let vm = self.activated.as_ref().filter(|vm| vm.eviction == Some(Eviction::Idle))?;
        vm.early_eviction.filter(|(attempt, _)| *attempt == self.attempt).map(|(_, time)| time)
    }
}

impl Transaction<'_> {
    /// Starts an idle eviction that the host refuses if the VM was used within `min_idle_time`.
    pub(crate) fn evict_early(
        &mut self,
        id: &SessionId,
        epoch: Epoch,
        min_idle_time: Duration,
    ) -> Result<(), Refusal> {
        self.update_session(id, |_, session| {
            session.check_epoch(epoch)?;
            if session.state() != SessionState::Active {
                return Err(Refusal::InvalidState(session.state()));
            }
            record_coverage("early_eviction_started");
            session.start_eviction(Eviction::Idle);
            let early_eviction = Some((session.attempt, min_idle_time));
            session.activated.iter_mut().for_each(|vm| vm.early_eviction = early_eviction);
            Ok(())
        })
    }
}
