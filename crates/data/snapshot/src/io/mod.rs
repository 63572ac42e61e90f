//! The host's I/O scheduler: urgent work never waits behind bulk work.
//!
//! Each resource has a limit that bulk work cannot exceed, and the rest is left to the urgent
//! classes. `journal/storage-design.md` lists the limits. An operation acquires a slot of the bulk window,
//! then memory, and then the disk, a core or its VM's install queue, and never in another order.

mod budget;
mod class;
mod congestion;
mod disk;
mod downloads;
mod fault_limit;
mod semaphore;
mod signal;
mod variation;
mod window;

use sandplane_runtime::{CpuWork, Runtime};

pub(crate) use self::budget::{
    Budget, INSTALL_TIMEOUT, PeerBudget, Reservation, hold_during_install,
};
pub(crate) use self::class::IoClass;
pub(crate) use self::congestion::ReadSample;
use self::disk::DiskGate;
use self::downloads::{DownloadGuard, DownloadTable};
pub(crate) use self::semaphore::{Permit, PrioritySemaphore};
pub(crate) use self::signal::Signal;
use self::window::BulkWindow;
pub(crate) use self::window::{BulkQueue, BulkSlot};
use crate::EngineConfig;

/// Limit on the frames that a cached fault decodes. A further one takes about half as long as another fault.
pub(crate) const MAX_FAULT_FRAMES: u32 = 3;
/// Number of VMs whose loads use the elevated queue at a time.
const MAX_PROMOTED_VMS: u64 = 2;
/// One core in this many is reserved for the urgent classes.
const CORES_PER_RESERVED_CORE: usize = 4;

/// The resources that the operations of one engine share.
pub(crate) struct IoScheduler {
    runtime: Runtime,
    frame_bytes: u64,
    pub(crate) window: BulkWindow,
    pub(crate) disk_gate: DiskGate,
    /// One unit for each promoted VM.
    pub(crate) promotions: PrioritySemaphore,
    /// A holder of this budget may wait for `restore_budget`, but never the reverse.
    pub(crate) working_set_budget: Budget,
    restore_budget: Budget,
    /// For faults whose bytes the host has. No holder waits for the store.
    pub(crate) local_fault_budget: Budget,
    /// For `downloads`. A holder of this budget may wait for `prefetch_budget`, but never the reverse.
    pub(crate) download_budget: Budget,
    pub(crate) downloads: DownloadTable,
    /// A holder of this budget may wait for those that decode, but never the reverse.
    pub(crate) peer_downloads: PeerBudget,
    pub(crate) peer_replies: PeerBudget,
    prefetch_budget: Budget,
    upload_read_budget: Budget,
    urgent_cores: PrioritySemaphore,
    shared_cores: PrioritySemaphore,
}

impl IoScheduler {
    pub(crate) fn new(runtime: Runtime, config: &EngineConfig) -> Self {
        let create_budget = |bytes| Budget::new(bytes, config.max_requests);
        let core_count = runtime.get_core_count();
        let reserved_count = core_count.div_ceil(CORES_PER_RESERVED_CORE);
        Self {
            window: BulkWindow::new(runtime.clone(), config),
            disk_gate: DiskGate::default(),
            promotions: PrioritySemaphore::new(MAX_PROMOTED_VMS),
            working_set_budget: create_budget(config.restore_buffer_bytes),
            restore_budget: create_budget(config.restore_buffer_bytes),
            local_fault_budget: create_budget(config.restore_buffer_bytes.div_ceil(8)),
            download_budget: create_budget(config.prefetch_buffer_bytes),
            downloads: DownloadTable::default(),
            peer_downloads: PeerBudget::new(config),
            peer_replies: PeerBudget::new(config),
            prefetch_budget: create_budget(config.prefetch_buffer_bytes),
            upload_read_budget: create_budget(config.upload_buffer_bytes / 4),
            urgent_cores: PrioritySemaphore::new(core_count as u64),
            shared_cores: PrioritySemaphore::new((core_count - reserved_count) as u64),
            frame_bytes: config.frame_bytes.into(),
            runtime,
        }
    }

    /// Waits for `bytes` of the buffer memory of `class`.
    pub(crate) async fn reserve_buffer(&self, class: IoClass, bytes: u64) -> Reservation {
        let budget = match class {
            IoClass::Fault | IoClass::WorkingSet | IoClass::Maintenance => &self.restore_budget,
            IoClass::Predicted
            | IoClass::UrgentScrub
            | IoClass::Scrub
            | IoClass::ReadBack
            | IoClass::Session
            | IoClass::Template => &self.prefetch_budget,
            IoClass::Upload => &self.upload_read_budget,
        };
        budget.reserve(class, bytes).await
    }

    /// Runs `job` on the compute pool when `class` gets a core.
    pub(crate) async fn compute<T: Send + 'static>(
        &self,
        class: IoClass,
        work: CpuWork,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let is_small = match work {
            CpuWork::Decompress(bytes) => {
                class == IoClass::Fault && bytes <= self.frame_bytes * u64::from(MAX_FAULT_FRAMES)
            }
            CpuWork::Serialize(bytes) => class.is_urgent() && bytes <= self.frame_bytes,
            _ => false,
        };
        if is_small {
            // On a busy host that takes less time than a switch to another thread and back.
            return job();
        }
        let cores = if class.is_urgent() { &self.urgent_cores } else { &self.shared_cores };
        let permit = cores.acquire(class, 1).await;
        // The job keeps the permit, because it runs even if this future is dropped.
        let job = move || {
            let _permit = permit;
            job()
        };
        self.runtime.compute(work, job).await
    }
}
