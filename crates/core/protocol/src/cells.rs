//! Bodies of the routes for cells.

use std::collections::{BTreeMap, BTreeSet};

use http::HeaderName;
use sandplane_lifecycle::{CellNumber, ClusterId, LogIndex, SessionId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The cluster for which a router's request is meant. Any other refuses it with 503.
pub const CLUSTER_HEADER: HeaderName = HeaderName::from_static("sandplane-cluster");

/// One cell of a region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CellMember {
    /// Its cluster's id.
    #[schema(value_type = String)]
    pub cluster: ClusterId,
    /// The base URLs of its coordinators.
    pub urls: Vec<String>,
}

/// The cells of a region.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Region {
    /// Cell 1 and up. Empty for a cluster that is no cell.
    pub members: Vec<CellMember>,
    /// Rises with every change of `members`.
    #[schema(value_type = u64)]
    pub version: LogIndex,
}

impl Region {
    /// Returns each member with its number.
    pub fn list_cells(&self) -> impl Iterator<Item = (CellNumber, &CellMember)> {
        (1..=u8::MAX).map(CellNumber).zip(&self.members)
    }
}

macro_rules! define_conversions {
    ($($source:path => $target:path, $member:path;)*) => {$(
        impl From<$source> for $target {
            fn from(source: $source) -> Self {
                use $member as Member;
                let members = source.members.into_iter();
                let members = members.map(|member| Member { cluster: member.cluster, urls: member.urls });
                Self { members: members.collect(), version: source.version }
            }
        }
    )*};
}

define_conversions! {
    Region => sandplane_lifecycle::Region, sandplane_lifecycle::CellMember;
    sandplane_lifecycle::Region => Region, self::CellMember;
}

/// Response of `GET /v1/cell`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Cell {
    /// The cluster's id.
    #[schema(value_type = String)]
    pub cluster: ClusterId,
    /// Null if the cluster is no cell.
    #[schema(value_type = Option<u8>)]
    pub number: Option<CellNumber>,
    /// The cells that it knows of.
    pub region: Region,
    /// The earlier cells whose ids it has yet to import.
    #[schema(value_type = Vec<u8>)]
    pub pending_imports: Vec<CellNumber>,
    /// Whether it creates all of its ids.
    pub is_open: bool,
    /// Whether it can have sessions whose ids a later cell owns.
    pub may_hold_foreign_ids: bool,
    /// Rises with each recovery of the cluster.
    #[serde(default)]
    pub counter_floor: u64,
    /// Whether its hosts have yet to confirm the bucket of its latest recovery. Until then it can lack revocations.
    #[serde(default)]
    pub is_store_unconfirmed: bool,
}

/// Body of `POST /v1/cell`: one repeatable step of a cell's addition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum CellStep {
    /// Makes an empty cluster refuse all creates, so that the region with this id can add it.
    #[schema(value_type = String)]
    Reserve(ClusterId),
    /// In the first cell: appends a member, or replaces its URLs.
    AddMember(CellMember),
    /// Copies the first cell's members.
    SetRegion(Region),
    /// Records that `ids` stay in the cell `holder`.
    ImportIds {
        /// An earlier cell, or this one after an import.
        #[schema(value_type = u8)]
        holder: CellNumber,
        /// Part of an export.
        #[schema(value_type = Vec<String>)]
        ids: Vec<SessionId>,
    },
    /// Records that this cell's whole export is imported.
    #[schema(value_type = u8)]
    FinishImport(CellNumber),
    /// Fails unless its hosts confirm the bucket of its latest recovery, or have done so.
    ConfirmStore,
}

/// Response of `GET /v1/cell/exports/{number}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ExportedIds {
    /// The used ids that the later cell takes, by the cell that holds them.
    #[schema(value_type = BTreeMap<String, Vec<String>>)]
    pub ids: BTreeMap<CellNumber, BTreeSet<SessionId>>,
}

/// Response of `GET /v1/cell/sessions/{id}`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SessionCell {
    /// The cell that has the session, or would create it. Null if the cluster is no cell.
    #[schema(value_type = Option<u8>)]
    pub cell: Option<CellNumber>,
    /// Whether `cell` is only the one to ask next. A router answers with `false`.
    pub is_referral: bool,
}

/// Response of `GET` and `POST /v1/cell/snapshot-fences/{name}`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NameFence {
    /// Changes whenever another cell is about to create a snapshot with the name.
    #[schema(value_type = u64)]
    pub fence: LogIndex,
}
