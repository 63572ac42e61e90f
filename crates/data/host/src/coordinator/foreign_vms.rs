//! Watching the VMs that another cluster left on the host.
//!
//! No agent of this cluster can save such a VM, and it may have the only copy of a write: replicas
//! that lose their directories initialize a new cluster, and a restore brings the former one back.
//! So it counts as a VM without an assignment until its process ends.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::{VmKey, VmSize};
use sandplane_vm::VmLookup;

use crate::coordinator::inventory::update_inventory;
use crate::host::Host;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The VMs of other clusters whose process may exist, each with its size once it is found.
pub(crate) type ForeignVms = BTreeMap<VmKey, Option<VmSize>>;

/// Removes each VM from the host's `foreign_vms` when its process ends. A failed lookup keeps it.
pub(crate) async fn watch_foreign_vms(host: Arc<Host>) {
    loop {
        let previous_vms = host.state.lock().foreign_vms.clone();
        if previous_vms.is_empty() {
            return;
        }
        let mut vms = ForeignVms::new();
        for (key, previous_size) in &previous_vms {
            let size = match host.driver.find_vm(key).await {
                Ok(VmLookup::Alive(vm)) => Some(vm.geometry().size),
                Ok(VmLookup::Exited | VmLookup::Unknown) => continue,
                Err(error) => {
                    tracing::debug!(vm = %key, %error, "cannot look up a VM of another cluster");
                    *previous_size
                }
            };
            if size != *previous_size {
                tracing::warn!(
                    vm = %key,
                    "keeping a VM of another cluster, which blocks a drain and a shutdown; restore \
                     that cluster's backup, or kill the VM's process to give up its writes"
                );
            }
            vms.insert(key.clone(), size);
        }
        if vms != previous_vms {
            host.state.lock().foreign_vms = vms;
            update_inventory(&host);
        }
        host.runtime.sleep(POLL_INTERVAL).await;
    }
}
