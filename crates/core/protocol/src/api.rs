//! Bodies and query strings of the coordinator's HTTP API.

use std::collections::{BTreeMap, BTreeSet};

use sandplane_lifecycle::{
    ClusterId, DeadReason, Epoch, ExpiryPolicy, Generation, HostHealth, HostId, HostState,
    Incarnation, Integrity, NetworkPolicy, PriorityClass, RollbackPolicy, ScopedName, SessionId,
    SessionState, SnapshotName, SnapshotOrigin, SnapshotRef, TemplateName, TemplateTag, VmId,
    VmPlatform, VmSize,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::Token;
pub use crate::batch::*;
pub use crate::catalog::*;
pub use crate::cells::*;
pub use crate::tenants::*;

/// A session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Session {
    /// The session's id.
    #[schema(value_type = String)]
    pub id: SessionId,
    /// `resuming`, `active`, `evicting`, `idle`, `unreachable` or `dead`.
    #[schema(value_type = String)]
    pub state: SessionState,
    /// Version of the binding.
    #[schema(value_type = u64)]
    pub epoch: Epoch,
    /// Where to send guest requests. Set while `active`.
    pub binding: Option<Binding>,
    /// The newest saved snapshot.
    pub saved_snapshot: Option<SavedSnapshot>,
    /// Whether a resume could lose acknowledged writes and needs `allow_rollback`.
    pub rollback_required: bool,
    /// Number of resumes that accepted a rollback.
    pub rollback_count: u64,
    /// The `saved_at` of the snapshot from which the latest rollback started, if it started from one.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub rolled_back_to: Option<jiff::Timestamp>,
    /// `manual`, or `automatic` if a resume needs no `allow_rollback`.
    #[schema(value_type = String)]
    #[serde(default)]
    pub rollback_policy: RollbackPolicy,
    /// Rises with every change of `rollback_policy`.
    #[schema(value_type = u64)]
    #[serde(default)]
    pub rollback_policy_generation: Generation,
    /// Whether its VM is lost, and `rollback_policy` lets the next resume replace it.
    #[serde(default)]
    pub resume_rolls_back: bool,
    /// Whether the host of its VM has missed its heartbeats for `suspect_timeout`, so that `binding` may not work.
    #[serde(default)]
    pub is_host_silent: bool,
    /// Number of times that the guest lost its memory and booted again from its disk.
    #[serde(default)]
    pub reboot_count: u64,
    /// `deleted`, `snapshot_corrupt`, `vm_exited`, `host_lost` or `vm_unsavable`. Set while `dead`.
    #[schema(value_type = Option<String>)]
    pub dead_reason: Option<DeadReason>,
    /// Why the latest VM exited, if its driver reported a cause.
    pub exit_reason: Option<String>,
    /// The host that holds or restores the session's VM.
    #[schema(value_type = Option<String>)]
    pub host: Option<HostId>,
    /// Base URL of `host`. Present only while `evicting`, when no binding names it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub host_url: Option<String>,
    /// The base image.
    #[schema(value_type = Option<String>)]
    pub template: Option<TemplateName>,
    /// The platform of its build of that template. Absent for stand-in VMs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub platform: Option<VmPlatform>,
    /// The session of which it is a fork, or whose named snapshot it began from. Absent once it is deleted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub parent: Option<SessionId>,
    /// That named snapshot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub snapshot: Option<SnapshotName>,
    /// Size of the guest's memory.
    pub memory_bytes: u64,
    /// Size of the guest's disk.
    pub disk_bytes: u64,
    /// The idle timeout that replaces the cluster's.
    pub idle_timeout_seconds: Option<u64>,
    /// Rises with every change of the idle timeout.
    #[schema(value_type = u64)]
    #[serde(default)]
    pub idle_timeout_generation: Generation,
    /// The generation of the latest change, which a restore does not raise. It is 0 without a change,
    /// and after one that release 9804ebf made.
    #[schema(value_type = u64)]
    #[serde(default)]
    pub idle_timeout_version: Generation,
    /// The bound on the age of its unsaved work that replaces the hosts'. 0 means no bound.
    pub max_unsaved_age_seconds: Option<u64>,
    /// Rises with every change of that bound.
    #[schema(value_type = u64)]
    #[serde(default)]
    pub max_unsaved_age_generation: Generation,
    /// When it is deleted without a request.
    #[serde(default)]
    pub expiry: Expiry,
    /// Rises with every change of `expiry`.
    #[schema(value_type = u64)]
    #[serde(default)]
    pub expiry_generation: Generation,
    /// When it expires while it is idle, in RFC 3339 format. Set within a second after it has become idle.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires_at: Option<jiff::Timestamp>,
    /// Whether it has an `expiry`, and its idle timeout has yet to delete it or to start its retention. An evict call
    /// ends that until the next resume, and a drain or capacity pressure does not. Absent if false.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_timeout_running: bool,
    /// What the guest may reach.
    #[schema(value_type = NetworkPolicySchema)]
    #[serde(default)]
    pub network: NetworkPolicy,
    /// Rises with every change of `network`.
    #[schema(value_type = u64)]
    #[serde(default)]
    pub network_generation: Generation,
    /// `interactive` or `batch`.
    #[schema(value_type = String)]
    #[serde(default)]
    pub priority: PriorityClass,
    /// The client's labels.
    pub metadata: BTreeMap<String, String>,
}

