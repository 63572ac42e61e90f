//! Committing the host's inventory whenever it changes.

use std::sync::Arc;

use futures::TryFutureExt;
use sandplane_lifecycle::{LogIndex, VmInventory, VmSize};
use sandplane_protocol::host_stream::HostRequest;
use sandplane_protocol::node::Fenced;
use sandplane_testpoint::is_bug_planted;

use super::CoordinatorLink;
use super::reports::{call_until_committed, create_report_policy};

impl CoordinatorLink {
    /// Sets the fields of [`VmInventory`]. The host is not `drained` before the first call.
    pub fn set_inventory(
        &self,
        unassigned_count: u32,
        unassigned_size: Option<VmSize>,
        is_reported: bool,
        applied_index: LogIndex,
    ) {
        // Without an unassigned VM the index is unused, and its changes need no commit.
        let applied_index = if unassigned_count == 0 { LogIndex::default() } else { applied_index };
        let current = &mut self.state.lock().inventory;
        let inventory = VmInventory {
            unassigned_count,
            unassigned_size,
            applied_index,
            is_reported,
            ..*current
        };
        if current.sequence == 0 || *current != inventory {
            *current = VmInventory { sequence: current.sequence + 1, ..inventory };
            self.inventory_signal.notify_one();
        }
    }

    /// Announces that the host keeps pins, and sets [`VmInventory::unpinned_index`].
    pub(crate) fn set_pin_status(&self, unpinned_index: Option<LogIndex>) {
        let inventory = &mut self.state.lock().inventory;
        let previous = *inventory;
        (inventory.keeps_pins, inventory.unpinned_index) = (true, unpinned_index);
        if inventory.sequence > 0 && *inventory != previous {
            inventory.sequence += 1;
            self.inventory_signal.notify_one();
        }
    }

    /// Sets [`VmInventory::migrates_vms`] before the first inventory.
    pub(crate) fn set_migrates_vms(&self, migrates_vms: bool) {
        self.state.lock().inventory.migrates_vms = migrates_vms;
    }

    /// Asks the coordinators to drain this incarnation, with the next inventory.
    pub(crate) fn announce_shutdown(&self) {
        let inventory = &mut self.state.lock().inventory;
        inventory.is_shutting_down = true;
        if inventory.sequence > 0 {
            inventory.sequence += 1;
            self.inventory_signal.notify_one();
        }
    }

    /// Returns whether the coordinators have committed the latest inventory.
    pub(crate) fn is_inventory_committed(&self) -> bool {
        let state = self.state.lock();
        state.committed_sequence > 0 && state.committed_sequence == state.inventory.sequence
    }
}

/// Sends the inventory after each change, until the coordinators fence this incarnation.
///
/// The first one waits for a grant, so `drained` also shows that the incarnation's heartbeats work.
pub(super) async fn send_inventories(link: Arc<CoordinatorLink>) -> Fenced {
    let (link, policy) = (&link, create_report_policy());
    if !is_bug_planted("r12_drained_without_grant") {
        link.grant_signal.notified().await;
    }
    loop {
        link.inventory_signal.notified().await;
        let send_inventory = |index, timeout| {
            let inventory = link.state.lock().inventory;
            link.call_or_leave(index, HostRequest::Inventory(inventory), timeout)
                .map_ok(move |_| inventory.sequence)
        };
        match call_until_committed(link, &policy, send_inventory).await {
            Ok(sequence) => link.state.lock().committed_sequence = sequence,
            Err(fenced) => return fenced,
        }
    }
}
