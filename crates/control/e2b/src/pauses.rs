//! The `pause` calls that an adapter is serving.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use sandplane_lifecycle::{SessionId, TenantName};
use tokio::sync::Notify;

type SandboxKey = (TenantName, SessionId);

/// Clones share their state.
#[derive(Clone, Default)]
pub(crate) struct PendingPauses {
    /// The number of calls for each sandbox that has any.
    counts: Arc<Mutex<BTreeMap<SandboxKey, usize>>>,
    changed: Arc<Notify>,
}

/// Counts as a call until it is dropped.
pub(crate) struct PauseGuard<'a> {
    pauses: &'a PendingPauses,
    key: SandboxKey,
}

impl PendingPauses {
    pub(crate) fn register_pause(&self, tenant: &TenantName, id: &SessionId) -> PauseGuard<'_> {
        let key = (tenant.clone(), id.clone());
        *self.counts.lock().entry(key.clone()).or_default() += 1;
        self.changed.notify_waiters();
        PauseGuard { pauses: self, key }
    }

    /// Waits until the presence of a call for the sandbox equals `is_pausing`.
    pub(crate) async fn wait_for_state(
        &self,
        tenant: &TenantName,
        id: &SessionId,
        is_pausing: bool,
    ) {
        let key = (tenant.clone(), id.clone());
        loop {
            let change = self.changed.notified();
            if self.counts.lock().contains_key(&key) == is_pausing {
                return;
            }
            change.await;
        }
    }
}

impl Drop for PauseGuard<'_> {
    fn drop(&mut self) {
        let mut counts = self.pauses.counts.lock();
        counts.entry(self.key.clone()).and_modify(|count| *count -= 1);
        counts.retain(|_, count| *count > 0);
        self.pauses.changed.notify_waiters();
    }
}
