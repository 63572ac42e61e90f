//! Recognizing duplicates of a peer's messages.

use std::collections::{BTreeMap, BTreeSet};

/// The number of messages per sender that are remembered. An older one counts as a duplicate.
const REMEMBERED_MESSAGE_COUNT: usize = 4096;

/// The messages of one kind that this replica has received in the latest `term`.
#[derive(Default)]
pub(crate) struct SeenMessages {
    term: u64,
    sequences_by_origin: BTreeMap<u64, BTreeSet<u64>>,
}

impl SeenMessages {
    /// Records a message, and returns whether it certainly arrives for the first time.
    pub(crate) fn insert(&mut self, term: u64, origin: u64, sequence: u64) -> bool {
        if term > self.term {
            *self = Self { term, sequences_by_origin: BTreeMap::new() };
        }
        let sequences = self.sequences_by_origin.entry(origin).or_default();
        if term < self.term || !sequences.insert(sequence) {
            return false;
        }
        sequences.len() <= REMEMBERED_MESSAGE_COUNT || sequences.pop_first() != Some(sequence)
    }
}