/// The address of an active session's guest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Binding {
    /// The host that runs the VM.
    #[schema(value_type = String)]
    pub host: HostId,
    /// Base URL of guest requests, without a trailing slash.
    pub url: String,
    /// Bearer token of guest requests, valid for this session and epoch.
    #[schema(value_type = String)]
    pub token: Token,
}

/// A snapshot that is stored and recorded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SavedSnapshot {
    /// Unique within the session.
    pub id: String,
    /// When it was recorded, in RFC 3339 format.
    #[schema(value_type = String, format = DateTime)]
    pub saved_at: jiff::Timestamp,
    /// `intact` or `corrupt`, or until a coordinator has read it, `suspect` or `incomplete`.
    #[schema(value_type = String)]
    #[serde(default)]
    pub integrity: Integrity,
    /// The error that names the damaged object. Set only while `corrupt`.
    pub damage: Option<String>,
}

/// Body of `POST /v1/sessions`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateSession {
    /// 1 to 128 ASCII letters, digits, `-`, `_` or `.`, starting with a letter or digit.
    #[schema(value_type = String)]
    pub id: SessionId,
    /// The base image. Default: all zeros.
    #[schema(value_type = Option<String>)]
    pub template: Option<TemplateName>,
    /// The tag that selects a build of `template`. Default: `default`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub tag: Option<TemplateTag>,
    /// The named snapshot to start from, which determines the template and the sizes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub snapshot: Option<SnapshotName>,
    /// A multiple of 4,096. Default: the template's, or 2 GiB.
    pub memory_bytes: Option<u64>,
    /// A multiple of 4,096. Default: the template's, or 10 GiB.
    pub disk_bytes: Option<u64>,
    /// Labels of at most 4,096 bytes in total.
    pub metadata: Option<BTreeMap<String, String>>,
    /// While the sandbox is in use, each write is saved within this time. At most 365 days, or 0 for no
    /// bound. Default: the hosts' `--max-unsaved-age`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_unsaved_age_seconds: Option<u64>,
    /// `automatic` accepts in advance the loss of the writes since the saved snapshot. Default: `manual`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub rollback_policy: Option<RollbackPolicy>,
    /// What the guest may reach. Default: every public address.
    #[schema(value_type = Option<NetworkPolicySchema>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub network: Option<NetworkPolicy>,
    /// `interactive`, or `batch` to yield to other sessions. Default: the key's, or `interactive`.
    #[schema(value_type = Option<String>)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub priority: Option<PriorityClass>,
}

impl CreateSession {
    /// Returns a request for session `id` with every default.
    pub fn new(id: SessionId) -> Self {
        Self {
            id,
            template: None,
            tag: None,
            snapshot: None,
            memory_bytes: None,
            disk_bytes: None,
            metadata: None,
            max_unsaved_age_seconds: None,
            rollback_policy: None,
            network: None,
            priority: None,
        }
    }
}

