//! Ground truth for invariants.

use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::{LeasePeriod, SnapshotId};
use sandplane_vm::{CaptureInfo, Device, RoaringBitmap};
use sandplane_vm_stand_in::AppliedWrite;

use crate::SimVm;

/// Receives each event at the instant at which it happens. No lock is held, so it may query any VM
/// or machine.
pub type Observer = Arc<dyn Fn(&SimVm, VmEvent<'_>) + Send + Sync>;

/// Receives the remaining time of a lease whenever an agent sets it, and whether it had lapsed.
pub type LeaseObserver = Arc<dyn Fn(Duration, bool) + Send + Sync>;

/// Something that happened to a VM.
#[derive(Clone, Copy, Debug)]
pub enum VmEvent<'a> {
    /// The VM was created, frozen and all zeros.
    Created,
    /// `finish_restore` was applied.
    Restored {
        /// The session's own snapshot that was restored.
        base: Option<SnapshotId>,
    },
    /// Missing pages were installed.
    Installed {
        /// The pages' device.
        device: Device,
        /// The pages that the install wrote.
        pages: &'a RoaringBitmap,
    },
    /// `run` was applied. [`SimVm::can_run`] tells whether the lease lets the VM run.
    Ran {
        /// The lease period of the run.
        period: LeasePeriod,
    },
    /// `freeze` was applied.
    Frozen,
    /// An agent sent a guest request, which has not arrived yet.
    RequestSent,
    /// A write request was applied. It may never be acknowledged.
    Wrote {
        /// The range and sequence number of the write.
        write: AppliedWrite,
        /// The written bytes.
        data: &'a [u8],
    },
    /// The guest answered a request with a success status.
    Answered,
    /// Datagrams of the guest left the host.
    SentDatagrams {
        /// The addresses that the gateway had passed to `connect`.
        addresses: &'a [std::net::Ipv4Addr],
    },
    /// A capture started. During this event, [`SimVm::hash_contents`] and
    /// [`SimVm::get_write_sequence`] describe it.
    Captured {
        /// The capture's snapshot id.
        id: SnapshotId,
        /// The parent that the agent named.
        parent: Option<SnapshotId>,
        /// What was captured.
        info: &'a CaptureInfo,
    },
    /// A capture was dropped, or replaced by a later one.
    CaptureReleased {
        /// The capture's snapshot id.
        id: SnapshotId,
    },
    /// `destroy_vm` ended the VM's process.
    Destroyed {
        /// The capture that had not been released.
        open_capture: Option<SnapshotId>,
        /// Number of requests that the guest had admitted and whose caller was still waiting.
        open_request_count: usize,
        /// Whether the VM could run and answer.
        could_run: bool,
    },
    /// The VM's process crashed, or its machine lost power.
    Exited,
}
