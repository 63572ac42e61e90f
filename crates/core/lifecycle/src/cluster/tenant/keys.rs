//! API keys, of which the state has only the hashes.

use std::sync::Arc;

use sandplane_encoding::Numbered;

use crate::cluster::transaction::Transaction;
use crate::{ClusterState, KeyHash, PriorityClass, Refusal, RollbackPolicy, TenantName};

const MAX_DESCRIPTION_BYTES: usize = 256;

/// What an API key opens.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct ApiKey {
    /// Its owner.
    #[tag(1, required)]
    pub tenant: TenantName,
    /// The operator's label.
    #[tag(2)]
    pub description: String,
    /// Whether it can act as any tenant.
    #[tag(3)]
    pub is_gateway: bool,
    /// The class of the sessions that it creates, unless the request names one.
    #[tag(4)]
    pub priority: PriorityClass,
    /// Their rollback policy, likewise.
    #[tag(5)]
    pub rollback_policy: Option<RollbackPolicy>,
}

impl ClusterState {
    /// Returns a key that is not revoked.
    pub fn get_key(&self, hash: &KeyHash) -> Option<&Arc<ApiKey>> {
        self.tenant.keys.get(hash)?.as_ref()
    }

    /// Returns the keys that are not revoked, in ascending order of hash.
    pub fn list_keys(&self) -> impl Iterator<Item = (&KeyHash, &ApiKey)> {
        self.tenant.keys.iter().filter_map(|(hash, key)| Some((hash, key.as_deref()?)))
    }
}

impl Transaction<'_> {
    pub(super) fn add_key(&mut self, hash: KeyHash, key: ApiKey) -> Result<(), Refusal> {
        self.state.require_tenant(&key.tenant)?;
        if key.description.len() > MAX_DESCRIPTION_BYTES {
            return Err(Refusal::OutOfRange(format!(
                "description has {} bytes, and the limit is {MAX_DESCRIPTION_BYTES}",
                key.description.len()
            )));
        }
        match self.state.tenant.keys.get(&hash) {
            Some(Some(existing)) if **existing == key => self.accepted.is_new = false,
            Some(_) => return Err(Refusal::KeyExists(hash)),
            None => _ = self.state.tenant.keys.insert(hash, Some(Arc::new(key))),
        }
        Ok(())
    }

    /// Accepts a repeat.
    pub(super) fn revoke_key(&mut self, tenant: &TenantName, hash: KeyHash) -> Result<(), Refusal> {
        let entry = self.state.tenant.keys.get_mut(&hash);
        let entry = entry.filter(|entry| entry.as_ref().is_none_or(|key| key.tenant == *tenant));
        *entry.ok_or_else(|| Refusal::UnknownKey(tenant.clone(), hash))? = None;
        Ok(())
    }
}
