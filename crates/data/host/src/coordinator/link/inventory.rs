//! Committing the host's inventory whenever it changes.

use std::sync::Arc;

use sandplane_lifecycle::VmInventory;
use sandplane_protocol::host_stream::HostRequest;
use sandplane_protocol::node::Fenced;

use super::CoordinatorLink;
use super::reports::{call_until_committed, create_report_policy};

impl CoordinatorLink {
    /// Sets the fields of [`VmInventory`]. The host is not `drained` before the first call.
    pub fn set_inventory(&self, unassigned_count: u32, is_reported: bool) {
        let current = &mut self.state.lock().inventory;
        let sequence = current.sequence;
        let inventory = VmInventory { sequence, unassigned_count, is_reported };
        if sequence == 0 || *current != inventory {
            *current = VmInventory { sequence: sequence + 1, ..inventory };
            self.inventory_signal.notify_one();
        }
    }
}

/// Sends the inventory after each change, until the coordinators fence this incarnation.
pub(super) async fn send_inventories(link: Arc<CoordinatorLink>) -> Fenced {
    let (link, policy) = (&link, create_report_policy());
    loop {
        link.inventory_signal.notified().await;
        let send_inventory = |index, timeout| {
            let inventory = link.state.lock().inventory;
            link.call_or_leave(index, HostRequest::Inventory(inventory), timeout)
        };
        if let Err(fenced) = call_until_committed(link, &policy, send_inventory).await {
            return fenced;
        }
    }
}
