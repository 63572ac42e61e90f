//! Keeping background loads from filling the kernel's queue of unwritten pages, behind which every
//! guest's writes would wait.

use std::time::Duration;

use sandplane_runtime::Runtime;
use sandplane_testpoint::record_coverage;

use crate::ObjectCache;

/// While the disk is congested, the host starts one background read in this time, so every load ends.
const MAX_DELAY: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Admits one host's background reads in their order of arrival.
#[derive(Default)]
pub(crate) struct DiskGate(tokio::sync::Mutex<()>);

impl DiskGate {
    /// Waits until the disk of `cache`, which also holds the VMs' files, can take more writes.
    pub(crate) async fn wait_for_disk(&self, runtime: &Runtime, cache: &ObjectCache) {
        let _guard = self.0.lock().await;
        let deadline = runtime.now() + MAX_DELAY;
        while cache.is_disk_congested() && runtime.now() < deadline {
            record_coverage("background_read_waited_for_disk");
            runtime.sleep(POLL_INTERVAL).await;
        }
    }
}
