//! A flag for which tasks can wait.

use std::sync::atomic::{AtomicBool, Ordering};

use tokio::sync::Notify;

/// A flag that is set once.
#[derive(Default)]
pub(crate) struct Signal {
    is_set: AtomicBool,
    change: Notify,
}

impl Signal {
    pub(crate) fn set(&self) {
        self.is_set.store(true, Ordering::SeqCst);
        self.change.notify_waiters();
    }

    pub(crate) async fn wait_until_set(&self) {
        let change = self.change.notified();
        if !self.is_set.load(Ordering::SeqCst) {
            change.await;
        }
    }
}