/// Body of `POST /v1/sessions/{id}/resume`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResumeSession {
    /// Accepts the loss of writes since the saved snapshot. Needs `epoch`.
    #[serde(default)]
    pub allow_rollback: bool,
    /// The expected epoch.
    #[schema(value_type = Option<u64>)]
    pub epoch: Option<Epoch>,
    /// Pins the placement of an `idle` session.
    #[schema(value_type = Option<String>)]
    pub host: Option<HostId>,
    /// A new VM reads nothing from another host's cache, as in a measurement of the store.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub skip_peers: bool,
}

/// Body of `POST /v1/sessions/{id}/migrate`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MigrateSession {
    /// The expected epoch.
    #[schema(value_type = u64)]
    pub epoch: Epoch,
    /// The destination. Default: the best other healthy host.
    #[schema(value_type = Option<String>)]
    pub host: Option<HostId>,
}

/// Body of `POST /v1/sessions/{id}/idle-timeout`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetIdleTimeout {
    /// From 1 second to 365 days. Default: the cluster's timeout.
    pub seconds: Option<u64>,
    /// The session's `idle_timeout_generation`, which makes a late duplicate of the request void.
    /// Default: its value when the request arrives.
    #[schema(value_type = Option<u64>)]
    pub generation: Option<Generation>,
}

/// Body of `POST /v1/sessions/{id}/max-unsaved-age`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetMaxUnsavedAge {
    /// At most 365 days, or 0 for no bound. Default: the hosts' `--max-unsaved-age`.
    pub seconds: Option<u64>,
    /// The session's `max_unsaved_age_generation`, which makes a late duplicate of the request void.
    /// Default: its value when the request arrives.
    #[schema(value_type = Option<u64>)]
    pub generation: Option<Generation>,
}

/// The conditions under which an idle session is deleted. By default it never is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Expiry {
    /// Whether it is deleted once it has been unused for its idle timeout.
    pub delete_on_timeout: bool,
    /// It is deleted once it has been idle for this long: from 1 s to 365 days.
    pub retention_seconds: Option<u64>,
}

impl From<Expiry> for ExpiryPolicy {
    fn from(expiry: Expiry) -> Self {
        let retention = expiry.retention_seconds.map(std::time::Duration::from_secs);
        Self { deletes_on_timeout: expiry.delete_on_timeout, retention }
    }
}

impl From<ExpiryPolicy> for Expiry {
    fn from(policy: ExpiryPolicy) -> Self {
        let retention_seconds = policy.retention.map(|retention| retention.as_secs());
        Self { delete_on_timeout: policy.deletes_on_timeout, retention_seconds }
    }
}

/// Body of `POST /v1/sessions/{id}/expiry`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetExpiry {
    /// Replaces both conditions.
    pub expiry: Expiry,
    /// The session's `expiry_generation`, which makes a late duplicate of the request void.
    /// Default: its value when the request arrives.
    #[schema(value_type = Option<u64>)]
    pub generation: Option<Generation>,
}

/// Limits on a guest's outbound connections. A destination is an IP address, a CIDR range, a domain or
/// `*.DOMAIN`.
#[derive(ToSchema)]
#[schema(as = NetworkPolicy)]
#[expect(dead_code, reason = "only describes the JSON of `NetworkPolicy`")]
struct NetworkPolicySchema {
    /// Whether a destination that neither list matches is allowed. Default: true.
    #[schema(required = false)]
    allow_internet_access: bool,
    /// At most 256 allowed destinations. They take precedence over `deny_out`.
    #[schema(required = false)]
    allow_out: Vec<String>,
    /// At most 256 refused destinations.
    #[schema(required = false)]
    deny_out: Vec<String>,
}

/// Body of `PUT /v1/sessions/{id}/network`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetNetworkPolicy {
    /// Replaces the whole policy.
    #[schema(value_type = NetworkPolicySchema)]
    pub network: NetworkPolicy,
    /// The session's `network_generation`, which makes a late duplicate of the request void.
    /// Default: its value when the request arrives.
    #[schema(value_type = Option<u64>)]
    pub generation: Option<Generation>,
}

