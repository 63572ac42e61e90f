//! Mutual exclusion of the driver's operations on one VM.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use sandplane_lifecycle::VmKey;
use tokio::sync::Notify;

#[derive(Default)]
pub(crate) struct KeyLocks {
    locked: Mutex<BTreeSet<VmKey>>,
    unlocked: Notify,
}

/// Holds one key. It can move into a job that outlives a cancelled caller.
pub(crate) struct KeyGuard {
    locks: Arc<KeyLocks>,
    pub(crate) key: VmKey,
}

impl KeyLocks {
    pub(crate) fn try_lock(self: &Arc<Self>, key: &VmKey) -> Option<KeyGuard> {
        let is_acquired = self.locked.lock().insert(key.clone());
        is_acquired.then(|| KeyGuard { locks: self.clone(), key: key.clone() })
    }

    pub(crate) async fn lock(self: &Arc<Self>, key: &VmKey) -> KeyGuard {
        loop {
            let unlocked = self.unlocked.notified();
            if let Some(guard) = self.try_lock(key) {
                return guard;
            }
            unlocked.await;
        }
    }
}

impl Drop for KeyGuard {
    fn drop(&mut self) {
        self.locks.locked.lock().remove(&self.key);
        self.locks.unlocked.notify_waiters();
    }
}
