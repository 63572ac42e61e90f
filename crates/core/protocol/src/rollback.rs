//! The bodies of the requests that give consent to rollbacks, or end the wait for them.

use std::collections::BTreeMap;

use sandplane_lifecycle::{Generation, HostId, Incarnation, RollbackPolicy};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Body of `POST /v1/sessions/{id}/rollback-policy`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetRollbackPolicy {
    /// `manual` or `automatic`.
    #[schema(value_type = String)]
    pub policy: RollbackPolicy,
    /// The session's `rollback_policy_generation`, which makes a late duplicate of the request void.
    /// Default: its value when the request arrives.
    #[schema(value_type = Option<u64>)]
    pub generation: Option<Generation>,
}

/// Body of `POST /v1/zones/{zone}/confirm-lost`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ConfirmZoneLost {
    /// The incarnation of each of the zone's hosts, which makes the request void once one has restarted.
    /// Default: their values when the request arrives.
    #[schema(value_type = Option<BTreeMap<String, u64>>)]
    pub incarnations: Option<BTreeMap<HostId, Incarnation>>,
}
