//! Saving the VMs before the machine shuts down.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use sandplane_runtime::Runtime;
use sandplane_vm::VmDriver;

use crate::host::{Host, HostState};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A host without VMs has nothing to lose, so it waits only this long for the commit of its announcement.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(5);

/// Drains the host. A VM leaves `vms` once its snapshot and its destruction are committed.
pub(crate) async fn evict_all_vms(
    runtime: &Runtime,
    driver: &dyn VmDriver,
    registered: &OnceLock<Arc<Host>>,
) {
    let host = loop {
        if let Some(host) = registered.get() {
            break host;
        }
        if driver.list_vms().await.is_ok_and(|vms| vms.is_empty()) {
            return;
        }
        runtime.sleep(POLL_INTERVAL).await;
    };
    host.link.announce_shutdown();
    // Until the announcement is committed, the host can be assigned another VM.
    let deadline = runtime.now() + ANNOUNCEMENT_TIMEOUT;
    while (!host.link.is_inventory_committed() && runtime.now() < deadline)
        || has_unsaved_vms(&host.state.lock())
    {
        runtime.sleep(POLL_INTERVAL).await;
    }
}

fn has_unsaved_vms(state: &HostState) -> bool {
    !state.foreign_vms.is_empty()
        || state.vms.values().any(|slot| !slot.machine.lock().has_nothing_to_save())
}
