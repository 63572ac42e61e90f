//! Bodies and query strings of the routes for named snapshots, forks and templates' tags.

use std::collections::BTreeMap;

use sandplane_lifecycle::{
    CallId, Epoch, Generation, LogIndex, PriorityClass, SessionId, SnapshotName, TemplateName,
    TemplateTag, VmPlatform,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::api::Session;

/// A named snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Snapshot {
    /// The snapshot's name.
    #[schema(value_type = String)]
    pub name: SnapshotName,
    /// Distinguishes it from the earlier and later snapshots with this name.
    #[schema(value_type = u64)]
    pub generation: LogIndex,
    /// The session of which it is a snapshot. That may be deleted.
    #[schema(value_type = String)]
    pub session: SessionId,
    /// That session's base image.
    #[schema(value_type = Option<String>)]
    pub template: Option<TemplateName>,
    /// The platform of its VMs. Absent for stand-in VMs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub platform: Option<VmPlatform>,
    /// Size of the guest's memory.
    pub memory_bytes: u64,
    /// Size of the guest's disk.
    pub disk_bytes: u64,
    /// When its contents were saved, in RFC 3339 format.
    #[schema(value_type = String, format = DateTime)]
    pub saved_at: jiff::Timestamp,
}

/// Body of `POST /v1/sessions/{id}/snapshots`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateSnapshot {
    /// A name with the characters of a session id.
    #[schema(value_type = String)]
    pub name: SnapshotName,
    /// Deletes the snapshot that has the name, in the same step.
    #[serde(default)]
    pub replace: bool,
    /// A random number that all attempts of one call share. Without it, a repeat gets `already_exists`.
    #[schema(value_type = Option<u64>)]
    pub request_id: Option<CallId>,
    /// The session's expected epoch.
    #[schema(value_type = Option<u64>)]
    pub epoch: Option<Epoch>,
    /// Set by a router: the expected fence of `name` in the session's cell. Any other gives 503.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub name_fence: Option<LogIndex>,
}

impl CreateSnapshot {
    /// Returns a request for a snapshot with the unused `name`.
    pub fn new(name: SnapshotName) -> Self {
        Self { name, replace: false, request_id: None, epoch: None, name_fence: None }
    }
}

/// Query of `GET /v1/snapshots`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListSnapshots {
    /// Lists only the snapshots of this session.
    #[param(value_type = Option<String>)]
    pub session: Option<SessionId>,
    /// Page size from 1 to 1,000. Default: 100.
    pub limit: Option<u32>,
    /// `next_cursor` of the previous page.
    #[param(value_type = Option<String>)]
    pub cursor: Option<SnapshotName>,
}

/// One page of named snapshots, in ascending order of name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotList {
    /// The snapshots of this page.
    pub snapshots: Vec<Snapshot>,
    /// Continues the listing; null on the last page.
    #[schema(value_type = Option<String>)]
    pub next_cursor: Option<SnapshotName>,
}

/// Query of `DELETE /v1/snapshots/{name}`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeleteSnapshot {
    /// The snapshot's `generation`, which keeps a late duplicate from deleting a later snapshot.
    #[param(value_type = Option<u64>)]
    pub generation: Option<LogIndex>,
}

/// Body of `POST /v1/sessions/{id}/fork`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ForkSession {
    /// 1 to 1,000 unused session ids.
    #[schema(value_type = Vec<String>)]
    pub ids: Vec<SessionId>,
    /// The forks' labels. Default: the parent's.
    pub metadata: Option<BTreeMap<String, String>>,
    /// The forks' idle timeout. Default: the parent's.
    pub idle_timeout_seconds: Option<u64>,
    /// The forks' class, `interactive` or `batch`. Default: the parent's.
    #[schema(value_type = Option<String>)]
    pub priority: Option<PriorityClass>,
    /// Leaves the forks `idle`, so that each starts at its first resume.
    #[serde(default)]
    pub idle: bool,
    /// The parent's expected epoch.
    #[schema(value_type = Option<u64>)]
    pub epoch: Option<Epoch>,
}

/// Response of `POST /v1/sessions/{id}/fork`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Forks {
    /// The forks, in the order of `ids`. All are saved.
    pub sessions: Vec<Session>,
    /// Why a fork was not started, by its id. It is `idle`, and can be resumed later.
    #[schema(value_type = BTreeMap<String, crate::ApiError>)]
    pub start_errors: BTreeMap<SessionId, crate::ApiError>,
}

/// Body of `POST /v1/templates/{name}/tags`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UpdateTags {
    /// The `upload_id` of the build to which each tag moves, or null to remove the tag.
    #[schema(value_type = BTreeMap<String, Option<u64>>)]
    pub tags: BTreeMap<TemplateTag, Option<u64>>,
    /// The `generation` of a list of templates that followed this template's latest change, which makes a late
    /// duplicate of the request void.
    #[schema(value_type = u64)]
    pub generation: Generation,
}
