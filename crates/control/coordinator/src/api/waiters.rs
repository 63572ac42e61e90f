//! The limit on requests that wait for a host.
//!
//! A new request is never refused here: most waits take milliseconds, and a fleet roll has thousands
//! that take minutes. At the limit an older request is displaced instead. The transfer continues,
//! and the client's next attempt waits for it again.

use std::collections::{BTreeMap, BTreeSet};

use futures::channel::oneshot;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use sandplane_lifecycle::SessionId;

/// Orders waiters by their arrival.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct WaiterId(u64);

pub(crate) struct Waiters {
    max_count: usize,
    displaced_count: Counter,
    table: Mutex<WaiterTable>,
}

#[derive(Default)]
struct WaiterTable {
    next_id: WaiterId,
    /// Dropping a sender displaces its waiter.
    senders: BTreeMap<WaiterId, oneshot::Sender<()>>,
    /// The latest waiter of each session.
    latest_ids: BTreeMap<SessionId, WaiterId>,
    /// Waiters after which another one for the same session has arrived. They are displaced first,
    /// so that the requests for one session cannot displace those for another.
    duplicate_ids: BTreeSet<WaiterId>,
}

impl Waiters {
    pub(super) fn new(max_count: usize, displaced_count: Counter) -> Self {
        Self { max_count, displaced_count, table: Mutex::default() }
    }

    pub(crate) fn count_waiters(&self) -> usize {
        self.table.lock().senders.len()
    }

    /// Adds a request that waits for `session`, until the result is dropped.
    pub(super) fn add_waiter<'a>(&'a self, session: &'a SessionId) -> Waiter<'a> {
        let (sender, receiver) = oneshot::channel();
        let mut table = self.table.lock();
        let id = table.next_id;
        table.next_id.0 += 1;
        let previous_id = table.latest_ids.insert(session.clone(), id);
        if let Some(previous_id) = previous_id.filter(|id| table.senders.contains_key(id)) {
            table.duplicate_ids.insert(previous_id);
        }
        if table.senders.len() >= self.max_count {
            match table.duplicate_ids.pop_first() {
                Some(duplicate_id) => drop(table.senders.remove(&duplicate_id)),
                None => drop(table.senders.pop_first()),
            }
            self.displaced_count.inc();
        }
        table.senders.insert(id, sender);
        Waiter { waiters: self, session, id, receiver }
    }
}

/// A request that counts against the limit.
pub(super) struct Waiter<'a> {
    waiters: &'a Waiters,
    session: &'a SessionId,
    id: WaiterId,
    receiver: oneshot::Receiver<()>,
}

impl Waiter<'_> {
    /// Completes with a description of the cause once the request must stop waiting.
    pub(super) async fn wait_for_displacement(&mut self) -> String {
        (&mut self.receiver).await.ok();
        format!("the limit of {} waiting requests is reached", self.waiters.max_count)
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let mut table = self.waiters.table.lock();
        table.senders.remove(&self.id);
        table.duplicate_ids.remove(&self.id);
        if table.latest_ids.get(self.session) == Some(&self.id) {
            table.latest_ids.remove(self.session);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn list_displaced(waiters: &mut [Waiter<'_>]) -> Vec<bool> {
        waiters.iter_mut().map(|it| it.wait_for_displacement().now_or_never().is_some()).collect()
    }

    #[test]
    fn a_new_waiter_displaces_a_duplicate_before_the_oldest_waiter() {
        let sessions = ["a", "b", "b", "c", "d"].map(|id| id.parse().expect("the id is valid"));
        let table = Waiters::new(3, Counter::default());
        let mut waiters: Vec<_> = sessions[..4].iter().map(|id| table.add_waiter(id)).collect();
        assert_eq!(list_displaced(&mut waiters), [false, true, false, false]);
        waiters.push(table.add_waiter(&sessions[4]));
        assert_eq!(list_displaced(&mut waiters), [true, true, false, false, false]);
        assert_eq!((table.count_waiters(), table.displaced_count.get()), (3, 2));

        drop(waiters);
        let table = table.table.lock();
        assert!(table.senders.is_empty() && table.latest_ids.is_empty());
        assert!(table.duplicate_ids.is_empty());
    }
}
