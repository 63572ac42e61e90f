//! Bodies and query strings of the routes for tenants and their keys.

use std::collections::BTreeSet;

use http::HeaderName;
use sandplane_lifecycle::{KeyHash, LogIndex, PriorityClass, RollbackPolicy, TenantName};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use utoipa::{IntoParams, ToSchema};

/// The number of random bytes of an API key. The key is their lowercase hexadecimal form.
pub const API_KEY_BYTES: usize = 20;

/// The hash of the key on whose behalf a request is sent. It grants nothing: the request, and the binding tokens that
/// it receives, also end with that key's revocation.
pub const ON_BEHALF_OF_HEADER: HeaderName = HeaderName::from_static("sandplane-on-behalf-of");

/// Returns the hash of `secret`, or `None` if it does not have the form of an API key.
pub fn hash_api_key(secret: &str) -> Option<KeyHash> {
    let is_key = secret.len() == 2 * API_KEY_BYTES
        && secret.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
    is_key.then(|| hex::encode(Sha256::digest(secret)).parse().ok())?
}

/// Limits on the fields of a tenant's usage. Null is unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Quotas {
    /// Limits creates and forks.
    pub sessions: Option<u64>,
    /// Limits creates and the resumes of idle sessions.
    pub running_sessions: Option<u64>,
    /// Limits the same requests.
    pub memory_bytes: Option<u64>,
    /// Limits new names of snapshots.
    pub snapshots: Option<u64>,
}

/// What a tenant has now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    /// The number of sessions that are not deleted.
    pub sessions: u64,
    /// The number of sessions that are `resuming`, `active`, `evicting` or `unreachable`.
    pub running_sessions: u64,
    /// The total `memory_bytes` of those.
    pub memory_bytes: u64,
    /// The number of named snapshots.
    pub snapshots: u64,
}

macro_rules! define_conversions {
    ($($source:ty => $target:ty,)*) => {$(
        impl From<$source> for $target {
            fn from(source: $source) -> Self {
                Self {
                    sessions: source.sessions,
                    running_sessions: source.running_sessions,
                    memory_bytes: source.memory_bytes,
                    snapshots: source.snapshots,
                }
            }
        }
    )*};
}

define_conversions! {
    Quotas => sandplane_lifecycle::Quotas,
    sandplane_lifecycle::Quotas => Quotas,
    sandplane_lifecycle::Usage => Usage,
}

/// A tenant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Tenant {
    /// The tenant's name.
    #[schema(value_type = String)]
    pub name: TenantName,
    /// Rises with every change of `quotas` or `is_closed`.
    #[schema(value_type = u64)]
    pub generation: LogIndex,
    /// Its limits.
    pub quotas: Quotas,
    /// What it has now.
    pub usage: Usage,
    /// Whether it gets no new session, because its delete in a region has begun.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_closed: bool,
}

/// Response of `GET /v1/tenants`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TenantList {
    /// The default tenant, and then the others in ascending order of name.
    pub tenants: Vec<Tenant>,
}

/// Body of `PUT /v1/tenants/{name}`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SetTenant {
    /// Replaces all limits.
    pub quotas: Quotas,
    /// The tenant's `generation`, or 0 for a new one, which makes a late duplicate of the request void.
    /// Default: its value when the request arrives.
    #[schema(value_type = Option<u64>)]
    pub generation: Option<LogIndex>,
}

/// Query of `DELETE /v1/tenants/{name}`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeleteTenant {
    /// The tenant's `generation`, which keeps a late duplicate from deleting a later tenant.
    #[param(value_type = Option<u64>)]
    pub generation: Option<LogIndex>,
}

/// Body of `PUT /v1/tenants/{name}/keys/{hash}`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct KeySettings {
    /// A label of at most 256 bytes.
    pub description: String,
    /// Whether the key can act as any tenant, as the E2B adapter does.
    pub is_gateway: bool,
    /// The `priority` of a create that names none.
    #[schema(value_type = String)]
    pub priority: PriorityClass,
    /// The `rollback_policy` of a create that names none.
    #[schema(value_type = Option<String>)]
    pub rollback_policy: Option<RollbackPolicy>,
}

/// An API key that is not revoked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ApiKey {
    /// The SHA-256 hash of the key, in hexadecimal.
    #[schema(value_type = String)]
    pub hash: KeyHash,
    /// Its owner.
    #[schema(value_type = String)]
    pub tenant: TenantName,
    /// What it was added with.
    pub settings: KeySettings,
}

/// Response of `GET /v1/tenants/{name}/keys`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyList {
    /// The tenant's keys, in ascending order of hash.
    pub keys: Vec<ApiKey>,
    /// Those that open nothing until they are added again, since a recovery may have lost their revocation.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub suspended_keys: Vec<ApiKey>,
}

/// Response of `GET /v1/tenant/key-hashes`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyHashList {
    /// The hashes of the valid keys of the caller's tenant, in ascending order.
    #[schema(value_type = Vec<String>)]
    pub hashes: Vec<KeyHash>,
}

/// Body of `POST /v1/cell/tenants/{name}`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetTenantClosed {
    /// The tenant's new `is_closed`.
    pub is_closed: bool,
    /// The tenant's `generation`, which rises even if `is_closed` stays the same.
    #[schema(value_type = u64)]
    pub generation: LogIndex,
}

/// Body of `POST /v1/cell/withdrawals/{name}`: what a later cell has of a tenant, and the first cell lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Withdrawal {
    /// The hashes of keys, or null for the tenant with all of its keys.
    #[schema(value_type = Option<Vec<String>>)]
    pub keys: Option<Vec<KeyHash>>,
    /// The tenant's `generation`, which rises.
    #[schema(value_type = u64)]
    pub generation: LogIndex,
}

/// What never returns. It is the body of `POST /v1/cell/removals`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Removals {
    /// The names of deleted tenants.
    #[schema(value_type = Vec<String>)]
    pub tenants: BTreeSet<TenantName>,
    /// The hashes of revoked keys.
    #[schema(value_type = Vec<String>)]
    pub keys: BTreeSet<KeyHash>,
}

/// Response of `GET /v1/cell/tenants`: what the cells of a region must agree on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TenantCatalog {
    /// All tenants.
    pub tenants: Vec<Tenant>,
    /// The keys of all tenants.
    pub keys: Vec<ApiKey>,
    /// The deleted tenants and the revoked keys.
    pub removals: Removals,
    /// Whether the cluster's rules let it record a removal of something that it does not have.
    pub records_removals: bool,
}
