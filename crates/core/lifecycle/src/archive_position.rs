//! Positions in the archived log (R29).

use sandplane_testpoint::is_bug_planted;
use serde::{Deserialize, Serialize};

use crate::cluster::recovery::COUNTER_GAP;
use crate::{LogIndex, StoreId};

/// Identifies one uninterrupted history of the cluster in one bucket. Each recovery and each bucket
/// move opens a timeline, which compares greater than its predecessors. It also names the bucket's marker.
pub type TimelineId = StoreId;

/// The end of a segment of the archived log. Ordered by timeline, then by index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ArchivePosition {
    /// The timeline of the segment.
    pub timeline: TimelineId,
    /// The archive includes every command up to this index.
    pub index: LogIndex,
    /// The sequence number of the segment.
    pub sequence: u64,
}

impl ArchivePosition {
    /// Returns whether it has commands that an archive which ends at `end` lacks.
    ///
    /// An import returns to the indexes of its backup, and gives up every earlier position. It continues the
    /// sequence numbers at its counter floor, so those show it.
    pub fn is_later_than(self, end: Self) -> bool {
        let precedes_import = end.sequence.saturating_sub(self.sequence) >= COUNTER_GAP / 2
            && !is_bug_planted("r29_position_ignores_import");
        self.timeline > end.timeline || (self.index > end.index && !precedes_import)
    }
}
