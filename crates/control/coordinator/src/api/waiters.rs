//! The limit on requests that wait for a host.
//!
//! A request that expects a long wait takes its slot before its commit, so that it can be refused
//! with nothing applied. It keeps that slot until it ends. Waiters of a lower [`Priority`] do not
//! count against its limit, up to twice that limit in all.

use std::collections::BTreeMap;
use std::sync::Arc;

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
    entries: BTreeMap<WaiterId, Priority>,
    /// The number of `entries`, indexed by `Priority as usize`.
    counts: [usize; 3],
    /// The latest waiter of each session.
    latest_ids: BTreeMap<SessionId, WaiterId>,
}

impl WaiterTable {
    fn insert_entry(&mut self, id: WaiterId, priority: Priority) {
        self.entries.insert(id, priority);
        self.counts[priority as usize] += 1;
    }

    fn remove_entry(&mut self, id: WaiterId) {
        if let Some(priority) = self.entries.remove(&id) {
            self.counts[priority as usize] -= 1;
        }
    }

    fn set_priority(&mut self, id: WaiterId, priority: Priority) {
        self.remove_entry(id);
        self.insert_entry(id, priority);
    }

    /// Each priority has half of `max_count` slots that no lower one can take.
    fn has_free_slot(&self, priority: Priority, max_count: usize) -> bool {
        let level = priority as usize;
        self.counts[level..].iter().sum::<usize>() < max_count
            && self.entries.len() < max_count + level * max_count.div_ceil(2)
    }
}

impl Waiters {
    pub(super) fn new(max_count: usize, refusal_count: Counter) -> Arc<Self> {
        Arc::new(Self { max_count, refusal_count, table: Mutex::default() })
    }

    pub(crate) fn count_waiters(&self) -> usize {
        self.table.lock().entries.len()
    }

    pub(super) fn is_half_full(&self) -> bool {
        2 * self.count_waiters() >= self.max_count
    }

    /// Like [`Self::add_waiter`], but it also takes the slots of its `priority`, or gives `overloaded`.
    pub(super) fn admit_waiter(
        self: &Arc<Self>,
        session: &SessionId,
        priority: Priority,
    ) -> Result<Waiter, ApiError> {
        let mut table = self.table.lock();
        let is_duplicate = table.latest_ids.contains_key(session);
        if !table.has_free_slot(
            if is_duplicate { Priority::Duplicate } else { priority },
            self.max_count,
        ) {
            self.refusal_count.inc();
            return Err(ErrorCode::Overloaded.with_message(format_args!(
                "the limit of {} waiting requests is reached",
                self.max_count
            )));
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
        let id = table.next_id;
        table.next_id.0 += 1;
        if let Some(previous_id) = table.latest_ids.insert(session.clone(), id) {
            table.set_priority(previous_id, Priority::Duplicate);
        }
        table.insert_entry(id, priority);
        Waiter { waiters: self.clone(), session: session.clone(), id }
    }
}

/// A request that counts against the limit.
pub(super) struct Waiter {
    waiters: Arc<Waiters>,
    session: SessionId,
    id: WaiterId,
}

impl Waiter {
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
    fn waiters_of_a_lower_priority_do_not_exclude_a_request_up_to_twice_the_limit() {
        let table = Waiters::new(2, Counter::default());
        let mut waiters = Vec::new();
        for (id, priority, is_admitted) in [
            ("a", Upload, true),
            ("a", Upload, true),
            ("a", Restore, false),
            ("b", Upload, true),
            ("c", Upload, false),
            ("c", Restore, true),
            ("d", Restore, false),
        ] {
            let result = table.admit_waiter(&id.parse().expect("the id is valid"), priority);
            assert_eq!(result.is_ok(), is_admitted, "{id}");
            waiters.extend(result);
        }
        assert_eq!((table.count_waiters(), table.refusal_count.get()), (4, 3));

        drop(waiters);
        let table = table.table.lock();
        assert!(table.entries.is_empty() && table.latest_ids.is_empty() && table.counts == [0; 3]);
    }
}