/// Body of evict and checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExpectedEpoch {
    /// The expected epoch.
    #[schema(value_type = u64)]
    pub epoch: Epoch,
}

/// Query of `DELETE /v1/sessions/{id}`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeleteSession {
    /// The expected epoch.
    #[param(value_type = Option<u64>)]
    pub epoch: Option<Epoch>,
}

/// Query of `GET /v1/sessions`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListSessions {
    /// Lists only sessions in this state.
    #[param(value_type = Option<String>)]
    pub state: Option<SessionState>,
    /// Lists only sessions on this host.
    #[param(value_type = Option<String>)]
    pub host: Option<HostId>,
    /// Page size from 1 to 1,000. Default: 100.
    pub limit: Option<u32>,
    /// `next_cursor` of the previous page.
    #[param(value_type = Option<String>)]
    pub cursor: Option<SessionId>,
}

/// One page of sessions, in ascending order of id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SessionList {
    /// The sessions of this page.
    pub sessions: Vec<Session>,
    /// Continues the listing; null on the last page.
    #[schema(value_type = Option<String>)]
    pub next_cursor: Option<SessionId>,
}

/// A host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Host {
    /// The host's id.
    #[schema(value_type = String)]
    pub id: HostId,
    /// The `--zone` of its agent.
    #[schema(value_type = Option<String>)]
    #[serde(default)]
    pub zone: Option<sandplane_lifecycle::Zone>,
    /// Rises with every start of the host agent.
    #[schema(value_type = u64)]
    pub incarnation: Incarnation,
    /// Earlier starts whose VMs the current one has not found. `confirm-lost` accepts each.
    #[schema(value_type = Vec<u64>)]
    #[serde(default)]
    pub earlier_incarnations: Vec<Incarnation>,
    /// Rises with every drain and undrain.
    #[schema(value_type = u64)]
    pub generation: Generation,
    /// `ready`, `draining`, `drained`, `suspect`, `expired` or `lost`.
    #[schema(value_type = String)]
    pub state: HostState,
    /// Whether it is marked for a drain, which `state` shows only while it sends heartbeats.
    #[serde(default)]
    pub is_draining: bool,
    /// Whether it drains only because its machine shuts down, so that the agent's next start ends that.
    #[serde(default)]
    pub is_shutdown_drain: bool,
    /// `healthy`, `unresponsive`, `store_unreachable`, `write_denied`, `disk_full`, `disk_stalled`,
    /// `driver_stalled` or `restore_failed`. It affects only the placement of new VMs.
    #[schema(value_type = String)]
    #[serde(default)]
    pub health: HostHealth,
    /// All of its faults, the most severe first. `health` is the first of them.
    #[schema(value_type = Vec<String>)]
    #[serde(default)]
    pub faults: Vec<HostHealth>,
    /// Number of VMs that are assigned, and neither destroyed nor lost.
    pub vm_count: u64,
    /// Number of lost VMs for which its restarted agent has yet to search. They delay a drain.
    #[serde(default)]
    pub unconfirmed_vm_count: u64,
    /// Whether it drains and has no VM left. Its disk is needed until it is `drained`.
    #[serde(default)]
    pub is_safe_to_reboot: bool,
}

/// Response of `GET /v1/hosts`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostList {
    /// All hosts, in ascending order of id.
    pub hosts: Vec<Host>,
}

/// A VM on a host.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Vm {
    /// The cluster that created it.
    #[schema(value_type = String)]
    pub cluster: ClusterId,
    /// Its session.
    #[schema(value_type = String)]
    pub session: SessionId,
    /// The epoch at which it was created.
    #[schema(value_type = u64)]
    pub vm_id: VmId,
}

/// Response of `GET /v1/hosts/{id}/vms`: the coordinator's table against the host's driver.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VmComparison {
    /// The VMs that the driver lists.
    pub listed: Vec<Vm>,
    /// The VMs that must exist according to the table, and are not listed.
    pub missing: Vec<Vm>,
    /// The listed VMs that are not in the table.
    pub stray: Vec<Vm>,
}

/// Response of `POST /v1/hosts/{id}/verify`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostVerification {
    /// `null` if the host's agent has answered at its URL and has written to the object store.
    pub problem: Option<String>,
}

