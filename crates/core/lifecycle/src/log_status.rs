//! What hosts know about the coordinators' log (R29).

use sandplane_encoding::Numbered;

use crate::{ArchivePosition, LogIndex, TimelineId};

/// The progress of the log and of its archive. Every assignment update carries it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Numbered)]
pub struct LogStatus {
    /// `None` until the cluster has a store, and during a recovery.
    #[tag(1)]
    pub timeline: Option<TimelineId>,
    /// The end of the archive, once the sender has learned it.
    #[tag(2)]
    pub archived: Option<ArchivePosition>,
    /// The index of an entry that is committed in `timeline`.
    #[tag(3)]
    pub commit_index: LogIndex,
}

impl LogStatus {
    /// Returns the index up to which the log is known to be archived.
    pub fn get_archived_index(&self) -> LogIndex {
        self.archived.map(|position| position.index).unwrap_or_default()
    }

    /// Returns whether this comes from a cluster that the timeline of `other` has replaced.
    pub fn is_replaced_by(&self, other: &Self) -> bool {
        self.timeline.is_some() && self.timeline < other.timeline
    }

    /// Takes each part of `other` that is later. Messages arrive in any order.
    pub fn merge_status(&mut self, other: &Self) {
        if other.timeline > self.timeline {
            (self.timeline, self.commit_index) = (other.timeline, other.commit_index);
        } else if other.timeline == self.timeline {
            self.commit_index = self.commit_index.max(other.commit_index);
        }
        self.archived = self.archived.max(other.archived);
    }
}
