//! The last known state of active sessions, with which guests stay reachable without a quorum.
//! A host refuses an outdated binding, so a stale entry cannot reach the wrong VM.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_lifecycle::{SessionId, TenantName};
use sandplane_protocol::api::Session;

use crate::Adapter;
use crate::error::E2bError;

const MAX_SESSION_COUNT: usize = 10_000;
/// How long a guest request waits for the coordinators before it uses the cache.
const READ_TIMEOUT: Duration = Duration::from_secs(2);

/// One tenant's view of the cache. Clones share the entries of all tenants.
#[derive(Clone, Default)]
pub(crate) struct SessionCache {
    entries: Arc<Mutex<BTreeMap<(SessionId, TenantName), Session>>>,
    tenant: TenantName,
}

impl SessionCache {
    pub(crate) fn with_tenant(&self, tenant: TenantName) -> Self {
        Self { entries: self.entries.clone(), tenant }
    }

    fn create_key(&self, id: &SessionId) -> (SessionId, TenantName) {
        (id.clone(), self.tenant.clone())
    }

    pub(crate) fn update_session(&self, session: &Session) {
        if session.binding.is_none() {
            return self.remove_session(&session.id);
        }
        let (key, mut entries) = (self.create_key(&session.id), self.entries.lock());
        if entries.len() >= MAX_SESSION_COUNT && !entries.contains_key(&key) {
            // Most ids are random, so this removes an arbitrary entry.
            let next_key = entries.range(&key..).next().map(|(key, _)| key.clone());
            next_key.and_then(|key| entries.remove(&key)).or_else(|| Some(entries.pop_first()?.1));
        }
        entries.insert(key, session.clone());
    }

    /// Returns the sessions of all tenants.
    pub(crate) fn list_ids(&self) -> Vec<(SessionId, TenantName)> {
        self.entries.lock().keys().cloned().collect()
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
        let cached = self.sessions.entries.lock().get(&self.sessions.create_key(id)).cloned();
        Ok(match cached {
            Some(session) => (session, true),
            None => (read.await?, false),
        })
    }
}
