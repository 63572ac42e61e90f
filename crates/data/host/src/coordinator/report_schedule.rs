//! Choosing the VMs that the reporter examines, so that a pass costs nothing for unchanged VMs.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use sandplane_lifecycle::{Instant, VmKey};
use tokio::sync::Notify;

use crate::coordinator::link::SlotKey;

/// The VMs that may have a new report. Its lock is the last in any lock order.
#[derive(Default)]
pub(crate) struct ChangedVms {
    keys: Mutex<BTreeSet<SlotKey>>,
    signal: Notify,
}

impl ChangedVms {
    /// Makes the reporter examine the VM.
    pub(crate) fn insert(&self, key: &VmKey) {
        self.extend([(key.session.clone(), key.vm)]);
    }

    pub(crate) fn extend(&self, keys: impl IntoIterator<Item = SlotKey>) {
        self.keys.lock().extend(keys);
        self.signal.notify_one();
    }

    pub(crate) fn pop_first(&self) -> Option<SlotKey> {
        self.keys.lock().pop_first()
    }

    /// Completes once the set is not empty.
    pub(crate) async fn wait_for_change(&self) {
        while self.keys.lock().is_empty() {
            self.signal.notified().await;
        }
    }
}

/// The time at which each VM's report can change by itself.
#[derive(Default)]
pub(crate) struct CheckTimes {
    by_key: BTreeMap<SlotKey, Instant>,
    by_time: BTreeSet<(Instant, SlotKey)>,
}

impl CheckTimes {
    /// Schedules a check at `time`, unless an earlier one is scheduled.
    pub(crate) fn schedule_check(&mut self, key: &SlotKey, time: Instant) {
        if self.by_key.get(key).is_none_or(|&scheduled| time < scheduled) {
            self.remove(key);
            self.by_key.insert(key.clone(), time);
            self.by_time.insert((time, key.clone()));
        }
    }

    pub(crate) fn remove(&mut self, key: &SlotKey) {
        if let Some((key, time)) = self.by_key.remove_entry(key) {
            self.by_time.remove(&(time, key));
        }
    }

    pub(crate) fn get_earliest_time(&self) -> Option<Instant> {
        self.by_time.first().map(|(time, _)| *time)
    }

    /// Removes and returns a VM whose check is due at `now`.
    pub(crate) fn pop_due(&mut self, now: Instant) -> Option<SlotKey> {
        let (_, key) = self.by_time.first().filter(|(time, _)| *time <= now)?.clone();
        self.remove(&key);
        Some(key)
    }
}