/// Body of drain and undrain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExpectedGeneration {
    /// The host's current generation.
    #[schema(value_type = u64)]
    pub generation: Generation,
}

/// Body of `POST /v1/hosts/{id}/confirm-lost`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExpectedIncarnation {
    /// The incarnation whose machine is off.
    #[schema(value_type = u64)]
    pub incarnation: Incarnation,
}

/// One build of a template: the body and the response of `POST /v1/templates`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Template {
    /// The template's name.
    #[schema(value_type = String)]
    pub name: TemplateName,
    /// Size of the guest's memory.
    pub memory_bytes: u64,
    /// Size of the guest's disk.
    pub disk_bytes: u64,
    /// The driver, machine type and CPU model that a host needs. Absent for stand-in VMs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub platform: Option<VmPlatform>,
    /// Random number in the keys of the uploaded objects.
    pub upload_id: u64,
    /// Length of the manifest in bytes.
    pub manifest_length: u64,
    /// BLAKE3 hash of the manifest in hexadecimal.
    pub manifest_hash: String,
    /// The tags that select this build. A registration moves them from earlier builds. Default: `default`.
    #[serde(default = "list_default_tags")]
    #[schema(value_type = Vec<String>)]
    pub tags: BTreeSet<TemplateTag>,
    /// Whether only one tenant can use it. A registration ignores this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_private: bool,
}

fn list_default_tags() -> BTreeSet<TemplateTag> {
    [TemplateTag::default()].into()
}

impl Template {
    /// Describes an uploaded image. Returns `None` if `snapshot` belongs to a session.
    pub fn from_snapshot(snapshot: &SnapshotRef, size: VmSize) -> Option<Self> {
        let SnapshotOrigin::Template { name, upload_id, platform } = &snapshot.origin else {
            return None;
        };
        Some(Self {
            name: name.clone(),
            memory_bytes: size.memory_bytes,
            disk_bytes: size.disk_bytes,
            platform: platform.clone(),
            upload_id: *upload_id,
            manifest_length: snapshot.manifest.length,
            manifest_hash: hex::encode(snapshot.manifest.hash),
            tags: list_default_tags(),
            is_private: !name.get_tenant().is_default(),
        })
    }

    /// Returns the uploaded image, or `None` if `manifest_hash` is invalid.
    pub fn to_snapshot(&self) -> Option<SnapshotRef> {
        let (name, platform) = (self.name.clone(), self.platform.clone());
        let hash = hex::FromHex::from_hex(&self.manifest_hash).ok()?;
        Some(SnapshotRef {
            origin: SnapshotOrigin::Template { name, upload_id: self.upload_id, platform },
            manifest: sandplane_lifecycle::ManifestDigest::new(self.manifest_length, hash),
        })
    }
}

/// Response of `GET /v1/templates`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TemplateList {
    /// All builds, in ascending order of name. One without tags stays while anything uses it.
    pub templates: Vec<Template>,
    /// Rises with every change of any template's tags.
    #[serde(default)]
    #[schema(value_type = u64)]
    pub generation: Generation,
}

/// Response of `GET /v1/cluster`: the answering replica's view, which may be stale.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Cluster {
    /// The cluster's id, which is part of every object key.
    #[schema(value_type = String)]
    pub id: ClusterId,
    /// The answering replica.
    pub replica: u64,
    /// The replica that it believes to be the leader.
    pub leader: Option<u64>,
    /// Names the marker object of the cluster's store, once the cluster is bound to one.
    #[schema(value_type = Option<Object>)]
    pub store_id: Option<sandplane_lifecycle::StoreId>,
    /// The cluster's number in its region, once it creates all of its ids.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u8>)]
    pub cell: Option<sandplane_lifecycle::CellNumber>,
    /// The id of that region, which is that of its first cell.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub region: Option<ClusterId>,
    /// The caller's tenant.
    #[serde(default)]
    #[schema(value_type = String)]
    pub tenant: sandplane_lifecycle::TenantName,
    /// Whether every replica and host honors the header `Sandplane-On-Behalf-Of`.
    #[serde(default)]
    pub supports_delegation: bool,
}
