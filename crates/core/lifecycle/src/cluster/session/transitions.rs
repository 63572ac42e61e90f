//! Clients' commands on sessions.

use std::sync::Arc;
use std::time::Duration;

use sandplane_testpoint::is_bug_planted;

use super::{Contact, Eviction};
use crate::cluster::catalog::snapshots::derive_spec;
use crate::cluster::transaction::Transaction;
use crate::{
    Attempt, ClusterState, Epoch, Generation, LogIndex, NewSession, Refusal, RulesVersion, Session,
    SessionId, SessionSpec, SessionState, Timeouts, VmSize,
};

impl Transaction<'_> {
    pub(crate) fn create_session(
        &mut self,
        mut request: NewSession,
        lookup_index: Option<LogIndex>,
    ) -> Result<(), Refusal> {
        let id = request.id.clone();
        self.state.check_ownership(&id)?;
        self.state.check_lookup(&id, lookup_index)?;
        let record = self.state.copy_record(&id);
        if let Some(deleted) = record.as_ref().filter(|session| session.deleted_at_epoch.is_some())
        {
            return deleted.check_not_dead();
        }
        let max_unsaved_age = request.max_unsaved_age;
        let rollback_policy = request.rollback_policy.unwrap_or_default();
        let policy = request.network.clone();
        let candidates = std::mem::take(&mut request.candidates);
        let (snapshot, tag) = (request.snapshot.clone(), request.tag.clone());
        let priority = request.priority;
        let has_same_settings = record.as_ref().is_some_and(|existing| {
            if self.state.has_version6_rules() {
                existing.has_initial_settings(&request)
            } else {
                existing.may_have_initial_policy(&policy)
            }
        });
        let spec = self.state.resolve_spec(request)?;
        if let Some(existing) = record.filter(Session::exists) {
            if *existing.spec != spec || !has_same_settings {
                return Err(Refusal::SessionExists(id));
            }
            self.accepted.is_new = false;
            return Ok(());
        }
        let mut session = self.create_record(id, Arc::new(spec));
        if let Some(name) = &snapshot {
            session.inherit(&self.state.require_snapshot(name)?.inheritance, self.index());
        }
        session.set_priority(priority);
        session.set_template_tag(tag.unwrap_or_default());
        session.set_max_unsaved_age(max_unsaved_age)?;
        session.set_rollback_policy(rollback_policy);
        session.set_initial_policy(policy);
        self.replace_initial_settings(&mut session);
        self.start_vm(&mut session, None, &candidates, None)?;
        session.spec = self.state.shared_specs.share_spec(session.spec, &self.state.templates);
        self.store_session(session);
        Ok(())
    }

    /// Returns the record of a new session. It continues the counters of a failed create of `id`.
    pub(crate) fn create_record(&self, id: SessionId, spec: Arc<SessionSpec>) -> Session {
        let mut session = match self.state.copy_record(&id) {
            Some(mut failed) => {
                if self.state.rules_version >= RulesVersion::Version4 {
                    failed.reset_idle_timeout();
                }
                if self.state.has_version6_rules() {
                    failed.reset_updated_settings();
                }
                Session { spec, ..failed }
            }
            None => Session::new(
                id,
                Arc::unwrap_or_clone(spec),
                self.state.counter_floor.max(self.state.removals.max_epoch.0),
            ),
        };
        if self.state.rules_version >= RulesVersion::Version4 {
            // The lost cluster of a restore may have had a session with this id.
            session.attempt = session.attempt.max(Attempt(self.state.counter_floor));
        }
        session
    }

    pub(crate) fn evict(
        &mut self,
        id: &SessionId,
        epoch: Epoch,
        cancels_timeout: bool,
    ) -> Result<(), Refusal> {
        self.update_session(id, |transaction, session| {
            if has_leased_vm(session, epoch)? {
                session.start_eviction(Eviction::Forced);
            }
            if cancels_timeout && !is_bug_planted("r42_evict_keeps_timeout") {
                transaction.cancel_timeout(session);
            }
            Ok(())
        })
    }

    pub(crate) fn checkpoint(&mut self, id: &SessionId, epoch: Epoch) -> Result<(), Refusal> {
        self.update_session(id, |transaction, session| {
            if has_leased_vm(session, epoch)?
                && !session.is_unverified
                && let Some(vm) = &mut session.activated
            {
                vm.pending_checkpoint = Some(transaction.index());
            } else if session.is_rollback_required() {
                return Err(Refusal::RollbackRequired(session.epoch));
            } else if let Some(saved) = &mut session.saved {
                Arc::make_mut(saved).covered_index = transaction.index();
            }
            // A fork or a named snapshot may follow.
            transaction.record_use(session);
            Ok(())
        })
    }

    pub(crate) fn set_idle_timeout(
        &mut self,
        id: &SessionId,
        generation: Option<Generation>,
        timeout: Option<Duration>,
    ) -> Result<(), Refusal> {
        validate_idle_timeout(timeout)?;
        self.update_session(id, |transaction, session| {
            session.check_not_dead()?;
            if let Some(expected) = generation {
                let current = session.idle_timeout_generation();
                if current.follows(expected) && session.idle_timeout == timeout {
                    return Ok(());
                }
                if expected != current && !is_bug_planted("r7_late_idle_timeout_applies") {
                    return Err(Refusal::StaleGeneration { expected, current });
                }
                session.extension_mut().idle_timeout_generation = current.next();
                if transaction.state.rules_version >= RulesVersion::Version4 {
                    session.extension_mut().idle_timeout_version = current.next();
                }
            }
            if std::mem::replace(&mut session.idle_timeout, timeout) != timeout {
                transaction.record_timeout_change(session);
            }
            // Voids an idle report that was made under the previous timeout.
            if let Some(vm) = &mut session.activated {
                vm.resume_index = transaction.index();
            }
            if !is_bug_planted("r42_timeout_survives_change") {
                transaction.record_use(session);
            }
            Ok(())
        })
    }

    pub(crate) fn delete(&mut self, id: &SessionId, epoch: Option<Epoch>) -> Result<(), Refusal> {
        self.update_session(id, |transaction, session| {
            if let Some(epoch) = epoch.filter(|&it| !transaction.is_repeated_delete(session, it)) {
                session.check_epoch(epoch)?;
            }
            if session.deleted_at_epoch.is_some() && !session.has_epoch_alarm() {
                return Ok(());
            }
            session.abort_migration("the session was deleted");
            if let Some(vm) = session.starting.take() {
                session.retire(vm.placement, false);
            }
            if let Some(vm) = session.activated.take() {
                session.retire(vm.placement, vm.contact == Contact::Leased);
            }
            session.deleted_at_epoch = Some(session.epoch);
            // The session now owns every VM and object that has its id.
            session.epoch = session
                .get_issued_epoch()
                .max(session.alarm_epoch.take().unwrap_or_default())
                .next();
            session.first_epoch = Epoch::default();
            (session.saved, session.extension) = (None, None);
            session.is_unverified = false;
            Ok(())
        })
    }
}

