//! What a client knows of rollbacks, so that it passes on no answer of a replaced VM.
//!
//! A host ends such a VM by its lease, but cannot if none of its clocks has counted a pause. The epoch
//! alone is no evidence: an answer can arrive after an eviction that has saved its effects.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;
use sandplane_lifecycle::{Epoch, SessionId, TenantName};
use sandplane_protocol::api::Session;

use crate::Client;

#[derive(Default)]
struct WatchedSession {
    watch_count: usize,
    /// The highest epoch in any response, and the `rollback_count` at that epoch.
    latest: (Epoch, u64),
}

/// The sessions that have a [`RollbackWatch`]. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct WatchedSessions {
    table: Arc<Mutex<BTreeMap<(TenantName, SessionId), WatchedSession>>>,
    /// The owner of the ids that this clone receives.
    pub(crate) tenant: TenantName,
}

impl WatchedSessions {
    fn create_key(&self, id: &SessionId) -> (TenantName, SessionId) {
        (self.tenant.clone(), id.clone())
    }

    pub(crate) fn record_session(&self, session: &Session) {
        if let Some(watched) = self.table.lock().get_mut(&self.create_key(&session.id)) {
            watched.latest = watched.latest.max((session.epoch, session.rollback_count));
        }
    }
}

/// Learns of a session's rollbacks from the calls of a [`Client`] and its clones. It sends no request.
pub struct RollbackWatch {
    sessions: WatchedSessions,
    key: (TenantName, SessionId),
}

impl Client {
    /// Returns a watch of the later reads and resumes of session `id`.
    pub fn watch_rollbacks(&self, id: &SessionId) -> RollbackWatch {
        let key = self.watched_sessions.create_key(id);
        self.watched_sessions.table.lock().entry(key.clone()).or_default().watch_count += 1;
        RollbackWatch { sessions: self.watched_sessions.clone(), key }
    }
}

impl RollbackWatch {
    /// Returns whether a rollback is known to follow the state with `epoch` and `rollback_count`.
    pub fn has_rollback_after(&self, epoch: Epoch, rollback_count: u64) -> bool {
        let (latest_epoch, latest_count) = self.sessions.table.lock()[&self.key].latest;
        latest_epoch > epoch && latest_count > rollback_count
    }
}

impl Drop for RollbackWatch {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.sessions.table.lock().entry(self.key.clone()) {
            entry.get_mut().watch_count -= 1;
            if entry.get().watch_count == 0 {
                entry.remove();
            }
        }
    }
}
