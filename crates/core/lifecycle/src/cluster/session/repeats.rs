//! Whether a create repeats the one that made a session. A repeat equals its original in every field.

use std::sync::Arc;
use std::time::Duration;

use sandplane_encoding::Numbered;
use sandplane_testpoint::is_bug_planted;

use super::network::SessionNetwork;
use crate::cluster::transaction::Transaction;
use crate::{ClusterState, Generation, NewSession, RollbackPolicy, Session};

/// The fields of a create that a later update can replace.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub(crate) struct InitialSettings {
    #[tag(1)]
    max_unsaved_age: Option<Duration>,
    #[tag(2)]
    rollback_policy: RollbackPolicy,
    #[tag(3)]
    pub(super) network: SessionNetwork,
}

impl Session {
    fn has_updated_settings(&self) -> bool {
        let generations = [
            self.max_unsaved_age_generation(),
            self.rollback_policy_generation(),
            self.network().generation,
        ];
        generations != [Generation::default(); 3]
    }

    fn record_initial_settings(&mut self) {
        self.extension_mut().initial_settings = Some(Arc::new(InitialSettings {
            max_unsaved_age: self.max_unsaved_age(),
            rollback_policy: self.rollback_policy(),
            network: self.network().clone(),
        }));
    }

    /// Compares the fields of `request` that are not part of its [`crate::SessionSpec`].
    pub(super) fn has_initial_settings(&self, request: &NewSession) -> bool {
        // No `..`, so that a new field does not compile until it is compared.
        let NewSession {
            max_unsaved_age,
            rollback_policy,
            network,
            priority,
            // `ClusterState::resolve_spec` covers these.
            id: _,
            template: _,
            tag: _,
            snapshot: _,
            memory_bytes: _,
            disk_bytes: _,
            metadata: _,
            // This is the proposer's, not the client's.
            candidates: _,
        } = request;
        let rollback_policy = rollback_policy.unwrap_or_default();
        let is_equal = match self.extension().initial_settings.as_deref() {
            Some(initial) => {
                initial.max_unsaved_age == *max_unsaved_age
                    && initial.rollback_policy == rollback_policy
                    && initial.network.get_policy() == network
            }
            // An import, or an update before rules version 6, has dropped the initial value.
            None => {
                (self.max_unsaved_age_generation() != Generation::default()
                    || self.max_unsaved_age() == *max_unsaved_age)
                    && (self.rollback_policy_generation() != Generation::default()
                        || self.rollback_policy() == rollback_policy)
                    && self.may_have_initial_policy(network)
            }
        };
        (is_equal && self.get_priority() == *priority)
            || is_bug_planted("repeated_create_ignores_settings")
    }
}

impl ClusterState {
    /// Returns whether the session `request.id` exists, and a request like `request` has created it.
    pub fn is_repeated_create(&self, request: &NewSession) -> bool {
        self.get_session(&request.id).is_some_and(|session| {
            session.has_initial_settings(request)
                && self.resolve_spec(request.clone()).is_ok_and(|spec| spec == *session.spec)
        })
    }
}

impl Transaction<'_> {
    /// Precedes each update of a field of [`InitialSettings`].
    pub(super) fn keep_initial_settings(&self, session: &mut Session) {
        if self.state.has_version6_rules() && !session.has_updated_settings() {
            session.record_initial_settings();
        }
    }

    /// Follows a create. It continues the generations of a failed one, which may have been updated.
    pub(super) fn replace_initial_settings(&self, session: &mut Session) {
        if self.state.has_version6_rules() && session.has_updated_settings() {
            session.record_initial_settings();
        }
    }
}
