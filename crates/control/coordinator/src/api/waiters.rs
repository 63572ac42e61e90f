//! The limit on requests that wait for a host.
//!
//! A request that expects a long wait takes its slot before its commit, so that it can be refused
//! with nothing applied. It can displace only a waiter of a lower [`Priority`]. That one's transfer
//! continues, and its client's next attempt waits for it again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use sandplane_lifecycle::SessionId;
use sandplane_protocol::{ApiError, ErrorCode};

/// What a request waits for, in ascending order of priority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// A later request waits for the same session. Those of one session cannot exclude another's.
    Duplicate,
    /// A fleet roll has thousands that take minutes, and they must not exclude restores.
    Upload,
    /// The start of a VM, or a host's reply.
    Restore,
}

/// Orders waiters by their arrival.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct WaiterId(u64);

pub(crate) struct Waiters {
    max_count: usize,
    refusal_count: Counter,
    table: Mutex<WaiterTable>,
}

#[derive(Default)]
struct WaiterTable {
    next_id: WaiterId,
    /// Dropping a sender displaces its waiter.
    entries: BTreeMap<WaiterId, (Priority, oneshot::Sender<()>)>,
    /// The keys of `entries`, in the order of their displacement.
    order: BTreeSet<(Priority, WaiterId)>,
    /// The latest waiter of each session.
    latest_ids: BTreeMap<SessionId, WaiterId>,
}

impl WaiterTable {
    fn insert_entry(&mut self, id: WaiterId, priority: Priority, sender: oneshot::Sender<()>) {
        self.entries.insert(id, (priority, sender));
        self.order.insert((priority, id));
    }

    fn remove_entry(&mut self, id: WaiterId) -> Option<oneshot::Sender<()>> {
        let (priority, sender) = self.entries.remove(&id)?;
        self.order.remove(&(priority, id));
        Some(sender)
    }

    fn set_priority(&mut self, id: WaiterId, priority: Priority) {
        if let Some(sender) = self.remove_entry(id) {
            self.insert_entry(id, priority, sender);
        }
    }
}

impl Waiters {
    pub(super) fn new(max_count: usize, refusal_count: Counter) -> Arc<Self> {
        Arc::new(Self { max_count, refusal_count, table: Mutex::default() })
    }

    pub(crate) fn count_waiters(&self) -> usize {
        self.table.lock().entries.len()
    }

    /// Like [`Self::add_waiter`], but at the limit it displaces a waiter or gives `overloaded`.
    pub(super) fn admit_waiter(
        self: &Arc<Self>,
        session: &SessionId,
        priority: Priority,
    ) -> Result<Waiter, ApiError> {
        let mut table = self.table.lock();
        if table.entries.len() >= self.max_count {
            self.refusal_count.inc();
            let is_duplicate =
                table.latest_ids.get(session).is_some_and(|id| table.entries.contains_key(id));
            match table.order.first() {
                Some(&(lowest, id)) if lowest < priority && !is_duplicate => table.remove_entry(id),
                _ => return Err(ErrorCode::Overloaded.with_message(self.describe_limit())),
            };
        }
        Ok(self.insert_waiter(&mut table, session, priority))
    }

    /// Adds a request that waits for `session` until the result is dropped, if a slot is free.
    pub(super) fn add_waiter(
        self: &Arc<Self>,
        session: &SessionId,
        priority: Priority,
    ) -> Option<Waiter> {
        let mut table = self.table.lock();
        (table.entries.len() < self.max_count)
            .then(|| self.insert_waiter(&mut table, session, priority))
    }

    fn insert_waiter(
        self: &Arc<Self>,
        table: &mut WaiterTable,
        session: &SessionId,
        priority: Priority,
    ) -> Waiter {
        let (sender, receiver) = oneshot::channel();
        let id = table.next_id;
        table.next_id.0 += 1;
        if let Some(previous_id) = table.latest_ids.insert(session.clone(), id) {
            table.set_priority(previous_id, Priority::Duplicate);
        }
        table.insert_entry(id, priority, sender);
        Waiter { waiters: self.clone(), session: session.clone(), id, receiver: receiver.shared() }
    }

    pub(super) fn describe_limit(&self) -> String {
        format!("the limit of {} waiting requests is reached", self.max_count)
    }
}

/// A request that counts against the limit.
pub(super) struct Waiter {
    waiters: Arc<Waiters>,
    session: SessionId,
    id: WaiterId,
    receiver: Displacement,
}

/// Completes once a request must stop waiting.
pub(super) type Displacement = Shared<oneshot::Receiver<()>>;

impl Waiter {
    pub(super) fn get_displacement(&self) -> Displacement {
        self.receiver.clone()
    }

    /// Changes what the request waits for. A duplicate stays one.
    pub(super) fn set_priority(&self, priority: Priority) {
        let mut table = self.waiters.table.lock();
        if table.latest_ids.get(&self.session) == Some(&self.id) {
            table.set_priority(self.id, priority);
        }
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        let mut table = self.waiters.table.lock();
        table.remove_entry(self.id);
        if table.latest_ids.get(&self.session) == Some(&self.id) {
            table.latest_ids.remove(&self.session);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Priority::{Restore, Upload};
    use super::*;

    #[test]
    fn a_new_waiter_displaces_a_duplicate_and_then_an_upload_or_is_refused() {
        let table = Waiters::new(3, Counter::default());
        let mut waiters = Vec::new();
        for (id, priority, is_admitted, expected_displaced) in [
            ("a", Upload, true, [].as_slice()),
            ("b", Restore, true, &[]),
            ("b", Restore, true, &[]),
            ("b", Restore, false, &[]),
            ("c", Upload, true, &[1]),
            ("d", Upload, false, &[1]),
            ("d", Restore, true, &[0, 1]),
            ("e", Restore, true, &[0, 1, 3]),
            ("f", Restore, false, &[0, 1, 3]),
        ] {
            let result = table.admit_waiter(&id.parse().expect("the id is valid"), priority);
            assert_eq!(result.is_ok(), is_admitted, "{id}");
            waiters.extend(result);
            let is_displaced =
                |it: &usize| waiters[*it].get_displacement().now_or_never().is_some();
            let displaced: Vec<_> = (0..waiters.len()).filter(is_displaced).collect();
            assert_eq!(displaced, expected_displaced, "{id}");
        }
        assert_eq!((table.count_waiters(), table.refusal_count.get()), (3, 6));

        drop(waiters);
        let table = table.table.lock();
        assert!(table.entries.is_empty() && table.latest_ids.is_empty() && table.order.is_empty());
    }
}
