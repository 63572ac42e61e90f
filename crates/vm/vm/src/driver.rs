//! Creating, adopting, running, capturing and destroying VMs.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use roaring::RoaringBitmap;
use sandplane_lifecycle::{
    ClusterId, DestroyPermit, Handover, HostId, Incarnation, Instant, KeptSnapshot, LeasePeriod,
    NetworkPolicy, SnapshotId, VmKey, VmPlatform, VmSize,
};
use sandplane_runtime::{Request, Response};
use serde::{Deserialize, Serialize};

use crate::{
    AccessedPages, Capture, Device, Geometry, MissingPages, PageWriter, Pager, StorageNeeds,
    VmError,
};

/// What a driver knows about a VM that an earlier agent may have created.
pub enum VmLookup {
    /// The VM's process exists.
    Alive(Arc<dyn Vm>),
    /// The VM was created on this machine and its process has verifiably ended.
    Exited,
    /// Nothing is known. The disk may be old or empty, so this is not evidence of an exit.
    Unknown,
}

/// What a new VM is created with.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VmSpec {
    /// Its size.
    pub size: VmSize,
    /// The platform of the snapshot that it will restore, if that is known.
    pub platform: Option<VmPlatform>,
    /// What its guest may reach.
    pub network_policy: NetworkPolicy,
}

/// The guest reaches nothing.
impl From<VmSize> for VmSpec {
    fn from(size: VmSize) -> Self {
        Self { size, platform: None, network_policy: NetworkPolicy::CLOSED }
    }
}

/// Identifies one start of a host's agent.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AgentKey {
    /// The cluster.
    pub cluster: ClusterId,
    /// The host.
    pub host: HostId,
    /// The agent's start.
    pub incarnation: Incarnation,
}

/// Manages the VMs of one host. Every method may be cancelled and then called again.
#[async_trait]
pub trait VmDriver: Send + Sync {
    /// Returns every VM that has a process or files on this host, in ascending order.
    async fn list_vms(&self) -> Result<Vec<VmKey>, VmError>;
    /// Connects to a VM without changing whether it runs. Never starts a process.
    async fn find_vm(&self, key: &VmKey) -> Result<VmLookup, VmError>;
    /// Creates a frozen VM whose memory and disk are all zeros. After an error or a cancellation,
    /// `destroy_vm` removes whatever was created.
    async fn create_vm(&self, key: &VmKey, spec: VmSpec) -> Result<Arc<dyn Vm>, VmError>;
    /// Ends the VM's process, waits for its exit and removes its files. A missing VM is not an error.
    /// Files that cannot be removed now are removed later.
    ///
    /// Returns whether the process has verifiably ended. Files alone are not evidence of that.
    async fn destroy_vm(&self, permit: &DestroyPermit) -> Result<bool, VmError>;
    /// Returns why a VM that has exited did so, if the driver knows, until `destroy_vm`.
    async fn read_exit_reason(&self, _key: &VmKey) -> Option<String> {
        None
    }
    /// Durably records where this driver instance runs, which is that of `agent`.
    async fn record_agent(&self, agent: &AgentKey) -> Result<(), VmError>;
    /// Returns whether VM `key`, which `agent` has created or adopted, has verifiably ended. It needs
    /// the record of `agent`, and no file of the VM.
    async fn verify_exit(&self, key: &VmKey, agent: &AgentKey) -> bool;
    /// Returns whether the record of VM `key`, or that of its `agent`, is from an earlier boot of this
    /// machine. That verifies no exit, because a clone of a running machine reads the same.
    async fn has_rebooted_since(&self, _key: &VmKey, _agent: Option<&AgentKey>) -> bool {
        false
    }
    /// Keeps `snapshot` with the VM's files, in place of an earlier one.
    async fn write_stored_snapshot(
        &self,
        key: &VmKey,
        snapshot: KeptSnapshot,
    ) -> Result<(), VmError>;
    /// Returns a snapshot that `write_stored_snapshot` has kept. It need not be the latest.
    async fn read_stored_snapshot(&self, key: &VmKey) -> Option<KeptSnapshot>;
    /// Keeps `handover` with the VM's files for as long as the VM's process exists.
    async fn write_handover(&self, key: &VmKey, handover: Handover) -> Result<(), VmError>;
    /// Returns what `write_handover` has kept.
    async fn read_handover(&self, key: &VmKey) -> Result<Option<Handover>, VmError>;
    /// Keeps the manifest of the snapshot from which the VM was restored with its files, if it can.
    async fn write_base_manifest(&self, _key: &VmKey, _data: Bytes) -> Result<(), VmError> {
        Ok(())
    }
    /// Returns what `write_base_manifest` has kept. It may be damaged.
    async fn read_base_manifest(&self, _key: &VmKey) -> Option<Bytes> {
        None
    }
    /// Lets the VMs that this driver instance started under `period` run until `deadline`.
    ///
    /// VMs started under any other period are frozen from now on. VMs started by an earlier driver
    /// instance keep that instance's last deadline. Deadlines are enforced outside the agent's
    /// process, so they hold while the agent is dead or paused.
    fn set_lease(&self, period: LeasePeriod, deadline: Instant);
}

