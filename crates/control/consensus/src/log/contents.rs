//! The log in memory: the result of applying records in order.

use std::collections::BTreeMap;

use super::segment::{Record, StoredVote};
use crate::types::{Operation, Position};

/// The term and operation of each entry, by index.
pub(super) type Entries = BTreeMap<u64, (u64, Option<Operation>)>;

/// Everything but the entries. Each segment starts with a copy, so older ones can be removed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Metadata {
    pub(crate) vote: Option<StoredVote>,
    pub(crate) purged: Option<Position>,
    pub(crate) group_id: Option<u64>,
}

impl Metadata {
    pub(super) fn to_records(self) -> Vec<Record> {
        let Self { vote, purged, group_id } = self;
        [vote.map(Record::Vote), purged.map(Record::Purge), group_id.map(Record::GroupId)]
            .into_iter()
            .flatten()
            .collect()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Contents {
    pub(super) metadata: Metadata,
    pub(super) entries: Entries,
}

impl Contents {
    /// Returns the entries that `record` removes.
    pub(super) fn apply(&mut self, record: Record) -> Entries {
        match record {
            Record::Append(Position { term, index }, operation) => {
                self.entries.insert(index, (term, operation));
            }
            Record::Truncate(index) => return self.entries.split_off(&index),
            Record::Purge(position) => {
                self.metadata.purged = Some(position);
                let retained = self.entries.split_off(&position.index.saturating_add(1));
                return std::mem::replace(&mut self.entries, retained);
            }
            Record::Vote(vote) => self.metadata.vote = Some(vote),
            Record::GroupId(id) => self.metadata.group_id = Some(id),
        }
        Entries::new()
    }

    pub(super) fn get_last_position(&self) -> Option<Position> {
        let last_entry = self.entries.last_key_value();
        last_entry.map(|(&index, &(term, _))| Position { term, index }).or(self.metadata.purged)
    }

    pub(super) fn contains(&self, position: Position) -> bool {
        self.metadata.purged == Some(position)
            || self.entries.get(&position.index).is_some_and(|(term, _)| *term == position.term)
    }

    /// Returns whether the entries continue from the purged position without a gap.
    pub(super) fn is_contiguous(&self) -> bool {
        let mut previous = self.metadata.purged.map(|purged| purged.index);
        self.entries.keys().all(|&index| {
            previous.replace(index).and_then(|previous| previous.checked_add(1)) == Some(index)
        })
    }
}
