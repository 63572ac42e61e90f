//! Recording in the object store which VMs the host started last.
//!
//! A log loses only its end. So if it has lost the start of any VM of this host, it has lost the latest
//! one, and the hint shows that while the host is away.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_lifecycle::{SessionId, VmId};
use tokio::sync::Notify;

use crate::host::Host;

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The VMs of the latest assignment update that started any.
#[derive(Default)]
pub(crate) struct LatestStarts {
    vms: Mutex<Vec<(SessionId, VmId)>>,
    signal: Notify,
}

impl LatestStarts {
    pub(crate) fn record_starts(&self, vms: Vec<(SessionId, VmId)>) {
        if !vms.is_empty() {
            *self.vms.lock() = vms;
            self.signal.notify_one();
        }
    }
}

/// Writes the hint after each start. No VM waits for that, so a resume needs no PUT.
pub(crate) async fn write_start_hints(host: Arc<Host>) {
    let starts = &host.latest_starts;
    loop {
        starts.signal.notified().await;
        let vms = starts.vms.lock().clone();
        if let Err(error) = host.engine.write_start_hint(&host.identity.host, &vms).await {
            tracing::debug!(%error, "cannot record the latest VM starts; retrying");
            host.runtime.sleep(RETRY_DELAY).await;
            starts.signal.notify_one();
        }
    }
}
