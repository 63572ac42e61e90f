//! What VMs and manifests carry about their session, so that a recovery can rebuild its record.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Generation, HostId, SnapshotId, SnapshotRef, VmPlatform};

/// The parameters of a session that its pages do not show.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionLineage {
    /// The session's base image, whether or not any page still comes from it.
    pub template: Option<SnapshotRef>,
    /// The platform of its VMs, or `None` for stand-in VMs.
    pub platform: Option<VmPlatform>,
    /// VMs and objects below this epoch belong to an earlier session with the same id.
    pub first_epoch: Epoch,
    /// The client's labels.
    pub metadata: BTreeMap<String, String>,
    /// The value that replaces the cluster's idle timeout.
    pub idle_timeout: Option<Duration>,
    /// Orders the values of `idle_timeout`: the generation that its latest update began.
    pub idle_timeout_version: Generation,
    /// Number of guest reboots in the VM of a capture, up to that capture.
    pub vm_reboot_count: u64,
}

/// What a VM keeps about its creation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VmOrigin {
    /// The snapshot or template from which it loads missing pages. `None` after an eager restore.
    pub base: Option<SnapshotRef>,
    /// `None` if an agent of release 9804ebf or earlier created the VM.
    pub lineage: Option<SessionLineage>,
}

/// What a migration's destination keeps about the frozen source whose state it has received in full.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// The source's host.
    pub source_host: HostId,
    /// Names the source. A capture of it has a higher id if, and only if, it follows the migration's abort.
    pub last_capture: SnapshotId,
}
