//! A weighted semaphore that serves its waiters by class.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::channel::oneshot;
use parking_lot::Mutex;
use sandplane_testpoint::is_bug_planted;

use super::IoClass;

/// One grant in this many goes to the longest waiter whatever its class, so that none starves.
const GRANTS_PER_ROTATION: u64 = 8;

/// A waiter's class, and a number that rises in order of arrival.
type WaiterKey = (IoClass, u64);

/// Grants units to the highest class first, and within a class in order of arrival. A request above
/// the capacity is granted when no unit is in use.
pub(crate) struct PrioritySemaphore(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    capacity: u64,
    used_units: u64,
    waiters: BTreeMap<WaiterKey, (u64, oneshot::Sender<()>)>,
    arrival_count: u64,
    grant_count: u64,
}

/// Units of a [`PrioritySemaphore`], returned when dropped.
pub(crate) struct Permit {
    state: Arc<Mutex<State>>,
    key: WaiterKey,
    units: u64,
}

impl PrioritySemaphore {
    pub(crate) fn new(capacity: u64) -> Self {
        Self(Arc::new(Mutex::new(State { capacity, ..State::default() })))
    }

    /// Waits for `units`. Dropping the future leaves the queue.
    pub(crate) async fn acquire(&self, class: IoClass, units: u64) -> Permit {
        let (sender, receiver) = oneshot::channel();
        let permit = {
            let mut state = self.0.lock();
            state.arrival_count += 1;
            let key = (class, state.arrival_count);
            state.waiters.insert(key, (units, sender));
            state.grant_waiters();
            Permit { state: self.0.clone(), key, units }
        };
        receiver.await.expect("only a grant or the permit removes a waiter");
        permit
    }

    /// Changes the capacity. Granted permits stay valid.
    pub(crate) fn set_capacity(&self, capacity: u64) {
        let mut state = self.0.lock();
        state.capacity = capacity;
        state.grant_waiters();
    }

    pub(crate) fn has_waiters(&self) -> bool {
        !self.0.lock().waiters.is_empty()
    }
}

impl State {
    fn grant_waiters(&mut self) {
        while let Some((key, units)) = self.select_waiter()
            && (self.used_units == 0 || self.used_units + units <= self.capacity)
        {
            let (_, sender) = self.waiters.remove(&key).expect("the key was just selected");
            self.used_units += units;
            self.grant_count += 1;
            sender.send(()).ok();
        }
    }

    fn select_waiter(&self) -> Option<(WaiterKey, u64)> {
        let mut waiters = self.waiters.iter().map(|(key, (units, _))| (*key, *units));
        let is_rotation = self.grant_count % GRANTS_PER_ROTATION == GRANTS_PER_ROTATION - 1;
        match is_rotation || is_bug_planted("io_ignores_classes") {
            true => waiters.min_by_key(|((_, arrival_number), _)| *arrival_number),
            false => waiters.next(),
        }
    }
}

impl Permit {
    /// Returns the units above `units` to the semaphore.
    pub(crate) fn shrink_to(&mut self, units: u64) {
        let excess = self.units.saturating_sub(units);
        self.units -= excess;
        let mut state = self.state.lock();
        state.used_units -= excess;
        state.grant_waiters();
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        if state.waiters.remove(&self.key).is_none() {
            state.used_units -= self.units;
        }
        state.grant_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use sandplane_testpoint::run_with_planted_bug;

    use super::*;

    /// Returns the order in which a semaphore of one unit serves waiters of `classes`.
    fn record_grant_order(classes: &[IoClass]) -> Vec<usize> {
        let semaphore = PrioritySemaphore::new(1);
        let first_permit = semaphore.acquire(IoClass::Session, 1).now_or_never().unwrap();
        let mut waiters: BTreeMap<_, _> =
            classes.iter().map(|class| semaphore.acquire(*class, 1).boxed()).enumerate().collect();
        assert!(waiters.values_mut().all(|waiter| waiter.now_or_never().is_none()));
        drop(first_permit);
        let take_grant = || {
            let mut grants = waiters.iter_mut();
            let index = grants.find_map(|(index, it)| it.now_or_never().map(|_| *index))?;
            waiters.remove(&index).map(|_| index)
        };
        std::iter::from_fn(take_grant).collect()
    }

    #[test]
    fn waiters_are_served_by_class_and_then_by_arrival() {
        use IoClass::{Fault, Predicted, Session, Template};
        let record_order = || record_grant_order(&[Template, Session, Predicted, Session, Fault]);
        assert_eq!(record_order(), [4, 2, 1, 3, 0]);
        assert_ne!(run_with_planted_bug("io_ignores_classes", record_order), record_order());
    }

    #[test]
    fn lowest_class_is_served_within_one_rotation() {
        let classes = [&[IoClass::Template][..], &[IoClass::Predicted; 20]].concat();
        let position = record_grant_order(&classes).iter().position(|index| *index == 0);
        assert!(position.unwrap() < GRANTS_PER_ROTATION as usize);
    }

    #[test]
    fn cancelled_waiter_holds_no_units_and_unblocks_later_waiters() {
        let semaphore = PrioritySemaphore::new(4);
        let permit = semaphore.acquire(IoClass::Session, 1).now_or_never().unwrap();
        let mut oversized = semaphore.acquire(IoClass::Predicted, 9).boxed();
        let mut later = semaphore.acquire(IoClass::Session, 3).boxed();
        assert!((&mut oversized).now_or_never().is_none() && (&mut later).now_or_never().is_none());
        drop(oversized);
        assert!(later.now_or_never().is_some());
        drop(permit);
        assert!(semaphore.acquire(IoClass::Session, 9).now_or_never().is_some());
    }
}
