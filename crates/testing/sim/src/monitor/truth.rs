//! What really happened to one session.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::{Incarnation, LogIndex, SnapshotId, VmId, VmKey};
use sandplane_vm::PageSets;
use sandplane_vm_sim::SimVm;

use super::recovery::LostRecord;

/// Identifies a VM's memory, disk and device state at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Contents {
    pub(crate) write_sequence: u64,
    hash: [u8; 32],
}

impl Contents {
    pub(crate) fn read(vm: &SimVm) -> Self {
        Self { write_sequence: vm.get_write_sequence(), hash: vm.hash_contents() }
    }
}

/// A saved snapshot that the monitor has restored.
#[derive(Clone)]
pub(crate) struct VerifiedSnapshot {
    pub(crate) id: SnapshotId,
    pub(crate) contents: Contents,
    /// The objects that the restore read.
    pub(crate) keys: Arc<BTreeSet<String>>,
}

/// The circumstances of a capture.
pub(crate) struct CaptureTruth {
    pub(crate) time: Duration,
    pub(crate) missing_pages: PageSets,
    /// The pages that the host's disk had lost.
    pub(crate) lost_pages: PageSets,
    /// The objects that the saved snapshot needed.
    pub(crate) parent_keys: Arc<BTreeSet<String>>,
    pub(crate) rewrite_part: Option<sandplane_host::CapturedRewritePart>,
}

/// The PUTs of the snapshots of one host's VMs.
#[derive(Clone, Copy, Default)]
pub(crate) struct HostPuts {
    pub(crate) in_flight_count: u64,
    pub(crate) ended_count: u64,
}

pub(crate) struct VmTruth {
    pub(crate) key: VmKey,
    pub(crate) host: usize,
    /// `None` once it has exited or was destroyed.
    pub(crate) process: Option<Arc<SimVm>>,
    /// Whether its process ended without a destroy.
    pub(crate) has_crashed: bool,
    /// Whether it had crashed when an operator confirmed the loss of its host.
    pub(crate) is_confirmed_lost: bool,
    /// Whether a lost disk has made it impossible to find.
    pub(crate) is_hidden: bool,
    /// The snapshot that it was restored from: `Some(None)` for a template or zeros.
    pub(crate) restored_from: Option<Option<SnapshotId>>,
    /// A complete copy of what it was restored from, if it started with missing pages.
    pub(crate) reference: Option<Arc<SimVm>>,
    /// Whether its activation was committed.
    pub(crate) was_activated: bool,
    /// Whether a committed delete or rollback has given up its unsaved writes.
    pub(crate) is_discarded: bool,
    /// The number of writes applied at its last answer, which includes every acknowledged one.
    pub(crate) answered_sequence: u64,
    /// True time of its latest guest request or resume, and the incarnation that it then followed.
    pub(crate) last_use: Option<(Duration, Incarnation)>,
    /// The objects of each snapshot that its session has saved since the VM's creation.
    pub(crate) saved_keys: Vec<Arc<BTreeSet<String>>>,
    /// Number of PUTs of its snapshots that are in flight.
    pub(crate) put_count: u64,
    /// Number of PUTs of its snapshots that have succeeded or failed.
    pub(crate) ended_put_count: u64,
    /// Number of pages in its latest capture.
    pub(crate) captured_page_count: u64,
    /// Its captures that were not older than the saved snapshot at the latest one.
    pub(crate) captures: BTreeMap<SnapshotId, CaptureTruth>,
    /// The shortest idle timeout since its session was last `active`.
    pub(crate) min_idle_timeout: Duration,
}

impl VmTruth {
    /// Returns whether its unsaved writes are beyond the reach of any agent.
    pub(crate) fn is_lost(&self) -> bool {
        self.has_crashed || self.is_hidden
    }

    pub(crate) fn can_run(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.can_run())
    }
}

#[derive(Default)]
pub(crate) struct SessionTruth {
    pub(crate) migration: super::migrations::MigrationTruth,
    pub(crate) unreported: super::unreported::UnreportedTruth,
    pub(crate) required_pins: super::pins::RequiredPins,
    /// Every VM that exists, and the most recently activated one.
    pub(crate) vms: BTreeMap<VmId, VmTruth>,
    pub(crate) activated_id: Option<VmId>,
    /// The captures that are not older than `saved`.
    pub(crate) captures: BTreeMap<SnapshotId, Contents>,
    /// `None` before the first save and after a delete.
    pub(crate) saved: Option<VerifiedSnapshot>,
    /// The earlier values of `saved` that a recovery could return to.
    pub(crate) earlier_saves: Vec<VerifiedSnapshot>,
    /// The VM that ran last.
    pub(crate) last_run_id: Option<VmId>,
    pub(crate) is_delete_committed: bool,
    pub(crate) spec_before_delete: Option<Arc<sandplane_lifecycle::SessionSpec>>,
    /// The snapshot from which the most recently activated VM was restored.
    pub(crate) base: Option<VerifiedSnapshot>,
    /// Set from the loss of the replicas until the session is recovered, and needs no consent.
    pub(crate) lost_record: Option<LostRecord>,
    /// Whether a delete has succeeded directly before a restore.
    pub(crate) is_delete_acknowledged: bool,
    /// Number of pages in all captures of its VMs so far.
    pub(crate) captured_page_total: u64,
    /// The latest epoch that had an eviction, and the true time at which its first one began.
    pub(crate) eviction_start: Option<(sandplane_lifecycle::Epoch, Duration)>,
    /// True time at which its latest create or resume assigned a VM.
    pub(crate) resume_start: Duration,
    /// True time of each request for a verification.
    pub(crate) verification_times: BTreeMap<LogIndex, Duration>,
}

impl SessionTruth {
    pub(crate) fn get_activated_vm(&self) -> Option<&VmTruth> {
        self.vms.get(&self.activated_id?)
    }

    /// Returns the contents of the saved snapshot, or of an inherited one whose record an import has lost.
    pub(crate) fn get_saved_contents(&self) -> Option<Contents> {
        let saved = self.saved.as_ref().map(|saved| saved.contents);
        saved.or_else(|| self.captures.get(&SnapshotId::INHERITED).copied())
    }

    pub(crate) fn get_saved_id(&self) -> Option<SnapshotId> {
        self.saved.as_ref().map(|saved| saved.id)
    }
}
