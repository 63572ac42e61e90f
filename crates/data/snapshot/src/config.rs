//! Sizes, limits and timeouts of a snapshot engine.

use std::time::Duration;

use crate::format::manifest::MAX_WORKING_SET_PACKS;
use crate::format::{MAX_FRAME_BYTES, MAX_PACK_BYTES};

/// Which of the uploads with equal priority sends the next pack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum UploadOrder {
    /// The one with the fewest bytes left, which gives the lowest mean time to save.
    #[default]
    ShortestFirst,
    /// The one that started first. Large uploads then end sooner, and all others later, so it suits
    /// only hosts whose largest sandboxes matter most. See `journal/upload-scheduling.md`.
    Fifo,
}

/// Settings of a [`SnapshotEngine`](crate::SnapshotEngine). Engines with different settings read
/// each other's snapshots. A size or count outside its valid range is clamped to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EngineConfig {
    /// Uncompressed size of a frame, the unit of compression and verification. From one page to
    /// 1 MiB.
    pub frame_bytes: u32,
    /// Maximum uncompressed size of a pack. From one page to 64 MiB.
    pub pack_bytes: u32,
    /// zstd compression level.
    pub compression_level: i32,
    /// Uncompressed bytes that one observation can add to a working set. Pages that two first answers
    /// read have no limit. The default fills the 16 packs that are fetched together with a manifest.
    pub working_set_bytes: u32,
    /// Unneeded bytes that the working-set packs may always hold before they are rewritten. Half of
    /// this is the size of the last writes that a working set includes.
    pub working_set_slack_bytes: u32,
    /// A session's working set is not copied while its compaction and earlier copies exceed this
    /// percentage of the pages that it has saved.
    pub copy_percent: u32,
    /// Uncompressed size of the unchanged pages in the first part of a running VM's rewrite. Later parts have at
    /// least as many. See `journal/bugs/rewrite-exceeds-max-unsaved-age.md`.
    pub rewrite_part_bytes: u32,
    /// The order of uploads with equal priority.
    pub upload_order: UploadOrder,
    /// Memory for the page data of all uploads. Their reads of earlier snapshots use a quarter of
    /// this in addition.
    pub upload_buffer_bytes: u32,
    /// Memory for the page data of all restores and verifications.
    pub restore_buffer_bytes: u32,
    /// Maximum concurrent requests of the engine for each of: writes by uploads, reads by uploads,
    /// and reads by restores.
    pub max_requests: u32,
    /// Maximum number of packs or ranges that one upload or restore processes at a time.
    pub operation_concurrency: usize,
    /// Size of the parallel range reads that fetch a working set.
    pub range_bytes: u32,
    /// Maximum uncompressed size of the pages that one job decodes for a VM that waits for them.
    pub urgent_batch_bytes: u32,
    /// Maximum size of the pages that are passed to a VM at once.
    pub install_chunk_bytes: u32,
    /// Hedged reads as a percentage of the reads for which a VM waits, at most. 0 disables them,
    /// and 100 sends each such read twice at once.
    pub hedge_percent: u32,
    /// How long a read for which a VM waits goes to a peer alone, before the store is read too. `None` reads
    /// from no peer.
    pub peer_hedge_delay: Option<Duration>,
    /// Uncompressed size of the pages that one page fault loads, unless faults are sequential.
    pub read_around_bytes: u32,
    /// Memory for the page data that all running VMs load in the background. Their compressed
    /// downloads can take as much again.
    pub prefetch_buffer_bytes: u32,
    /// Maximum number of ranges that one VM loads in the background at a time.
    pub prefetch_concurrency: usize,
    /// Maximum uncompressed size of the pages of one background read.
    pub prefetch_read_bytes: u32,
    /// How long a VM runs before the packs that the cache holds are installed, unless it faults often. It
    /// needs `pins_packs`. See `journal/restore-cost.md`.
    pub cached_install_delay: Duration,
    /// Whether a read of a pack's first frame includes the pack's index, which otherwise takes a request
    /// of its own. Turn it off only where an index is about as long as its pages.
    pub prefetches_indexes: bool,
    /// Whether an eviction pins the inherited packs that the cache holds. Otherwise it reads them back, which
    /// takes a download of all that the VM holds, and also covers the loss of this host's disk after damage
    /// in the store. Turn it off for a store without redundancy. See `journal/pins.md`.
    pub pins_packs: bool,
    /// A pin is scrubbed at this age even if the cache has room for it.
    pub max_pin_age: Duration,
    /// Delay before the first retry of a failed request.
    pub initial_retry_delay: Duration,
    /// Maximum delay between retries.
    pub max_retry_delay: Duration,
    /// How long the requests of an operation can fail without any success before it is stalled.
    /// Does not apply to uploads.
    pub stall_timeout: Duration,
}

impl Default for EngineConfig {
    fn default() -> Self {
        let pack_bytes = 8 << 20;
        Self {
            frame_bytes: 64 << 10,
            pack_bytes,
            compression_level: 1,
            working_set_bytes: MAX_WORKING_SET_PACKS as u32 * pack_bytes,
            working_set_slack_bytes: 2 << 20,
            copy_percent: 50,
            rewrite_part_bytes: 2 << 20,
            upload_order: UploadOrder::default(),
            upload_buffer_bytes: 256 << 20,
            restore_buffer_bytes: 256 << 20,
            max_requests: 128,
            operation_concurrency: 16,
            range_bytes: 1 << 20,
            urgent_batch_bytes: 1 << 20,
            install_chunk_bytes: 1 << 20,
            hedge_percent: 100,
            peer_hedge_delay: Some(Duration::from_millis(30)),
            read_around_bytes: 512 << 10,
            prefetch_buffer_bytes: 256 << 20,
            prefetch_concurrency: 64,
            prefetch_read_bytes: 8 << 20,
            cached_install_delay: Duration::from_secs(30),
            prefetches_indexes: true,
            pins_packs: true,
            max_pin_age: Duration::from_secs(6 * 3600),
            initial_retry_delay: Duration::from_millis(50),
            max_retry_delay: Duration::from_secs(2),
            stall_timeout: Duration::from_secs(30),
        }
    }
}

impl EngineConfig {
    pub(crate) fn pages_per_frame(&self, page_bytes: u32) -> u32 {
        (self.frame_bytes.min(MAX_FRAME_BYTES) / page_bytes).max(1)
    }

    pub(crate) fn pages_per_pack(&self, page_bytes: u32) -> u32 {
        (self.pack_bytes.min(MAX_PACK_BYTES) / page_bytes).max(1)
    }

    pub(crate) fn pages_per_working_set(&self, page_bytes: u32) -> u64 {
        (self.working_set_bytes / page_bytes).into()
    }

    pub(crate) fn concurrency(&self) -> usize {
        self.operation_concurrency.max(1)
    }
}
