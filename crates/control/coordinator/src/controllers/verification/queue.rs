//! The order in which the leader runs the pending verifications.

use std::collections::{BTreeSet, VecDeque};

use sandplane_lifecycle::SessionId;

const MAX_CONCURRENT_VERIFICATIONS: usize = 8;
/// Verifications that have failed before leave the other slots to new ones.
const MAX_CONCURRENT_RETRIES: usize = MAX_CONCURRENT_VERIFICATIONS / 2;

#[derive(Default)]
pub(super) struct VerificationQueue {
    running_ids: BTreeSet<SessionId>,
    /// The sessions whose latest verification failed, whether or not it is running again.
    failed_ids: BTreeSet<SessionId>,
    /// Those of `failed_ids` that are not running, in the order of their failures.
    retries: VecDeque<SessionId>,
}

impl VerificationQueue {
    /// Marks sessions as running until the slots are full, and returns them.
    pub(super) fn start_verifications<'a>(
        &mut self,
        pending_ids: impl Iterator<Item = &'a SessionId>,
    ) -> Vec<SessionId> {
        let free_count = MAX_CONCURRENT_VERIFICATIONS - self.running_ids.len();
        let is_new =
            |id: &&SessionId| !self.running_ids.contains(*id) && !self.failed_ids.contains(*id);
        let mut ids: Vec<_> = pending_ids.filter(is_new).take(free_count).cloned().collect();
        let free_retry_count =
            MAX_CONCURRENT_RETRIES - (self.failed_ids.len() - self.retries.len());
        let retry_count = free_retry_count.min(free_count - ids.len()).min(self.retries.len());
        ids.extend(self.retries.drain(..retry_count));
        self.running_ids.extend(ids.iter().cloned());
        ids
    }

    pub(super) fn has_failed(&self, id: &SessionId) -> bool {
        self.failed_ids.contains(id)
    }

    pub(super) fn finish_verification(&mut self, id: SessionId, has_failed: bool) {
        self.running_ids.remove(&id);
        self.failed_ids.remove(&id);
        if has_failed {
            self.failed_ids.insert(id.clone());
            self.retries.push_back(id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failing_verifications_take_turns_and_leave_slots_to_new_ones() {
        let ids: Vec<SessionId> =
            (0..9).map(|index| format!("s{index}").parse().unwrap()).collect();
        let (denied_ids, mut queue) = (&ids[..8], VerificationQueue::default());
        assert_eq!(queue.start_verifications(denied_ids.iter()), denied_ids);
        assert_eq!(queue.start_verifications(ids.iter()), []);
        denied_ids.iter().for_each(|id| queue.finish_verification(id.clone(), true));
        assert_eq!(queue.start_verifications(denied_ids.iter()), ids[..4]);
        assert_eq!(queue.start_verifications(ids.iter()), ids[8..]);
        queue.finish_verification(ids[0].clone(), true);
        assert_eq!(queue.start_verifications(ids.iter()), ids[4..5]);
    }
}
