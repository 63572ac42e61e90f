//! A VM that another cluster left on a host, and that no agent may touch.

use sandplane_lifecycle::{HostState, SessionId, VmId, VmKey, VmSize};
use sandplane_vm_sim::VmEvent;

use crate::Cluster;
use crate::monitor::{Finding, require};

const FOREIGN_CLUSTER_ID: &str = "foreign";

impl Cluster {
    /// Creates a VM of another cluster on host `number`, with the id of `session`'s first VM. An
    /// agent finds it at its next start.
    pub async fn add_foreign_vm(&self, number: usize, session: SessionId, size: VmSize) {
        let cluster = FOREIGN_CLUSTER_ID.parse().expect("the cluster id is valid");
        let driver = self.get_vms(number).create_driver(self.operator_runtime());
        let key = VmKey { cluster, session, vm: VmId(1) };
        driver.create_vm(&key, size.into()).await.expect("the host has no fault");
    }

    /// Kills each VM of another cluster that is the last VM of a draining host, as an operator does.
    pub(crate) fn kill_blocking_foreign_vms(&self) {
        let state = self.monitor().get_committed_state();
        for number in 1..=self.config().host_count {
            let host = state.get_host(&self.get_host_id(number));
            if host.is_some_and(|it| it.state() == HostState::Draining && it.vm_count() == 1) {
                let machine = self.get_vms(number);
                for vm in machine.get_vms().iter().filter(|vm| is_foreign(vm.key())) {
                    machine.crash_vm(vm.key());
                }
            }
        }
    }
}

pub(crate) fn is_foreign(key: &VmKey) -> bool {
    key.cluster.as_str() == FOREIGN_CLUSTER_ID
}

pub(crate) fn check_foreign_vm_event(host: usize, event: VmEvent<'_>) -> Result<(), Finding> {
    require!(
        matches!(event, VmEvent::Created | VmEvent::Exited),
        P2,
        "foreign_vm_changed",
        "host-{host} caused {event:?} on a VM of another cluster"
    );
    Ok(())
}
