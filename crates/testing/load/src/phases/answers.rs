//! Checking each response against what its session must be.

use std::collections::BTreeMap;

use sandplane_lifecycle::{Epoch, ScopedName, SessionId, SessionState};
use sandplane_protocol::api::Session;

use super::Load;
use crate::LoadError;

/// Returns the labels of session `number`.
pub(super) fn create_metadata(number: u64) -> BTreeMap<String, String> {
    BTreeMap::from([("n".to_owned(), number.to_string())])
}

/// Returns the epoch of `session`, if it is `id` and has a binding on its host.
pub(super) fn require_binding(id: &SessionId, session: &Session) -> Result<Epoch, LoadError> {
    let is_bound = session.binding.as_ref().is_some_and(|binding| {
        session.host.as_ref() == Some(&binding.host) && binding.url.ends_with(id.as_str())
    });
    (is_bound && session.state == SessionState::Active && session.id == *id)
        .then_some(session.epoch)
        .ok_or_else(|| LoadError::WrongAnswer(id.clone()))
}

impl Load {
    /// Fails unless `session` is session `number`, and has lost nothing.
    pub(super) fn check_identity(&self, number: u64, session: &Session) -> Result<(), LoadError> {
        let id = self.get_session_id(number);
        let is_intact = session.rollback_count == 0 && !session.rollback_required;
        (is_intact && session.id == id && session.metadata == create_metadata(number))
            .then_some(())
            .ok_or(LoadError::WrongAnswer(id))
    }

    /// Returns the epoch in the response to a resume of session `number`, which was last evicted at
    /// `evicted_epoch`.
    pub(super) fn check_resume(
        &self,
        number: u64,
        session: &Session,
        evicted_epoch: Option<Epoch>,
    ) -> Result<Epoch, LoadError> {
        self.check_identity(number, session)?;
        let (id, (tenant, _)) = (&session.id, self.tenants.find_owner(number));
        let stored_id = id.qualify(tenant).map_err(|_| LoadError::WrongAnswer(id.clone()))?;
        let names_tenant = session.binding.iter().all(|it| it.url.ends_with(stored_id.as_str()));
        // A resume during the eviction can return to the same VM, but not to its epoch.
        if !names_tenant || Some(session.epoch) <= evicted_epoch {
            return Err(LoadError::WrongAnswer(id.clone()));
        }
        require_binding(id, session)
    }
}
