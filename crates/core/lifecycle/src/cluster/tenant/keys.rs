//! API keys, of which the state has only the hashes.

use std::sync::Arc;

use sandplane_encoding::Numbered;

use crate::cluster::transaction::Transaction;
use crate::{ClusterState, KeyHash, LogIndex, PriorityClass, Refusal, RollbackPolicy, TenantName};

const MAX_DESCRIPTION_BYTES: usize = 256;

impl KeyHash {
    /// Returns its first 64 bits, by which a binding token names the key that has received it.
    pub fn to_key_id(&self) -> u64 {
        u64::from_str_radix(&self.as_str()[..16], 16).expect("a key hash has 64 hexadecimal digits")
    }
}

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

    /// Returns a key that opens nothing until it is added again, since a recovery may have lost its revocation.
    pub fn get_suspended_key(&self, hash: &KeyHash) -> Option<&Arc<ApiKey>> {
        self.tenant.suspended_keys.get(hash)
    }

    /// Returns all suspended keys, in ascending order of hash.
    pub fn list_suspended_keys(&self) -> impl Iterator<Item = (&KeyHash, &ApiKey)> {
        self.tenant.suspended_keys.iter().map(|(hash, key)| (hash, &**key))
    }

    /// Returns the ids of the keys that were revoked after `since_index` and up to `index`, for the hosts.
    pub fn list_revoked_key_ids(&self, since_index: LogIndex, index: LogIndex) -> Vec<u64> {
        let revocations = self.tenant.revocations.range((since_index.next(), 0)..);
        revocations.take_while(|(revoked_at, _)| *revoked_at <= index).map(|(_, id)| *id).collect()
    }
}

impl Transaction<'_> {
    /// Suspends every key. The caller's recovery raises the epochs, which ends the keys' binding tokens. A cell also
    /// awaits its region, whose other cells can confirm the keys.
    pub(crate) fn suspend_keys(&mut self) {
        self.require_region_confirmation();
        let fields = &mut self.state.tenant;
        for (hash, key) in fields.keys.clone() {
            if let Some(key) = key {
                fields.keys.remove(&hash);
                fields.suspended_keys.insert(hash, key);
            }
        }
    }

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
            None if self.state.get_suspended_key(&hash).is_some_and(|it| **it != key) => {
                return Err(Refusal::KeyExists(hash));
            }
            None => {
                self.state.tenant.suspended_keys.remove(&hash);
                self.state.tenant.keys.insert(hash, Some(Arc::new(key)));
            }
        }
        Ok(())
    }

    /// Accepts a repeat.
    pub(super) fn revoke_key(&mut self, tenant: &TenantName, hash: KeyHash) -> Result<(), Refusal> {
        let entry = self.state.tenant.keys.get(&hash).map(Option::as_ref);
        let entry = entry.or(self.state.get_suspended_key(&hash).map(Some));
        if entry.is_none_or(|entry| entry.is_some_and(|key| key.tenant != *tenant)) {
            return Err(Refusal::UnknownKey(tenant.clone(), hash));
        }
        self.record_revocations([hash]);
        Ok(())
    }

    /// Every revocation goes through here. From rules version 6 on, it also ends the keys' binding tokens.
    pub(super) fn record_revocations(&mut self, hashes: impl IntoIterator<Item = KeyHash>) {
        let (index, previous_count) = (self.index(), self.state.tenant.revocations.len());
        for hash in hashes {
            let id = hash.to_key_id();
            self.state.tenant.suspended_keys.remove(&hash);
            // A withdrawn key has no entry, and may have received tokens.
            if self.state.tenant.keys.insert(hash, None) != Some(None)
                && self.state.has_version6_rules()
            {
                self.state.tenant.revocations.insert((index, id));
            }
        }
        if self.state.tenant.revocations.len() == previous_count {
            return;
        }
        // Any other host gets them with its next assignment.
        let hosts = self.state.hosts().filter(|host| !host.assignments.is_empty());
        for id in Vec::from_iter(hosts.map(|host| host.id().clone())) {
            self.update_host(&id, |host| host.assignment_index = index);
            self.effect.outdated_hosts.push(id);
        }
    }
}
