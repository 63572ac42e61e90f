//! The last known state of active sessions, with which guests stay reachable without a quorum.
//! A host refuses an outdated binding, so a stale entry cannot reach the wrong VM.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_lifecycle::SessionId;
use sandplane_protocol::api::Session;

use crate::Adapter;
use crate::error::E2bError;

const MAX_SESSION_COUNT: usize = 10_000;
/// How long a guest request waits for the coordinators before it uses the cache.
const READ_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct SessionCache(Mutex<BTreeMap<SessionId, Session>>);

impl SessionCache {
    pub(crate) fn update_session(&self, session: &Session) {
        if session.binding.is_none() {
            return self.remove_session(&session.id);
        }
        let mut sessions = self.0.lock();
        if sessions.len() >= MAX_SESSION_COUNT && !sessions.contains_key(&session.id) {
            // Most ids are random, so this removes an arbitrary entry.
            let next_id = sessions.range(&session.id..).next().map(|(id, _)| id.clone());
            next_id.and_then(|id| sessions.remove(&id)).or_else(|| Some(sessions.pop_first()?.1));
        }
        sessions.insert(session.id.clone(), session.clone());
    }

    pub(crate) fn list_ids(&self) -> Vec<SessionId> {
        self.0.lock().keys().cloned().collect()
    }

    pub(crate) fn remove_session(&self, id: &SessionId) {
        self.0.lock().remove(id);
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
        let cached = self.sessions.0.lock().get(id).cloned();
        Ok(match cached {
            Some(session) => (session, true),
            None => (read.await?, false),
        })
    }
}
