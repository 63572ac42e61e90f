//! A timer queue for hundreds of thousands of timers, most of which are cancelled.
//!
//! Only the earliest bucket is ordered, so inserting and cancelling touch little memory.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use slab::Slab;

/// A bucket spans 2^24 ns, about 17 ms.
const BUCKET_SHIFT: u32 = 24;
/// Number of cancelled entries that are tolerated in addition to one for each pending timer.
const MIN_COMPACTION_COUNT: usize = 4096;

/// Identifies a timer, and orders it by deadline and then by id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TimerKey {
    pub(crate) deadline_nanos: u64,
    pub(crate) id: u64,
    slot: usize,
}

pub(crate) struct TimerQueue<T> {
    /// The id and value of each pending timer. A key whose slot has another id is cancelled.
    pending: Slab<(u64, T)>,
    /// The keys of all buckets up to `near_bucket`.
    near: BinaryHeap<Reverse<TimerKey>>,
    near_bucket: u64,
    far: BTreeMap<u64, Vec<Reverse<TimerKey>>>,
    cancelled_count: usize,
}

impl<T> Default for TimerQueue<T> {
    fn default() -> Self {
        let (pending, near, far) = Default::default();
        Self { pending, near, near_bucket: 0, far, cancelled_count: 0 }
    }
}

impl<T> TimerQueue<T> {
    /// Returns the number of stored keys, which includes those of cancelled timers.
    pub(crate) fn key_count(&self) -> usize {
        self.pending.len() + self.cancelled_count
    }

    /// Adds a timer. `id` must be unique.
    pub(crate) fn insert(&mut self, deadline_nanos: u64, id: u64, value: T) -> TimerKey {
        let key = TimerKey { deadline_nanos, id, slot: self.pending.insert((id, value)) };
        match deadline_nanos >> BUCKET_SHIFT {
            bucket if bucket <= self.near_bucket => self.near.push(Reverse(key)),
            bucket => self.far.entry(bucket).or_default().push(Reverse(key)),
        }
        key
    }

    pub(crate) fn get_mut(&mut self, key: TimerKey) -> Option<&mut T> {
        self.pending.get_mut(key.slot).filter(|(id, _)| *id == key.id).map(|(_, value)| value)
    }

    pub(crate) fn cancel(&mut self, key: TimerKey) -> Option<T> {
        self.get_mut(key)?;
        let (_, value) = self.pending.remove(key.slot);
        self.cancelled_count += 1;
        if self.cancelled_count > self.pending.len() + MIN_COMPACTION_COUNT {
            self.remove_cancelled_keys();
        }
        Some(value)
    }

    /// Removes the earliest timer, unless its deadline is after `limit_nanos`.
    pub(crate) fn pop_due(&mut self, limit_nanos: u64) -> Option<(TimerKey, T)> {
        loop {
            if self.near.is_empty() {
                let bucket =
                    self.far.first_entry().filter(|it| *it.key() <= limit_nanos >> BUCKET_SHIFT)?;
                (self.near_bucket, self.near) = (*bucket.key(), bucket.remove().into());
            }
            let Reverse(key) = *self.near.peek().filter(|it| it.0.deadline_nanos <= limit_nanos)?;
            self.near.pop();
            if self.get_mut(key).is_some() {
                return Some((key, self.pending.remove(key.slot).1));
            }
            self.cancelled_count -= 1;
        }
    }

    fn remove_cancelled_keys(&mut self) {
        let is_pending = |Reverse(key): &Reverse<TimerKey>| {
            self.pending.get(key.slot).is_some_and(|(id, _)| *id == key.id)
        };
        self.near.retain(is_pending);
        self.far.retain(|_, keys| {
            keys.retain(is_pending);
            !keys.is_empty()
        });
        self.cancelled_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn queue_matches_an_ordered_set_and_drops_cancelled_keys() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let (mut queue, mut expected) = (TimerQueue::default(), std::collections::BTreeSet::new());
        let mut now = 0;
        for id in 0..100_000 {
            let max_delay = 1 << rng.random_range(0..44);
            expected.insert(queue.insert(now + rng.random_range(0..max_delay), id, id));
            if id % 2 == 0 {
                let key = expected.pop_last().unwrap();
                assert_eq!((queue.cancel(key), queue.cancel(key)), (Some(key.id), None));
            }
            now += rng.random_range(0..1_000_000);
            while let Some((key, _)) = queue.pop_due(now) {
                assert!(expected.pop_first() == Some(key) && key.deadline_nanos <= now);
            }
            assert!(expected.first().is_none_or(|key| key.deadline_nanos > now));
            assert!(queue.key_count() <= expected.len() + 2 * MIN_COMPACTION_COUNT);
        }
    }
}
