//! Positions in the archived log (R29).

use serde::{Deserialize, Serialize};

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
