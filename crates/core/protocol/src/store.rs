//! The operator's routes under `/v1/store`, which move the cluster to another bucket.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The cluster's timeline, and the object store of the answering replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StoreStatus {
    /// The current timeline, unless the cluster has not reached a store yet.
    pub timeline: Option<String>,
    /// Whether the timeline is sealed, so that nothing is saved until the next is opened.
    pub is_sealed: bool,
    /// The replica's endpoint and bucket.
    pub address: String,
    /// Whether the replica has used another address in this timeline.
    pub is_address_changed: bool,
    /// Whether that bucket has the timeline's marker, unless the store does not answer.
    pub has_marker: Option<bool>,
}

/// The timeline that a request ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExpectedTimeline {
    /// A value of [`StoreStatus::timeline`].
    pub timeline: String,
}
