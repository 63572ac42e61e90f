//! What a VM needs from its agent after its host's disk has failed it.

use serde::{Deserialize, Serialize};

use crate::PageSets;

/// The requests of a VM whose storage has refused a write or lost a page.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StorageNeeds {
    /// Number of writes that have failed for lack of space.
    pub space_request_count: u64,
    /// Number of those for which an agent has freed space.
    pub handled_request_count: u64,
    /// Pages that no longer hold what was written. Accesses to them wait for their repair, and reads
    /// of a capture fail until then.
    pub lost_pages: PageSets,
}
