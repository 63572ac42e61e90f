//! The calls of one kind that an adapter is serving for each sandbox.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use sandplane_lifecycle::{SessionId, TenantName};
use tokio::sync::Notify;

type SandboxKey = (TenantName, SessionId);

/// Clones share their state.
#[derive(Clone, Default)]
pub(crate) struct PendingCalls {
    /// The number of calls for each sandbox that has any.
    counts: Arc<Mutex<BTreeMap<SandboxKey, usize>>>,
    changed: Arc<Notify>,
}

/// Counts as a call until it is dropped.
pub(crate) struct CallGuard {
    calls: PendingCalls,
    key: SandboxKey,
}

impl PendingCalls {
    pub(crate) fn register_call(&self, tenant: &TenantName, id: &SessionId) -> CallGuard {
        let key = (tenant.clone(), id.clone());
        *self.counts.lock().entry(key.clone()).or_default() += 1;
        self.changed.notify_waiters();
        CallGuard { calls: self.clone(), key }
    }

    /// Waits until the presence of a call for the sandbox equals `has_call`.
    pub(crate) async fn wait_for_state(&self, tenant: &TenantName, id: &SessionId, has_call: bool) {
        let key = (tenant.clone(), id.clone());
        loop {
            let change = self.changed.notified();
            if self.counts.lock().contains_key(&key) == has_call {
                return;
            }
            change.await;
        }
    }
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        let mut counts = self.calls.counts.lock();
        if *counts.entry(self.key.clone()).and_modify(|count| *count -= 1).or_default() == 0 {
            counts.remove(&self.key);
        }
        self.calls.changed.notify_waiters();
    }
}
