//! The last known state of active sessions, with which guests stay reachable without a quorum.
//! A host refuses an outdated binding, so a stale entry cannot reach the wrong VM.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_lifecycle::{KeyHash, SessionId, TenantName};
use sandplane_protocol::api::Session;

use crate::Adapter;
use crate::error::E2bError;

const MAX_SESSION_COUNT: usize = 10_000;
/// How long a guest request waits for the coordinators before it uses the cache.
const READ_TIMEOUT: Duration = Duration::from_secs(2);

/// A session by the key that has read it, whose revocation ends its binding.
type SessionViews = BTreeMap<Option<KeyHash>, Session>;

/// One tenant's view of the cache. Clones share the entries of all tenants.
#[derive(Clone, Default)]
pub(crate) struct SessionCache {
    entries: Arc<Mutex<BTreeMap<(SessionId, TenantName), SessionViews>>>,
    tenant: TenantName,
}

impl SessionCache {
    pub(crate) fn with_tenant(&self, tenant: TenantName) -> Self {
        Self { entries: self.entries.clone(), tenant }
    }

    fn create_key(&self, id: &SessionId) -> (SessionId, TenantName) {
        (id.clone(), self.tenant.clone())
    }

    pub(crate) fn update_session(&self, session: &Session, key_hash: Option<&KeyHash>) {
        if session.binding.is_none() {
            return self.remove_session(&session.id);
        }
        let (key, mut entries) = (self.create_key(&session.id), self.entries.lock());
        if entries.len() >= MAX_SESSION_COUNT && !entries.contains_key(&key) {
            // Most ids are random, so this removes an arbitrary entry.
            let next_key = entries.range(&key..).next().map(|(key, _)| key.clone());
            next_key.and_then(|key| entries.remove(&key)).or_else(|| Some(entries.pop_first()?.1));
        }
        entries.entry(key).or_default().insert(key_hash.cloned(), session.clone());
    }

    /// Returns the sessions of all tenants.
    pub(crate) fn list_ids(&self) -> Vec<(SessionId, TenantName)> {
        self.entries.lock().keys().cloned().collect()
    }

    /// Returns the keys that have read session `id`.
    pub(crate) fn list_key_hashes(&self, id: &SessionId) -> Vec<KeyHash> {
        let entries = self.entries.lock();
        let views = entries.get(&self.create_key(id)).into_iter();
        views.flat_map(SessionViews::keys).flatten().cloned().collect()
    }

    /// A request without a key, as for a public port, can use the binding of any.
    fn get_session(&self, id: &SessionId, key_hash: &Option<KeyHash>) -> Option<Session> {
        let entries = self.entries.lock();
        let views = entries.get(&self.create_key(id))?;
        match key_hash {
            Some(_) => views.get(key_hash).cloned(),
            // Of equal epochs this selects the first view, which needs no key if any does not.
            None => views.values().rev().max_by_key(|view| view.epoch).cloned(),
        }
    }

    pub(crate) fn remove_session(&self, id: &SessionId) {
        self.entries.lock().remove(&self.create_key(id));
    }
}

impl Adapter {
    /// Like `find_session`, but uses the cache if the coordinators do not answer. Also returns
    /// whether it did.
    pub(crate) async fn find_recent_session(
        &self,
        id: &SessionId,
    ) -> Result<(Session, bool), E2bError> {
        let mut read = pin!(self.find_session(id));
        if let Ok(result) = self.runtime.timeout(READ_TIMEOUT, &mut read).await {
            return Ok((result?, false));
        }
        Ok(match self.sessions.get_session(id, &self.key_hash) {
            Some(session) => (session, true),
            None => (read.await?, false),
        })
    }
}
