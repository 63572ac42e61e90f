//! What an agent has said about its VMs that have no assignment.
//!
//! The absence of an assignment is no evidence of an empty host. After a restore no VM has one, and
//! some VMs are kept without one.

use sandplane_encoding::Numbered;
use sandplane_testpoint::is_bug_planted;

use crate::cluster::transaction::Transaction;
use crate::{
    ClusterState, Host, HostId, Incarnation, LeaseState, LogIndex, Refusal, VmKey, VmSize,
};

/// One incarnation's summary of its VMs that have no assignment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Numbered)]
pub struct VmInventory {
    /// Rises with each change, so that a late duplicate replaces nothing.
    #[tag(1)]
    pub sequence: u64,
    /// Number of those VMs whose process may exist, including those of other clusters.
    #[tag(2)]
    pub unassigned_count: u32,
    /// Total size of those whose process was found, if there is one.
    #[tag(3)]
    pub unassigned_size: Option<VmSize>,
    /// The index up to which the agent had applied its assignments, unless `unassigned_count` is 0.
    #[tag(4)]
    pub applied_index: LogIndex,
    /// Whether the report of each is committed, so that each is adopted, awaited or kept.
    #[tag(5)]
    pub is_reported: bool,
    /// Whether the machine is shutting down, which drains the host until its next incarnation.
    #[tag(6)]
    pub is_shutting_down: bool,
    /// Whether its cache can have durable pins, and repairs the store's objects on request (R30).
    #[tag(7)]
    pub keeps_pins: bool,
    /// The latest applied index at which it had no pin, and no VM that could add one.
    #[tag(8)]
    pub unpinned_index: Option<LogIndex>,
    /// Whether a drain migrates its busy VMs. Otherwise it evicts all of them.
    #[tag(50)]
    pub migrates_vms: bool,
}

impl Host {
    /// Returns the current incarnation's latest inventory.
    pub fn get_inventory(&self) -> Option<VmInventory> {
        self.inventory
    }

    /// Returns whether its cache may hold the only intact copy of a saved page. A pin follows an
    /// assignment, so no report of a new pin has to precede the end of its eviction.
    pub fn may_have_pins(&self) -> bool {
        self.get_inventory().is_some_and(|inventory| {
            inventory.keeps_pins && inventory.unpinned_index < Some(self.assignment_index)
        })
    }

    /// Returns whether its next incarnation is expected to find a VM without an assignment.
    pub(crate) fn expects_unassigned_vms(&self) -> bool {
        self.awaits_inventory
            || self.is_fenced()
            || self.get_inventory().is_some_and(|inventory| inventory.unassigned_count > 0)
    }

    /// Returns whether the current incarnation has said that each of its VMs has an assignment.
    pub(crate) fn has_only_assigned_vms(&self) -> bool {
        self.get_inventory().is_some_and(|inventory| inventory.unassigned_count == 0)
            || is_bug_planted("r12_drained_without_inventory")
            || is_bug_planted("r12_drained_before_search")
    }
}

impl ClusterState {
    /// Returns whether the VM `key` belongs to this cluster and has an assignment on `host`.
    pub fn is_vm_assigned(&self, host: &HostId, key: &VmKey) -> bool {
        let has_assignment =
            |it: &Host| it.assignments.contains_key(&(key.session.clone(), key.vm));
        self.id() == Some(&key.cluster) && self.get_host(host).is_some_and(has_assignment)
    }

    /// Returns a host that holds a lease and may have a VM that it has not reported yet.
    pub fn find_unreported_host(&self) -> Option<&Host> {
        let mut hosts = self.hosts().filter(|_| !is_bug_planted("r14_adoption_ends_by_timer"));
        hosts.find(|host| {
            host.lease().state < LeaseState::Expired
                && host.get_inventory().is_none_or(|inventory| !inventory.is_reported)
        })
    }
}

impl Transaction<'_> {
    pub(crate) fn record_inventory(
        &mut self,
        id: &HostId,
        incarnation: Incarnation,
        inventory: VmInventory,
    ) -> Result<(), Refusal> {
        let host = self.state.require_host(id)?;
        host.check_incarnation(incarnation)?;
        if host.get_inventory().is_none_or(|recorded| recorded.sequence < inventory.sequence) {
            self.update_host(id, |host| {
                host.inventory = Some(inventory);
                host.awaits_inventory = false;
                host.upgraded_incarnation.take_if(|it| *it == incarnation);
            });
            if inventory.is_shutting_down {
                self.evict_host_vms(id);
            }
        }
        Ok(())
    }
}
