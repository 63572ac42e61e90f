//! What a driver supplies to the guest.

use sandplane_lifecycle::Instant;
use sandplane_page_store::Storage;
use sandplane_protocol::guest::ByteRange;

/// A write request that the guest has applied. It is not yet acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AppliedWrite {
    /// The written bytes.
    pub range: ByteRange,
    /// Number of writes applied, including this one.
    pub write_sequence: u64,
}

/// The machine on which a guest runs.
pub trait Platform: Send + Sync {
    /// Holds the guest's pages.
    type Storage: Storage;
    /// Reads `CLOCK_BOOTTIME`.
    fn now(&self) -> Instant;
    /// Lets other tasks run after a request has read or written `byte_count` bytes.
    fn yield_after_io(&self, byte_count: u64) -> impl Future<Output = ()> + Send;
    /// Observes a write request at the instant at which it was applied. No lock is held.
    fn observe_write(&self, _write: AppliedWrite, _data: &[u8]) {}
}
