//! The evidence that the cache needs before it gives up a pin, or removes a file for another reason than space.

use crate::DurablePin;

/// What has been shown about cached objects. An error, a missing record or another cluster's answer is none of these.
pub(crate) enum Evidence {
    /// After this pin's latest renewal, the pack was read intact from a store that has passed its challenge.
    StoredIntact(DurablePin),
    /// The file of this pin was read, and does not match the pack's hash, so it can repair nothing.
    CopyDamaged(DurablePin),
    /// Nothing refers to the objects of these files in archived, current state of their cluster.
    Unreferenced(Vec<String>),
}

/// The argument of [`ObjectCache::release_files`](crate::ObjectCache::release_files). Only the scrub and the
/// erasure, which gather the evidence, can construct it.
pub(crate) struct ReleasePermit(pub(super) Evidence);

impl ReleasePermit {
    pub(crate) fn get_evidence(&self) -> &Evidence {
        &self.0
    }
}
