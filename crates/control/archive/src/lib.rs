//! The archived log (R29): the coordinators' committed commands, in the object store.
//!
//! The archive is a sequence of immutable *segments*. Each is created only if its key is absent, and
//! has its predecessor's hash. Each also names the two newest *bases*, which are copies of the whole
//! state. So the last segment leads to everything that a replay needs.
//!
//! Every operation retries a few times and then fails. `docs/architecture.md#the-archived-log` describes the protocol.

mod base;
mod hidden;
mod keys;
mod reader;
mod requests;
mod segment;
#[cfg(test)]
mod tests;
mod trimming;
mod writer;

use std::sync::{Arc, OnceLock};

use sandplane_consensus::FormatError;
use sandplane_lifecycle::ClusterId;
use sandplane_runtime::{HedgePolicy, ObjectStore, Runtime, StoreError};

pub use crate::base::Base;
use crate::keys::KeySpace;
pub use crate::keys::format_archive_prefix;
pub use crate::reader::{LoadProgress, Replay};
pub use crate::segment::ArchiveEnd;
pub use crate::writer::{NewSegment, SegmentContents, UncheckedSegment};

/// An operation on the archive has failed.
#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    /// The store has failed. A write may have been applied, or may be applied later.
    #[error("cannot access the archived log: {0}")]
    Store(#[from] StoreError),
    /// The archive does not end where the caller expects it to.
    #[error("another writer has extended the archived log")]
    Conflict,
    /// An object that a segment needs does not exist.
    #[error("the archived log lacks the object {key}")]
    Missing {
        /// The object.
        key: String,
    },
    /// An object has wrong contents in every read.
    #[error("the object {key} of the archived log is damaged: {cause}")]
    Damaged {
        /// The object.
        key: String,
        /// The defect.
        cause: FormatError,
    },
    /// A segment does not have its predecessor's hash.
    #[error(
        "segment {sequence} of the archived log does not follow its predecessor; two clusters have \
         written to a store that ignores If-None-Match, or two buckets were merged"
    )]
    BrokenChain {
        /// The segment.
        sequence: u64,
    },
}

/// Cheaply cloned handle to the archived log of one cluster in one bucket.
#[derive(Clone)]
pub struct Archive {
    runtime: Runtime,
    store: Arc<dyn ObjectStore>,
    keys: KeySpace,
    read_policy: HedgePolicy,
    write_policy: HedgePolicy,
    /// The result of [`Self::probe_condition`].
    is_condition_enforced: Arc<OnceLock<bool>>,
}

impl Archive {
    /// Creates a handle. It sends no request.
    pub fn new(runtime: Runtime, store: Arc<dyn ObjectStore>, cluster: &ClusterId) -> Self {
        Self {
            runtime,
            store,
            keys: KeySpace::new(cluster),
            read_policy: requests::create_hedge_policy(),
            write_policy: requests::create_hedge_policy(),
            is_condition_enforced: Arc::default(),
        }
    }
}
