//! Counting a host's assignments by kind, so that no placement walks them.

use crate::{Assignment, Intent};

/// The number of a host's assignments of each kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct AssignmentCounts {
    /// Those with [`Intent::Restore`].
    pub(crate) restore_count: u64,
    /// Those with [`Intent::Evict`].
    pub(crate) eviction_count: u64,
    /// Those with [`Assignment::is_drain`].
    pub(crate) drain_count: u64,
    /// Those of a migration's source.
    pub(crate) migration_count: u64,
}

impl AssignmentCounts {
    pub(crate) fn add_assignment(&mut self, assignment: &Assignment) {
        self.list_matching_counts(assignment).for_each(|count| *count += 1);
    }

    pub(crate) fn remove_assignment(&mut self, assignment: &Assignment) {
        self.list_matching_counts(assignment).for_each(|count| *count -= 1);
    }

    fn list_matching_counts(&mut self, assignment: &Assignment) -> impl Iterator<Item = &mut u64> {
        [
            (&mut self.restore_count, assignment.intent == Intent::Restore),
            (&mut self.eviction_count, matches!(assignment.intent, Intent::Evict { .. })),
            (&mut self.drain_count, assignment.is_drain),
            (&mut self.migration_count, assignment.get_migration_destination().is_some()),
        ]
        .into_iter()
        .filter_map(|(count, is_match)| is_match.then_some(count))
    }
}