/// One VM. Control operations are applied in the order in which they were called, even if
/// cancelled, and none from an earlier driver instance is applied after one from a later instance.
#[async_trait]
pub trait Vm: PageWriter {
    /// Returns the VM's geometry.
    fn geometry(&self) -> Geometry;
    /// Returns the VM's pager, or `None` if the driver needs every page before the VM runs.
    fn get_pager(&self) -> Option<Arc<dyn Pager>> {
        None
    }
    /// Sets [`MissingPages::source`] of a new VM that lacks no page, whether or not it has a pager.
    /// A VM that [`VmDriver::find_vm`] returns has a pager that reads it.
    async fn set_page_source(&self, source: Bytes) -> Result<(), VmError> {
        let Some(pager) = self.get_pager() else { return Ok(()) };
        pager.mark_missing(MissingPages { source, ..MissingPages::default() }).await
    }
    /// Returns the pages accessed since the previous call, as a hint for prefetching. The result of
    /// a cancelled call is lost. A driver that does not track accesses returns no pages.
    async fn take_accessed_pages(&self) -> Result<AccessedPages, VmError> {
        Ok(AccessedPages::default())
    }
    /// Returns the number of pages that a capture with `parent` would hold now, or `None` if the
    /// driver cannot tell without capturing.
    async fn count_dirty_pages(&self, _parent: Option<SnapshotId>) -> Result<Option<u64>, VmError> {
        Ok(None)
    }
    /// Like [`PageWriter::write_pages`], for the pages that a migration's source has written since the
    /// restored base. They are dirty after [`Self::finish_restore`], and no install replaces them.
    async fn write_unsaved_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: Bytes,
    ) -> Result<(), VmError>;

    /// Ends the restore of a new VM, which stays frozen. `device_state` is empty for a VM that
    /// boots. `base` is the session's own snapshot that was restored, if any; dirty tracking starts
    /// relative to the restored contents.
    async fn finish_restore(
        &self,
        device_state: Bytes,
        base: Option<SnapshotId>,
    ) -> Result<(), VmError>;
    /// Runs the VM for as long as `period` is the driver's lease period and has not expired.
    async fn run(&self, period: LeasePeriod) -> Result<(), VmError>;
    /// Replaces the policy of the guest's network. Once this returns, the guest sends nothing that
    /// `policy` refuses.
    async fn set_network_policy(&self, policy: NetworkPolicy) -> Result<(), VmError>;
    /// Freezes the VM. Once this returns, the guest changes and sends nothing until the next `run`.
    async fn freeze(&self) -> Result<(), VmError>;
    /// Returns whether the last of `run` and `freeze`, by any driver instance, was not `run`.
    async fn is_frozen(&self) -> Result<bool, VmError>;
    /// Returns whether any driver instance has called `run`.
    async fn has_run(&self) -> Result<bool, VmError>;
    /// Captures the VM as snapshot `id`, and ends any earlier capture. A running VM keeps running.
    ///
    /// `parent` is the session's saved snapshot, or `None` before the first save. The capture is
    /// incremental if `parent` is the previous capture, that capture's own parent, or the restored
    /// base. Otherwise, or if `force_full` is set, it holds every page that may be non-zero.
    /// The capture of a migration's round does not count as the previous one, except for the next round.
    /// Dropping the capture releases its resources; its pages stay dirty until it is named as a
    /// `parent`. A capture may take any length of time.
    ///
    /// While pages are missing, a capture with `force_full` holds every other page that may be
    /// non-zero, and is incremental on the restored base. Without `force_full`, one that would not
    /// be incremental fails with [`VmError::MissingPages`].
    async fn capture(
        &self,
        id: SnapshotId,
        parent: Option<SnapshotId>,
        force_full: bool,
    ) -> Result<Arc<dyn Capture>, VmError>;
    /// Forwards an HTTP request, whose URI is a path and query, to the guest. Bodies are streamed.
    ///
    /// The request belongs to the run that is current at this call. It is never applied after the
    /// freeze that ends that run, however late it is delivered.
    fn send_request(&self, request: Request) -> BoxFuture<'_, Result<Response, VmError>>;
    /// Returns the VM's needs once they differ from `known`. The call tells the VM that the host has
    /// freed what it can for the space requests of `known`.
    ///
    /// Until the first call, a VM exits at a lost page and repeats no write. It never completes after
    /// the VM's exit, or for a VM of an earlier release.
    async fn wait_for_storage_needs(&self, known: &StorageNeeds) -> StorageNeeds;
    /// Writes those of `pages` that are lost. `data` holds all of `pages`, concatenated in ascending
    /// order. The VM exits if a lost page had other contents.
    async fn repair_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: Bytes,
    ) -> Result<(), VmError>;
    /// Completes when the VM's process has verifiably ended.
    async fn wait_for_exit(&self);
    /// Returns how often the guest has rebooted since the VM was created, once that exceeds
    /// `known_count`. It never completes after the VM's exit, or if the guest cannot reboot.
    async fn wait_for_reboot(&self, _known_count: u64) -> u64 {
        std::future::pending().await
    }
}
