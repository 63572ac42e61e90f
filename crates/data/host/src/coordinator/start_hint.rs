//! Recording in the object store which VMs the host started or activated last.
//!
//! A log loses only its end. So if it has lost the start or activation of any VM of this host, it has lost
//! the latest one, and the hint shows that while the host is away.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_lifecycle::{Assignment, Intent};
use sandplane_snapshot::StartHint;
use tokio::sync::Notify;

use crate::host::{Host, HostState};

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The VMs of the latest assignment update that started or activated any.
#[derive(Default)]
pub(crate) struct LatestStarts {
    hint: Mutex<StartHint>,
    signal: Notify,
}

impl LatestStarts {
    /// Must be called before `assignments` are applied to `state`.
    pub(crate) fn record_starts(&self, state: &HostState, assignments: &[Arc<Assignment>]) {
        let mut hint = StartHint::default();
        for assignment in assignments {
            let key = (assignment.session.clone(), assignment.vm);
            let slot = state.vms.get(&key);
            let previous = slot.and_then(|it| Some(it.machine.lock().assignment()?.intent));
            match assignment.intent {
                Intent::Restore if slot.is_none() => hint.started_vms.push(key),
                Intent::Restore | Intent::Retire => {}
                _ if previous == Some(Intent::Restore) => hint.activated_vms.push(key),
                _ => {}
            }
        }
        if hint != StartHint::default() {
            *self.hint.lock() = hint;
            self.signal.notify_one();
        }
    }
}

/// Writes the hint after each change. No VM waits for that, so a resume needs no PUT.
pub(crate) async fn write_start_hints(host: Arc<Host>) {
    let starts = &host.latest_starts;
    loop {
        starts.signal.notified().await;
        let hint = starts.hint.lock().clone();
        if let Err(error) = host.engine.write_start_hint(&host.identity.host, &hint).await {
            tracing::debug!(%error, "cannot record the latest VM starts; retrying");
            host.runtime.sleep(RETRY_DELAY).await;
            starts.signal.notify_one();
        }
    }
}