impl ClusterState {
    pub(crate) fn resolve_spec(&self, request: NewSession) -> Result<SessionSpec, Refusal> {
        if let Some(base) = self.find_snapshot_spec(&request)? {
            return derive_spec(&base, request);
        }
        let template = self.resolve_template(&request)?;
        let default_size = template.as_ref().map_or(VmSize::DEFAULT, |template| template.size);
        let size = VmSize {
            memory_bytes: request.memory_bytes.unwrap_or(default_size.memory_bytes),
            disk_bytes: request.disk_bytes.unwrap_or(default_size.disk_bytes),
        };
        validate_size(size)?;
        if let Some(template) = template.as_ref().filter(|template| template.size != size) {
            return Err(Refusal::InvalidSize(format!(
                "template {} requires memory_bytes {} and disk_bytes {}",
                template.get_upload().0,
                template.size.memory_bytes,
                template.size.disk_bytes
            )));
        }
        Ok(SessionSpec { size, template, metadata: request.metadata.into() })
    }
}

impl Session {
    /// Removes the expiry of a failed create, and voids the duplicates of its settings' updates.
    fn reset_updated_settings(&mut self) {
        let unset = Generation::default();
        if self.expiry_generation() != unset && !is_bug_planted("r42_failed_create_keeps_expiry") {
            self.reset_expiry(unset);
        }
        if self.max_unsaved_age_generation() != unset {
            self.extension_mut().max_unsaved_age_generation =
                self.max_unsaved_age_generation().next();
        }
        if self.rollback_policy_generation() != unset {
            self.reset_rollback_policy(unset);
        }
    }

    /// Selects the cluster's idle timeout, and voids the duplicates of earlier updates.
    fn reset_idle_timeout(&mut self) {
        if self.idle_timeout.take().is_some() {
            let extension = self.extension_mut();
            extension.idle_timeout_generation = extension.idle_timeout_generation.next();
            extension.idle_timeout_version = extension.idle_timeout_generation;
        }
    }
}

/// Checks a request that applies to an active, evicting or idle session at `epoch`. Returns
/// `false` if the session is idle.
fn has_leased_vm(session: &Session, epoch: Epoch) -> Result<bool, Refusal> {
    session.check_not_dead()?;
    if !is_bug_planted("r1_evict_ignores_epoch") {
        session.check_epoch(epoch)?;
    }
    match session.state() {
        SessionState::Active | SessionState::Evicting => Ok(true),
        SessionState::Idle => Ok(false),
        state => Err(Refusal::InvalidState(state)),
    }
}

pub(crate) fn validate_idle_timeout(timeout: Option<Duration>) -> Result<(), Refusal> {
    let Some(idle_timeout) = timeout else { return Ok(()) };
    let validation = Timeouts { idle_timeout, ..Timeouts::default() }.validate();
    validation.map_err(|error| Refusal::OutOfRange(error.to_string()))
}

pub(crate) fn validate_size(size: VmSize) -> Result<(), Refusal> {
    for (name, bytes) in [("memory_bytes", size.memory_bytes), ("disk_bytes", size.disk_bytes)] {
        if bytes == 0 || bytes > VmSize::MAX_BYTES || !bytes.is_multiple_of(VmSize::ALIGNMENT_BYTES)
        {
            return Err(Refusal::InvalidSize(format!(
                "{name} is {bytes}, but must be a positive multiple of {} and at most {}",
                VmSize::ALIGNMENT_BYTES,
                VmSize::MAX_BYTES
            )));
        }
    }
    Ok(())
}
