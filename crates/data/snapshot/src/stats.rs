//! Counters of an engine's work.

/// Totals since the engine was created, and the operations now in flight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EngineStats {
    /// Bytes of successful PUT requests.
    pub uploaded_bytes: u64,
    /// Bytes of successful GET requests.
    pub downloaded_bytes: u64,
    /// Uncompressed bytes of captures that were stored or found redundant.
    pub captured_bytes: u64,
    /// Uncompressed bytes that uploads copied from mostly obsolete or small packs.
    pub compacted_bytes: u64,
    /// Uncompressed bytes written by restores.
    pub restored_bytes: u64,
    /// Object store requests of all kinds, retries included.
    pub requests: u64,
    /// Object store requests and capture reads that failed and were retried.
    pub retries: u64,
    /// Reads that were truncated or failed verification.
    pub invalid_reads: u64,
    /// Reads that were sent a second time because they were slow.
    pub hedged_reads: u64,
    /// Verified bytes read from the host's cache.
    pub cached_bytes: u64,
    /// Verified bytes that lazy restores read from the store.
    pub fetched_bytes: u64,
    /// Bytes of pinned packs that the scrub has read intact.
    pub scrubbed_bytes: u64,
    /// Damaged objects that were stored again from the cache.
    pub repaired_objects: u64,
    /// Verified bytes read from peers.
    pub peer_bytes: u64,
    /// Reads that had a peer, and that the store answered.
    pub peer_misses: u64,
    /// Bytes of the cache that were sent to peers.
    pub served_bytes: u64,
    /// Uploads that have started and have neither ended nor been dropped.
    pub uploads_in_flight: u64,
    /// Restores that have started and have neither ended nor been dropped.
    pub restores_in_flight: u64,
}

/// Counts one operation in a gauge of [`EngineStats`] until it is dropped.
pub(crate) struct GaugeGuard<'a> {
    stats: &'a parking_lot::Mutex<EngineStats>,
    select_gauge: fn(&mut EngineStats) -> &mut u64,
}

impl<'a> GaugeGuard<'a> {
    pub(crate) fn new(
        stats: &'a parking_lot::Mutex<EngineStats>,
        select_gauge: fn(&mut EngineStats) -> &mut u64,
    ) -> Self {
        *select_gauge(&mut stats.lock()) += 1;
        Self { stats, select_gauge }
    }
}

impl Drop for GaugeGuard<'_> {
    fn drop(&mut self) {
        *(self.select_gauge)(&mut self.stats.lock()) -= 1;
    }
}
