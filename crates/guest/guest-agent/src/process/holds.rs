//! The output that each reader has yet to acknowledge.
//!
//! A cut stream loses what was in transit, and its reader notices the cut only after it has emptied
//! its buffers. The reader's hold keeps that output meanwhile, and delays the command as a stream does.
//! It ends with the reader's release, with the guest's restore from a snapshot, or by its timeout.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// How long a hold outlasts its stream, or delays its command, without an acknowledgement. The
/// guest's monotonic clock stops during a freeze.
const HOLD_TIMEOUT: Duration = Duration::from_secs(30);

struct Hold {
    offset: u64,
    deadline: Option<Instant>,
}

/// Indexed by the reader's id.
#[derive(Default)]
pub(super) struct Holds(BTreeMap<u64, Hold>);

impl Holds {
    pub(super) fn contains_reader(&self, reader_id: u64) -> bool {
        self.0.contains_key(&reader_id)
    }

    /// Returns the file offset from which each reader may still need the output.
    pub(super) fn iter_offsets(&self) -> impl Iterator<Item = u64> {
        self.0.values().map(|hold| hold.offset)
    }

    /// Records that a reader has the output before `offset`, and restarts its timeout.
    pub(super) fn renew_hold(&mut self, reader_id: u64, offset: u64) {
        let offset = self.0.get(&reader_id).map_or(offset, |hold| hold.offset.max(offset));
        self.0.insert(reader_id, Hold { offset, deadline: None });
    }

    pub(super) fn release_hold(&mut self, reader_id: u64) {
        self.0.remove(&reader_id);
    }

    pub(super) fn release_all_holds(&mut self) {
        self.0.clear();
    }

    /// Removes the expired holds, and starts the timeout of each one that is before
    /// `retention_offset` or has no stream.
    pub(super) fn expire_holds(
        &mut self,
        now: Instant,
        retention_offset: u64,
        has_stream: impl Fn(u64) -> bool,
    ) {
        self.0.retain(|&reader_id, hold| {
            if hold.offset < retention_offset || !has_stream(reader_id) {
                hold.deadline.get_or_insert(now + HOLD_TIMEOUT);
            }
            hold.deadline.is_none_or(|deadline| now < deadline)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hold_expires_only_if_it_is_behind_or_cut_and_is_not_renewed() {
        let (mut holds, start_time) = (Holds::default(), Instant::now());
        // Reader 1 is idle, readers 2 and 3 are behind, and reader 4 has no stream.
        for (reader_id, offset) in [(1, 100), (2, 50), (3, 60), (4, 200)] {
            holds.renew_hold(reader_id, offset);
        }
        for step in 0..=2 {
            holds.expire_holds(start_time + HOLD_TIMEOUT / 2 * step, 100, |id| id != 4);
            assert_eq!(holds.iter_offsets().count(), if step < 2 { 4 } else { 2 });
            holds.renew_hold(3, 0);
        }
        assert_eq!(Vec::from_iter(holds.iter_offsets()), [100, 60]);
    }
}
